package io.nomadtree.simulator.checker;

import static io.nomadtree.protocol.ErrorCode.BASE_LOST;
import static io.nomadtree.protocol.GuardFailure.NAME_TAKEN;
import static io.nomadtree.protocol.GuardFailure.NODE_MISSING;
import static io.nomadtree.protocol.GuardFailure.VALUE_CHANGED;
import static io.nomadtree.simulator.checker.Operations.add;
import static io.nomadtree.simulator.checker.Operations.insert;
import static io.nomadtree.simulator.checker.Operations.set;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.ACME_CONTACT;
import static io.nomadtree.simulator.checker.Scenario.SETUP_TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.simulator.checker.Scenario.Upload;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** The retry of waiting work behind a later write, with its correct and with forged verdicts. */
class ForgedFollowerTest {
  private static final int WRITE_INDEX = 2;

  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");

  @CartesianTest
  void onlyFollowerDecidesAWaitingAddition(
      @Values(strings = {"set", "max", "add", "otherField", "unseen", "otherStore", "otherChain"})
          String variant,
      @Values(strings = {"applied", "superseded", "failed"}) String outcome) {
    Upload waiting = sendWaitingOrder(add(ACME, "visits", 1));
    commitLaterWrite(variant);

    checkRetryOutcome(waiting, variant, outcome);
  }

  @CartesianTest
  void onlyFollowerOfTheSameKindSupersedesAMoveOrRename(
      @Values(booleans = {false, true}) boolean isMove,
      @Values(booleans = {false, true}) boolean isFollowerMove,
      @Values(booleans = {false, true}) boolean isSuperseded) {
    Operation edit =
        isMove
            ? Operations.move(ACME_CONTACT, Scenario.EAST)
            : Operations.rename(ACME_CONTACT, "first");
    Upload waiting = sendWaitingOrder(edit);
    if (isMove == isFollowerMove) {
      // The follower then finds the position that it has observed.
      office.commit(edit);
    }
    rep.commit(
        insert(ACME, "4712"),
        isFollowerMove
            ? Operations.move(ACME_CONTACT, Scenario.WEST)
            : Operations.rename(ACME_CONTACT, "second"));

    commitRetry(sendRetry(rep, waiting), isSuperseded);

    assertAccepted(isSuperseded == (isMove == isFollowerMove));
  }

  @CartesianTest
  void supersededAdditionKeepsItsBound(@Values(ints = {95, 96}) int debt) {
    Upload waiting = sendWaitingOrder(Operations.addWithin(ACME, "debt", 5, "0", "100"));
    rep.commit(insert(ACME, "4712"), set(ACME, "debt", debt));

    commitRetry(sendRetry(rep, waiting), /* isSuperseded= */ true);

    assertAccepted(debt == 95);
  }

  @CartesianTest
  void receiptListsTheSupersededWrite(@Values(booleans = {false, true}) boolean isListed) {
    Upload waiting = sendWaitingOrder(add(ACME, "visits", 1));
    rep.commit(insert(ACME, "4712"), set(ACME, "visits", 9));
    Upload retry = sendRetry(rep, waiting);
    retry.verdict.clearReceipt().addSupersededIndexes(WRITE_INDEX);
    if (isListed) {
      retry.verdict.getReceiptBuilder().addSupersededIndexes(WRITE_INDEX - 1);
    }

    retry.signReceipt().commit();

    assertAccepted(isListed);
  }

  @CartesianTest
  void followerSupersedesADependentWithOrWithoutItsReceipt(
      @Values(booleans = {false, true}) boolean presentsReceipt,
      @Values(booleans = {false, true}) boolean isFollower,
      @Values(booleans = {false, true}) boolean isSuperseded) {
    Upload waiting = sendWaitingOrder(insert(ACME, "visit"));
    Upload dependent = sendDependent(waiting);
    if (!isFollower) {
      rep.advanceBase();
    }
    rep.commit(insert(ACME, "4712"), set(ACME, "visits", 9));
    commitRetry(sendRetry(rep, waiting), /* isSuperseded= */ false);
    rep.advanceBase();

    commitRetry(presentsReceipt ? sendRetry(rep, dependent) : rep.retry(dependent), isSuperseded);

    assertAccepted(isSuperseded == isFollower);
  }

