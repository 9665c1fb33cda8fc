package io.nomadtree.simulator.checker;

import static io.nomadtree.protocol.GuardFailure.ALREADY_RESOLVED;
import static io.nomadtree.protocol.GuardFailure.BOUND_BROKEN;
import static io.nomadtree.protocol.GuardFailure.NAME_TAKEN;
import static io.nomadtree.protocol.GuardFailure.VALUE_CHANGED;
import static io.nomadtree.simulator.checker.Operations.add;
import static io.nomadtree.simulator.checker.Operations.addWithin;
import static io.nomadtree.simulator.checker.Operations.delete;
import static io.nomadtree.simulator.checker.Operations.ensure;
import static io.nomadtree.simulator.checker.Operations.insert;
import static io.nomadtree.simulator.checker.Operations.merge;
import static io.nomadtree.simulator.checker.Operations.move;
import static io.nomadtree.simulator.checker.Operations.rename;
import static io.nomadtree.simulator.checker.Operations.resolve;
import static io.nomadtree.simulator.checker.Operations.set;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.ACME_CONTACT;
import static io.nomadtree.simulator.checker.Scenario.ACME_ORDERS;
import static io.nomadtree.simulator.checker.Scenario.BOLT;
import static io.nomadtree.simulator.checker.Scenario.EAST;
import static io.nomadtree.simulator.checker.Scenario.TERMS;
import static io.nomadtree.simulator.checker.Scenario.WEST;

import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.VerdictBatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Wrong histories that lie just outside the exceptions which the checker allows. */
class AmendedRuleTest {
  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");

  @Test
  void ownMoveDoesNotShowAnUnseenName() {
    office.commit(rename(TERMS, "conditions"));
    rep.commit(move(TERMS, WEST));
    rep.commit(rename(TERMS, "rules"));
    scenario.assertLoses("overwrites the name");
  }

  @Test
  void ownMoveDoesNotShowTheParentThatAMergeForwardedItTo() {
    office.commit(merge(ACME, BOLT));
    rep.send(move(TERMS, ACME)).addRedirect(0, ACME, BOLT).commit();
    rep.commit(move(TERMS, WEST));
    scenario.assertLoses("overwrites the parent");
  }

  @Test
  void ownMoveDoesNotShowALaterMoveOfAnotherDevice() {
    rep.commit(move(TERMS, WEST));
    office.advanceBase();
    office.commit(move(TERMS, EAST));
    rep.commit(move(TERMS, ACME));
    scenario.assertLoses("overwrites the parent");
  }

  @Test
  void moveOfACloneIsNotOwn() {
    rep.createClone("clone").commit(move(TERMS, WEST));
    rep.commit(move(TERMS, EAST));
    scenario.assertLoses("overwrites the parent");
  }

  @Test
  void moveThatTheViewSkippedDoesNotShowItsNodeAsDiscarded() {
    scenario.refuseAfter(office, rep, move(BOLT, ACME));
    rep.commit(move(ACME, BOLT));
    rep.commit(delete(EAST));
    scenario.assertLoses("discards the existence");
  }

