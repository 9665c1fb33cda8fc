package io.nomadtree.core.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Parser;
import io.nomadtree.core.Limits;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Add;
import io.nomadtree.protocol.Ensure;
import io.nomadtree.protocol.Expect;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Reference;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Value;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads and checks operations in one pass over their canonical bytes. A failed check records a
 * defect, and the pass goes on. For one thread at a time.
 */
final class OperationReader {
  static final Parser<Operation> KNOWN_FIELDS_PARSER =
      DiscardUnknownFieldsParser.wrap(Operation.parser());

  /** The sum of any number of valid decimals is shorter, and a set can have observed such a sum. */
  private static final int MAX_OBSERVED_DECIMAL_LENGTH = 3 * Limits.MAX_DECIMAL_LENGTH;

  /** Up to this many field names of an insert are compared in pairs, and not through a hash set. */
  private static final int MAX_PAIRWISE_NAME_COUNT = 16;

  /** What {@link #checkValue} reports about a value. */
  private enum ValueType {
    ABSENT,
    SCALAR,
    LIVE_REFERENCE,
    PINNED_REFERENCE
  }

  private final CanonicalInput input;
  private final FieldNameCache fieldNames;
  private final long nonce;
  private final Predicate<NodeId> isInsertedEarlier;
  private final List<String> insertedNames = new ArrayList<>();
  private @Nullable FormatDefect defect;
  private int nestedFieldCount;
  private boolean hasGivenId;

  /**
   * Creates a reader for the transaction with {@code nonce}.
   *
   * @param isInsertedEarlier whether an operation before the current one inserts a node
   */
  OperationReader(
      CanonicalInput input,
      FieldNameCache fieldNames,
      long nonce,
      Predicate<NodeId> isInsertedEarlier) {
    this.input = input;
    this.fieldNames = fieldNames;
    this.nonce = nonce;
    this.isInsertedEarlier = isInsertedEarlier;
  }

  /** Returns the first defect of the last operation, or null. */
  @Nullable FormatDefect getDefect() {
    return defect;
  }

  /** Returns the count of inserted and fallback fields in all operations so far. */
  int getNestedFieldCount() {
    return nestedFieldCount;
  }

  /** Returns whether an insert so far has given the ID of its node. */
  boolean hasGivenId() {
    return hasGivenId;
  }

  /** Reads the rest of the open message, which is the operation with {@code index}. */
  DecodedOperation readOperation(int index) {
    defect = null;
    int start = input.getPosition();
    OperationKind kind = OperationKind.forNumber(input.peekFieldNumber());
    if (kind == null || kind.getNumber() == 0 || !input.acceptDelimited(kind.getNumber())) {
      return readOther(start);
    }
    // The flags follow the content, whose constructor needs them.
    int contentStart = input.getPosition();
    input.skipContent();
    boolean isReplayed = input.readBooleanField(Operation.IS_REPLAYED_FIELD_NUMBER);
    boolean isErased = input.readWideBooleanField(Operation.IS_ERASED_FIELD_NUMBER);
    input.requireEnd();
    int end = input.getPosition();
    input.setPosition(contentStart);
    int outerLimit = input.enterMessage();
    DecodedOperation operation =
        switch (kind) {
          case INSERT -> readInsert(index, isReplayed);
          case ENSURE -> readEnsure(isReplayed);
          case SET, REPOINT, MAX, MIN -> readSet(kind, isReplayed, isErased);
          case ADD -> readAdd(isReplayed, isErased);
          case EXPECT -> readExpect(isReplayed, isErased);
          default -> null;
        };
    if (operation == null) {
      input.skipToEnd();
    }
    input.exitMessage(outerLimit);
    input.setPosition(end);
    require(
        !isErased || operation instanceof DecodedOperation.FieldAccess,
        "is_erased needs an operation on a field");
    return operation != null ? operation : readOther(start);
  }

