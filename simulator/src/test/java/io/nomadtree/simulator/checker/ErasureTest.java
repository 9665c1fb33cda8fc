package io.nomadtree.simulator.checker;

import static io.nomadtree.simulator.checker.Operations.createField;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.SETUP_TIMESTAMP;
import static io.nomadtree.simulator.checker.Scenario.WEST;

import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.SetField;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ErasureTest {
  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");
  private final long timestamp =
      office
          .commit(
              Operation.newBuilder()
                  .setSet(
                      SetField.newBuilder()
                          .setNode(ACME)
                          .setField("phone")
                          .setValue(ModelValues.ABSENT))
                  .build())
          .verdict
          .getTimestamp();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void requiresLateWorkToLoseTheValue(boolean hasValue) {
    recordErasure();

    rep.commit(Operations.set(ACME, "phone", "2"));

    readAcme(scenario.getLastTimestamp(), hasValue ? "2" : "");
    scenario.assertJudged(!hasValue);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void requiresALaterValueToStay(boolean hasValue) {
    recordErasure();
    rep.advanceBase();

    rep.commit(Operations.set(ACME, "phone", "2"));

    readAcme(scenario.getLastTimestamp(), hasValue ? "2" : "");
    scenario.assertJudged(hasValue);
  }

  @Test
  void acceptsAReadOfThePastWithTheValueOnlyUntilTheRewrite() {
    readAcme(SETUP_TIMESTAMP, "1");
    readAcme(SETUP_TIMESTAMP, "");
    recordErasure();
    readAcme(SETUP_TIMESTAMP, "");

    readAcme(SETUP_TIMESTAMP, "1");

    scenario.assertViolates(Promise.SERIALIZABLE, "it has an erased value");
  }

  @Test
  void rejectsAReadOfThePastThatLacksAnotherField() {
    recordErasure();

    readAcme(SETUP_TIMESTAMP, List.of(createField("other", 1)));

    scenario.assertJudged(false);
  }

  private void recordErasure() {
    office.recorder.recordErasure(
        ErasureEvent.newBuilder()
            .setTimestamp(timestamp)
            .setThrough(timestamp)
            .addNodes(ACME)
            .addFields("phone")
            .build());
  }

  /** An empty {@code phone} means no value. */
  private void readAcme(long readTimestamp, String phone) {
    Field stock = createField("stock", 10);
    readAcme(
        readTimestamp,
        phone.isEmpty() ? List.of(stock) : List.of(createField("phone", phone), stock));
  }

  private void readAcme(long readTimestamp, List<Field> fields) {
    office.read(
        ReadRequest.newBuilder().setNode(ACME).setDepth(0).setTimestamp(readTimestamp),
        readTimestamp,
        Scenario.createNode(ACME, WEST, "acme", fields.toArray(Field[]::new)));
  }
}
