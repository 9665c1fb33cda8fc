package io.nomadtree.core.codec;

import io.nomadtree.core.FieldRules;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Value;

/**
 * Throws {@code MALFORMED} for an unpaired surrogate, which UTF-8 encoding would replace with a
 * question mark. It is the one input check that cannot run on the encoded bytes.
 */
public final class Surrogates {
  private Surrogates() {}

  static void checkOperation(Operation operation) {
    checkText("node name", operation.getInsert().getName());
    checkText("node name", operation.getEnsure().getName());
    checkText("node name", operation.getRename().getName());
    for (Field field : operation.getInsert().getFieldsList()) {
      checkField(field.getName(), field.getValue());
    }
    FieldRules.FieldOperation field = FieldRules.getFieldOperation(operation);
    if (field != null) {
      checkField(field.field(), field.operand());
      checkValue(operation.getExpect().getEquals());
      checkValue(operation.getExpect().getMin());
      checkValue(operation.getExpect().getMax());
      field.otherwise().forEach(set -> checkField(set.getField(), set.getValue()));
    }
  }

  private static void checkField(String name, Value value) {
    checkText("field name", name);
    checkValue(value);
  }

  private static void checkValue(Value value) {
    checkText("text value", value.getText());
  }

  public static void checkText(String description, String text) {
    for (int i = 0; i < text.length(); ) {
      int codePoint = text.codePointAt(i);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        throw new NomadtreeException(
            ErrorCode.MALFORMED, description + " has an unpaired surrogate at index " + i);
      }
      i += Character.charCount(codePoint);
    }
  }
}
