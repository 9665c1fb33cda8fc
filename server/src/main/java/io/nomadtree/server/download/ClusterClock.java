package io.nomadtree.server.download;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.proto.CursorState;
import io.nomadtree.server.proto.HeadersRequest;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.runtime.Environment;
import io.nomadtree.server.runtime.Scheduler.Timer;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.time.ClusterTime;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * This node's knowledge of the cluster's commit timestamps. No answer at a timestamp depends on a
 * wall clock being right. Thread-safe.
 *
 * <p>The cluster's time can step back or be unknown, so it never proves a timestamp to be in the
 * future. Only the leaders' logical clocks do, and a timestamp may reach a client only after some
 * shard has logged a commit or ceiling at or above it.
 */
public final class ClusterClock {
  /** How long a read waits for a shard that it does not need. */
  private static final long OPTIONAL_PROBE_TIMEOUT_MILLIS = 1000;

  /** The probes of one shard, or of all. Callers that arrive during a probe share the next one. */
  private static final class Prober<T> {
    private final Supplier<CompletableFuture<T>> sender;
    private boolean isRunning;
    private @Nullable CompletableFuture<T> next;

    Prober(Supplier<CompletableFuture<T>> sender) {
      this.sender = sender;
    }

    CompletableFuture<T> probe() {
      CompletableFuture<T> result;
      boolean wasRunning;
      synchronized (this) {
        next = next == null ? new CompletableFuture<>() : next;
        result = next;
        wasRunning = isRunning;
        isRunning = true;
      }
      if (!wasRunning) {
        startNext();
      }
      return result;
    }

    private void startNext() {
      CompletableFuture<T> result;
      synchronized (this) {
        result = next;
        next = null;
        isRunning = result != null;
      }
      if (result != null) {
        Futures.onComplete(
            sender.get(),
            Runnable::run,
            answer -> {
              startNext();
              result.complete(answer);
            },
            error -> {
              startNext();
              result.completeExceptionally(error);
            });
      }
    }
  }

  private final ShardRouter router;
  private final Environment environment;
  private final ClusterTime time;
  private final EpochCache epochCache;
  private final LostHistory lostHistory;
  private final Map<Integer, Prober<Long>> probers = new ConcurrentHashMap<>();
  private final Prober<Long> clusterProber = new Prober<>(() -> sendProbes(ShardMap::shards));
  private final Prober<Boolean> optionalProber = new Prober<>(this::sendOptionalProbes);
  private final Set<Integer> distantShardIds = ConcurrentHashMap.newKeySet();
  private final AtomicLong highestObserved = new AtomicLong();

  public ClusterClock(ShardRouter router, Environment environment, ClusterTime time) {
    this.router = router;
    this.environment = environment;
    this.time = time;
    epochCache = new EpochCache(router);
    lostHistory = new LostHistory(router);
  }

  /** Returns the epochs that give timestamps their meaning. Only the first call asks the shards. */
  public CompletableFuture<Epochs> getEpochs() {
    return epochCache.getEpochs();
  }

  public ClusterTime getTime() {
    return time;
  }

  /** Returns the timestamp of a Unix time. It can be in the future. */
  public CompletableFuture<Long> resolveInstant(long unixMillis) {
    // The probes reveal timestamps that have run ahead. A shard that is down fails only its reads.
    return probeAll()
        .exceptionally(_ -> 0L)
        .thenCompose(
            latest -> {
              time.observeTimestamp(latest);
              return new InstantResolver(router, time).resolveInstant(unixMillis);
            });
  }

  public long getMonotonicMillis() {
    return environment.getMonotonicMillis();
  }

  /** Records a timestamp that the cluster has issued. */
  public void observe(long timestamp) {
    highestObserved.accumulateAndGet(timestamp, Math::max);
  }

  /** Records whether the shard's leader needs a long round trip to confirm its term. */
  void setDistant(int shardId, boolean isDistant) {
    if (isDistant) {
      distantShardIds.add(shardId);
    } else {
      distantShardIds.remove(shardId);
    }
  }

  boolean isDistant(int shardId) {
    return distantShardIds.contains(shardId);
  }

  boolean hasDistantShards() {
    return !distantShardIds.isEmpty();
  }

  /** Records the watermark of a verified cursor, unless it is of another epoch. */
  void observeCursor(CursorState cursor) {
    if (cursor.getWatermark() > getKnownPast()) {
      var _ =
          getEpochs()
              .thenAccept(
                  epochs ->
                      observe(
                          Math.min(
                              cursor.getWatermark(), epochs.getSharedThrough(cursor.getEpoch()))));
    }
  }

  /** Returns a timestamp that is not in the future. */
  public long getKnownPast() {
    return Math.max(highestObserved.get(), time.getCurrentTimestamp());
  }

  /**
   * Returns a timestamp that covers every commit acknowledged before the call, in the range that
   * the router gives the shard after it.
   */
  public CompletableFuture<Long> probe(int shardId) {
    return getProber(shardId).probe();
  }

