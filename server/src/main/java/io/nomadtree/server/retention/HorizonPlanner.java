package io.nomadtree.server.retention;

import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.server.proto.BackupRequest;
import io.nomadtree.server.proto.BackupUpdate;
import io.nomadtree.server.proto.EpochState;
import io.nomadtree.server.proto.PinsRequest;
import io.nomadtree.server.proto.RetentionSamples;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.storage.Messages;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/**
 * Advances the cluster's retention horizon. It runs on the leader of the first shard, off the sync
 * path; while it cannot run, history only grows.
 *
 * <p>Ages come from monotonic time, which it adds up in logged samples that pair elapsed time with
 * a timestamp that every shard has passed. A jump of a wall clock therefore ends no pin and prunes
 * nothing early. Time during which the shard has no leader is not counted.
 */
public final class HorizonPlanner {
  private static final int SAMPLES_PER_PERIOD = 100;
  private static final long MIN_INTERVAL_MILLIS = 200;
  private static final long MAX_INTERVAL_MILLIS = 600_000;

  private final Leadership leadership;
  private final ShardRouter router;
  private final LongFunction<CompletableFuture<Long>> advanceOwnHorizon;
  private final BooleanSupplier canLackAttachments;
  private final long periodMillis;
  private final long pinLifetimeMillis;
  private final long maxWatermarkAge;
  private final long resendPeriodMillis;
  private final NavigableMap<Long, Long> timestampsByElapsedMillis = new TreeMap<>();
  private final long originMillis;

  /**
   * {@code advanceOwnHorizon} logs a horizon on this shard before the others get it, and returns a
   * lower one if a consumer or a lease has begun since the pins were read.
   */
  public HorizonPlanner(
      Leadership leadership,
      ShardRouter router,
      RetentionPolicy policy,
      BooleanSupplier canLackAttachments,
      LongFunction<CompletableFuture<Long>> advanceOwnHorizon) {
    this.canLackAttachments = canLackAttachments;
    this.advanceOwnHorizon = advanceOwnHorizon;
    this.leadership = leadership;
    this.router = router;
    periodMillis = policy.period().toMillis();
    pinLifetimeMillis = policy.pinLifetime().toMillis();
    // The policy's bound holds at the start of a sync, which can then wait a minute for its shard.
    maxWatermarkAge =
        Timestamps.fromDurationMillis(policy.getMaxWatermarkAge().plusMinutes(1).toMillis());
    resendPeriodMillis = policy.resendPeriod().toMillis();
    RetentionSamples stored =
        Messages.load(
            RetentionSamples.parser(),
            leadership.getState().getStore(),
            ShardKeys.getRetentionKey());
    for (int i = 0; stored != null && i < stored.getTimestampsCount(); i++) {
      timestampsByElapsedMillis.put(stored.getElapsedMillis(i), stored.getTimestamps(i));
    }
    long elapsedMillis =
        timestampsByElapsedMillis.isEmpty() ? 0 : timestampsByElapsedMillis.lastKey();
    originMillis = leadership.getEnvironment().getMonotonicMillis() - elapsedMillis;
  }

  public void start() {
    leadership.schedule(
        this::runRound,
        Math.clamp(periodMillis / SAMPLES_PER_PERIOD, MIN_INTERVAL_MILLIS, MAX_INTERVAL_MILLIS));
  }

  private void runRound() {
    Futures.onComplete(
        leadership.getTasks().monitorRun("advancing the retention horizon", advanceHorizon()),
        leadership.getExecutor(),
        _ -> start(),
        _ -> start());
  }

  private CompletableFuture<?> advanceHorizon() {
    long timestamp = leadership.issueTimestamp();
    long oldestRetained = Math.min(getTimestampAtAge(periodMillis), getResendHorizon());
    PinsRequest.Builder request =
        PinsRequest.newBuilder()
            .setFloor(timestamp)
            .setMaxWatermarkAge(maxWatermarkAge)
            .setExpiry(getTimestampAtAge(pinLifetimeMillis));
    return collectMinimum(ShardRequest.newBuilder().setPins(request))
        .thenCompose(
            pin ->
                collectMinimum(
                    ShardRequest.newBuilder().setProposeHorizon(Math.min(pin, oldestRetained))))
        .thenComposeAsync(
            horizon ->
                addSample(timestamp).thenCombine(advanceOwnHorizon.apply(horizon), (_, own) -> own),
            leadership.getExecutor())
        .thenComposeAsync(this::publish, leadership.getExecutor());
  }

