package io.nomadtree.server.live;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Scope;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ScopeChange;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.WatchFrame;
import io.nomadtree.protocol.WatchRequest;
import io.nomadtree.server.api.ApiLimits;
import io.nomadtree.server.auth.EndedTokens;
import io.nomadtree.server.auth.Grants;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.inspection.Notices;
import io.nomadtree.server.proto.ChangedPaths;
import io.nomadtree.server.proto.ShardNotice;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.runtime.Environment;
import io.nomadtree.server.runtime.NodeMemory;
import io.nomadtree.server.runtime.Scheduler;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The live-update streams of one node. While it has any, it subscribes to the shards' changed paths
 * and notifies the streams whose scope includes one. An idle stream costs one heartbeat every 20
 * seconds, and has no timer of its own. The public methods are thread-safe; all state is confined
 * to one scheduler.
 */
public final class WatchService {
  private static final long TICK_MILLIS = 100;
  private static final long MIN_NOTIFICATION_INTERVAL_MILLIS = 500;
  private static final long HEARTBEAT_INTERVAL_MILLIS = ApiLimits.MAX_SILENCE_MILLIS;

  /** It outlasts an election. A node that no shard has answered for this long may be cut off. */
  private static final long MAX_SILENCE_MILLIS = 5000;

  /** An outage can cause a partial gap with each commit, and each makes all devices sync. */
  private static final long PARTIAL_GAP_INTERVAL_MILLIS = 30_000;

  private static final int INDEX_HEAP_DIVISOR = 8;

  /** Once the index is half full, a subject's streams stay within its limit divided by this. */
  private static final int SUBJECT_SHARE_DIVISOR = 8;

  /** Pending in place of a timestamp if a change may have been missed. It absorbs timestamps. */
  private static final long UNKNOWN_TIMESTAMP = Long.MAX_VALUE;

  /** One stream. It is compared by identity. */
  private static final class Watcher {
    final String subject;
    final boolean isAdministrator;
    final List<Subscription> subscriptions;
    final Consumer<WatchFrame> sink;
    final CompletableFuture<Void> end = new CompletableFuture<>();
    long lastFrameMillis;
    long nextNotificationMillis = Long.MIN_VALUE;

    Watcher(Principal principal, List<Subscription> subscriptions, Consumer<WatchFrame> sink) {
      subject = principal.subject();
      isAdministrator = principal.isAdministrator();
      this.subscriptions = subscriptions;
      this.sink = sink;
    }
  }

  private final Environment environment;
  private final Scheduler scheduler;
  private final ShardRouter router;
  private final Notices notices;
  private final long maxIndexBytes;
  private final NodeMemory.Charge indexCharge;
  private final SubscriptionIndex<Watcher> index = new SubscriptionIndex<>();

  /** Each stream counts as if it shared no subscription. */
  private final Map<String, Long> indexBytesBySubject = new HashMap<>();

  /** Ordered by the time of the last frame. */
  private final SequencedSet<Watcher> watchers = new LinkedHashSet<>();

  private final Map<Watcher, Long> pendingTimestamps = new LinkedHashMap<>();
  private Set<String> revokedSubjects = Set.of();

  /** Null while there is no stream. */
  private @Nullable ShardFollower follower;

  private long nextPartialGapMillis = Long.MIN_VALUE;
  private boolean hasPartialGap;
  private int silentTickCount;
  private boolean isClosed;

  public WatchService(
      ShardRouter router, Notices notices, Environment environment, NodeMemory memory) {
    maxIndexBytes = memory.getHeapBytes() / INDEX_HEAP_DIVISOR;
    indexCharge = memory.new Charge();
    this.router = router;
    this.notices = notices;
    this.environment = environment;
    scheduler = environment.createScheduler("watch");
  }

