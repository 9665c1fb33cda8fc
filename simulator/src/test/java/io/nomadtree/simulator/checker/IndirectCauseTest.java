package io.nomadtree.simulator.checker;

import static io.nomadtree.simulator.checker.Operations.add;
import static io.nomadtree.simulator.checker.Operations.addFallback;
import static io.nomadtree.simulator.checker.Operations.addWithin;
import static io.nomadtree.simulator.checker.Operations.delete;
import static io.nomadtree.simulator.checker.Operations.ensure;
import static io.nomadtree.simulator.checker.Operations.expectEquals;
import static io.nomadtree.simulator.checker.Operations.insert;
import static io.nomadtree.simulator.checker.Operations.max;
import static io.nomadtree.simulator.checker.Operations.merge;
import static io.nomadtree.simulator.checker.Operations.min;
import static io.nomadtree.simulator.checker.Operations.move;
import static io.nomadtree.simulator.checker.Operations.set;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.ACME_CONTACT;
import static io.nomadtree.simulator.checker.Scenario.ACME_ORDERS;
import static io.nomadtree.simulator.checker.Scenario.BOLT;
import static io.nomadtree.simulator.checker.Scenario.BOLT_CONTACT;
import static io.nomadtree.simulator.checker.Scenario.EAST;
import static io.nomadtree.simulator.checker.Scenario.TERMS;
import static io.nomadtree.simulator.checker.Scenario.WEST;
import static io.nomadtree.simulator.checker.Scenario.getEnsuredId;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import org.junit.jupiter.api.Test;

/** Verdicts whose cause lies behind a merge, an {@code otherwise} or a failed predecessor. */
class IndirectCauseTest {
  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");

  @Test
  void acceptsRemovalOfCounterAsCauseAlthoughOwnMinWouldRestoreIt() {
    refuseSaleAfterOwnMin(null);
    scenario.assertPasses();
  }

  @Test
  void rejectsOverwriteAwayFromBoundAsCause() {
    refuseSaleAfterOwnMin(12);
    assertViolates("did not cause that");
  }

  @Test
  void keepsMergeInViewAfterOwnDeleteFromOlderBase() {
    office.commit(merge(ACME_CONTACT, TERMS));
    long mergeTimestamp = scenario.getLastTimestamp();
    rep.commit(delete(ACME));
    rep.setBase(mergeTimestamp);
    rep.send(merge(ACME_CONTACT, BOLT)).reject(ErrorCode.GUARD_FALSE_AT_BASE);
    scenario.assertPasses();
  }

  @Test
  void acceptsRefusalWhenOneTransactionMergedAndReopenedParentOfCounterpart() {
    ByteString source = office.commit(insert(ACME_ORDERS, "year")).getNodeId(0);
    rep.advanceBase();
    ByteString boltOrders = getEnsuredId(BOLT, "orders");
    office.commit(ensure(BOLT, "orders"), insert(boltOrders, "year"), insert(TERMS, "year"));
    Scenario.Upload merge = office.commit(merge(ACME, BOLT));
    office.commit(merge(boltOrders, TERMS), ensure(BOLT, "orders"));
    rep.send(insert(source, "")).refuse(GuardFailure.NODE_ENDED, merge.getOperation(0));
    scenario.assertPasses();
  }

  @Test
  void demandsNoDependencyOnFailedAddThatRanItsOtherwiseInView() {
    rejectAddToTextAfterFailedAdd(-1);
    scenario.assertPasses();
  }

  @Test
  void demandsDependencyOnFailedAddThatKeptItsBoundInView() {
    rejectAddToTextAfterFailedAdd(1);
    assertViolates("depends_on is unset");
  }

  @Test
  void acceptsDependencyOfCycleOnFailedEnsureThatForwardedItsDestination() {
    failCycleAfterInsertForwardedTo(BOLT_CONTACT);
    scenario.assertPasses();
  }

  @Test
  void rejectsDependencyOfCycleOnRedirectOutsideIt() {
    failCycleAfterInsertForwardedTo(TERMS);
    assertViolates("needs no effect of");
  }

  @Test
  void acceptsMergeThatChangedOutcomeOfOtherwise() {
    refuseReadOfStatusAfterForwardedSale(0, null);
    scenario.assertPasses();
  }

  @Test
  void rejectsMergeThatKeptOutcomeOfOtherwise() {
    refuseReadOfStatusAfterForwardedSale(10, "backorder");
    assertViolates("did not cause that");
  }

  @Test
  void acceptsMergeThatDivertedDelivery() {
    refuseSaleAfterDivertedAdd(10);
    scenario.assertPasses();
  }

  @Test
  void rejectsMergeThatDivertedSale() {
    refuseSaleAfterDivertedAdd(-10);
    assertViolates("did not cause that");
  }

  @Test
  void acceptsDependencyOfFieldGuardOnFailedEnsureOfForwardedParent() {
    failAddToTextOfForwardedEnsure(ensure(ACME, "orders"));
    scenario.assertPasses();
  }