  private DecodedOperation readOther(int start) {
    input.readBooleanField(Operation.IS_REPLAYED_FIELD_NUMBER);
    input.readWideBooleanField(Operation.IS_ERASED_FIELD_NUMBER);
    input.requireEnd();
    Operation operation = input.parseMessage(KNOWN_FIELDS_PARSER, start);

    report(StructuralFormats.checkOperation(operation));
    return new DecodedOperation.Other(operation);
  }

  private DecodedOperation readInsert(int index, boolean isReplayed) {
    NodeId parent = readNode(Insert.PARENT_FIELD_NUMBER);
    String name = readNodeName(Insert.NAME_FIELD_NUMBER);
    InsertedFields fields = readInsertedFields();
    long placementKey =
        input.acceptFixed64(Insert.PLACEMENT_KEY_FIELD_NUMBER)
            ? input.readFixed64()
            : parent.placementKey();
    boolean hasId = input.peekFieldNumber() == Insert.ID_FIELD_NUMBER;
    hasGivenId |= hasId;
    NodeId node = hasId ? readNode(Insert.ID_FIELD_NUMBER) : new NodeId(placementKey, nonce, index);
    return new DecodedOperation.Insertion(node, parent, name, fields, isReplayed);
  }

  private InsertedFields readInsertedFields() {
    int start = input.getPosition();
    boolean hasLiveReference = false;
    boolean hasPinnedReference = false;
    insertedNames.clear();
    while (input.acceptDelimited(Insert.FIELDS_FIELD_NUMBER)) {
      int outerLimit = input.enterMessage();
      insertedNames.add(readFieldName(Field.NAME_FIELD_NUMBER));
      ValueType type =
          input.acceptDelimited(Field.VALUE_FIELD_NUMBER)
              ? checkValue(Limits.MAX_DECIMAL_LENGTH)
              : ValueType.ABSENT;
      input.exitMessage(outerLimit);
      require(type != ValueType.ABSENT, "insert lists a field without a value");
      hasLiveReference |= type == ValueType.LIVE_REFERENCE;
      hasPinnedReference |= type == ValueType.PINNED_REFERENCE;
    }
    int count = insertedNames.size();
    nestedFieldCount += count;
    checkLimit("field count", count, Limits.MAX_FIELDS_PER_INSERT);
    if (defect == null) {
      checkDistinctNames();
    }
    return count == 0
        ? InsertedFields.NONE
        : new InsertedFields(
            input.bytes, start, input.getPosition(), count, hasLiveReference, hasPinnedReference);
  }

  private void checkDistinctNames() {
    Set<String> seen = insertedNames.size() > MAX_PAIRWISE_NAME_COUNT ? new HashSet<>() : null;
    for (int i = 0; i < insertedNames.size(); i++) {
      String name = insertedNames.get(i);
      if (seen == null ? insertedNames.indexOf(name) < i : !seen.add(name)) {
        require(false, "insert lists field \"" + name + "\" twice");
        return;
      }
    }
  }

  private DecodedOperation readEnsure(boolean isReplayed) {
    NodeId parent = readNode(Ensure.PARENT_FIELD_NUMBER);
    String name = readNodeName(Ensure.NAME_FIELD_NUMBER);
    require(!name.isEmpty(), "ensure needs a name");
    return new DecodedOperation.Ensuring(NodeId.ofEnsured(parent, name), parent, name, isReplayed);
  }

  private DecodedOperation.FieldAccess readSet(
      OperationKind kind, boolean isReplayed, boolean isErased) {
    NodeId node = readNode(SetField.NODE_FIELD_NUMBER);
    String field = readFieldName(SetField.FIELD_FIELD_NUMBER);
    Value value =
        Objects.requireNonNullElse(
            readValue(SetField.VALUE_FIELD_NUMBER, Limits.MAX_DECIMAL_LENGTH), Values.ABSENT);
    Value observed = readValue(SetField.OBSERVED_FIELD_NUMBER, MAX_OBSERVED_DECIMAL_LENGTH);
    ByteString observedHash =
        observed == null && input.acceptDelimited(SetField.OBSERVED_HASH_FIELD_NUMBER)
            ? input.getBytes(input.skipContent())
            : ByteString.EMPTY;
    if (kind == OperationKind.REPOINT) {
      require(value.hasReference(), "repoint needs a reference");
    } else if (kind != OperationKind.SET) {
      require(value.hasDecimal() || value.hasText(), "max and min need a number or a string");
    }
    return new DecodedOperation.FieldAccess(
        kind,
        node,
        field,
        value,
        observed,
        observedHash,
        null,
        null,
        List.of(),
        null,
        0,
        isReplayed,
        isErased);
  }

