package io.nomadtree.simulator.checker;

import static io.nomadtree.protocol.ErrorCode.AMENDMENT_REFUSED;
import static io.nomadtree.protocol.ErrorCode.BASE_LOST;
import static io.nomadtree.protocol.GuardFailure.ALREADY_RESOLVED;
import static io.nomadtree.protocol.GuardFailure.NODE_MISSING;
import static io.nomadtree.protocol.GuardFailure.VALUE_CHANGED;
import static io.nomadtree.simulator.checker.Operations.add;
import static io.nomadtree.simulator.checker.Operations.addFallback;
import static io.nomadtree.simulator.checker.Operations.addWithin;
import static io.nomadtree.simulator.checker.Operations.dismiss;
import static io.nomadtree.simulator.checker.Operations.insert;
import static io.nomadtree.simulator.checker.Operations.resolve;
import static io.nomadtree.simulator.checker.Operations.set;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.BOLT;
import static io.nomadtree.simulator.checker.Scenario.SETUP_TIMESTAMP;
import static io.nomadtree.simulator.checker.Scenario.TERMS;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.VerdictBatch;
import io.nomadtree.simulator.checker.Scenario.Upload;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/** Retries of waiting work by a person and by the server, and retries that meet a resolution. */
class ForgedWaitingWorkTest {
  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");
  private final Scenario.Device clerk = scenario.addDevice("clerk");

  private Upload account;

  private Upload refusal;

  @ParameterizedTest
  @ValueSource(strings = {"skip", "apply", "replay", "applyOnAnOlderBase"})
  void personSkipsOrAppliesAConflictingOperation(String variant) {
    Upload waiting = resendBehindStockCount();
    if (!variant.equals("applyOnAnOlderBase")) {
      clerk.advanceBase();
    }
    List<Operation> operations = Scenario.listReplayedOperations(waiting);
    switch (variant) {
      case "skip" -> operations.remove(2);
      case "replay" -> {}
      default -> operations.set(2, add(ACME, "stock", 0));
    }

    clerk.send(clerk.saveRetry(waiting, operations)).inheritFrom(waiting).commit();

    scenario.assertJudged(variant.equals("skip") || variant.equals("apply"));
  }

  @Test
  void reportsRetryThatDoesNotInheritTheStamp() {
    Upload waiting = resendBehindStockCount();
    clerk.advanceBase();
    clerk
        .send(clerk.saveRetry(waiting, Scenario.listReplayedOperations(waiting).subList(0, 2)))
        .commit();
    scenario.assertViolates(Promise.SERIALIZABLE, "stamp");
  }

  @CartesianTest
  void anyOtherChangeIsRefused(
      @CartesianTest.Values(strings = {"redirect", "otherDelta", "appended", "reordered"})
          String variant,
      @CartesianTest.Values(booleans = {false, true}) boolean isCommitted) {
    Upload waiting = resendBehindStockCount();
    clerk.advanceBase();
    List<Operation> operations = Scenario.listReplayedOperations(waiting);
    operations.set(2, add(ACME, "stock", 0));
    switch (variant) {
      case "redirect" -> operations.set(2, add(BOLT, "stock", 0));
      case "otherDelta" -> operations.set(2, add(ACME, "stock", 1));
      case "appended" -> operations.add(add(ACME, "stock", 0));
      default -> operations.add(operations.remove(1));
    }

    Upload retry = clerk.send(clerk.saveRetry(waiting, operations)).inheritFrom(waiting);
    if (isCommitted) {
      retry.commit();
    } else {
      retry.reject(AMENDMENT_REFUSED);
    }

    scenario.assertJudged(!isCommitted);
  }

