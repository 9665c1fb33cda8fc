package io.nomadtree.simulator.checker;

import static io.nomadtree.protocol.ErrorCode.BASE_LOST;
import static io.nomadtree.protocol.ErrorCode.GUARD_FALSE_AT_BASE;
import static io.nomadtree.protocol.GuardFailure.NAME_TAKEN;
import static io.nomadtree.protocol.GuardFailure.NODE_MISSING;
import static io.nomadtree.protocol.GuardFailure.NODE_REDIRECTED;
import static io.nomadtree.simulator.checker.Operations.add;
import static io.nomadtree.simulator.checker.Operations.insert;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.BOLT;
import static io.nomadtree.simulator.checker.Scenario.TERMS;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Resolutions;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.simulator.checker.Scenario.Upload;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** Correct and forged verdicts of a retry whose leading resolves identify its first attempt. */
class ForgedLegacyRetryTest {
  private static final Redirect REDIRECT = Redirect.newBuilder().setFrom(ACME).setTo(BOLT).build();

  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");
  private Upload order;
  private Upload refund;

  @BeforeEach
  void refuseOrderAndRefund() {
    order = scenario.refuseAfter(office, rep, insert(ACME, "4711"));
    refund =
        rep.send(createCredit(ACME), createOrderEdit())
            .setOperationIndex(1)
            .failWith(NODE_MISSING, order);
  }

  @CartesianTest
  void onlyRetryThatMissedTheRedirectFails(
      @Values(
              strings = {
                "missed",
                "secondRetry",
                "seen",
                "otherStore",
                "newWork",
                "dismissal",
                "trailingResolve",
                "withoutOrder",
                "withoutSource"
              })
          String variant,
      @Values(booleans = {false, true}) boolean isCommitted) {
    Upload foreignFailure = sendFailure(scenario.addDevice("clerk"));
    redirectOrder();
    Operation resolve = createResolve(refund);
    Operation credit = createCredit(ACME);
    Operation edit = createOrderEdit();
    Upload retry =
        switch (variant) {
          case "missed" -> rep.send(resolve, credit, edit);
          case "secondRetry" ->
              rep.send(
                  createResolve(rejectAsRedirected(rep.send(resolve, credit, edit))),
                  resolve,
                  credit,
                  edit);
          case "seen" -> rep.send(createResolve(sendFailure(rep)), credit, edit);
          case "otherStore" -> office.send(createResolve(foreignFailure), credit, edit);
          case "newWork" -> rep.send(credit, edit);
          case "dismissal" ->
              rep.send(
                  Resolutions.createResolve(refund.transaction.getId(), /* isDismissed= */ true),
                  credit,
                  edit);
          case "trailingResolve" -> rep.send(credit, edit, resolve);
          case "withoutOrder" -> rep.send(resolve, credit);
          default -> rep.send(resolve, createCredit(BOLT), edit);
        };

    if (isCommitted) {
      retry.commit();
    } else {
      rejectAsRedirected(retry);
    }

    scenario.assertJudged(
        isCommitted != (variant.equals("missed") || variant.equals("secondRetry")));
  }

  @CartesianTest
  void reportsAForgedDetailOfTheFailure(
      @Values(strings = {"none", "code", "guard", "index", "target"}) String forgedDetail) {
    redirectOrder();
    Upload retry = rep.send(createResolve(refund), createCredit(ACME), createOrderEdit());
    retry.verdict.addDependencyRedirects(
        REDIRECT.toBuilder().setTo(forgedDetail.equals("target") ? TERMS : BOLT));

    retry
        .setOperationIndex(forgedDetail.equals("index") ? 2 : 1)
        .reject(
            forgedDetail.equals("code") ? BASE_LOST : GUARD_FALSE_AT_BASE,
            forgedDetail.equals("guard") ? NODE_MISSING : NODE_REDIRECTED);

    scenario.assertJudged(forgedDetail.equals("none"));
  }

  @Test
  void reportsCommitOfARetryWithAnExplicitFirstAttempt() {
    redirectOrder();

    rep.retry(refund).commit();

    scenario.assertJudged(false);
  }

  @Test
  void reportsCommitOfARetryThatAlsoResolvesNewerWork() {
    redirectOrder();
    Operation secondResolve = createResolve(sendFailure(rep));

    rep.send(rep.saveRetry(refund).toBuilder().addOperations(1, secondResolve).build()).commit();

    scenario.assertJudged(false);
  }

  @CartesianTest
  void leadingResolvesOfTwoWorksNeedANamedFirstAttempt(
      @Values(booleans = {false, true}) boolean namesFirstAttempt,
      @Values(booleans = {false, true}) boolean isCommitted) {
    Upload other = sendFailure(rep);
    Transaction.Builder retry =
        rep.save(createResolve(refund), createResolve(other), createCredit(BOLT)).toBuilder();
    if (namesFirstAttempt) {
      retry.setFirstAttempt(refund.transaction.getId());
    }

    if (isCommitted) {
      rep.send(retry.build()).commit();
    } else {
      rep.send(retry.build()).reject(ErrorCode.UNSUPPORTED_VERSION);
    }

    scenario.assertJudged(isCommitted == namesFirstAttempt);
  }

  @Test
  void reportsCommitOfARetryWithoutItsResolve() {
    redirectOrder();

    rep.send(rep.saveRetry(refund).toBuilder().removeOperations(0).build()).commit();

    scenario.assertJudged(false);
  }

  /** Commits the order below BOLT, without its refused set. Both devices download that commit. */
  private void redirectOrder() {
    office.advanceBase();
    Transaction.Builder retry = office.saveRetry(order).toBuilder().removeOperations(2);
    retry.getOperationsBuilder(1).getInsertBuilder().setParent(BOLT);
    office.send(retry.addRedirects(REDIRECT).build()).commit();
    office.advanceBase();
    rep.advanceBase();
  }

  /** Returns a failed transaction of {@code device} whose base is the latest timestamp. */
  private Upload sendFailure(Scenario.Device device, Operation... resolves) {
    device.advanceBase();
    office.advanceBase();
    String name = "node" + scenario.getLastTimestamp();
    Upload conflict = office.commit(insert(TERMS, name));
    Operation[] operations = Arrays.copyOf(resolves, resolves.length + 1);
    operations[resolves.length] = insert(TERMS, name);
    Upload failure =
        device
            .send(operations)
            .setOperationIndex(resolves.length)
            .refuse(NAME_TAKEN, conflict.getOperation(0));
    device.advanceBase();
    return failure;
  }

  private Upload rejectAsRedirected(Upload retry) {
    long resolveCount =
        retry.transaction.getOperationsList().stream().takeWhile(Operation::hasResolve).count();
    retry.verdict.addDependencyRedirects(REDIRECT);
    retry.setOperationIndex((int) resolveCount).reject(GUARD_FALSE_AT_BASE, NODE_REDIRECTED);
    rep.advanceBase();
    return retry;
  }

  private Operation createOrderEdit() {
    return add(order.getNodeId(0), "refunds", 1);
  }

  private static Operation createCredit(ByteString account) {
    return add(account, "refund", 7);
  }

  private static Operation createResolve(Upload failure) {
    return Operations.resolve(failure.transaction.getId());
  }
}
