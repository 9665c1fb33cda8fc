package io.nomadtree.client;

import static io.nomadtree.client.TestFrames.createChunk;
import static io.nomadtree.client.TestFrames.createCommit;
import static io.nomadtree.client.TestFrames.createEnd;
import static io.nomadtree.client.TestFrames.createError;
import static io.nomadtree.client.TestFrames.createId;
import static io.nomadtree.client.TestFrames.createNode;
import static io.nomadtree.client.TestFrames.createRefusal;
import static io.nomadtree.client.TestFrames.createResumeToken;
import static io.nomadtree.client.TestFrames.createVerdicts;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.client.connection.Call;
import io.nomadtree.client.connection.RetryAfterException;
import io.nomadtree.client.sync.SyncResult;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ErrorDetail;
import io.nomadtree.protocol.QueueStatus;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SyncProtocolTest extends DeviceTestBase {
  @BeforeEach
  void prepareReplica() {
    downloadTree();
    server.requests.clear();
    server.calls.clear();
  }

  @Test
  void resendsToTheNextNodeAfterALostReply() {
    TransactionId id = addToTotal(1);
    server.addReply();

    SyncResult result = syncWith(createVerdicts(createCommit(id, 110)), createEnd(110));

    assertThat(result.isComplete()).isTrue();
    assertThat(result.verdicts()).hasSize(1);
    assertThat(server.requests).hasSize(2);
    assertThat(server.requests.get(1)).isEqualTo(server.requests.get(0));
    assertThat(server.calls).extracting(Call::url).doesNotHaveDuplicates();
  }

  @Test
  void backsOffUntilTheTimeout() {
    long startMillis = server.nowMillis;

    SyncResult result = sync();

    assertThat(result.isComplete()).isFalse();
    assertThat(result.lastFailure()).contains("connection refused");
    assertThat(server.nowMillis - startMillis).isEqualTo(30_000);
    assertThat(server.delays).hasSizeBetween(15, 45);
    assertThat(server.delays.subList(0, 5)).allMatch(delay -> delay < 100);
  }

  @Test
  void triesEveryNodeBeforeItAllowsALongerSilence() {
    for (int i = 0; i < URLS.size(); i++) {
      server.addReply(
          (request, frameConsumer) -> {
            server.nowMillis += server.getLastCall().idleTimeoutMillis();
            throw new SocketTimeoutException("timeout");
          });
    }

    assertThat(syncWith(createEnd(110)).isComplete()).isTrue();
    assertThat(server.calls)
        .extracting(Call::idleTimeoutMillis)
        .containsExactly(3000L, 3000L, 3000L, 6000L);
    assertThat(server.calls)
        .extracting(Call::connectTimeoutMillis)
        .containsExactly(500L, 3000L, 3000L, 6000L);
  }

  @Test
  void waitsAtLeastForRetryAfter() {
    server.addReply(
        (request, frameConsumer) -> {
          throw new RetryAfterException(
              ErrorDetail.newBuilder().setCode(ErrorCode.OVERLOADED).build(), 2000);
        });

    assertThat(syncWith(createEnd(110)).isComplete()).isTrue();
    assertThat(server.delays).singleElement().matches(delay -> delay >= 2000 && delay <= 3000);
  }

  @Test
  void retriesWithARenewedTokenAndThrowsOnceAMajorityRejectsIt() {
    addToTotal(1);
    server.addReply(
        (request, frameConsumer) -> {
          token = "second";
          frameConsumer.accept(createError(ErrorCode.UNAUTHENTICATED));
        });
    server.addReply(createError(ErrorCode.UNAUTHENTICATED));

    assertThatThrownBy(() -> syncWith(createError(ErrorCode.UNAUTHENTICATED)))
        .hasMessage("UNAUTHENTICATED");
    assertThat(server.calls).extracting(Call::token).containsExactly("first", "second", "second");
    assertThat(device.getPendingTransactions()).hasSize(1);
  }

  @Test
  void resumesADownloadAfterARestartAndThenSyncsAgain() {
    syncWith(
        createChunk(createNode(createId(10), EAST, "staged", Map.of())),
        createResumeToken("page-1"),
        createChunk(createNode(createId(11), EAST, "dropped", Map.of())));
    restartDevice();
    assertThat(getChildNames(EAST)).isEmpty();

    server.addReply(createChunk(createNode(createId(12), EAST, "last", Map.of())), createEnd(110));
    SyncResult result = syncWith(createEnd(120));

    assertThat(result.watermark()).isEqualTo(120);
    assertThat(server.requests)
        .extracting(request -> request.getResumeToken().toStringUtf8())
        .containsExactly("", "page-1", "");
    assertThat(getChildNames(EAST)).containsExactly("last", "staged");
  }

  @Test
  void dropsTheResumeTokenAndThenTheCursorIfTheyAreInvalid() {
    server.addReply(
        createChunk(createNode(createId(10), NodeId.ROOT, "staged", Map.of())),
        createResumeToken("page-1"));
    server.addReply(createError(ErrorCode.CURSOR_INVALID));
    server.addReply(createError(ErrorCode.HISTORY_PRUNED));

    syncWith(createChunk(createNode(EAST, NodeId.ROOT, "east", Map.of())), createEnd(120));

    assertThat(server.requests)
        .extracting(request -> request.getCursor().isEmpty())
        .containsExactly(false, false, false, true);
    assertThat(getChildNames(NodeId.ROOT)).containsExactly("east");
  }

  @Test
  void repeatsAFirstDownloadWhoseWatermarkWasPrunedMeanwhile() {
    device.resetCache();
    server.addReply(createError(ErrorCode.HISTORY_PRUNED));

    SyncResult result =
        syncWith(createChunk(createNode(EAST, NodeId.ROOT, "east", Map.of())), createEnd(120));

    assertThat(result.isComplete()).isTrue();
    assertThat(server.requests)
        .extracting(request -> request.getCursor().isEmpty())
        .containsExactly(true, true);
    assertThat(getChildNames(NodeId.ROOT)).containsExactly("east");
  }

  @Test
  void shrinksPagesWhileTheLinkDropsAndRaisesThemAfterEachSync() {
    for (int i = 0; i < 4; i++) {
      server.addReply(createChunk());
    }

    syncWith(createEnd(110));
    restartDevice();
    List.of(120, 130, 140).forEach(watermark -> syncWith(createEnd(watermark)));

    assertThat(server.requests)
        .extracting(SyncRequest::getPageBytes)
        .containsExactly(0, 0, 256 << 10, 64 << 10, 16 << 10, 64 << 10, 256 << 10, 0);
  }

  @Test
  void keepsBatchWholeAfterAnOutageAndAfterDropsInTheQueue() {
    for (int i = 0; i < 20; i++) {
      device.transact(tx -> tx.insert(ACME, "", Map.of("note", "x".repeat(1000))));
    }
    assertThat(sync().lastFailure()).contains("connection refused");
    for (int i = 0; i < 3; i++) {
      server.addReply(
          createVerdicts().toBuilder().setQueued(QueueStatus.newBuilder().setPosition(9)).build());
    }
    server.addReply(SyncProtocolTest::commitAll);

    assertThat(sync().isComplete()).isTrue();
    assertThat(server.requests)
        .hasSize(4)
        .allMatch(request -> request.getTransactionsCount() == 20);
  }

  @Test
  void keepsLongIdleTimeoutAcrossRestartUntilAReplyIsQuick() {
    for (int i = 0; i < URLS.size(); i++) {
      server.addReply(
          (request, frameConsumer) -> {
            server.nowMillis += server.getLastCall().timeoutMillis();
            throw new SocketTimeoutException("timeout");
          });
      device.sync(Duration.ofSeconds(3));
      restartDevice();
    }

    syncWith(createEnd(110));
    syncWith(createEnd(120));

    assertThat(server.calls)
        .extracting(Call::idleTimeoutMillis)
        .containsExactly(3000L, 3000L, 3000L, 6000L, 3000L);
  }

  @Test
  void shrinksUploadsUntilTheyPassAndDownloadsOnlyWithTheLast() {
    for (int i = 0; i < 20; i++) {
      device.transact(tx -> tx.insert(ACME, "", Map.of("note", "x".repeat(100_000))));
    }
    for (int i = 0; i < 30; i++) {
      server.addReply(
          (request, frameConsumer) -> {
            if (request.getSerializedSize() < 300_000) {
              commitAll(request, frameConsumer);
            }
          });
    }

    SyncResult result = sync();

    assertThat(result.isComplete()).isTrue();
    assertThat(result.verdicts()).hasSize(20);
    assertThat(server.requests.get(0).getTransactionsCount()).isEqualTo(10);
    assertThat(server.requests).filteredOn(request -> !request.getSkipDownload()).hasSize(1);
  }

  @Test
  void uploadsWithoutDownloading() {
    addToTotal(1);
    server.addReply(SyncProtocolTest::commitAll);

    SyncResult result = device.upload(Duration.ofSeconds(1));

    assertThat(result.isComplete()).isTrue();
    assertThat(result.watermark()).isEqualTo(BASE);
    assertThat(server.getLastRequest().getSkipDownload()).isTrue();
  }

  @Test
  void resendsRetainedTransactionsIfThePredecessorIsUnknown() {
    TransactionId lost = addToTotal(1);
    syncWith(createVerdicts(createCommit(lost, 110)), createEnd(110));
    TransactionId next = addToTotal(1);
    server.addReply(createError(ErrorCode.PREDECESSOR_UNKNOWN));

    SyncResult result =
        syncWith(createVerdicts(createRefusal(lost, 120), createCommit(next, 121)), createEnd(121));

    assertThat(result.isComplete()).isTrue();
    assertThat(result.verdicts()).extracting(Verdict::getTransaction).containsExactly(lost, next);
    assertThat(device.getRefusals()).hasSize(1);
  }

  @Test
  void resendsRetainedTransactionsInANewEpoch() {
    TransactionId id = addToTotal(1);
    syncWith(createVerdicts(createCommit(id, 110)), createEnd(110));
    server.addReply(createEnd(105, 2, TestFrames.WHOLE_TREE));

    SyncResult result =
        syncWith(createVerdicts(createCommit(id, 120)), createEnd(120, 2, TestFrames.WHOLE_TREE));

    assertThat(result.isComplete()).isTrue();
    assertThat(device.findVerdict(id).getTimestamp()).isEqualTo(120);
  }

  @Test
  void forgetsSettledTransactionsOnlyUpToTheBackupHorizon() {
    List<TransactionId> ids = List.of(addToTotal(1), addToTotal(1), addToTotal(1));
    long day = Timestamps.fromDurationMillis(Duration.ofDays(1).toMillis());
    syncWith(
        createVerdicts(
            createRefusal(ids.get(0), 110),
            createCommit(ids.get(1), 111),
            createCommit(ids.get(2), 112)),
        createEnd(31 * day));
    assertThat(device.findVerdict(ids.get(1))).isNotNull();

    SyncFrame.Builder end = createEnd(31 * day).toBuilder();
    end.getEndBuilder().setBackupHorizon(112);
    syncWith(end.build());
    restartDevice();

    assertThat(device.findVerdict(ids.get(1))).isNull();
    assertThat(device.getRefusals()).hasSize(1);
    addToTotal(1);
    assertThat(device.getPendingTransactions().get(0).getPredecessorNonce())
        .isEqualTo(ids.get(2).getNonce());
  }

  private static void commitAll(SyncRequest request, Consumer<SyncFrame> frameConsumer) {
    long timestamp = request.getMinimumWatermark();
    for (Transaction transaction : request.getTransactionsList()) {
      frameConsumer.accept(createVerdicts(createCommit(transaction.getId(), ++timestamp)));
    }
    frameConsumer.accept(createEnd(request.getSkipDownload() ? 0 : timestamp));
  }
}
