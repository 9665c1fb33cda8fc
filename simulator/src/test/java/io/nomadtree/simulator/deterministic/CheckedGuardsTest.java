package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.client.view.TreeNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Ensure;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ErrorDetail;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class CheckedGuardsTest {
  private static final NodeId ORDERS = NodeId.ofEnsured(NodeId.ROOT, "orders");
  private static final Operation ENSURE =
      Operation.newBuilder()
          .setEnsure(Ensure.newBuilder().setParent(NodeId.ROOT.toBytes()).setName("orders"))
          .build();
  private static final Operation REPOINT =
      Operation.newBuilder()
          .setRepoint(
              SetField.newBuilder()
                  .setNode(NodeId.ROOT.toBytes())
                  .setValue(Values.ofLiveReference(ORDERS)))
          .build();
  private static final long FAILURE_TIMESTAMP = 20;

  private final CheckedGuards guards = new CheckedGuards();
  private long nonce;

  @Test
  void exemptsViewWithRedirectThatFailedEnsureCaused() {
    redirectAfterFailedEnsure(FAILURE_TIMESTAMP - 1);
    assertThatCode(() -> reject(FAILURE_TIMESTAMP, GuardFailure.NAME_TAKEN, true))
        .doesNotThrowAnyException();
  }

  @Test
  void checksViewWithRedirectFromBaseThatCoversFailedEnsure() {
    redirectAfterFailedEnsure(FAILURE_TIMESTAMP);
    assertThatThrownBy(() -> reject(FAILURE_TIMESTAMP, GuardFailure.NAME_TAKEN, true))
        .hasMessageContaining("false at the base with NAME_TAKEN");
  }

  @Test
  void exemptsEndedNodeOnlyForReferenceOutsideView() {
    reject(10, GuardFailure.NODE_ENDED, false);
    reject(10, GuardFailure.NODE_MISSING, false);
    assertThatThrownBy(() -> reject(10, GuardFailure.NODE_ENDED, true))
        .hasMessageContaining("false at the base with NODE_ENDED");
  }

  private void redirectAfterFailedEnsure(long base) {
    guards.checkVerdict(
        save(10, ENSURE, true),
        Verdict.newBuilder()
            .setStatus(VerdictStatus.REFUSED)
            .setTimestamp(FAILURE_TIMESTAMP)
            .build());
    guards.checkVerdict(
        save(base, REPOINT, true),
        Verdict.newBuilder()
            .setStatus(VerdictStatus.COMMITTED)
            .setTimestamp(FAILURE_TIMESTAMP + 10)
            .addRedirects(
                Redirect.newBuilder().setFrom(ORDERS.toBytes()).setTo(NodeId.ROOT.toBytes()))
            .build());
  }

  private void reject(long base, GuardFailure guard, boolean isTargetInView) {
    guards.checkVerdict(
        save(base, REPOINT, isTargetInView),
        Verdict.newBuilder()
            .setStatus(VerdictStatus.INVALID)
            .setGuardFailure(guard)
            .setError(ErrorDetail.newBuilder().setCode(ErrorCode.GUARD_FALSE_AT_BASE))
            .build());
  }

  private Transaction save(long base, Operation operation, boolean isTargetInView) {
    Transaction transaction =
        Transaction.newBuilder()
            .setId(TransactionId.newBuilder().setNonce(++nonce))
            .setBase(base)
            .addOperations(operation)
            .build();
    guards.addTransaction(
        transaction,
        node ->
            isTargetInView ? new TreeNode(node, null, "", 0, new TreeMap<>(), true, true) : null);
    return transaction;
  }
}
