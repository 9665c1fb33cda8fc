package io.nomadtree.server.erasure;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OutboxRecord;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.redaction.Redaction;
import io.nomadtree.server.shard.TransactionHeads;
import io.nomadtree.server.tree.Cell;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A set holds the value that it has observed. That can be the value of a pending predecessor, which
 * a retry has since redirected to another node, and then belongs to that node.
 */
record ObservedWrites(WorkOrigins origins) {
  private static final int MAX_PREDECESSOR_COUNT = 1000;

  /** Returns for each such field of {@code record} the node that has got the observed value. */
  Map<Cell, NodeId> mapRetryTargets(OutboxRecord record) {
    Map<Cell, NodeId> targetsByCell = new HashMap<>();
    Set<Cell> cells = new HashSet<>();
    if (hasRedirectedWork(record.getTransaction())) {
      for (Operation operation : record.getTransaction().getOperationsList()) {
        Cell cell = findCell(operation.getSet());
        if (cell != null && hasObservedValue(operation.getSet())) {
          cells.add(cell);
        }
      }
    }
    Transaction later = cells.isEmpty() ? null : findFirstAttempt(record.getTransaction());
    long count =
        later == null
            ? 0
            : Math.min(
                Integer.toUnsignedLong(later.getPendingPredecessorCount()), MAX_PREDECESSOR_COUNT);
    for (; later != null && count > 0 && !cells.isEmpty(); count--) {
      StoredTransaction stored =
          origins
              .transactions()
              .loadTransaction(
                  TransactionIds.create(later.getId().getHomeKey(), later.getPredecessorNonce()));
      if (stored == null) {
        break;
      }
      OutboxRecord predecessor = WorkOrigins.createRecord(stored);
      for (Operation operation : predecessor.getTransaction().getOperationsList()) {
        Cell cell = findCell(operation.getSet());
        NodeId target =
            cell != null && cells.remove(cell)
                ? origins.mapRetryTargets(predecessor).get(cell.node())
                : null;
        if (cell != null && target != null) {
          targetsByCell.put(cell, target);
        }
      }
      later = predecessor.getTransaction();
    }
    return targetsByCell;
  }

  /** A retry of the result needs consent to overwrite those fields. */
  Transaction removeErasedValues(Redaction redaction, OutboxRecord record) {
    Map<Cell, NodeId> targetsByCell = mapRetryTargets(record);
    targetsByCell
        .entrySet()
        .removeIf(each -> !redaction.erasesField(each.getValue(), each.getKey().name()));
    if (targetsByCell.isEmpty()) {
      return record.getTransaction();
    }
    Transaction.Builder result = record.getTransaction().toBuilder();
    for (Operation.Builder operation : result.getOperationsBuilderList()) {
      Cell cell = findCell(operation.getSet());
      if (cell != null && targetsByCell.containsKey(cell)) {
        operation.getSetBuilder().clearObserved().clearObservedHash();
      }
    }
    result.getMetadataBuilder().setIsRedacted(true);
    return result.build();
  }

  /** Returns whether the store that has made {@code head} has known work with a redirect. */
  boolean hasRedirectedWork(Transaction head) {
    long homeKey = Resolutions.getFirstAttempt(head).getHomeKey();
    return origins.redactions().stream().anyMatch(each -> each.hasRedirectedWork(homeKey));
  }

  private @Nullable Transaction findFirstAttempt(Transaction transaction) {
    if (!transaction.hasFirstAttempt()) {
      return transaction;
    }
    StoredTransaction first = origins.transactions().loadTransaction(transaction.getFirstAttempt());
    return first == null ? null : TransactionHeads.parseHead(first);
  }

  private static boolean hasObservedValue(SetField set) {
    return !Values.isAbsent(set.getObserved()) || set.hasObservedHash();
  }

  /** Returns null also for a malformed set, which a stored failure can have. */
  private static @Nullable Cell findCell(SetField set) {
    return set.getNode().size() == NodeId.BYTE_COUNT
        ? new Cell(NodeId.of(set.getNode()), set.getField())
        : null;
  }
}