  @Test
  void reportsWorkThatResolvesWaitingWorkWithoutBeingItsRetry() {
    Upload waiting = resendBehindStockCount();
    clerk.advanceBase();
    clerk.commit(resolve(waiting.transaction.getId()), add(BOLT, "stock", 1));
    scenario.assertViolates(Promise.SERIALIZABLE, "AMENDMENT_REFUSED");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void claimedFallbackFollowsItsOperationPastASkippedOne(boolean runsFallback) {
    account = office.commit(insert(BOLT, "branch"), add(ACME, "stock", -10));
    rep.advanceBase();
    Operation debit =
        addFallback(
            addWithin(ACME, "stock", -5, "0", ""),
            set(scenario.getNextInsertedId(1), "status", "backorder"));
    Upload order =
        rep.send(add(account.getNodeId(0), "visits", 1), insert(ACME, "4711"), debit)
            .addFallbackIndex(2)
            .commit();
    scenario.restoreBackup(SETUP_TIMESTAMP);
    Upload waiting = rep.resend(order).reject(BASE_LOST, NODE_MISSING);
    clerk.advanceBase();
    List<Operation> operations = Scenario.listReplayedOperations(waiting);
    operations.remove(1);

    Upload retry = clerk.send(clerk.saveRetry(waiting, operations)).inheritFrom(waiting);
    if (runsFallback) {
      retry.addFallbackIndex(2).verdict.getClaimBuilder().addFallbackIndexes(2);
    }
    retry.commit();

    scenario.assertJudged(runsFallback);
  }

  @Test
  void acceptsRetryOfTheServer() {
    Upload waiting = resendBeforeAccount();
    office.resend(account).commit();
    rep.retryOnServer(waiting).commit();
    scenario.assertPasses();
    assertThat(scenario.check().counts()).containsEntry("serverRetries", 1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void workStaysWaitingOnlyWhileItCannotCommit(boolean hasAccountReturned) {
    Upload waiting = resendBeforeAccount();
    if (hasAccountReturned) {
      office.resend(account).commit();
    }

    office.recorder.recordRetriesSettled(waiting.verdict.getEpoch());

    scenario.assertJudged(!hasAccountReturned);
  }

  @Test
  void reportsRetryOfTheServerThatSkipsAnOperation() {
    Upload waiting = resendBeforeAccount();
    rep.retryOnServer(waiting, Scenario.listReplayedOperations(waiting).subList(0, 2)).commit();
    scenario.assertViolates(Promise.EXACTLY_ONCE, "no unchanged retry");
  }

  @Test
  void reportsRetryOfTheServerOfWorkThatWaitedInAnEarlierEpoch() {
    Upload waiting = resendBeforeAccount();
    long cut = scenario.getLastTimestamp();
    scenario.restoreBackup(cut);
    office.resend(account).commit();
    Upload retry = rep.retryOnServer(waiting);
    retry.verdict.getClaimBuilder().setTimestamp(cut + 1);
    retry.commit();
    scenario.assertViolates(Promise.EXACTLY_ONCE, "no unchanged retry");
  }

  @Test
  void reportsRetryOfTheServerOfDismissedWork() {
    Upload waiting = resendBeforeAccount();
    clerk.advanceBase();
    clerk.commit(dismiss(waiting.transaction.getId()));
    office.resend(account).commit();
    rep.retryOnServer(waiting).commit();
    scenario.assertViolates(Promise.SERIALIZABLE, "ALREADY_RESOLVED");
  }

  @ParameterizedTest
  @ValueSource(strings = {"waits", "committed", "refused"})
  void resentRetryThatMeetsADismissalWaits(String variant) {
    Upload retry = loseRetry();
    Upload dismissal = clerk.commit(dismiss(refusal.transaction.getId()));

    Upload resend = office.resend(retry);
    switch (variant) {
      case "committed" -> resend.commit();
      case "refused" -> resend.refuse(ALREADY_RESOLVED, dismissal.getOperation(0));
      default -> resend.reject(BASE_LOST, ALREADY_RESOLVED);
    }

    scenario.assertJudged(variant.equals("waits"));
  }

  @CartesianTest
  void dismissalOfAnEarlierEpochDoesNotEndTheWaitingResendOfARetry(
      @CartesianTest.Values(booleans = {false, true}) boolean isFromEarlierEpoch,
      @CartesianTest.Values(booleans = {false, true}) boolean isCommitted) {
    Upload retry = loseRetry();
    clerk.commit(set(TERMS, "days", 90));
    office.resend(retry).setOperationIndex(2).reject(BASE_LOST, VALUE_CHANGED);

    // The rep has not downloaded since the restore, and the clerk has.
    Upload dismissal =
        (isFromEarlierEpoch ? rep : clerk).send(dismiss(refusal.transaction.getId()));
    if (isCommitted) {
      dismissal.commit();
    } else {
      dismissal.reject(BASE_LOST);
    }

    scenario.assertJudged(isCommitted != isFromEarlierEpoch);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void undoneDismissalStopsNoRetryButASecondOneDoes(boolean isDismissedAgain) {
    Upload retry = loseRetry();
    clerk.commit(dismiss(refusal.transaction.getId()));
    Upload waiting = office.resend(retry).reject(BASE_LOST, ALREADY_RESOLVED);
    if (isDismissedAgain) {
      clerk.advanceBase();
      clerk.commit(dismiss(refusal.transaction.getId()));
    }

    clerk.retry(refusal).inheritFrom(waiting).commit();

    scenario.assertJudged(!isDismissedAgain);
  }

  @Test
  void reportsRetryOfTheServerOfWorkThatMetADismissal() {
    Upload retry = loseRetry();
    clerk.commit(dismiss(refusal.transaction.getId()));
    Upload waiting = office.resend(retry).reject(BASE_LOST, ALREADY_RESOLVED);
    office.retryOnServer(waiting, Scenario.listReplayedOperations(refusal)).commit();
    scenario.assertViolates(Promise.EXACTLY_ONCE, "no unchanged retry");
  }

  @ParameterizedTest
  @ValueSource(strings = {"correct", "notRetried", "otherTimestamp", "dismissed", "author"})
  void firstAttemptThatCommitsResolvesAnotherStoresRetry(String variant) {
    Upload order = rep.send(add(ACME, "stock", 1));
    if (!variant.equals("notRetried")) {
      clerk.retry(order).reject(ErrorCode.NOT_FOUND);
    }
    order.setTimestamp(scenario.getLastTimestamp() + 1).commit();
    Resolution.Builder resolution =
        Resolution.newBuilder().setTransaction(order.transaction.getId());
    resolution
        .setDismissed(variant.equals("dismissed"))
        .getResolvedByBuilder()
        .setTransaction(order.transaction.getId())
        .setCommitTimestamp(variant.equals("otherTimestamp") ? 1 : order.verdict.getTimestamp())
        .setAuthor(variant.equals("author") ? "rep" : "");

    clerk.recorder.recordVerdicts(VerdictBatch.newBuilder().addResolutions(resolution).build());

    scenario.assertJudged(variant.equals("correct"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resentRetryIsRefusedIfAnotherAttemptHasCommitted(boolean isRefused) {
    Upload retry = loseRetry();
    Upload other = clerk.retry(refusal).commit();

    Upload resend = office.resend(retry);
    if (isRefused) {
      resend.refuse(ALREADY_RESOLVED, other.getOperation(0));
    } else {
      resend.reject(BASE_LOST, ALREADY_RESOLVED);
    }

    scenario.assertJudged(isRefused);
  }

  /** Returns an order whose operation 1 conflicts. The clerk's base is below its successor. */
  private Upload resendBehindStockCount() {
    Upload order = rep.commit(insert(ACME, "4711"), add(ACME, "stock", 0));
    office.advanceBase();
    Upload count = office.commit(set(ACME, "stock", 40));
    scenario.restoreBackup(SETUP_TIMESTAMP);
    clerk.advanceBase();
    Upload successor = office.resend(count).commit();
    return rep.resend(order).waitFor(successor.getOperation(0), 1);
  }

  /** Returns an order whose operation 1 lacks {@link #account}. */
  private Upload resendBeforeAccount() {
    account = office.commit(insert(BOLT, "branch"));
    rep.advanceBase();
    Upload order = rep.commit(add(ACME, "stock", -1), insert(account.getNodeId(0), "4711"));
    scenario.restoreBackup(SETUP_TIMESTAMP);
    return rep.resend(order).setOperationIndex(1).reject(BASE_LOST, NODE_MISSING);
  }

  /** Returns the lost commit of a retry of {@link #refusal}, which the backup has. */
  private Upload loseRetry() {
    refusal = scenario.refuseAfter(office, rep, add(ACME, "stock", 1));
    office.commit(set(TERMS, "days", null));
    office.advanceBase();
    long cut = scenario.getLastTimestamp();
    Upload retry = office.retry(refusal).commit();
    scenario.restoreBackup(cut);
    clerk.advanceBase();
    return retry;
  }
}
