package io.nomadtree.core;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Add;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Expect;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Resolve;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Value;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The checks on a transaction that need no state. Each throws {@link NomadtreeException} with
 * {@code MALFORMED} or {@code LIMIT_EXCEEDED}.
 */
public final class TransactionFormat {
  private static final String FOREIGN_FALLBACK_MESSAGE =
      "otherwise can only set fields of nodes that its transaction inserted earlier";

  private TransactionFormat() {}

  /** Checks the size and metadata of {@code transaction}, but not its operations. */
  public static void checkEnvelope(Transaction transaction) {
    checkEnvelope(transaction, transaction.getSerializedSize());
  }

  /** As {@link #checkEnvelope(Transaction)}, for a caller that knows the serialized size. */
  public static void checkEnvelope(Transaction transaction, int byteCount) {
    require(transaction.getOperationsCount() > 0, "transaction has no operations");
    require(transaction.getBase() >= 0, "base is not a timestamp");
    checkLimit(
        "operation count", transaction.getOperationsCount(), Limits.MAX_OPERATIONS_PER_TRANSACTION);
    checkLimit("transaction size in bytes", byteCount, Limits.MAX_TRANSACTION_BYTES);
    checkLimit(
        "metadata size in bytes",
        transaction.getMetadata().getSerializedSize(),
        Limits.MAX_METADATA_BYTES);
    int nestedFieldCount = 0;
    boolean hasInsertedId = false;
    for (int i = 0; i < transaction.getOperationsCount(); i++) {
      Operation operation = transaction.getOperations(i);
      hasInsertedId |= !operation.getInsert().getId().isEmpty();
      nestedFieldCount +=
          operation.getInsert().getFieldsCount()
              + operation.getAdd().getOtherwiseCount()
              + operation.getExpect().getOtherwiseCount();
    }
    checkLimit(
        "count of inserted and fallback fields",
        nestedFieldCount,
        Limits.MAX_NESTED_FIELDS_PER_TRANSACTION);
    if (transaction.hasFirstAttempt()) {
      checkRetry(transaction);
    } else {
      require(!hasInsertedId, "only a retry can give the ID of an inserted node");
    }
  }

  /** At most one attempt commits, so IDs that are distinct within it stay unique. */
  private static void checkRetry(Transaction retry) {
    Resolve resolve = retry.getOperations(0).getResolve();
    require(
        resolve.getTransaction().equals(retry.getFirstAttempt()) && !resolve.getDismissed(),
        "a retry must begin with a resolve of its first attempt");
    Set<ByteString> insertedIds = new HashSet<>();
    for (Operation operation : retry.getOperationsList()) {
      if (operation.hasInsert()) {
        NodeId node = NodeId.of(operation.getInsert().getId());
        require(
            node.group() == retry.getFirstAttempt().getNonce()
                && node.ordinal() >= 0
                && insertedIds.add(operation.getInsert().getId()),
            "each insert of a retry needs an ID of its own with the nonce of the first attempt");
      }
      FieldRules.FieldOperation field = FieldRules.getFieldOperation(operation);
      for (SetField set : field == null ? List.<SetField>of() : field.otherwise()) {
        require(insertedIds.contains(set.getNode()), FOREIGN_FALLBACK_MESSAGE);
      }
    }
  }

