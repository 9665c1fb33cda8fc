package io.nomadtree.simulator.checker;

import static io.nomadtree.simulator.checker.Operations.expectEquals;
import static io.nomadtree.simulator.checker.Operations.rename;
import static io.nomadtree.simulator.checker.Operations.set;
import static io.nomadtree.simulator.checker.Scenario.ACME;

import io.nomadtree.core.Values;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FoundValueTest {
  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");

  @Test
  void acceptsTheCurrentValue() {
    Scenario.Upload cause = office.commit(set(ACME, "phone", "3"));
    refuseOperation(set(ACME, "phone", "2"), GuardFailure.VALUE_CHANGED, cause, "3");
    scenario.assertPasses();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "2", "later"})
  void rejectsAnAbsentOwnOrLaterValue(String foundText) {
    Scenario.Upload cause = office.commit(set(ACME, "phone", "3"));
    refuseOperation(set(ACME, "phone", "2"), GuardFailure.VALUE_CHANGED, cause, foundText);
    office.commit(set(ACME, "phone", "later"));
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "found value");
  }

  @Test
  void rejectsAFormerName() {
    Scenario.Upload cause = office.commit(rename(ACME, "theirs"));
    refuseOperation(rename(ACME, "mine"), GuardFailure.POSITION_CHANGED, cause, "acme");
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "found value");
  }

  @Test
  void rejectsAFoundValueOfAnExpect() {
    Scenario.Upload cause = office.commit(set(ACME, "phone", "3"));
    refuseOperation(expectEquals(ACME, "phone", "1"), GuardFailure.PREDICATE_FALSE, cause, "3");
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "found value");
  }

  private void refuseOperation(
      Operation operation, GuardFailure failure, Scenario.Upload cause, String foundText) {
    Scenario.Upload upload = rep.send(operation);
    upload.verdict.setFoundValue(foundText.isEmpty() ? Values.ABSENT : Values.ofText(foundText));
    upload.refuse(failure, cause.getOperation(0));
  }
}
