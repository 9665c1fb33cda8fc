package io.nomadtree.server.split;

import io.nomadtree.server.commit.Coordinator;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.proto.SplitRecord;
import io.nomadtree.server.retention.Pruner;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.Participant;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.shard.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Admits the requests of a shard's leader, and splits the shard. A request is admitted only if it
 * was routed with the shard's exact range. For a split, it holds back new requests in three steps
 * until nothing is in progress, and then logs the split. So no lock, undelivered decision or
 * running read crosses it, and for the upper keys it is like a change of leader. Confined to the
 * shard's scheduler.
 */
public final class Splitter {
  private static final Logger LOGGER = LoggerFactory.getLogger(Splitter.class);
  private static final long POLL_MILLIS = 2;

  /**
   * If work is still in progress after the timeout, the requests go on and the split waits. The
   * timeout then doubles, so that it comes to exceed the backlog of an overloaded shard.
   */
  private static final long MIN_DRAIN_TIMEOUT_MILLIS = 500;

  private static final long MAX_DRAIN_TIMEOUT_MILLIS = 16_000;
  private static final long MIN_RETRY_DELAY_MILLIS = 5000;

  /** What is held back. Each step lets through what the work of the earlier ones can need. */
  private enum Hold {
    NOTHING,
    UPLOADS,
    UPLOADS_AND_NEW_ATTEMPTS,
    EVERYTHING
  }

  private final Leadership leadership;
  private final ShardRouter router;
  private final Coordinator coordinator;
  private final Participant participant;
  private final Function<ShardRequest, CompletableFuture<ShardResponse>> handler;
  private final RangeTrimmer trimmer;
  private final AtomicInteger runningCount = new AtomicInteger();
  private List<Runnable> heldRequests = new ArrayList<>();
  private Hold hold = Hold.NOTHING;
  private boolean isSplitting;
  private long holdStartMillis;
  private long drainTimeoutMillis = MIN_DRAIN_TIMEOUT_MILLIS;

  /** Whether this node's map has the shard's range. The coordinator routes with that map. */
  private boolean isMapCurrent;

  private @Nullable SplitRecord lastSplit;

  public Splitter(
      Leadership leadership,
      ShardRouter router,
      Coordinator coordinator,
      Participant participant,
      Pruner pruner,
      Function<ShardRequest, CompletableFuture<ShardResponse>> handler) {
    this.leadership = leadership;
    this.router = router;
    this.coordinator = coordinator;
    this.participant = participant;
    this.handler = handler;
    trimmer = new RangeTrimmer(leadership, pruner);
    lastSplit = ShardRanges.readSplit(leadership.getShardId(), leadership.getState().getStore());
    trimmer.start();
  }

  /** Passes {@code request} to the handler now or after a split, or rejects it as stale. */
  public CompletableFuture<ShardResponse> admit(ShardRequest request) {
    if (request.hasFinish()
        || request.hasResolve()
        || request.hasArchive()
        || request.getInspection().hasTokenEndings()) {
      return handler.apply(request);
    }
    if (isHeld(request)) {
      CompletableFuture<Void> released = new CompletableFuture<>();
      heldRequests.add(() -> released.complete(null));
      return released.thenCompose(_ -> admit(request));
    }
    long lastKey = leadership.getRange().lastKey();
    if (request.getExpectedLastKey() != lastKey || !checkMap()) {
      return CompletableFuture.completedFuture(
          ShardResponse.newBuilder().setActualLastKey(lastKey).build());
    }
    runningCount.incrementAndGet();
    return handler.apply(request).whenComplete((_, _) -> runningCount.decrementAndGet());
  }

  private static ShardEntry.Builder createEntry(SplitRecord record) {
    ShardEntry.Builder entry = ShardEntry.newBuilder();
    ShardState.addPut(entry.getWritesBuilder(), ShardKeys.getSplitKey(), record);
    return entry;
  }