  private Prober<Long> getProber(int shardId) {
    Prober<Long> prober = probers.get(shardId);
    return prober != null
        ? prober
        : probers.computeIfAbsent(
            shardId, _ -> new Prober<>(() -> sendProbes(map -> List.of(map.getShard(shardId)))));
  }

  private CompletableFuture<Long> sendProbes(
      Function<ShardMap, List<ShardMap.Shard>> selectShards) {
    return router
        .route(
            map ->
                Futures.collect(
                    router
                        .callEach(
                            selectShards.apply(map), _ -> ShardRequest.newBuilder().setProbe(true))
                        .stream()
                        .map(call -> call.thenApply(this::observeProbe))
                        .toList()))
        .thenApply(Collections::max);
  }

  private CompletableFuture<Boolean> sendOptionalProbes() {
    CompletableFuture<Boolean> isComplete = new CompletableFuture<>();
    Timer timer =
        router
            .getScheduler()
            .schedule(() -> isComplete.complete(false), OPTIONAL_PROBE_TIMEOUT_MILLIS);
    var _ =
        sendProbes(ShardMap::shards)
            .whenComplete(
                (_, error) -> {
                  timer.cancel();
                  isComplete.complete(error == null);
                });
    return isComplete;
  }

  private long observeProbe(ShardResponse response) {
    observe(Math.max(response.getTimestamp(), response.getLogicalClock()));
    return response.getTimestamp();
  }

  /** As {@link #probe}, for all shards. */
  public CompletableFuture<Long> probeAll() {
    return clusterProber.probe().thenApply(timestamp -> Math.max(1, timestamp));
  }

  /**
   * Makes {@link #getKnownPast} cover the acknowledged commits of each shard that answers in time.
   * Completes with whether all have answered, and never fails.
   */
  public CompletableFuture<Boolean> probeAvailable() {
    return optionalProber.probe();
  }

  /**
   * Returns {@link #getKnownPast}. If that is below {@code timestamp}, it first asks the shards, so
   * that a result below {@code timestamp} proves it to be in the future.
   */
  public CompletableFuture<Long> confirmPast(long timestamp) {
    long knownPast = getKnownPast();
    if (timestamp <= knownPast) {
      return CompletableFuture.completedFuture(knownPast);
    }
    return probeAll()
        .handle(
            (_, error) -> {
              long probedPast = getKnownPast();
              if (error != null && timestamp > probedPast) {
                throw Futures.toError(error);
              }
              return probedPast;
            });
  }

  /**
   * Completes once a shard has logged a ceiling at or above {@code timestamp}, as any read at it
   * makes one do. It asks the owner of {@code placementKey}, and then the following shards in turn.
   */
  CompletableFuture<?> logCeiling(long timestamp, long placementKey) {
    ShardRequest.Builder emptyRead =
        ShardRequest.newBuilder()
            .setHeaders(HeadersRequest.newBuilder().setMinimumTimestamp(timestamp));
    return router.route(
        map -> {
          List<ShardMap.Shard> shards = map.shards();
          int ownerIndex = shards.indexOf(map.getOwner(placementKey));
          CompletableFuture<ShardResponse> result = router.call(shards.get(ownerIndex), emptyRead);
          for (int i = 1; i < shards.size(); i++) {
            ShardMap.Shard next = shards.get((ownerIndex + i) % shards.size());
            result =
                result.exceptionallyCompose(
                    error ->
                        Futures.isShardUnavailable(Futures.toError(error))
                            ? router.call(next, emptyRead)
                            : CompletableFuture.failedFuture(error));
          }
          return result;
        });
  }

  /** Completes with {@code timestamp}, or fails if that is in the future or a restore lost it. */
  public CompletableFuture<Long> requirePast(long timestamp) {
    return requirePast(timestamp, 0);
  }

  /** As {@link #requirePast(long)}, for a timestamp of {@code epoch}, which is 0 if unknown. */
  public CompletableFuture<Long> requirePast(long timestamp, int epoch) {
    return getEpochs()
        .thenAccept(epochs -> LostHistory.checkShared(epochs, timestamp, epoch))
        .thenCompose(_ -> confirmPast(timestamp))
        .thenAccept(knownPast -> checkPast(timestamp, knownPast))
        .thenCompose(_ -> getEpochs())
        .thenCompose(epochs -> lostHistory.checkNotLost(epochs, timestamp))
        .thenApply(_ -> timestamp);
  }

  /** Throws if {@code timestamp} is above {@code knownPast}, a result of {@link #confirmPast}. */
  public static void checkPast(long timestamp, long knownPast) {
    if (timestamp < 0 || timestamp > knownPast) {
      throw new NomadtreeException(
          ErrorCode.FUTURE_TIMESTAMP,
          "timestamp " + Timestamps.format(timestamp) + " is in the future");
    }
  }
}
