package io.nomadtree.simulator.checker;

import static io.nomadtree.protocol.ErrorCode.BASE_LOST;
import static io.nomadtree.protocol.ErrorCode.FAILED_BEFORE_RESTORE;
import static io.nomadtree.protocol.GuardFailure.BOUND_BROKEN;
import static io.nomadtree.protocol.GuardFailure.NODE_ENDED;
import static io.nomadtree.protocol.GuardFailure.NODE_MISSING;
import static io.nomadtree.protocol.GuardFailure.VALUE_CHANGED;
import static io.nomadtree.simulator.checker.Operations.add;
import static io.nomadtree.simulator.checker.Operations.addFallback;
import static io.nomadtree.simulator.checker.Operations.addWithin;
import static io.nomadtree.simulator.checker.Operations.delete;
import static io.nomadtree.simulator.checker.Operations.ensure;
import static io.nomadtree.simulator.checker.Operations.insert;
import static io.nomadtree.simulator.checker.Operations.merge;
import static io.nomadtree.simulator.checker.Operations.move;
import static io.nomadtree.simulator.checker.Operations.rename;
import static io.nomadtree.simulator.checker.Operations.set;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.ACME_ORDERS;
import static io.nomadtree.simulator.checker.Scenario.BOLT;
import static io.nomadtree.simulator.checker.Scenario.SETUP_TIMESTAMP;
import static io.nomadtree.simulator.checker.Scenario.TERMS;

import io.nomadtree.protocol.Claim;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.simulator.checker.Scenario.Upload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/** Which work is recovered, its claim and stamp, and clauses 1, 2 and 5 of the rule. */
class ForgedClaimTest {
  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");