  @Test
  void reportsDeleteOfOrderThatAPendingDeleteOfACloneHid() {
    rep.commit(delete(ACME_ORDERS));
    office.advanceBase();
    office.commit(ensure(ACME, "orders"), insert(ACME_ORDERS, "order"));
    rep.download();
    rep.commit(delete(ACME));
    scenario.assertLoses("discards the existence");
    scenario.assertViolates(Promise.SERIALIZABLE, "UNSEEN_CHANGE");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusalNamesAWriteBelowTheBaseOnlyWhileThePredecessorIsPending(boolean isPending) {
    rep.commit(set(ACME, "phone", "2"));
    office.advanceBase();
    Scenario.Upload edit = office.commit(set(ACME, "phone", "3"));
    rep.download();
    if (!isPending) {
      rep.receiveVerdicts();
    }
    rep.send(set(ACME, "phone", "4"))
        .setEffectiveBase(Scenario.SETUP_TIMESTAMP)
        .refuse(VALUE_CHANGED, edit.getOperation(0));
    if (isPending) {
      scenario.assertPasses();
    } else {
      scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "expected {COMMITTED");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"office", "rep"})
  void resolveOfARetryHasTheAuthorWhoRetried(String author) {
    Scenario.Upload failed = refuseOrderThatCanBeRetried();
    Scenario.Upload retry = office.retry(failed).commit();
    CommittedOperation conflict = retry.getOperation(0).toBuilder().setAuthor(author).build();
    rep.receiveVerdicts();
    rep.send(resolve(failed.transaction.getId())).refuse(ALREADY_RESOLVED, conflict);
    if (author.equals("office")) {
      scenario.assertPasses();
    } else {
      scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "the conflict is");
    }
  }

  @Test
  void failedOperationDoesNotComeBeforeAWriteThatStillDiffers() {
    office.commit(rename(ACME_CONTACT, "away"), insert(ACME, "contact"));
    Scenario.Upload refused = scenario.refuseAfter(office, rep, move(ACME_CONTACT, TERMS));
    rep.send(ensure(ACME, "contact")).failWith(NAME_TAKEN, refused);
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "expected {REFUSED");
  }

  @Test
  void concurrentAdditionDoesNotHideAnAcknowledgedWriteThatBrokeTheBound() {
    Scenario.Upload refused = scenario.refuseAfter(office, rep, add(ACME, "stock", 1));
    office.commit(set(ACME, "stock", 0));
    Scenario.Upload sale = rep.send(addWithin(ACME, "stock", -5, "0", "")).setTimestamp(1000);
    office.commit(add(ACME, "stock", 1));
    sale.failWith(BOUND_BROKEN, refused);
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "expected {REFUSED");
  }

  @Test
  void failedOperationIsNoCauseIfTheCounterDiffersOnlyByAConcurrentAddition() {
    Scenario.Upload refused = scenario.refuseAfter(office, rep, add(ACME, "stock", 10));
    office.commit(add(ACME, "stock", -3), add(ACME, "stock", 3));
    Scenario.Upload sale = rep.send(addWithin(ACME, "stock", -15, "0", "")).setTimestamp(1000);
    office.commit(add(ACME, "stock", -1));
    sale.failWith(BOUND_BROKEN, refused);
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "expected {REFUSED");
  }

  @ParameterizedTest
  @ValueSource(strings = {"office", "rep"})
  void resolutionHasTheAuthorWhoRetried(String author) {
    Scenario.Upload failed = refuseOrderThatCanBeRetried();
    CommittedOperation resolve = office.retry(failed).commit().getOperation(0);
    Resolution.Builder resolution =
        Resolution.newBuilder()
            .setTransaction(failed.transaction.getId())
            .setResolvedBy(resolve.toBuilder().setAuthor(author));
    rep.recorder.recordVerdicts(VerdictBatch.newBuilder().addResolutions(resolution).build());
    if (author.equals("office")) {
      scenario.assertPasses();
    } else {
      scenario.assertViolates(Promise.EXACTLY_ONCE, "is not the operation that retried");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expectNamesTheAdditionThatCreatedTheField(boolean isConcurrent) {
    Transaction read = rep.save(Operations.expectAtMost(ACME, "visits", -16));
    Scenario.Upload sent = isConcurrent ? rep.send(read) : null;
    office.commit(add(ACME, "visits", -4));
    sent = isConcurrent ? sent : rep.send(read);
    Scenario.Upload second = office.commit(add(ACME, "visits", -2));
    sent.setTimestamp(1000).refuse(GuardFailure.PREDICATE_FALSE, second.getOperation(0));
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "expected {REFUSED");
  }

  private Scenario.Upload refuseOrderThatCanBeRetried() {
    Scenario.Upload failed = scenario.refuseAfter(office, rep, insert(ACME, "order"));
    office.commit(set(TERMS, "days", null));
    office.advanceBase();
    return failed;
  }
}
