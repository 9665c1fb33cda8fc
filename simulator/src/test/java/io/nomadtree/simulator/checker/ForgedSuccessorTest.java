package io.nomadtree.simulator.checker;

import static io.nomadtree.protocol.ErrorCode.BASE_LOST;
import static io.nomadtree.protocol.GuardFailure.NODE_MISSING;
import static io.nomadtree.protocol.GuardFailure.VALUE_CHANGED;
import static io.nomadtree.simulator.checker.Operations.add;
import static io.nomadtree.simulator.checker.Operations.delete;
import static io.nomadtree.simulator.checker.Operations.ensure;
import static io.nomadtree.simulator.checker.Operations.insert;
import static io.nomadtree.simulator.checker.Operations.merge;
import static io.nomadtree.simulator.checker.Operations.set;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.ACME_CONTACT;
import static io.nomadtree.simulator.checker.Scenario.ACME_ORDERS;
import static io.nomadtree.simulator.checker.Scenario.BOLT;
import static io.nomadtree.simulator.checker.Scenario.SETUP_TIMESTAMP;
import static io.nomadtree.simulator.checker.Scenario.TERMS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.simulator.checker.Scenario.Upload;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** Work that returns before what its view had shown, with its correct and a forged verdict. */
class ForgedSuccessorTest {
  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");
  private final Scenario.Device westRep =
      scenario.addDevice(Credentials.newBuilder().setAuthor("west").addWritePaths("/west").build());

