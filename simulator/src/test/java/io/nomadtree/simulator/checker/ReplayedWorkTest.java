package io.nomadtree.simulator.checker;

import static io.nomadtree.protocol.GuardFailure.NAME_TAKEN;
import static io.nomadtree.protocol.GuardFailure.UNSEEN_CHANGE;
import static io.nomadtree.protocol.GuardFailure.VALUE_CHANGED;
import static io.nomadtree.simulator.checker.Operations.add;
import static io.nomadtree.simulator.checker.Operations.createField;
import static io.nomadtree.simulator.checker.Operations.delete;
import static io.nomadtree.simulator.checker.Operations.insert;
import static io.nomadtree.simulator.checker.Operations.move;
import static io.nomadtree.simulator.checker.Operations.set;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.ACME_NOTE;
import static io.nomadtree.simulator.checker.Scenario.ACME_ORDERS;
import static io.nomadtree.simulator.checker.Scenario.BOLT;
import static io.nomadtree.simulator.checker.Scenario.SETUP_TIMESTAMP;
import static io.nomadtree.simulator.checker.Scenario.TERMS;
import static io.nomadtree.simulator.checker.Scenario.createAcmeReplica;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Subscription;
import org.junit.jupiter.api.Test;

/** Retries, and resends after a restore. */
class ReplayedWorkTest {
  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");

  @Test
  void keepsNodeIdsAndAuthorOfFirstAttempt() {
    Scenario.Upload refused = scenario.refuseAfter(office, rep, insert(ACME, "4711"));
    office.commit(set(TERMS, "days", null));
    office.advanceBase();
    Scenario.Upload retry = office.retry(refused).commit();
    office.commit(set(refused.getNodeId(0), "status", "open"));
    scenario
        .addDevice("other")
        .send(insert(ACME, "4711"))
        .refuse(NAME_TAKEN, retry.getOperation(1).toBuilder().setAuthor("rep").build());
    scenario.assertPasses();
    assertThat(scenario.check().counts()).containsEntry("committedRetries", 1L);
  }

  @Test
  void reportsRetryThatDiscardsWhatFirstAttemptDidNotShow() {
    Scenario.Upload unseen = office.commit(insert(ACME_ORDERS, ""));
    Scenario.Upload refused = rep.send(delete(ACME)).refuse(UNSEEN_CHANGE, unseen.getOperation(0));
    rep.advanceBase();
    rep.retry(refused).setOperationIndex(1).reject(ErrorCode.GUARD_FALSE_AT_BASE, UNSEEN_CHANGE);
    scenario.assertPasses();

    rep.advanceBase();
    rep.retry(refused).commit();
    scenario.assertViolates(Promise.SERIALIZABLE, "UNSEEN_CHANGE");
    scenario.assertLoses("discards");
  }

  @Test
  void reportsReplayedEditThatPassesByItsNewValue() {
    Scenario.Upload refused = scenario.refuseAfter(office, rep);
    office.commit(set(TERMS, "days", 60));
    rep.advanceBase();
    rep.retry(refused).commit();
    scenario.assertViolates(Promise.SERIALIZABLE, "VALUE_CHANGED");
  }

  @Test
  void reportsSecondCommitOfOneWork() {
    Scenario.Upload refused = scenario.refuseAfter(office, rep, add(ACME, "stock", 1));
    office.commit(set(TERMS, "days", null));
    rep.advanceBase();
    rep.retry(refused).commit();
    office.retry(refused).commit();
    assertThat(scenario.check().violations().toString())
        .contains("another attempt", "ALREADY_RESOLVED");
  }

  @Test
  void commitsResendsWithLostViewByEqualityOnly() {
    Scenario.Upload first = rep.commit(set(ACME, "phone", "2"));
    office.advanceBase();
    Scenario.Upload second = office.commit(set(ACME, "phone", "1"));
    scenario.restoreBackup(SETUP_TIMESTAMP);

    Scenario.Upload early = office.resend(second).reject(ErrorCode.BASE_LOST, VALUE_CHANGED);
    rep.resend(first).commit();
    office.advanceBase();
    office.retry(early).inheritFrom(early).commit();
    office.sync(
        Subscription.newBuilder().setPath("/west/acme").setDepth(0).build(),
        scenario.getLastTimestamp(),
        createAcmeReplica(createField("phone", "1"), createField("stock", 10)));
    scenario.assertPasses();
    assertThat(scenario.check().counts())
        .containsEntry("restores", 1L)
        .containsEntry("commits", 5L);
  }

  @Test
  void reportsResentDeleteOfOrderThatOnlyLostCommitHadMovedOut() {
    rep.commit(move(ACME_NOTE, BOLT));
    office.advanceBase();
    Scenario.Upload delete = office.commit(delete(ACME));
    scenario.restoreBackup(SETUP_TIMESTAMP);
    office.resend(delete).commit();
    scenario.assertViolates(Promise.SERIALIZABLE, "BASE_LOST");
    scenario.assertLoses("discards");
  }

  @Test
  void requiresErrorForTransactionThatFailedBeforeRestore() {
    Scenario.Upload refused = scenario.refuseAfter(office, rep);
    scenario.restoreBackup(SETUP_TIMESTAMP);
    rep.resendAsFailed(refused).reject(ErrorCode.FAILED_BEFORE_RESTORE);
    scenario.assertPasses();

    scenario.restoreBackup(SETUP_TIMESTAMP);
    rep.resendAsFailed(refused).commit();
    scenario.assertViolates(Promise.SERIALIZABLE, "FAILED_BEFORE_RESTORE");
  }

  @Test
  void reportsSecondCommitOfTransactionInBackup() {
    Scenario.Upload order = rep.commit(add(ACME, "stock", 1));
    scenario.restoreBackup(scenario.getLastTimestamp());
    rep.resend(order).commit();
    scenario.assertViolates(Promise.EXACTLY_ONCE, "has two verdicts");
  }

  @Test
  void reportsSyncAfterRestoreWithoutResend() {
    rep.commit(insert(BOLT, "order"));
    scenario.restoreBackup(SETUP_TIMESTAMP);
    rep.advanceBase();
    rep.sync(
        Subscription.newBuilder().setPath("/west/acme").setDepth(0).build(),
        SETUP_TIMESTAMP,
        createAcmeReplica(createField("phone", "1"), createField("stock", 10)));
    scenario.assertViolates(Promise.DURABLE_ORDER, "without resending");
  }
}
