package io.nomadtree.bench.nomadtree;

import static io.nomadtree.bench.nomadtree.TreeLayout.AMOUNT_FIELD;
import static io.nomadtree.bench.nomadtree.TreeLayout.PRICE_FIELD;
import static io.nomadtree.bench.nomadtree.TreeLayout.VALUE_FIELD;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.WireWriter;
import io.nomadtree.protocol.Add;
import io.nomadtree.protocol.Expect;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Reference;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Value;

/**
 * Serializes the workload's operations without the generated classes, which took a third of the
 * client's CPU. The bytes are the same.
 */
final class OperationEncoder {
  private OperationEncoder() {}

  static byte[] encodeOrderInsert(NodeId account, String text) {
    return wrap(
        Operation.INSERT_FIELD_NUMBER,
        createWriter()
            .addField(Insert.PARENT_FIELD_NUMBER, account)
            .addField(Insert.FIELDS_FIELD_NUMBER, encodeField(VALUE_FIELD, encodeText(text)))
            .build());
  }

  /** The line has an amount, and a reference to {@code price} that is pinned at {@code base}. */
  static byte[] encodeLineInsert(NodeId order, long amount, NodeId price, long base) {
    byte[] reference =
        createWriter()
            .addField(Reference.NODE_FIELD_NUMBER, price)
            .addVarint(Reference.PINNED_FIELD_NUMBER, 1)
            .addFixed64(Reference.PINNED_TIMESTAMP_FIELD_NUMBER, base)
            .build();
    return wrap(
        Operation.INSERT_FIELD_NUMBER,
        createWriter()
            .addField(Insert.PARENT_FIELD_NUMBER, order)
            .addField(Insert.FIELDS_FIELD_NUMBER, encodeField(AMOUNT_FIELD, encodeDecimal(amount)))
            .addField(
                Insert.FIELDS_FIELD_NUMBER,
                encodeField(PRICE_FIELD, wrap(Value.REFERENCE_FIELD_NUMBER, reference)))
            .build());
  }

  static byte[] encodeExpect(NodeId node, long amount) {
    return wrap(
        Operation.EXPECT_FIELD_NUMBER,
        createWriter()
            .addField(Expect.NODE_FIELD_NUMBER, node)
            .addField(Expect.FIELD_FIELD_NUMBER, AMOUNT_FIELD.getBytes(UTF_8))
            .addField(Expect.EQUALS_FIELD_NUMBER, encodeDecimal(amount))
            .build());
  }

  static byte[] encodeAdd(NodeId node, long delta) {
    return wrap(
        Operation.ADD_FIELD_NUMBER,
        createWriter()
            .addField(Add.NODE_FIELD_NUMBER, node)
            .addField(Add.FIELD_FIELD_NUMBER, AMOUNT_FIELD.getBytes(UTF_8))
            .addField(Add.DELTA_FIELD_NUMBER, Long.toString(delta).getBytes(UTF_8))
            .build());
  }

  static byte[] encodeSet(NodeId node, String text, ByteString observedHash) {
    return wrap(
        Operation.SET_FIELD_NUMBER,
        createWriter()
            .addField(SetField.NODE_FIELD_NUMBER, node)
            .addField(SetField.FIELD_FIELD_NUMBER, VALUE_FIELD.getBytes(UTF_8))
            .addField(SetField.VALUE_FIELD_NUMBER, encodeText(text))
            .addField(SetField.OBSERVED_HASH_FIELD_NUMBER, observedHash)
            .build());
  }

  private static byte[] encodeField(String name, byte[] value) {
    return createWriter()
        .addField(Field.NAME_FIELD_NUMBER, name.getBytes(UTF_8))
        .addField(Field.VALUE_FIELD_NUMBER, value)
        .build();
  }

  private static byte[] encodeText(String text) {
    return wrap(Value.TEXT_FIELD_NUMBER, text.getBytes(UTF_8));
  }

  private static byte[] encodeDecimal(long number) {
    return wrap(Value.DECIMAL_FIELD_NUMBER, Long.toString(number).getBytes(UTF_8));
  }

  /** Returns a message whose only field is {@code content}. */
  private static byte[] wrap(int fieldNumber, byte[] content) {
    return new WireWriter(WireWriter.computeSize(content.length))
        .addField(fieldNumber, content)
        .build();
  }

  private static WireWriter createWriter() {
    return new WireWriter(112);
  }
}
