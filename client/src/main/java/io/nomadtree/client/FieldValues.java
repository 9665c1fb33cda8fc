package io.nomadtree.client;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * Converts the Java objects that {@link TransactionBuilder} accepts to field values. Internal to
 * the SDK.
 */
public final class FieldValues {
  private FieldValues() {}

  public static Value toValue(@Nullable Object object) {
    if (object == null) {
      return Values.ABSENT;
    } else if (object instanceof Value value) {
      return value;
    } else if (object instanceof String text) {
      return Values.ofText(text);
    } else if (object instanceof Boolean flag) {
      return Values.ofBoolean(flag);
    } else if (object instanceof Number) {
      return Value.newBuilder().setDecimal(toDecimal(object)).build();
    } else if (object instanceof NodeReference reference) {
      // The pinned timestamp is filled in once the transaction's base is known.
      return reference.isPinned()
          ? Values.ofPinnedReference(reference.target(), 0)
          : Values.ofLiveReference(reference.target());
    }
    throw createTypeError(object, "a String, Boolean, exact number, NodeReference or null");
  }

  static String toDecimal(Object object) {
    if (object instanceof BigDecimal number) {
      return Values.formatDecimal(number);
    }
    if (object instanceof Integer || object instanceof Long || object instanceof BigInteger) {
      return object.toString();
    }
    throw createTypeError(object, "an exact number: BigDecimal, BigInteger, Long or Integer");
  }

  private static NomadtreeException createTypeError(Object object, String expected) {
    return new NomadtreeException(
        ErrorCode.MALFORMED,
        "value "
            + object
            + " is a "
            + object.getClass().getSimpleName()
            + "; expected "
            + expected);
  }
}
