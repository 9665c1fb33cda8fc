package io.nomadtree.simulator.checker;

import static io.nomadtree.protocol.GuardFailure.BOUND_BROKEN;
import static io.nomadtree.protocol.GuardFailure.UNSEEN_CHANGE;
import static io.nomadtree.simulator.checker.Operations.add;
import static io.nomadtree.simulator.checker.Operations.addWithin;
import static io.nomadtree.simulator.checker.Operations.delete;
import static io.nomadtree.simulator.checker.Operations.ensure;
import static io.nomadtree.simulator.checker.Operations.insert;
import static io.nomadtree.simulator.checker.Operations.max;
import static io.nomadtree.simulator.checker.Operations.merge;
import static io.nomadtree.simulator.checker.Operations.mergeWithChildren;
import static io.nomadtree.simulator.checker.Operations.set;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.ACME_ORDERS;
import static io.nomadtree.simulator.checker.Scenario.BOLT;
import static io.nomadtree.simulator.checker.Scenario.TERMS;
import static io.nomadtree.simulator.checker.Scenario.getEnsuredId;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.VerdictBatch;
import org.junit.jupiter.api.Test;

/** Forged histories that resemble a case which the checker accepts. */
class ForgedExcuseTest {
  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");

  @Test
  void reportsMergeThatDiscardsUncarriedNamesake() {
    rep.evictEast();
    rep.commit(mergeWithChildren(BOLT, ACME));
    scenario.assertLoses("discards the existence");
  }

  @Test
  void reportsDeleteOfOrderThatWasForwardedFromOutsideTheView() {
    rep.evictEast();
    rep.observeNothing();
    office.commit(merge(BOLT, ACME));
    rep.send(insert(BOLT, "order"), delete(ACME)).addRedirect(0, BOLT, ACME).commit();
    scenario.assertLoses("discards the existence");
  }

  @Test
  void reportsDeleteOfOrderWhoseUncarriedParentAFailedMoveWasToTakeOut() {
    rep.evictEast();
    rep.observeNothing();
    scenario.refuseAfter(office, rep, Operations.move(BOLT, Scenario.WEST));
    ByteString order = scenario.getNextInsertedId(0);
    rep.commit(insert(BOLT, "order"), delete(Scenario.EAST));
    scenario.assertLoses("existence of node " + Identifiers.formatNodeId(order));
  }

  @Test
  void reportsDeleteOfOrderWhoseUncarriedParentHasMovedIn() {
    rep.evictEast();
    rep.observeNothing();
    office.commit(Operations.move(BOLT, ACME));
    ByteString order = scenario.getNextInsertedId(0);
    rep.commit(insert(BOLT, "order"), delete(ACME));
    scenario.assertLoses("existence of node " + Identifiers.formatNodeId(order));
  }

  @Test
  void reportsDeleteOfUnseenCountOnNodeThatItsTransactionEnsuredOutsideTheView() {
    rep.evictEast();
    rep.observeNothing();
    office.commit(ensure(BOLT, "orders"), add(getEnsuredId(BOLT, "orders"), "count", 3));
    rep.commit(ensure(BOLT, "orders"), delete(Scenario.EAST));
    scenario.assertLoses("discards the field \"count\"");
  }

  @Test
  void reportsDeleteOfUncarriedNodeThatWasEnsuredAgainAfterAnOwnDelete() {
    office.commit(ensure(BOLT, "orders"));
    rep.advanceBase();
    rep.evictEast();
    rep.commit(delete(getEnsuredId(BOLT, "orders")));
    office.advanceBase();
    office.commit(ensure(BOLT, "orders"));
    rep.commit(delete(BOLT));
    scenario.assertLoses("discards the existence");
  }

  @Test
  void reportsObservedMergeThatCopiesFailedAddition() {
    office.commit(add(ACME_ORDERS, "count", 3));
    rep.advanceBase();
    scenario.refuseAfter(office, rep, add(ACME_ORDERS, "count", 100));
    rep.commit(
        ensure(BOLT, "orders"), set(getEnsuredId(BOLT, "orders"), "count", 103), merge(ACME, BOLT));
    scenario.assertLoses("copies a failed write");
  }

  @Test
  void ownAdditionDoesNotExcuseValueThatOnlyEarlierViewDisplayed() {
    var pending = rep.save(delete(TERMS));
    var unseen = office.commit(set(TERMS, "days", 30), set(ACME, "stock", 3));
    rep.download();
    office.commit(set(ACME, "stock", 10));
    rep.send(pending).refuse(UNSEEN_CHANGE, unseen.getOperation(0));
    rep.commit(add(ACME, "stock", 1));
    rep.commit(set(ACME, "stock", 0));
    scenario.assertLoses("overwrites");
  }

  @Test
  void writeThatChangedNothingDoesNotExcuseUnseenAdditionBeforeOwnOne() {
    office.commit(add(ACME, "stock", 30));
    rep.commit(add(ACME, "stock", 1));
    office.commit(max(ACME, "stock", 0));
    rep.commit(set(ACME, "stock", 0));
    scenario.assertLoses("overwrites");
  }

