package io.nomadtree.simulator.checker;

import static io.nomadtree.protocol.ErrorCode.BASE_LOST;
import static io.nomadtree.protocol.GuardFailure.NODE_REDIRECTED;
import static io.nomadtree.simulator.checker.Operations.add;
import static io.nomadtree.simulator.checker.Operations.insert;
import static io.nomadtree.simulator.checker.Operations.set;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.BOLT;
import static io.nomadtree.simulator.checker.Scenario.TERMS;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.simulator.checker.Scenario.Upload;
import org.junit.jupiter.api.BeforeEach;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** The refund of a redirected order, with its correct and with forged verdicts. */
class ForgedRedirectTest {
  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");
  private Upload order;

  @BeforeEach
  void refuseOrder() {
    order = scenario.refuseAfter(office, rep, insert(ACME, "4711"));
    office.commit(set(TERMS, "days", null));
  }

  @CartesianTest
  void onlyWorkThatMissedTheRedirectFails(
      @Values(strings = {"missed", "seen", "withoutOrder", "withoutSource", "selfRedirect"})
          String variant,
      @Values(booleans = {false, true}) boolean isCommitted) {
    ByteString node = variant.equals("withoutOrder") ? TERMS : order.getNodeId(0);
    ByteString account = variant.equals("withoutSource") ? BOLT : ACME;
    long cut = scenario.getLastTimestamp();
    Scenario.Device clerk = scenario.addDevice("clerk");
    scenario.addDevice("lost").retry(order).commit();
    clerk.advanceBase();
    Transaction refund = variant.equals("seen") ? null : saveRefund(clerk, account, node);
    scenario.restoreBackup(cut);
    redirectOrder(variant.equals("selfRedirect") ? ACME : BOLT);
    clerk.download();

    Upload upload =
        refund == null
            ? clerk.send(saveRefund(clerk, account, node))
            : clerk.send(refund).markViewLost();
    if (isCommitted) {
      upload.commit();
    } else {
      upload.reject(BASE_LOST, NODE_REDIRECTED);
    }

    scenario.assertJudged(isCommitted != variant.equals("missed"));
  }

  @CartesianTest
  void verdictListsTheMissedRedirects(
      @Values(strings = {"correct", "missing", "otherTarget", "invented"}) String variant) {
    Transaction refund = saveRefund(rep, ACME, order.getNodeId(0));
    Upload retry = redirectOrder(BOLT);

    Upload upload = rep.send(refund);
    upload.verdict.addOtherDependencies(order.transaction.getId());
    if (!variant.equals("missing")) {
      upload.verdict.addDependencyRedirects(
          createRedirect(ACME, variant.equals("otherTarget") ? TERMS : BOLT));
    }
    if (variant.equals("invented")) {
      upload.verdict.addDependencyRedirects(createRedirect(order.getNodeId(0), TERMS));
    }
    upload.refuse(NODE_REDIRECTED, retry.getOperation(1).toBuilder().setAuthor("rep").build());

    scenario.assertJudged(variant.equals("correct"));
  }

  private static Transaction saveRefund(
      Scenario.Device author, ByteString account, ByteString node) {
    return author.save(add(account, "refund", 7), add(node, "refunds", 1));
  }

  private Upload redirectOrder(ByteString account) {
    office.advanceBase();
    Transaction.Builder retry = office.saveRetry(order).toBuilder();
    retry.getOperationsBuilder(1).getInsertBuilder().setParent(account);
    return office.send(retry.addRedirects(createRedirect(ACME, account)).build()).commit();
  }

  private static Redirect createRedirect(ByteString source, ByteString target) {
    return Redirect.newBuilder().setFrom(source).setTo(target).build();
  }
}
