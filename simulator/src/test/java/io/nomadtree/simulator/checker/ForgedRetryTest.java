package io.nomadtree.simulator.checker;

import static io.nomadtree.simulator.checker.Operations.createPinnedReference;
import static io.nomadtree.simulator.checker.Operations.insert;
import static io.nomadtree.simulator.checker.Operations.set;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.TERMS;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.simulator.checker.Scenario.Upload;
import org.junit.jupiter.api.Test;

/** Forged verdicts of retries with a pin of a missing node. */
class ForgedRetryTest {
  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");
  private final Scenario.Device clerk = scenario.addDevice("clerk");
  private Upload refusal;

  @Test
  void acceptsPendingRetryThatPinsALostNode() {
    office.send(savePendingRetryWithPin(/* isInsertRefused= */ false)).markViewLost().commit();
    scenario.assertPasses();
  }

  @Test
  void reportsPendingRetryThatPinsARefusedInsertOfItsStore() {
    office.send(savePendingRetryWithPin(/* isInsertRefused= */ true)).markViewLost().commit();
    scenario.assertViolates(Promise.SERIALIZABLE, "NODE_MISSING");
  }

  @Test
  void reportsRetryMadeAfterTheRestoreThatPinsALostNode() {
    var _ = savePendingRetryWithPin(/* isInsertRefused= */ false);
    clerk.advanceBase();
    clerk.retry(refusal).commit();
    scenario.assertViolates(Promise.SERIALIZABLE, "NODE_MISSING");
  }

  @Test
  void acceptsRetryThatCopiesAPinOfAMissingNode() {
    refuseRetriably(copyPin(new NodeId(0, 999, 0).toBytes()));
    office.retry(refusal).commit();
    scenario.assertPasses();
  }

  @Test
  void reportsRetryThatFailsForACopiedPin() {
    refuseRetriably(copyPin(new NodeId(0, 999, 0).toBytes()));
    office
        .retry(refusal)
        .setOperationIndex(1)
        .reject(ErrorCode.GUARD_FALSE_AT_BASE, GuardFailure.NODE_MISSING);
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "NODE_MISSING");
  }

  @Test
  void reportsCopiedPinOfARefusedPendingInsert() {
    rep.commit(copyPin(scenario.refuseAfter(office, rep, insert(ACME, "price")).getNodeId(0)));
    scenario.assertViolates(Promise.SERIALIZABLE, "NODE_MISSING");
  }

  private static Operation copyPin(ByteString target) {
    Operation.Builder pin = set(ACME, "price", createPinnedReference(target)).toBuilder();
    pin.getSetBuilder().getValueBuilder().getReferenceBuilder().setIsCopy(true);
    return pin.build();
  }

  private Transaction savePendingRetryWithPin(boolean isInsertRefused) {
    ByteString target =
        isInsertRefused
            ? scenario.refuseAfter(clerk, office, insert(ACME, "price")).getNodeId(0)
            : new NodeId(0, 999, 0).toBytes();
    Operation pin = set(ACME, "price", createPinnedReference(target));
    clerk.commit(set(TERMS, "days", null));
    rep.advanceBase();
    refuseRetriably(pin);
    long cut = scenario.getLastTimestamp();
    scenario.addDevice("lost").commit(set(ACME, "fax", "1"));
    office.advanceBase();
    Transaction retry = office.saveRetry(refusal);
    scenario.restoreBackup(cut);
    return retry;
  }

  private void refuseRetriably(Operation operation) {
    office.advanceBase();
    refusal = scenario.refuseAfter(office, rep, operation);
    office.commit(set(TERMS, "days", null));
    office.advanceBase();
  }
}
