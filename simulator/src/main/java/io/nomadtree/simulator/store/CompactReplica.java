package io.nomadtree.simulator.store;

import com.google.protobuf.ByteString;
import io.nomadtree.client.store.Replica;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.Node;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An immutable replica, made of partitions that it can share with other replicas. */
final class CompactReplica implements Replica {
  static final CompactReplica EMPTY = new CompactReplica(Map.of());

  /** A partition with more nodes, such as a warehouse, probably shares its layers with others. */
  private static final int MAX_PACKED_NODE_COUNT = 150;

  /** A replica whose small partitions are one download chunk. */
  record Packed(CompactReplica largePartitions, ByteString chunk) {
    CompactReplica unpackReplica(DownloadCache cache) {
      return largePartitions.applyChunks(List.of(chunk), cache);
    }
  }

  private final Map<Long, Partition> partitions;
  private final Map<NodeId, List<Partition>> partitionsByExternalParent = new HashMap<>();

  private CompactReplica(Map<Long, Partition> partitions) {
    this.partitions = partitions;
    for (Partition partition : partitions.values()) {
      for (NodeId parent : partition.getExternalParents()) {
        partitionsByExternalParent.computeIfAbsent(parent, _ -> new ArrayList<>()).add(partition);
      }
    }
  }

  @Override
  public @Nullable Node findNode(NodeId id) {
    return getPartition(id.placementKey()).findNode(id);
  }

  @Override
  public @Nullable Node findChild(NodeId parent, String name) {
    return streamChildPartitions(parent)
        .map(partition -> partition.findChild(parent, name))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  @Override
  public List<Node> getChildren(NodeId parent) {
    return streamChildPartitions(parent)
        .flatMap(partition -> partition.getChildren(parent).stream())
        .toList();
  }

  /** Returns the sum of the stored nodes' hashes, whether or not the root reaches them. */
  long computeDigest() {
    return partitions.values().stream().mapToLong(Partition::getDigest).sum();
  }

  Packed packReplica() {
    Map<Long, Partition> largePartitions = new HashMap<>();
    Changes.Builder changes = Changes.newBuilder();
    partitions.forEach(
        (key, partition) -> {
          if (partition.getNodeCount() > MAX_PACKED_NODE_COUNT) {
            largePartitions.put(key, partition);
          } else {
            changes.addAllNodes(partition.listNodes());
          }
        });
    return new Packed(
        new CompactReplica(largePartitions), Chunks.compress(changes.build().toByteArray()));
  }

  /** Returns the replica after one download. */
  CompactReplica applyChunks(List<ByteString> chunks, DownloadCache cache) {
    List<DecodedChunk> decodedChunks = chunks.stream().map(cache::decodeChunk).toList();
    Map<Long, Partition> next =
        removeSubtrees(
            decodedChunks.stream().flatMap(chunk -> chunk.removedIds().stream()).toList());
    Map<Long, List<Slice>> slicesByKey = new HashMap<>();
    for (DecodedChunk chunk : decodedChunks) {
      chunk
          .slices()
          .forEach(
              (key, slice) -> slicesByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(slice));
    }
    slicesByKey.forEach(
        (key, slices) ->
            next.put(key, cache.applySlices(next.getOrDefault(key, Partition.EMPTY), slices)));
    return new CompactReplica(next);
  }

  private Map<Long, Partition> removeSubtrees(List<NodeId> topIds) {
    if (topIds.contains(NodeId.ROOT)) {
      return new HashMap<>();
    }
    Map<Long, Set<NodeId>> idsByKey = new HashMap<>();
    topIds.forEach(id -> collectSubtree(id, idsByKey));
    Map<Long, Partition> remaining = new HashMap<>(partitions);
    idsByKey.forEach((key, ids) -> remaining.put(key, getPartition(key).removeNodes(ids)));
    remaining.values().removeIf(Partition::isEmpty);
    return remaining;
  }

  private void collectSubtree(NodeId id, Map<Long, Set<NodeId>> idsByKey) {
    if (idsByKey.computeIfAbsent(id.placementKey(), _ -> new HashSet<>()).add(id)) {
      getChildren(id).forEach(child -> collectSubtree(NodeId.of(child.getId()), idsByKey));
    }
  }

  private Partition getPartition(long placementKey) {
    return partitions.getOrDefault(placementKey, Partition.EMPTY);
  }

  private Stream<Partition> streamChildPartitions(NodeId parent) {
    return Stream.concat(
        Stream.of(getPartition(parent.placementKey())),
        partitionsByExternalParent.getOrDefault(parent, List.of()).stream());
  }
}