  @CartesianTest
  void onlyFollowerDecidesTheAdditionOfADependent(
      @Values(strings = {"set", "max", "add", "otherField", "unseen", "otherStore", "otherChain"})
          String variant,
      @Values(strings = {"applied", "superseded", "failed"}) String outcome) {
    Upload waiting = sendWaitingOrder(insert(ACME, "visit"));
    Upload dependent = sendDependent(waiting);
    commitLaterWrite(variant);
    commitRetry(sendRetry(rep, waiting), /* isSuperseded= */ false);

    checkRetryOutcome(dependent, variant, outcome);
  }

  @CartesianTest
  void followerDoesNotSupersedeAnOrdinaryRefusal(
      @Values(booleans = {false, true}) boolean isSuperseded) {
    commitRetry(sendSecondRetryWithoutRestore(/* issuesReceipt= */ false), isSuperseded);

    assertAccepted(!isSuperseded);
  }

  @Test
  void reportsAnAdditionThatIsSupersededWithoutARestore() {
    commitRetry(sendSecondRetryWithoutRestore(/* issuesReceipt= */ true), /* isSuperseded= */ true);

    assertAccepted(false);
  }

  @CartesianTest
  void failedRetryHasAReceiptOnlyIfItPresentsOneAfterARestore(
      @Values(booleans = {false, true}) boolean isRestored,
      @Values(booleans = {false, true}) boolean presentsReceipt) {
    if (isRestored) {
      scenario.restoreBackup(SETUP_TIMESTAMP);
      office.advanceBase();
      rep.advanceBase();
    }
    Upload conflict = office.commit(insert(ACME, "4711"));
    Upload order = rep.send(insert(ACME, "4711")).refuse(NAME_TAKEN, conflict.getOperation(0));
    rep.receiveVerdicts();
    Upload retry =
        presentsReceipt
            ? rep.resend(rep.saveRetry(order), order.verdict.getReceipt())
            : rep.retry(order);
    retry.verdict.getReceiptBuilder();

    retry.setOperationIndex(1).refuse(NAME_TAKEN, conflict.getOperation(0));

    assertAccepted(isRestored && presentsReceipt);
  }

  @CartesianTest
  void retryWithoutAReceiptHasOneOutcomeForEachSender(
      @Values(strings = {"set", "max", "add", "otherField", "unseen", "otherStore"}) String variant,
      @Values(strings = {"rep", "inbox", "office"}) String senderName,
      @Values(strings = {"applied", "superseded", "failed"}) String outcome) {
    Scenario.Device sender =
        switch (senderName) {
          case "rep" -> rep;
          case "inbox" -> rep.createClone("inbox");
          default -> office;
        };
    Upload waiting = sendWaitingOrder(add(ACME, "visits", 1));
    commitLaterWrite(variant);
    sender.advanceBase();

    deliverOutcome(sender.retry(waiting), outcome);

    assertAccepted(
        outcome.equals(
            switch (variant) {
              case "set" -> senderName.equals("office") ? "failed" : "superseded";
              case "max" -> senderName.equals("inbox") ? "applied" : "failed";
              case "unseen" -> senderName.equals("office") ? "failed" : "applied";
              default -> "applied";
            }));
  }

