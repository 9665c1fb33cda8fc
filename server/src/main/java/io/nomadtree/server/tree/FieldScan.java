package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.WireReader;
import io.nomadtree.server.proto.FieldWrite;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.proto.ShardWrites;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** Finds the writes of a few fields in the records of a log entry, for the server indexes. */
public final class FieldScan {
  /** {@code fieldIndex} is the position of the field's name in the constructor's list. */
  public interface Visitor {
    void visitInsertedValue(int fieldIndex, NodeId node, ByteString serializedValue);

    /** For any other write. The resulting value need not be final yet. */
    void visitWrite(int fieldIndex, NodeId node, long timestamp);
  }

  private final byte[][] encodedNames;

  public FieldScan(List<String> names) {
    encodedNames =
        names.stream().map(name -> name.getBytes(StandardCharsets.UTF_8)).toArray(byte[][]::new);
  }

  public void scanWrites(ShardWrites writes, Visitor visitor) {
    writes.getPartitionWritesList().forEach(record -> scanRecord(record, visitor));
    writes.getIndexedPartitionWritesList().forEach(record -> scanRecord(record, visitor));
  }

  /** Each replica scans every record, and few have an indexed field, so it decodes only those. */
  private void scanRecord(ByteString serialized, Visitor visitor) {
    EncodedWrite record = null;
    for (WireReader item = WireReader.of(serialized); item.nextField(); ) {
      boolean isBlock = item.getNumber() == PartitionWrite.BLOCKS_FIELD_NUMBER;
      int fieldIndex =
          item.getNumber() == PartitionWrite.FIELDS_FIELD_NUMBER ? findFieldIndex(item) : -1;
      if (!isBlock && fieldIndex < 0) {
        continue;
      }
      if (record == null) {
        record = new EncodedWrite(serialized);
      }
      if (isBlock) {
        scanBlock(new EncodedBlockWrite(record, item).openNodes(), visitor);
      } else {
        NodeId node = new EncodedFieldWrite(record, item).getCell().node();
        visitor.visitWrite(fieldIndex, node, record.getTimestamp());
      }
    }
  }

  /** Returns -1 unless {@code item}, a {@link FieldWrite}, writes one of the fields. */
  private int findFieldIndex(WireReader item) {
    WireReader name = item.openMessage();
    if (name.findField(FieldWrite.FIELD_FIELD_NUMBER)) {
      for (int fieldIndex = 0; fieldIndex < encodedNames.length; fieldIndex++) {
        byte[] expected = encodedNames[fieldIndex];
        if (Arrays.equals(
            name.getArray(), name.getStart(), name.getPosition(), expected, 0, expected.length)) {
          return fieldIndex;
        }
      }
    }
    return -1;
  }

  private void scanBlock(PackedNodeReader nodes, Visitor visitor) {
    while (nodes.nextNode()) {
      while (nodes.nextField()) {
        for (int fieldIndex = 0; fieldIndex < encodedNames.length; fieldIndex++) {
          if (nodes.hasFieldName(encodedNames[fieldIndex])) {
            visitor.visitInsertedValue(fieldIndex, nodes.getId(), nodes.getValue());
          }
        }
      }
    }
  }
}
