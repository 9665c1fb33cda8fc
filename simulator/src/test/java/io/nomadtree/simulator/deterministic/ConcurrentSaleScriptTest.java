package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Bounds;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A broken bound names the newest addition, also if both uploads are in progress at once. */
class ConcurrentSaleScriptTest extends ScriptedTestBase {
  @Test
  void refusalNamesTheLastSaleBelowItsTimestamp() {
    NodeId product = insertOnShard(1, east);
    SimulatedDevice seller = addDeviceOnShard(2);
    SimulatedDevice buyer = addDeviceOnShard(3);
    commit(office, tx -> tx.set(product, "stock", 100));
    TransactionId previousSale = commit(seller, tx -> sellUnits(tx, product, 1));

    for (int delayMillis = 0; delayMillis < 40; delayMillis++) {
      TransactionId sale = seller.getDevice().transact(tx -> sellUnits(tx, product, 1)).id();
      TransactionId order = buyer.getDevice().transact(tx -> sellUnits(tx, product, 100)).id();
      buyer.delayNextRequest(delayMillis);
      fleet.drain(List.of(seller, buyer));

      Verdict refusal = buyer.getDevice().findVerdict(order);
      boolean isAfterSale =
          refusal.getTimestamp() > seller.getDevice().findVerdict(sale).getTimestamp();
      assertThat(refusal.getConflict().getTransaction())
          .isEqualTo(isAfterSale ? sale : previousSale);
      previousSale = sale;
    }
  }

  private static void sellUnits(TransactionBuilder tx, NodeId product, int quantity) {
    tx.add(product, "stock", -quantity, Bounds.atLeast(0));
  }
}
