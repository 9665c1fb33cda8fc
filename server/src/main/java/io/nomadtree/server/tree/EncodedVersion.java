package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import io.nomadtree.core.codec.WireReader;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.proto.StoredFieldVersion;
import io.nomadtree.server.proto.StoredWriter;
import io.nomadtree.server.storage.KeyBuilder;

/** The position and the value of a serialized {@link StoredFieldVersion}. Immutable. */
public final class EncodedVersion {
  private long timestamp;
  private int operationIndex;
  private int partIndex;
  private ByteString value = ByteString.EMPTY;

  public EncodedVersion(ByteString serialized) {
    for (WireReader input = WireReader.of(serialized); input.nextField(); ) {
      switch (input.getNumber()) {
        case StoredFieldVersion.WRITER_FIELD_NUMBER -> readWriter(input.openMessage());
        case StoredFieldVersion.VALUE_FIELD_NUMBER -> value = input.getBytes();
        case StoredFieldVersion.PART_INDEX_FIELD_NUMBER -> partIndex = (int) input.getScalar();
        default -> {}
      }
    }
  }

  private void readWriter(WireReader writer) {
    while (writer.nextField()) {
      switch (writer.getNumber()) {
        case StoredWriter.TIMESTAMP_FIELD_NUMBER -> timestamp = writer.getScalar();
        case StoredWriter.OPERATION_INDEX_FIELD_NUMBER -> operationIndex = (int) writer.getScalar();
        default -> {}
      }
    }
  }

  /** Returns the position of the record that wrote it, for a version in a segment. */
  ChangeLog.Position getRecordPosition() {
    return new ChangeLog.Position(timestamp, partIndex);
  }

  /** Returns a serialized {@link Value}. */
  public ByteString getValue() {
    return value;
  }

  /** Compares in commit order. */
  int compareTo(EncodedFieldWrite write) {
    return compareTo(write.getTimestamp(), write.getOperationIndex());
  }

  int compareTo(long otherTimestamp, int otherIndex) {
    return timestamp != otherTimestamp
        ? Long.compare(timestamp, otherTimestamp)
        : Integer.compare(operationIndex, otherIndex);
  }

  /** Returns the key of this version of the field with {@code prefix}. */
  byte[] createKey(byte[] prefix) {
    return TreeKeys.appendVersion(new KeyBuilder(prefix), timestamp, operationIndex);
  }
}
