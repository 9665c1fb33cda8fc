package io.nomadtree.server.archive;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.objectstore.ObjectStores;
import io.nomadtree.server.proto.ArchiveHeader;
import io.nomadtree.server.proto.ArchiveIdentity;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardRouter;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node's {@link MoveMarkers marker} in the store that the node uses for as long as the
 * cluster archives to another one. Thread-safe.
 */
final class MarkerUpdater implements CurrentArchive {
  private static final long RETRY_DELAY_MILLIS = 2000;

  private final ShardRouter router;
  private final @Nullable ObjectStore store;
  private final AtomicBoolean isRetryScheduled = new AtomicBoolean();

  MarkerUpdater(ShardRouter router, @Nullable ObjectStore store) {
    this.router = router;
    this.store = store;
  }

  @Override
  public CompletableFuture<ArchiveIdentity> readIdentity() {
    return router
        .callOwner(
            NodeId.ROOT.placementKey(),
            ShardRequest.newBuilder()
                .setInspection(InspectionRequest.newBuilder().setArchiveIdentity(true)))
        .thenApply(response -> response.getInspection().getArchiveIdentity());
  }

  @Override
  public CompletableFuture<Optional<ObjectStore>> findStore() {
    ObjectStore own = store;
    return own == null
        ? CompletableFuture.completedFuture(Optional.empty())
        : readIdentity()
            .thenCompose(
                identity ->
                    findOwnHeader(own, identity)
                        .thenApply(
                            header ->
                                header
                                    .filter(
                                        found -> found.getArchiveId() == identity.getArchiveId())
                                    .map(_ -> own)));
  }

  @Override
  public CompletableFuture<Void> updateMarker() {
    ObjectStore own = store;
    return own == null
        ? CompletableFuture.completedFuture(null)
        : readIdentity()
            .thenCompose(
                identity ->
                    findOwnHeader(own, identity)
                        .thenCompose(
                            header ->
                                header.isEmpty()
                                    ? CompletableFuture.completedFuture(null)
                                    : header.get().getArchiveId() == identity.getArchiveId()
                                        ? deleteMarker(own, identity)
                                        : writeMarker(own, identity)));
  }

  /** Writes the marker if the store has another archive of the cluster than {@code current}. */
  CompletableFuture<Void> markIfFormer(ArchiveIdentity current) {
    ObjectStore own = store;
    return own == null
        ? CompletableFuture.completedFuture(null)
        : findOwnHeader(own, current)
            .thenCompose(
                header ->
                    header.isPresent() && header.get().getArchiveId() != current.getArchiveId()
                        ? writeMarker(own, current)
                        : CompletableFuture.completedFuture(null));
  }

  private static CompletableFuture<Optional<ArchiveHeader>> findOwnHeader(
      ObjectStore own, ArchiveIdentity identity) {
    return ObjectStores.ignoreDamage(Manifests.readHeader(own, identity.getEpoch()))
        .thenApply(
            header ->
                header.filter(
                    found ->
                        identity.getArchiveId() != 0
                            && found.getClusterId() == identity.getClusterId()));
  }

  private CompletableFuture<Void> writeMarker(ObjectStore own, ArchiveIdentity identity) {
    scheduleRetry();
    return MoveMarkers.writeMarker(own, identity, router.getNodeId());
  }

  /** The store lacks what was archived elsewhere until the cluster has completed it again. */
  private CompletableFuture<Void> deleteMarker(ObjectStore own, ArchiveIdentity identity) {
    String name = MoveMarkers.getName(identity, router.getNodeId());
    return own.listDirectory(MoveMarkers.DIRECTORY)
        .thenCompose(
            names -> {
              if (!names.contains(name)) {
                return CompletableFuture.completedFuture(null);
              }
              scheduleRetry();
              return isArchiveComplete(identity)
                  .thenCompose(
                      isComplete ->
                          isComplete
                              ? own.deleteObject(name)
                              : CompletableFuture.completedFuture(null));
            });
  }

  private CompletableFuture<Boolean> isArchiveComplete(ArchiveIdentity identity) {
    return ArchiveGate.requestManifest(router, 0, /* isUrgent= */ false)
        .thenCompose(
            response ->
                response.getArchivedTimestamp() == 0 || response.getNeedsBase()
                    ? CompletableFuture.completedFuture(false)
                    : readIdentity().thenApply(identity::equals));
  }

  private void scheduleRetry() {
    if (isRetryScheduled.compareAndSet(false, true)) {
      router.getScheduler().schedule(this::runRetry, RETRY_DELAY_MILLIS);
    }
  }

  private void runRetry() {
    isRetryScheduled.set(false);
    Futures.onComplete(updateMarker(), Runnable::run, _ -> {}, _ -> scheduleRetry());
  }
}
