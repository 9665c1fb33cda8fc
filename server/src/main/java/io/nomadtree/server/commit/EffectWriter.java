package io.nomadtree.server.commit;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.core.codec.EncodedValues;
import io.nomadtree.core.codec.InsertedFields;
import io.nomadtree.core.codec.WireWriter;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.proto.BlockWrite;
import io.nomadtree.server.proto.EdgeWrite;
import io.nomadtree.server.proto.FieldWrite;
import io.nomadtree.server.proto.HeaderWrite;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.proto.ReferenceWrite;
import io.nomadtree.server.proto.StoredWriter;
import io.nomadtree.server.shard.CommitLimit;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodePacker;
import io.nomadtree.server.tree.TreeKeys;
import io.nomadtree.server.tree.Writer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the effects of a chunk's transactions, one after another, as {@link PartitionWrite}s. The
 * transactions reuse its buffers, which so stay in the CPU's caches.
 */
final class EffectWriter {
  /** A download page ends between two parts, so this bounds its smallest size. */
  private static final int MAX_PART_BYTES = 16 << 10;

  /** Larger blocks are compressed here, once, and not by each flush and compaction. */
  private static final int MAX_PLAIN_BLOCK_BYTES = 2 << 10;

  /** A transaction's first partitions are found without a hash table. */
  private static final int MAX_SCANNED_PARTITION_COUNT = 4;

  private static final int INITIAL_PART_BYTES = 256;
  private static final int NODE_FIELD_BYTES = WireWriter.computeSize(NodeId.BYTE_COUNT);
  private static final int VALID_FROM_BYTES =
      CodedOutputStream.computeFixed64Size(EdgeWrite.VALID_FROM_FIELD_NUMBER, 0);

  private final class Partition {
    final WireWriter part = new WireWriter(INITIAL_PART_BYTES);
    long placementKey;
    int partIndex;
    int unpackingBytes;

    /** Null until its first insert. It holds the open block, or is empty. */
    @Nullable NodePacker blockNodes;

    final List<NodeId> outerParents = new ArrayList<>(1);
    int blockIndex;

    /** Discards what an earlier transaction has left. */
    void reset(long newPlacementKey) {
      placementKey = newPlacementKey;
      part.clear();
      partIndex = 0;
      unpackingBytes = 0;
      blockIndex = 0;
      clearBlock();
    }

    boolean hasOpenBlock() {
      return blockNodes != null && blockNodes.getOutput().getSize() > 0;
    }

    void clearBlock() {
      if (blockNodes != null) {
        blockNodes.clear();
      }
      outerParents.clear();
    }

    void closeBlock() {
      if (blockNodes != null && hasOpenBlock()) {
        WireWriter packed = blockNodes.getOutput();
        ByteString compressed =
            packed.getSize() > MAX_PLAIN_BLOCK_BYTES ? Chunks.compress(packed.build()) : null;
        int nodesSize = compressed == null ? packed.getSize() : compressed.size();
        unpackingBytes += Math.max(0, blockNodes.getUnpackedBytes() - nodesSize);
        int size =
            WireWriter.computeVarintSize(blockIndex)
                + NODE_FIELD_BYTES * outerParents.size()
                + WireWriter.computeSize(nodesSize);
        part.beginField(PartitionWrite.BLOCKS_FIELD_NUMBER, size)
            .addVarint(BlockWrite.BLOCK_INDEX_FIELD_NUMBER, blockIndex);
        for (NodeId parent : outerParents) {
          part.addField(BlockWrite.OUTER_PARENTS_FIELD_NUMBER, parent);
        }
        if (compressed == null) {
          part.addField(BlockWrite.PACKED_NODES_FIELD_NUMBER, packed);
        } else {
          part.addField(BlockWrite.COMPRESSED_NODES_FIELD_NUMBER, compressed);
        }
        clearBlock();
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
      encodedByteCount += part.getSize();
      CommitLimit.EFFECTS.checkSize(encodedByteCount);
      parts.add(new Part(placementKey, part.copyContent()));
    }

    void startNextPart() {
      closePart();
      part.clear();
      partIndex++;
      unpackingBytes = 0;
    }
  }

  record Part(long placementKey, ByteString serialized) {}

  /** The serialized {@link StoredWriter} of the current transaction. */
  private final WireWriter transaction = new WireWriter(64);

  /** The {@link FieldWrite} in progress, and one of its values. */
  private final WireWriter field = new WireWriter(INITIAL_PART_BYTES);

  private final WireWriter value = new WireWriter(INITIAL_PART_BYTES);

  /** The current transaction has written to the first {@link #openCount}. */
  private final List<Partition> partitions = new ArrayList<>();

  private final Map<Long, Partition> openPartitionsByKey = new HashMap<>();
  private final List<Part> parts = new ArrayList<>();
  private int openCount;
  private @Nullable Partition lastPartition;

  /** Of the closed parts of all transactions. */
  private long encodedByteCount;

