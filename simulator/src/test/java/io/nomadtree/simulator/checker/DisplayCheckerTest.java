package io.nomadtree.simulator.checker;

import static io.nomadtree.protocol.GuardFailure.BOUND_BROKEN;
import static io.nomadtree.protocol.GuardFailure.NAME_TAKEN;
import static io.nomadtree.protocol.GuardFailure.UNSEEN_CHANGE;
import static io.nomadtree.protocol.GuardFailure.VALUE_CHANGED;
import static io.nomadtree.simulator.checker.Operations.add;
import static io.nomadtree.simulator.checker.Operations.addWithin;
import static io.nomadtree.simulator.checker.Operations.delete;
import static io.nomadtree.simulator.checker.Operations.ensure;
import static io.nomadtree.simulator.checker.Operations.expectChildren;
import static io.nomadtree.simulator.checker.Operations.insert;
import static io.nomadtree.simulator.checker.Operations.max;
import static io.nomadtree.simulator.checker.Operations.merge;
import static io.nomadtree.simulator.checker.Operations.mergeWithChildren;
import static io.nomadtree.simulator.checker.Operations.move;
import static io.nomadtree.simulator.checker.Operations.rename;
import static io.nomadtree.simulator.checker.Operations.set;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.ACME_CONTACT;
import static io.nomadtree.simulator.checker.Scenario.ACME_NOTE;
import static io.nomadtree.simulator.checker.Scenario.ACME_ORDERS;
import static io.nomadtree.simulator.checker.Scenario.BOLT;
import static io.nomadtree.simulator.checker.Scenario.BOLT_CONTACT;
import static io.nomadtree.simulator.checker.Scenario.EAST;
import static io.nomadtree.simulator.checker.Scenario.WEST;
import static io.nomadtree.simulator.checker.Scenario.getEnsuredId;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Transaction;
import org.junit.jupiter.api.Test;

/** The invariant, from displayed views, and the counts of failures out of caution. */
class DisplayCheckerTest {
  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");

  @Test
  void reportsLossThatFalseObservationLetsPassEveryGuard() {
    office.commit(set(ACME, "phone", "3"));
    Transaction.Builder edit = rep.save(set(ACME, "phone", "2")).toBuilder();
    edit.getOperationsBuilder(0).getSetBuilder().getObservedBuilder().setText("3");
    rep.send(edit.build()).commit();
    scenario.assertLoses("overwrites the field \"phone\"");
    assertThat(scenario.check().violationCount()).isOne();
  }

  @Test
  void reportsOverwriteOfUnseenRemoval() {
    office.commit(set(ACME, "phone", null));
    rep.commit(set(ACME, "phone", "2"));
    scenario.assertLoses("overwrites");
  }

  @Test
  void reportsOverwriteOfValueThatOnlyEarlierViewDisplayed() {
    office.commit(set(ACME, "phone", "3"));
    rep.advanceBase();
    office.commit(set(ACME, "phone", "1"));
    rep.commit(add(BOLT, "stock", 1), set(ACME, "phone", "2"));
    scenario.assertLoses("overwrites");
  }

  @Test
  void reportsOverwriteOfValueThatFailedWriteHid() {
    Scenario.Upload unseen = office.commit(set(ACME, "phone", "3"));
    Transaction hiding = rep.save(set(ACME, "phone", "2"));
    rep.download();
    rep.send(hiding).refuse(VALUE_CHANGED, unseen.getOperation(0));
    rep.commit(set(ACME, "phone", "4"));
    scenario.assertLoses("overwrites");
  }

  @Test
  void reportsDeleteOfOrderThatFailedDeleteOfAncestorHid() {
    Scenario.Upload unseen = office.commit(insert(ACME_CONTACT, "order"));
    Transaction hiding = rep.save(delete(WEST));
    rep.download();
    rep.send(hiding).refuse(UNSEEN_CHANGE, unseen.getOperation(0));
    rep.commit(delete(ACME_CONTACT));
    scenario.assertLoses("discards the existence");
    scenario.assertViolates(Promise.SERIALIZABLE, "depends_on");
  }

