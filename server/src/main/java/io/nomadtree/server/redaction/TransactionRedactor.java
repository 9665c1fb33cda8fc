package io.nomadtree.server.redaction;

import com.google.protobuf.ByteString;
import io.nomadtree.core.ErasedOperations;
import io.nomadtree.core.FieldRules;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Operations;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.Rename;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Removes erased values from one transaction, by the table in docs/office/erasure.md. The result is
 * well-formed if the transaction was, and keeps its operation indexes and node IDs. For one use.
 */
public final class TransactionRedactor {
  private final Redaction redaction;
  private final Transaction transaction;
  private final Verdict verdict;

  private final Set<NodeId> descendants = new HashSet<>();
  private final Map<NodeId, NodeId> retryTargets;

  private boolean erasesDescendants;

  /** {@code verdict} is the default instance if the transaction has none. */
  public TransactionRedactor(Redaction redaction, Transaction transaction, Verdict verdict) {
    this(redaction, transaction, verdict, Set.of(), Map.of());
  }

  /**
   * {@code knownDescendants} are the {@link #getDescendants} of the failed work that it builds on.
   * {@code retryTargets} has the nodes that the last retry of this work uses in place of its own.
   */
  public TransactionRedactor(
      Redaction redaction,
      Transaction transaction,
      Verdict verdict,
      Set<NodeId> knownDescendants,
      Map<NodeId, NodeId> retryTargets) {
    this.retryTargets = retryTargets;
    this.redaction = redaction;
    this.transaction = transaction;
    this.verdict = verdict;
    if (redaction.isWhole() && isFailure(verdict)) {
      descendants.addAll(knownDescendants);
      collectDescendants();
    }
  }

  /** Returns the nodes that failed work was to create below the erased ones. */
  public Set<NodeId> getDescendants() {
    return descendants;
  }

  public static boolean isFailure(Verdict verdict) {
    return verdict.getStatus() == VerdictStatus.REFUSED
        || verdict.getStatus() == VerdictStatus.INVALID;
  }

  /** Returns whether it has failed, and has values of new nodes below the erased ones. */
  public boolean hasDescendantValues() {
    return !descendants.isEmpty() && !redact(true).equals(redact(false));
  }

  /**
   * Returns the transaction without erased values.
   *
   * @param isResolved whether nobody can retry the work, so that the nodes which it failed to
   *     create below the erased ones are erased too
   */
  public Transaction redact(boolean isResolved) {
    erasesDescendants = isResolved;
    Transaction.Builder result = transaction.toBuilder();
    boolean insertsErasedNode = false;
    for (int index = 0; index < transaction.getOperationsCount(); index++) {
      Operation operation = transaction.getOperations(index);
      result.setOperations(index, redactOperation(index, operation));
      NodeId inserted = operation.hasInsert() ? findCreatedNode(index, operation) : null;
      insertsErasedNode |= inserted != null && erasesNode(inserted);
    }
    if (insertsErasedNode && !transaction.getMetadata().getBusinessKey().isEmpty()) {
      result.getMetadataBuilder().clearBusinessKey();
    }
    return result.build().equals(transaction) ? transaction : markRedacted(result);
  }

  /** For a pruned commit that has inserted an erased node, and for the dismissal of such work. */
  public static Transaction removeBusinessKey(Transaction transaction) {
    if (transaction.getMetadata().getBusinessKey().isEmpty()) {
      return transaction;
    }
    return markRedacted(
        transaction.toBuilder()
            .setMetadata(transaction.getMetadata().toBuilder().clearBusinessKey()));
  }

  /** Returns the verdict of a redacted transaction, without what can quote a value or a name. */
  public static Verdict redactVerdict(Verdict verdict) {
    Verdict.Builder result = verdict.toBuilder().clearFoundValue();
    if (verdict.hasError()) {
      result.getErrorBuilder().setMessage("an erasure has removed the message");
    }
    return result.build();
  }

  /** Returns whether the verdict's own failure can quote an erased value or name. */
  public boolean canVerdictQuoteErasedData() {
    int index = verdict.getOperationIndex();
    return namesErasedValue(index) || (verdict.hasError() && namesErasedNode(index));
  }

  /** An error can have the name or the path of any node that its operation acts on. */
  private boolean namesErasedNode(int index) {
    if (!redaction.isWhole() || index < 0 || index >= transaction.getOperationsCount()) {
      return false;
    }
    Operation operation = transaction.getOperations(index);
    return Stream.of(
            getParent(operation),
            operation.getMove().getNode(),
            operation.getMove().getParent(),
            operation.getMerge().getNode(),
            operation.getMerge().getInto(),
            operation.getDelete().getNode(),
            operation.getExpectChildren().getNode())
        .map(TransactionRedactor::toNode)
        .anyMatch(node -> node != null && isMember(node));
  }

  /** Returns whether an operation names an erased value, even one that it does not hold. */
  private boolean namesErasedValue(int index) {
    if (index < 0 || index >= transaction.getOperationsCount()) {
      return false;
    }
    Operation operation = transaction.getOperations(index);
    FieldRules.FieldOperation access = FieldRules.getFieldOperation(operation);
    NodeId renamed = toNode(operation.getRename().getNode());
    return access != null
        ? erasesField(index, access.node(), access.field())
        : renamed != null && erasesName(renamed);
  }

