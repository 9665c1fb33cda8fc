package io.nomadtree.client;

import static io.nomadtree.client.TestFrames.createChunk;
import static io.nomadtree.client.TestFrames.createCommit;
import static io.nomadtree.client.TestFrames.createEnd;
import static io.nomadtree.client.TestFrames.createNode;
import static io.nomadtree.client.TestFrames.createRefusal;
import static io.nomadtree.client.TestFrames.createRemoval;
import static io.nomadtree.client.TestFrames.createVerdicts;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.state.ChangeCause;
import io.nomadtree.client.state.SavedTransaction;
import io.nomadtree.client.sync.SyncResult;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.VerdictStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the local view shows between verdicts and downloads. */
class SyncViewTest extends DeviceTestBase {
  @BeforeEach
  void prepareReplica() {
    downloadTree();
  }

  @Test
  void showsACommitExactlyOnceBeforeAndAfterTheWatermarkCoversIt() {
    TransactionId id = addToTotal(5);

    SyncResult result = syncWith(createVerdicts(createCommit(id, 110)));
    restartDevice();
    assertThat(result.isComplete()).isFalse();
    assertThat(result.pendingCount()).isZero();
    assertThat(getNumber(ACME, "total")).isEqualTo(5);

    syncWith(createChunk(createNode(ACME, WEST, "acme", Map.of("total", 5))), createEnd(110));
    assertThat(server.getLastRequest().getMinimumWatermark()).isEqualTo(110);
    assertThat(getNumber(ACME, "total")).isEqualTo(5);
    assertThat(device.findVerdict(id).getStatus()).isEqualTo(VerdictStatus.COMMITTED);
  }

  @Test
  void ignoresADownloadThatMayContainAPendingTransaction() {
    addToTotal(5);

    SyncResult result =
        syncWith(createChunk(createNode(ACME, WEST, "acme", Map.of("total", 5))), createEnd(120));

    assertThat(result.watermark()).isEqualTo(BASE);
    assertThat(getNumber(ACME, "total")).isEqualTo(5);
  }

  @Test
  void showsTheFallbacksAndRedirectsOfAVerdict() {
    SavedTransaction saved =
        device.transact(
            tx -> {
              NodeId line = tx.insert(tx.ensure(ACME, "orders"), "4711", Map.of());
              tx.add(
                  STOCK, "available", -1, Bounds.atLeast(0), Fallback.set(line, "backorder", true));
            });
    NodeId formerOrders = NodeId.ofEnsured(ACME, "orders");
    NodeId orders = NodeId.ofEnsured(EAST, "orders");

    syncWith(
        createVerdicts(
            createCommit(saved.id(), 110)
                .addFallbackIndexes(2)
                .addRedirects(createRedirect(0, ACME, EAST))
                .addRedirects(createRedirect(0, formerOrders, orders))
                .addRedirects(createRedirect(1, formerOrders, orders))));

    assertThat(findNode("/east/orders/4711").id()).isEqualTo(saved.insertedNodes().get(0));
    assertThat(findNode("/east/orders/4711").getBoolean("backorder")).isTrue();
    assertThat(getChildNames(ACME)).isEmpty();
    assertThat(getNumber(STOCK, "available")).isEqualTo(10);
  }

  @Test
  void toleratesPendingOperationsThatADownloadMadeImpossible() {
    runDuringDownload(
        () ->
            device.transact(
                tx -> {
                  tx.move(WEST, EAST);
                  tx.add(STOCK, "available", -1);
                  tx.add(ACME, "total", 1);
                }),
        createRemoval(STOCK),
        createChunk(createNode(EAST, WEST, "east", Map.of())),
        createEnd(200));

    assertThat(getChildNames(NodeId.ROOT)).containsExactly("west");
    assertThat(getChildNames(WEST)).containsExactly("acme", "east");
    assertThat(getNumber(ACME, "total")).isOne();
  }

