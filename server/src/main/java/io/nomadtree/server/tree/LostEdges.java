package io.nomadtree.server.tree;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.EdgeWrite;
import io.nomadtree.server.proto.HeaderWrite;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.proto.StoredHeader;
import io.nomadtree.server.proto.StoredLink;
import io.nomadtree.server.proto.StoredWriter;
import io.nomadtree.server.storage.KeyValueStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recreates the edges that a shard has lost, from the headers of their children on other shards.
 * Without its edge, a moved subtree would be under neither its old nor its new parent.
 */
public final class LostEdges {
  private static final Logger LOGGER = LoggerFactory.getLogger(LostEdges.class);

  private record PartitionCommit(long placementKey, long timestamp) {}

  private LostEdges() {}

  /** Returns a record for each missing edge, with the timestamp of its header. It blocks. */
  public static List<PartitionWrite> createRecords(
      KeyValueStore store, TreeStore tree, List<HeaderWrite> headers) {
    List<PartitionWrite> records = new ArrayList<>();
    Map<PartitionCommit, Integer> nextPartIndexes = new HashMap<>();
    try (TreeReader reader = tree.openReader()) {
      for (HeaderWrite write : new LinkedHashSet<>(headers)) {
        List<EdgeWrite> edges =
            listMissingWrites(reader, NodeId.of(write.getNode()), write.getHeader());
        if (edges.isEmpty()) {
          continue;
        }
        StoredWriter writer = write.getHeader().getWriter();
        PartitionCommit commit =
            new PartitionCommit(
                NodeId.of(write.getHeader().getParent()).placementKey(), writer.getTimestamp());
        int partIndex = nextPartIndexes.getOrDefault(commit, 0);
        while (store.get(ChangeLog.createKey(commit.placementKey, commit.timestamp, partIndex))
            != null) {
          partIndex++;
        }
        nextPartIndexes.put(commit, partIndex + 1);
        records.add(
            PartitionWrite.newBuilder()
                .setPlacementKey(commit.placementKey)
                .setWriter(writer.toBuilder().clearOperationIndex().clearKind())
                .setPartIndex(partIndex)
                .addAllEdges(edges)
                .build());
      }
    }
    return records;
  }

  private static List<EdgeWrite> listMissingWrites(
      TreeReader reader, NodeId child, StoredHeader header) {
    NodeId parent = NodeId.of(header.getParent());
    StoredLink stored =
        reader
            .getEdges()
            .getLink(parent.placementKey(), child, NodeHistory.LATEST, NodeHistory.LATEST)
            .after();
    if (stored != null
        && stored.getParent().equals(header.getParent())
        && stored.getName().equals(header.getName())) {
      return List.of();
    }
    if (!canAttach(reader, parent, header.getName())) {
      LOGGER.error(
          "A forced rejoin has lost the position of node {}, named \"{}\" under node {}; move it by its ID",
          child,
          header.getName(),
          parent);
      return List.of();
    }
    EdgeWrite added =
        EdgeWrite.newBuilder()
            .setParent(header.getParent())
            .setName(header.getName())
            .setChild(child.toBytes())
            .setOperationIndex(header.getWriter().getOperationIndex())
            .setPresent(true)
            .build();
    return stored == null
        ? List.of(added)
        : List.of(
            added.toBuilder()
                .setParent(stored.getParent())
                .setName(stored.getName())
                .setPresent(false)
                .build(),
            added);
  }

  private static boolean canAttach(TreeReader reader, NodeId parent, String name) {
    if (!parent.isRoot() && reader.getHistory(parent).isEmpty()) {
      return false;
    }
    Edge holder = name.isEmpty() ? null : reader.getEdges().findLastHolder(parent, name);
    return holder == null || !holder.isPresent();
  }
}
