package io.nomadtree.simulator.checker;

import static io.nomadtree.simulator.checker.Operations.insert;
import static io.nomadtree.simulator.checker.Operations.merge;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.ACME_CONTACT;
import static io.nomadtree.simulator.checker.Scenario.BOLT;
import static io.nomadtree.simulator.checker.Scenario.BOLT_CONTACT;
import static io.nomadtree.simulator.checker.Scenario.EAST;
import static io.nomadtree.simulator.checker.Scenario.TERMS;
import static io.nomadtree.simulator.checker.Scenario.WEST;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.simulator.checker.Scenario.Upload;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** Forwarded work, with its correct and a forged verdict . */
class ForgedForwardingTest {
  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device westRep =
      scenario.addDevice(Credentials.newBuilder().setAuthor("west").addWritePaths("/west").build());

  @CartesianTest
  void seenMergeOutOfTheSurvivorNeedsTheGrant(
      @Values(strings = {"unseen", "seen", "seenThenUnseen", "twoSeen"}) String variant,
      @Values(booleans = {false, true}) boolean isCommitted) {
    ByteString scratch = commitOperation(insert(WEST, "scratch"));
    ByteString namesake = commitOperation(insert(scratch, "acme"));
    ByteString account = ACME;
    if (variant.equals("twoSeen")) {
      account = commitOperation(insert(WEST, "cole"));
      commitOperation(merge(ACME, account));
    }
    registerPin();
    commitOperation(merge(account, BOLT));
    if (!variant.equals("unseen")) {
      westRep.advanceBase();
    }
    ByteString target = BOLT;
    if (variant.equals("seenThenUnseen")) {
      commitOperation(merge(BOLT, TERMS));
      target = TERMS;
    }
    commitOperation(merge(scratch, WEST));

    sendOrder(namesake, target, isCommitted);

    scenario.assertJudged(isCommitted == variant.equals("unseen"));
  }

  @CartesianTest
  void unseenMergeReplacesOnlyTheGrantOnWhatTheSurvivorHadAtTheBase(
      @Values(booleans = {false, true}) boolean isMovedAfterBase,
      @Values(booleans = {false, true}) boolean isCommitted) {
    ByteString namesake = commitOperation(insert(ACME, "terms"));
    if (!isMovedAfterBase) {
      commitOperation(Operations.move(TERMS, BOLT));
    }
    registerPin();
    if (isMovedAfterBase) {
      commitOperation(Operations.move(TERMS, BOLT));
    }
    commitOperation(merge(ACME, BOLT));

    sendOrder(namesake, TERMS, isCommitted);

    scenario.assertJudged(isCommitted != isMovedAfterBase);
  }

  @CartesianTest
  void seenMergeWithinTheSurvivorNeedsNoGrant(
      @Values(booleans = {false, true}) boolean isInside,
      @Values(booleans = {false, true}) boolean isCommitted) {
    ByteString buyer = commitOperation(insert(isInside ? BOLT : EAST, "buyer"));
    commitOperation(merge(BOLT_CONTACT, buyer));
    registerPin();
    commitOperation(merge(ACME, BOLT));

    sendOrder(ACME_CONTACT, buyer, isCommitted);

    scenario.assertJudged(isCommitted == isInside);
  }

  private ByteString commitOperation(Operation operation) {
    office.advanceBase();
    return office.commit(operation).getNodeId(0);
  }

  private void registerPin() {
    westRep.sync(
        Subscription.newBuilder().setPath("/west").setDepth(0).build(),
        scenario.getLastTimestamp(),
        Scenario.createAcmeReplica().subList(0, 2));
    westRep.advanceBase();
  }

  private void sendOrder(ByteString parent, ByteString target, boolean isCommitted) {
    Upload order = westRep.send(insert(parent, "4711"));
    if (isCommitted) {
      order.addRedirect(0, parent, target).commit();
    } else {
      order.reject(ErrorCode.NOT_AUTHORIZED);
    }
  }
}
