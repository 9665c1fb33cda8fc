package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Bounds;
import io.nomadtree.client.NodeReference;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Resolutions;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Principal;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Work on an order that a retry has redirected from acme to bolt. */
class RedirectScriptTest extends ScriptedTestBase {
  private NodeId order;
  private NodeId parcel;

  @Test
  void refundThatIsUploadedAfterTheRedirectIsRefused() {
    TransactionId refund = queueRefundBeforeOfficeRedirect(() -> queueRefund(order));

    assertThat(getVerdict(refund).getGuardFailure()).isEqualTo(GuardFailure.NODE_REDIRECTED);
    assertRetryCreditsBolt(refund);
  }

  @Test
  void refundThatNamesADescendantOfTheOrderIsRefused() {
    TransactionId refund =
        queueRefundBeforeOfficeRedirect(
            () -> {
              queue(tx -> parcel = tx.insert(order, "parcel", Map.of()));
              return queueRefund(parcel);
            });

    assertRetryCreditsBolt(refund);
  }

  @Test
  void refundThatPinsTheOrderIsRefused() {
    TransactionId refund =
        queueRefundBeforeOfficeRedirect(
            () ->
                queue(
                    tx -> {
                      tx.add(acme, "refund", 7);
                      tx.set(east, "refunded", NodeReference.pinned(order));
                    }));

    assertRetryCreditsBolt(refund);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryOfAnEarlierSdkCommitsOnlyOnTheNewAccount(boolean isRedirected) {
    TransactionId refund = queueRefundBeforeOfficeRedirect(() -> queueRefund(order));
    sync(rep);

    TransactionId retry =
        queue(
            tx -> {
              tx.append(Resolutions.createResolve(refund, false));
              tx.set(order, "status", "void");
              tx.add(isRedirected ? bolt : acme, "refund", 7);
            });

    if (isRedirected) {
      assertCommitted(retry);
    } else {
      assertThat(getVerdict(retry).getGuardFailure()).isEqualTo(GuardFailure.NODE_REDIRECTED);
    }
  }

  @Test
  void retryThatAlsoResolvesNewerWorkIsRefused() {
    TransactionId refund = queueRefundBeforeOfficeRedirect(() -> queueRefund(order));
    sync(rep);
    TransactionId newer = queueRefused(_ -> {});
    sync(rep);

    TransactionId retry = queueRawRefundRetry(/* namesFirstAttempt= */ true, refund, newer);

    assertThat(getVerdict(retry).getGuardFailure()).isEqualTo(GuardFailure.NODE_REDIRECTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyARetryThatNamesItsFirstAttemptCanAlsoResolveOlderWork(boolean namesFirstAttempt) {
    TransactionId older = queueRefundBeforeOfficeRedirect(() -> queueRefund(order));
    sync(rep);
    TransactionId refund = queueRefused(_ -> {});
    sync(rep);

    TransactionId retry = queueRawRefundRetry(namesFirstAttempt, refund, older);

    if (namesFirstAttempt) {
      assertCommitted(retry);
    } else {
      assertInvalid(retry, ErrorCode.UNSUPPORTED_VERSION);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void workThatHasSeenTheRedirectCanNameTheOldAccount(int syncCount) {
    BackupOperator.Backup backup = createBackup();
    TransactionId id = queueRefusedOrder();
    sync(rep);
    queueRetry(createRetry(id).redirect(acme, bolt));
    if (syncCount > 1) {
      sync(rep);
    }
    queueRefund(order);
    if (syncCount > 0) {
      List.of(rep, office).forEach(this::sync);
      commit(
          office,
          tx -> {
            tx.set(order, "note", "moved");
            tx.add(acme, "moved", 1);
          });
    }

    restoreAndSyncInOrder(backup, office, rep);

    assertThat(getNumber("/west/acme", "refund")).isEqualTo(7);
    assertThat(office.getDevice().getRefusals()).isEmpty();
  }

  /** Queues a retry as SDK 0.2.0 does, or without {@code namesFirstAttempt} as SDK 0.1.0 does. */
  private TransactionId queueRawRefundRetry(
      boolean namesFirstAttempt, TransactionId... resolvedIds) {
    TransactionId retry =
        queue(
            tx -> {
              for (TransactionId id : resolvedIds) {
                tx.append(Resolutions.createResolve(id, false));
              }
              tx.set(order, "status", "void");
              tx.add(acme, "refund", 7);
            });
    rep.rewriteUnsentTransactions(
        queued ->
            namesFirstAttempt
                ? queued.toBuilder().setFirstAttempt(resolvedIds[0]).build()
                : ReleasedTransactions.removeObservations(queued));
    return retry;
  }

  private void assertRetryCreditsBolt(TransactionId refund) {
    sync(rep);
    assertThat(getNode("/west/acme").getDecimal("refund")).isNull();
    assertCommitted(queueRetry(createRetry(refund)));
    assertThat(getNumber("/east/bolt", "refund")).isEqualTo(7);
  }

  /** The rep saves the refund during the upload of the order. */
  private TransactionId queueRefundBeforeOfficeRedirect(Supplier<TransactionId> refundFactory) {
    TransactionId id = queueRefusedOrder();
    rep.startSync(0);
    TransactionId refund = refundFactory.get();
    simulation.runUntil("the sync to end", 60_000, () -> !rep.isSyncing());
    SimulatedDevice laptop = addDevice(Principal.createAdministrator("rep"));
    laptop.getDevice().retry(createRetry(id).redirect(acme, bolt));
    sync(laptop);
    return refund;
  }

  private TransactionId queueRefusedOrder() {
    commit(office, tx -> tx.set(acme, "stock", 0));
    return queue(
        tx -> {
          order = tx.insert(acme, "order", Map.of());
          tx.add(acme, "stock", -5, Bounds.atLeast(0));
        });
  }

  private TransactionId queueRefund(NodeId node) {
    return queue(
        tx -> {
          tx.set(node, "status", "void");
          tx.add(acme, "refund", 7);
        });
  }
}
