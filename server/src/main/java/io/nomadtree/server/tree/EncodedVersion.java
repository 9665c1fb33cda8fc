package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import io.nomadtree.core.codec.WireReader;
import io.nomadtree.server.proto.StoredFieldVersion;
import io.nomadtree.server.proto.StoredWriter;
import io.nomadtree.server.storage.KeyBuilder;

/** The position and the value of a serialized {@link StoredFieldVersion}. Immutable. */
final class EncodedVersion {
  private long timestamp;
  private int operationIndex;
  private ByteString value = ByteString.EMPTY;

  EncodedVersion(ByteString serialized) {
    for (WireReader input = WireReader.of(serialized); input.nextField(); ) {
      switch (input.getNumber()) {
        case StoredFieldVersion.WRITER_FIELD_NUMBER -> readWriter(input.openMessage());
        case StoredFieldVersion.VALUE_FIELD_NUMBER -> value = input.getBytes();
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

  boolean isBefore(EncodedVersion other) {
    return compareTo(other.timestamp, other.operationIndex) < 0;
  }

  /** Returns a serialized {@link Value}. */
  ByteString getValue() {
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
