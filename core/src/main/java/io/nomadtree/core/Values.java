package io.nomadtree.core;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Reference;
import io.nomadtree.protocol.Value;
import java.math.BigDecimal;
import java.util.List;

/** Construction, equality and order of field values. */
public final class Values {
  public static final Value ABSENT = Value.getDefaultInstance();

  private Values() {}

  public static Value ofText(String text) {
    return Value.newBuilder().setText(text).build();
  }

  public static Value ofBoolean(boolean value) {
    return Value.newBuilder().setBoolean(value).build();
  }

  public static Value ofDecimal(BigDecimal number) {
    return Value.newBuilder().setDecimal(number.toPlainString()).build();
  }

  /** Returns the plain notation of user input, without expanding an exponent past the limit. */
  public static String formatDecimal(BigDecimal number) {
    if (Math.abs((long) number.scale()) > Limits.MAX_DECIMAL_LENGTH) {
      throw new NomadtreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "decimal " + number + " has more than " + Limits.MAX_DECIMAL_LENGTH + " characters");
    }
    return number.toPlainString();
  }

  public static Value ofLiveReference(NodeId target) {
    return Value.newBuilder()
        .setReference(Reference.newBuilder().setNode(target.toBytes()))
        .build();
  }

  public static Value ofPinnedReference(NodeId target, long base) {
    Reference.Builder reference =
        Reference.newBuilder().setNode(target.toBytes()).setPinned(true).setPinnedTimestamp(base);
    return Value.newBuilder().setReference(reference).build();
  }

  /** Returns the value of the field called {@code name}, which is absent if there is none. */
  public static Value findField(List<Field> fields, String name) {
    for (Field field : fields) {
      if (field.getName().equals(name)) {
        return field.getValue();
      }
    }
    return ABSENT;
  }

  public static boolean isAbsent(Value value) {
    return value.getKindCase() == Value.KindCase.KIND_NOT_SET;
  }

  public static boolean isLiveReference(Value value) {
    return value.hasReference() && !value.getReference().getPinned();
  }

  /** Returns the number in {@code value}, which is a decimal or absent (0). */
  public static BigDecimal toNumber(Value value) {
    return isAbsent(value) ? BigDecimal.ZERO : Decimals.parse(value.getDecimal());
  }

  /** Returns the sign of a decimal without parsing it. */
  public static int getSign(Value number) {
    String decimal = number.getDecimal();
    for (int i = 0; i < decimal.length(); i++) {
      if (decimal.charAt(i) > '0') {
        return decimal.charAt(0) == '-' ? -1 : 1;
      }
    }
    return 0;
  }

  /** Compares decimals by value, and references by target and pinned flag. */
  public static boolean areEqual(Value left, Value right) {
    if (left.getKindCase() != right.getKindCase()) {
      return false;
    }
    return switch (left.getKindCase()) {
      case DECIMAL -> left.getDecimal().equals(right.getDecimal()) || compare(left, right) == 0;
      case REFERENCE ->
          left.getReference().getNode().equals(right.getReference().getNode())
              && left.getReference().getPinned() == right.getReference().getPinned();
      case TEXT -> left.getText().equals(right.getText());
      case BOOLEAN -> left.getBoolean() == right.getBoolean();
      case KIND_NOT_SET -> true;
    };
  }

  /** As {@link #areEqual}, and with equal pinned timestamps: neither is a change of the other. */
  public static boolean areIdentical(Value left, Value right) {
    return areEqual(left, right) && getPinnedTimestamp(left) == getPinnedTimestamp(right);
  }

  /** Returns whether {@code value} satisfies an {@code expect} that equals {@code expected}. */
  static boolean matchesExpected(Value value, Value expected) {
    if (expected.getReference().getIsObserved()) {
      return areIdentical(value, expected);
    }
    long limit = getPinnedTimestamp(expected);
    return areEqual(value, expected) && (limit == 0 || getPinnedTimestamp(value) <= limit);
  }

  /** Returns 0 unless {@code value} is a pinned reference. */
  public static long getPinnedTimestamp(Value value) {
    return value.getReference().getPinned() ? value.getReference().getPinnedTimestamp() : 0;
  }

  /** Returns whether both are decimals or both are text. */
  public static boolean areComparable(Value left, Value right) {
    return left.getKindCase() == right.getKindCase() && (left.hasDecimal() || left.hasText());
  }

  /** Orders two comparable values. Text is ordered by its UTF-8 bytes. */
  public static int compare(Value left, Value right) {
    return left.hasDecimal()
        ? toNumber(left).compareTo(toNumber(right))
        : ByteString.unsignedLexicographicalComparator()
            .compare(left.getTextBytes(), right.getTextBytes());
  }
}