  private DecodedOperation readAdd(boolean isReplayed, boolean isErased) {
    NodeId node = readNode(Add.NODE_FIELD_NUMBER);
    String field = readFieldName(Add.FIELD_FIELD_NUMBER);
    Value delta = readDecimal(Add.DELTA_FIELD_NUMBER);
    Value min = readBound(Add.MIN_FIELD_NUMBER);
    Value max = readBound(Add.MAX_FIELD_NUMBER);
    require(
        min != null || max != null || input.peekFieldNumber() != Add.OTHERWISE_FIELD_NUMBER,
        "otherwise on add needs min or max");
    return new DecodedOperation.FieldAccess(
        OperationKind.ADD,
        node,
        field,
        delta,
        null,
        ByteString.EMPTY,
        min,
        max,
        readOtherwise(Add.OTHERWISE_FIELD_NUMBER),
        readPrediction(Add.PREDICTS_FALLBACK_FIELD_NUMBER),
        /* validFrom= */ 0,
        isReplayed,
        isErased);
  }

  private DecodedOperation readExpect(boolean isReplayed, boolean isErased) {
    NodeId node = readNode(Expect.NODE_FIELD_NUMBER);
    String field = readFieldName(Expect.FIELD_FIELD_NUMBER);
    Value expected = readValue(Expect.EQUALS_FIELD_NUMBER, Limits.MAX_DECIMAL_LENGTH);
    Value min = readValue(Expect.MIN_FIELD_NUMBER, Limits.MAX_DECIMAL_LENGTH);
    Value max = readValue(Expect.MAX_FIELD_NUMBER, Limits.MAX_DECIMAL_LENGTH);
    Value lower = min != null ? min : max;
    require((expected == null) != (lower == null), "expect needs either equals, or min or max");
    require(
        lower == null || Values.areComparable(lower, max != null ? max : lower),
        "min and max must be numbers, or strings");
    return new DecodedOperation.FieldAccess(
        OperationKind.EXPECT,
        node,
        field,
        Values.ABSENT,
        expected,
        ByteString.EMPTY,
        min,
        max,
        readOtherwise(Expect.OTHERWISE_FIELD_NUMBER),
        readPrediction(Expect.PREDICTS_FALLBACK_FIELD_NUMBER),
        input.readFixed64Field(Expect.VALID_FROM_FIELD_NUMBER),
        isReplayed,
        isErased);
  }

  private List<DecodedOperation.FieldAccess> readOtherwise(int fieldNumber) {
    if (input.peekFieldNumber() != fieldNumber) {
      return List.of();
    }
    List<DecodedOperation.FieldAccess> sets = new ArrayList<>(1);
    while (input.acceptDelimited(fieldNumber)) {
      int outerLimit = input.enterMessage();
      DecodedOperation.FieldAccess set =
          readSet(OperationKind.SET, /* isReplayed= */ false, /* isErased= */ false);
      input.exitMessage(outerLimit);
      require(
          defect != null || isInsertedEarlier.test(set.node()),
          TransactionFormat.FOREIGN_FALLBACK_MESSAGE);
      require(!Values.isLiveReference(set.operand()), "otherwise cannot set a live reference");
      sets.add(set);
    }
    nestedFieldCount += sets.size();
    return sets;
  }

  private @Nullable Boolean readPrediction(int fieldNumber) {
    return input.acceptVarint(fieldNumber) ? input.readBoolean() : null;
  }

  /** Returns the root in place of an ID with the wrong size. */
  private NodeId readNode(int fieldNumber) {
    int start = input.skipBytesField(fieldNumber);
    return report(NodeId.checkSize(input.getPosition() - start))
        ? NodeId.ROOT
        : NodeId.read(input.bytes, start);
  }

