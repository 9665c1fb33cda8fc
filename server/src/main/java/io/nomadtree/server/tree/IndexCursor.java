package io.nomadtree.server.tree;

import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.RangeCursor;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Merges parts of a partition's index. If a merge deletes one of their segments, it continues at
 * the same key in the partition's new parts. For one thread at a time.
 */
final class IndexCursor implements KeyValueStore.Cursor {
  private static final int MAX_OPEN_COUNT = 8;
  private static final byte[] ANY_KEY = {};

  private final Supplier<List<RangeCursor>> opener;
  private @Nullable List<RangeCursor> sources;
  private final boolean isReopenable;
  private int remainingOpenCount;

  /** The first source with the lowest key. */
  private @Nullable RangeCursor current;

  private IndexCursor(Supplier<List<RangeCursor>> opener, boolean isReopenable) {
    this.opener = opener;
    this.isReopenable = isReopenable;
    remainingOpenCount = isReopenable ? MAX_OPEN_COUNT : 1;
  }

  /** {@code opener} supplies the parts, newest first. The cursor need not be closed. */
  static RangeCursor open(Supplier<List<RangeCursor>> opener) {
    return RangeCursor.of(new IndexCursor(opener, true));
  }

  /** Merges parts that cannot be opened again, so its moves throw if a segment is deleted. */
  static RangeCursor merge(List<RangeCursor> sources) {
    return sources.size() == 1
        ? sources.getFirst()
        : RangeCursor.of(new IndexCursor(() -> sources, false));
  }

  @Override
  public void seek(byte[] target) {
    while (true) {
      try {
        if (sources == null) {
          remainingOpenCount--;
          sources = opener.get();
        }
        for (RangeCursor source : sources) {
          source.seek(target);
        }
        selectSource(sources);
        return;
      } catch (SegmentReader.DeletedSegmentException e) {
        discardSources(e);
      }
    }
  }

  @Override
  public void next() {
    byte[] key = Objects.requireNonNull(current).getKey();
    List<RangeCursor> opened = Objects.requireNonNull(sources);
    try {
      for (RangeCursor source : opened) {
        if (source.isWithin(ANY_KEY) && Arrays.equals(source.getKey(), key)) {
          source.next();
        }
      }
      selectSource(opened);
    } catch (SegmentReader.DeletedSegmentException e) {
      discardSources(e);
      seek(Arrays.copyOf(key, key.length + 1));
    }
  }

  @Override
  public byte @Nullable [] getKey() {
    return current == null ? null : current.getKey();
  }

  @Override
  public byte[] getValue() {
    return Objects.requireNonNull(current).getValue();
  }

  @Override
  public void close() {}

  private void discardSources(SegmentReader.DeletedSegmentException cause) {
    if (remainingOpenCount == 0) {
      throw isReopenable ? Futures.createUnavailable(String.valueOf(cause.getMessage())) : cause;
    }
    sources = null;
  }

  private void selectSource(List<RangeCursor> opened) {
    current = null;
    for (RangeCursor source : opened) {
      if (current == null ? source.isWithin(ANY_KEY) : source.isBefore(current.getKey())) {
        current = source;
      }
    }
  }
}
