package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.WireReader;
import io.nomadtree.server.proto.PartitionHead;
import io.nomadtree.server.proto.PartitionHeadOrBuilder;
import io.nomadtree.server.proto.StoredHeader;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the <em>tops</em> of a partition: the root, and the nodes that have ever had a parent in
 * another partition. One thread adds records; any thread reads.
 */
final class PartitionTops {
  private volatile @Nullable NodeId firstTop;
  private volatile boolean hasSeveralTops;

  PartitionTops(PartitionHeadOrBuilder stored) {
    firstTop = stored.getFirstTop().isEmpty() ? null : NodeId.of(stored.getFirstTop());
    hasSeveralTops = stored.getHasSeveralTops();
  }

  boolean isOnlyTop(NodeId node) {
    NodeId top = firstTop;
    return !hasSeveralTops
        && (node.placementKey() == NodeId.ROOT.placementKey()
            ? top == null && node.isRoot()
            : node.equals(top));
  }

  void addRecord(EncodedWrite record) {
    if (hasSeveralTops) {
      return;
    }
    record.forEachBlock(block -> block.forEachTop(this::addTop));
    record.forEachHeader(
        (node, header) -> {
          WireReader parent = WireReader.of(header);
          if (parent.findField(StoredHeader.PARENT_FIELD_NUMBER)
              && parent.getNodeId().placementKey() != node.placementKey()) {
            addTop(node);
          }
        });
  }

  void serialize(PartitionHead.Builder stored) {
    NodeId top = firstTop;
    stored
        .setFirstTop(top == null ? ByteString.EMPTY : top.toBytes())
        .setHasSeveralTops(hasSeveralTops);
  }

  private void addTop(NodeId node) {
    if (firstTop == null) {
      firstTop = node;
    } else if (!node.equals(firstTop)) {
      hasSeveralTops = true;
    }
  }
}