  @CartesianTest
  void lostCommitHasAFollowerOnlyAtABaseThatContainsIt(
      @Values(strings = {"earlier", "containing", "otherEpoch"}) String base,
      @Values(strings = {"applied", "superseded", "failed"}) String outcome) {
    Upload account = office.send(insert(ACME, "branch")).signReceipt().commit();
    rep.advanceBase();
    Upload order =
        rep.send(insert(account.getNodeId(0), "4711"), add(ACME, "visits", 1))
            .signReceipt()
            .commit();
    if (base.equals("containing")) {
      rep.download();
    }
    scenario.restoreBackup(SETUP_TIMESTAMP);
    office.advanceBase();
    if (base.equals("containing")) {
      // The set then finds the value that it has observed.
      scenario.addDevice("clerk").commit(add(ACME, "visits", 1));
    }
    rep.resend(order).setEffectiveBase(0).reject(BASE_LOST, NODE_MISSING);
    rep.receiveVerdicts();
    office.resend(account).commit();
    if (base.equals("otherEpoch")) {
      rep.download();
    }
    commitLaterWrite("set");
    rep.advanceBase();

    deliverOutcome(rep.retry(order), outcome);

    assertAccepted(outcome.equals(base.equals("containing") ? "superseded" : "applied"));
  }

  @CartesianTest
  void followerDoesNotSupersedeAWriteThatItsViewLacked(
      @Values(booleans = {false, true}) boolean hasSkippedWrite,
      @Values(strings = {"applied", "superseded", "failed"}) String outcome) {
    Upload waiting =
        sendWaitingOrder(
            add(Scenario.BOLT, "visits", 1), add(ACME, hasSkippedWrite ? "visits" : "other", 2));
    commitLaterWrite("set");
    rep.advanceBase();
    Transaction.Builder retry =
        rep.saveRetry(waiting).toBuilder().removeOperations(WRITE_INDEX + 1);
    retry.getOperationsBuilder(WRITE_INDEX).getAddBuilder().setNode(ACME);
    retry.addRedirectsBuilder().setFrom(Scenario.BOLT).setTo(ACME);

    deliverOutcome(rep.send(retry.build()), outcome);

    assertAccepted(outcome.equals("applied"));
  }

  @CartesianTest
  void onlyRedirectOfAWriteToItsFactExemptsFromAFollower(
      @Values(strings = {"write", "otherField", "otherTarget", "otherSource", "self"})
          String variant,
      @Values(strings = {"set", "max"}) String followerKind,
      @Values(strings = {"applied", "superseded", "failed"}) String outcome) {
    Operation targetAddition = add(ACME, "visits", 1);
    Operation sourceAddition =
        add(Scenario.BOLT, variant.equals("otherField") ? "other" : "visits", 2);
    boolean isExempt = variant.equals("write");
    Upload waiting =
        isExempt
            ? sendWaitingOrder(sourceAddition, targetAddition)
            : sendWaitingOrder(targetAddition, sourceAddition);
    commitLaterWrite(followerKind);
    rep.advanceBase();
    ByteString source =
        switch (variant) {
          case "otherSource" -> Scenario.EAST;
          case "self" -> ACME;
          default -> Scenario.BOLT;
        };
    ByteString target = variant.equals("otherTarget") ? Scenario.EAST : ACME;
    Transaction.Builder retry = rep.saveRetry(waiting).toBuilder();
    retry.addRedirectsBuilder().setFrom(source).setTo(target);
    if (isExempt) {
      retry.removeOperations(WRITE_INDEX + 1);
    }
    retry.getOperationsBuilderList().stream()
        .filter(operation -> operation.getAdd().getNode().equals(source))
        .forEach(operation -> operation.getAddBuilder().setNode(target));

    deliverOutcome(rep.send(retry.build()), outcome);

    String followerOutcome = followerKind.equals("set") ? "superseded" : "failed";
    assertAccepted(outcome.equals(isExempt ? "applied" : followerOutcome));
  }

  @CartesianTest
  void unrelatedRestoreDoesNotJustifyASupersededAddition(
      @Values(booleans = {false, true}) boolean isRestoredFirst,
      @Values(booleans = {false, true}) boolean issuesReceipt,
      @Values(booleans = {false, true}) boolean isSuperseded) {
    if (isRestoredFirst) {
      restoreWithoutLoss();
    }
    commitRetry(sendSecondRetryWithoutRestore(issuesReceipt), isSuperseded);
    if (!isRestoredFirst) {
      restoreWithoutLoss();
    }

    assertAccepted(!isSuperseded && !issuesReceipt);
  }