  /** Starts the split that the map asks for, if there is one. */
  public void followMap() {
    if (isSplitting || !checkMap()) {
      return;
    }
    ShardMap.PendingSplit split =
        router.getShardMap().getShard(leadership.getShardId()).pendingSplit();
    if (split != null && leadership.getRange().canSplitAt(split.splitKey())) {
      isSplitting = true;
      // The copy needs a flush, which is shorter after another one.
      Futures.onComplete(
          CompletableFuture.runAsync(
              leadership.getState().getStore()::flush, leadership.getEnvironment().getBulkPool()),
          leadership.getExecutor(),
          _ -> {
            holdStartMillis = leadership.getEnvironment().getMonotonicMillis();
            hold = Hold.UPLOADS;
            drain(split);
          },
          _ -> retryLater());
    }
  }

  private boolean checkMap() {
    if (!isMapCurrent) {
      if (lastSplit != null) {
        router.observeRange(lastSplit.getParentShardId(), lastSplit.getSplitKey() - 1);
      }
      ShardMap map = router.getShardMap();
      isMapCurrent =
          map.containsShard(leadership.getShardId())
              && map.getShard(leadership.getShardId()).range().equals(leadership.getRange());
    }
    return isMapCurrent;
  }

  private boolean isHeld(ShardRequest request) {
    if (hold == Hold.NOTHING || request.hasUpload()) {
      return hold != Hold.NOTHING;
    }
    return request.hasPrepare()
        ? hold != Hold.UPLOADS && !participant.holdsLocks(request.getPrepare().getAttempt())
        : hold == Hold.EVERYTHING;
  }

  private void drain(ShardMap.PendingSplit split) {
    if (hold == Hold.UPLOADS && coordinator.isIdle()) {
      hold = Hold.UPLOADS_AND_NEW_ATTEMPTS;
    }
    if (hold != Hold.UPLOADS && participant.isIdle()) {
      hold = Hold.EVERYTHING;
      if (runningCount.get() == 0) {
        logSplit(split);
        return;
      }
    }
    if (participant.hasAttemptInDoubt() || coordinator.hasDelayedDecision()) {
      LOGGER.warn(
          "Shard {}: postponing the split, because a commit waits for an unavailable shard",
          leadership.getShardId());
      release();
      retryLater();
    } else if (getHoldMillis() < drainTimeoutMillis) {
      leadership.schedule(() -> drain(split), POLL_MILLIS);
    } else {
      LOGGER.warn(
          "Shard {}: postponing the split, because requests are still in progress after {} ms",
          leadership.getShardId(),
          getHoldMillis());
      release();
      retryLater();
      drainTimeoutMillis = Math.min(2 * drainTimeoutMillis, MAX_DRAIN_TIMEOUT_MILLIS);
    }
  }

  private void logSplit(ShardMap.PendingSplit split) {
    SplitRecord record =
        SplitRecord.newBuilder()
            .setParentShardId(leadership.getShardId())
            .setNewShardId(split.newShardId())
            .setFirstKey(leadership.getRange().firstKey())
            .setLastKey(leadership.getRange().lastKey())
            .setSplitKey(split.splitKey())
            .build();
    long drainMillis = getHoldMillis();
    leadership.whenDone(
        leadership.appendFork(createEntry(record), split.newShardId()),
        () -> {
          LOGGER.info(
              "Shard {}: split off shard {}; requests waited {} ms, {} ms of it for earlier ones",
              leadership.getShardId(),
              split.newShardId(),
              getHoldMillis(),
              drainMillis);
          lastSplit = record;
          leadership.setRange(ShardRanges.getRange(leadership.getShardId(), record));
          isMapCurrent = false;
          isSplitting = false;
          checkMap();
          release();
          trimmer.start();
        });
  }

  private void release() {
    hold = Hold.NOTHING;
    List<Runnable> released = heldRequests;
    heldRequests = new ArrayList<>();
    released.forEach(Runnable::run);
  }

  /** Requests are held for at most a fifth of the time. */
  private void retryLater() {
    leadership.schedule(
        () -> isSplitting = false, Math.max(MIN_RETRY_DELAY_MILLIS, 4 * drainTimeoutMillis));
  }

  private long getHoldMillis() {
    return leadership.getEnvironment().getMonotonicMillis() - holdStartMillis;
  }
}
