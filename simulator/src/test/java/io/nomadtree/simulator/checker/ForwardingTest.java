package io.nomadtree.simulator.checker;

import static io.nomadtree.protocol.GuardFailure.BOUND_BROKEN;
import static io.nomadtree.protocol.GuardFailure.NODE_ENDED;
import static io.nomadtree.simulator.checker.Operations.add;
import static io.nomadtree.simulator.checker.Operations.addFallback;
import static io.nomadtree.simulator.checker.Operations.addWithin;
import static io.nomadtree.simulator.checker.Operations.createLiveReference;
import static io.nomadtree.simulator.checker.Operations.delete;
import static io.nomadtree.simulator.checker.Operations.ensure;
import static io.nomadtree.simulator.checker.Operations.expectChildren;
import static io.nomadtree.simulator.checker.Operations.expectEquals;
import static io.nomadtree.simulator.checker.Operations.insert;
import static io.nomadtree.simulator.checker.Operations.merge;
import static io.nomadtree.simulator.checker.Operations.mergeWithChildren;
import static io.nomadtree.simulator.checker.Operations.move;
import static io.nomadtree.simulator.checker.Operations.rename;
import static io.nomadtree.simulator.checker.Operations.repoint;
import static io.nomadtree.simulator.checker.Operations.set;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.ACME_CONTACT;
import static io.nomadtree.simulator.checker.Scenario.ACME_ORDERS;
import static io.nomadtree.simulator.checker.Scenario.BOLT;
import static io.nomadtree.simulator.checker.Scenario.BOLT_CONTACT;
import static io.nomadtree.simulator.checker.Scenario.TERMS;
import static io.nomadtree.simulator.checker.Scenario.WEST;
import static io.nomadtree.simulator.checker.Scenario.getEnsuredId;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Operation;
import org.junit.jupiter.api.Test;

/** Promise 2 for fallbacks and merge forwarding. */
class ForwardingTest {
  private static final ByteString BOLT_ORDERS = getEnsuredId(BOLT, "orders");

  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");

  @Test
  void appliesFallbackInsteadOfAddition() {
    office.commit(add(ACME, "stock", -8));
    ByteString line = sendOrder().addFallbackIndex(1).commit().getNodeId(0);
    office.commit(expectEquals(line, "status", "backorder"), expectEquals(ACME, "stock", 2));
    scenario.assertPasses();
    assertThat(scenario.check().counts()).containsEntry("fallbacks", 1L);
  }

  @Test
  void appliesFallbackOfFalsePredicate() {
    office.commit(set(ACME, "hold", "yes"));
    ByteString order = scenario.getNextInsertedId(0);
    rep.send(
            insert(ACME_ORDERS, ""),
            addFallback(expectEquals(ACME, "hold", null), set(order, "status", "hold")))
        .addFallbackIndex(1)
        .commit();
    office.commit(expectEquals(order, "status", "hold"));
    scenario.assertPasses();
  }

  @Test
  void reportsMissingFallback() {
    office.commit(add(ACME, "stock", -8));
    sendOrder().commit();
    scenario.assertViolates(Promise.SERIALIZABLE, "expected {COMMITTED, fallback 1}");
  }

  @Test
  void reportsNeedlessFallback() {
    sendOrder().addFallbackIndex(1).commit();
    scenario.assertViolates(Promise.SERIALIZABLE, "fallback 1}; expected {COMMITTED}");
  }

