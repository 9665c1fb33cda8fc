package io.nomadtree.importer;

import io.nomadtree.core.Limits;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Add;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Value;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;

/**
 * A sum in an export can be longer than a decimal in an operation. The plan has it as one value,
 * and its transaction writes the first addend and then adds the others.
 */
final class LongSums {
  private static final int MAX_ADDEND_COUNT = 10_000;

  /** Of an {@code add} with the longest field name and delta. */
  private static final int MAX_ADD_BYTES =
      Limits.MAX_NAME_BYTES + Limits.MAX_DECIMAL_LENGTH + 2 * NodeId.BYTE_COUNT;

  private static final BigDecimal MAX_ADDEND =
      new BigDecimal("9".repeat(Limits.MAX_DECIMAL_LENGTH));
  private static final BigDecimal MIN_ADDEND =
      new BigDecimal("-" + "9".repeat(Limits.MAX_DECIMAL_LENGTH - 1));

  private LongSums() {}

  /** Returns the value that an insert or a set writes in place of {@code value}. */
  static Value getFirstAddend(Value value) {
    return isTooLong(value)
        ? Value.newBuilder().setDecimal(listAddends(value).getFirst()).build()
        : value;
  }

  /** Returns an upper bound on the bytes that {@link #splitSums} adds for {@code fields}. */
  static long computeExtraBytes(List<Field> fields) {
    long byteCount = 0;
    for (Field field : fields) {
      byteCount += computeExtraBytes(field.getValue());
    }
    return byteCount;
  }

  static long computeExtraBytes(Value value) {
    return isTooLong(value) ? (long) listAddends(value).size() * MAX_ADD_BYTES : 0;
  }

  /** Appends the additions, so that the inserts keep their indexes and thereby their node IDs. */
  static void splitSums(Transaction.Builder transaction) {
    int plannedCount = transaction.getOperationsCount();
    for (int index = 0; index < plannedCount; index++) {
      Operation.Builder operation = transaction.getOperationsBuilder(index);
      SetField set = operation.getSet();
      if (isTooLong(set.getValue())) {
        operation.getSetBuilder().setValue(getFirstAddend(set.getValue()));
        appendAdditions(transaction, NodeId.of(set.getNode()), set.getField(), set.getValue());
      }
      List<Field> fields = operation.getInsert().getFieldsList();
      for (int fieldIndex = 0; fieldIndex < fields.size(); fieldIndex++) {
        Field field = fields.get(fieldIndex);
        if (isTooLong(field.getValue())) {
          NodeId node = NodeId.ofInserted(transaction.getId(), index, operation.getInsert());
          operation
              .getInsertBuilder()
              .setFields(fieldIndex, field.toBuilder().setValue(getFirstAddend(field.getValue())));
          appendAdditions(transaction, node, field.getName(), field.getValue());
        }
      }
    }
  }

  private static void appendAdditions(
      Transaction.Builder transaction, NodeId node, String field, Value sum) {
    List<String> addends = listAddends(sum);
    for (String delta : addends.subList(1, addends.size())) {
      transaction
          .addOperationsBuilder()
          .setAdd(Add.newBuilder().setNode(node.toBytes()).setField(field).setDelta(delta));
    }
  }

  private static boolean isTooLong(Value value) {
    return value.getDecimal().length() > Limits.MAX_DECIMAL_LENGTH;
  }

  /** The fraction is last. It is never negative, because its sign can exceed the length. */
  private static List<String> listAddends(Value sum) {
    BigDecimal number = new BigDecimal(sum.getDecimal());
    BigDecimal remainder = number.setScale(0, RoundingMode.FLOOR);
    String fraction = number.subtract(remainder).toPlainString();
    List<String> addends = new ArrayList<>();
    while (remainder.signum() != 0 && addends.size() < MAX_ADDEND_COUNT) {
      BigDecimal addend = remainder.min(MAX_ADDEND).max(MIN_ADDEND);
      addends.add(addend.toPlainString());
      remainder = remainder.subtract(addend);
    }
    if (remainder.signum() != 0 || fraction.length() > Limits.MAX_DECIMAL_LENGTH) {
      throw new BadRowException(
          "decimal %s is not a sum of up to %d decimals of %d characters"
              .formatted(
                  BadRowException.quote(sum.getDecimal()),
                  MAX_ADDEND_COUNT,
                  Limits.MAX_DECIMAL_LENGTH));
    }
    if (number.scale() > 0) {
      addends.add(fraction);
    }
    return addends;
  }
}