  private void restoreWithoutLoss() {
    scenario.restoreBackup(scenario.getLastTimestamp());
    office.advanceBase();
    rep.advanceBase();
  }

  /** A set follows the refused first retry. The second retry presents an empty receipt. */
  private Upload sendSecondRetryWithoutRestore(boolean issuesReceipt) {
    Upload conflict = office.commit(insert(ACME, "4711"));
    Upload order =
        rep.send(insert(ACME, "4711"), add(ACME, "visits", 1))
            .refuse(NAME_TAKEN, conflict.getOperation(0));
    rep.receiveVerdicts();
    Upload retry = rep.retry(order).setOperationIndex(1);
    if (issuesReceipt) {
      retry.verdict.getReceiptBuilder();
    }
    retry.refuse(NAME_TAKEN, conflict.getOperation(0));
    commitLaterWrite("set");
    office.commit(Operations.rename(conflict.getNodeId(0), "4710"));
    return sendRetry(rep, order);
  }

  private Upload sendDependent(Upload waiting) {
    Upload dependent = rep.send(insert(waiting.getNodeId(1), "line"), add(ACME, "visits", 1));
    dependent.verdict.setError(waiting.verdict.getError()).getReceiptBuilder();
    return dependent.setEffectiveBase(0).failWith(NODE_MISSING, waiting);
  }

  private void commitLaterWrite(String variant) {
    if (variant.equals("unseen")) {
      rep.receiveVerdicts();
    }
    Operation write =
        switch (variant) {
          case "max" -> Operations.max(ACME, "visits", 9);
          case "add" -> add(ACME, "visits", 9);
          default -> set(ACME, variant.equals("otherField") ? "other" : "visits", 9);
        };
    (variant.equals("otherStore") ? office : rep).commit(insert(ACME, "4712"), write);
  }

  private void checkRetryOutcome(Upload waiting, String variant, String outcome) {
    Upload retry = sendRetry(variant.equals("otherChain") ? office : rep, waiting);

    deliverOutcome(retry, outcome);

    assertAccepted(
        outcome.equals(
            switch (variant) {
              case "set" -> "superseded";
              case "max", "otherChain" -> "failed";
              default -> "applied";
            }));
  }

  /** The order fails on a lost account, which then returns. It stays in the rep's view. */
  private Upload sendWaitingOrder(Operation... writes) {
    Upload account = office.send(insert(ACME, "branch")).signReceipt().commit();
    rep.advanceBase();
    Transaction order =
        rep.save(
            Stream.concat(Stream.of(insert(account.getNodeId(0), "4711")), Stream.of(writes))
                .toArray(Operation[]::new));
    scenario.restoreBackup(SETUP_TIMESTAMP);
    Upload waiting = rep.send(order).setEffectiveBase(0).reject(BASE_LOST, NODE_MISSING);
    rep.download();
    office.resend(account).commit();
    office.advanceBase();
    return waiting;
  }

  private static Upload sendRetry(Scenario.Device device, Upload waiting) {
    device.advanceBase();
    return device.resend(device.saveRetry(waiting), waiting.verdict.getReceipt());
  }

  private static void deliverOutcome(Upload retry, String outcome) {
    if (outcome.equals("failed")) {
      // A retry that presents no receipt gets an empty one.
      retry.verdict.getReceiptBuilder();
      retry.setOperationIndex(WRITE_INDEX).reject(BASE_LOST, VALUE_CHANGED);
    } else {
      commitRetry(retry, outcome.equals("superseded"));
    }
  }

  private static void commitRetry(Upload retry, boolean isSuperseded) {
    retry.verdict.clearReceipt();
    if (isSuperseded) {
      retry.verdict.addSupersededIndexes(WRITE_INDEX);
    }
    retry.commit();
  }

  private void assertAccepted(boolean expected) {
    CheckResult result = scenario.check();
    assertThat(result.isPassed()).as(result.formatSummary()).isEqualTo(expected);
  }
}