  /** Checks {@code operations.get(index)}. Later operations need not exist yet. */
  public static void checkOperation(TransactionId id, List<Operation> operations, int index) {
    Operation operation = operations.get(index);
    switch (operation.getKindCase()) {
      case INSERT -> checkInsert(operation.getInsert());
      case ENSURE -> {
        NodeId.checkEncoding(operation.getEnsure().getParent());
        require(!operation.getEnsure().getName().isEmpty(), "ensure needs a name");
        checkNodeName(operation.getEnsure().getName());
      }
      case SET -> checkSetField(operation.getSet());
      case REPOINT -> {
        checkSetField(operation.getRepoint());
        require(operation.getRepoint().getValue().hasReference(), "repoint needs a reference");
      }
      case MOVE -> {
        checkRelocatable(operation.getMove().getNode(), "moved");
        NodeId.checkEncoding(operation.getMove().getParent());
        require(
            !operation.getMove().getNode().equals(operation.getMove().getParent()),
            "a node cannot be moved under itself");
      }
      case RENAME -> {
        checkRelocatable(operation.getRename().getNode(), "renamed");
        checkNodeName(operation.getRename().getName());
      }
      case ADD -> {
        checkAdd(operation.getAdd());
        checkOtherwise(operation.getAdd().getOtherwiseList(), id, operations, index);
      }
      case MAX -> checkExtremum(operation.getMax());
      case MIN -> checkExtremum(operation.getMin());
      case DELETE ->
          require(
              !NodeId.of(operation.getDelete().getNode()).isRoot(), "the root cannot be deleted");
      case EXPECT -> {
        checkExpect(operation.getExpect());
        checkOtherwise(operation.getExpect().getOtherwiseList(), id, operations, index);
      }
      case EXPECT_CHILDREN -> NodeId.checkEncoding(operation.getExpectChildren().getNode());
      case MERGE -> {
        NodeId node = NodeId.of(operation.getMerge().getNode());
        require(!node.isRoot(), "the root cannot be merged");
        require(
            !(node.isEnsured() && operation.getMerge().getWithChildren()),
            "a node that ensure created cannot be merged with its children; merge its parent");
        require(
            !node.equals(NodeId.of(operation.getMerge().getInto())),
            "a node cannot be merged into itself");
      }
      case RESOLVE ->
          require(
              operation.getResolve().getTransaction().getNonce() != 0,
              "resolve needs a transaction ID");
      case KIND_NOT_SET -> require(false, "operation has no kind that this version supports");
    }
  }

  /** Checks a node name. The empty name stands for an unnamed node. */
  public static void checkNodeName(String name) {
    checkName("node name", name);
    if (name.indexOf('/') >= 0) {
      throw createMalformed("node name \"" + name + "\" contains a slash");
    }
  }

  private static void checkName(String description, String name) {
    checkText(description, name, Limits.MAX_NAME_BYTES);
    if (name.indexOf('\0') >= 0) {
      throw createMalformed(description + " contains U+0000");
    }
  }