  @Test
  void rejectsDependencyOfFieldGuardOnFailedEnsureOfOtherNode() {
    failAddToTextOfForwardedEnsure(ensure(WEST, "orders"));
    assertViolates("needs no effect of");
  }

  @Test
  void acceptsDeleteThatBlocksPathThroughTwoMergesOfOneTransaction() {
    office.commit(merge(ACME, BOLT), merge(BOLT_CONTACT, TERMS));
    rep.advanceBase();
    Scenario.Upload delete = office.commit(delete(TERMS));
    rep.send(insert(ACME_CONTACT, "")).refuse(GuardFailure.NODE_ENDED, delete.getOperation(0));
    scenario.assertPasses();
  }

  @Test
  void demandsUnseenMergeAsCauseAlthoughDeleteBlocksItsPath() {
    office.commit(merge(ACME, BOLT), merge(BOLT_CONTACT, TERMS));
    Scenario.Upload delete = office.commit(delete(TERMS));
    rep.send(insert(ACME_CONTACT, "")).refuse(GuardFailure.NODE_ENDED, delete.getOperation(0));
    assertViolates("did not cause that");
  }

  @Test
  void endsChildAboveBaseOfOwnDeleteInLaterView() {
    office.commit(ensure(ACME_ORDERS, "year"));
    long childTimestamp = scenario.getLastTimestamp();
    office.advanceBase();
    office.commit(delete(ACME_ORDERS));
    rep.commit(delete(ACME_ORDERS), ensure(ACME, "orders"));
    rep.setBase(childTimestamp);
    rep.commit(Operations.expectChildren(ACME_ORDERS));
    scenario.assertPasses();
  }

  @Test
  void acceptsDependencyOnFailedResetOfFieldThatDecidedOtherwise() {
    office.commit(add(ACME_ORDERS, "count", 1));
    rep.advanceBase();
    Scenario.Upload failed =
        scenario.refuseAfter(office, rep, delete(ACME_ORDERS), ensure(ACME, "orders"));
    ByteString line = scenario.getNextInsertedId(0);
    rep.send(
            insert(EAST, ""),
            addFallback(expectEquals(ACME_ORDERS, "count", 1), set(line, "status", "held")),
            expectEquals(line, "status", "held"))
        .setOperationIndex(2)
        .failWith(failed);
    scenario.assertPasses();
  }

  @Test
  void acceptsRefusalWhenOneTransactionMergedCounterpartAndRenamedItsSuccessor() {
    Scenario.Upload merge = office.commit(merge(ACME, BOLT));
    office.commit(
        merge(BOLT_CONTACT, TERMS),
        insert(BOLT, "contact"),
        Operations.rename(scenario.getNextInsertedId(1), "b"));
    rep.send(insert(ACME_CONTACT, "")).refuse(GuardFailure.NODE_ENDED, merge.getOperation(0));
    scenario.assertPasses();
  }

  @Test
  void demandsNoDependencyForNameThatOwnForwardedEnsureHasTaken() {
    office.commit(merge(ACME_ORDERS, BOLT));
    rep.advanceBase();
    office.commit(Operations.rename(BOLT_CONTACT, "b"));
    rep.send(ensure(ACME_ORDERS, "contact"))
        .addRedirect(0, ACME_ORDERS, BOLT)
        .addRedirect(0, getEnsuredId(ACME_ORDERS, "contact"), getEnsuredId(BOLT, "contact"))
        .commit();
    scenario.refuseAfter(office, rep, delete(BOLT_CONTACT));
    rep.send(insert(BOLT, "contact")).reject(ErrorCode.GUARD_FALSE_AT_BASE);
    scenario.assertPasses();
  }

  @Test
  void acceptsDeleteAfterFailedMoveBelowFailedEnsureThatAuthorEnded() {
    ByteString outer = getEnsuredId(BOLT, "a");
    Scenario.Upload failed =
        scenario.refuseAfter(office, rep, ensure(BOLT, "a"), ensure(outer, "b"));
    rep.advanceBase();
    rep.send(move(ACME_CONTACT, getEnsuredId(outer, "b"))).failWith(failed);
    rep.send(delete(outer)).failWith(failed);
    rep.commit(delete(ACME));
    scenario.assertPasses();
  }

  @Test
  void knowsNameThatAuthorGaveToNodeAboveInheritedBaseBeforeMovingIt() {
    ByteString node = office.commit(insert(ACME, "a")).getNodeId(0);
    rep.advanceBase();
    rep.commit(Operations.rename(node, "b"), move(node, BOLT));
    rep.setBase(Scenario.SETUP_TIMESTAMP);
    rep.commit(Operations.rename(node, "c"));
    scenario.assertPasses();
  }

