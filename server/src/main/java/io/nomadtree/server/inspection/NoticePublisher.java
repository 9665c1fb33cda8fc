package io.nomadtree.server.inspection;

import io.nomadtree.server.proto.ChangedPaths;
import io.nomadtree.server.proto.NoticeMessage;
import io.nomadtree.server.proto.ShardNotice;
import io.nomadtree.server.proto.ShardNotices;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.runtime.Environment;
import io.nomadtree.server.runtime.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Pushes the state and the changed paths of the shards that this node leads, in one message for
 * each subscribing node. It sends nothing while they do not change, and has no timer without
 * subscribers. The commit path does not call it. Confined to the scheduler of its {@link Notices}.
 */
final class NoticePublisher {
  static final long LEASE_MILLIS = 20_000;

  private static final long COLLECT_INTERVAL_MILLIS = 100;

  /** The leaders that answer within this time share a message. */
  private static final long PUSH_DELAY_MILLIS = 10;

  /** The last push is repeated once after this time, because no later one would reveal its loss. */
  private static final long REPEAT_DELAY_MILLIS = 2000;

  /** Subscribers fetch longer lists themselves, so a slow one accumulates no backlog. */
  private static final int MAX_PUSHED_PATH_BYTES = 64 << 10;

  private record Subscription(boolean needsPaths, long endMillis) {}

  private static final class Leader {
    final ChangePublisher changes;

    /** Null until the leader has answered once. */
    @Nullable ShardNotice notice;

    /** Whether it has yet to answer, or its answer has yet to be pushed. */
    boolean isBusy;

    boolean hasNews;

    Leader(ChangePublisher changes) {
      this.changes = changes;
    }
  }

  private final Environment environment;
  private final Scheduler scheduler;
  private final BiConsumer<List<Integer>, NoticeMessage> sender;
  private final Map<Integer, Leader> leadersByShardId = new TreeMap<>();
  private final Map<Integer, Subscription> subscriptionsByNodeId = new TreeMap<>();
  private Scheduler.@Nullable Timer repeatTimer;
  private boolean isCollecting;
  private boolean isPushScheduled;

  NoticePublisher(
      Environment environment,
      Scheduler scheduler,
      BiConsumer<List<Integer>, NoticeMessage> sender) {
    this.environment = environment;
    this.scheduler = scheduler;
    this.sender = sender;
  }

  void addLeader(int shardId, ChangePublisher changes) {
    leadersByShardId.put(shardId, new Leader(changes));
  }

  void removeLeader(int shardId) {
    leadersByShardId.remove(shardId);
  }

  void addSubscriber(int nodeId, boolean needsPaths) {
    subscriptionsByNodeId.put(
        nodeId, new Subscription(needsPaths, environment.getMonotonicMillis() + LEASE_MILLIS));
    sendNotices(List.of(nodeId), /* includesPaths= */ false, /* isAnswer= */ true);
    if (!isCollecting) {
      collectNotices();
    }
  }

  private void collectNotices() {
    long nowMillis = environment.getMonotonicMillis();
    subscriptionsByNodeId.values().removeIf(subscription -> subscription.endMillis <= nowMillis);
    isCollecting = !subscriptionsByNodeId.isEmpty();
    if (!isCollecting) {
      leadersByShardId.replaceAll((_, leader) -> new Leader(leader.changes));
      return;
    }
    scheduler.schedule(this::collectNotices, COLLECT_INTERVAL_MILLIS);
    boolean needsPaths = !listSubscribers(/* needsPaths= */ true).isEmpty();
    for (Leader leader : leadersByShardId.values()) {
      if (!leader.isBusy) {
        leader.isBusy = true;
        Futures.onComplete(
            leader.changes.createNotice(needsPaths ? leader.notice : null),
            scheduler,
            notice -> addNotice(leader, notice),
            _ -> leader.isBusy = false);
      }
    }
  }

  private void addNotice(Leader leader, ShardNotice notice) {
    leader.hasNews = !Objects.equals(removePaths(notice), leader.notice);
    leader.isBusy = leader.hasNews;
    if (leader.hasNews) {
      leader.notice =
          notice.getSerializedSize() > MAX_PUSHED_PATH_BYTES ? removePaths(notice) : notice;
      if (!isPushScheduled) {
        isPushScheduled = true;
        scheduler.schedule(this::pushNews, PUSH_DELAY_MILLIS);
      }
    }
  }

  private void pushNews() {
    isPushScheduled = false;
    pushNotices();
    for (Leader leader : leadersByShardId.values()) {
      if (leader.hasNews && leader.notice != null) {
        leader.notice = removePaths(leader.notice);
        leader.hasNews = false;
        leader.isBusy = false;
      }
    }
    if (repeatTimer != null) {
      repeatTimer.cancel();
    }
    repeatTimer = scheduler.schedule(this::pushNotices, REPEAT_DELAY_MILLIS);
  }

  private void pushNotices() {
    for (boolean needsPaths : List.of(false, true)) {
      sendNotices(listSubscribers(needsPaths), needsPaths, /* isAnswer= */ false);
    }
  }

  private List<Integer> listSubscribers(boolean needsPaths) {
    return subscriptionsByNodeId.entrySet().stream()
        .filter(entry -> entry.getValue().needsPaths == needsPaths)
        .map(Map.Entry::getKey)
        .toList();
  }

  private void sendNotices(List<Integer> nodeIds, boolean includesPaths, boolean isAnswer) {
    ShardNotices.Builder notices = ShardNotices.newBuilder().setIsAnswer(isAnswer);
    for (Leader leader : leadersByShardId.values()) {
      if (leader.notice != null) {
        notices.addShards(includesPaths ? leader.notice : removePaths(leader.notice));
      }
    }
    sender.accept(nodeIds, NoticeMessage.newBuilder().setNotices(notices).build());
  }

  private static ShardNotice removePaths(ShardNotice notice) {
    long batchNumber = notice.getChanges().getBatchNumber();
    return notice.toBuilder()
        .setAfterBatchNumber(batchNumber)
        .setChanges(ChangedPaths.newBuilder().setBatchNumber(batchNumber))
        .build();
  }
}
