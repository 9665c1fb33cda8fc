package io.nomadtree.client;

import static io.nomadtree.client.TestFrames.createChunk;
import static io.nomadtree.client.TestFrames.createCommit;
import static io.nomadtree.client.TestFrames.createEnd;
import static io.nomadtree.client.TestFrames.createResumeToken;
import static io.nomadtree.client.TestFrames.createVerdicts;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class WeakLinkTest extends DeviceTestBase {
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