  private CompletableFuture<Long> collectMinimum(ShardRequest.Builder request) {
    return router
        .callAll(request)
        .thenApply(
            responses ->
                responses.stream().mapToLong(ShardResponse::getTimestamp).min().orElseThrow());
  }

  /**
   * Tells all shards what the root's shard knows about backups. The future completes normally also
   * if a shard is down, because the planner repeats the call.
   */
  public static CompletableFuture<?> publishBackups(ShardRouter router, EpochState rootState) {
    BackupUpdate.Builder update =
        BackupUpdate.newBuilder()
            .setLastBackup(rootState.getLastBackup())
            .setAttachmentGap(rootState.getAttachmentGap())
            .setBackupHorizon(rootState.getBackupHorizon());
    return router
        .callAll(ShardRequest.newBuilder().setBackup(BackupRequest.newBuilder().setUpdate(update)))
        .exceptionally(_ -> List.of());
  }

  private CompletableFuture<?> publish(long horizon) {
    Epochs epochs = leadership.getState().getEpochs();
    long expiredTimestamp = getTimestampAtAge(resendPeriodMillis);
    if (epochs.getState().getLastBackup() != 0 || expiredTimestamp != 0) {
      BackupUpdate.Builder expiry = BackupUpdate.newBuilder().setBackupHorizon(expiredTimestamp);
      if (expiredTimestamp > epochs.getState().getBackupHorizon()
          && canLackAttachments.getAsBoolean()) {
        expiry.setAttachmentGap(expiredTimestamp);
      }
      var _ = publishBackups(router, epochs.applyUpdate(expiry.build()));
    }
    return router.callAll(ShardRequest.newBuilder().setSetHorizon(horizon));
  }

  /** Returns the timestamp of the oldest backup whose restore still awaits resends. */
  private long getResendHorizon() {
    long expiredTimestamp = getTimestampAtAge(resendPeriodMillis);
    return leadership.getState().getEpochs().getState().getOriginsList().stream()
        .filter(origin -> origin.getFirstTimestamp() > expiredTimestamp)
        .mapToLong(EpochOrigin::getTimestamp)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns a timestamp that every shard had passed {@code ageMillis} ago, or 0. */
  private long getTimestampAtAge(long ageMillis) {
    Map.Entry<Long, Long> sample =
        timestampsByElapsedMillis.floorEntry(getElapsedMillis() - ageMillis);
    return sample == null ? 0 : sample.getValue();
  }

  private CompletableFuture<Void> addSample(long timestamp) {
    long nowMillis = getElapsedMillis();
    timestampsByElapsedMillis.put(nowMillis, timestamp);
    Long newestExpired =
        timestampsByElapsedMillis.floorKey(
            nowMillis - Math.max(pinLifetimeMillis, resendPeriodMillis));
    if (newestExpired != null) {
      timestampsByElapsedMillis.headMap(newestExpired).clear();
    }
    // Keeps the oldest sample of each interval, and the newest one, which carries the elapsed time.
    Set<Long> usedIntervals = new HashSet<>();
    timestampsByElapsedMillis
        .headMap(nowMillis)
        .keySet()
        .removeIf(
            elapsed -> {
              long intervalMillis = getSampleIntervalMillis(nowMillis - elapsed);
              return !usedIntervals.add(elapsed - (elapsed % intervalMillis));
            });
    ShardWrites.Builder writes = ShardWrites.newBuilder();
    ShardState.addPut(
        writes,
        ShardKeys.getRetentionKey(),
        RetentionSamples.newBuilder()
            .addAllElapsedMillis(timestampsByElapsedMillis.keySet())
            .addAllTimestamps(timestampsByElapsedMillis.values())
            .build());
    return leadership.append(ShardEntry.newBuilder().setWrites(writes));
  }

  private long getSampleIntervalMillis(long ageMillis) {
    long spanMillis =
        LongStream.of(periodMillis, pinLifetimeMillis, resendPeriodMillis)
            .filter(span -> ageMillis <= 2 * span)
            .min()
            .orElse(0);
    return Math.max(1, spanMillis / SAMPLES_PER_PERIOD);
  }

  private long getElapsedMillis() {
    return leadership.getEnvironment().getMonotonicMillis() - originMillis;
  }
}