  private static Transaction markRedacted(Transaction.Builder transaction) {
    transaction.getMetadataBuilder().setIsRedacted(true);
    return transaction.build();
  }

  private void collectDescendants() {
    for (int index = 0; index < transaction.getOperationsCount(); index++) {
      Operation operation = transaction.getOperations(index);
      NodeId parent = toNode(getParent(operation));
      NodeId created = findCreatedNode(index, operation);
      if (parent != null && created != null && (isMember(parent) || descendants.contains(parent))) {
        descendants.add(created);
      }
    }
  }

  private Operation redactOperation(int index, Operation operation) {
    Operation.Builder result = operation.toBuilder();
    if (operation.hasInsert()) {
      NodeId node = findCreatedNode(index, operation);
      return node == null
          ? operation
          : result.setInsert(redactInsert(node, operation.getInsert())).build();
    }
    if (operation.hasAdd()) {
      result.getAddBuilder().getOtherwiseBuilderList().forEach(this::redactFallback);
    } else if (operation.hasExpect()) {
      result.getExpectBuilder().getOtherwiseBuilderList().forEach(this::redactFallback);
    }
    if (!namesErasedValue(index)) {
      return result.build();
    }
    if (operation.hasRename()) {
      redactRename(result.getRenameBuilder());
    }
    return ErasedOperations.erase(result.build());
  }

  private Insert redactInsert(NodeId node, Insert insert) {
    Insert.Builder result = insert.toBuilder().clearFields();
    insert.getFieldsList().stream()
        .filter(field -> !erasesField(node, field.getName()))
        .forEach(result::addFields);
    if (erasesName(node)) {
      result.setName(Redaction.getErasedName(node, insert.getName()));
    }
    return result.build();
  }

  private void redactFallback(SetField.Builder set) {
    NodeId node = toNode(set.getNode());
    if (node != null && erasesField(node, set.getField()) && !Values.isAbsent(set.getValue())) {
      set.setValue(Values.ABSENT);
    }
  }

  private static void redactRename(Rename.Builder rename) {
    NodeId node = NodeId.of(rename.getNode());
    rename.setName(Redaction.getErasedName(node, rename.getName()));
    if (rename.hasObservedName()) {
      rename.setObservedName(Redaction.getErasedName(node, rename.getObservedName()));
    }
  }

  /**
   * A merge can have forwarded the operation to an erased node. That counts up to {@code through},
   * like its write in the tree. A later one names a member, or a duplicate that was no member.
   */
  private boolean erasesField(int index, ByteString encodedNode, String field) {
    List<ByteString> allTargets =
        verdict.getRedirectsList().stream()
            .filter(
                redirect ->
                    redirect.getOperationIndex() == index && redirect.getFrom().equals(encodedNode))
            .map(Redirect::getTo)
            .toList();
    List<ByteString> targets =
        verdict.getTimestamp() <= redaction.getThrough() ? allTargets : List.of();
    // The amount is part of the target's value, so the feed must report it while that stays.
    boolean belongsToTarget =
        redaction.isForwardedOut(encodedNode)
            ? isUndecidedAddition(index) || (isAppliedAddition(index) && !allTargets.isEmpty())
            : isAppliedAddition(index) && !targets.isEmpty();
    return Stream.concat(
            belongsToTarget ? Stream.empty() : Stream.of(encodedNode), targets.stream())
        .map(TransactionRedactor::toNode)
        .anyMatch(node -> node != null && erasesField(node, field));
  }

  private boolean isUndecidedAddition(int index) {
    return verdict.equals(Verdict.getDefaultInstance())
        && transaction.getOperations(index).hasAdd();
  }

  private boolean isAppliedAddition(int index) {
    return verdict.getStatus() == VerdictStatus.COMMITTED
        && transaction.getOperations(index).hasAdd()
        && !verdict.getFallbackIndexesList().contains(index);
  }

  private boolean erasesField(NodeId node, String field) {
    return (redaction.hasField(field) && isMember(node)) || erasesNode(node);
  }

  private boolean erasesName(NodeId node) {
    return !redaction.keepsName(node) && erasesNode(node);
  }

  private boolean erasesNode(NodeId node) {
    return (redaction.isWhole() && isMember(node))
        || (erasesDescendants && descendants.contains(node));
  }

  private boolean isMember(NodeId node) {
    NodeId target = retryTargets.get(node);
    return redaction.containsNode(node) || (target != null && redaction.containsNode(target));
  }

  /** Returns null also for a malformed operation, which a stored failure can have. */
  private @Nullable NodeId findCreatedNode(int index, Operation operation) {
    ByteString givenId = operation.getInsert().getId();
    return toNode(getParent(operation)) == null || (!givenId.isEmpty() && toNode(givenId) == null)
        ? null
        : Operations.findCreatedNode(transaction.getId(), index, operation);
  }

  private static ByteString getParent(Operation operation) {
    return operation.hasEnsure()
        ? operation.getEnsure().getParent()
        : operation.getInsert().getParent();
  }

  private static @Nullable NodeId toNode(ByteString bytes) {
    return bytes.size() == NodeId.BYTE_COUNT ? NodeId.of(bytes) : null;
  }
}
