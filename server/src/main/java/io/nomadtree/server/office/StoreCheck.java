package io.nomadtree.server.office;

import static io.nomadtree.server.office.ClusterAccess.await;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.archive.ArchiveNames;
import io.nomadtree.server.archive.Manifests;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.objectstore.ObjectStores;
import io.nomadtree.server.proto.ArchiveIdentity;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.rpc.AnyShardCall;
import io.nomadtree.server.rpc.ClusterVersion;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardRouter;
import org.jspecify.annotations.Nullable;

/**
 * Throws unless a node's store is the cluster's archive. A node that has never had the archive's
 * mount, or that has another location, reads and writes elsewhere without an error. It blocks.
 *
 * @param objects null if the node has no archive
 */
record StoreCheck(ShardRouter router, @Nullable ObjectStore objects) {
  /** Compares the store with the archive of the shard of {@code placementKey}. */
  void checkForKey(long placementKey) {
    requireMatch(
        canReadIdentity()
            ? isArchive(
                await(router.callOwner(placementKey, createRequest()))
                    .getInspection()
                    .getArchiveIdentity())
            : hasAnyEpoch());
  }

  /** Compares the store with the archive of the root's shard, or of another if that is down. */
  void checkForAnyShard() {
    requireMatch(
        canReadIdentity()
            ? isArchive(
                await(AnyShardCall.call(router, router.getShardId(NodeId.ROOT), createRequest()))
                    .response()
                    .getInspection()
                    .getArchiveIdentity())
            : hasAnyEpoch());
  }

  /** A leader of release 0.4.0 does not tell it. */
  private boolean canReadIdentity() {
    return router.getClusterVersion().supported() >= ClusterVersion.RELEASE_0_5;
  }

  private boolean isArchive(ArchiveIdentity expected) {
    if (objects == null) {
      return expected.getIsOff();
    }
    return await(ObjectStores.ignoreDamage(Manifests.readHeader(objects, expected.getEpoch())))
        .filter(header -> header.getArchiveId() == expected.getArchiveId())
        .isPresent();
  }

  private boolean hasAnyEpoch() {
    return objects == null
        || await(objects.listDirectory("")).stream()
            .anyMatch(name -> ArchiveNames.parseEpochDirectory(name).isPresent());
  }

  private static ShardRequest.Builder createRequest() {
    return ShardRequest.newBuilder()
        .setInspection(InspectionRequest.newBuilder().setArchiveIdentity(true));
  }

  private static void requireMatch(boolean isMatch) {
    if (!isMatch) {
      throw Futures.createUnavailable(
          "the cluster does not archive to this node's archive.location; check its mount");
    }
  }
}
