package io.nomadtree.simulator.checker;

import static io.nomadtree.protocol.GuardFailure.BOUND_BROKEN;
import static io.nomadtree.protocol.GuardFailure.UNSEEN_CHANGE;
import static io.nomadtree.simulator.checker.Operations.add;
import static io.nomadtree.simulator.checker.Operations.addWithin;
import static io.nomadtree.simulator.checker.Operations.delete;
import static io.nomadtree.simulator.checker.Operations.ensure;
import static io.nomadtree.simulator.checker.Operations.insert;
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
import static io.nomadtree.simulator.checker.Scenario.TERMS;
import static io.nomadtree.simulator.checker.Scenario.WEST;
import static io.nomadtree.simulator.checker.Scenario.getEnsuredId;

import io.nomadtree.protocol.ErrorCode;
import org.junit.jupiter.api.Test;

/** Forged verdicts behind own merges, failed predecessors and forwarded operations. */
class ForgedLossTest {
  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");

  @Test
  void reportsOverwriteOfUnseenValueThatOwnMergeCopied() {
    office.commit(set(ACME_ORDERS, "count", 3));
    rep.commit(mergeWithChildren(ACME, BOLT));
    rep.commit(set(getEnsuredId(BOLT, "orders"), "count", 0));
    scenario.assertLoses("overwrites");
  }

  @Test
  void reportsOverwriteOfUnseenValueThatOwnMergeHid() {
    var pending = rep.save(mergeWithChildren(ACME, BOLT));
    office.commit(set(ACME_CONTACT, "phone", "3"));
    rep.download();
    office.commit(rename(BOLT_CONTACT, "former"));
    rep.send(pending).commit();
    rep.commit(set(ACME_CONTACT, "phone", "4"));
    scenario.assertLoses("overwrites");
  }

  @Test
  void unrelatedMergeDoesNotExcuseValueThatOnlyEarlierViewDisplayed() {
    var pending = rep.save(mergeWithChildren(TERMS, EAST));
    office.commit(set(ACME, "phone", "3"));
    rep.download();
    office.commit(set(ACME, "phone", "1"));
    rep.send(pending).commit();
    rep.commit(set(ACME, "phone", "2"));
    scenario.assertLoses("overwrites");
  }

  @Test
  void unrelatedMergeDoesNotExcuseUncarriedValueThatBaseLacked() {
    rep.evictEast();
    var pending = rep.save(mergeWithChildren(TERMS, WEST));
    office.commit(set(BOLT, "phone", "3"));
    rep.download();
    office.commit(set(BOLT, "phone", null));
    rep.send(pending).commit();
    rep.commit(set(BOLT, "phone", "2"));
    scenario.assertLoses("overwrites");
  }

  @Test
  void unrelatedFailureDoesNotExcuseValueThatOnlyEarlierViewDisplayed() {
    var pending = rep.save(delete(TERMS));
    var unseen = office.commit(set(TERMS, "days", 30), set(ACME, "phone", "3"));
    rep.download();
    office.commit(set(ACME, "phone", "1"));
    rep.send(pending).refuse(UNSEEN_CHANGE, unseen.getOperation(0));
    rep.commit(set(ACME, "phone", "2"));
    scenario.assertLoses("overwrites");
  }

  @Test
  void reportsDeleteOfUnseenOrderThatOwnMergeMoved() {
    office.commit(insert(ACME, "order"));
    rep.commit(mergeWithChildren(ACME, BOLT));
    rep.commit(delete(BOLT));
    scenario.assertLoses("discards the existence");
  }

  @Test
  void reportsMergeOfUncarriedDuplicateWithUnseenField() {
    rep.evictEast();
    office.commit(set(BOLT, "phone", "3"));
    rep.commit(mergeWithChildren(BOLT, WEST));
    scenario.assertLoses("discards the field");
  }

  @Test
  void reportsDeleteOfNodeThatWasMovedBelowFailedDelete() {
    var pending = rep.save(delete(WEST));
    var unseen = office.commit(move(TERMS, ACME));
    rep.download();
    rep.send(pending).refuse(UNSEEN_CHANGE, unseen.getOperation(0));
    rep.commit(delete(ACME));
    scenario.assertLoses("discards the existence");
  }