  /**
   * Opens a stream, whose frames go to {@code sink}, which must not block. The result fails when
   * the node ends the stream; the caller ends the stream by completing the result.
   */
  public CompletableFuture<Void> watch(
      Principal principal, WatchRequest request, Consumer<WatchFrame> sink) {
    if (estimateIndexBytes(request.getSubscriptionsList()) > maxIndexBytes) {
      throw createFullIndexError();
    }
    Scope.of(request.getSubscriptionsList());
    Grants grants = Grants.of(principal);
    List<Subscription> readable =
        grants.narrow(request.getSubscriptionsList()).stream().distinct().toList();
    // The index parses them again, on the scheduler, where an exception halts the node.
    readable.forEach(subscription -> Scope.of(List.of(subscription)));
    Watcher watcher = new Watcher(principal, readable, sink);
    scheduler.execute(() -> addWatcher(watcher));
    return watcher.end;
  }

  /** Ends all streams, so that their devices connect to another node. */
  public void close() {
    scheduler.execute(
        () -> {
          isClosed = true;
          watchers.forEach(WatchService::endForShutdown);
        });
  }

  private void addWatcher(Watcher watcher) {
    if (isClosed) {
      endForShutdown(watcher);
      return;
    }
    if (revokedSubjects.contains(watcher.subject)) {
      watcher.end.completeExceptionally(EndedTokens.createRevokedError(watcher.subject));
      return;
    }
    long addedBytes = estimateIndexBytes(watcher.subscriptions);
    if (index.getHeapBytes() + addedBytes > maxIndexBytes) {
      watcher.end.completeExceptionally(createFullIndexError());
      return;
    }
    if (exceedsShare(watcher, addedBytes)) {
      watcher.end.completeExceptionally(
          new NomadtreeException(
              ErrorCode.OVERLOADED,
              "subject \"%s\" exceeds its share of the node's watched paths"
                  .formatted(watcher.subject)));
      return;
    }
    addSubjectBytes(watcher.subject, addedBytes);
    watcher.subscriptions.forEach(subscription -> index.addWatcher(subscription, watcher));
    indexCharge.setBytes(index.getHeapBytes());
    watcher.lastFrameMillis = environment.getMonotonicMillis();
    watchers.add(watcher);
    pendingTimestamps.put(watcher, UNKNOWN_TIMESTAMP);
    var _ = watcher.end.whenCompleteAsync((_, _) -> removeWatcher(watcher), scheduler);
    if (follower == null) {
      follower = new ShardFollower(router, scheduler, this::addChanges, this::endRevokedStreams);
      silentTickCount = 0;
      notices.setPathListener(received -> scheduler.execute(() -> addNotices(received)));
      scheduler.schedule(this::runTick, TICK_MILLIS);
    }
  }

  /** A subject's only stream is always within its share. */
  private boolean exceedsShare(Watcher watcher, long addedBytes) {
    long subjectBytes = indexBytesBySubject.getOrDefault(watcher.subject, 0L);
    return !watcher.isAdministrator
        && subjectBytes > 0
        && subjectBytes + addedBytes > maxIndexBytes / SUBJECT_SHARE_DIVISOR
        && index.getHeapBytes() + addedBytes > maxIndexBytes / 2;
  }

  private void addSubjectBytes(String subject, long addedBytes) {
    if (indexBytesBySubject.merge(subject, addedBytes, Long::sum) == 0) {
      indexBytesBySubject.remove(subject);
    }
  }

  private static long estimateIndexBytes(List<Subscription> subscriptions) {
    return subscriptions.stream().mapToLong(SubscriptionIndex::estimateMaxBytes).sum();
  }

  private NomadtreeException createFullIndexError() {
    return new NomadtreeException(
        ErrorCode.OVERLOADED,
        "the node is at its limit of %d MB for watched paths".formatted(maxIndexBytes >> 20));
  }

