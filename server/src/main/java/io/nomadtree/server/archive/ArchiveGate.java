package io.nomadtree.server.archive;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.download.ClusterClock;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.proto.ArchiveRequest;
import io.nomadtree.server.proto.ArchiveResponse;
import io.nomadtree.server.proto.ArchiveWait;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.runtime.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds a node's replies until the archive has what they acknowledge, so that no restore loses it.
 * Thread-safe.
 */
public final class ArchiveGate {
  /** The tests raise it for their nodes, which share their cores and one disk with many others. */
  private static final long TIMEOUT_MILLIS = Long.getLong("nomadtree.archiveTimeoutMillis", 5000);

  /**
   * Applies after a timeout, until the archive answers again, unless it is required. An outage then
   * delays few replies.
   */
  private static final long DEGRADED_TIMEOUT_MILLIS = 100;

  private static final long RETRY_DELAY_MILLIS = 100;

  private final ShardRouter router;
  private final ClusterClock clock;
  private final ArchiveSettings settings;

  /** A restore from the archive reaches at least this timestamp. */
  private final AtomicLong archivedTimestamp = new AtomicLong();

  private final LongAdder unarchivedReplyCount = new LongAdder();
  private volatile boolean isDegraded;

  public ArchiveGate(ShardRouter router, ClusterClock clock, ArchiveSettings settings) {
    this.router = router;
    this.clock = clock;
    this.settings = settings;
  }

  static CompletableFuture<ArchiveResponse> requestManifest(
      ShardRouter router, long timestamp, boolean isUrgent) {
    ArchiveWait.Builder wait =
        ArchiveWait.newBuilder().setTimestamp(timestamp).setIsUrgent(isUrgent);
    return router
        .call(
            router.getShardId(NodeId.ROOT),
            ShardRequest.newBuilder().setArchive(ArchiveRequest.newBuilder().setWait(wait)))
        .thenApply(ShardResponse::getArchive);
  }

  /** Returns how many replies this node has sent or failed because the archive was behind. */
  public long getUnarchivedReplyCount() {
    return unarchivedReplyCount.sum();
  }

  public boolean holdsSyncs() {
    return hasArchive() && settings.gate().holdsSyncs();
  }

  /**
   * Yields whether the archive holds all entries up to {@code timestamp}, which is in the past. It
   * yields false without an archive, and after a timeout.
   */
  public CompletableFuture<Boolean> awaitArchived(long timestamp) {
    return timestamp <= archivedTimestamp.get()
        ? CompletableFuture.completedFuture(hasArchive())
        : awaitResponse(() -> requestManifest(router, timestamp, /* isUrgent= */ true));
  }

  /** As {@link #awaitArchived}, for a reply. It fails instead if the archive is required. */
  public CompletableFuture<Boolean> holdReply(long timestamp) {
    return awaitArchived(timestamp).thenApply(this::checkReply);
  }

  /**
   * As {@link #holdReply}, for all that any shard has applied before this call. So it also covers
   * the first copy of a repeated request. {@code setArchived} gets the outcome, unless the cluster
   * has no archive.
   */
  public CompletableFuture<Void> holdReplyForAllWrites(Consumer<Boolean> setArchived) {
    if (!hasArchive()) {
      return CompletableFuture.completedFuture(null);
    }
    return awaitResponse(
            () ->
                clock
                    .probeAll()
                    .thenCompose(
                        _ -> requestManifest(router, clock.getKnownPast(), /* isUrgent= */ true)))
        .thenApply(this::checkReply)
        .thenAccept(setArchived);
  }

  /**
   * Yields the timestamp up to which the feed may deliver, which is at most {@code latest}. It
   * waits until {@code required} is archived, or for a timeout.
   */
  public CompletableFuture<Long> limitFeed(long required, long latest, boolean isUrgent) {
    if (!hasArchive() || !settings.gate().holdsFeed() || latest <= archivedTimestamp.get()) {
      return CompletableFuture.completedFuture(latest);
    }
    return awaitResponse(() -> requestManifest(router, required, isUrgent))
        // The root's leader answers this at once, with its last manifest.
        .thenCompose(
            isArchived ->
                isArchived
                    ? CompletableFuture.completedFuture(null)
                    : requestManifest(router, 0, /* isUrgent= */ false)
                        .thenAccept(this::recordResponse)
                        .exceptionally(_ -> null))
        .thenApply(_ -> Math.min(latest, archivedTimestamp.get()));
  }

  public boolean isRequired() {
    return hasArchive() && settings.gate().isRequired();
  }

  /** Returns null if the node has no archive. */
  public @Nullable ObjectStore findStore() {
    return settings.store();
  }

  public boolean hasArchive() {
    return settings.store() != null;
  }

  private void recordResponse(ArchiveResponse response) {
    if (!response.getNeedsBase()) {
      archivedTimestamp.accumulateAndGet(response.getArchivedTimestamp(), Math::max);
    }
  }

  /** Returns {@code isArchived}, or throws if that is false and the archive is required. */
  public boolean checkReply(boolean isArchived) {
    if (!isArchived && hasArchive()) {
      unarchivedReplyCount.increment();
      if (settings.gate().isRequired()) {
        throw Futures.createUnavailable(
            "the request can have taken effect, but the archive does not hold it yet; repeat it");
      }
    }
    return isArchived;
  }

  private CompletableFuture<Boolean> awaitResponse(
      Supplier<CompletableFuture<ArchiveResponse>> request) {
    if (!hasArchive()) {
      return CompletableFuture.completedFuture(false);
    }
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    Scheduler.Timer timer =
        router
            .getScheduler()
            .schedule(
                () -> {
                  isDegraded |= !result.isDone() && !settings.gate().isRequired();
                  result.complete(false);
                },
                isDegraded ? DEGRADED_TIMEOUT_MILLIS : TIMEOUT_MILLIS);
    sendUntilDone(request, result);
    return result.whenComplete((_, _) -> timer.cancel());
  }

  private void sendUntilDone(
      Supplier<CompletableFuture<ArchiveResponse>> request, CompletableFuture<Boolean> result) {
    if (result.isDone()) {
      return;
    }
    Runnable retry =
        () ->
            router
                .getScheduler()
                .schedule(() -> sendUntilDone(request, result), RETRY_DELAY_MILLIS);
    Futures.onComplete(
        request.get(),
        Runnable::run,
        response -> {
          // The base of a small cluster ends within the timeout.
          if (response.getNeedsBase()) {
            retry.run();
            return;
          }
          isDegraded = false;
          recordResponse(response);
          result.complete(true);
        },
        _ -> retry.run());
  }
}
