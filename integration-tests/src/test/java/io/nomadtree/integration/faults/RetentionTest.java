package io.nomadtree.integration.faults;

import static io.nomadtree.integration.faults.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.UpdateDeviceRequest;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.node.NodeTuning;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.storage.FileStorageEngine;
import io.nomadtree.server.storage.KeySpace;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;

/** Prunes history on real nodes, with a retention period of one second. */
final class RetentionTest extends FaultTestBase {
  /** The cluster computes a horizon every 200 ms, so this many rounds span three periods. */
  private static final int HORIZON_ROUND_COUNT = 15;

  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final String SHORT_PINS_TAG = "short-pins";

  @Override
  NodeTuning getTuning(TestInfo test) {
    Duration pinLifetime = test.getTags().contains(SHORT_PINS_TAG) ? PERIOD : null;
    return new NodeTuning(PERIOD, pinLifetime, null, null, null);
  }

  @Test
  void historyLevelsOffUnderSteadyUpdates() throws Exception {
    RecordedDevice rep = openRep("rep", 1);
    List<Long> keyCounts = new ArrayList<>();
    for (int round = 0; round < 3; round++) {
      for (int i = 0; i < 300; i++) {
        rep.transact(SalesTree.createEdit("/territory-1/account-0", "credit", i));
        rep.transact(
            transaction ->
                transaction.add(transaction.resolve("/territory-1/account-1"), "balance", 1));
      }
      // The tree is pruned in passes of its own, which end during the second wait. A marker on
      // the counted shard would leave a record there that is only just due.
      awaitPruning(rep, "/key-account");
      awaitPruning(rep, "/key-account");
      keyCounts.add(countTreeKeys());
    }

    assertThat(keyCounts.getFirst()).isBetween(1L, 50L);
    assertThat(keyCounts).containsOnly(keyCounts.getFirst());
    assertThat(rep.readDecimal("/territory-1/account-1", "balance")).isEqualByComparingTo("900");
  }

  @Test
  void pinnedDeviceKeepsItsHistory() throws Exception {
    RecordedDevice rep = openRep("rep", 1);
    awaitPruning(rep);
    long base = rep.getSdk().getWatermark();
    rep.transact(SalesTree.createEdit("/territory-1/account-0", "credit", 1));
    rep.transact(SalesTree.createOrder(1));
    office.commit(SalesTree.createEdit("/territory-1/account-0", "credit", 2));
    Verdict lastEdit = office.commit(SalesTree.createEdit("/territory-1/account-0", "credit", 3));

    cluster.killNode(cluster.findLeader(1));
    cluster.startMissingNodes();
    awaitHorizonRounds();

    assertThat(rep.readSnapshot(ReadRequest.newBuilder().setPath("/prices").setTimestamp(base)))
        .hasSize(1 + SalesTree.PRODUCT_COUNT);
    assertThat(rep.collectDownload()).noneMatch(RetentionTest::clearsReplica);
    assertThat(rep.getSdk().getRefusals())
        .singleElement()
        .returns(
            lastEdit.getTransaction(),
            record -> record.getVerdict().getConflict().getTransaction());
  }

  @Test
  @Tag(SHORT_PINS_TAG)
  void devicePastRetentionMissesNoDeleteAndResurrectsNothing() throws Exception {
    RecordedDevice rep = openRep("rep", 1);
    rep.transact(SalesTree.createOrder(1));
    rep.transact(SalesTree.createEdit("/territory-1/account-1", "credit", 1));
    rep.transact(
        transaction ->
            SalesTree.placeOrder(transaction, transaction.resolve("/territory-1/account-1"), 0));
    Verdict deletion =
        office.commit(
            transaction -> {
              transaction.delete(transaction.resolve("/territory-1/account-1"));
              transaction.delete(transaction.resolve("/territory-1/account-2"));
              transaction.move(
                  transaction.resolve("/territory-1/account-3"), transaction.resolve("/stock"));
            });

    rep.getRecorder().allowError(ErrorCode.HISTORY_PRUNED);
    awaitPruning(office);

    assertThat(rep.collectDownload()).anyMatch(RetentionTest::clearsReplica);
    assertThat(rep.readDecimal("/territory-1/account-0", "balance")).isEqualByComparingTo("10");
    assertThat(rep.getSdk().getRefusals())
        .extracting(record -> record.getVerdict().getConflict().getTransaction())
        .containsExactly(deletion.getTransaction(), deletion.getTransaction());
    office.sync();
    for (int accountIndex = 1; accountIndex <= 3; accountIndex++) {
      assertThat(rep.hasNode(SalesTree.formatAccountPath(1, accountIndex))).isFalse();
      assertThat(office.hasNode(SalesTree.formatAccountPath(1, accountIndex))).isFalse();
    }
  }

