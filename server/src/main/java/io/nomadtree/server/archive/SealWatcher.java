package io.nomadtree.server.archive;

import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.proto.ArchiveFence;
import io.nomadtree.server.proto.ArchiveManifest;
import io.nomadtree.server.proto.ArchiveSeal;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.shard.Leadership;
import java.util.concurrent.CompletableFuture;

/**
 * Looks for the seal on a shard other than the root's, whose leader can be down or cut off.
 * Confined to the shard's scheduler.
 */
final class SealWatcher {
  private static final long UNKNOWN = -1;

  private final Leadership leadership;
  private final ObjectStore store;
  private final String location;
  private final ClusterStopper stopper;

  /** The number of a recent manifest of a round. It spares a check the listing. */
  private long knownNumber = UNKNOWN;

  SealWatcher(Leadership leadership, ObjectStore store, String location, ClusterStopper stopper) {
    this.leadership = leadership;
    this.store = store;
    this.location = location;
    this.stopper = stopper;
  }

  void observeFence(ArchiveFence fence) {
    if (fence.hasLastManifest()) {
      knownNumber = fence.getLastManifest();
    }
  }

  /** The checks continue until the term ends, or the shard stops. */
  void scheduleCheck() {
    if (stopper.getReason().isEmpty()) {
      leadership.schedule(this::runCheck, RoundRunner.CHECK_INTERVAL_MILLIS);
    }
  }

  private void runCheck() {
    CompletableFuture<Void> check =
        knownNumber == UNKNOWN
            ? Manifests.findLastNumber(store, getEpoch())
                .thenComposeAsync(last -> checkFrom(Math.max(last, 1)), leadership)
            : checkFrom(knownNumber + 1);
    Futures.onComplete(
        leadership.getTasks().monitorRun("checking the archive for a seal", check),
        leadership,
        _ -> scheduleCheck(),
        _ -> {
          knownNumber = UNKNOWN;
          scheduleCheck();
        });
  }

  private CompletableFuture<Void> checkFrom(long number) {
    knownNumber = number - 1;
    String name = ArchiveNames.getManifestName(getEpoch(), number);
    return store
        .getObject(name)
        .thenComposeAsync(
            content -> {
              if (content.isEmpty()) {
                return CompletableFuture.completedFuture(null);
              }
              ArchiveManifest manifest = ArchiveFormat.decodeManifest(name, content.get());
              return manifest.hasSeal() ? stopIfOwn(manifest.getSeal()) : checkFrom(number + 1);
            },
            leadership);
  }

  /** All clusters begin in the same epoch, so only the header tells whose seal it is. */
  private CompletableFuture<Void> stopIfOwn(ArchiveSeal seal) {
    long clusterId = leadership.getState().getArchiveQueue().getState().getClusterId();
    return Manifests.readHeader(store, getEpoch())
        .thenComposeAsync(
            header ->
                header.getClusterId() == clusterId
                    ? stopper.stopCluster(
                        ArchiveConflictException.createSealed(location, seal.getSuccessorEpoch())
                            .getStop())
                    : CompletableFuture.completedFuture(null),
            leadership);
  }

  private int getEpoch() {
    return leadership.getState().getEpochs().getCurrent();
  }
}