  @Test
  void acceptsInvalidUseOfNodeThatOwnDeleteFromLaterBaseEnded() {
    office.commit(move(ACME_CONTACT, TERMS));
    rep.advanceBase();
    rep.commit(delete(TERMS));
    rep.setBase(Scenario.SETUP_TIMESTAMP);
    rep.send(set(ACME_CONTACT, "phone", "2")).reject(ErrorCode.GUARD_FALSE_AT_BASE);
    scenario.assertPasses();
  }

  @Test
  void demandsNoDependencyForNameOfEnsuredNodeAtTheBase() {
    office.commit(Operations.rename(BOLT_CONTACT, "orders"));
    rep.advanceBase();
    office.commit(Operations.rename(BOLT_CONTACT, "b"));
    rep.commit(move(BOLT_CONTACT, ACME));
    scenario.refuseAfter(office, rep, delete(BOLT_CONTACT));
    rep.send(insert(ACME, "orders")).reject(ErrorCode.GUARD_FALSE_AT_BASE);
    scenario.assertPasses();
  }

  private void refuseSaleAfterOwnMin(Integer overwrittenStock) {
    office.commit(set(ACME, "stock", "unknown"));
    Scenario.Upload overwrite = office.commit(set(ACME, "stock", overwrittenStock));
    office.commit(add(ACME, "stock", overwrittenStock == null ? 2 : -10));
    rep.commit(min(ACME, "stock", 26));
    rep.send(addWithin(ACME, "stock", -5, "0", ""))
        .refuse(GuardFailure.BOUND_BROKEN, overwrite.getOperation(0));
  }

  private void rejectAddToTextAfterFailedAdd(int delta) {
    scenario.refuseAfter(
        office,
        rep,
        addFallback(addWithin(BOLT, "count", delta, "0", ""), set(Scenario.ACME_NOTE, "x", 1)));
    rep.commit(max(BOLT, "count", "c"));
    rep.send(add(BOLT, "count", 1)).reject(ErrorCode.GUARD_FALSE_AT_BASE);
  }

  private void failCycleAfterInsertForwardedTo(ByteString target) {
    office.commit(merge(ACME_ORDERS, target));
    rep.advanceBase();
    Scenario.Upload failed = scenario.refuseAfter(office, rep, ensure(ACME, "orders"));
    ByteString destination = target.equals(TERMS) ? BOLT_CONTACT : scenario.getNextInsertedId(0);
    rep.send(insert(ACME_ORDERS, ""), move(BOLT, destination))
        .setOperationIndex(1)
        .failWith(failed);
  }

  private void refuseReadOfStatusAfterForwardedSale(int survivorStock, String expectedStatus) {
    office.commit(set(BOLT, "stock", survivorStock));
    rep.advanceBase();
    Scenario.Upload merge = office.commit(merge(ACME, BOLT));
    ByteString line = scenario.getNextInsertedId(0);
    rep.send(
            insert(EAST, ""),
            addFallback(addWithin(ACME, "stock", -5, "0", ""), set(line, "status", "backorder")),
            expectEquals(line, "status", expectedStatus))
        .setOperationIndex(2)
        .refuse(GuardFailure.PREDICATE_FALSE, merge.getOperation(0));
  }

  private void refuseSaleAfterDivertedAdd(int delta) {
    Scenario.Upload merge = office.commit(merge(ACME_ORDERS, TERMS));
    rep.send(add(ACME_ORDERS, "count", delta)).addRedirect(0, ACME_ORDERS, TERMS).commit();
    office.commit(ensure(ACME, "orders"));
    rep.send(addWithin(ACME_ORDERS, "count", -5, "0", ""))
        .refuse(GuardFailure.BOUND_BROKEN, merge.getOperation(0));
  }

  private void failAddToTextOfForwardedEnsure(Operation failedEnsure) {
    office.commit(
        ensure(BOLT, "year"),
        set(getEnsuredId(BOLT, "year"), "count", "text"),
        merge(ACME_ORDERS, BOLT));
    rep.advanceBase();
    Scenario.Upload failed = scenario.refuseAfter(office, rep, failedEnsure);
    rep.send(ensure(ACME_ORDERS, "year"), add(getEnsuredId(ACME_ORDERS, "year"), "count", 1))
        .setOperationIndex(1)
        .failWith(failed);
  }

  private void assertViolates(String messagePart) {
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, messagePart);
  }

  @Test
  void acceptsDeleteAfterFailedMoveBelowEnsuredNodeThatFailedMergeEnded() {
    ByteString outer = getEnsuredId(BOLT, "a");
    Scenario.Upload setup = office.commit(ensure(BOLT, "a"), ensure(outer, "b"));
    Scenario.Upload delete = office.commit(delete(getEnsuredId(outer, "b")));
    rep.send(move(ACME_CONTACT, getEnsuredId(outer, "b")))
        .refuse(GuardFailure.NODE_ENDED, delete.getOperation(0));
    rep.send(merge(outer, ACME)).refuse(GuardFailure.UNSEEN_CHANGE, setup.getOperation(0));
    rep.commit(delete(ACME));
    scenario.assertPasses();
  }
}
