package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.fail;

import io.nomadtree.client.view.TreeNode;
import io.nomadtree.core.FieldRules;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Operations;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Asserts that a guard which one device checked on a replica of the whole tree is not reported as
 * false at the base. It exempts what a local view cannot show.
 */
final class CheckedGuards {
  /** An operation whose reference has a target that is not in view, or whose value is unknown. */
  private record Gap(int operationIndex, boolean isValue) {}

  private record Field(NodeId node, String name) {}

  /**
   * A write that the views from {@code firstBase} to below its {@code timestamp} can have skipped.
   */
  private record SkippedWrite(Field field, long firstBase, long timestamp) {}

  /** Has an entry for each checked transaction. */
  private final Map<TransactionId, Set<Gap>> gapsById = new HashMap<>();

  /**
   * A view skips a write to an ensured node that it lacks: in a transaction that it did not check,
   * after a download that ended the node or the failure of the ensure, or if a merge forwarded it
   * there. The write still commits if another device has ensured the node.
   */
  private final Set<SkippedWrite> skippedWrites = new HashSet<>();

  /** The timestamp of the last failed transaction that was to open each node. */
  private final Map<NodeId, Long> failedEnsureTimestamps = new HashMap<>();

  private final NavigableMap<Long, Long> moveBasesByTimestamp = new TreeMap<>();

  /**
   * The last commit with a redirect that the view can have lacked, because it named a stale ID or
   * one that a failed transaction was to reopen.
   */
  private long lastUncheckedRedirectTimestamp;

  private long lastFailedMoveTimestamp;

  /**
   * Declares a checked transaction. A reference that it copied can have a target that is not in
   * view, and a commit that was forwarded to an unknown node shows it without its fields.
   */
  void addTransaction(Transaction transaction, Function<NodeId, TreeNode> findInView) {
    Set<Gap> gaps = new HashSet<>();
    Set<NodeId> laterCreatedNodes = new HashSet<>();
    for (int i = transaction.getOperationsCount() - 1; i >= 0; i--) {
      int index = i;
      Operations.mapReferences(
          transaction.getOperations(index),
          reference -> {
            NodeId target = NodeId.of(reference.getNode());
            if (!reference.getPinned()
                && (findInView.apply(target) == null || laterCreatedNodes.contains(target))) {
              gaps.add(new Gap(index, false));
            }
            return reference;
          });
      laterCreatedNodes.add(
          Operations.findCreatedNode(transaction.getId(), index, transaction.getOperations(index)));
      Field field = findField(transaction.getOperations(index));
      if (field != null
          && field.node.isEnsured()
          && !hasValue(findInView.apply(field.node), field.name)) {
        gaps.add(new Gap(index, true));
      }
    }
    gapsById.put(transaction.getId(), gaps);
  }

  /** {@code node} is null if the transaction went on to end it. */
  private static boolean hasValue(TreeNode node, String field) {
    return node != null && (node.carriesFields() || node.fields().containsKey(field));
  }

  private static Field findField(Operation operation) {
    FieldRules.FieldOperation field = FieldRules.getFieldOperation(operation);
    return field == null ? null : new Field(NodeId.of(field.node()), field.field());
  }

  /** Takes over what {@code original} knows, for a clone of its store. */
  void copyFrom(CheckedGuards original) {
    gapsById.putAll(original.gapsById);
    skippedWrites.addAll(original.skippedWrites);
    failedEnsureTimestamps.putAll(original.failedEnsureTimestamps);
    moveBasesByTimestamp.putAll(original.moveBasesByTimestamp);
    lastUncheckedRedirectTimestamp = original.lastUncheckedRedirectTimestamp;
    lastFailedMoveTimestamp = original.lastFailedMoveTimestamp;
  }

