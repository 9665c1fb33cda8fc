package io.nomadtree.simulator.checker;

import static io.nomadtree.simulator.checker.Operations.createPinnedReference;
import static io.nomadtree.simulator.checker.Operations.insert;
import static io.nomadtree.simulator.checker.Operations.set;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.TERMS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Receipt;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.simulator.checker.Scenario.Upload;
import org.junit.jupiter.api.Test;

/** Forged verdicts of retries after a restore: past a dismissal, or with a pin of a lost node. */
class ForgedRetryTest {
  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");
  private final Scenario.Device clerk = scenario.addDevice("clerk");
  private Upload refusal;

  @Test
  void acceptsSignedResendPastADismissal() {
    Upload retry = loseRetry();
    commitDismissal();
    office.resend(retry).commit();
    scenario.assertPasses();
  }

  @Test
  void reportsSignedResendThatADismissalStops() {
    Upload retry = loseRetry();
    Upload dismissal = commitDismissal();
    office.resend(retry).refuse(GuardFailure.ALREADY_RESOLVED, dismissal.getOperation(0));
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "ALREADY_RESOLVED");
  }

  @Test
  void reportsUnsignedResendPastADismissal() {
    Upload retry = loseRetry();
    commitDismissal();
    Receipt unsigned = retry.verdict.getReceipt().toBuilder().clearSignature().build();
    assertAlreadyResolved(office.resend(retry.transaction, unsigned));
  }

  @Test
  void reportsNewRetryPastADismissal() {
    loseRetry();
    commitDismissal();
    assertAlreadyResolved(clerk.retry(refusal));
  }

  @Test
  void reportsSignedResendPastAnotherRetry() {
    Upload retry = loseRetry();
    clerk.retry(refusal).commit();
    assertAlreadyResolved(office.resend(retry));
  }

  @Test
  void reportsSecondDismissal() {
    loseRetry();
    commitDismissal();
    assertAlreadyResolved(clerk.send(createDismissal()));
  }

  @Test
  void reportsDismissalOfACommittedResend() {
    Upload retry = loseRetry();
    commitDismissal();
    office.resend(retry).commit();
    assertAlreadyResolved(clerk.send(createDismissal()));
  }

  @Test
  void acceptsNewRetryOfWorkThatAFailedResendReopened() {
    Upload retry = loseRetry();
    commitDismissal();
    failResend(retry);
    clerk.retry(refusal).commit();
    scenario.assertPasses();
  }

  @Test
  void reportsSignedResendPastAFinalDismissal() {
    Upload retry = loseRetry();
    failResend(retry);
    commitDismissal();
    office.advanceBase();
    assertAlreadyResolved(office.resend(office.saveRetry(refusal), retry.verdict.getReceipt()));
  }

  @Test
  void acceptsPendingRetryThatPinsALostNode() {
    office.send(savePendingRetryWithPin(/* isInsertRefused= */ false)).commit();
    scenario.assertPasses();
  }

  @Test
  void reportsPendingRetryThatPinsARefusedInsertOfItsStore() {
    office.send(savePendingRetryWithPin(/* isInsertRefused= */ true)).commit();
    scenario.assertViolates(Promise.SERIALIZABLE, "NODE_MISSING");
  }

  @Test
  void reportsRetryMadeAfterTheRestoreThatPinsALostNode() {
    var _ = savePendingRetryWithPin(/* isInsertRefused= */ false);
    clerk.advanceBase();
    clerk.retry(refusal).commit();
    scenario.assertViolates(Promise.SERIALIZABLE, "NODE_MISSING");
  }

  @Test
  void reportsRetryThatInventsAPendingBaseToPinALostNode() {
    var _ = savePendingRetryWithPin(/* isInsertRefused= */ false);
    clerk.advanceBase();
    Upload retry =
        clerk.resend(clerk.saveRetry(refusal), Receipt.newBuilder().setPendingBase(1).build());
    retry.verdict.clearReceipt();
    retry.commit();
    scenario.assertViolates(Promise.DURABLE_ORDER, "presents pending_base 1");
  }

  @Test
  void reportsUnobservedExpectChildrenBehindASupersededMove() {
    long backupTimestamp = clerk.commit(set(TERMS, "days", 30)).verdict.getTimestamp();
    rep.observeNothing();
    Upload departure =
        rep.send(Operations.move(Scenario.ACME_CONTACT, TERMS)).signReceipt().commit();
    office.advanceBase();
    Upload reversal =
        office.send(Operations.move(Scenario.ACME_CONTACT, ACME)).signReceipt().commit();
    Transaction read = rep.save(Operations.expectChildren(ACME));
    scenario.restoreBackup(backupTimestamp);
    office.resend(reversal).commit();
    Upload superseded = rep.resend(departure);
    superseded.verdict.addSupersededIndexes(0);
    superseded.commit();
    scenario.assertPasses();

    rep.send(read).commit();

    scenario.assertViolates(Promise.SERIALIZABLE, "CHILDREN_CHANGED");
  }

  @Test
  void acceptsRetryThatCopiesAPinOfAMissingNode() {
    refuseRetriably(copyPin(new NodeId(0, 999, 0).toBytes()));
    office.retry(refusal).commit();
    scenario.assertPasses();
  }

  @Test
  void reportsRetryThatFailsForACopiedPin() {
    refuseRetriably(copyPin(new NodeId(0, 999, 0).toBytes()));
    office
        .retry(refusal)
        .setOperationIndex(1)
        .reject(ErrorCode.GUARD_FALSE_AT_BASE, GuardFailure.NODE_MISSING);
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "NODE_MISSING");
  }

  @Test
  void reportsCopiedPinOfARefusedPendingInsert() {
    rep.commit(copyPin(scenario.refuseAfter(office, rep, insert(ACME, "price")).getNodeId(0)));
    scenario.assertViolates(Promise.SERIALIZABLE, "NODE_MISSING");
  }

  private static Operation copyPin(ByteString target) {
    Operation.Builder pin = set(ACME, "price", createPinnedReference(target)).toBuilder();
    pin.getSetBuilder().getValueBuilder().getReferenceBuilder().setIsCopy(true);
    return pin.build();
  }

  private Transaction savePendingRetryWithPin(boolean isInsertRefused) {
    ByteString target =
        isInsertRefused
            ? scenario.refuseAfter(clerk, office, insert(ACME, "price")).getNodeId(0)
            : new NodeId(0, 999, 0).toBytes();
    Operation pin = set(ACME, "price", createPinnedReference(target));
    clerk.commit(set(TERMS, "days", null));
    rep.advanceBase();
    refuseRetriably(pin);
    Transaction retry = office.saveRetry(refusal);
    scenario.restoreBackup(scenario.getLastTimestamp());
    return retry;
  }

  private void refuseRetriably(Operation operation) {
    office.advanceBase();
    refusal = scenario.refuseAfter(office, rep, operation);
    office.commit(set(TERMS, "days", null));
    office.advanceBase();
  }

  private Upload loseRetry() {
    refuseRetriably(Operations.add(ACME, "stock", 1));
    long backupTimestamp = scenario.getLastTimestamp();
    Upload retry = office.retry(refusal).signReceipt().commit();
    scenario.restoreBackup(backupTimestamp);
    clerk.advanceBase();
    return retry;
  }

  private void failResend(Upload retry) {
    clerk.commit(set(TERMS, "days", 90));
    office
        .resend(retry)
        .setOperationIndex(2)
        .reject(ErrorCode.BASE_LOST, GuardFailure.VALUE_CHANGED);
    clerk.commit(set(TERMS, "days", null));
    clerk.advanceBase();
  }

  private Operation createDismissal() {
    Operation.Builder resolve = Operations.resolve(refusal.transaction.getId()).toBuilder();
    resolve.getResolveBuilder().setDismissed(true);
    return resolve.build();
  }

  private Upload commitDismissal() {
    return clerk.commit(createDismissal());
  }

  private void assertAlreadyResolved(Upload forged) {
    forged.commit();
    CheckResult result = scenario.check();
    assertThat(result.violations())
        .as(result.formatSummary())
        .anyMatch(violation -> violation.message().contains("ALREADY_RESOLVED"));
  }
}
