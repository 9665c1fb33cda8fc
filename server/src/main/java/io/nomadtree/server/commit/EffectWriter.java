package io.nomadtree.server.commit;

import com.google.protobuf.ByteString;
import io.nomadtree.core.InsertedFields;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.WireWriter;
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
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Encodes the effects of one transaction as {@link PartitionWrite}s. */
final class EffectWriter {
  /** A download page ends between two parts, so this bounds its smallest size. */
  private static final int MAX_PART_BYTES = 16 << 10;

  private static final int INITIAL_PART_BYTES = 768;
  private static final int NODE_FIELD_BYTES = WireWriter.computeSize(NodeId.BYTE_COUNT);

  private final class Partition {
    final long placementKey;
    WireWriter part = new WireWriter(INITIAL_PART_BYTES);
    int partIndex;
    int unpackingBytes;
    @Nullable NodePacker blockNodes;
    final List<NodeId> outerParents = new ArrayList<>(1);
    int blockIndex;

    Partition(long placementKey) {
      this.placementKey = placementKey;
    }

    void closeBlock() {
      if (blockNodes != null) {
        ByteString packed = blockNodes.build();
        unpackingBytes += Math.max(0, blockNodes.getUnpackedBytes() - packed.size());
        int size =
            WireWriter.computeVarintSize(blockIndex)
                + NODE_FIELD_BYTES * outerParents.size()
                + WireWriter.computeSize(packed.size());
        part.beginField(PartitionWrite.BLOCKS_FIELD_NUMBER, size)
            .addVarint(BlockWrite.BLOCK_INDEX_FIELD_NUMBER, blockIndex);
        for (NodeId parent : outerParents) {
          part.addField(BlockWrite.OUTER_PARENTS_FIELD_NUMBER, parent);
        }
        part.addField(BlockWrite.PACKED_NODES_FIELD_NUMBER, packed);
        blockNodes = null;
        outerParents.clear();
      }
    }

    void closePart() {
      closeBlock();
      part.addFixed64(PartitionWrite.PLACEMENT_KEY_FIELD_NUMBER, placementKey)
          .addField(PartitionWrite.WRITER_FIELD_NUMBER, transaction);
      if (partIndex > 0) {
        part.addVarint(PartitionWrite.PART_INDEX_FIELD_NUMBER, partIndex);
      }
      if (unpackingBytes > 0) {
        part.addVarint(PartitionWrite.UNPACKING_BYTES_FIELD_NUMBER, unpackingBytes);
      }
      parts.add(new Part(placementKey, part.buildByteString()));
    }

    void startNextPart() {
      closePart();
      part = new WireWriter(INITIAL_PART_BYTES);
      partIndex++;
      unpackingBytes = 0;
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

  void addInsertedNode(NodeId id, Header header, InsertedFields fields) {
    Partition partition = getPartition(id, header.writer());
    if (partition.blockNodes == null) {
      partition.blockNodes = new NodePacker();
    }
    partition.blockNodes.add(id, header.parent(), header.name(), fields);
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
    getPartition(node, header.writer()).part.addField(PartitionWrite.HEADERS_FIELD_NUMBER, write);
    if (previous != null) {
      addEdge(node, previous, header.writer(), false);
    }
    if (!header.isTombstone()) {
      addEdge(node, header, header.writer(), true);
    }
  }

  void addForwarding(NodeId node, Header tombstone) {
    HeaderWrite write =
        HeaderWrite.newBuilder().setNode(node.toBytes()).setHeader(tombstone.toStored()).build();
    getPartition(node, tombstone.writer())
        .part
        .addField(PartitionWrite.FORWARDINGS_FIELD_NUMBER, write);
  }

  void addField(Cell cell, Writer writer, FieldWrite.Builder write) {
    FieldWrite values = write.build();
    byte[] name = cell.name().getBytes(StandardCharsets.UTF_8);
    int kind = writer.kind().getNumber();
    int size =
        NODE_FIELD_BYTES
            + WireWriter.computeSize(name.length)
            + WireWriter.computeVarintSize(writer.operationIndex())
            + WireWriter.computeVarintSize(kind)
            + values.getSerializedSize();
    getPartition(cell.node(), writer)
        .part
        .beginField(PartitionWrite.FIELDS_FIELD_NUMBER, size)
        .addField(FieldWrite.NODE_FIELD_NUMBER, cell.node())
        .addField(FieldWrite.FIELD_FIELD_NUMBER, name)
        .addVarint(FieldWrite.OPERATION_INDEX_FIELD_NUMBER, writer.operationIndex())
        .addVarint(FieldWrite.KIND_FIELD_NUMBER, kind)
        .addContent(values);
  }

  void addReferences(NodeId target, List<NodeId> sources, Writer writer) {
    ReferenceWrite write =
        ReferenceWrite.newBuilder()
            .setTarget(target.toBytes())
            .addAllSources(sources.stream().map(NodeId::toBytes).toList())
            .setWriter(writer.toStored())
            .build();
    getPartition(target, writer).part.addField(PartitionWrite.REFERENCES_FIELD_NUMBER, write);
  }

  List<Part> finish() {
    partitions.values().forEach(Partition::closePart);
    return parts;
  }

  private void addEdge(NodeId child, Header position, Writer writer, boolean isPresent) {
    byte[] name = position.name().getBytes(StandardCharsets.UTF_8);
    int size =
        2 * NODE_FIELD_BYTES
            + WireWriter.computeSize(name.length)
            + WireWriter.computeVarintSize(writer.operationIndex())
            + WireWriter.computeVarintSize(1);
    getPartition(position.parent(), writer)
        .part
        .beginField(PartitionWrite.EDGES_FIELD_NUMBER, size)
        .addField(EdgeWrite.PARENT_FIELD_NUMBER, position.parent())
        .addField(EdgeWrite.NAME_FIELD_NUMBER, name)
        .addField(EdgeWrite.CHILD_FIELD_NUMBER, child)
        .addVarint(EdgeWrite.OPERATION_INDEX_FIELD_NUMBER, writer.operationIndex())
        .addVarint(EdgeWrite.PRESENT_FIELD_NUMBER, isPresent ? 1 : 0);
  }

  /** Returns the partition of {@code node}. A part does not end within a block. */
  private Partition getPartition(NodeId node, Writer writer) {
    if (lastPartition == null || lastPartition.placementKey != node.placementKey()) {
      lastPartition = partitions.computeIfAbsent(node.placementKey(), Partition::new);
    }
    Partition partition = lastPartition;

    int blockIndex = TreeKeys.getBlockIndex(writer.operationIndex());
    if (blockIndex != partition.blockIndex) {
      partition.closeBlock();
      partition.blockIndex = blockIndex;
    }
    if (partition.blockNodes == null
        && partition.part.getSize() + partition.unpackingBytes >= MAX_PART_BYTES) {
      partition.startNextPart();
    }
    return partition;
  }
}
