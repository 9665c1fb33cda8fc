package io.nomadtree.simulator.checker;

import static io.nomadtree.protocol.ErrorCode.BASE_LOST;
import static io.nomadtree.protocol.GuardFailure.NODE_MISSING;
import static io.nomadtree.protocol.GuardFailure.NODE_REDIRECTED;
import static io.nomadtree.simulator.checker.Operations.add;
import static io.nomadtree.simulator.checker.Operations.insert;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.BOLT;
import static io.nomadtree.simulator.checker.Scenario.SETUP_TIMESTAMP;
import static io.nomadtree.simulator.checker.Scenario.TERMS;
import static org.assertj.core.api.Assertions.assertThat;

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
  void commitOrder() {
    Upload counter = scenario.addDevice("lost").commit(insert(TERMS, "counter"));
    rep.advanceBase();
    order =
        rep.send(add(counter.getNodeId(0), "n", 1), insert(ACME, "4711")).signReceipt().commit();
    office.advanceBase();
  }

  @CartesianTest
  void onlyWorkThatMissedTheRedirectFails(
      @Values(strings = {"missed", "seen", "withoutOrder", "withoutSource", "selfRedirect"})
          String variant,
      @Values(booleans = {false, true}) boolean isCommitted) {
    ByteString node = variant.equals("withoutOrder") ? TERMS : order.getNodeId(1);
    ByteString account = variant.equals("withoutSource") ? BOLT : ACME;
    if (variant.equals("seen")) {
      restoreAndRedirectOrder(BOLT);
      office.advanceBase();
    }
    Transaction refund = office.save(add(account, "refund", 7), add(node, "refunds", 1));
    if (!variant.equals("seen")) {
      restoreAndRedirectOrder(variant.equals("selfRedirect") ? ACME : BOLT);
    }
    Upload upload = office.send(refund);

    if (isCommitted) {
      upload.commit();
    } else {
      upload.verdict.addDependencyRedirects(createRedirect(ACME, BOLT));
      upload.setEffectiveBase(0).reject(BASE_LOST, NODE_REDIRECTED);
    }

    assertAccepted(isCommitted != variant.equals("missed"));
  }

  @CartesianTest
  void verdictListsTheMissedRedirects(
      @Values(strings = {"correct", "missing", "otherTarget", "invented"}) String variant) {
    Transaction refund = office.save(add(ACME, "refund", 7), add(order.getNodeId(1), "refunds", 1));
    restoreAndRedirectOrder(BOLT);
    Upload upload = office.send(refund).setEffectiveBase(0);
    if (!variant.equals("missing")) {
      upload.verdict.addDependencyRedirects(
          createRedirect(ACME, variant.equals("otherTarget") ? TERMS : BOLT));
    }
    if (variant.equals("invented")) {
      upload.verdict.addDependencyRedirects(createRedirect(order.getNodeId(1), TERMS));
    }

    upload.reject(BASE_LOST, NODE_REDIRECTED);

    assertAccepted(variant.equals("correct"));
  }

  private void restoreAndRedirectOrder(ByteString account) {
    scenario.restoreBackup(SETUP_TIMESTAMP);
    rep.resend(order).setEffectiveBase(0).reject(BASE_LOST, NODE_MISSING);
    rep.advanceBase();
    Transaction.Builder retry = rep.saveRetry(order).toBuilder();
    retry.getOperationsBuilder(1).getAddBuilder().setNode(TERMS);
    retry.getOperationsBuilder(2).getInsertBuilder().setParent(account);
    retry
        .addRedirects(createRedirect(order.getNodeId(0), TERMS))
        .addRedirects(createRedirect(ACME, account));
    rep.send(retry.build()).commit();
  }

  private static Redirect createRedirect(ByteString source, ByteString target) {
    return Redirect.newBuilder().setFrom(source).setTo(target).build();
  }

  private void assertAccepted(boolean expected) {
    CheckResult result = scenario.check();
    assertThat(result.isPassed()).as(result.formatSummary()).isEqualTo(expected);
  }
}
