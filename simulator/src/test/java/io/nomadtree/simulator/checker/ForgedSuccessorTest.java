package io.nomadtree.simulator.checker;

import static io.nomadtree.protocol.ErrorCode.BASE_LOST;
import static io.nomadtree.protocol.GuardFailure.NODE_MISSING;
import static io.nomadtree.protocol.GuardFailure.SUCCESSOR_CONFLICT;
import static io.nomadtree.simulator.checker.Operations.add;
import static io.nomadtree.simulator.checker.Operations.delete;
import static io.nomadtree.simulator.checker.Operations.ensure;
import static io.nomadtree.simulator.checker.Operations.expectEquals;
import static io.nomadtree.simulator.checker.Operations.insert;
import static io.nomadtree.simulator.checker.Operations.max;
import static io.nomadtree.simulator.checker.Operations.merge;
import static io.nomadtree.simulator.checker.Operations.mergeWithChildren;
import static io.nomadtree.simulator.checker.Operations.min;
import static io.nomadtree.simulator.checker.Operations.move;
import static io.nomadtree.simulator.checker.Operations.rename;
import static io.nomadtree.simulator.checker.Operations.set;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.ACME_CONTACT;
import static io.nomadtree.simulator.checker.Scenario.ACME_NOTE;
import static io.nomadtree.simulator.checker.Scenario.ACME_ORDERS;
import static io.nomadtree.simulator.checker.Scenario.BOLT;
import static io.nomadtree.simulator.checker.Scenario.BOLT_CONTACT;
import static io.nomadtree.simulator.checker.Scenario.EAST;
import static io.nomadtree.simulator.checker.Scenario.SETUP_TIMESTAMP;
import static io.nomadtree.simulator.checker.Scenario.TERMS;
import static io.nomadtree.simulator.checker.Scenario.WEST;
import static io.nomadtree.simulator.checker.Scenario.getEnsuredId;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Claim;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.simulator.checker.Scenario.Upload;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Clauses 3 and 4 of the rule for recovered work. In each case the guard of the resend holds, so
 * that only its successor can stop it.
 */
class ForgedSuccessorTest {
  private static final ByteString BOLT_ORDERS = getEnsuredId(BOLT, "orders");

  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");
  private final Scenario.Device clerk = scenario.addDevice("clerk");

  /** The resend, and its successor. Operation 0 of the latter conflicts. */
  static Stream<Arguments> listConflicts() {
    return Stream.of(
        createCase("set, set", set(ACME, "phone", "2"), set(ACME, "phone", "1")),
        createCase("add, set", add(ACME, "stock", 0), set(ACME, "stock", 40)),
        createCase("set, add", set(ACME, "stock", 10), add(ACME, "stock", 0)),
        createCase("add, max", add(ACME, "stock", 1), max(ACME, "stock", 5)),
        createCase("max, min", max(ACME, "stock", 12), min(ACME, "stock", 20)),
        createCase("move, move", move(ACME, EAST), move(ACME, WEST)),
        createCase("rename, rename", rename(ACME, "apex"), rename(ACME, "acme")),
        createCase("rename, merge into it", rename(BOLT, "volt"), merge(TERMS, BOLT)),
        createCase("move, merge into it", move(BOLT, WEST), merge(TERMS, BOLT)),
        createCase("delete, ensure", delete(ACME_ORDERS), ensure(ACME, "orders")),
        createCase("ensure, delete", ensure(ACME, "orders"), delete(ACME_ORDERS)),
        createCase("delete, removal of an absent field", delete(ACME), set(ACME_NOTE, "a", null)),
        createCase("delete, rename of a descendant", delete(ACME), rename(ACME_CONTACT, "contact")),
        createCase(
            "merge, rename below the survivor",
            mergeWithChildren(TERMS, BOLT),
            rename(BOLT_CONTACT, "buyer")),
        createCase("merge, ensure", mergeWithChildren(ACME, BOLT), ensure(ACME, "orders")),
        createCase("merge, move of a child", mergeWithChildren(ACME, BOLT), move(ACME_NOTE, ACME)));
  }