  @CartesianTest
  void editWaitsOnlyForAnOwnWaitingWrite(
      @Values(strings = {"edit", "order", "orderWithFirstValue", "unobserved", "otherField"})
          String variant,
      @Values(booleans = {false, true}) boolean isCommitted) {
    Upload waiting = sendPendingOrder(set(ACME, variant.equals("otherField") ? "other" : "n", 7));
    waiting.reject(BASE_LOST, NODE_MISSING);
    rep.download();
    if (variant.equals("unobserved")) {
      rep.observeNothing();
    }
    Operation edit = set(ACME, "n", variant.equals("orderWithFirstValue") ? null : 5);
    Upload upload =
        variant.startsWith("order") ? rep.send(edit, insert(ACME, "4712")) : rep.send(edit);

    if (isCommitted) {
      upload.commit();
    } else {
      upload.verdict.setError(waiting.verdict.getError()).getReceiptBuilder();
      upload.setEffectiveBase(0).failWith(VALUE_CHANGED, waiting);
    }

    assertAccepted(
        isCommitted != (variant.equals("edit") || variant.equals("orderWithFirstValue")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusalThatNoRestoreCausedIsNoWaitingWork(boolean hasRestore) {
    if (hasRestore) {
      scenario.restoreBackup(SETUP_TIMESTAMP);
      office.advanceBase();
      rep.advanceBase();
    }
    Upload rival = office.commit(set(TERMS, "days", 30));
    Upload refusal = rep.send(set(TERMS, "days", 60), set(ACME, "stock", 7));
    refusal.verdict.getReceiptBuilder();
    refusal.refuse(VALUE_CHANGED, rival.getOperation(0));

    rep.send(set(ACME, "stock", 5)).failWith(VALUE_CHANGED, refusal);

    assertAccepted(false);
  }

  @ParameterizedTest
  @ValueSource(strings = {"correct", "missing", "inventedBase"})
  void waitingEditGetsAReceiptWithoutAPendingBase(String variant) {
    Upload waiting = sendPendingOrder(set(ACME, "stock", 7)).reject(BASE_LOST, NODE_MISSING);
    rep.download();
    Upload edit = rep.send(set(ACME, "stock", 5));
    edit.verdict.setError(waiting.verdict.getError());
    if (!variant.equals("missing")) {
      long base = variant.equals("correct") ? 0 : edit.transaction.getBase();
      edit.verdict.getReceiptBuilder().setPendingBase(base);
    }

    edit.setEffectiveBase(0).failWith(VALUE_CHANGED, waiting);

    assertAccepted(variant.equals("correct"));
  }

  @CartesianTest
  void orderWaitsOnlyBehindASeenMergeOfAnEnsuredNode(
      @Values(strings = {"seen", "unseen", "inserted"}) String variant,
      @Values(booleans = {false, true}) boolean isCommitted) {
    ByteString parent = variant.equals("inserted") ? ACME_CONTACT : ACME_ORDERS;
    downloadLostCommit(rep);
    Upload merge = office.send(merge(parent, BOLT)).signReceipt().commit();
    if (!variant.equals("unseen")) {
      rep.advanceBase();
    }
    Transaction order = rep.save(insert(parent, "4711"));
    scenario.restoreBackup(SETUP_TIMESTAMP);
    office.resend(merge).commit();

    if (isCommitted) {
      rep.send(order).addRedirect(0, parent, BOLT).commit();
    } else {
      rep.send(order).setEffectiveBase(0).reject(BASE_LOST);
    }

    assertAccepted(isCommitted != variant.equals("seen"));
  }

  @CartesianTest
  void onlySuccessorSupersedesAnEnsureWithoutAnInsert(
      @Values(strings = {"seen", "unseen", "withInsert"}) String variant,
      @Values(booleans = {false, true}) boolean isSuperseded) {
    downloadLostCommit(rep);
    Operation other = variant.equals("withInsert") ? insert(BOLT, "4711") : add(BOLT, "n", 1);
    Upload ensure = office.send(ensure(ACME, "orders"), other).signReceipt().commit();
    commitPendingWork(delete(ACME_ORDERS), !variant.equals("unseen"));
    Upload resend = office.resend(ensure);
    if (isSuperseded) {
      resend.verdict.addSupersededIndexes(0);
    }

    resend.commit();

    assertAccepted(isSuperseded == variant.equals("seen"));
  }

  @CartesianTest
  void resentWriteFailsOnlyBehindASuccessorOfAnotherKind(
      @Values(strings = {"seen", "unseen", "alike"}) String variant,
      @Values(booleans = {false, true}) boolean isCommitted) {
    downloadLostCommit(rep);
    Operation write =
        variant.equals("alike") ? add(ACME, "stock", 2) : Operations.max(ACME, "stock", 12);
    Upload original = office.send(write).signReceipt().commit();
    commitPendingWork(add(ACME, "stock", 5), !variant.equals("unseen"));

    if (isCommitted) {
      office.resend(original).commit();
    } else {
      office.resend(original).reject(BASE_LOST, VALUE_CHANGED);
    }

    assertAccepted(isCommitted != variant.equals("seen"));
  }

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false"})
  void onlyMergeAboveAProvenBaseForwardsARetryOutOfItsGrants(
      boolean isProven, boolean isMergeSeen) {
    if (isMergeSeen) {
      office.commit(merge(ACME_CONTACT, BOLT));
    }
    long backupTimestamp = scenario.getLastTimestamp();
    Upload account = office.send(insert(ACME, "branch")).signReceipt().commit();
    westRep.advanceBase();
    Transaction order =
        westRep.save(add(account.getNodeId(0), "n", 1), insert(ACME_CONTACT, "4711"));
    scenario.restoreBackup(backupTimestamp);
    Upload first = westRep.send(order).setEffectiveBase(0);
    if (isProven) {
      first
          .verdict
          .getReceiptBuilder()
          .setPendingBase(order.getBase())
          .setPinnedBase(backupTimestamp)
          .setPinnedBaseSignature(ByteString.copyFromUtf8("signature"));
    }
    first.reject(BASE_LOST, NODE_MISSING);
    office.resend(account).commit();
    if (!isMergeSeen) {
      office.advanceBase();
      office.commit(merge(ACME_CONTACT, BOLT));
    }
    westRep.advanceBase();

    Upload retry = westRep.resend(westRep.saveRetry(first), first.verdict.getReceipt());
    retry.verdict.clearReceipt();
    retry.addRedirect(2, ACME_CONTACT, BOLT).commit();

    assertAccepted(isProven && !isMergeSeen);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resentRenameGivesNoGrantOnTheParentOfALaterMove(boolean isMoveSeen) {
    Scenario.Device clerk = scenario.addDevice("clerk");
    Upload rename = clerk.send(Operations.rename(BOLT, "cole")).signReceipt().commit();
    westRep.advanceBase();
    Upload move = office.send(Operations.move(BOLT, Scenario.WEST)).signReceipt().commit();
    if (isMoveSeen) {
      westRep.advanceBase();
    }
    Transaction order = westRep.save(insert(BOLT, "4711"));
    scenario.restoreBackup(SETUP_TIMESTAMP);
    office.resend(move).commit();
    clerk.resend(rename).commit();
    office.advanceBase();
    office.commit(Operations.move(BOLT, Scenario.EAST));

    westRep.send(order).commit();

    assertAccepted(isMoveSeen);
  }

  /** Sends an order of the rep for an account that the restore has lost, without its verdict. */
  private Upload sendPendingOrder(Operation edit) {
    ByteString account = office.commit(insert(ACME, "branch")).getNodeId(0);
    rep.advanceBase();
    Transaction order = rep.save(insert(account, "4711"), edit);
    scenario.restoreBackup(SETUP_TIMESTAMP);
    return rep.send(order).setEffectiveBase(0);
  }

  private void downloadLostCommit(Scenario.Device device) {
    scenario.addDevice("clerk").commit(set(TERMS, "days", 30));
    device.advanceBase();
  }

  private void commitPendingWork(Operation operation, boolean isSuccessor) {
    if (isSuccessor) {
      rep.advanceBase();
    }
    Transaction pending = rep.save(operation);
    scenario.restoreBackup(SETUP_TIMESTAMP);
    rep.send(pending).commit();
  }

  private void assertAccepted(boolean expected) {
    CheckResult result = scenario.check();
    assertThat(result.isPassed()).as(result.formatSummary()).isEqualTo(expected);
  }
}
