package io.nomadtree.server.archive;

import io.nomadtree.server.objectstore.DamagedObjectException;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.objectstore.ObjectStores;
import io.nomadtree.server.proto.ArchiveManifest;
import io.nomadtree.server.proto.ArchiveResponse;
import io.nomadtree.server.proto.ManifestShard;
import io.nomadtree.server.rpc.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks that the root's leader sees the segments that a manifest is about to cover. They are
 * missing if the archive was replaced with a copy, or while some nodes still use the original. It
 * reads those of a shard's earlier leaders and one of its present leader, so a steady round only
 * tests that they exist. For one connection to the archive. Thread-safe.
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
   * Yields {@code fenced} with the positions of the segments that it has read too, or with a raised
   * {@code complete_after} and no positions if one is missing.
   *
   * @param coveredPosition the shard's next position in the last manifest, or 0
   */
  CompletableFuture<ArchiveResponse> verifyShard(ArchiveResponse fenced, long coveredPosition) {
    ManifestShard shard = fenced.getShard();
    SortedSet<Long> positions = new TreeSet<>(fenced.getSegmentPositionsList());
    ArchiveResponse.Builder result = fenced.toBuilder().clearSegmentPositions();
    return verifyFrom(fenced, Math.max(coveredPosition, shard.getFirstPosition()), positions)
        .handle(
            (_, failure) -> {
              if (failure == null) {
                return result.addAllSegmentPositions(positions).build();
              }
              if (!(Futures.toError(failure) instanceof DamagedObjectException damage)) {
                throw Futures.toError(failure);
              }
              LOGGER.warn("The archive needs a new base backup: {}", damage.getMessage());
              verifiedShardIds.remove(shard.getShardId());
              return result
                  .setCompleteAfter(
                      Math.max(fenced.getCompleteAfter(), shard.getHighestTimestamp()))
                  .build();
            });
  }

  /** Yields whether the store has the segments that results of {@link #verifyShard} name. */
  CompletableFuture<Boolean> hasSegments(List<ArchiveResponse> responses) {
    List<CompletableFuture<Boolean>> checks = new ArrayList<>();
    for (ArchiveResponse response : responses) {
      int shardId = response.getShard().getShardId();
      // A shard's requests go one at a time, because an outage can leave thousands.
      CompletableFuture<Boolean> check = CompletableFuture.completedFuture(true);
      for (long position : response.getSegmentPositionsList()) {
        String name = ArchiveNames.getSegmentName(epoch, shardId, position);
        check =
            check.thenCompose(
                hasAll ->
                    hasAll ? store.hasObject(name) : CompletableFuture.completedFuture(false));
      }
      checks.add(check);
    }
    return Futures.collect(checks).thenApply(results -> !results.contains(false));
  }

  /** Reads all segments that {@code manifest} adds, and yields whether they are intact. */
  CompletableFuture<Boolean> verifyRound(ArchiveManifest previous, ArchiveManifest manifest) {
    Map<Integer, Long> coveredPositions =
        previous.getShardsList().stream()
            .collect(Collectors.toMap(ManifestShard::getShardId, ManifestShard::getNextPosition));
    SegmentVerifier reader = new SegmentVerifier(store, epoch);
    return Futures.collect(
            manifest.getShardsList().stream()
                .map(
                    shard ->
                        reader.verifyShard(
                            ArchiveResponse.newBuilder()
                                .setShard(shard)
                                .setTermPosition(shard.getNextPosition())
                                .build(),
                            coveredPositions.getOrDefault(shard.getShardId(), 0L)))
                .toList())
        .thenApply(
            results ->
                results.stream()
                    .allMatch(result -> result.getCompleteAfter() <= manifest.getCompleteAfter()));
  }

  private CompletableFuture<Void> verifyFrom(
      ArchiveResponse fenced, long position, Set<Long> positions) {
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
              positions.add(position);
              return verifyFrom(fenced, position + entryCount, positions);
            });
  }
}