  static Stream<Arguments> listCommutingPairs() {
    return Stream.of(
        createCase("add, add", add(ACME, "stock", 1), add(ACME, "stock", 2)),
        createCase("max, max", max(ACME, "stock", 11), max(ACME, "stock", 12)),
        createCase("min, min", min(ACME, "stock", 9), min(ACME, "stock", 8)),
        createCase("ensure, ensure", ensure(BOLT, "orders"), ensure(BOLT, "orders")),
        createCase("equal sets", set(ACME, "phone", "2"), set(ACME, "phone", "2")),
        createCase("equal moves", move(ACME, EAST), move(ACME, EAST)),
        createCase("equal renames", rename(ACME, "apex"), rename(ACME, "apex")),
        createCase("other fields", set(ACME, "phone", "2"), set(ACME, "stock", 2)),
        createCase("move, rename", move(ACME, EAST), rename(ACME, "apex")),
        createCase("sibling inserts", insert(ACME, "4711"), insert(ACME, "4712")),
        createCase("expect, set", expectEquals(ACME, "phone", "1"), set(ACME, "phone", "1")));
  }

  @ParameterizedTest
  @MethodSource("listConflicts")
  void acceptsResendThatWaitsForItsSuccessor(Operation lost, Operation later) {
    Race race = resendBehind(lost, later);
    race.resend.waitFor(race.successor.getOperation(0), 0);
    scenario.assertPasses();
  }

  @ParameterizedTest
  @MethodSource("listConflicts")
  void reportsResendThatPassesItsSuccessor(Operation lost, Operation later) {
    resendBehind(lost, later).resend.commit();
    assertConflictIsMissed();
  }

  @ParameterizedTest
  @MethodSource("listCommutingPairs")
  void acceptsResendThatCommutesWithItsSuccessor(Operation lost, Operation later) {
    resendBehind(lost, later).resend.commit();
    scenario.assertPasses();
  }