  @Test
  void reportsRefusalInsteadOfFallback() {
    Scenario.Upload unseen = office.commit(add(ACME, "stock", -8));
    sendOrder().setOperationIndex(1).refuse(BOUND_BROKEN, unseen.getOperation(0));
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "expected {COMMITTED");
  }

  @Test
  void forwardsEachForwardableOperation() {
    office.commit(merge(ACME, BOLT));
    rep.send(
            insert(ACME_CONTACT, "a"),
            add(ACME, "stock", 3),
            move(TERMS, ACME),
            repoint(WEST, "key", createLiveReference(ACME)))
        .addRedirect(0, ACME_CONTACT, BOLT_CONTACT)
        .addRedirect(1, ACME, BOLT)
        .addRedirect(2, ACME, BOLT)
        .addRedirect(3, ACME, BOLT)
        .commit();
    office.commit(
        expectEquals(BOLT, "stock", 3), expectEquals(WEST, "key", createLiveReference(BOLT)));
    scenario.assertPasses();
  }

  @Test
  void forwardsThroughLaterMergesOfIntoAndOfPath() {
    office.commit(merge(ACME, BOLT));
    office.commit(merge(BOLT_CONTACT, TERMS));
    rep.send(add(ACME_CONTACT, "a", 1)).addRedirect(0, ACME_CONTACT, TERMS).commit();
    office.commit(merge(BOLT, WEST));
    rep.send(add(ACME, "a", 1)).addRedirect(0, ACME, WEST).commit();
    scenario.assertPasses();
  }

  @Test
  void leavesForwardingTombstoneUnderRequestedId() {
    Scenario.Upload merge = office.commit(merge(ACME, BOLT));
    ByteString visits = getEnsuredId(ACME, "visits");
    ByteString realVisits = getEnsuredId(BOLT, "visits");
    rep.send(ensure(ACME, "visits"), insert(visits, ""))
        .addRedirect(0, ACME, BOLT)
        .addRedirect(0, visits, realVisits)
        .addRedirect(1, visits, realVisits)
        .commit();
    rep.send(add(visits, "count", 1)).addRedirect(0, visits, realVisits).commit();
    scenario
        .addDevice("other")
        .send(add(visits, "count", 1))
        .addRedirect(0, visits, realVisits)
        .commit();
    rep.send(set(visits, "a", 1)).refuse(NODE_ENDED, merge.getOperation(0));
    scenario.assertPasses();
  }

  @Test
  void followsLastHolderThatEarlierMergeEnded() {
    office.commit(merge(BOLT_CONTACT, TERMS));
    office.commit(merge(ACME, BOLT));
    rep.send(insert(ACME_CONTACT, "")).addRedirect(0, ACME_CONTACT, TERMS).commit();
    scenario.assertPasses();
  }

  @Test
  void forwardsOrderWithExpectAndOtherwise() {
    office.commit(mergeWithChildren(ACME, BOLT));
    Operation hold = set(scenario.getNextInsertedId(0), "status", "hold");
    rep.send(insert(ACME_ORDERS, ""), addFallback(expectEquals(ACME, "hold", null), hold))
        .addRedirect(0, ACME_ORDERS, BOLT_ORDERS)
        .addRedirect(1, ACME, BOLT)
        .commit();
    scenario.assertPasses();
  }

  @Test
  void expandsMergeFromTreeAtCommit() {
    ByteString order =
        rep.commit(insert(ACME_ORDERS, ""), add(ACME_ORDERS, "count", 3)).getNodeId(0);
    office.commit(mergeWithChildren(ACME, BOLT));
    office.advanceBase();
    office.commit(expectEquals(BOLT_ORDERS, "count", 3), expectChildren(BOLT), set(order, "a", 1));
    scenario.assertPasses();
  }

  @Test
  void letsChildTakeNameOfItsDuplicate() {
    ByteString child = office.commit(insert(ACME, "acme")).getNodeId(0);
    office.advanceBase();
    rep.advanceBase();
    scenario.refuseAfter(office, rep, mergeWithChildren(ACME, WEST));
    office.commit(mergeWithChildren(ACME, WEST));
    office.commit(rename(child, "a"), insert(WEST, "acme"));
    scenario.assertPasses();
  }

  @Test
  void forwardsEnsureThatReopensItsOwnParent() {
    office.commit(merge(ACME_ORDERS, ACME));
    ByteString requested = getEnsuredId(ACME_ORDERS, "orders");
    rep.send(ensure(ACME_ORDERS, "orders"), add(requested, "count", 1))
        .addRedirect(0, ACME_ORDERS, ACME)
        .addRedirect(0, requested, ACME_ORDERS)
        .addRedirect(1, requested, ACME_ORDERS)
        .commit();
    scenario.assertPasses();
  }

  @Test
  void reportsMissingRedirect() {
    office.commit(merge(ACME, BOLT));
    rep.send(ensure(ACME, "orders")).addRedirect(0, ACME, BOLT).commit();
    scenario.assertViolates(Promise.SERIALIZABLE, Identifiers.formatNodeId(BOLT_ORDERS));
  }

  @Test
  void reportsRedirectToWrongNode() {
    office.commit(merge(ACME, BOLT));
    rep.send(insert(ACME_CONTACT, "")).addRedirect(0, ACME_CONTACT, BOLT).commit();
    scenario.assertViolates(Promise.SERIALIZABLE, Identifiers.formatNodeId(BOLT_CONTACT));
  }

  @Test
  void reportsRefusalInsteadOfForwarding() {
    Scenario.Upload merge = office.commit(merge(ACME, BOLT));
    rep.send(insert(ACME, "")).refuse(NODE_ENDED, merge.getOperation(0));
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "expected {COMMITTED");
  }

  @Test
  void opensEnsuredNodeAgainWithoutFields() {
    office.commit(set(ACME_ORDERS, "count", 5), delete(ACME_ORDERS));
    office.commit(ensure(ACME, "orders"), expectEquals(ACME_ORDERS, "count", null));
    scenario.assertPasses();
  }

  @Test
  void reportsExpectedChildrenThatLackOwnInsert() {
    ByteString child = rep.commit(insert(ACME, "")).getNodeId(0);
    office.advanceBase();
    office.commit(delete(child));
    rep.commit(expectChildren(ACME));
    scenario.assertViolates(Promise.SERIALIZABLE, "CHILDREN_CHANGED");
  }

  @Test
  void reportsCommitOfMalformedOperation() {
    rep.commit(move(ACME_ORDERS, BOLT));
    scenario.assertViolates(Promise.SERIALIZABLE, "MALFORMED");
  }

  private Scenario.Upload sendOrder() {
    Operation backorder = set(scenario.getNextInsertedId(0), "status", "backorder");
    return rep.send(
        insert(ACME_ORDERS, ""), addFallback(addWithin(ACME, "stock", -5, "0", ""), backorder));
  }
}
