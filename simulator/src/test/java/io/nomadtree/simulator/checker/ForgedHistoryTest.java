package io.nomadtree.simulator.checker;

import static io.nomadtree.protocol.GuardFailure.BOUND_BROKEN;
import static io.nomadtree.protocol.GuardFailure.NODE_MISSING;
import static io.nomadtree.protocol.GuardFailure.VALUE_CHANGED;
import static io.nomadtree.simulator.checker.Operations.add;
import static io.nomadtree.simulator.checker.Operations.addWithin;
import static io.nomadtree.simulator.checker.Operations.delete;
import static io.nomadtree.simulator.checker.Operations.insert;
import static io.nomadtree.simulator.checker.Operations.merge;
import static io.nomadtree.simulator.checker.Operations.mergeWithChildren;
import static io.nomadtree.simulator.checker.Operations.resolve;
import static io.nomadtree.simulator.checker.Operations.set;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.ACME_CONTACT;
import static io.nomadtree.simulator.checker.Scenario.ACME_ORDERS;
import static io.nomadtree.simulator.checker.Scenario.BOLT;
import static io.nomadtree.simulator.checker.Scenario.SETUP_TIMESTAMP;
import static io.nomadtree.simulator.checker.Scenario.TERMS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.VerdictBatch;
import org.junit.jupiter.api.Test;

/** Wrong histories aimed at the inputs that the checker could trust, and at its alternatives. */
class ForgedHistoryTest {
  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");

  @Test
  void rejectsRetryThatCopiesOperationWithoutReplayFlag() {
    Scenario.Upload unseen = office.commit(set(ACME, "phone", "3"));
    Scenario.Upload edit =
        rep.send(set(ACME, "phone", "2")).refuse(VALUE_CHANGED, unseen.getOperation(0));
    rep.advanceBase();
    rep.send(
            rep.save(resolve(edit.transaction.getId())).toBuilder()
                .setFirstAttempt(edit.transaction.getId())
                .addOperations(edit.transaction.getOperations(0))
                .build())
        .commit();
    scenario.assertLoses("claims consent");
  }

  @Test
  void rejectsInvalidOrderJudgedBelowItsBase() {
    ByteString account = office.commit(insert(BOLT, "account")).getNodeId(0);
    rep.evictEast();
    rep.advanceBase();
    rep.send(insert(account, "order"))
        .setTimestamp(SETUP_TIMESTAMP + 1)
        .reject(ErrorCode.GUARD_FALSE_AT_BASE, NODE_MISSING);
    assertRejected();
  }

  @Test
  void rejectsReplayedOperationWithNewObservation() {
    Scenario.Upload unseen = office.commit(set(ACME, "phone", "3"));
    Scenario.Upload edit =
        rep.send(set(ACME, "phone", "2")).refuse(VALUE_CHANGED, unseen.getOperation(0));
    Transaction.Builder retry =
        rep.save(resolve(edit.transaction.getId()), set(ACME, "phone", "2")).toBuilder();
    retry.setFirstAttempt(edit.transaction.getId());
    retry
        .getOperationsBuilder(1)
        .setIsReplayed(true)
        .getSetBuilder()
        .getObservedBuilder()
        .setText("3");
    rep.send(retry.build()).commit();
    assertRejected();
  }

  @Test
  void rejectsRetryThatReplaysAdditionTwice() {
    Scenario.Upload order = scenario.refuseAfter(office, rep, add(ACME, "stock", -1));
    rep.advanceBase();
    var replayed = add(ACME, "stock", -1).toBuilder().setIsReplayed(true).build();
    rep.send(
            rep.save(resolve(order.transaction.getId()), replayed, replayed).toBuilder()
                .setFirstAttempt(order.transaction.getId())
                .build())
        .commit();
    assertRejected();
  }

  @Test
  void rejectsTwoCommittedRetries() {
    Scenario.Upload unseen = office.commit(add(ACME, "stock", -10));
    Scenario.Upload order =
        rep.send(addWithin(ACME, "stock", -1, "0", ""))
            .refuse(BOUND_BROKEN, unseen.getOperation(0));
    office.commit(add(ACME, "stock", 10));
    rep.retry(order).commit();
    scenario.assertPasses();
    office.retry(order).commit();
    assertRejected();
  }

  @Test
  void rejectsOlderCauseOfBrokenBoundWithoutConcurrentUpload() {
    Scenario.Upload older = office.commit(add(ACME, "stock", -1));
    office.commit(set(ACME, "stock", 0));
    rep.send(addWithin(ACME, "stock", -5, "0", "")).refuse(BOUND_BROKEN, older.getOperation(0));
    assertRejected();
  }

  @Test
  void rejectsCommittedOrderResentAsFailed() {
    Scenario.Upload order = rep.commit(insert(ACME, "order"));
    scenario.restoreBackup(SETUP_TIMESTAMP);
    rep.resendAsFailed(order).reject(ErrorCode.FAILED_BEFORE_RESTORE);
    assertRejected();
  }

