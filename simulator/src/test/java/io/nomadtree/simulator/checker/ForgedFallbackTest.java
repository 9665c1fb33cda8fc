package io.nomadtree.simulator.checker;

import static io.nomadtree.protocol.ErrorCode.BASE_LOST;
import static io.nomadtree.protocol.GuardFailure.SUCCESSOR_CONFLICT;
import static io.nomadtree.simulator.checker.Operations.add;
import static io.nomadtree.simulator.checker.Operations.addFallback;
import static io.nomadtree.simulator.checker.Operations.addWithin;
import static io.nomadtree.simulator.checker.Operations.insert;
import static io.nomadtree.simulator.checker.Operations.set;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.SETUP_TIMESTAMP;

import io.nomadtree.protocol.Claim;
import io.nomadtree.protocol.Operation;
import io.nomadtree.simulator.checker.Scenario.Upload;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** An SDK before 0.4.0 resends an acknowledged backorder, whose bound holds after the restore. */
class ForgedFallbackTest {
  private static final int ADD_INDEX = 1;

  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");
  private final Upload sellOut = office.commit(add(ACME, "stock", -10));
  private final Upload backorder =
      rep.send(
              insert(ACME, "4711"),
              addFallback(
                  addWithin(ACME, "stock", -5, "0", ""),
                  set(scenario.getNextInsertedId(0), "status", "backorder")))
          .addFallbackIndex(ADD_INDEX)
          .commit();

  ForgedFallbackTest() {
    scenario.restoreBackup(SETUP_TIMESTAMP);
  }

  @CartesianTest
  void requiresUnknownFallbacksToWait(
      @Values(booleans = {false, true}) boolean hasReceipt,
      @Values(strings = {"waits", "commits", "guessesFallback"}) String outcome) {
    Upload resend =
        hasReceipt ? sendWithReceipt() : rep.sendWithProtocolVersion1(backorder.transaction);
    setClaim(resend, createUnknownClaim());

    switch (outcome) {
      case "waits" -> waitForConsent(resend);
      case "commits" -> resend.commit();
      default -> resend.addFallbackIndex(ADD_INDEX).commit();
    }

    scenario.assertJudged(outcome.equals("waits"));
  }

  @Test
  void reportsASaleWhoseClaimOmitsThatItsFallbacksAreUnknown() {
    setClaim(sendWithReceipt(), createClaim()).commit();
    scenario.assertJudged(false);
  }

  @ParameterizedTest
  @ValueSource(strings = {"runsFallback", "sells", "waits"})
  void requiresTheFallbackOfAReceiptToRunAgain(String outcome) {
    Upload resend =
        setClaim(sendWithReceipt(ADD_INDEX), createClaim().addFallbackIndexes(ADD_INDEX));

    switch (outcome) {
      case "runsFallback" -> resend.addFallbackIndex(ADD_INDEX).commit();
      case "sells" -> resend.commit();
      default -> waitForConsent(resend);
    }

    scenario.assertJudged(outcome.equals("runsFallback"));
  }

  @Test
  void reportsASaleWhoseReceiptListsAnotherOperation() {
    setClaim(sendWithReceipt(0), createClaim().addFallbackIndexes(0)).commit();
    scenario.assertViolates(Promise.DURABLE_ORDER, "no claim");
  }

  @Test
  void reportsASaleWhoseDeviceOmitsItsReceipt() {
    setClaim(rep.sendWithoutClaim(backorder.transaction), createClaim()).commit();
    scenario.assertViolates(Promise.DURABLE_ORDER, "no claim");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void requiresABrokenBoundToRunItsFallbackWithoutWaiting(boolean waits) {
    office.resend(sellOut).commit();
    Upload resend = setClaim(sendWithReceipt(), createUnknownClaim());

    if (waits) {
      waitForConsent(resend);
    } else {
      resend.verdict.addNewFallbackIndexes(ADD_INDEX);
      resend.addFallbackIndex(ADD_INDEX).commit();
    }

    scenario.assertJudged(!waits);
  }

  @Test
  void reportsAWaitingVerdictThatNamesAnUnrelatedWrite() {
    Upload visit = office.commit(add(ACME, "visits", 1));
    setClaim(sendWithReceipt(), createUnknownClaim()).waitFor(visit.getOperation(0), ADD_INDEX);
    scenario.assertJudged(false);
  }

  @CartesianTest
  void requiresAPersonsConsentToTheSale(
      @Values(booleans = {false, true}) boolean hasConsent,
      @Values(booleans = {false, true}) boolean isServerRetry) {
    Upload waiting = waitForConsent(setClaim(sendWithReceipt(), createUnknownClaim()));
    rep.advanceBase();
    List<Operation> operations = Scenario.listReplayedOperations(waiting);
    operations.replaceAll(
        operation ->
            hasConsent && operation.hasAdd()
                ? operation.toBuilder().clearIsReplayed().build()
                : operation);

    Upload retry =
        isServerRetry
            ? rep.retryOnServer(waiting, operations)
            : rep.send(rep.saveRetry(waiting, operations)).inheritFrom(waiting);
    retry.commit();

    scenario.assertJudged(hasConsent && !isServerRetry);
  }

  private Upload sendWithReceipt(Integer... fallbackIndexes) {
    return rep.sendWithReceipt(
        backorder.transaction, backorder.verdict.getTimestamp(), fallbackIndexes);
  }

  private static Claim.Builder createClaim() {
    return Claim.newBuilder().setTimestamp(SETUP_TIMESTAMP + 1);
  }

  private static Claim.Builder createUnknownClaim() {
    return createClaim().setHasUnknownFallbacks(true);
  }

  private static Upload setClaim(Upload resend, Claim.Builder claim) {
    return resend.setClaim(claim.build(), SETUP_TIMESTAMP);
  }

  private static Upload waitForConsent(Upload resend) {
    resend.verdict.addConflictingIndexes(ADD_INDEX);
    return resend.setOperationIndex(ADD_INDEX).reject(BASE_LOST, SUCCESSOR_CONFLICT);
  }
}