  /** Call it for every verdict of the device, in queue order. */
  void checkVerdict(Transaction transaction, Verdict verdict) {
    if (verdict.getStatus() == VerdictStatus.COMMITTED) {
      recordCommit(transaction, verdict);
      return;
    }
    if (verdict.getError().getCode() == ErrorCode.GUARD_FALSE_AT_BASE
        && !verdict.hasDependsOn()
        && wasChecked(transaction, verdict)) {
      fail(
          "operation %d of transaction %s was checked on the device, but is false at the base with %s",
          verdict.getOperationIndex(),
          TransactionIds.format(transaction.getId()),
          verdict.getGuardFailure());
    }
    for (Operation operation : transaction.getOperationsList()) {
      if (operation.hasMove()) {
        lastFailedMoveTimestamp = Math.max(lastFailedMoveTimestamp, verdict.getTimestamp());
      } else if (operation.hasEnsure()) {
        failedEnsureTimestamps.merge(
            Operations.findCreatedNode(transaction.getId(), 0, operation),
            verdict.getTimestamp(),
            Math::max);
      }
    }
  }

  private void recordCommit(Transaction transaction, Verdict verdict) {
    if (transaction.getOperationsList().stream().anyMatch(Operation::hasMove)) {
      // A view that has lost a failed move is as different as one from an older base.
      moveBasesByTimestamp.put(
          verdict.getTimestamp(),
          transaction.getBase() < lastFailedMoveTimestamp ? -1 : transaction.getBase());
    }
    for (Operation operation : transaction.getOperationsList()) {
      Field field = findField(operation);
      if (field != null && field.node.isEnsured()) {
        boolean isSkipped =
            !gapsById.containsKey(transaction.getId())
                || followsFailedEnsure(transaction, field.node);
        addSkippedWrite(field, isSkipped ? 0 : transaction.getBase() + 1, verdict);
      }
    }
    for (Redirect redirect : verdict.getRedirectsList()) {
      Field field = findField(transaction.getOperations(redirect.getOperationIndex()));
      if (field != null && NodeId.of(redirect.getTo()).isEnsured()) {
        addSkippedWrite(new Field(NodeId.of(redirect.getTo()), field.name), 0, verdict);
      }
      Set<Gap> gaps = gapsById.get(transaction.getId());
      if (gaps == null
          || gaps.contains(new Gap(redirect.getOperationIndex(), false))
          || followsFailedEnsure(transaction, NodeId.of(redirect.getFrom()))) {
        lastUncheckedRedirectTimestamp =
            Math.max(lastUncheckedRedirectTimestamp, verdict.getTimestamp());
      }
    }
  }

  private void addSkippedWrite(Field field, long firstBase, Verdict verdict) {
    skippedWrites.add(new SkippedWrite(field, firstBase, verdict.getTimestamp()));
  }

  private boolean followsSkippedWrite(long base, Field field) {
    return skippedWrites.stream()
        .anyMatch(
            write ->
                write.field.equals(field) && write.firstBase <= base && base < write.timestamp);
  }

  /** Returns whether an ensure of {@code node} failed after the base of {@code transaction}. */
  private boolean followsFailedEnsure(Transaction transaction, NodeId node) {
    return transaction.getBase() < failedEnsureTimestamps.getOrDefault(node, 0L);
  }

  private boolean wasChecked(Transaction transaction, Verdict verdict) {
    Set<Gap> gaps = gapsById.get(transaction.getId());
    int index = verdict.getOperationIndex();
    return gaps != null
        && transaction.getBase() >= lastUncheckedRedirectTimestamp
        && switch (verdict.getGuardFailure()) {
          case NODE_ENDED, NODE_MISSING -> !gaps.contains(new Gap(index, false));
          case WRONG_TYPE, BOUND_BROKEN, PREDICATE_FALSE ->
              !gaps.contains(new Gap(index, true))
                  && !followsSkippedWrite(
                      transaction.getBase(), findField(transaction.getOperations(index)));
          case CYCLE, NAME_TAKEN -> !hasMoveFromOlderBase(transaction.getBase());
          default -> true;
        };
  }

  /**
   * An own move from an older base can form a cycle at {@code base}. The device then cannot show
   * it, although it is part of the known state, and no unseen operation can be named.
   */
  private boolean hasMoveFromOlderBase(long base) {
    return moveBasesByTimestamp.tailMap(base, false).values().stream()
        .anyMatch(moveBase -> moveBase < base);
  }
}
