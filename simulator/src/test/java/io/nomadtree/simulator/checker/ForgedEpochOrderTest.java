package io.nomadtree.simulator.checker;

import static io.nomadtree.simulator.checker.Operations.add;
import static io.nomadtree.simulator.checker.Operations.max;
import static io.nomadtree.simulator.checker.Operations.set;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.SETUP_TIMESTAMP;
import static io.nomadtree.simulator.checker.Scenario.TERMS;

import io.nomadtree.core.Claims;
import io.nomadtree.protocol.Claim;
import io.nomadtree.simulator.checker.Scenario.Upload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A sale commits at 100. An epoch whose clocks are behind commits its resend at 20, and a restock
 * that has seen it at 30. A second restore loses both.
 */
class ForgedEpochOrderTest {
  private static final long FIRST_TIMESTAMP = 100;

  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");
  private final Upload sale;
  private final Upload restock;

  ForgedEpochOrderTest() {
    Upload first = rep.send(add(ACME, "stock", -5)).setTimestamp(FIRST_TIMESTAMP).commit();
    scenario.restoreBackup(SETUP_TIMESTAMP);
    sale = rep.resend(first).commit();
    office.advanceBase();
    restock = office.commit(max(ACME, "stock", 20));
    scenario.restoreBackup(SETUP_TIMESTAMP);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void requiresTheSaleToWaitBehindTheRestock(boolean waits) {
    Upload successor = office.resend(restock).commit();

    Upload resend = resendSale(FIRST_TIMESTAMP);
    if (waits) {
      resend.waitFor(successor.getOperation(0), 0);
    } else {
      resend.commit();
    }

    scenario.assertJudged(waits);
  }

  @Test
  void reportsADeviceThatClaimsOnlyTheFirstCommit() {
    office.resend(restock).commit();
    Claim claim = createClaim(FIRST_TIMESTAMP);

    rep.sendWithClaim(sale.transaction, claim).setClaim(claim, FIRST_TIMESTAMP).commit();

    scenario.assertViolates(Promise.DURABLE_ORDER, "its first commit gives");
  }

  @Test
  void reportsADeviceThatOmitsTheOrigin() {
    Claim claim = createClaim(sale.verdict.getTimestamp());

    rep.sendWithClaim(sale.transaction, claim).setClaim(claim, claim.getTimestamp()).commit();

    scenario.assertViolates(Promise.DURABLE_ORDER, "its first commit gives");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void requiresTheStampToHaveTheHighestOrigin(boolean isCorrect) {
    resendSale(isCorrect ? FIRST_TIMESTAMP : sale.verdict.getTimestamp()).commit();

    scenario.assertJudged(isCorrect);
  }

  @Test
  void reportsAWaitBehindWorkThatIsNotRecovered() {
    office.advanceBase();
    Upload newWork = scenario.addDevice("clerk").commit(set(TERMS, "days", 30));

    resendSale(FIRST_TIMESTAMP).waitFor(newWork.getOperation(0), 0);

    scenario.assertJudged(false);
  }

  private Upload resendSale(long stampOrigin) {
    return rep.sendWithClaim(
            sale.transaction, Claims.findClaim(sale.transaction, sale.verdict.build()))
        .setClaim(createClaim(sale.verdict.getTimestamp()), stampOrigin);
  }

  private static Claim createClaim(long timestamp) {
    return Claim.newBuilder().setTimestamp(timestamp).build();
  }
}
