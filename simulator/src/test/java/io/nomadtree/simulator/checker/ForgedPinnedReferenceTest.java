package io.nomadtree.simulator.checker;

import static io.nomadtree.protocol.GuardFailure.PREDICATE_FALSE;
import static io.nomadtree.simulator.checker.Operations.delete;
import static io.nomadtree.simulator.checker.Operations.expectEquals;
import static io.nomadtree.simulator.checker.Operations.set;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.BOLT;
import static io.nomadtree.simulator.checker.Scenario.TERMS;

import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Value;
import io.nomadtree.simulator.checker.Scenario.Upload;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Forged verdicts of operations that have recorded no pinned timestamp. */
class ForgedPinnedReferenceTest {
  private static final long BASE = 20;
  private static final Operation EXPECT_PIN = expectEquals(ACME, "price", createPin(BASE));

  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");

  @BeforeEach
  void pinWithoutTimestamp() {
    office.commit(setPin(0));
    rep.advanceBase();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expectFailsOnRepinAtOrBelowItsBase(boolean isForged) {
    rep.observeNothing();
    Upload repin = office.commit(setPin(BASE));
    if (isForged) {
      rep.commit(EXPECT_PIN);
      scenario.assertViolates(Promise.SERIALIZABLE, "PREDICATE_FALSE");
    } else {
      rep.send(EXPECT_PIN).refuse(PREDICATE_FALSE, repin.getOperation(0));
      scenario.assertPasses();
    }
  }

  @Test
  void reportsRefusalOverRevertedRepin() {
    rep.observeNothing();
    Upload repin = office.commit(setPin(BASE), setPin(0));
    rep.send(EXPECT_PIN).refuse(PREDICATE_FALSE, repin.getOperation(1));
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "expected {COMMITTED}");
  }

  @Test
  void reportsExpectBehindFailedOwnRepin() {
    rep.observeNothing();
    scenario.refuseAfter(office, rep, setPin(BASE));
    rep.commit(EXPECT_PIN);
    scenario.assertViolates(Promise.SERIALIZABLE, "PREDICATE_FALSE");
  }

  @Test
  void reportsDependencyOnFailedRepinThatOwnWorkOverwrote() {
    rep.observeNothing();
    Upload failed = scenario.refuseAfter(office, rep, setPin(10));
    rep.send(setPin(BASE)).addUnobservedIndex(0).commit();
    rep.send(EXPECT_PIN).failWith(PREDICATE_FALSE, failed);
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "expected {COMMITTED}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replayedExpectFailsIfAnotherTransactionHasPinnedItsFieldAgain(boolean isRepinned) {
    rep.observeNothing();
    Upload first = scenario.refuseAfter(office, rep, EXPECT_PIN);
    office.commit(set(TERMS, "days", null));
    if (isRepinned) {
      office.advanceBase();
      office.commit(setPin(BASE));
    }
    rep.advanceBase();

    rep.send(rep.saveRetry(first, Scenario.listReplayedOperations(first).subList(0, 2))).commit();

    scenario.assertJudged(!isRepinned);
  }

  @Test
  void reportsDeleteOfRepinnedReference() {
    office.commit(setPin(BASE));
    rep.commit(delete(ACME));
    scenario.assertViolates(Promise.SERIALIZABLE, "UNSEEN_CHANGE");
  }

  @Test
  void reportsDeleteOfPinBetweenTheBackupAndALostBase() {
    office.commit(set(TERMS, "days", 30));
    rep.advanceBase();
    Transaction deletion = rep.save(delete(ACME));
    scenario.restoreBackup(BASE);
    Scenario.Device newcomer = scenario.addDevice("newcomer");
    newcomer.commit(set(TERMS, "days", 60));
    newcomer.advanceBase();
    newcomer.commit(setPin(deletion.getBase()));
    rep.send(deletion).markViewLost().commit();
    scenario.assertViolates(Promise.SERIALIZABLE, "UNSEEN_CHANGE");
  }

  private static Operation setPin(long timestamp) {
    return set(ACME, "price", createPin(timestamp));
  }

  private static Value createPin(long timestamp) {
    Value.Builder value = Operations.createPinnedReference(BOLT).toBuilder();
    value.getReferenceBuilder().setPinnedTimestamp(timestamp);
    return value.build();
  }
}
