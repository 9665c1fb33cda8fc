package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.ShardWrites;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Finds the writes of a few fields in the records of a log entry, for the server indexes. */
public final class FieldScan {
  /** {@code fieldIndex} is the position of the field's name in the constructor's list. */
  public interface Visitor {
    void visitInsertedValue(int fieldIndex, NodeId node, ByteString serializedValue);

    /** For any other write. The resulting value need not be final yet. */
    void visitWrite(int fieldIndex, NodeId node, long timestamp);
  }

  private final List<String> names;
  private final byte[][] encodedNames;

  public FieldScan(List<String> names) {
    this.names = List.copyOf(names);
    encodedNames =
        names.stream().map(name -> name.getBytes(StandardCharsets.UTF_8)).toArray(byte[][]::new);
  }

  public void scanWrites(ShardWrites writes, Visitor visitor) {
    writes.getPartitionWritesList().forEach(record -> scanRecord(record, visitor));
    writes.getIndexedPartitionWritesList().forEach(record -> scanRecord(record, visitor));
  }

  private void scanRecord(ByteString serialized, Visitor visitor) {
    EncodedWrite record = new EncodedWrite(serialized);
    if (record.hasBlocks()) {
      record.forEachBlock(block -> scanBlock(block.openNodes(), visitor));
    }
    record.forEachField(
        write -> {
          int fieldIndex = names.indexOf(write.getCell().name());
          if (fieldIndex >= 0) {
            visitor.visitWrite(fieldIndex, write.getCell().node(), write.getTimestamp());
          }
        });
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