  /** Starts the next transaction, whether or not the last one was finished. */
  void begin(Writer writer) {
    transaction.clear();
    transaction
        .addFixed64(StoredWriter.HOME_KEY_FIELD_NUMBER, writer.homeKey())
        .addFixed64(StoredWriter.NONCE_FIELD_NUMBER, writer.nonce())
        .addFixed64(StoredWriter.TIMESTAMP_FIELD_NUMBER, writer.timestamp())
        .addField(
            StoredWriter.AUTHOR_FIELD_NUMBER, writer.author().getBytes(StandardCharsets.UTF_8));
    if (writer.stamp() != null) {
      transaction.addField(StoredWriter.STAMP_FIELD_NUMBER, writer.encodeStamp().toByteArray());
    }
    if (openCount > MAX_SCANNED_PARTITION_COUNT) {
      openPartitionsByKey.clear();
    }
    parts.clear();
    openCount = 0;
    lastPartition = null;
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

  void addField(Cell cell, Writer writer, Value operand) {
    beginField(cell, writer, operand);
    getPartition(cell.node(), writer).part.addField(PartitionWrite.FIELDS_FIELD_NUMBER, field);
  }

  /**
   * Adds an add, max or min.
   *
   * @param creator opened the node's validity interval
   * @param previous the field's value as the evaluation has read it
   */
  void addRelativeField(Cell cell, Writer writer, Value operand, Writer creator, Value previous) {
    beginField(cell, writer, operand);
    field
        .addFixed64(FieldWrite.CREATION_TIMESTAMP_FIELD_NUMBER, creator.timestamp())
        .addVarint(FieldWrite.CREATION_INDEX_FIELD_NUMBER, creator.operationIndex());
    addValue(FieldWrite.PREVIOUS_VALUE_FIELD_NUMBER, previous);
    getPartition(cell.node(), writer).part.addField(PartitionWrite.FIELDS_FIELD_NUMBER, field);
  }

  private void beginField(Cell cell, Writer writer, Value operand) {
    field.clear();
    field
        .addField(FieldWrite.NODE_FIELD_NUMBER, cell.node())
        .addField(FieldWrite.FIELD_FIELD_NUMBER, cell.name().getBytes(StandardCharsets.UTF_8))
        .addVarint(FieldWrite.OPERATION_INDEX_FIELD_NUMBER, writer.operationIndex())
        .addVarint(FieldWrite.KIND_FIELD_NUMBER, writer.kind().getNumber());
    addValue(FieldWrite.OPERAND_FIELD_NUMBER, operand);
  }

  private void addValue(int fieldNumber, Value content) {
    value.clear();
    EncodedValues.encode(content, value);
    field.addField(fieldNumber, value);
  }

  void addReferences(NodeId target, List<NodeId> sources, Writer writer, boolean isNameLookup) {
    ReferenceWrite write =
        ReferenceWrite.newBuilder()
            .setTarget(target.toBytes())
            .addAllSources(sources.stream().map(NodeId::toBytes).toList())
            .setWriter(writer.toStored())
            .setIsNameLookup(isNameLookup)
            .build();
    getPartition(target, writer).part.addField(PartitionWrite.REFERENCES_FIELD_NUMBER, write);
  }

  /** Returns the effects of the current transaction. */
  List<Part> finish() {
    for (int i = 0; i < openCount; i++) {
      partitions.get(i).closePart();
    }
    return List.copyOf(parts);
  }

  private void addEdge(NodeId child, Header position, Writer writer, boolean isPresent) {
    byte[] name = position.name().getBytes(StandardCharsets.UTF_8);
    boolean hasValidFrom =
        isPresent
            && child.placementKey() != position.parent().placementKey()
            && child.group() != writer.nonce();
    int size =
        2 * NODE_FIELD_BYTES
            + (hasValidFrom ? VALID_FROM_BYTES : 0)
            + WireWriter.computeSize(name.length)
            + WireWriter.computeVarintSize(writer.operationIndex())
            + WireWriter.computeVarintSize(1);
    WireWriter part = getPartition(position.parent(), writer).part;
    part.beginField(PartitionWrite.EDGES_FIELD_NUMBER, size)
        .addField(EdgeWrite.PARENT_FIELD_NUMBER, position.parent())
        .addField(EdgeWrite.NAME_FIELD_NUMBER, name)
        .addField(EdgeWrite.CHILD_FIELD_NUMBER, child)
        .addVarint(EdgeWrite.OPERATION_INDEX_FIELD_NUMBER, writer.operationIndex())
        .addVarint(EdgeWrite.PRESENT_FIELD_NUMBER, isPresent ? 1 : 0);
    if (hasValidFrom) {
      part.addFixed64(EdgeWrite.VALID_FROM_FIELD_NUMBER, position.creator().timestamp());
    }
  }

  /** Returns the partition of {@code node}. A part does not end within a block. */
  private Partition getPartition(NodeId node, Writer writer) {
    if (lastPartition == null || lastPartition.placementKey != node.placementKey()) {
      lastPartition = findOrOpenPartition(node.placementKey());
    }
    Partition partition = lastPartition;

    int blockIndex = TreeKeys.getBlockIndex(writer.operationIndex());
    if (blockIndex != partition.blockIndex) {
      partition.closeBlock();
      partition.blockIndex = blockIndex;
    }
    if (!partition.hasOpenBlock()
        && partition.part.getSize() + partition.unpackingBytes >= MAX_PART_BYTES) {
      partition.startNextPart();
    }
    return partition;
  }

  private Partition findOrOpenPartition(long placementKey) {
    for (int i = 0; i < Math.min(openCount, MAX_SCANNED_PARTITION_COUNT); i++) {
      if (partitions.get(i).placementKey == placementKey) {
        return partitions.get(i);
      }
    }
    Partition partition =
        openCount > MAX_SCANNED_PARTITION_COUNT ? openPartitionsByKey.get(placementKey) : null;
    if (partition == null) {
      if (openCount == partitions.size()) {
        partitions.add(new Partition());
      }
      partition = partitions.get(openCount++);
      partition.reset(placementKey);
      if (openCount > MAX_SCANNED_PARTITION_COUNT) {
        openPartitionsByKey.put(placementKey, partition);
      }
    }
    return partition;
  }
}