  @Test
  void rejectsCommitOfResendThatDeviceKnewAsRefused() {
    Scenario.Upload order = scenario.refuseAfter(office, rep, insert(ACME, "order"));
    scenario.restoreBackup(SETUP_TIMESTAMP);
    rep.send(order.transaction).commit();
    assertRejected();
  }

  @Test
  void rejectsLaterWorkOfStoreThatDidNotResendItsOrder() {
    rep.commit(insert(ACME, "order"));
    scenario.restoreBackup(SETUP_TIMESTAMP);
    rep.advanceBase();
    rep.commit(insert(ACME, "second"));
    assertRejected();
  }

  @Test
  void rejectsRetryReportedAsDismissal() {
    Scenario.Upload order = scenario.refuseAfter(office, rep, insert(ACME, "order"));
    Scenario.Upload retry = office.commit(resolve(order.transaction.getId()));
    rep.recorder.recordVerdicts(
        VerdictBatch.newBuilder()
            .addResolutions(
                Resolution.newBuilder()
                    .setTransaction(order.transaction.getId())
                    .setResolvedBy(retry.getOperation(0))
                    .setDismissed(true))
            .build());
    assertRejected();
  }

  @Test
  void rejectsDependentVerdictThatRevealsRedactedConflict() {
    Scenario.Device writer = scenario.addDevice(createCredentials("/west"));
    Scenario.Upload unseen =
        office.commit(set(TERMS, "note", Operations.createLiveReference(ACME_CONTACT)));
    Scenario.Upload failed =
        writer
            .send(insert(ACME, "order"), delete(ACME_CONTACT))
            .setOperationIndex(1)
            .refuse(
                io.nomadtree.protocol.GuardFailure.UNSEEN_CHANGE,
                unseen.getOperation(0).toBuilder().clearKind().clearNode().clearAuthor().build());
    scenario.assertPasses();
    Scenario.Upload dependent = writer.send(insert(failed.getNodeId(0), "line"));
    dependent.verdict.setDependsOn(failed.transaction.getId());
    dependent.refuse(NODE_MISSING, unseen.getOperation(0));
    assertRejected();
  }

  @Test
  void rejectsCommitUnderGrantThatWasIssuedLater() {
    Scenario.Device writer = scenario.addDevice(createCredentials("/west"));
    writer.commit(insert(BOLT, "order"));
    writer.recorder.recordCredentials(createCredentials("/east"));
    assertRejected();
  }

  @Test
  void rejectsPrunedHistoryUnderLivePin() {
    office.commit(set(ACME, "phone", "3"));
    rep.send(set(ACME, "phone", "2")).reject(ErrorCode.HISTORY_PRUNED);
    assertRejected();
  }

  @Test
  void rejectsPrunedHistoryForOrderAfterPinEnded() {
    rep.recorder.allowError(ErrorCode.HISTORY_PRUNED);
    rep.send(insert(ACME, "order"), add(ACME, "stock", -1)).reject(ErrorCode.HISTORY_PRUNED);
    assertRejected();
  }

  @Test
  void reportsMergeOfChildThatRefusedDeleteHid() {
    office.commit(insert(ACME_ORDERS, "order"));
    rep.advanceBase();
    scenario.refuseAfter(office, rep, delete(ACME_ORDERS));
    rep.commit(merge(ACME, BOLT));
    scenario.assertLoses("discards");
  }

  @Test
  void reportsMergeWithChildrenThatDiscardsUnseenDebit() {
    office.commit(insert(ACME_ORDERS, "order"), add(ACME, "stock", -1));
    rep.commit(mergeWithChildren(ACME, BOLT));
    scenario.assertLoses("discards");
  }

  @Test
  void reportsOverwriteOfUnpredictedFallback() {
    office.commit(add(ACME, "stock", -10));
    ByteString order = scenario.getNextInsertedId(0);
    rep.send(
            insert(ACME, "order", Operations.createField("status", "open")),
            Operations.addFallback(
                addWithin(ACME, "stock", -5, "0", ""), set(order, "status", "hold")))
        .addFallbackIndex(1)
        .commit();
    scenario.assertPasses();
    rep.commit(set(order, "status", "confirmed"));
    scenario.assertLoses("overwrites");
  }

  @Test
  void reportsResendThatDeletesOrderOfBackup() {
    ByteString order = office.commit(insert(ACME, "order")).getNodeId(0);
    long backupTimestamp = scenario.getLastTimestamp();
    office.commit(Operations.move(order, BOLT));
    rep.advanceBase();
    Scenario.Upload deletion = rep.commit(delete(ACME));
    scenario.restoreBackup(backupTimestamp);
    rep.resend(deletion).commit();
    scenario.assertLoses("discards");
  }

  private static Credentials createCredentials(String writePath) {
    return Credentials.newBuilder().setAuthor("writer").addWritePaths(writePath).build();
  }

  private void assertRejected() {
    CheckResult result = scenario.check();
    assertThat(result.violations()).as(result.formatSummary()).isNotEmpty();
  }
}
