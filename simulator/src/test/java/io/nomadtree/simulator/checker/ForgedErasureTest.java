package io.nomadtree.simulator.checker;

import static io.nomadtree.protocol.ErrorCode.GUARD_FALSE_AT_BASE;
import static io.nomadtree.protocol.GuardFailure.NODE_ENDED;
import static io.nomadtree.protocol.GuardFailure.PREDICATE_FALSE;
import static io.nomadtree.protocol.GuardFailure.VALUE_CHANGED;
import static io.nomadtree.simulator.checker.Operations.createField;
import static io.nomadtree.simulator.checker.Operations.delete;
import static io.nomadtree.simulator.checker.Operations.expectEquals;
import static io.nomadtree.simulator.checker.Operations.set;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.EAST;
import static io.nomadtree.simulator.checker.Scenario.ROOT;
import static io.nomadtree.simulator.checker.Scenario.SETUP_TIMESTAMP;
import static io.nomadtree.simulator.checker.Scenario.TERMS;
import static io.nomadtree.simulator.checker.Scenario.WEST;
import static io.nomadtree.simulator.checker.Scenario.createNode;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.VerdictBatch;
import io.nomadtree.simulator.checker.Scenario.Upload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Wrong verdicts and reads that an erasure of the phone number of /west/acme must not excuse. */
class ForgedErasureTest {
  private static final Field STOCK = createField("stock", 10);

  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");

  @Test
  void reportsAnErasureThatLeavesTheCurrentValue() {
    long timestamp = office.commit(set(TERMS, "days", 30)).verdict.getTimestamp();
    recordErasure(timestamp, timestamp);

    readAcme(timestamp, createField("phone", "1"), STOCK);

    scenario.assertViolates(Promise.SERIALIZABLE, "still has");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void checksLaterReadsAfterAWriteBeforeAllShardsKnewTheErasure(boolean isCorrect) {
    long timestamp = removePhone();
    office.commit(set(ACME, "phone", "2"));
    recordErasure(timestamp, scenario.getLastTimestamp());
    office.advanceBase();
    removePhone();

    readAcme(scenario.getLastTimestamp(), createField("stock", isCorrect ? 10 : 99));

    scenario.assertJudged(isCorrect);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "never written"})
  void requiresAReadBeforeTheRewriteToHaveTheRealValueOrNone(String phone) {
    long timestamp = removePhone();
    readAcme(SETUP_TIMESTAMP, createField("phone", phone), STOCK);
    recordErasure(timestamp, timestamp);

    scenario.assertJudged(phone.equals("1"));
  }

  @Test
  void reportsAReadOfThePastInTheWrongOrder() {
    erasePhone();

    office.read(
        ReadRequest.newBuilder().setPath("/").setDepth(1).setTimestamp(SETUP_TIMESTAMP),
        SETUP_TIMESTAMP,
        createNode(ROOT, ByteString.EMPTY, ""),
        createNode(WEST, ROOT, "west"),
        createNode(EAST, ROOT, "east"),
        createNode(TERMS, ROOT, "terms"));

    scenario.assertViolates(Promise.SERIALIZABLE, "pre-order");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reportsALateGuardOnTheErasedValueThatCommits(boolean commits) {
    erasePhone();

    Upload late = rep.send(expectEquals(ACME, "phone", "1"));
    if (commits) {
      late.commit();
    } else {
      late.reject(GUARD_FALSE_AT_BASE, PREDICATE_FALSE);
    }

    scenario.assertJudged(!commits);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void requiresALateGuardToNameTheDeleteOfItsNode(boolean namesDelete) {
    erasePhone();
    Upload deletion = office.commit(delete(ACME));

    Upload late = rep.send(expectEquals(ACME, "phone", "1"));
    if (namesDelete) {
      late.refuse(NODE_ENDED, deletion.getOperation(0));
    } else {
      late.reject(GUARD_FALSE_AT_BASE, NODE_ENDED);
    }

    scenario.assertJudged(namesDelete);
  }

  @Test
  void reportsAGuardOnAnotherFieldThatNamesNoCause() {
    office.commit(set(TERMS, "note", "(erased)"));
    rep.advanceBase();
    erasePhone();
    office.commit(set(TERMS, "note", "new"));

    rep.send(expectEquals(TERMS, "note", "(erased)")).reject(GUARD_FALSE_AT_BASE, PREDICATE_FALSE);

    scenario.assertJudged(false);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "2", "other"})
  void requiresACopyOfAVerdictToHaveTheSameFoundValueOrNone(String foundValue) {
    Upload rival = office.commit(set(ACME, "phone", "2"));
    Upload refused = rep.send(set(ACME, "phone", "3"));
    refused.verdict.setFoundValue(ModelValues.createText("2"));
    refused.refuse(VALUE_CHANGED, rival.getOperation(0));
    erasePhone();

    refused.verdict.clearFoundValue();
    if (!foundValue.isEmpty()) {
      refused.verdict.setFoundValue(ModelValues.createText(foundValue));
    }
    rep.recorder.recordVerdicts(VerdictBatch.newBuilder().addVerdicts(refused.verdict).build());

    scenario.assertJudged(!foundValue.equals("other"));
  }

  private long removePhone() {
    return office.commit(set(ACME, "phone", null)).verdict.getTimestamp();
  }

  private void erasePhone() {
    long timestamp = removePhone();
    recordErasure(timestamp, timestamp);
  }

  private void recordErasure(long timestamp, long through) {
    office.recorder.recordErasure(
        ErasureEvent.newBuilder()
            .setTimestamp(timestamp)
            .setThrough(through)
            .addNodes(ACME)
            .addFields("phone")
            .build());
  }

  private void readAcme(long timestamp, Field... fields) {
    office.read(
        ReadRequest.newBuilder().setNode(ACME).setDepth(0).setTimestamp(timestamp),
        timestamp,
        createNode(ACME, WEST, "acme", fields));
  }
}
