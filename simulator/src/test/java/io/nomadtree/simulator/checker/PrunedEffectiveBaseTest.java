package io.nomadtree.simulator.checker;

import static io.nomadtree.simulator.checker.Operations.add;
import static io.nomadtree.simulator.checker.Operations.delete;
import static io.nomadtree.simulator.checker.Operations.set;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.ACME_NOTE;
import static io.nomadtree.simulator.checker.Scenario.BOLT_CONTACT;

import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Transaction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A {@code HISTORY_PRUNED} verdict stores the same effective base as any other. */
class PrunedEffectiveBaseTest {
  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");

  @ParameterizedTest
  @ValueSource(longs = {0, 9, 11, 999_999})
  void rejectsOtherValueThanTheBaseWithoutPredecessors(long effectiveBase) {
    sendConflictingEdit().setEffectiveBase(effectiveBase).reject(ErrorCode.HISTORY_PRUNED);
    assertEffectiveBaseViolation();
  }

  @Test
  void acceptsBaseOfTheOldestPendingDelete() {
    queueDeletesAtTwoBases();
    sendConflictingEdit().setEffectiveBase(10).reject(ErrorCode.HISTORY_PRUNED);
    scenario.assertPasses();
  }

  @Test
  void rejectsVerdictThatIgnoresAllPendingDeletes() {
    queueDeletesAtTwoBases();
    sendConflictingEdit().reject(ErrorCode.HISTORY_PRUNED);
    assertEffectiveBaseViolation();
  }

  @ParameterizedTest
  @ValueSource(longs = {15, 20})
  void rejectsValueAboveTheBaseOfTheOldestPendingDelete(long effectiveBase) {
    queueDeletesAtTwoBases();
    sendConflictingEdit().setEffectiveBase(effectiveBase).reject(ErrorCode.HISTORY_PRUNED);
    assertEffectiveBaseViolation();
  }

  @Test
  void rejectsVerdictThatIgnoresAFailedPredecessor() {
    scenario.refuseAfter(office, rep, add(ACME, "stock", 1));
    rep.download();
    sendConflictingEdit().reject(ErrorCode.HISTORY_PRUNED);
    assertEffectiveBaseViolation();
  }

  /** Queues deletes at the bases 10 and 20, which commit above the next base, 30. */
  private void queueDeletesAtTwoBases() {
    Transaction first = rep.save(delete(ACME_NOTE));
    office.commit(add(ACME, "stock", 1));
    rep.download();
    Transaction second = rep.save(delete(BOLT_CONTACT));
    office.commit(add(ACME, "stock", 1));
    rep.download();
    rep.send(first).commit();
    rep.send(second).commit();
  }

  private Scenario.Upload sendConflictingEdit() {
    office.commit(set(ACME, "phone", "2"));
    rep.recorder.allowError(ErrorCode.HISTORY_PRUNED);
    return rep.send(set(ACME, "phone", "3"));
  }

  private void assertEffectiveBaseViolation() {
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "effective_base=");
  }
}