  private String readNodeName(int fieldNumber) {
    String name = input.readTextField(fieldNumber);
    report(name.isEmpty() ? null : TextFormats.checkNodeName(name));
    return name;
  }

  private String readFieldName(int fieldNumber) {
    int start = input.skipBytesField(fieldNumber);
    String name = fieldNames.find(input.bytes, start, input.getPosition());
    if (name == null) {
      input.requireUtf8(start);
      name = input.getText(start);
      if (!report(TextFormats.checkFieldName(name))) {
        fieldNames.add(input.bytes, start, input.getPosition(), name);
      }
    }
    return name;
  }

  private @Nullable Value readBound(int fieldNumber) {
    return input.peekFieldNumber() == fieldNumber ? readDecimal(fieldNumber) : null;
  }

  private Value readDecimal(int fieldNumber) {
    int start = input.skipBytesField(fieldNumber);
    checkDecimal(start, Limits.MAX_DECIMAL_LENGTH);
    return Value.newBuilder().setDecimal(input.getText(start)).build();
  }

  /** Returns null if the field is unset. */
  private @Nullable Value readValue(int fieldNumber, int maxDecimalLength) {
    if (!input.acceptDelimited(fieldNumber)) {
      return null;
    }
    int lengthStart = input.getPosition();
    checkValue(maxDecimalLength);
    input.setPosition(lengthStart);
    int start = input.skipContent();
    return EncodedValues.decode(input.bytes, start, input.getPosition());
  }

  /** Checks and skips the value after an accepted tag. */
  private ValueType checkValue(int maxDecimalLength) {
    int outerLimit = input.enterMessage();
    ValueType type = ValueType.SCALAR;
    if (input.acceptDelimited(Value.DECIMAL_FIELD_NUMBER)) {
      checkDecimal(input.skipContent(), maxDecimalLength);
    } else if (input.acceptDelimited(Value.TEXT_FIELD_NUMBER)) {
      int start = input.skipContent();
      input.requireUtf8(start);
      checkLimit("text value size in bytes", input.getPosition() - start, Limits.MAX_TEXT_BYTES);
    } else if (input.acceptDelimited(Value.REFERENCE_FIELD_NUMBER)) {
      type = checkReference();
    } else if (input.acceptVarint(Value.BOOLEAN_FIELD_NUMBER)) {
      input.readBoolean();
    } else {
      type = ValueType.ABSENT;
    }
    input.exitMessage(outerLimit);
    return type;
  }

  private ValueType checkReference() {
    int outerLimit = input.enterMessage();
    int start = input.skipBytesField(Reference.NODE_FIELD_NUMBER);
    report(NodeId.checkSize(input.getPosition() - start));
    boolean isPinned = input.readBooleanField(Reference.PINNED_FIELD_NUMBER);
    input.readFixed64Field(Reference.PINNED_TIMESTAMP_FIELD_NUMBER);
    input.readBooleanField(Reference.IS_COPY_FIELD_NUMBER);
    input.readBooleanField(Reference.IS_OBSERVED_FIELD_NUMBER);
    input.exitMessage(outerLimit);
    return isPinned ? ValueType.PINNED_REFERENCE : ValueType.LIVE_REFERENCE;
  }

  private void checkDecimal(int start, int maxLength) {
    if (report(TextFormats.checkDecimal(input.bytes, start, input.getPosition(), maxLength))) {
      input.requireUtf8(start);
    }
  }

  private void checkLimit(String description, int actual, int limit) {
    if (actual > limit) {
      report(FormatDefect.ofExceededLimit(description, actual, limit));
    }
  }

  private void require(boolean condition, String message) {
    if (!condition) {
      report(FormatDefect.ofMalformed(message));
    }
  }

  /** Records the result of a check, and returns whether it is a defect. */
  private boolean report(@Nullable FormatDefect result) {
    if (result != null && defect == null) {
      defect = result;
    }
    return result != null;
  }
}
