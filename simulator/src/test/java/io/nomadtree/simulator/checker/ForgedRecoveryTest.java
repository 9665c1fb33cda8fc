package io.nomadtree.simulator.checker;

import static io.nomadtree.protocol.ErrorCode.BASE_LOST;
import static io.nomadtree.protocol.ErrorCode.FAILED_BEFORE_RESTORE;
import static io.nomadtree.protocol.GuardFailure.NODE_MISSING;
import static io.nomadtree.protocol.GuardFailure.POSITION_CHANGED;
import static io.nomadtree.protocol.GuardFailure.VALUE_CHANGED;
import static io.nomadtree.simulator.checker.Operations.add;
import static io.nomadtree.simulator.checker.Operations.addFallback;
import static io.nomadtree.simulator.checker.Operations.addWithin;
import static io.nomadtree.simulator.checker.Operations.insert;
import static io.nomadtree.simulator.checker.Operations.move;
import static io.nomadtree.simulator.checker.Operations.set;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.ACME_NOTE;
import static io.nomadtree.simulator.checker.Scenario.BOLT;
import static io.nomadtree.simulator.checker.Scenario.EAST;
import static io.nomadtree.simulator.checker.Scenario.ROOT;
import static io.nomadtree.simulator.checker.Scenario.SETUP_TIMESTAMP;
import static io.nomadtree.simulator.checker.Scenario.TERMS;
import static io.nomadtree.simulator.checker.Scenario.WEST;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Claim;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.simulator.checker.Scenario.Upload;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Forged losses, duplicates, causes and leaks in which each single guard holds. */
class ForgedRecoveryTest {
  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deviceResendsPendingWorkWhoseWaitingVerdictIsLost(boolean isResent) {
    Upload account = office.commit(insert(BOLT, "branch"));
    rep.advanceBase();
    Transaction order = rep.save(insert(account.getNodeId(0), "4711"));
    scenario.restoreBackup(SETUP_TIMESTAMP);
    Upload waiting = rep.send(order).markViewLost().reject(BASE_LOST, NODE_MISSING);
    scenario.restoreBackup(SETUP_TIMESTAMP);

    if (isResent) {
      Claim claim = Claim.newBuilder().setTimestamp(order.getBase() + 1).build();
      rep.resendAsFailed(waiting).setClaim(claim, order.getBase()).reject(FAILED_BEFORE_RESTORE);
    }
    rep.advanceBase();
    rep.sync(
        Subscription.newBuilder().setPath("/terms").build(),
        scenario.getLastTimestamp(),
        List.of(
            Scenario.createNode(ROOT, ByteString.EMPTY, ""),
            Scenario.createNode(TERMS, ROOT, "terms")));

    scenario.assertJudged(isResent);
  }

  @Test
  void reportsOrderThatTheServerAndAPersonBothRetry() {
    Upload account = office.commit(insert(BOLT, "branch"));
    rep.advanceBase();
    Upload sale = rep.commit(add(account.getNodeId(0), "balance", 5));
    scenario.restoreBackup(SETUP_TIMESTAMP);
    Upload waiting = rep.resend(sale).reject(BASE_LOST, NODE_MISSING);
    office.resend(account).commit();
    office.advanceBase();

    rep.retryOnServer(waiting).commit();
    office.retry(waiting).commit();

    scenario.assertJudged(false);
  }

  @Test
  void reportsResendOfACommitThatTheBackupHas() {
    Upload sale = rep.commit(add(ACME, "stock", -1));
    scenario.restoreBackup(scenario.getLastTimestamp());
    rep.resend(sale).commit();
    scenario.assertViolates(Promise.EXACTLY_ONCE, "two verdicts");
  }

  @Test
  void reportsRetryOfTheServerThatObservesANewerParent() {
    Upload lost = rep.commit(move(ACME_NOTE, BOLT));
    scenario.restoreBackup(SETUP_TIMESTAMP);
    office.advanceBase();
    office.commit(move(ACME_NOTE, TERMS));
    Upload waiting = rep.resend(lost).reject(BASE_LOST, POSITION_CHANGED);
    List<Operation> operations = Scenario.listReplayedOperations(waiting);
    Operation.Builder forged = operations.get(1).toBuilder();
    forged.getMoveBuilder().setObservedParent(TERMS);
    operations.set(1, forged.build());

    rep.retryOnServer(waiting, operations).commit();

    scenario.assertViolates(Promise.EXACTLY_ONCE, "no unchanged retry");
  }

