package io.nomadtree.server.download;

import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReadResponse;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.rpc.ShardRouter;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * Runs a read at a timestamp that covers every acknowledged commit of the shards that it calls, and
 * needs no other shard. It guesses the timestamp from the cluster's time, probes each shard beside
 * the first call to it, and starts again at a higher timestamp if the shard has a later commit. So
 * a wrong clock costs only a repetition. Each shard causes at most one. Thread-safe.
 */
public final class LatestRead {
  /**
   * A busy shard commits between the guess and its probe. This is less than a commit may be ahead
   * of the time without delaying its acknowledgement.
   */
  private static final long LEAD_MILLIS = 5;

  /** A read that has called more shards probes all before it starts again. */
  private static final int MAX_SINGLE_PROBE_COUNT = 16;

  /** One execution of the read. It must have no side effect. */
  public final class Attempt {
    private final long timestamp;
    private final int shardCount = countShards();
    private final Set<Integer> shardIds = new ConcurrentSkipListSet<>();

    private Attempt(long timestamp) {
      this.timestamp = timestamp;
    }

    public long getTimestamp() {
      return timestamp;
    }

    /** The read must make all its calls through these. */
    public ReadServices getServices() {
      return services.withRouter(services.router().withCallListener(this::coverShard));
    }

    /** Makes the timestamp cover a partition on which the result depends without a call. */
    public void coverPartition(long placementKey) {
      coverShard(services.router().getShardMap().getShardId(placementKey));
    }

    private void coverShard(int shardId) {
      if (highestClock.get() > timestamp) {
        throw Futures.createUnavailable("a shard has a commit above the timestamp of the read");
      }
      if (shardIds.add(shardId)) {
        var _ = probeShard(shardId);
      }
    }

    private CompletableFuture<?> awaitProbes() {
      return Futures.collect(shardIds.stream().map(LatestRead.this::probeShard).toList());
    }

    /** The new shard of a split has had no probe, if a former leader has served its keys. */
    private boolean isStale() {
      return highestClock.get() > timestamp || countShards() > shardCount;
    }
  }

  private final ReadServices services;
  private final Map<Integer, CompletableFuture<Long>> probesByShardId = new ConcurrentHashMap<>();
  private final AtomicLong highestClock = new AtomicLong();

  private LatestRead(ReadServices services) {
    this.services = services;
  }

  /** Completes as the last execution of {@code read} does, also if that fails. */
  public static <T> CompletableFuture<T> run(
      ReadServices services, Function<Attempt, CompletableFuture<T>> read) {
    return services
        .clock()
        .getEpochs()
        .thenCompose(
            epochs -> new LatestRead(services).runAttempt(read, epochs.getFirstTimestamp()));
  }

  /** As {@link SnapshotRead#run}, and observes {@code covers_only_result}. */
  public static CompletableFuture<ReadResponse> readPage(
      ReadServices services, Principal principal, ReadRequest request) {
    if (!request.getCoversOnlyResult()
        || request.hasTimestamp()
        || request.hasUnixMillis()
        || !request.getPageToken().isEmpty()) {
      return SnapshotRead.run(services, principal, request);
    }
    return run(
            services,
            attempt ->
                SnapshotRead.run(
                    attempt.getServices(),
                    principal,
                    request.toBuilder().setTimestamp(attempt.getTimestamp()).clearEpoch().build()))
        // The later pages have the same timestamp, and can call any shard.
        .thenCompose(
            page ->
                page.getNextPageToken().isEmpty()
                    ? CompletableFuture.completedFuture(page)
                    : SnapshotRead.run(services, principal, request));
  }

  /**
   * Returns a timestamp that covers every acknowledged commit while the clocks agree. It may reach
   * a client only after a shard has served a read at it.
   */
  public static long guessTimestamp(ClusterClock clock) {
    clock.observe(clock.getTime().getTimestampAfter(LEAD_MILLIS));
    return clock.getKnownPast();
  }

  private <T> CompletableFuture<T> runAttempt(
      Function<Attempt, CompletableFuture<T>> read, long minimumTimestamp) {
    services.clock().observe(minimumTimestamp);
    Attempt attempt = new Attempt(guessTimestamp(services.clock()));
    CompletableFuture<T> result = Futures.composeOn(services.executor(), () -> read.apply(attempt));
    return result
        .handle((_, _) -> null)
        .thenCompose(_ -> attempt.awaitProbes())
        .thenCompose(
            _ ->
                attempt.isStale()
                    ? probeAllIfMany().thenCompose(_ -> runAttempt(read, highestClock.get()))
                    : result);
  }

  /** A shard that is down fails the read only if the read calls it. */
  private CompletableFuture<?> probeAllIfMany() {
    ShardRouter router = services.router();
    List<ShardMap.Shard> shards =
        probesByShardId.size() > MAX_SINGLE_PROBE_COUNT ? router.getShardMap().shards() : List.of();
    return Futures.collect(shards.stream().map(shard -> probeShard(shard.id())).toList())
        .exceptionally(_ -> List.of());
  }

  private CompletableFuture<Long> probeShard(int shardId) {
    CompletableFuture<Long> probe = new CompletableFuture<>();
    CompletableFuture<Long> earlier = probesByShardId.putIfAbsent(shardId, probe);
    if (earlier != null) {
      return earlier;
    }
    Futures.onComplete(
        services.clock().probe(shardId),
        Runnable::run,
        clock -> probe.complete(highestClock.accumulateAndGet(clock, Math::max)),
        probe::completeExceptionally);
    return probe;
  }

  private int countShards() {
    return services.router().getShardMap().shards().size();
  }
}
