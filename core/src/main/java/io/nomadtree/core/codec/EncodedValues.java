package io.nomadtree.core.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.InvalidProtocolBufferException;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Reference;
import io.nomadtree.protocol.Value;

/** Converts values to and from bytes without protobuf's streams and nested builders. */
public final class EncodedValues {
  private static final Value TRUE = Values.ofBoolean(true);
  private static final Value FALSE = Values.ofBoolean(false);

  private EncodedValues() {}

  /** Decodes the {@link Value} in {@code [start, end)}, which has passed the input checks. */
  public static Value decode(byte[] bytes, int start, int end) {
    try {
      CanonicalInput input = new CanonicalInput(bytes, start, end);
      Value value = readKind(input);
      input.requireEnd();
      return value;
    } catch (CanonicalInput.NotCanonicalException e) {
      // Earlier versions stored the unknown fields of a value.
      return parse(bytes, start, end);
    }
  }

  /** Appends the serialized {@code value} to {@code output}. */
  public static void encode(Value value, WireWriter output) {
    switch (value.getKindCase()) {
      case TEXT -> output.addField(Value.TEXT_FIELD_NUMBER, value.getText().getBytes(UTF_8));
      case DECIMAL ->
          output.addField(Value.DECIMAL_FIELD_NUMBER, value.getDecimal().getBytes(UTF_8));
      default -> output.addContent(value);
    }
  }

  private static Value readKind(CanonicalInput input) {
    if (input.acceptDelimited(Value.DECIMAL_FIELD_NUMBER)) {
      return Value.newBuilder().setDecimal(input.getText(input.skipContent())).build();
    }
    if (input.acceptDelimited(Value.TEXT_FIELD_NUMBER)) {
      return Values.ofText(input.getText(input.skipContent()));
    }
    if (input.acceptVarint(Value.BOOLEAN_FIELD_NUMBER)) {
      return input.readBoolean() ? TRUE : FALSE;
    }
    return input.acceptDelimited(Value.REFERENCE_FIELD_NUMBER)
        ? Value.newBuilder().setReference(readReference(input)).build()
        : Values.ABSENT;
  }

  private static Reference readReference(CanonicalInput input) {
    int outerLimit = input.enterMessage();
    Reference reference =
        Reference.newBuilder()
            .setNode(input.getBytes(input.skipBytesField(Reference.NODE_FIELD_NUMBER)))
            .setPinned(input.readBooleanField(Reference.PINNED_FIELD_NUMBER))
            .setPinnedTimestamp(input.readFixed64Field(Reference.PINNED_TIMESTAMP_FIELD_NUMBER))
            .setIsCopy(input.readBooleanField(Reference.IS_COPY_FIELD_NUMBER))
            .setIsObserved(input.readBooleanField(Reference.IS_OBSERVED_FIELD_NUMBER))
            .build();
    input.exitMessage(outerLimit);
    return reference;
  }

  private static Value parse(byte[] bytes, int start, int end) {
    try {
      return Value.parser().parseFrom(bytes, start, end - start);
    } catch (InvalidProtocolBufferException e) {
      throw new NomadtreeException(ErrorCode.INTERNAL, "a stored Value is corrupt", e);
    }
  }
}
