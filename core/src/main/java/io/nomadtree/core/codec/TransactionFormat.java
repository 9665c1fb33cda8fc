package io.nomadtree.core.codec;

import com.google.protobuf.ByteString;
import io.nomadtree.core.FieldRules;
import io.nomadtree.core.Limits;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Resolve;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The checks on a transaction that need no state. The public methods are for a program that builds
 * a transaction, and throw {@link NomadtreeException} with {@code MALFORMED} or {@code
 * LIMIT_EXCEEDED}. The server gets the same checks from {@link TransactionReader}.
 */
public final class TransactionFormat {
  static final String FOREIGN_FALLBACK_MESSAGE =
      "otherwise can only set fields of nodes that its transaction inserted earlier";

  /**
   * The totals of a transaction.
   *
   * @param nestedFieldCount the fields of all inserts and fallbacks
   * @param hasGivenId whether an insert gives the ID of its node
   */
  record Contents(int byteCount, int operationCount, int nestedFieldCount, boolean hasGivenId) {}

  private TransactionFormat() {}

  /** Checks the size and metadata of {@code transaction}, but not its operations. */
  public static void checkEnvelope(Transaction transaction) {
    int nestedFieldCount = 0;
    boolean hasGivenId = false;
    for (Operation operation : transaction.getOperationsList()) {
      hasGivenId |= !operation.getInsert().getId().isEmpty();
      nestedFieldCount +=
          operation.getInsert().getFieldsCount()
              + operation.getAdd().getOtherwiseCount()
              + operation.getExpect().getOtherwiseCount();
    }
    int operationCount = transaction.getOperationsCount();
    throwIfPresent(
        checkEnvelope(
            transaction,
            new Contents(
                transaction.getSerializedSize(), operationCount, nestedFieldCount, hasGivenId)));
    throwIfPresent(transaction.hasFirstAttempt() ? checkRetry(transaction) : null);
  }

  /** Returns null if it passes. It does not read the operations of {@code envelope}. */
  static @Nullable FormatDefect checkEnvelope(Transaction envelope, Contents contents) {
    // The copies of a revert count only toward the transaction's size.
    int metadataBytes =
        envelope.getMetadata().getSerializedSize() - envelope.getMetadata().getNodeCopies().size();
    boolean isRetry = envelope.hasFirstAttempt();
    int maxOperationCount =
        isRetry ? Limits.MAX_OPERATIONS_PER_RETRY : Limits.MAX_OPERATIONS_PER_TRANSACTION;
    int maxByteCount = isRetry ? Limits.MAX_RETRY_BYTES : Limits.MAX_TRANSACTION_BYTES;
    if (contents.operationCount == 0) {
      return FormatDefect.ofMalformed("transaction has no operations");
    } else if (envelope.getBase() < 0) {
      return FormatDefect.ofMalformed("base is not a timestamp");
    } else if (contents.operationCount > maxOperationCount) {
      return FormatDefect.ofExceededLimit(
          "operation count", contents.operationCount, maxOperationCount);
    } else if (contents.byteCount > maxByteCount) {
      return FormatDefect.ofExceededLimit(
          "transaction size in bytes", contents.byteCount, maxByteCount);
    } else if (metadataBytes > Limits.MAX_METADATA_BYTES) {
      return FormatDefect.ofExceededLimit(
          "metadata size in bytes", metadataBytes, Limits.MAX_METADATA_BYTES);
    } else if (contents.nestedFieldCount > Limits.MAX_NESTED_FIELDS_PER_TRANSACTION) {
      return FormatDefect.ofExceededLimit(
          "count of inserted and fallback fields",
          contents.nestedFieldCount,
          Limits.MAX_NESTED_FIELDS_PER_TRANSACTION);
    }
    return contents.hasGivenId && !isRetry
        ? FormatDefect.ofMalformed("only a retry can give the ID of an inserted node")
        : null;
  }

  /** At most one attempt commits, so IDs that are distinct within it stay unique. */
  static @Nullable FormatDefect checkRetry(Transaction retry) {
    Resolve resolve = retry.getOperations(0).getResolve();
    if (!resolve.getTransaction().equals(retry.getFirstAttempt()) || resolve.getDismissed()) {
      return FormatDefect.ofMalformed("a retry must begin with a resolve of its first attempt");
    }
    Set<ByteString> insertedIds = new HashSet<>();
    for (Operation operation : retry.getOperationsList()) {
      if (operation.hasInsert()) {
        ByteString id = operation.getInsert().getId();
        if (id.size() != NodeId.BYTE_COUNT) {
          return NodeId.checkSize(id.size());
        }
        NodeId node = NodeId.of(id);
        if (node.group() != retry.getFirstAttempt().getNonce()
            || node.ordinal() < 0
            || !insertedIds.add(id)) {
          return FormatDefect.ofMalformed(
              "each insert of a retry needs an ID of its own with the nonce of the first attempt");
        }
      }
      FieldRules.FieldOperation field = FieldRules.getFieldOperation(operation);
      for (SetField set : field == null ? List.<SetField>of() : field.otherwise()) {
        if (!insertedIds.contains(set.getNode())) {
          return FormatDefect.ofMalformed(FOREIGN_FALLBACK_MESSAGE);
        }
      }
    }
    return null;
  }

  /** Checks {@code operations.get(index)}. Later operations need not exist yet. */
  public static void checkOperation(TransactionId id, List<Operation> operations, int index) {
    Operation operation = operations.get(index);
    Surrogates.checkOperation(operation);
    Predicate<NodeId> isInsertedEarlier = node -> isInsertedBefore(node, id, operations, index);
    try {
      checkEncodedOperation(operation, isInsertedEarlier);
    } catch (CanonicalInput.NotCanonicalException e) {
      // Protobuf writes the known fields in the canonical encoding.
      throw FormatDefect.ofUnknownField("operation").toException();
    }
  }

  private static void checkEncodedOperation(
      Operation operation, Predicate<NodeId> isInsertedEarlier) {
    byte[] bytes = operation.toByteArray();
    OperationReader reader =
        new OperationReader(
            new CanonicalInput(bytes, 0, bytes.length),
            new FieldNameCache(1),
            /* nonce= */ 0,
            isInsertedEarlier);
    reader.readOperation(0);
    throwIfPresent(reader.getDefect());
  }

  private static boolean isInsertedBefore(
      NodeId node, TransactionId id, List<Operation> operations, int index) {
    int ordinal = node.ordinal();
    if (ordinal >= 0
        && ordinal < index
        && operations.get(ordinal).hasInsert()
        && node.equals(NodeId.ofInserted(id, ordinal, operations.get(ordinal).getInsert()))) {
      return true;
    }
    // In a retry, the ordinal is not the index.
    ByteString nodeBytes = node.toBytes();
    for (int i = index - 1; i >= 0; i--) {
      if (operations.get(i).getInsert().getId().equals(nodeBytes)) {
        return true;
      }
    }
    return false;
  }

  /** Checks a node name. The empty name stands for an unnamed node. */
  public static void checkNodeName(String name) {
    throwIfPresent(TextFormats.checkNodeName(name));
    Surrogates.checkText("node name", name);
  }

  public static void checkFieldName(String name) {
    throwIfPresent(TextFormats.checkFieldName(name));
    Surrogates.checkText("field name", name);
  }

  private static void throwIfPresent(@Nullable FormatDefect defect) {
    if (defect != null) {
      throw defect.toException();
    }
  }
}