  @Test
  @Tag(SHORT_PINS_TAG)
  void orderForReassignedAccountGetsHistoryPrunedOnceThePinHasExpired() throws Exception {
    RecordedDevice rep = openRep("rep", 1);
    rep.transact(SalesTree.createOrder(1));
    office.commit(
        transaction -> {
          NodeId account = transaction.resolve(SalesTree.formatAccountPath(1, 0));
          transaction.rename(account, "reassigned");
          transaction.move(account, transaction.resolve("/territory-2"));
        });
    rep.getRecorder().allowError(ErrorCode.HISTORY_PRUNED);
    awaitPruning(office);

    rep.sync();

    assertThat(rep.getSdk().getRefusals())
        .singleElement()
        .returns(ErrorCode.HISTORY_PRUNED, record -> record.getVerdict().getError().getCode());
  }

  @Test
  void readBelowTheHorizonIsAnErrorOnceTheLastPinIsRetired() throws Exception {
    long oldTimestamp = openRep("rep", 1).getSdk().getWatermark();
    updateDevice("rep", UpdateDeviceRequest.Action.RETIRE);
    office.commit(SalesTree.createEdit("/prices/sku-0", "price", 11));
    awaitPruning(office);
    ReadRequest.Builder read = ReadRequest.newBuilder().setPath("/").setTimestamp(oldTimestamp);

    assertFailsWith(ErrorCode.HISTORY_PRUNED, () -> office.readSnapshot(read.clone()));
    killAllNodes();
    cluster.startMissingNodes();
    assertFailsWith(ErrorCode.HISTORY_PRUNED, () -> office.readSnapshot(read.clone()));
  }

  @Test
  void storeWithoutSubscriptionsHoldsNoHistoryWhileItSyncs() throws Exception {
    RecordedDevice reader =
        openDevice("reader", SalesTree.createRep("reader", 1), new MemoryStore());
    reader.sync();
    reader.sync();
    long oldTimestamp =
        office.commit(SalesTree.createEdit("/prices/sku-0", "price", 11)).getTimestamp();

    waitUntil(
        "every shard's horizon has passed the commit",
        () -> {
          reader.sync();
          office.commit(SalesTree.createEdit("/prices/sku-0", "price", 12));
          return office.getSdk().getServer().getStatus().getReplicasList().stream()
              .allMatch(replica -> replica.getHorizon() > oldTimestamp);
        });
  }

  @Test
  void pruningUnderLoadAndCrashesChangesNoAnswer() throws Exception {
    DeviceLoad load = startLoad();
    for (int nodeId : cluster.getNodeIds()) {
      cluster.killNode(nodeId);
      awaitPruning(office);
      cluster.startNode(nodeId);
      cluster.awaitHealthy();
      load.awaitProgress();
    }
  }

  private void awaitPruning(RecordedDevice device) throws Exception {
    awaitPruning(device, "/territory-1");
  }

  /** Commits, and advances the pins of {@code device} and the office until that is pruned. */
  private void awaitPruning(RecordedDevice device, String markerPath) throws Exception {
    Verdict verdict =
        device.commit(
            transaction -> transaction.add(transaction.resolve(markerPath), "markerCount", 1));
    FindTransactionsRequest request =
        FindTransactionsRequest.newBuilder().setTransaction(verdict.getTransaction()).build();
    waitUntil(
        "the commit's operations are pruned",
        () -> {
          device.sync();
          office.sync();
          TransactionRecord record =
              office.getSdk().getServer().findTransactions(request).getFirst();
          return record.getTransaction().getOperationsCount() == 0;
        });
  }

  /** Waits for rounds in which the office's pin holds nothing back. */
  private void awaitHorizonRounds() throws Exception {
    AtomicInteger requestCount = new AtomicInteger();
    Predicate<PeerMessage> countRequest =
        message -> {
          requestCount.addAndGet(message.parseRpc().getRequest().hasSetHorizon() ? 1 : 0);
          return false;
        };
    try (var _ = network.dropMessages(countRequest)) {
      waitUntil(
          "the horizon is computed again",
          () -> {
            office.sync();
            // A round sends at most two requests to other nodes.
            return requestCount.get() >= 2 * HORIZON_ROUND_COUNT;
          });
    }
  }

  /** Stops the leader of shard 1 to count the keys in its store. */
  private long countTreeKeys() throws IOException {
    int nodeId = cluster.findLeader(1);
    cluster.stopNode(nodeId);
    long keyCount = 0;
    try (FileStorageEngine engine =
        new FileStorageEngine(cluster.getDataDirectory(nodeId), 64 << 20, ShardKeys::isIdKey)) {
      String name =
          engine.listStores().stream()
              .filter(n -> n.startsWith("group-1-"))
              .findAny()
              .orElseThrow();
      try (var cursor = engine.openStore(name).openCursor()) {
        for (KeySpace space :
            List.of(KeySpace.RECORDS, KeySpace.LINKS, KeySpace.HEADS, KeySpace.SEGMENTS)) {
          int prefix = space.getPrefixByte();
          for (cursor.seek(new byte[] {(byte) prefix});
              cursor.getKey() != null && cursor.getKey()[0] == prefix;
              cursor.next()) {
            keyCount++;
          }
        }
      }
    }
    cluster.startNode(nodeId);
    return keyCount;
  }

  private static boolean clearsReplica(Changes changes) {
    return changes.getRemovedList().contains(NodeId.ROOT.toBytes());
  }
}
