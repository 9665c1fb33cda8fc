package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Bounds;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Principal;
import java.math.BigDecimal;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bounds and rules see each earlier addition, also if both uploads are in progress at once. */
class ConcurrentSaleScriptTest extends ScriptedTestBase {
  @Test
  void refusalNamesTheLastSaleBelowItsTimestamp() {
    NodeId product = insertOnShard(1, east);
    SimulatedDevice seller = addDeviceOnShard(2);
    SimulatedDevice buyer = addDeviceOnShard(3);
    commit(office, tx -> tx.set(product, "stock", 100));

    for (int delayMillis = 0; delayMillis < 40; delayMillis++) {
      // The buyer has not seen it.
      TransactionId previousSale = commit(seller, tx -> sellUnits(tx, product, 1));
      TransactionId sale = seller.getDevice().transact(tx -> sellUnits(tx, product, 1)).id();
      TransactionId order = buyer.getDevice().transact(tx -> sellUnits(tx, product, 100)).id();
      buyer.delayNextRequest(delayMillis);
      fleet.drain(List.of(seller, buyer));

      Verdict refusal = buyer.getDevice().findVerdict(order);
      boolean isAfterSale =
          refusal.getTimestamp() > seller.getDevice().findVerdict(sale).getTimestamp();
      assertThat(refusal.getConflict().getTransaction())
          .isEqualTo(isAfterSale ? sale : previousSale);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "{'min':0,'max':1000}|5000|-1",
        "{'min':0}|-5000|1",
        "{'type':'integer'}|0.5|-1",
        "{'type':'integer'}|0.5|1"
      })
  void ruleJudgesTheResultAfterAConcurrentExemptAddition(
      String constraint, BigDecimal exemptDelta, int delta) {
    NodeId product = insertOnShard(1, east);
    SimulatedDevice exempt = addDeviceOnShard(2);
    rep = addDevice(new Principal("east-rep", false, List.of(), List.of("/east"), List.of()));
    TransactionId setup = commit(office, tx -> tx.set(product, "stock", 100));
    RuleOperator.installRules(
        simulation,
        cluster,
        1,
        office.getDevice().findVerdict(setup),
        "{'path':'/east/*','exceptRoles':['admin'],'fields':{'stock':%s}}".formatted(constraint));
    Set<Boolean> orders = new HashSet<>();

    for (int delayMillis = -20; delayMillis < 20; delayMillis++) {
      sync(rep);
      TransactionId exemptId =
          exempt.getDevice().transact(tx -> tx.add(product, "stock", exemptDelta)).id();
      TransactionId id =
          queue(
              delta < 0
                  ? tx -> sellUnits(tx, product, -delta)
                  : tx -> tx.add(product, "stock", delta));
      rep.getMonitor().getRecorder().allowError(ErrorCode.RULE_VIOLATED, id);
      (delayMillis < 0 ? exempt : rep).delayNextRequest(Math.abs(delayMillis));
      fleet.drain(List.of(exempt, rep));

      Verdict verdict = rep.getDevice().findVerdict(id);
      boolean isAfterExempt =
          verdict.getTimestamp() > exempt.getDevice().findVerdict(exemptId).getTimestamp();
      assertThat(verdict.getStatus())
          .isEqualTo(isAfterExempt ? VerdictStatus.INVALID : VerdictStatus.COMMITTED);
      orders.add(isAfterExempt);
      commit(exempt, tx -> tx.add(product, "stock", exemptDelta.negate()));
    }
    assertThat(orders).hasSize(2);
  }

  private static void sellUnits(TransactionBuilder tx, NodeId product, int quantity) {
    tx.add(product, "stock", -quantity, Bounds.atLeast(0));
  }
}