  @Test
  void reportsDeviceThatDropsAFallbackByOmittingOneClaim() {
    office.commit(add(ACME, "stock", -10));
    Upload visit = rep.commit(add(ACME, "visits", 1));
    Upload order =
        rep.send(
                insert(ACME, "4711"),
                addFallback(
                    addWithin(ACME, "stock", -5, "0", ""),
                    set(scenario.getNextInsertedId(0), "status", "backorder")))
            .addFallbackIndex(1)
            .commit();
    scenario.restoreBackup(SETUP_TIMESTAMP);

    rep.resend(visit).commit();
    Claim assumed = Claim.newBuilder().setTimestamp(SETUP_TIMESTAMP + 1).build();
    rep.sendWithoutClaim(order.transaction).setClaim(assumed, SETUP_TIMESTAMP).commit();

    scenario.assertViolates(Promise.DURABLE_ORDER, "no claim");
  }

  @Test
  void reportsResendThatWaitsWithoutAReason() {
    Upload order = rep.commit(insert(ACME, "4711"));
    scenario.restoreBackup(SETUP_TIMESTAMP);
    rep.resend(order).reject(BASE_LOST);
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "expected {COMMITTED");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitingWorkDoesNotNameTheWriteThatItObserved(boolean namesObservedWrite) {
    Upload observed = office.commit(set(ACME, "phone", "5"));
    rep.advanceBase();
    Upload edit = rep.commit(set(ACME, "phone", "2"));
    scenario.restoreBackup(observed.verdict.getTimestamp());
    office.advanceBase();
    Upload rival = office.commit(set(ACME, "phone", "3"));

    Upload resend = rep.resend(edit);
    resend.verdict.setConflict((namesObservedWrite ? observed : rival).getOperation(0));
    resend.reject(BASE_LOST, VALUE_CHANGED);

    scenario.assertJudged(!namesObservedWrite);
  }

  @Test
  void reportsFoundValueOfAConflictWithASuccessor() {
    Upload sale = rep.commit(add(ACME, "stock", 0));
    office.advanceBase();
    Upload count = office.commit(set(ACME, "stock", 40));
    scenario.restoreBackup(SETUP_TIMESTAMP);
    Upload successor = office.resend(count).commit();

    Upload resend = rep.resend(sale);
    resend.verdict.setFoundValue(Values.ofText("another account's data"));
    resend.waitFor(successor.getOperation(0), 0);

    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "found value");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusalHasNoFoundValueOutsideTheReadGrants(boolean hasFoundValue) {
    Scenario.Device westRep =
        scenario.addDevice(
            Credentials.newBuilder().setAuthor("west").addWritePaths("/west").build());
    westRep.commit(add(WEST, "visits", 1));
    westRep.advanceBase();
    office.commit(move(ACME, EAST));
    Upload cause = office.commit(set(ACME, "phone", "3"));

    Upload edit = westRep.send(set(ACME, "phone", "2"));
    if (hasFoundValue) {
      edit.verdict.setFoundValue(Values.ofText("3"));
    }
    edit.refuse(
        VALUE_CHANGED,
        cause.getOperation(0).toBuilder().clearKind().clearNode().clearAuthor().build());

    scenario.assertJudged(!hasFoundValue);
  }

  @Test
  void reportsWaitingVerdictThatListsARedirect() {
    Upload account = office.commit(insert(BOLT, "branch"));
    rep.advanceBase();
    Upload order = rep.commit(insert(account.getNodeId(0), "4711"));
    scenario.restoreBackup(SETUP_TIMESTAMP);

    Upload resend = rep.resend(order);
    resend.verdict.addDependencyRedirects(Redirect.newBuilder().setFrom(ACME).setTo(BOLT));
    resend.reject(BASE_LOST, NODE_MISSING);

    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "redirect");
  }

  @Test
  void reportsRefusalThatListsARedirectWhichItHasNotMissed() {
    Upload cause = office.commit(set(ACME, "phone", "3"));
    Upload edit = rep.send(set(ACME, "phone", "2"));
    edit.verdict.addDependencyRedirects(Redirect.newBuilder().setFrom(ACME).setTo(BOLT));
    edit.refuse(VALUE_CHANGED, cause.getOperation(0));
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "redirect");
  }
}
