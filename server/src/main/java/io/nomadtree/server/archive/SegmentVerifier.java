package io.nomadtree.server.archive;

import io.nomadtree.server.objectstore.DamagedObjectException;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.objectstore.ObjectStores;
import io.nomadtree.server.proto.ArchiveResponse;
import io.nomadtree.server.proto.ManifestShard;
import io.nomadtree.server.rpc.Futures;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks that the root's leader sees the segments that a manifest is about to cover. They are
 * missing if the archive was replaced with a copy, or while some nodes still use the original. It
 * reads those of a shard's earlier leaders and one of its present leader, so a steady round reads
 * none. For one connection to the archive. Thread-safe.
 */
final class SegmentVerifier {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentVerifier.class);

  private final ObjectStore store;
  private final int epoch;
  private final Set<Integer> verifiedShardIds = ConcurrentHashMap.newKeySet();

  SegmentVerifier(ObjectStore store, int epoch) {
    this.store = store;
    this.epoch = epoch;
  }

  /**
   * Yields the shard's {@code complete_after}, which is raised if a segment is missing.
   *
   * @param coveredPosition the shard's next position in the last manifest, or 0
   */
  CompletableFuture<Long> verifyShard(ArchiveResponse fenced, long coveredPosition) {
    ManifestShard shard = fenced.getShard();
    return verifyFrom(fenced, Math.max(coveredPosition, shard.getFirstPosition()))
        .handle(
            (_, failure) -> {
              if (failure == null) {
                return fenced.getCompleteAfter();
              }
              if (!(Futures.toError(failure) instanceof DamagedObjectException damage)) {
                throw Futures.toError(failure);
              }
              LOGGER.warn("The archive needs a new base backup: {}", damage.getMessage());
              verifiedShardIds.remove(shard.getShardId());
              return Math.max(fenced.getCompleteAfter(), shard.getHighestTimestamp());
            });
  }

  private CompletableFuture<Void> verifyFrom(ArchiveResponse fenced, long position) {
    int shardId = fenced.getShard().getShardId();
    if (position >= fenced.getShard().getNextPosition()
        || (position > fenced.getTermPosition() && verifiedShardIds.contains(shardId))) {
      return CompletableFuture.completedFuture(null);
    }
    String name = ArchiveNames.getSegmentName(epoch, shardId, position);
    return ObjectStores.getRequiredObject(store, name)
        .thenCompose(
            content -> {
              int entryCount = ArchiveFormat.decodeSegment(name, content).getEntriesCount();
              verifiedShardIds.add(shardId);
              return verifyFrom(fenced, position + entryCount);
            });
  }
}