  @Test
  void writeThatChangedNothingDoesNotExcuseUnseenAdditionAfterOwnOne() {
    rep.commit(add(ACME, "stock", 1));
    office.commit(add(ACME, "stock", 30));
    office.commit(max(ACME, "stock", 0));
    rep.commit(set(ACME, "stock", 0));
    scenario.assertLoses("overwrites");
  }

  @Test
  void ownWriteThatChangedNothingDoesNotExcuseUnseenValue() {
    office.commit(set(ACME, "stock", 30));
    rep.commit(max(ACME, "stock", 20));
    office.commit(max(ACME, "stock", 0));
    rep.commit(delete(ACME));
    scenario.assertLoses("discards the field \"stock\"");
  }

  @Test
  void writeThatChangedNothingDoesNotExcuseValueThatOnlyEarlierViewDisplayed() {
    var pending = rep.save(delete(TERMS));
    var unseen = office.commit(set(TERMS, "days", 30), set(ACME, "stock", 3));
    rep.download();
    office.commit(set(ACME, "stock", 10));
    rep.send(pending).refuse(UNSEEN_CHANGE, unseen.getOperation(0));
    rep.commit(add(ACME, "stock", 1));
    office.commit(max(ACME, "stock", 0));
    rep.commit(set(ACME, "stock", 0));
    scenario.assertLoses("overwrites");
  }

  @Test
  void rejectsApparentCreatorOfFieldThatExistedAtTheBase() {
    office.commit(add(ACME, "visits", 1));
    rep.advanceBase();
    var read = rep.send(Operations.expectAtMost(ACME, "visits", 3));
    office.commit(add(ACME, "visits", 9));
    var harmless = office.commit(add(ACME, "visits", -1));
    read.setTimestamp(1000).refuse(GuardFailure.PREDICATE_FALSE, harmless.getOperation(0));
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "expected {REFUSED");
  }

  @Test
  void rejectsApparentCreatorBelowOverwrite() {
    var read = rep.send(Operations.expectAtMost(ACME, "visits", 0));
    office.commit(add(ACME, "visits", 4));
    var second = office.commit(add(ACME, "visits", -2));
    office.commit(set(ACME, "visits", 1));
    office.commit(add(ACME, "visits", 1));
    read.setTimestamp(1000).refuse(GuardFailure.PREDICATE_FALSE, second.getOperation(0));
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "expected {REFUSED");
  }

  @Test
  void rejectsApparentCreatorIfThePredicateHolds() {
    var read = rep.send(Operations.expectAtMost(ACME, "visits", 0));
    office.commit(add(ACME, "visits", -14));
    var second = office.commit(add(ACME, "visits", 2));
    read.setTimestamp(1000).refuse(GuardFailure.PREDICATE_FALSE, second.getOperation(0));
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "its verdict is");
  }

  @Test
  void rejectsMissedAdditionBelowOverwrite() {
    var old = office.commit(add(ACME, "stock", -1));
    var concurrent = office.send(add(ACME, "stock", -8));
    var overwrite = office.send(set(ACME, "stock", 2));
    var order = rep.send(addWithin(ACME, "stock", -5, "0", ""));
    concurrent.commit();
    overwrite.commit();
    order.refuse(BOUND_BROKEN, old.getOperation(0));
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "its verdict is");
  }

  @Test
  void rejectsMissedDecisiveAdditionBehindOwnMaximum() {
    rep.commit(max(ACME, "stock", 10));
    var old = office.commit(add(ACME, "stock", -1));
    var concurrent = office.send(add(ACME, "stock", -8));
    var order = rep.send(addWithin(ACME, "stock", -5, "0", ""));
    concurrent.commit();
    order.refuse(BOUND_BROKEN, old.getOperation(0));
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "its verdict is");
  }

  @Test
  void rejectsResolutionWithoutAuthorForTheSubjectWhoseWorkFailed() {
    receiveResolution(rep, "");
    scenario.assertViolates(Promise.EXACTLY_ONCE, "has no author");
  }

  @Test
  void rejectsResolutionWithAuthorForAnotherSubject() {
    receiveResolution(scenario.addDevice("successor"), "office");
    scenario.assertViolates(Promise.ACCESS_CONTROL, "has an author");
  }

  @Test
  void acceptsResolutionWithoutAuthorForAnotherSubject() {
    receiveResolution(scenario.addDevice("successor"), "");
    scenario.assertPasses();
  }

  private void receiveResolution(Scenario.Device receiver, String author) {
    var id = scenario.refuseAfter(office, rep, insert(ACME, "order")).transaction.getId();
    var resolve = office.commit(Operations.resolve(id)).getOperation(0);
    receiver.recorder.recordVerdicts(
        VerdictBatch.newBuilder()
            .addResolutions(
                Resolution.newBuilder()
                    .setTransaction(id)
                    .setResolvedBy(resolve.toBuilder().setAuthor(author)))
            .build());
  }
}
