package io.nomadtree.server.shard;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.Writer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Summaries of the histories of busy fields since a restore. Without them, each resent addition to
 * a counter would read all additions that were resent before it. Thread-safe.
 */
public final class CommutingRuns {
  private static final int MAX_WRITER_COUNT = 20_000;

  /** The versions of {@code cell} above {@code since}, for an operation of {@code kind}. */
  public record Key(long since, Cell cell, OperationKind kind) {}

  /** Up to the timestamp {@code through}, {@code otherWriters} represent the other kinds. */
  public record Summary(long through, List<Writer> otherWriters) {}

  private final Cache<Key, Summary> summaries =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_WRITER_COUNT)
          .<Key, Summary>weigher((_, summary) -> 1 + summary.otherWriters.size())
          .build();

  public @Nullable Summary findSummary(Key key) {
    return summaries.getIfPresent(key);
  }

  public void putSummary(Key key, Summary summary) {
    summaries.put(key, summary);
  }
}