  @Test
  void reportsDeleteOfFieldThatFailedDeleteHid() {
    var pending = rep.save(delete(WEST));
    var unseen = office.commit(set(ACME, "phone", "3"));
    rep.download();
    rep.send(pending).refuse(UNSEEN_CHANGE, unseen.getOperation(0));
    rep.commit(delete(ACME));
    scenario.assertLoses("discards the field");
  }

  @Test
  void reportsDeleteOfNodeThatFailedMoveWasToSave() {
    scenario.refuseAfter(office, rep, move(ACME_NOTE, EAST), delete(WEST));
    rep.commit(delete(ACME));
    scenario.assertLoses("discards the existence");
  }

  @Test
  void reportsDeleteOfCounterThatFailedMergeDisplaysAtItsTarget() {
    office.commit(delete(ACME_NOTE), set(ACME_ORDERS, "count", 3));
    rep.advanceBase();
    scenario.refuseAfter(office, rep, mergeWithChildren(ACME, BOLT));
    rep.commit(delete(ACME));
    scenario.assertLoses("discards");
  }

  @Test
  void reportsDeleteOfUncarriedDuplicateWhoseChildFailedMergeWasToSave() {
    rep.evictEast();
    scenario.refuseAfter(office, rep, mergeWithChildren(BOLT, WEST));
    rep.commit(delete(BOLT));
    scenario.assertLoses("discards");
  }

  @Test
  void ownEnsureBeforeDeleteDoesNotShowLaterEnsureOfAnotherDevice() {
    rep.commit(ensure(ACME, "orders"), delete(ACME_ORDERS));
    office.advanceBase();
    office.commit(ensure(ACME, "orders"));
    rep.commit(delete(ACME_ORDERS));
    scenario.assertLoses("discards");
  }

  @Test
  void reportsOverwriteOfForwardedAddition() {
    office.commit(mergeWithChildren(ACME, BOLT));
    rep.send(add(ACME, "stock", 1)).addRedirect(0, ACME, BOLT).commit();
    rep.commit(set(BOLT, "stock", 0));
    scenario.assertLoses("overwrites");
  }

  @Test
  void reportsDeleteOfForwardedOrder() {
    office.commit(merge(ACME, BOLT));
    rep.send(insert(ACME, "order")).addRedirect(0, ACME, BOLT).commit();
    rep.commit(delete(BOLT));
    scenario.assertLoses("discards the existence");
  }

  @Test
  void forwardedPredecessorDoesNotExcuseOrderThatFailsOnDisplayedData() {
    office.commit(merge(TERMS, BOLT));
    var unseen = office.commit(add(ACME, "stock", -1), add(ACME, "stock", 1));
    rep.send(insert(TERMS, "order")).addRedirect(0, TERMS, BOLT).commit();
    rep.send(addWithin(ACME, "stock", -11, "0", "")).refuse(BOUND_BROKEN, unseen.getOperation(0));
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "an order fails");
  }

  @Test
  void reportsObservedMergeThatCopiesFailedAddition() {
    office.commit(add(ACME_ORDERS, "count", 3));
    rep.advanceBase();
    scenario.refuseAfter(office, rep, add(ACME_ORDERS, "count", 100));
    rep.commit(
        ensure(BOLT, "orders"), set(getEnsuredId(BOLT, "orders"), "count", 103), merge(ACME, BOLT));
    scenario.assertViolates(Promise.SERIALIZABLE, "UNSEEN_CHANGE");
  }

  @Test
  void reportsObservedMergeThatCopiesOutdatedValue() {
    office.commit(add(ACME_ORDERS, "count", 3));
    rep.advanceBase();
    office.commit(add(ACME_ORDERS, "count", 4));
    rep.commit(
        ensure(BOLT, "orders"), set(getEnsuredId(BOLT, "orders"), "count", 3), merge(ACME, BOLT));
    scenario.assertLoses("discards the field");
  }

  @Test
  void reportsResolveThatMissesAcknowledgedVerdictOfOwnChain() {
    var failed = scenario.refuseAfter(office, rep, set(ACME, "phone", "2"));
    rep.send(Operations.resolve(failed.transaction.getId())).reject(ErrorCode.NOT_FOUND);
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "NOT_FOUND");
  }
}
