package io.nomadtree.simulator.checker;

import static io.nomadtree.protocol.GuardFailure.BOUND_BROKEN;
import static io.nomadtree.protocol.GuardFailure.CYCLE;
import static io.nomadtree.protocol.GuardFailure.NODE_ENDED;
import static io.nomadtree.protocol.GuardFailure.NODE_MISSING;
import static io.nomadtree.protocol.GuardFailure.PREDICATE_FALSE;
import static io.nomadtree.protocol.GuardFailure.UNSEEN_CHANGE;
import static io.nomadtree.simulator.checker.Operations.add;
import static io.nomadtree.simulator.checker.Operations.addFallback;
import static io.nomadtree.simulator.checker.Operations.addWithin;
import static io.nomadtree.simulator.checker.Operations.createField;
import static io.nomadtree.simulator.checker.Operations.createPinnedReference;
import static io.nomadtree.simulator.checker.Operations.delete;
import static io.nomadtree.simulator.checker.Operations.ensure;
import static io.nomadtree.simulator.checker.Operations.expectAtMost;
import static io.nomadtree.simulator.checker.Operations.expectEquals;
import static io.nomadtree.simulator.checker.Operations.insert;
import static io.nomadtree.simulator.checker.Operations.merge;
import static io.nomadtree.simulator.checker.Operations.move;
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

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Operation;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Wrong verdicts that a checker accepts if it guesses the author's view or trusts the verdict. */
class WrongVerdictTest {
  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");

  static Stream<Operation> streamForwardedWork() {
    return Stream.of(insert(ACME, "order"), move(TERMS, ACME), add(ACME, "stock", 5));
  }

  @ParameterizedTest
  @MethodSource("streamForwardedWork")
  void rejectsDeleteOfOwnWorkThatUnseenMergeForwarded(Operation work) {
    office.commit(merge(ACME, BOLT));
    rep.send(work).addRedirect(0, ACME, BOLT).commit();
    rep.commit(delete(BOLT));
    scenario.assertViolates(Promise.SERIALIZABLE, "UNSEEN_CHANGE");
    scenario.assertLoses("discards");
  }

  @Test
  void rejectsDependentExpectThatHolds() {
    Scenario.Upload failed = scenario.refuseAfter(office, rep, add(ACME, "stock", 0));
    rep.send(insert(ACME, "order"), expectAtMost(ACME, "stock", 1000))
        .setOperationIndex(1)
        .failWith(PREDICATE_FALSE, failed);
    assertExpects("COMMITTED");
  }

  @Test
  void rejectsInvalidOrderWhoseBoundUnseenWriteBrokeBehindSeenMerge() {
    office.commit(set(BOLT, "stock", 10), merge(ACME, BOLT));
    rep.advanceBase();
    office.commit(add(BOLT, "stock", -8));
    rep.send(addWithin(ACME, "stock", -5, "0", ""))
        .reject(ErrorCode.GUARD_FALSE_AT_BASE, BOUND_BROKEN);
    assertExpects("REFUSED");
  }

  @Test
  void rejectsDeliveryAsCauseOfBackorder() {
    office.commit(add(ACME, "stock", -9));
    Scenario.Upload delivery = office.commit(add(ACME, "stock", 1));
    sendSaleAndReadOfStatus(ACME).refuse(PREDICATE_FALSE, delivery.getOperation(0));
    assertExpects("INVALID");
  }

  @Test
  void rejectsForwardingToReplacedHolderOfName() {
    office.commit(merge(BOLT_CONTACT, TERMS));
    office.commit(insert(BOLT, "contact"));
    office.commit(merge(ACME, BOLT));
    rep.send(insert(ACME_CONTACT, "note")).addRedirect(0, ACME_CONTACT, TERMS).commit();
    scenario.assertViolates(Promise.SERIALIZABLE, "expected {COMMITTED, redirect");
  }

  @Test
  void rejectsDeleteOfNodeThatNeverExisted() {
    rep.commit(delete(getEnsuredId(BOLT, "missing")));
    scenario.assertViolates(Promise.SERIALIZABLE, "NODE_MISSING");
  }

  @Test
  void rejectsSecondMergeIntoOtherTarget() {
    office.commit(merge(ACME, BOLT));
    rep.commit(merge(ACME, TERMS));
    scenario.assertViolates(Promise.SERIALIZABLE, "NODE_ENDED");
  }

  @Test
  void rejectsRefusedDeleteOfMergedNode() {
    Scenario.Upload merge = office.commit(merge(ACME, BOLT));
    rep.send(delete(ACME)).refuse(NODE_ENDED, merge.getOperation(0));
    assertExpects("COMMITTED");
  }

  @Test
  void rejectsDependentDeleteAfterFailedMoveWithinSubtree() {
    Scenario.Upload failed = scenario.refuseAfter(office, rep, move(ACME_NOTE, ACME_CONTACT));
    rep.send(delete(ACME)).failWith(UNSEEN_CHANGE, failed);
    assertExpects("COMMITTED");
  }

  @Test
  void rejectsInvalidOrderWithPinnedReferenceToDeletedProduct() {
    office.commit(delete(BOLT));
    rep.advanceBase();
    rep.send(insert(ACME, "order", createField("product", createPinnedReference(BOLT))))
        .reject(ErrorCode.GUARD_FALSE_AT_BASE, NODE_MISSING);
    assertExpects("COMMITTED");
  }

  @Test
  void rejectsDependencyOfCycleOnFailedEnsureOutsideIt() {
    office.commit(move(EAST, ACME));
    Scenario.Upload failed = scenario.refuseAfter(office, rep, ensure(TERMS, "notes"));
    rep.send(move(WEST, BOLT)).failWith(CYCLE, failed);
    assertExpects("REFUSED");
  }

  @Test
  void rejectsMergeThatKeptOutcomeOfOtherwise() {
    office.commit(set(TERMS, "stock", 10), set(BOLT, "stock", 10));
    rep.advanceBase();
    Scenario.Upload merge = office.commit(merge(TERMS, BOLT));
    sendSaleAndReadOfStatus(TERMS).refuse(PREDICATE_FALSE, merge.getOperation(0));
    assertExpects("COMMITTED");
  }

  @Test
  void rejectsMergeThatDivertedSaleAsCauseOfBrokenBound() {
    Scenario.Upload merge = office.commit(merge(ACME_ORDERS, BOLT));
    rep.send(add(ACME_ORDERS, "stock", -10)).addRedirect(0, ACME_ORDERS, BOLT).commit();
    office.commit(ensure(ACME, "orders"), add(ACME_ORDERS, "stock", -20));
    rep.send(addWithin(ACME_ORDERS, "stock", -5, "-15", ""))
        .refuse(BOUND_BROKEN, merge.getOperation(0));
    assertExpects("REFUSED");
  }

  private Scenario.Upload sendSaleAndReadOfStatus(ByteString product) {
    ByteString line = scenario.getNextInsertedId(0);
    return rep.send(
            insert(ACME, "line", createField("status", "open")),
            addFallback(addWithin(product, "stock", -5, "0", ""), set(line, "status", "back")),
            expectEquals(line, "status", "open"))
        .setOperationIndex(2);
  }

  private void assertExpects(String status) {
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "expected {" + status);
  }
}
