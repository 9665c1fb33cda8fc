package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import io.nomadtree.core.FieldRules;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.BigEndian;
import io.nomadtree.server.proto.BlockWrite;
import io.nomadtree.server.proto.FieldWrite;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.proto.ReferenceWrite;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.StoredBlock;
import io.nomadtree.server.proto.StoredFieldVersion;
import io.nomadtree.server.proto.StoredHeader;
import io.nomadtree.server.proto.StoredWriter;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.RangeCursor;
import io.nomadtree.server.storage.SortedEntries;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Turns index entries of one partition, as data formats 1 to 5 stored them, into records from which
 * they derive. An entry that an original record has too does no harm. For one use.
 */
final class LegacyRecordBuilder {
  /** Above the part index of each original record. */
  static final int FIRST_PART_INDEX = 1 << 20;

  private static final int MAX_PART_BYTES = 16 << 10;

  private final long placementKey;
  private final NavigableMap<Long, List<SortedEntries.Entry>> entriesByTimestamp = new TreeMap<>();

  LegacyRecordBuilder(long placementKey) {
    this.placementKey = placementKey;
  }

  void addEntry(SortedEntries.Entry entry, long timestamp) {
    entriesByTimestamp.computeIfAbsent(timestamp, _ -> new ArrayList<>()).add(entry);
  }

  /** Adds puts of the records to {@code writes}, behind the parts that {@code store} has. */
  void addRecords(KeyValueStore store, ShardWrites.Builder writes) {
    try (RangeCursor cursor = RangeCursor.openWithinPrefix(store)) {
      entriesByTimestamp.forEach(
          (timestamp, entries) -> {
            byte[] prefix =
                TreeKeys.createChangePrefix().addLong(placementKey).addLong(timestamp).build();
            int partIndex = FIRST_PART_INDEX;
            for (cursor.seek(ChangeLog.createKey(placementKey, timestamp, partIndex));
                cursor.isWithin(prefix);
                cursor.next()) {
              partIndex = BigEndian.getInt(cursor.getKey(), prefix.length) + 1;
            }
            addCommit(timestamp, entries, partIndex, writes);
          });
    }
  }

  private void addCommit(
      long timestamp,
      List<SortedEntries.Entry> entries,
      int partIndex,
      ShardWrites.Builder writes) {
    // In reverse key order, the versions of a field are in commit order.
    for (Iterator<SortedEntries.Entry> items = entries.reversed().iterator(); items.hasNext(); ) {
      PartitionWrite.Builder record =
          PartitionWrite.newBuilder()
              .setPlacementKey(placementKey)
              .setPartIndex(partIndex)
              .setIsMigrated(true)
              .setWriter(StoredWriter.newBuilder().setTimestamp(timestamp));
      for (int byteCount = 0; byteCount < MAX_PART_BYTES && items.hasNext(); ) {
        SortedEntries.Entry entry = items.next();
        addItem(record, entry.key(), entry.value());
        byteCount += entry.getByteCount();
      }
      writes
          .addPutKeys(
              ByteString.copyFrom(ChangeLog.createKey(placementKey, timestamp, partIndex++)))
          .addPutValues(record.build().toByteString());
    }
  }

  private static void addItem(PartitionWrite.Builder record, byte[] key, ByteString value) {
    if (TreeKeys.isBlockKey(key)) {
      addBlock(record, TreeKeys.getFirstId(key), Messages.parse(StoredBlock.parser(), value));
    } else if (TreeKeys.isHeaderKey(key)) {
      record
          .addHeadersBuilder()
          .setNode(TreeKeys.getNode(key).toBytes())
          .setHeader(Messages.parse(StoredHeader.parser(), value));
    } else if (TreeKeys.isFieldKey(key)) {
      addField(record, TreeKeys.getCell(key), Messages.parse(StoredFieldVersion.parser(), value));
    } else if (TreeKeys.isEdgeKey(key)) {
      Cell slot = TreeKeys.getCell(key);
      record
          .addEdgesBuilder()
          .setParent(slot.node().toBytes())
          .setName(slot.name())
          .setChild(TreeKeys.getChild(key).toBytes())
          .setOperationIndex(TreeKeys.getOperationIndex(key))
          .setPresent(value.byteAt(0) == 1);
    } else {
      record.addReferences(Messages.parse(ReferenceWrite.parser(), value));
    }
  }

  /** The empty block of a retry derives from the headers of its nodes. */
  private static void addBlock(PartitionWrite.Builder record, NodeId firstId, StoredBlock block) {
    BlockWrite.Builder write =
        BlockWrite.newBuilder()
            .setNodes(block.getNodes())
            .setPackedNodes(block.getPackedNodes())
            .setCompressedNodes(block.getCompressedNodes());
    if (write.build().getSerializedSize() > 0) {
      record
          .setWriter(block.getWriter().toBuilder().clearOperationIndex().clearKind())
          .addBlocks(write.setBlockIndex(TreeKeys.getBlockIndex(firstId.ordinal())));
    }
  }

  private static void addField(
      PartitionWrite.Builder record, Cell cell, StoredFieldVersion version) {
    StoredWriter writer = version.getWriter();
    FieldWrite.Builder write =
        record
            .setWriter(writer.toBuilder().clearOperationIndex().clearKind())
            .addFieldsBuilder()
            .setNode(cell.node().toBytes())
            .setField(cell.name())
            .setOperationIndex(writer.getOperationIndex())
            .setKind(writer.getKind());
    if (FieldRules.isRelative(writer.getKind())) {
      write.setOperand(version.getOperand()).setResult(version.getValue());
    } else {
      write.setOperand(version.getValue());
    }
  }
}
