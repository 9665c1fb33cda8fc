package io.nomadtree.simulator.checker;

import static io.nomadtree.protocol.GuardFailure.BOUND_BROKEN;
import static io.nomadtree.protocol.GuardFailure.CHILDREN_CHANGED;
import static io.nomadtree.protocol.GuardFailure.NODE_MISSING;
import static io.nomadtree.protocol.GuardFailure.UNSEEN_CHANGE;
import static io.nomadtree.simulator.checker.Operations.addFallback;
import static io.nomadtree.simulator.checker.Operations.addWithin;
import static io.nomadtree.simulator.checker.Operations.createField;
import static io.nomadtree.simulator.checker.Operations.createPinnedReference;
import static io.nomadtree.simulator.checker.Operations.delete;
import static io.nomadtree.simulator.checker.Operations.ensure;
import static io.nomadtree.simulator.checker.Operations.expectChildren;
import static io.nomadtree.simulator.checker.Operations.insert;
import static io.nomadtree.simulator.checker.Operations.mergeWithChildren;
import static io.nomadtree.simulator.checker.Operations.move;
import static io.nomadtree.simulator.checker.Operations.set;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.ACME_NOTE;
import static io.nomadtree.simulator.checker.Scenario.BOLT;
import static io.nomadtree.simulator.checker.Scenario.EAST;
import static io.nomadtree.simulator.checker.Scenario.TERMS;
import static io.nomadtree.simulator.checker.Scenario.getEnsuredId;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Add;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.simulator.checker.Scenario.Upload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Refusals that name the wrong cause. Without {@code isForged}, the verdict is correct. */
class ForgedCauseTest {
  private static final ByteString MISSING_NODE = new NodeId(0, 999, 0).toBytes();

  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deleteRanksFactOfOwnOperationLower(boolean isForged) {
    rep.commit(set(ACME, "phone", "2"));
    office.advanceBase();
    Upload edit = office.commit(set(ACME, "stock", 3), set(ACME, "phone", "3"));
    rep.send(delete(ACME)).refuse(UNSEEN_CHANGE, edit.getOperation(isForged ? 1 : 0));
    assertResult(isForged, "expected {REFUSED");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expectChildrenRanksRequestedChildLower(boolean isForged) {
    Upload edit = office.commit(insert(ACME, "order"), delete(ACME_NOTE));
    rep.commit(delete(ACME_NOTE));
    rep.send(expectChildren(ACME)).refuse(CHILDREN_CHANGED, edit.getOperation(isForged ? 1 : 0));
    assertResult(isForged, "expected {REFUSED");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mergeIsNoCauseOfABoundOnAnInsertedNode(boolean isForged) {
    rep.evictEast();
    Upload merged = rep.commit(mergeWithChildren(ACME, TERMS));
    Upload sale = rep.send(addWithin(BOLT, "stock", -1, "0", ""));
    if (isForged) {
      sale.refuse(BOUND_BROKEN, merged.getOperation(0));
    } else {
      sale.reject(ErrorCode.GUARD_FALSE_AT_BASE, BOUND_BROKEN);
    }
    assertResult(isForged, "expected {INVALID");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mergeIsNoCauseOfABoundOnAnUnrelatedEnsuredNode(boolean isForged) {
    rep.evictEast();
    Upload merged = rep.commit(mergeWithChildren(ACME, TERMS));
    Upload sale =
        rep.send(ensure(BOLT, "stock"), addWithin(getEnsuredId(BOLT, "stock"), "n", -1, "0", ""))
            .setOperationIndex(1);
    if (isForged) {
      sale.refuse(BOUND_BROKEN, merged.getOperation(0));
    } else {
      sale.reject(ErrorCode.GUARD_FALSE_AT_BASE, BOUND_BROKEN);
    }
    assertResult(isForged, "expected {INVALID");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mergeIsNoCauseBelowAParentThatNoViewHasShown(boolean isForged) {
    rep.evictEast();
    office.commit(move(BOLT, TERMS), move(BOLT, EAST));
    Upload merged = rep.commit(mergeWithChildren(ACME, TERMS));
    Upload sale =
        rep.send(ensure(BOLT, "stock"), addWithin(getEnsuredId(BOLT, "stock"), "n", -1, "0", ""))
            .setOperationIndex(1);
    if (isForged) {
      sale.refuse(BOUND_BROKEN, merged.getOperation(0));
    } else {
      sale.reject(ErrorCode.GUARD_FALSE_AT_BASE, BOUND_BROKEN);
    }
    assertResult(isForged, "expected {INVALID");
  }

  @ParameterizedTest
  @ValueSource(strings = {"prediction", "delta", "bound", "fallback"})
  void replayCanChangeOnlyItsPrediction(String changedPart) {
    Upload first =
        scenario.refuseAfter(
            office,
            rep,
            insert(ACME, "order"),
            addFallback(
                addWithin(ACME, "stock", -1, "0", ""),
                set(new NodeId(0, 3, 0).toBytes(), "status", "hold")));
    office.advanceBase();
    office.commit(set(TERMS, "days", null));
    rep.advanceBase();
    Transaction.Builder retry = rep.saveRetry(first).toBuilder();
    Add.Builder addition = retry.getOperationsBuilder(2).getAddBuilder();
    switch (changedPart) {
      case "prediction" -> addition.setPredictsFallback(true);
      case "delta" -> addition.setDelta("-2");
      case "bound" -> addition.setMin("1");
      default -> addition.getOtherwiseBuilder(0).setField("note");
    }

    rep.send(retry.build()).commit();

    if (changedPart.equals("prediction")) {
      scenario.assertPasses();
    } else {
      scenario.assertViolates(Promise.EXACTLY_ONCE, "replays operations");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failedMergeIsTheCauseOfAMissingCopy(boolean isForged) {
    Upload merged = scenario.refuseAfter(office, rep, mergeWithChildren(ACME, BOLT));
    Upload order = rep.send(insert(getEnsuredId(BOLT, "orders"), "4711"));
    if (isForged) {
      order.reject(ErrorCode.GUARD_FALSE_AT_BASE, NODE_MISSING);
      assertThat(scenario.check().formatSummary()).contains("expected {REFUSED");
    } else {
      order.failWith(NODE_MISSING, merged);
      scenario.assertPasses();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryFailsIfItsPinnedTargetHasNeverExisted(boolean isForged) {
    Upload retry = retryPin(MISSING_NODE);
    if (isForged) {
      retry.commit();
      scenario.assertViolates(Promise.SERIALIZABLE, "NODE_MISSING");
    } else {
      retry.setOperationIndex(1).reject(ErrorCode.GUARD_FALSE_AT_BASE, NODE_MISSING);
      scenario.assertPasses();
    }
  }

  @Test
  void reportsFailureOfRetryThatPinsAnEndedNode() {
    office.commit(delete(BOLT));
    retryPin(BOLT).setOperationIndex(1).reject(ErrorCode.GUARD_FALSE_AT_BASE, NODE_MISSING);
    assertResult(true, "expected {COMMITTED}");
  }

  @Test
  void reportsFailureOfFirstAttemptThatPinsAMissingNode() {
    rep.send(insertPin(MISSING_NODE)).reject(ErrorCode.GUARD_FALSE_AT_BASE, NODE_MISSING);
    assertResult(true, "expected {COMMITTED}");
  }

  @Test
  void reportsFailureOfResentRetryWhosePinnedTargetIsLost() {
    Upload first = scenario.refuseAfter(office, rep, insertPin(getEnsuredId(BOLT, "price")));
    office.commit(set(TERMS, "days", null));
    rep.advanceBase();
    long backupTimestamp = scenario.getLastTimestamp();
    office.commit(ensure(BOLT, "price"));
    Upload retry = rep.retry(first).commit();
    scenario.restoreBackup(backupTimestamp);
    rep.resend(retry).setOperationIndex(1).reject(ErrorCode.BASE_LOST, NODE_MISSING);
    assertResult(true, "expected {COMMITTED, claim");
  }

  private Upload retryPin(ByteString targetId) {
    Upload first = scenario.refuseAfter(office, rep, insertPin(targetId));
    office.advanceBase();
    office.commit(set(TERMS, "days", null));
    rep.advanceBase();
    return rep.retry(first);
  }

  private static Operation insertPin(ByteString targetId) {
    return insert(ACME, "order", createField("price", createPinnedReference(targetId)));
  }

  private void assertResult(boolean isForged, String messagePart) {
    if (isForged) {
      scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, messagePart);
    } else {
      scenario.assertPasses();
    }
  }
}
