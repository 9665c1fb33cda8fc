package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import io.nomadtree.core.FieldRules;
import io.nomadtree.core.Values;
import io.nomadtree.core.codec.WireReader;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.proto.StoredFieldVersion;
import io.nomadtree.server.proto.StoredWriter;

/**
 * One version of a field.
 *
 * @param value the value after the write, also for a relative write
 * @param operand the delta or candidate of a relative write, or else absent
 */
public record FieldVersion(Writer writer, Value value, Value operand) {
  /** Reads a serialized {@link StoredFieldVersion}. */
  public static FieldVersion read(WireReader stored) {
    Writer writer = Writer.NONE;
    Value value = Values.ABSENT;
    Value operand = Values.ABSENT;
    while (stored.nextField()) {
      switch (stored.getNumber()) {
        case StoredFieldVersion.WRITER_FIELD_NUMBER -> writer = Writer.read(stored.openMessage());
        case StoredFieldVersion.VALUE_FIELD_NUMBER -> value = stored.getValue();
        case StoredFieldVersion.OPERAND_FIELD_NUMBER -> operand = stored.getValue();
        default -> {}
      }
    }
    return new FieldVersion(writer, value, operand);
  }

  /** Returns the commit timestamp of a serialized {@link StoredFieldVersion}. */
  public static long readTimestamp(ByteString stored) {
    WireReader version = WireReader.of(stored);
    version.findField(StoredFieldVersion.WRITER_FIELD_NUMBER);
    WireReader writer = version.openMessage();
    return writer.findField(StoredWriter.TIMESTAMP_FIELD_NUMBER) ? writer.getScalar() : 0;
  }

  /** Returns the version that {@code writer} makes of {@code previous}. */
  public static FieldVersion create(Writer writer, Value previous, Value operand) {
    Value value = FieldRules.apply(writer.kind(), previous, operand);
    return new FieldVersion(
        writer, value, FieldRules.isRelative(writer.kind()) ? operand : Values.ABSENT);
  }
}
