package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.Node;
import io.nomadtree.server.proto.BlockWrite;
import io.nomadtree.server.proto.FieldWrite;
import io.nomadtree.server.proto.PartitionUpdate;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.storage.RangeCursor;
import java.util.Iterator;

/**
 * Decides what remains of the nodes and edges that ended up to a horizon. A deleted node loses its
 * fields, and keeps its ID, parent and name, by which late work gets its verdict. A removed edge
 * becomes a <em>former edge</em>, which a listing of children skips. For one thread at a time.
 */
final class DeletionSweeper implements AutoCloseable {
  private final PartitionReader partitions;
  private final TreeReader reader;
  private final long horizon;
  private final RangeCursor edges;

  DeletionSweeper(PartitionCache cache, long placementKey, long horizon) {
    this.horizon = horizon;
    partitions = new PartitionReader(cache);
    reader = new TreeReader(partitions);
    edges = partitions.openIndexForTraversal(placementKey, Fingerprints.ANY, 0);
  }

  /** Adds {@code record} without the fields of deleted nodes to {@code update}, if it has any. */
  void sweepRecord(EncodedWrite record, PartitionUpdate.Builder update) {
    if (!record.hasBlocks() && !record.hasFields()) {
      return;
    }
    PartitionWrite original = record.parse();
    PartitionWrite.Builder swept = original.toBuilder().clearFields();
    for (FieldWrite write : original.getFieldsList()) {
      if (!isDeleted(NodeId.of(write.getNode()))) {
        swept.addFields(write);
      }
    }
    Iterator<BlockWrite.Builder> blocks = swept.getBlocksBuilderList().iterator();
    record.forEachBlock(block -> sweepBlock(block, blocks.next()));
    RecordPruner.replaceRecord(record, original, swept.build(), update);
  }

  private void sweepBlock(EncodedBlockWrite block, BlockWrite.Builder output) {
    Block inserted = block.toBlock();
    NodeId firstId = block.getFirstId();
    Changes.Builder nodes = Changes.newBuilder();
    boolean hasChanged = false;
    for (int offset = 0; offset < TreeKeys.BLOCK_SIZE; offset++) {
      NodeId id = new NodeId(firstId.placementKey(), firstId.group(), firstId.ordinal() + offset);
      Node node = inserted.getInsertedNode(id);
      if (node != null) {
        boolean losesFields = node.getFieldsCount() > 0 && isDeleted(id);
        nodes.addNodes(losesFields ? node.toBuilder().clearFields().build() : node);
        hasChanged |= losesFields;
      }
    }
    if (hasChanged) {
      ByteString packed = NodePacker.repack(nodes.build().toByteString());
      ByteString compressed = Chunks.compress(packed);
      output.clearNodes().clearPackedNodes().clearCompressedNodes();
      if (compressed.size() < packed.size() / 2) {
        output.setCompressedNodes(compressed);
      } else {
        output.setPackedNodes(packed);
      }
    }
  }

  /** Returns whether the index entry with {@code key} is a field version of a deleted node. */
  boolean isDeletedVersion(byte[] key) {
    return TreeKeys.isFieldKey(key)
        && TreeKeys.getTimestamp(key) <= horizon
        && isDeleted(TreeKeys.getNode(key));
  }

  /** Returns whether the index entry with {@code key} is a version of a former edge. */
  boolean isFormerEdge(byte[] key) {
    if (!TreeKeys.isEdgeKey(key) || TreeKeys.getTimestamp(key) > horizon) {
      return false;
    }
    edges.seek(TreeKeys.getVersionBound(TreeKeys.removeVersion(key), horizon));
    return edges.getValue()[0] == 0;
  }

  /** Work on a merged node is forwarded, and its guards compare that node's last versions. */
  private boolean isDeleted(NodeId node) {
    Header end = reader.findEnd(node, horizon);
    return end != null
        && end.mergedInto() == null
        && reader.getHistory(node).headers().stream()
            .allMatch(header -> header.mergedInto() == null);
  }

  @Override
  public void close() {
    partitions.close();
  }
}
