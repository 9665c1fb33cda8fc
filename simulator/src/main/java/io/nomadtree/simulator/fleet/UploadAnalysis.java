package io.nomadtree.simulator.fleet;

import com.dynatrace.hash4j.hashing.Hashing;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.simulator.report.Tally;
import io.nomadtree.simulator.report.UploadSummary;
import io.nomadtree.simulator.wholesale.OfflineWork;
import io.nomadtree.simulator.wholesale.SalesModel;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Condenses one device's transactions and their verdicts for the report. */
final class UploadAnalysis {
  private final List<UploadSummary.FailedOrder> failedOrders = new ArrayList<>();
  private final Set<Long> writtenPlacementKeys = new HashSet<>();
  private final List<Long> editedFields = new ArrayList<>();
  private Tally orders = Tally.EMPTY;
  private Tally otherTransactions = Tally.EMPTY;
  private int fallbackOrderCount;
  private int forwardedOrderCount;
  private int amendmentCount;

  private UploadAnalysis() {}

  static UploadSummary summarize(
      OfflineWork.Result work, Function<TransactionId, @Nullable Verdict> findVerdict) {
    UploadAnalysis analysis = new UploadAnalysis();
    for (Transaction transaction : work.transactions()) {
      Verdict verdict = findVerdict.apply(transaction.getId());
      analysis.addTransaction(
          transaction, verdict == null ? Verdict.getDefaultInstance() : verdict);
    }
    return new UploadSummary(
        work.transactions().stream().mapToInt(Transaction::getOperationsCount).sum(),
        analysis.orders.add(new Tally(0, 0, 0, 0, work.rejectedOrderCount())),
        analysis.otherTransactions,
        analysis.fallbackOrderCount,
        analysis.forwardedOrderCount,
        analysis.amendmentCount,
        analysis.failedOrders,
        analysis.writtenPlacementKeys,
        analysis.editedFields);
  }

  private void addTransaction(Transaction transaction, Verdict verdict) {
    if (transaction.getMetadata().getLabel().equals(SalesModel.ORDER_LABEL)) {
      addOrder(transaction, verdict);
    } else {
      otherTransactions = otherTransactions.add(toTally(verdict.getStatus()));
    }
    if (transaction.getMetadata().getLabel().equals(SalesModel.AMENDMENT_LABEL)
        && verdict.getStatus() == VerdictStatus.COMMITTED) {
      amendmentCount++;
    }
    for (int index = 0; index < transaction.getOperationsCount(); index++) {
      Operation operation = transaction.getOperations(index);
      if (operation.hasSet()) {
        addEdit(transaction, operation.getSet());
      }
      NodeId node = findWrittenNode(transaction, index);
      if (node != null
          && verdict.getStatus() == VerdictStatus.COMMITTED
          && !verdict.getFallbackIndexesList().contains(index)) {
        writtenPlacementKeys.add(node.placementKey());
      }
    }
  }

  private void addOrder(Transaction order, Verdict verdict) {
    orders = orders.add(toTally(verdict.getStatus()));
    fallbackOrderCount += verdict.getFallbackIndexesCount() > 0 ? 1 : 0;
    forwardedOrderCount += verdict.getRedirectsCount() > 0 ? 1 : 0;
    if (verdict.hasConflict()) {
      addFailedOrder(order, verdict.getGuardFailure() + " by " + verdict.getConflict().getKind());
    } else if (verdict.hasError()) {
      addFailedOrder(order, verdict.getError().getCode().name());
    }
  }

  private void addFailedOrder(Transaction order, String cause) {
    failedOrders.add(new UploadSummary.FailedOrder(order.toByteArray(), cause));
  }

  private void addEdit(Transaction transaction, SetField edit) {
    boolean isNewNode = NodeId.of(edit.getNode()).group() == transaction.getId().getNonce();
    if (!isNewNode) {
      editedFields.add(
          Hashing.komihash5_0()
              .hashStream()
              .putByteArray(edit.getNode().toByteArray())
              .putString(edit.getField())
              .getAsLong());
    }
  }

  /**
   * Covers the operations of {@link OfflineWork}; an ensure shares its partition with an insert,
   * and a delete with a set.
   */
  private static @Nullable NodeId findWrittenNode(Transaction transaction, int index) {
    Operation operation = transaction.getOperations(index);
    return switch (operation.getKindCase()) {
      case INSERT -> NodeId.ofInserted(transaction.getId(), index, operation.getInsert());
      case SET -> NodeId.of(operation.getSet().getNode());
      case ADD -> NodeId.of(operation.getAdd().getNode());
      case MAX -> NodeId.of(operation.getMax().getNode());
      default -> null;
    };
  }

  private static Tally toTally(VerdictStatus status) {
    return switch (status) {
      case COMMITTED -> new Tally(1, 0, 0, 0, 0);
      case REFUSED -> new Tally(0, 1, 0, 0, 0);
      case INVALID -> new Tally(0, 0, 1, 0, 0);
      case VERDICT_STATUS_UNSPECIFIED, UNRECOGNIZED -> new Tally(0, 0, 0, 1, 0);
    };
  }
}
