package io.nomadtree.server.commit;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.BlockWrite;
import io.nomadtree.server.proto.EdgeWrite;
import io.nomadtree.server.proto.FieldWrite;
import io.nomadtree.server.proto.HeaderWrite;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.proto.ReferenceWrite;
import io.nomadtree.server.proto.StoredWriter;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodePacker;
import io.nomadtree.server.tree.TreeKeys;
import io.nomadtree.server.tree.Writer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Encodes the effects of one transaction as {@link PartitionWrite}s. */
final class EffectWriter {
  /** A download page ends between two parts, so this bounds its smallest size. */
  private static final int MAX_PART_BYTES = 16 << 10;

  private final class Partition {
    final long placementKey;
    PartitionWrite.Builder part = PartitionWrite.newBuilder();
    int partIndex;
    int partByteCount;
    @Nullable NodePacker blockNodes;
    final List<NodeId> outerParents = new ArrayList<>(1);
    int blockIndex;

    Partition(long placementKey) {
      this.placementKey = placementKey;
    }

    void closeBlock() {
      if (blockNodes != null) {
        byte[] packed = blockNodes.build();
        partByteCount += blockNodes.getUnpackedBytes();
        part.setUnpackingBytes(
            part.getUnpackingBytes() + Math.max(0, blockNodes.getUnpackedBytes() - packed.length));
        blockNodes = null;
        BlockWrite.Builder block =
            BlockWrite.newBuilder()
                .setBlockIndex(blockIndex)
                .setPackedNodes(UnsafeByteOperations.unsafeWrap(packed));
        for (NodeId parent : outerParents) {
          block.addOuterParents(parent.toBytes());
        }
        part.addBlocks(block);
        outerParents.clear();
      }
    }

    void closePart() {
      closeBlock();
      ByteString serialized =
          part.setPlacementKey(placementKey)
              .setWriter(transaction)
              .setPartIndex(partIndex++)
              .build()
              .toByteString();
      parts.add(new Part(placementKey, serialized));
      part = PartitionWrite.newBuilder();
      partByteCount = 0;
    }
  }

  record Part(long placementKey, ByteString serialized) {}

  private final StoredWriter transaction;
  private final Map<Long, Partition> partitions = new LinkedHashMap<>();
  private final List<Part> parts = new ArrayList<>(1);
  private @Nullable Partition lastPartition;

  EffectWriter(Writer transaction) {
    this.transaction = transaction.toStored();
  }

  void addInsertedNode(NodeId id, Header header, byte[] encodedFields) {
    Partition partition = getPartition(id, header.writer());
    if (partition.blockNodes == null) {
      partition.blockNodes = new NodePacker();
    }
    partition.blockNodes.add(id, header.parent(), header.name(), encodedFields);
    if (!TreeKeys.areInSameBlock(id, header.parent())) {
      if (!partition.outerParents.contains(header.parent())) {
        partition.outerParents.add(header.parent());
      }
      addEdge(id, header, header.writer(), true);
    }
  }

  /** Adds a header version with the edges that it removes and adds. */
  void addHeader(NodeId node, @Nullable Header previous, Header header) {
    HeaderWrite write =
        HeaderWrite.newBuilder().setNode(node.toBytes()).setHeader(header.toStored()).build();
    reserve(node, header.writer(), write).part.addHeaders(write);
    if (previous != null) {
      addEdge(node, previous, header.writer(), false);
    }
    if (!header.isTombstone()) {
      addEdge(node, header, header.writer(), true);
    }
  }

  void addField(Cell cell, Writer writer, FieldWrite.Builder write) {
    FieldWrite complete =
        write
            .setNode(cell.node().toBytes())
            .setField(cell.name())
            .setOperationIndex(writer.operationIndex())
            .setKind(writer.kind())
            .build();
    reserve(cell.node(), writer, complete).part.addFields(complete);
  }

  void addReference(NodeId target, NodeId source, Writer writer) {
    ReferenceWrite write =
        ReferenceWrite.newBuilder()
            .setTarget(target.toBytes())
            .setSource(source.toBytes())
            .setWriter(writer.toStored())
            .build();
    reserve(target, writer, write).part.addReferences(write);
  }

  List<Part> finish() {
    partitions.values().forEach(Partition::closePart);
    return parts;
  }

  private void addEdge(NodeId child, Header position, Writer writer, boolean isPresent) {
    EdgeWrite write =
        EdgeWrite.newBuilder()
            .setParent(position.parent().toBytes())
            .setName(position.name())
            .setChild(child.toBytes())
            .setOperationIndex(writer.operationIndex())
            .setPresent(isPresent)
            .build();
    reserve(position.parent(), writer, write).part.addEdges(write);
  }

  private Partition reserve(NodeId node, Writer writer, MessageLite item) {
    Partition partition = getPartition(node, writer);
    partition.partByteCount += item.getSerializedSize();
    return partition;
  }

  /** Returns the partition of {@code node}. A part ends only between two blocks. */
  private Partition getPartition(NodeId node, Writer writer) {
    if (lastPartition == null || lastPartition.placementKey != node.placementKey()) {
      lastPartition = partitions.computeIfAbsent(node.placementKey(), Partition::new);
    }
    Partition partition = lastPartition;

    int blockIndex = TreeKeys.getBlockIndex(writer.operationIndex());
    if (blockIndex != partition.blockIndex) {
      partition.closeBlock();
      partition.blockIndex = blockIndex;
      if (partition.partByteCount >= MAX_PART_BYTES) {
        partition.closePart();
      }
    }
    return partition;
  }
}
