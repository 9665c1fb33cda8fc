package io.nomadtree.server.inspection;

import io.nomadtree.server.proto.ShardNotice;
import io.nomadtree.server.proto.ShardNotices;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.runtime.Environment;
import io.nomadtree.server.runtime.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Subscribes to the notices of all nodes while this one has live-update streams or waiting readers
 * of the feed. Confined to the scheduler of its {@link Notices}.
 */
final class NoticeSubscriber {
  private static final long TICK_MILLIS = 1000;

  /** The renewals are spread between this interval and twice as much. */
  private static final long MIN_RENEWAL_MILLIS = NoticePublisher.LEASE_MILLIS / 5;

  /** Without the notice of any shard, each tick asks the last sender, and after this time all. */
  private static final long MAX_SILENCE_MILLIS = 3 * TICK_MILLIS / 2;

  /** The subscriptions outlast the pause between two requests of a reader. */
  private static final long LINGER_MILLIS = 10_000;

  private record Waiter(long timestamp, CompletableFuture<Long> result) {}

  private final ShardRouter router;
  private final Environment environment;
  private final Scheduler scheduler;
  private final BiConsumer<Integer, Boolean> subscribeSender;
  private final Map<Integer, Long> renewalMillisByNodeId = new HashMap<>();
  private final List<Waiter> waiters = new ArrayList<>();
  private @Nullable Consumer<List<ShardNotice>> pathListener;
  private long highestClock;
  private long lastNoticeMillis;
  private int lastSenderNodeId;
  private long lastDemandMillis;
  private boolean isSubscribed;

  NoticeSubscriber(
      ShardRouter router,
      Environment environment,
      Scheduler scheduler,
      BiConsumer<Integer, Boolean> subscribeSender) {
    this.router = router;
    this.environment = environment;
    this.scheduler = scheduler;
    this.subscribeSender = subscribeSender;
  }

  void setPathListener(@Nullable Consumer<List<ShardNotice>> listener) {
    pathListener = listener;
    if (listener != null) {
      // A new listener needs the state of every shard.
      renewalMillisByNodeId.clear();
      subscribe();
    }
  }

  void awaitClockAbove(long timestamp, long timeoutMillis, CompletableFuture<Long> result) {
    if (highestClock > timestamp) {
      result.complete(highestClock);
      return;
    }
    Waiter waiter = new Waiter(timestamp, result);
    waiters.add(waiter);
    Scheduler.Timer timer =
        scheduler.schedule(
            () -> {
              waiters.remove(waiter);
              result.complete(highestClock);
            },
            timeoutMillis);
    var _ = result.thenRun(timer::cancel);
    if (!isSubscribed) {
      subscribe();
    }
  }

  void handleNotices(int senderNodeId, ShardNotices notices) {
    long nowMillis = environment.getMonotonicMillis();
    if (notices.getIsAnswer() && isSubscribed) {
      long jitterMillis = Math.floorMod(environment.nextRandomLong(), MIN_RENEWAL_MILLIS);
      renewalMillisByNodeId.put(senderNodeId, nowMillis + MIN_RENEWAL_MILLIS + jitterMillis);
    }
    if (notices.getShardsCount() == 0) {
      return;
    }
    lastNoticeMillis = nowMillis;
    lastSenderNodeId = senderNodeId;
    notices
        .getShardsList()
        .forEach(notice -> highestClock = Math.max(highestClock, notice.getClock()));
    List<Waiter> released =
        waiters.stream().filter(waiter -> highestClock > waiter.timestamp).toList();
    waiters.removeIf(waiter -> highestClock > waiter.timestamp);
    released.forEach(waiter -> waiter.result.complete(highestClock));
    if (pathListener != null) {
      pathListener.accept(notices.getShardsList());
    }
  }

  /** The peer can have restarted, and so have lost the subscription. */
  void handleDisconnect(int peerNodeId) {
    renewalMillisByNodeId.remove(peerNodeId);
  }

  private void subscribe() {
    lastDemandMillis = environment.getMonotonicMillis();
    if (!isSubscribed) {
      isSubscribed = true;
      scheduler.schedule(this::runTick, TICK_MILLIS);
    }
    renewSubscriptions();
  }

  private void runTick() {
    long nowMillis = environment.getMonotonicMillis();
    if (pathListener != null || !waiters.isEmpty()) {
      lastDemandMillis = nowMillis;
    }
    isSubscribed = nowMillis - lastDemandMillis < LINGER_MILLIS;
    if (!isSubscribed || nowMillis - lastNoticeMillis >= MAX_SILENCE_MILLIS) {
      renewalMillisByNodeId.clear();
    } else if (nowMillis - lastNoticeMillis >= TICK_MILLIS / 2) {
      renewalMillisByNodeId.remove(lastSenderNodeId);
    }
    if (isSubscribed) {
      scheduler.schedule(this::runTick, TICK_MILLIS);
      renewSubscriptions();
    }
  }

  /** A node stays due until it answers. */
  private void renewSubscriptions() {
    long nowMillis = environment.getMonotonicMillis();
    Set<Integer> nodeIds = new TreeSet<>();
    router.getShardMap().shards().forEach(shard -> nodeIds.addAll(shard.nodeIds()));
    for (int nodeId : nodeIds) {
      if (renewalMillisByNodeId.getOrDefault(nodeId, nowMillis) <= nowMillis) {
        subscribeSender.accept(nodeId, pathListener != null);
      }
    }
  }
}
