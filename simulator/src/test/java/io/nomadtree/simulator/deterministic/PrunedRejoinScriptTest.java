package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.retention.RetentionPolicy;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The surviving log is older than the history that the other shards retain. */
final class PrunedRejoinScriptTest extends ForcedRejoinTestBase {
  @Override
  RetentionPolicy getRetention() {
    return new RetentionPolicy(Duration.ofSeconds(1), Duration.ofMinutes(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {LOST_SHARD_ID, 3})
  void reportsAnOrderThatHasLostAPartAndAppliesItOnce(int homeShardId) {
    NodeId stock = insertNamed(1, "stock");
    NodeId orders = insertNamed(LOST_SHARD_ID, "orders");
    share(tx -> tx.set(stock, "available", 100));
    SimulatedDevice seller = addSeller(homeShardId);
    stopReplication();
    TransactionId id =
        commit(
            seller,
            tx -> {
              tx.insert(orders, "order", Map.of(), Placement.INHERIT);
              tx.add(stock, "available", -5);
            });
    pruneBeyond(seller.getDevice().findVerdict(id).getTimestamp(), stock);
    TransactionId pendingId = seller.getDevice().transact(tx -> tx.add(orders, "count", 1)).id();

    loseMajorityAndOverride();

    sync(seller);
    sync(seller);
    sync(rep);
    assertThat(getNumber("/stock", "available")).isEqualTo(95);
    assertThat(getNumber("/stock", "count")).isEqualTo(90);
    assertThat(seller.getDevice().findVerdict(id).getError().getCode())
        .isEqualTo(ErrorCode.PARTLY_LOST);
    assertThat(listTransactions(/* isUnresolvedOnly= */ true))
        .extracting(entry -> entry.getTransaction().getId())
        .contains(id);
    assertThat(seller.getDevice().findVerdict(pendingId).getStatus())
        .isEqualTo(VerdictStatus.COMMITTED);
  }

  /** Each device adds 30 to the field {@code count} of {@code counter}. */
  private void pruneBeyond(long timestamp, NodeId counter) {
    for (int i = 0; i < 30; i++) {
      fleet.getDevices().forEach(device -> commit(device, tx -> tx.add(counter, "count", 1)));
      simulation.runFor(1000);
    }
    assertThat(cluster.getReplicas())
        .filteredOn(replica -> replica.getShardId() == 1)
        .allMatch(replica -> replica.getHorizon() > timestamp);
  }
}
