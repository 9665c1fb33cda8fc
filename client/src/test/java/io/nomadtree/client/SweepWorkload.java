package io.nomadtree.client;

import static io.nomadtree.client.TestFrames.createCommit;
import static io.nomadtree.client.TestFrames.createEnd;
import static io.nomadtree.client.TestFrames.createVerdicts;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.store.DeviceStore;
import io.nomadtree.client.store.SqliteStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.UploadAttachmentRequest;
import io.nomadtree.protocol.UploadAttachmentResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Random;
import java.util.Set;

/** The orders with attachments of one store, and a server that records what arrives. */
final class SweepWorkload {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final Random random = new Random(1);
  private final ScriptedServer server = new ScriptedServer();
  private final Map<TransactionId, ByteString> savedContents = new HashMap<>();
  private final Set<TransactionId> uploadedOrders = new HashSet<>();
  private final Map<TransactionId, ByteString> uploadedContents = new HashMap<>();
  private long timestamp;

  SweepWorkload() {
    server.responder =
        message -> {
          UploadAttachmentRequest request = (UploadAttachmentRequest) message;
          if (!request.getContent().isEmpty()) {
            uploadedContents.put(
                TransactionIds.parse(request.getTransaction()), request.getContent());
          }
          return UploadAttachmentResponse.newBuilder()
              .setStatus(
                  uploadedContents.containsKey(TransactionIds.parse(request.getTransaction()))
                      ? UploadAttachmentResponse.Status.STORED
                      : UploadAttachmentResponse.Status.INCOMPLETE)
              .setTimestamp(timestamp)
              .build();
        };
  }

  Device openDevice(DeviceStore store) {
    return Device.open(
        store, new ClientOptions(() -> DeviceTestBase.URLS, () -> "first", server, server, random));
  }

  void saveOrder(Device device) {
    byte[] content = new byte[100];
    random.nextBytes(content);
    TransactionId id =
        device
            .transact(tx -> tx.attach(tx.insert(NodeId.ROOT, "", Map.of()), "photo", content))
            .id();
    savedContents.put(id, ByteString.copyFrom(content));
  }

  void uploadAll(Device device) {
    server.clearReplies();
    // A store can repeat a sync whose download has failed.
    for (int index = 0; index < 3; index++) {
      server.addReply(
          (request, frameConsumer) -> {
            for (Transaction transaction : request.getTransactionsList()) {
              if (transaction.getOperationsCount() > 0) {
                uploadedOrders.add(transaction.getId());
              }
              frameConsumer.accept(createVerdicts(createCommit(transaction.getId(), ++timestamp)));
            }
            frameConsumer.accept(createEnd(++timestamp));
          });
    }
    assertThat(device.sync(TIMEOUT).isComplete()).isTrue();
    device.uploadAttachments(TIMEOUT);
  }

  /** Requires that each saved order arrives with its attachment, and no order whose save failed. */
  void checkArrival(Path directory) {
    try (Device device = openDevice(SqliteStore.open(directory))) {
      uploadAll(device);
      assertThat(device.getPendingTransactions()).isEmpty();
      assertThat(device.getPendingAttachments()).isEmpty();
    }
    assertThat(uploadedOrders).isEqualTo(savedContents.keySet());
    assertThat(uploadedContents).isEqualTo(savedContents);
  }
}
