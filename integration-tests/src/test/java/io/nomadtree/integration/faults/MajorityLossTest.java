package io.nomadtree.integration.faults;

import static io.nomadtree.integration.faults.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.auth.Principal;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** Takes the majority from one shard of five under load, while the other shards keep theirs. */
final class MajorityLossTest extends FaultTestBase {
  @Override
  int getNodeCount() {
    return 5;
  }

  @Test
  void devicesOutsideTheShardStillSyncAlsoIfItHoldsTheRoot() throws Exception {
    RecordedDevice inside = openRep("inside", SalesTree.ROOT_SHARD_ID);
    RecordedDevice outside = openRep("outside", 4);
    // The load's commits from the lost shard can stay in doubt on the stock and the key account.
    outside.sync("/territory-4/account-0");
    DeviceLoad load = startLoad();
    inside.transact(SalesTree.createOrder(SalesTree.ROOT_SHARD_ID));

    removeMajority(SalesTree.ROOT_SHARD_ID);
    assertSyncStalls(inside);
    outside.commit(SalesTree.createEdit("/territory-4/account-0", "credit", 5));

    cluster.startMissingNodes();
    assertAllCommitted(inside.sync(), 1);
    load.awaitProgress();
  }

  @Test
  void devicesSyncWithoutTheShardOfAnAncestorAndDownloadWithoutTheirHome() throws Exception {
    String path = "/territory-5/moved";
    office.commit(
        transaction -> {
          NodeId account = transaction.resolve(SalesTree.formatAccountPath(4, 0));
          transaction.rename(account, "moved");
          transaction.move(account, transaction.resolve("/territory-5"));
        });
    RecordedDevice writer =
        openDevice(
            "writer",
            new Principal("writer", false, List.of(), List.of(path), List.of()),
            new MemoryStore());
    writer.sync(path);
    RecordedDevice homeless = openRep("homeless", 5);
    homeless.sync(path);

    removeMajority(5);
    for (int credit = 1; credit <= 2; credit++) {
      writer.commit(SalesTree.createEdit(path, "credit", credit));
      homeless.sync();
      assertThat(
              homeless.getSdk().<BigDecimal>read(tree -> tree.getNode(path).getDecimal("credit")))
          .isEqualTo(BigDecimal.valueOf(credit));
    }
    cluster.startMissingNodes();
  }

  @Test
  void ordersPricedAtTheBaseGetVerdictsWhileThePriceListIsDown() throws Exception {
    RecordedDevice rep = openRep("rep", 4);
    DeviceLoad load = startLoad();
    rep.transact(SalesTree.createOrder(4));
    rep.transact(SalesTree.createOrder(4));
    // The key account is on the price list's shard, so this order has to wait.
    rep.transact(SalesTree.createThreeShardOrder(4));

    removeMajority(SalesTree.PRICES_SHARD_ID);
    Future<List<Verdict>> sync = startTask(rep::sync);
    waitUntil("two orders have verdicts", () -> rep.getSdk().getPendingTransactions().size() == 1);

    cluster.startMissingNodes();
    assertAllCommitted(sync.get(), 3);
    load.awaitProgress();
  }

  @Test
  void commutingWorkPassesLocksThatAreInDoubt() throws Exception {
    RecordedDevice inDoubt = openRep("in-doubt", 5);
    RecordedDevice commuting = openRep("commuting", 4);
    RecordedDevice unrelated = openRep("unrelated", 4);
    unrelated.sync("/territory-4", "/prices");
    RecordedDevice conflicting =
        openDevice("conflicting", Principal.createAdministrator("clerk"), new MemoryStore());
    conflicting.sync("/stock");
    awaitPreferredLeaders();

    inDoubt.transact(SalesTree.createOrder(5));
    Future<List<Verdict>> inDoubtSync;
    try (PeerProxy.DropRule rule = network.dropMessages(PeerMessage::isPrepared)) {
      inDoubtSync = startTask(inDoubt::sync);
      waitUntil("the stock is locked", () -> !rule.getDroppedMessages().isEmpty());
      removeMajority(5);
    }
    // The next leader of the stock has to restore the locks from its log.
    cluster.killNode(SalesTree.STOCK_SHARD_ID);
    cluster.startNode(SalesTree.STOCK_SHARD_ID);
    cluster.findLeader(SalesTree.STOCK_SHARD_ID);

    conflicting.transact(SalesTree.createEdit("/stock/sku-0", "available", 500));
    assertSyncStalls(conflicting);
    commuting.transact(SalesTree.createOrder(4));
    assertAllCommitted(commuting.upload(), 1);
    unrelated.commit(SalesTree.createEdit("/territory-4/account-1", "credit", 5));
    assertThat(countPreparedAttempts()).isPositive();

    cluster.startMissingNodes();
    assertAllCommitted(inDoubtSync.get(), 1);
  }

  /** No other shard has replicas on both the first and the last node of this one. */
  private void removeMajority(int shardId) throws IOException {
    List<Integer> nodeIds = cluster.getShardMap().shards().get(shardId - 1).nodeIds();
    cluster.killNode(nodeIds.getFirst());
    cluster.killNode(nodeIds.getLast());
  }
}
