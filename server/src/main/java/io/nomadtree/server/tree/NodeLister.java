package io.nomadtree.server.tree;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.storage.KeySpace;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.RangeCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Lists the nodes that a shard has ever stored, in the order of their IDs. */
final class NodeLister {
  private NodeLister() {}

  /** See {@link TreeStore#listNodes}. */
  static List<NodeId> listNodes(
      KeyValueStore store, PartitionReader reader, NodeId first, long lastKey, int minCount) {
    List<NodeId> nodes = new ArrayList<>();
    for (long firstKey = first.placementKey(); ; ) {
      NavigableSet<Long> keys = listPartitions(store, firstKey, minCount);
      for (long key : keys.headSet(lastKey, true)) {
        addNodes(
            reader, key == first.placementKey() ? first : new NodeId(key, 0, 0), minCount, nodes);
        if (nodes.size() >= minCount) {
          return nodes;
        }
      }
      if (keys.size() < minCount || Long.compareUnsigned(keys.last(), lastKey) >= 0) {
        return nodes;
      }
      firstKey = keys.last() + 1;
    }
  }

  private static NavigableSet<Long> listPartitions(
      KeyValueStore store, long firstKey, int maxCount) {
    NavigableSet<Long> keys = new TreeSet<>(Long::compareUnsigned);
    try (RangeCursor cursor = new RangeCursor(store)) {
      TreeKeys.forEachPartition(
          cursor, KeySpace.RECORDS.getPrefix(), firstKey, maxCount, keys::add);
    }

    return keys;
  }

  static void addNodes(PartitionReader reader, NodeId first, int minCount, List<NodeId> nodes) {
    byte[] prefix = TreeKeys.createIndexPrefix().addLong(first.placementKey()).build();
    RangeCursor cursor =
        reader.openIndexForTraversal(first.placementKey(), Fingerprints.ANY, NodeHistory.LATEST);
    for (byte[] target = TreeKeys.createBlockKey(first); nodes.size() < minCount; ) {

      cursor.advanceTo(target);
      if (!cursor.isWithin(prefix)) {
        return;
      }
      NodeId firstId = TreeKeys.getFirstId(cursor.getKey());
      Block block = reader.getBlock(firstId);
      for (int offset = 0; offset < TreeKeys.BLOCK_SIZE; offset++) {
        NodeId node =
            new NodeId(firstId.placementKey(), firstId.group(), firstId.ordinal() + offset);
        if (node.compareTo(first) >= 0 && !block.getHistory(node).isEmpty()) {
          nodes.add(node);
        }
      }
      target = TreeKeys.createBlockPrefix(firstId).addByte(TreeKeys.BLOCK_CELLS + 1).build();
    }
  }
}