  @Test
  void reportsUnobservedReadOfChildrenBehindOwnMergeWithChildren() {
    office.commit(delete(ACME_NOTE), delete(ACME_ORDERS));
    rep.commit(mergeWithChildren(ACME, BOLT));
    rep.observeNothing();
    rep.commit(expectChildren(BOLT));
    scenario.assertLoses("validates");
    scenario.assertViolates(Promise.SERIALIZABLE, "CHILDREN_CHANGED");
  }

  @Test
  void reportsOverwriteOfValueThatPendingCommitOfCloneHid() {
    rep.commit(set(ACME, "phone", "2"));
    office.advanceBase();
    office.commit(set(ACME, "phone", "3"));
    rep.download();
    rep.commit(set(ACME, "phone", "4"));
    scenario.assertLoses("overwrites");
    scenario.assertViolates(Promise.SERIALIZABLE, "expected {REFUSED");
  }

  @Test
  void reportsDeleteOfNodeThatOwnMergeCombinedInViewAlone() {
    office.commit(insert(ACME_CONTACT, "order"));
    rep.advanceBase();
    office.commit(rename(BOLT_CONTACT, "former"));
    rep.send(mergeWithChildren(ACME, BOLT)).addUnobservedIndex(0).commit();
    rep.commit(delete(ACME_CONTACT));
    scenario.assertLoses("discards the existence");
    scenario.assertViolates(Promise.SERIALIZABLE, "UNSEEN_CHANGE");
  }

  @Test
  void countsUncarriedDataAsShownAtBaseOnly() {
    rep.evictEast();
    rep.send(set(BOLT, "phone", "2"), delete(BOLT_CONTACT)).addUnobservedIndex(1).commit();
    scenario.assertPasses();

    office.commit(insert(BOLT, "order"));
    rep.commit(delete(EAST));
    scenario.assertLoses("discards");
  }

  @Test
  void reportsDeleteOfUncarriedNodeThatFailedMoveWasToSave() {
    rep.evictEast();
    scenario.refuseAfter(office, rep, move(BOLT, WEST));
    rep.commit(delete(EAST));
    scenario.assertLoses("discards");
  }

  @Test
  void reportsMergeWithUncarriedNamesake() {
    rep.evictEast();
    rep.commit(mergeWithChildren(ACME, BOLT));
    scenario.assertLoses("discards");
  }

  @Test
  void reportsCopyOfFailedAddition() {
    rep.observeNothing();
    office.commit(add(ACME_ORDERS, "count", 3));
    rep.advanceBase();
    scenario.refuseAfter(office, rep, add(ACME_ORDERS, "count", 100));
    rep.commit(
        ensure(BOLT, "orders"), set(getEnsuredId(BOLT, "orders"), "count", 103), merge(ACME, BOLT));
    scenario.assertLoses("copies a failed write");
  }

  @Test
  void reportsInvalidVerdictForGuardThatDeviceChecked() {
    rep.send(insert(WEST, "acme")).reject(ErrorCode.GUARD_FALSE_AT_BASE, NAME_TAKEN);
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "the device checked that guard");
  }

  @Test
  void countsDeleteThatFailsOnDisplayedData() {
    Scenario.Upload unseen = office.commit(delete(ACME_NOTE), set(ACME, "phone", "2"));
    rep.send(max(ACME, "phone", "2"), delete(ACME))
        .setOperationIndex(1)
        .refuse(UNSEEN_CHANGE, unseen.getOperation(1));
    scenario.assertPasses();
    assertThat(scenario.check().counts())
        .containsEntry("deletesAndMergesFailedOnDisplayedData", 1L)
        .containsEntry("conflictsWithDisplayedResult", 1L);
  }

  @Test
  void reportsOrderThatFailsOnDisplayedData() {
    Scenario.Upload unseen = office.commit(add(ACME, "stock", -1), add(ACME, "stock", 1));
    rep.send(addWithin(ACME, "stock", -11, "0", "")).refuse(BOUND_BROKEN, unseen.getOperation(0));
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "an order fails");
  }
}