  @ParameterizedTest
  @ValueSource(strings = {"correct", "noClaim", "timestamp", "homeKey", "sequence", "origin"})
  void resendHasItsClaimAndStamp(String variant) {
    Upload order = rep.commit(insert(ACME, "4711"));
    scenario.restoreBackup(SETUP_TIMESTAMP);
    Upload resend = rep.resend(order);

    switch (variant) {
      case "noClaim" -> resend.verdict.clearClaim().clearStamp();
      case "timestamp" -> resend.verdict.getClaimBuilder().setTimestamp(1);
      case "homeKey" -> resend.verdict.getStampBuilder().setHomeKey(99);
      case "sequence" -> resend.verdict.getStampBuilder().setSequence(1);
      case "origin" -> resend.verdict.getStampBuilder().setOrigin(SETUP_TIMESTAMP);
      default -> {}
    }
    resend.commit();

    scenario.assertJudged(variant.equals("correct"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deviceClaimsItsFirstCommitAfterASecondRestore(boolean claimsFirstCommit) {
    Upload first = rep.commit(insert(ACME, "4711"));
    scenario.restoreBackup(SETUP_TIMESTAMP);
    office.advanceBase();
    office.commit(set(TERMS, "days", 30));
    long secondTimestamp = rep.resend(first).commit().verdict.getTimestamp();
    scenario.restoreBackup(SETUP_TIMESTAMP);

    long timestamp = claimsFirstCommit ? first.verdict.getTimestamp() : secondTimestamp;
    Claim claim = Claim.newBuilder().setTimestamp(timestamp).build();
    rep.sendWithClaim(first.transaction, claim).setClaim(claim, timestamp).commit();

    scenario.assertJudged(claimsFirstCommit);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void workWithoutAClaimCountsAsFirstCommittedAboveItsBase(boolean isResend) {
    office.commit(set(TERMS, "days", 30));
    rep.advanceBase();
    Transaction order = rep.save(insert(ACME, "4711"));
    scenario.restoreBackup(SETUP_TIMESTAMP);

    Claim claim = Claim.newBuilder().setTimestamp(isResend ? order.getBase() + 1 : 0).build();
    rep.sendWithoutClaim(order).setClaim(claim, order.getBase()).commit();

    scenario.assertJudged(isResend);
  }

  @CartesianTest
  void pendingWorkIsRecoveredIfItsViewIsLost(
      @CartesianTest.Values(
              strings = {
                "intact",
                "lostBase",
                "resentPredecessor",
                "waitingPredecessor",
                "newFallback"
              })
          String variant,
      @CartesianTest.Values(booleans = {false, true}) boolean isRecovered) {
    Upload restock = office.commit(add(ACME, "stock", 5));
    Upload predecessor =
        switch (variant) {
          case "resentPredecessor" -> rep.commit(add(ACME, "stock", 1));
          case "waitingPredecessor" -> rep.commit(addWithin(ACME, "stock", -15, "0", ""));
          case "newFallback" -> sendOrder(15).commit();
          default -> null;
        };
    rep.receiveVerdicts();
    if (variant.equals("lostBase")) {
      rep.advanceBase();
    }
    Transaction pending = rep.save(set(ACME, "phone", "2"));
    scenario.restoreBackup(restock.verdict.getTimestamp() - 1);
    switch (variant) {
      case "resentPredecessor" -> rep.resend(predecessor).commit();
      case "waitingPredecessor" -> rep.resend(predecessor).reject(BASE_LOST, BOUND_BROKEN);
      case "newFallback" -> addNewFallback(rep.resend(predecessor)).commit();
      default -> {}
    }

    Upload upload = rep.send(pending);
    (isRecovered ? upload.markViewLost() : upload).commit();

    scenario.assertJudged(isRecovered != variant.equals("intact"));
  }

  @Test
  void reportsResendThatPassesByItsNewValue() {
    office.commit(set(ACME, "phone", "2"));
    long cut = scenario.getLastTimestamp();
    Upload edit = rep.commit(set(ACME, "phone", "2"));
    scenario.restoreBackup(cut);
    rep.resend(edit).commit();
    scenario.assertViolates(Promise.SERIALIZABLE, "VALUE_CHANGED");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resendIsNotForwardedByAMergeOfAnEnsuredNode(boolean isForwarded) {
    office.commit(merge(ACME_ORDERS, BOLT));
    long cut = scenario.getLastTimestamp();
    office.commit(ensure(ACME, "orders"));
    rep.advanceBase();
    Upload sale = rep.commit(add(ACME_ORDERS, "count", 1));
    scenario.restoreBackup(cut);

    if (isForwarded) {
      rep.resend(sale).addRedirect(0, ACME_ORDERS, BOLT).commit();
    } else {
      rep.resend(sale).reject(BASE_LOST, NODE_ENDED);
    }

    scenario.assertJudged(!isForwarded);
  }

  @Test
  void reportsResendThatDeletesAnEndedNode() {
    office.commit(delete(TERMS));
    long cut = scenario.getLastTimestamp();
    Upload deletion = rep.commit(delete(TERMS));
    scenario.restoreBackup(cut);
    rep.resend(deletion).commit();
    scenario.assertViolates(Promise.SERIALIZABLE, "NODE_ENDED");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unchangedUncarriedFactSufficesOnlyIfTheViewIsIntact(boolean isViewLost) {
    office.commit(set(TERMS, "days", 30));
    if (isViewLost) {
      rep.advanceBase();
    }
    rep.evictEast();
    Upload edit = rep.send(rename(BOLT, "volt")).addUnobservedIndex(0).commit();
    scenario.restoreBackup(SETUP_TIMESTAMP);

    rep.resend(edit).addUnobservedIndex(0).commit();

    scenario.assertJudged(!isViewLost);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void claimedFallbackRunsAlthoughTheBoundHolds(boolean runsFallback) {
    office.commit(add(ACME, "stock", -10));
    Upload order = sendOrder(5).addFallbackIndex(1).commit();
    scenario.restoreBackup(SETUP_TIMESTAMP);

    Upload resend = rep.resend(order);
    (runsFallback ? resend.addFallbackIndex(1) : resend).commit();

    scenario.assertJudged(runsFallback);
  }

  @ParameterizedTest
  @ValueSource(strings = {"correct", "unreported", "boundIgnored"})
  void newFallbackRunsAndIsReported(String variant) {
    office.commit(add(ACME, "stock", 5));
    Upload order = sendOrder(15).commit();
    scenario.restoreBackup(SETUP_TIMESTAMP);

    Upload resend = rep.resend(order);
    switch (variant) {
      case "correct" -> addNewFallback(resend);
      case "unreported" -> resend.addFallbackIndex(1);
      default -> {}
    }
    resend.commit();

    scenario.assertJudged(variant.equals("correct"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void claimConfersNoGrant(boolean isCommitted) {
    Scenario.Device westRep =
        scenario.addDevice(
            Credentials.newBuilder().setAuthor("west").addWritePaths("/west").build());
    Transaction order = westRep.save(insert(BOLT, "4711"));
    scenario.restoreBackup(SETUP_TIMESTAMP);
    Claim claim = Claim.newBuilder().setTimestamp(500).build();

    Upload resend = westRep.sendWithClaim(order, claim).setClaim(claim, 500);
    if (isCommitted) {
      resend.commit();
    } else {
      resend.reject(BASE_LOST);
    }

    scenario.assertJudged(!isCommitted);
  }

  @ParameterizedTest
  @ValueSource(strings = {"correct", "refused", "unrelatedWrite", "otherGuard"})
  void resendThatFailsItsGuardWaitsAndNamesOnlyAWriteThatStopsIt(String variant) {
    Upload edit = rep.commit(set(ACME, "phone", "2"));
    scenario.restoreBackup(SETUP_TIMESTAMP);
    office.advanceBase();
    Upload rival = office.commit(set(ACME, "phone", "3"), set(ACME, "fax", "3"));

    Upload resend = rep.resend(edit);
    resend.verdict.setConflict(rival.getOperation(variant.equals("unrelatedWrite") ? 1 : 0));
    switch (variant) {
      case "refused" -> resend.refuse(VALUE_CHANGED, rival.getOperation(0));
      case "otherGuard" -> resend.waitFor(rival.getOperation(0), 0);
      default -> resend.reject(BASE_LOST, VALUE_CHANGED);
    }

    scenario.assertJudged(variant.equals("correct"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"correct", "noClaim", "committed"})
  void waitingWorkStaysFailedWithItsClaimAfterAFurtherRestore(String variant) {
    Upload account = office.commit(insert(BOLT, "branch"));
    rep.advanceBase();
    Upload order = rep.commit(insert(account.getNodeId(0), "4711"));
    scenario.restoreBackup(SETUP_TIMESTAMP);
    Upload waiting = rep.resend(order).reject(BASE_LOST, NODE_MISSING);
    scenario.restoreBackup(SETUP_TIMESTAMP);
    office.resend(account).commit();

    Upload resend = rep.resendAsFailed(waiting);
    if (!variant.equals("noClaim")) {
      // The second epoch's timestamps were below the first commit.
      resend.setClaim(
          Claim.newBuilder().setTimestamp(waiting.verdict.getTimestamp()).build(),
          order.verdict.getTimestamp());
    }
    if (variant.equals("committed")) {
      resend.commit();
    } else {
      resend.reject(FAILED_BEFORE_RESTORE);
    }

    scenario.assertJudged(variant.equals("correct"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resendLacksTheGrantThatALostMoveHadGiven(boolean isCommitted) {
    Scenario.Device westRep =
        scenario.addDevice(
            Credentials.newBuilder().setAuthor("west").addWritePaths("/west").build());
    office.commit(move(BOLT, Scenario.WEST));
    westRep.advanceBase();
    Upload edit = westRep.commit(set(BOLT, "phone", "2"));
    scenario.restoreBackup(SETUP_TIMESTAMP);

    if (isCommitted) {
      westRep.resend(edit).commit();
    } else {
      westRep.resend(edit).reject(BASE_LOST);
    }

    scenario.assertJudged(!isCommitted);
  }

  private Upload sendOrder(int quantity) {
    return rep.send(
        insert(ACME, "4711"),
        addFallback(
            addWithin(ACME, "stock", -quantity, "0", ""),
            set(scenario.getNextInsertedId(0), "status", "backorder")));
  }

  private static Upload addNewFallback(Upload resend) {
    resend.verdict.addNewFallbackIndexes(1);
    return resend.addFallbackIndex(1);
  }
}
