package io.nomadtree.client;

import static io.nomadtree.client.TestFrames.createChunk;
import static io.nomadtree.client.TestFrames.createCommit;
import static io.nomadtree.client.TestFrames.createEnd;
import static io.nomadtree.client.TestFrames.createResumeToken;
import static io.nomadtree.client.TestFrames.createVerdicts;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.ChunkPart;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.TransactionId;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WeakLinkTest extends DeviceTestBase {
  @Test
  void assemblesAChunkFromThePartsOfSeveralConnections() {
    downloadTree();
    ByteString chunk =
        TestFrames.compressNodes(TestFrames.createNode(ACME, WEST, "acme", Map.of("total", 7)));
    for (int count = 0; count < 30; count++) {
      server.addReply(
          (request, frameConsumer) -> {
            if (request.hasReceivedParts()) {
              int start = request.getReceivedParts().getByteCountsOrDefault(-1, 0);
              int end = Math.min(start + 20, chunk.size());
              ChunkPart.Builder part =
                  ChunkPart.newBuilder()
                      .setDigest(-1)
                      .setContent(chunk.substring(start, end))
                      .setIsLast(end == chunk.size());
              frameConsumer.accept(SyncFrame.newBuilder().setChunkPart(part).build());
              if (start == end) {
                frameConsumer.accept(createEnd(BASE + 1));
              }
            }
          });
    }

    assertThat(sync().isComplete()).isTrue();

    assertThat(getNumber(ACME, "total")).isEqualTo(7);
  }

  @Test
  void assemblesAChunkThatARepeatedDownloadSendsOnALaterPage() {
    downloadTree();
    ByteString chunk =
        TestFrames.compressNodes(TestFrames.createNode(ACME, WEST, "acme", Map.of("total", 7)));
    for (int count = 0; count < 30; count++) {
      server.addReply(
          (request, frameConsumer) -> {
            ChunkPart.Builder part = ChunkPart.newBuilder().setDigest(1);
            if (request.getReceivedParts().containsByteCounts(1)) {
              frameConsumer.accept(createResumeToken("page-2"));
              part.setContent(chunk.substring(20)).setIsLast(true);
              frameConsumer.accept(SyncFrame.newBuilder().setChunkPart(part).build());
              frameConsumer.accept(createEnd(BASE + 1));
            } else if (request.hasReceivedParts()) {
              part.setContent(chunk.substring(0, 20));
              frameConsumer.accept(SyncFrame.newBuilder().setChunkPart(part).build());
            }
          });
    }

    assertThat(sync().isComplete()).isTrue();

    assertThat(getNumber(ACME, "total")).isEqualTo(7);
  }

  @Test
  void namesATransactionThatNoConnectionCarriesUntilANodeIgnoresItsDigest() {
    downloadTree();
    TransactionId id = device.transact(tx -> tx.set(ACME, "notes", "x".repeat(100_000))).id();
    for (int count = 0; count < 2; count++) {
      server.addReply(
          (request, frameConsumer) -> {
            throw new IOException("connection reset");
          });
    }
    server.addReply(
        (request, frameConsumer) -> {
          assertThat(request.getTransactionDigest()).hasSize(32);
          assertThat(request.getSerializedSize()).isLessThan(500);
          frameConsumer.accept(createEnd(0));
        });
    server.addReply(createVerdicts(createCommit(id, BASE + 1)), createEnd(BASE + 1));

    assertThat(sync().isComplete()).isTrue();

    assertThat(server.getLastRequest().getTransactionsList()).hasSize(1);
  }

  @Test
  void uploadsAndDownloadsAlthoughTheLinkCannotCarryTheResumeToken() {
    downloadTree();
    assertThat(syncWith(createChunk(), createResumeToken("x".repeat(50_000))).isComplete())
        .isFalse();
    addToTotal(1);
    for (int count = 0; count < 20; count++) {
      server.addReply(
          (request, frameConsumer) -> {
            if (request.getSerializedSize() > 8000) {
              throw new IOException("connection reset");
            }
            request
                .getTransactionsList()
                .forEach(
                    sent ->
                        frameConsumer.accept(createVerdicts(createCommit(sent.getId(), BASE + 1))));
            frameConsumer.accept(createEnd(BASE + 1));
          });
    }

    assertThat(sync().isComplete()).isTrue();

    assertThat(device.getPendingTransactions()).isEmpty();
    assertThat(device.getWatermark()).isEqualTo(BASE + 1);
  }
}
