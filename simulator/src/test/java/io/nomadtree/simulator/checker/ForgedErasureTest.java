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
import io.nomadtree.protocol.Claim;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.VerdictBatch;
import io.nomadtree.simulator.checker.Scenario.Upload;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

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
  @ValueSource(strings = {"namesRemoval", "namesNothing", "commits"})
  void requiresALateGuardOnTheErasedValueToNameTheRemoval(String outcome) {
    Upload removal = office.commit(set(ACME, "phone", null));
    recordErasure(removal.verdict.getTimestamp(), removal.verdict.getTimestamp());

    Upload late = rep.send(expectEquals(ACME, "phone", "1"));
    switch (outcome) {
      case "namesRemoval" -> late.refuse(PREDICATE_FALSE, removal.getOperation(0));
      case "namesNothing" -> late.reject(GUARD_FALSE_AT_BASE, PREDICATE_FALSE);
      default -> late.commit();
    }

    scenario.assertJudged(outcome.equals("namesRemoval"));
  }

  @CartesianTest
  void requiresAnErasedGuardOfAResendToKeepItsOutcome(
      @Values(booleans = {true, false}) boolean ranFallback,
      @Values(booleans = {true, false}) boolean runsFallback) {
    Upload first =
        rep.send(
            Operations.insert(TERMS, "4711"),
            Operations.addFallback(
                expectEquals(ACME, "phone", ranFallback ? "2" : "1"),
                set(scenario.getNextInsertedId(0), "status", "hold")));
    (ranFallback ? first.addFallbackIndex(1) : first).commit();
    restoreAndErasePhone();

    Upload resend = rep.resend(first);
    if (runsFallback && !ranFallback) {
      resend.verdict.addNewFallbackIndexes(1);
    }
    (runsFallback ? resend.addFallbackIndex(1) : resend).commit();

    scenario.assertJudged(runsFallback == ranFallback);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reportsAnErasedGuardThatPassesWithoutAFirstCommit(boolean sendsClaims) {
    scenario.addDevice("clerk").commit(set(TERMS, "days", 30));
    rep.advanceBase();
    Transaction order = rep.save(expectEquals(ACME, "phone", "1"));
    restoreAndErasePhone();

    if (sendsClaims) {
      rep.send(order).markViewLost().commit();
    } else {
      Claim claim = Claim.newBuilder().setTimestamp(order.getBase() + 1).build();
      rep.sendWithoutClaim(order).setClaim(claim, order.getBase()).commit();
    }

    scenario.assertViolates(Promise.SERIALIZABLE, "PREDICATE_FALSE");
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

  @CartesianTest
  void requiresALateWriteToKeepANewerValue(
      @Values(strings = {"set", "max", "add"}) String kind,
      @Values(strings = {"keeps", "removes", "isRefused"}) String outcome) {
    erasePhone();
    office.advanceBase();
    Upload entry = office.commit(set(ACME, "phone", "2"));

    Upload late =
        rep.send(
            switch (kind) {
              case "set" -> set(ACME, "phone", "3");
              case "max" -> Operations.max(ACME, "phone", "3");
              default -> Operations.add(ACME, "phone", 3);
            });
    if (outcome.equals("isRefused")) {
      late.refuse(VALUE_CHANGED, entry.getOperation(0));
    } else {
      late.commit();
    }

    readPhone(outcome.equals("removes") ? "" : "2");
    scenario.assertJudged(outcome.equals("keeps"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void requiresALateAdditionOnAnErasedDuplicateToReachTheSurvivor(boolean hasAmount) {
    office.commit(Operations.merge(TERMS, ACME));
    office.advanceBase();
    long timestamp = office.commit(set(EAST, "days", 30)).verdict.getTimestamp();
    office.recorder.recordErasure(
        ErasureEvent.newBuilder()
            .setTimestamp(timestamp)
            .setThrough(timestamp)
            .addNodes(TERMS)
            .addForwardedNodes(TERMS)
            .build());

    rep.send(Operations.add(TERMS, "stock", 3)).addRedirect(0, TERMS, ACME).commit();

    readAcme(
        scenario.getLastTimestamp(),
        createField("phone", "1"),
        createField("stock", hasAmount ? 13 : 10));
    scenario.assertJudged(hasAmount);
  }

  @Test
  void reportsALateWriteThatCommitsOnADeletedNode() {
    erasePhone();
    office.commit(delete(ACME));

    rep.commit(set(ACME, "phone", "3"));

    scenario.assertJudged(false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void requiresALateAdditionWithBoundsToRunItsFallback(boolean runsFallback) {
    erasePhone();

    Upload late =
        rep.send(
            Operations.insert(TERMS, "4711"),
            Operations.addFallback(
                Operations.addWithin(ACME, "phone", 1, "0", ""),
                set(scenario.getNextInsertedId(0), "status", "backorder")));
    (runsFallback ? late.addFallbackIndex(1) : late).commit();

    scenario.assertJudged(runsFallback);
  }

  @ParameterizedTest
  @ValueSource(strings = {"phone", "stock"})
  void reportsACommittedOperationThatIsErasedWithoutAnErasure(String field) {
    erasePhone();

    rep.commit(Operations.add(ACME, field, 0).toBuilder().setIsErased(true).build());

    scenario.assertJudged(field.equals("phone"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"earlier", "late", "new"})
  void acceptsAnErasedOperationOnlyInLateWork(String age) {
    if (!age.equals("earlier")) {
      erasePhone();
    }
    if (age.equals("new")) {
      rep.advanceBase();
    }

    rep.commit(Operations.add(ACME, "phone", 0).toBuilder().setIsErased(true).build());

    if (age.equals("earlier")) {
      erasePhone();
    }
    scenario.assertJudged(age.equals("late"));
  }

  /** The replayed fallback loses its value, and no {@code is_erased} shows that. */
  @ParameterizedTest
  @ValueSource(strings = {"earlier", "late", "new"})
  void acceptsARedactedReplayOnlyOfLateWork(String age) {
    if (!age.equals("earlier")) {
      erasePhone();
    }
    if (age.equals("new")) {
      rep.advanceBase();
    }
    Upload refused = scenario.refuseAfter(office, rep, createSale("3"));
    rep.advanceBase();
    Operation resolve = Operations.resolve(refused.transaction.getId());
    Operation replay = createSale(null).toBuilder().setIsReplayed(true).build();

    rep.send(rep.saveRetry(refused, List.of(resolve, replay))).commit();

    if (age.equals("earlier")) {
      erasePhone();
    }
    if (age.equals("late")) {
      scenario.assertJudged(true);
    } else {
      scenario.assertViolates(Promise.EXACTLY_ONCE, "replays operations");
    }
  }

  private static Operation createSale(@Nullable String fallbackPhone) {
    return Operations.addFallback(
        Operations.addWithin(ACME, "stock", -1, "0", ""), set(ACME, "phone", fallbackPhone));
  }

  @CartesianTest
  void requiresAReplayOfLateWorkToLoseTheValue(
      @Values(booleans = {true, false}) boolean isRefusedBeforeErasure,
      @Values(booleans = {true, false}) boolean hasValue) {
    office.commit(set(ACME, "phone", null));
    office.advanceBase();
    rep.advanceBase();
    Scenario.Device clerk = scenario.addDevice("clerk");
    if (!isRefusedBeforeErasure) {
      erasePhone();
    }
    Upload refused = scenario.refuseAfter(clerk, rep, set(ACME, "phone", "3"));
    if (isRefusedBeforeErasure) {
      erasePhone();
    }
    rep.advanceBase();

    rep.send(rep.saveRetry(refused, Scenario.listReplayedOperations(refused).subList(0, 2)))
        .commit();

    readPhone(hasValue ? "3" : "");
    scenario.assertJudged(!hasValue);
  }

  /** An empty {@code phone} means no value. */
  private void readPhone(String phone) {
    readAcme(
        scenario.getLastTimestamp(),
        phone.isEmpty() ? new Field[] {STOCK} : new Field[] {createField("phone", phone), STOCK});
  }

  private long removePhone() {
    return office.commit(set(ACME, "phone", null)).verdict.getTimestamp();
  }

  private void erasePhone() {
    long timestamp = removePhone();
    recordErasure(timestamp, timestamp);
  }

  /** The checker needs an erasure's timestamp to be above the one lost commit. */
  private void restoreAndErasePhone() {
    scenario.restoreBackup(SETUP_TIMESTAMP);
    office.advanceBase();
    office.commit(set(TERMS, "days", 60));
    erasePhone();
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
