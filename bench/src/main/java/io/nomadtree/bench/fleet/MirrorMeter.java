package io.nomadtree.bench.fleet;

import io.nomadtree.mirror.DatabaseAddress;
import io.nomadtree.mirror.Mapping;
import io.nomadtree.mirror.Mirror;
import io.nomadtree.server.cluster.ClusterEndpoint;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.simulator.fleet.StormObserver;
import io.nomadtree.simulator.report.Percentiles;
import io.nomadtree.simulator.report.SyncTiming;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a mirror during the storm that {@code next} measures. Commits never pause in a storm, so the
 * lag is the age of the last mirrored one. Afterwards the tables must equal those of a new copy.
 */
final class MirrorMeter implements StormObserver {
  private static final String FOLLOWED_SCHEMA = "followed";
  private static final String COPIED_SCHEMA = "copied";
  private static final List<String> TABLES = List.of("accounts", "orders", "order_lines");
  private static final long SAMPLE_MILLIS = 100;

  /** The first events after the copy must have arrived before the age means anything. */
  private static final int UNSAMPLED_REPLY_COUNT = 500;

  private final StormObserver next;
  private final Mapping mapping;
  private final String url;
  private final int warmUpReplyCount;
  private final LongStream.Builder lagMicros = LongStream.builder();
  private final LongStream.Builder warmLagMicros = LongStream.builder();
  private final FutureTask<Void> follower = new FutureTask<>(this::followFeed);
  private final FutureTask<Void> sampler = new FutureTask<>(this::sampleLag);
  private @Nullable ClusterEndpoint endpoint;
  private final AtomicInteger replyCount = new AtomicInteger();
  private volatile boolean hasStormEnded;

  /** The lag after {@code warmUpReplyCount} replies is also printed by itself. */
  MirrorMeter(StormObserver next, Path mappingFile, String url, int warmUpReplyCount)
      throws IOException {
    this.warmUpReplyCount = warmUpReplyCount;
    this.next = next;
    this.url = url;
    mapping = Mapping.readFile(mappingFile);
  }

  @Override
  public void onStormStart(LocalCluster cluster) throws IOException, InterruptedException {
    endpoint = cluster.getEndpoint();
    runMirror(FOLLOWED_SCHEMA, /* replacesTables= */ true);
    Thread.ofPlatform().daemon().name("mirror").start(follower);
    next.onStormStart(cluster);
  }

  @Override
  public void onReply(SyncTiming timing) {
    if (replyCount.incrementAndGet() == UNSAMPLED_REPLY_COUNT) {
      Thread.ofPlatform().daemon().start(sampler);
    }
    next.onReply(timing);
  }

  @Override
  public void onStormEnd() throws IOException, InterruptedException {
    hasStormEnded = true;
    next.onStormEnd();
    try {
      sampler.get();
      if (!follower.cancel(true)) {
        follower.get();
      }
    } catch (ExecutionException e) {
      throw new IOException("the mirror has failed", e.getCause());
    }
    runMirror(FOLLOWED_SCHEMA, /* replacesTables= */ false);
    long startNanos = System.nanoTime();
    runMirror(COPIED_SCHEMA, /* replacesTables= */ true);
    double copySeconds = (System.nanoTime() - startNanos) / 1e9;
    Percentiles lag = Percentiles.ofMicros(lagMicros.build());
    System.out.printf(
        Locale.ROOT,
        "mirror_lag_p50_ms=%.0f mirror_lag_p99_ms=%.0f mirror_lag_max_ms=%.0f"
            + " mirror_warm_lag_max_ms=%.0f equal_rows=%d copy_seconds=%.1f%n",
        lag.p50(),
        lag.p99(),
        lag.max(),
        Percentiles.ofMicros(warmLagMicros.build()).max(),
        compareSchemas(),
        copySeconds);
  }

  private Mirror createMirror(String schema, boolean isFollowing) {
    return new Mirror(
        Objects.requireNonNull(endpoint),
        mapping,
        new DatabaseAddress(url, schema),
        isFollowing,
        System.err::println);
  }

  private void runMirror(String schema, boolean replacesTables)
      throws IOException, InterruptedException {
    try {
      createMirror(schema, /* isFollowing= */ false).run(replacesTables);
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }

  private Void followFeed() throws IOException, SQLException, InterruptedException {
    createMirror(FOLLOWED_SCHEMA, /* isFollowing= */ true).run(/* replacesTables= */ false);
    return null;
  }

  private Void sampleLag() throws SQLException, InterruptedException {
    try (Connection connection = new DatabaseAddress(url, FOLLOWED_SCHEMA).openConnection()) {
      for (; !hasStormEnded; Thread.sleep(SAMPLE_MILLIS)) {
        long micros =
            queryNumber(
                connection,
                "SELECT (1e6 * extract(epoch FROM now() - coalesce(last_commit_at, updated_at)))::bigint"
                    + " FROM followed.nomadtree_mirror");
        lagMicros.add(micros);
        if (replyCount.get() >= warmUpReplyCount) {
          warmLagMicros.add(micros);
        }
      }
    }
    return null;
  }

  /** Returns the number of rows. */
  private long compareSchemas() throws IOException {
    long rowCount = 0;
    try (Connection connection = new DatabaseAddress(url, FOLLOWED_SCHEMA).openConnection()) {
      for (String table : TABLES) {
        long differenceCount =
            queryNumber(
                connection,
                """
                SELECT count(*) FROM followed.%1$s f FULL JOIN copied.%1$s c USING (id)
                WHERE to_jsonb(f) IS DISTINCT FROM to_jsonb(c)
                """
                    .formatted(table));
        if (differenceCount > 0) {
          throw new IOException(differenceCount + " rows of " + table + " differ from the tree");
        }
        rowCount += queryNumber(connection, "SELECT count(*) FROM followed." + table);
      }
    } catch (SQLException e) {
      throw new IOException(e);
    }
    return rowCount;
  }

  private static long queryNumber(Connection connection, String query) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(query)) {
      result.next();
      return result.getLong(1);
    }
  }
}
