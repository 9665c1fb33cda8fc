package io.nomadtree.server.archive;

import io.nomadtree.server.proto.ArchiveRequest;
import io.nomadtree.server.proto.ArchiveStop;
import io.nomadtree.server.proto.ArchiveUpdate;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ShardState;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs that the archive has shown a conflict, and passes that on to all other shards. Confined to
 * the shard's scheduler, except for {@link #getReason} and {@link #hasStopped}.
 */
public final class ClusterStopper {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterStopper.class);
  private static final long RETRY_DELAY_MILLIS = 1000;

  private final Leadership leadership;
  private final ShardRouter router;
  private final String location;
  private CompletableFuture<Void> logged = CompletableFuture.completedFuture(null);
  private volatile String reason = "";

  ClusterStopper(Leadership leadership, ShardRouter router, String location) {
    this.leadership = leadership;
    this.router = router;
    this.location = location;
    if (hasStopped(leadership.getState(), location)) {
      applyStop(getStoredStop(leadership.getState()));
    }
  }

  /** Returns whether a replica has applied a stop that holds for the archive {@code location}. */
  public static boolean hasStopped(ShardState state, String location) {
    ArchiveStop stored = getStoredStop(state);
    return !stored.getReason().isEmpty() && isApplicable(stored, location);
  }

  private static ArchiveStop getStoredStop(ShardState state) {
    return state.getArchiveQueue().getState().getStop();
  }

  /** Returns why the shard serves only backups, or an empty string. */
  String getReason() {
    return reason;
  }

  /** Takes effect at once, and completes when the stop is durable. */
  CompletableFuture<Void> stopCluster(ArchiveStop stop) {
    if (reason.isEmpty() && isApplicable(stop, location)) {
      logged =
          leadership.append(
              ShardEntry.newBuilder().setArchiveUpdate(ArchiveUpdate.newBuilder().setStop(stop)));
      applyStop(stop);
    }
    return logged;
  }

  private static boolean isApplicable(ArchiveStop stop, String location) {
    return stop.getLocation().isEmpty() || stop.getLocation().equals(location);
  }

  private void applyStop(ArchiveStop stop) {
    LOGGER.error("Shard {} has stopped: {}", leadership.getShardId(), stop.getReason());
    reason = stop.getReason();
    router.getShardMap().shards().forEach(shard -> sendStop(shard.id(), stop));
  }

  private void sendStop(int shardId, ArchiveStop stop) {
    Futures.onComplete(
        router.call(
            shardId,
            ShardRequest.newBuilder().setArchive(ArchiveRequest.newBuilder().setStop(stop))),
        leadership,
        _ -> {},
        _ -> leadership.schedule(() -> sendStop(shardId, stop), RETRY_DELAY_MILLIS));
  }
}