  private void removeWatcher(Watcher watcher) {
    watcher.subscriptions.forEach(subscription -> index.removeWatcher(subscription, watcher));
    indexCharge.setBytes(index.getHeapBytes());
    addSubjectBytes(watcher.subject, -estimateIndexBytes(watcher.subscriptions));
    watchers.remove(watcher);
    pendingTimestamps.remove(watcher);
  }

  private void runTick() {
    if (watchers.isEmpty()) {
      notices.setPathListener(null);
      Objects.requireNonNull(follower).close();
      follower = null;
      revokedSubjects = Set.of();
      return;
    }
    long nowMillis = environment.getMonotonicMillis();
    scheduler.schedule(this::runTick, TICK_MILLIS);
    endStreamsIfIsolated();
    if (hasPartialGap && nowMillis >= nextPartialGapMillis) {
      hasPartialGap = false;
      nextPartialGapMillis = nowMillis + PARTIAL_GAP_INTERVAL_MILLIS;
      notifyAllStreams();
    }
    sendNotifications();
    while (watchers.getFirst().lastFrameMillis <= nowMillis - HEARTBEAT_INTERVAL_MILLIS) {
      sendFrame(watchers.getFirst(), WatchFrame.getDefaultInstance(), nowMillis);
    }
  }

  /** Counts ticks and not time, so that a pause of this process ends no stream. */
  private void endStreamsIfIsolated() {
    if (++silentTickCount * TICK_MILLIS > MAX_SILENCE_MILLIS) {
      silentTickCount = 0;
      NomadtreeException error =
          Futures.createUnavailable(
              "no shard has answered this node for " + MAX_SILENCE_MILLIS + " ms");
      watchers.forEach(watcher -> watcher.end.completeExceptionally(error));
    }
  }

  private void addNotices(List<ShardNotice> received) {
    silentTickCount = 0;
    if (follower != null) {
      received.forEach(follower::addNotice);
    }
  }

  private void addChanges(ChangedPaths changes) {
    hasPartialGap |= changes.getIsGapPartial();
    if (changes.getHasGap() && !changes.getIsGapPartial()) {
      notifyAllStreams();
    } else if (changes.getPathsCount() > 0) {
      index.matchChanges(
          changes.getPathsList(),
          (watcher, timestamp) -> pendingTimestamps.merge(watcher, timestamp, Math::max));
      sendNotifications();
    }
  }

  private void notifyAllStreams() {
    watchers.forEach(watcher -> pendingTimestamps.put(watcher, UNKNOWN_TIMESTAMP));
  }

  private void endRevokedStreams(Set<String> subjects) {
    for (Watcher watcher : watchers) {
      if (subjects.contains(watcher.subject)) {
        watcher.end.completeExceptionally(EndedTokens.createRevokedError(watcher.subject));
      }
    }
    revokedSubjects = subjects;
  }

  private void sendNotifications() {
    long nowMillis = environment.getMonotonicMillis();
    pendingTimestamps
        .entrySet()
        .removeIf(pending -> trySendNotification(pending.getKey(), pending.getValue(), nowMillis));
  }

  private boolean trySendNotification(Watcher watcher, long timestamp, long nowMillis) {
    if (nowMillis < watcher.nextNotificationMillis || watcher.end.isDone()) {
      return false;
    }
    watcher.nextNotificationMillis = nowMillis + MIN_NOTIFICATION_INTERVAL_MILLIS;
    ScopeChange.Builder change =
        ScopeChange.newBuilder().setTimestamp(timestamp == UNKNOWN_TIMESTAMP ? 0 : timestamp);
    sendFrame(watcher, WatchFrame.newBuilder().setChanged(change).build(), nowMillis);
    return true;
  }

  private void sendFrame(Watcher watcher, WatchFrame frame, long nowMillis) {
    watcher.lastFrameMillis = nowMillis;
    watchers.addLast(watcher);
    watcher.sink.accept(frame);
  }

  private static void endForShutdown(Watcher watcher) {
    watcher.end.completeExceptionally(Futures.createUnavailable("the node is stopping"));
  }
}