  @Test
  void acceptsATransactionFromAnotherThreadDuringASync() {
    runDuringDownload(() -> CompletableFuture.runAsync(() -> addToTotal(1)).join(), createEnd(200));

    assertThat(device.getPendingTransactions())
        .extracting(Transaction::getBase)
        .containsExactly(BASE);
  }

  @Test
  void signalsSavedAndCommittedSeparately() {
    List<Object> events = new ArrayList<>();
    device.addChangeListener(events::add);
    Runnable removal = device.addVerdictListener(verdict -> events.add(verdict.getStatus()));

    TransactionId id = addToTotal(1);
    syncWith(createVerdicts(), createVerdicts(createCommit(id, 110)), createEnd(110));
    removal.run();

    assertThat(events)
        .containsExactly(
            ChangeCause.TRANSACTION_SAVED,
            VerdictStatus.COMMITTED,
            ChangeCause.VERDICTS_RECEIVED,
            ChangeCause.DOWNLOAD_APPLIED);
  }

  @Test
  void keepsTheOutboxThroughACacheReset() {
    TransactionId id = addToTotal(1);

    device.resetCache();
    restartDevice();
    assertThat(findNode(ACME)).isNull();
    syncWith(createVerdicts(createCommit(id, 110)), createEnd(110));

    assertThat(server.getLastRequest().getCursor()).isEmpty();
    assertThat(server.getLastRequest().getTransactions(0).getId()).isEqualTo(id);
  }

  @Test
  void abandonsADownloadThatACacheResetOvertook() {
    server.addReply(
        (request, frameConsumer) -> {
          device.resetCache();
          frameConsumer.accept(createEnd(110));
        });

    assertThat(sync().watermark()).isEqualTo(BASE);
  }

  @Test
  void neverLowersTheWatermark() {
    assertThat(syncWith(createRemoval(WEST), createEnd(BASE - 1)).isComplete()).isFalse();
    assertThat(findNode(ACME)).isNotNull();
  }

  private static Redirect.Builder createRedirect(int index, NodeId from, NodeId to) {
    return Redirect.newBuilder()
        .setOperationIndex(index)
        .setFrom(from.toBytes())
        .setTo(to.toBytes());
  }

  @Test
  void findsAChildByNameAfterAPendingNamesakeHasEnded() {
    NodeId[] first = new NodeId[1];
    TransactionId insert = device.transact(tx -> first[0] = tx.insert(EAST, "core", Map.of())).id();
    TransactionId delete = device.transact(tx -> tx.delete(first[0])).id();
    device.transact(tx -> tx.delete(tx.insert(EAST, "core", Map.of())));

    syncWith(createVerdicts(createCommit(insert, 110), createRefusal(delete, 111)));

    assertThat(findNode("/east/core").id()).isEqualTo(first[0]);
  }

  @Test
  void keepsACommitThatWasForwardedBelowAnUnknownNodeWhenThatNodeIsEnsured() {
    NodeId orders = NodeId.ofEnsured(EAST, "orders");
    TransactionId id = device.transact(tx -> tx.insert(ACME, "4711", Map.of())).id();
    syncWith(createVerdicts(createCommit(id, 110).addRedirects(createRedirect(0, ACME, orders))));

    device.transact(tx -> tx.ensure(EAST, "orders"));

    assertThat(getChildNames(orders)).containsExactly("4711");
  }

  @Test
  void showsACommitOnceIfADownloadCoveredItBeforeItsVerdict() {
    TransactionId[] id = new TransactionId[1];
    runDuringDownload(
        () -> id[0] = addToTotal(5),
        createChunk(createNode(ACME, WEST, "acme", Map.of("total", 5))),
        createEnd(120));

    syncWith(createVerdicts(createCommit(id[0], 110).setEpoch(1)));

    assertThat(getNumber(ACME, "total")).isEqualTo(5);
  }
}
