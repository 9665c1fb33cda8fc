package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Reference;
import io.nomadtree.protocol.Value;
import java.math.BigDecimal;

/** Equality and order of field values, as tree.proto defines them. */
final class ModelValues {
  static final Value ABSENT = Value.getDefaultInstance();

  private ModelValues() {}

  static Value createDecimal(String decimal) {
    return Value.newBuilder().setDecimal(decimal).build();
  }

  static Value createBoolean(boolean value) {
    return Value.newBuilder().setBoolean(value).build();
  }

  static Value createText(String text) {
    return Value.newBuilder().setText(text).build();
  }

  static Value createReference(ByteString nodeId) {
    return Value.newBuilder().setReference(Reference.newBuilder().setNode(nodeId)).build();
  }

  static boolean isAbsent(Value value) {
    return value.getKindCase() == Value.KindCase.KIND_NOT_SET;
  }

  static boolean isLiveReference(Value value) {
    return value.hasReference() && !value.getReference().getPinned();
  }

  /** Returns the decimal 0 for the absent value, and any other value unchanged. */
  static Value replaceAbsentWithZero(Value value) {
    return isAbsent(value) ? createDecimal("0") : value;
  }

  static boolean areEqual(Value left, Value right) {
    if (left.hasReference() && right.hasReference()) {
      return haveSameTarget(left, right) && getPinnedTimestamp(left) == getPinnedTimestamp(right);
    }
    return left.equals(right) || (areComparable(left, right) && compare(left, right) == 0);
  }

  static boolean matchesExpected(Value value, Value expected) {
    Reference reference = expected.getReference();
    if (!reference.getPinned() || reference.getIsObserved()) {
      return areEqual(value, expected);
    }
    long base = reference.getPinnedTimestamp();
    return haveSameTarget(value, expected) && (base == 0 || getPinnedTimestamp(value) <= base);
  }

  static long getPinnedTimestamp(Value value) {
    return value.getReference().getPinned() ? value.getReference().getPinnedTimestamp() : 0;
  }

  private static boolean haveSameTarget(Value left, Value right) {
    return left.getReference().getNode().equals(right.getReference().getNode())
        && left.getReference().getPinned() == right.getReference().getPinned();
  }

  static boolean areComparable(Value left, Value right) {
    return (left.hasDecimal() && right.hasDecimal()) || (left.hasText() && right.hasText());
  }

  /** Orders two comparable values. */
  static int compare(Value left, Value right) {
    return left.hasDecimal()
        ? new BigDecimal(left.getDecimal()).compareTo(new BigDecimal(right.getDecimal()))
        : ByteString.unsignedLexicographicalComparator()
            .compare(left.getTextBytes(), right.getTextBytes());
  }

  static String formatValue(Value value) {
    return switch (value.getKindCase()) {
      case KIND_NOT_SET -> "null";
      case TEXT -> '"' + value.getText() + '"';
      case BOOLEAN -> Boolean.toString(value.getBoolean());
      case DECIMAL -> value.getDecimal();
      case REFERENCE ->
          "reference to "
              + Identifiers.formatNodeId(value.getReference().getNode())
              + (value.getReference().getPinned()
                  ? " pinned at "
                      + Identifiers.formatTimestamp(value.getReference().getPinnedTimestamp())
                  : "");
    };
  }
}