  /** Rejects an unpaired surrogate, which UTF-8 encoding would replace with a question mark. */
  private static void checkText(String description, String text, int maxBytes) {
    if (text.length() > maxBytes / 3) {
      checkLimit(
          description + " size in bytes", text.getBytes(StandardCharsets.UTF_8).length, maxBytes);
    }
    for (int i = 0; i < text.length(); ) {
      int codePoint = text.codePointAt(i);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        throw createMalformed(description + " has an unpaired surrogate at index " + i);
      }
      i += Character.charCount(codePoint);
    }
  }

  private static void checkInsert(Insert insert) {
    NodeId.checkEncoding(insert.getParent());
    checkNodeName(insert.getName());
    checkLimit("field count", insert.getFieldsCount(), Limits.MAX_FIELDS_PER_INSERT);
    // A bit for each hash of a name. Only if one repeats do the names have to be compared.
    long nameHashBits = 0;
    for (int i = 0; i < insert.getFieldsCount(); i++) {
      Field field = insert.getFields(i);
      checkFieldName(field.getName());
      checkValue(field.getValue());
      require(!Values.isAbsent(field.getValue()), "insert lists a field without a value");
      nameHashBits |= 1L << field.getName().hashCode();
    }
    if (Long.bitCount(nameHashBits) < insert.getFieldsCount()) {
      checkDistinctNames(insert.getFieldsList());
    }
  }

  private static void checkDistinctNames(List<Field> fields) {
    Set<String> names = new HashSet<>();
    for (Field field : fields) {
      if (!names.add(field.getName())) {
        throw createMalformed("insert lists field \"" + field.getName() + "\" twice");
      }
    }
  }

  private static void checkRelocatable(ByteString nodeBytes, String participle) {
    NodeId node = NodeId.of(nodeBytes);
    require(!node.isRoot(), "the root cannot be " + participle);
    require(!node.isEnsured(), "a node that ensure created cannot be " + participle);
  }

  private static void checkAdd(Add add) {
    NodeId.checkEncoding(add.getNode());
    checkFieldName(add.getField());
    checkDecimal(add.getDelta());
    if (!add.getMin().isEmpty()) {
      checkDecimal(add.getMin());
    }
    if (!add.getMax().isEmpty()) {
      checkDecimal(add.getMax());
    }

    require(
        add.getOtherwiseCount() == 0 || !add.getMin().isEmpty() || !add.getMax().isEmpty(),
        "otherwise on add needs min or max");
  }

  private static void checkExtremum(SetField set) {
    checkSetField(set);
    require(
        set.getValue().hasDecimal() || set.getValue().hasText(),
        "max and min need a number or a string");
  }

  private static void checkExpect(Expect expect) {
    NodeId.checkEncoding(expect.getNode());
    checkFieldName(expect.getField());
    require(
        expect.hasEquals() != (expect.hasMin() || expect.hasMax()),
        "expect needs either equals, or min or max");
    checkValue(expect.getEquals());
    checkValue(expect.getMin());
    checkValue(expect.getMax());
    if (!expect.hasEquals()) {
      Value lower = expect.hasMin() ? expect.getMin() : expect.getMax();
      Value upper = expect.hasMax() ? expect.getMax() : lower;
      require(Values.areComparable(lower, upper), "min and max must be numbers, or strings");
    }
  }

  private static void checkOtherwise(
      List<SetField> otherwise, TransactionId id, List<Operation> operations, int index) {
    for (int i = 0; i < otherwise.size(); i++) {
      SetField set = otherwise.get(i);
      checkSetField(set);
      require(isInsertedBefore(set.getNode(), id, operations, index), FOREIGN_FALLBACK_MESSAGE);
      require(!Values.isLiveReference(set.getValue()), "otherwise cannot set a live reference");
    }
  }

  private static boolean isInsertedBefore(
      ByteString nodeBytes, TransactionId id, List<Operation> operations, int index) {
    NodeId node = NodeId.of(nodeBytes);
    int ordinal = node.ordinal();
    if (ordinal >= 0
        && ordinal < index
        && operations.get(ordinal).hasInsert()
        && node.equals(NodeId.ofInserted(id, ordinal, operations.get(ordinal).getInsert()))) {
      return true;
    }
    // In a retry, the ordinal is not the index.
    for (int i = index - 1; i >= 0; i--) {
      if (operations.get(i).getInsert().getId().equals(nodeBytes)) {
        return true;
      }
    }
    return false;
  }

  private static void checkSetField(SetField set) {
    NodeId.checkEncoding(set.getNode());
    checkFieldName(set.getField());
    checkValue(set.getValue());
  }

  private static void checkFieldName(String name) {
    require(!name.isEmpty(), "field name is empty");
    checkName("field name", name);
  }

  private static void checkValue(Value value) {
    switch (value.getKindCase()) {
      case TEXT -> checkText("text value", value.getText(), Limits.MAX_TEXT_BYTES);
      case DECIMAL -> checkDecimal(value.getDecimal());
      case REFERENCE -> NodeId.checkEncoding(value.getReference().getNode());
      case BOOLEAN, KIND_NOT_SET -> {}
    }
  }

  private static void checkDecimal(String decimal) {
    checkLimit("decimal length", decimal.length(), Limits.MAX_DECIMAL_LENGTH);
    int digitCount = 0;
    boolean hasPoint = false;
    for (int i = decimal.startsWith("-") ? 1 : 0; i < decimal.length(); i++) {
      char character = decimal.charAt(i);
      if (character >= '0' && character <= '9') {
        digitCount++;
        continue;
      }
      boolean isFirstPoint = character == '.' && !hasPoint && digitCount > 0;
      digitCount = 0;
      hasPoint = true;
      if (!isFirstPoint) {
        break;
      }
    }
    if (digitCount == 0) {
      throw createMalformed("\"" + decimal + "\" is not a decimal in plain notation");
    }
  }

  private static void checkLimit(String description, int actual, int limit) {
    if (actual > limit) {
      throw new NomadtreeException(
          ErrorCode.LIMIT_EXCEEDED, description + " is " + actual + "; the limit is " + limit);
    }
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw createMalformed(message);
    }
  }

  private static NomadtreeException createMalformed(String message) {
    return new NomadtreeException(ErrorCode.MALFORMED, message);
  }
}