  @ParameterizedTest
  @MethodSource("listCommutingPairs")
  void reportsResendThatWaitsNeedlessly(Operation lost, Operation later) {
    Race race = resendBehind(lost, later);
    race.resend.waitFor(race.successor.getOperation(0), 0);
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "expected {COMMITTED");
  }

  @ParameterizedTest
  @ValueSource(strings = {"add", "max", "laterAdd", "newWork"})
  void reportsEditThatHasItsNewValueFromNoRecoveredEdit(String writer) {
    Upload lost = rep.commit(set(ACME, "stock", 12));
    switch (writer) {
      case "add" -> commitSuccessor(add(ACME, "stock", 2));
      case "max" -> commitSuccessor(max(ACME, "stock", 12));
      case "laterAdd" -> commitSuccessor(set(ACME, "stock", 12), add(ACME, "stock", 0));
      default -> {
        scenario.restoreBackup(SETUP_TIMESTAMP);
        commitNewWork(set(ACME, "stock", 12));
      }
    }

    rep.resend(lost).commit();

    scenario.assertJudged(false);
  }

  @Test
  void reportsEditThatPassesByAnEqualEditOfItsOwnStore() {
    Scenario.Device clone = rep.createClone("clone");
    Upload first = rep.commit(set(ACME, "phone", "2"));
    Upload second = clone.commit(set(ACME, "phone", "2"));
    scenario.restoreBackup(SETUP_TIMESTAMP);
    rep.resend(first).commit();

    clone.resend(second).commit();

    scenario.assertJudged(false);
  }

  @Test
  void reportsEditThatPassesByAnEqualEditWhichItHadSeen() {
    Upload first = office.commit(set(ACME, "phone", "2"));
    clerk.advanceBase();
    clerk.commit(set(ACME, "phone", "3"));
    rep.advanceBase();
    Upload third = rep.commit(set(ACME, "phone", "2"));
    scenario.restoreBackup(SETUP_TIMESTAMP);
    office.resend(first).commit();

    rep.resend(third).commit();

    scenario.assertJudged(false);
  }

  @Test
  void reportsDeleteThatPassesAMergeIntoItsNode() {
    Upload lost = rep.commit(delete(ACME_ORDERS));

    commitSuccessor(merge(TERMS, ACME_ORDERS));
    rep.resend(lost).commit();
    assertConflictIsMissed();
  }

  @Test
  void reportsDeleteThatPassesTheDepartureOfAFormerChild() {
    Upload lost = rep.commit(delete(BOLT));
    commitSuccessor(move(ACME_NOTE, BOLT), move(ACME_NOTE, ACME));
    rep.resend(lost).commit();
    assertConflictIsMissed();
  }

  @Test
  void reportsMergeThatReopensWhatASuccessorHasDeleted() {
    Upload lost = rep.commit(mergeWithChildren(ACME, BOLT));
    commitSuccessor(ensure(BOLT, "orders"), delete(BOLT_ORDERS));
    rep.resend(lost).commit();
    assertConflictIsMissed();
  }

  @Test
  void reportsInsertThatASuccessorsMergeForwards() {
    resendBehind(insert(TERMS, "4711"), merge(TERMS, BOLT))
        .resend
        .addRedirect(0, TERMS, BOLT)
        .commit();
    assertConflictIsMissed();
  }

  @Test
  void reportsInsertIntoANodeThatASuccessorHasEndedAndNewWorkHasReopened() {
    Upload lost = rep.commit(insert(ACME_ORDERS, "4711"));

    commitSuccessor(delete(ACME_ORDERS));
    commitNewWork(ensure(ACME, "orders"));
    rep.resend(lost).commit();
    assertConflictIsMissed();
  }

  @Test
  void reportsInsertThatIsForwardedToANodeWhichASuccessorHasEnded() {
    Upload lost = rep.commit(insert(TERMS, "4711"));
    commitSuccessor(delete(ACME_ORDERS));
    commitNewWork(ensure(ACME, "orders"), merge(TERMS, ACME_ORDERS));
    rep.resend(lost).addRedirect(0, TERMS, ACME_ORDERS).commit();
    assertConflictIsMissed();
  }

  @Test
  void reportsSupersededAdditionThatANewMergeForwards() {
    Upload lost = rep.commit(add(TERMS, "count", 0));

    commitSuccessor(set(TERMS, "count", 40));
    commitNewWork(merge(TERMS, BOLT));
    rep.resend(lost).addRedirect(0, TERMS, BOLT).commit();
    assertConflictIsMissed();
  }

  @Test
  void reportsAdditionToAMergedNodeThatASuccessorHasReopened() {
    clerk.commit(merge(ACME_ORDERS, BOLT));
    long cut = scenario.getLastTimestamp();
    Upload lost = rep.send(add(ACME_ORDERS, "count", 1)).addRedirect(0, ACME_ORDERS, BOLT).commit();
    office.advanceBase();
    Upload reopening = office.commit(ensure(ACME, "orders"));
    scenario.restoreBackup(cut);
    office.resend(reopening).commit();
    rep.resend(lost).commit();
    assertConflictIsMissed();
  }

  @Test
  void acceptsAdditionThatANewMergeForwards() {
    Upload lost = rep.commit(add(TERMS, "count", 1));
    scenario.restoreBackup(SETUP_TIMESTAMP);
    commitNewWork(set(TERMS, "count", 40), merge(TERMS, BOLT));
    rep.resend(lost).addRedirect(0, TERMS, BOLT).commit();
    scenario.assertPasses();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyALaterFirstCommitMakesAResendASuccessor(boolean isLater) {
    Upload first = rep.commit(add(ACME, "stock", 1));
    Upload second = clerk.commit(max(ACME, "stock", 5));
    scenario.restoreBackup(SETUP_TIMESTAMP);

    (isLater ? clerk.resend(second) : rep.resend(first)).commit();
    (isLater ? rep.resend(first) : clerk.resend(second)).commit();

    scenario.assertJudged(!isLater);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pendingWorkIsASuccessorOnlyOfTheCommitsAtItsBase(boolean hasSeenCommit) {
    clerk.commit(set(TERMS, "days", 30));
    office.advanceBase();
    Upload lost = rep.commit(add(ACME, "stock", 1));
    if (hasSeenCommit) {
      office.advanceBase();
    }
    Transaction pending = office.save(max(ACME, "stock", 5));
    scenario.restoreBackup(SETUP_TIMESTAMP);

    office.send(pending).markViewLost().commit();
    rep.resend(lost).commit();

    scenario.assertJudged(!hasSeenCommit);
  }

  @Test
  void reportsRetryThatPassesALaterWriteOfItsStore() {
    Upload account = clerk.commit(insert(BOLT, "branch"));
    rep.advanceBase();
    Transaction order = rep.save(insert(account.getNodeId(0), "4711"), add(ACME, "stock", 1));
    Transaction count = rep.save(max(ACME, "stock", 40));
    scenario.restoreBackup(SETUP_TIMESTAMP);
    Upload waiting = rep.send(order).markViewLost().reject(BASE_LOST, NODE_MISSING);
    rep.send(count).markViewLost().commit();
    clerk.resend(account).commit();

    rep.retryOnServer(waiting).commit();

    assertConflictIsMissed();
  }

  @Test
  void reportsResendThatPassesASuccessorInTheBackupOfASecondRestore() {
    Upload lost = rep.commit(add(ACME, "stock", 0));
    commitSuccessor(set(ACME, "stock", 40));
    scenario.restoreBackup(scenario.getLastTimestamp());
    rep.resend(lost).commit();
    assertConflictIsMissed();
  }

  @Test
  void acceptsResendPastAHigherOriginThatItsOwnHistoryAlreadyHad() {
    clerk.commit(set(TERMS, "days", 1));
    clerk.commit(set(TERMS, "days", 2));
    commitSuccessor(set(ACME, "stock", 40));
    long cut = scenario.getLastTimestamp();
    Scenario.Device newcomer = scenario.addDevice("newcomer");
    newcomer.advanceBase();
    Upload sale = newcomer.commit(add(ACME, "stock", -1));
    scenario.restoreBackup(cut);
    newcomer.resend(sale).commit();
    scenario.assertPasses();
  }

  @ParameterizedTest
  @ValueSource(strings = {"correct", "partialList", "needlessIndex", "otherWrite", "noWrite"})
  void verdictListsEachConflictAndNamesASuccessorOfTheFirst(String variant) {
    Upload lost = rep.commit(add(ACME, "stock", 0), insert(ACME, "4711"), set(ACME, "phone", "1"));
    Upload successor = commitSuccessor(set(ACME, "stock", 40), set(ACME, "phone", "2"));
    Upload resend = rep.resend(lost);

    switch (variant) {
      case "partialList" -> resend.waitFor(successor.getOperation(0), 0);
      case "needlessIndex" -> resend.waitFor(successor.getOperation(0), 0, 1, 2);
      case "otherWrite" -> resend.waitFor(successor.getOperation(1), 0, 2);
      case "noWrite" -> {
        resend.verdict.addAllConflictingIndexes(List.of(0, 2));
        resend.reject(BASE_LOST, SUCCESSOR_CONFLICT);
      }
      default -> resend.waitFor(successor.getOperation(0), 0, 2);
    }

    // The set of the phone also fails its guard, at which the list may end.
    scenario.assertJudged(variant.equals("correct") || variant.equals("partialList"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"noWrite", "otherDevicesPin", "otherWrite", "commit"})
  void endedPinExcusesOnlyTheMissingSuccessor(String variant) {
    (variant.equals("otherDevicesPin") ? clerk : rep).recorder.allowError(ErrorCode.HISTORY_PRUNED);
    Upload lost = rep.commit(add(ACME, "stock", 0));
    Upload successor = commitSuccessor(set(ACME, "stock", 40), set(ACME, "phone", "2"));
    Upload resend = rep.resend(lost);

    switch (variant) {
      case "otherWrite" -> resend.waitFor(successor.getOperation(1), 0);
      case "commit" -> resend.commit();
      default -> {
        resend.verdict.addConflictingIndexes(0);
        resend.reject(BASE_LOST, SUCCESSOR_CONFLICT);
      }
    }

    scenario.assertJudged(variant.equals("noWrite"));
  }

  @Test
  void reportsListThatOmitsAConflict() {
    Upload lost = rep.commit(add(ACME, "stock", 0), add(ACME, "visits", 1));
    Upload successor = commitSuccessor(set(ACME, "stock", 40), max(ACME, "visits", 0));
    rep.resend(lost).waitFor(successor.getOperation(0), 0);
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "conflicting 1");
  }

  private record Race(Upload resend, Upload successor) {}

  private static Arguments createCase(String name, Operation lost, Operation later) {
    return argumentSet(name, lost, later);
  }

  private Race resendBehind(Operation lost, Operation later) {
    Upload first = rep.commit(lost);
    Upload successor = commitSuccessor(later);
    return new Race(rep.resend(first), successor);
  }

  /**
   * Restores the initial tree, and commits {@code operations} as observed on it, with an origin
   * above all lost commits.
   */
  private Upload commitSuccessor(Operation... operations) {
    Transaction work = office.save(operations);
    long origin = scenario.getLastTimestamp() + 1;
    scenario.restoreBackup(SETUP_TIMESTAMP);
    Claim claim = Claim.newBuilder().setTimestamp(origin).build();
    return office.sendWithClaim(work, claim).setClaim(claim, origin).commit();
  }

  private void commitNewWork(Operation... operations) {
    Scenario.Device newcomer = scenario.addDevice("newcomer");
    newcomer.advanceBase();
    newcomer.commit(operations);
  }

  private void assertConflictIsMissed() {
    scenario.assertViolates(Promise.SERIALIZABLE, "SUCCESSOR_CONFLICT");
  }
}
