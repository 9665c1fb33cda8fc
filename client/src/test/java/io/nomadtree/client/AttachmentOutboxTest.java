package io.nomadtree.client;

import static io.nomadtree.client.TestFrames.WHOLE_TREE;
import static io.nomadtree.client.TestFrames.createCommit;
import static io.nomadtree.client.TestFrames.createEnd;
import static io.nomadtree.client.TestFrames.createRefusal;
import static io.nomadtree.client.TestFrames.createVerdicts;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.nomadtree.core.Attachment;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.DownloadAttachmentResponse;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.UploadAttachmentRequest;
import io.nomadtree.protocol.UploadAttachmentResponse;
import io.nomadtree.protocol.UploadAttachmentResponse.Status;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a device does with the content of an attachment, from its save to its release. */
class AttachmentOutboxTest extends DeviceTestBase {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);
  private static final long STORED_AT = 500;

  private final byte[] photo = new byte[300_000];
  private final ByteArrayOutputStream received = new ByteArrayOutputStream();
  private final AtomicInteger requestCount = new AtomicInteger();

  @BeforeEach
  void prepareServer() {
    new Random(1).nextBytes(photo);
    server.responder = this::receivePart;
    downloadTree();
  }

  @Test
  void readsItsOwnAttachmentOfflineAndUploadsItAfterTheVerdict() {
    TransactionId id = attachPhoto();
    restartDevice();

    assertThat(device.readAttachment(getAttachment())).isEqualTo(photo);
    assertThat(device.uploadAttachments(TIMEOUT)).isEqualTo(new AttachmentResult(0, 1, null));
    commit(id);
    assertThat(requestCount).hasValue(0);
    assertThat(device.uploadAttachments(TIMEOUT)).isEqualTo(new AttachmentResult(1, 0, null));
    assertThat(received.toByteArray()).isEqualTo(photo);
  }

  @Test
  void keepsNoContentOfATransactionThatIsNotSaved() throws IOException {
    assertThatThrownBy(
            () ->
                device.transact(
                    tx -> {
                      tx.attach(ACME, "photo", photo);
                      throw new IllegalStateException("cancelled");
                    }))
        .hasMessage("cancelled");
    assertThatThrownBy(() -> device.transact(tx -> tx.attach(ACME, "", photo)))
        .isInstanceOf(NomadtreeException.class);
    assertThatThrownBy(
            () -> device.transact(tx -> tx.attach(ACME, "photo", InputStream.nullInputStream())))
        .hasMessage("the attachment is empty");
    assertThatThrownBy(() -> device.transact(tx -> tx.attach(ACME, "photo", new EndlessStream())))
        .hasMessageContaining("the limit is 104857600");

    assertThat(listFiles()).isEmpty();
    assertThat(device.getPendingTransactions()).isEmpty();
  }

  @Test
  void deletesContentWhoseEntryACrashHasLost() throws IOException {
    closeDevice();
    byte[] database = Files.readAllBytes(directory.resolve("device.sqlite"));
    openDevice();
    attachPhoto();
    closeDevice();
    Files.write(directory.resolve("device.sqlite"), database);
    assertThat(listFiles()).hasSize(2);

    openDevice();

    assertThat(device.getPendingTransactions()).isEmpty();
    assertThat(listFiles()).isEmpty();
  }

  @Test
  void makesProgressOnALinkThatBreaksAfterAFewKilobytes() {
    AtomicInteger failureCount = new AtomicInteger();
    commit(attachPhoto());
    server.responder =
        request -> {
          server.nowMillis += 1000;
          if (request.getSerializedSize() > 6000) {
            failureCount.incrementAndGet();
            throw new IOException("the link has dropped");
          }
          return receivePart(request);
        };

    assertThat(device.uploadAttachments(Duration.ofSeconds(30)).pendingCount()).isOne();
    assertThat(received.size()).isBetween(Attachment.MIN_PART_BYTES, photo.length - 1);
    restartDevice();

    assertThat(device.uploadAttachments(TIMEOUT).pendingCount()).isZero();
    assertThat(received.toByteArray()).isEqualTo(photo);
    assertThat(failureCount.get()).isLessThan(requestCount.get() / 4);
  }

  @Test
  void staysBelowTheSizeLimitOfAProxy() {
    commit(attachPhoto());
    server.responder =
        request -> {
          if (request.getSerializedSize() > 20_000) {
            throw new NomadtreeException(ErrorCode.LIMIT_EXCEEDED, "HTTP status 413");
          }
          return receivePart(request);
        };

    assertThat(device.uploadAttachments(TIMEOUT).pendingCount()).isZero();
    assertThat(received.toByteArray()).isEqualTo(photo);
  }

  @Test
  void sendsNoPartWhileAnotherThreadSyncs() {
    commit(attachPhoto());
    CompletableFuture<AttachmentResult> result = new CompletableFuture<>();
    Thread uploader = new Thread(() -> result.complete(device.uploadAttachments(TIMEOUT)));

    runDuringDownload(
        () -> {
          uploader.start();
          while (uploader.isAlive() && uploader.getState() != Thread.State.TIMED_WAITING) {
            Thread.onSpinWait();
          }
          assertThat(requestCount).hasValue(0);
        },
        createEnd(300));

    assertThat(result.join().storedCount()).isOne();
  }

  @Test
  void keepsTheContentUntilTheBackupsHaveItAndConfirmsItAfterARestore() throws IOException {
    commit(attachPhoto());
    syncWith(createEndWithHorizon(600, STORED_AT));
    assertThat(device.uploadAttachments(TIMEOUT).storedCount()).isOne();
    syncWith(createEndWithHorizon(700, STORED_AT - 1));
    assertThat(listFiles()).hasSize(2);

    server.addReply(createEnd(800, 2, WHOLE_TREE));
    device.sync(Duration.ofSeconds(1));
    assertThat(device.getPendingAttachments()).hasSize(1);
  }

  @Test
  void releasesTheContentOnceTheBackupsHaveIt() throws IOException {
    commit(attachPhoto());
    device.uploadAttachments(TIMEOUT);

    syncWith(createEndWithHorizon(700, STORED_AT));

    assertThat(listFiles()).isEmpty();
  }

  @Test
  void keepsTheContentOfUnresolvedWork() {
    TransactionId id = attachPhoto();
    Attachment attachment = getAttachment();
    syncWith(createVerdicts(createRefusal(id, 200)), createEnd(200));
    assertThat(device.uploadAttachments(TIMEOUT).storedCount()).isOne();

    syncWith(createEndWithHorizon(700, STORED_AT));

    assertThat(device.readAttachment(attachment)).isEqualTo(photo);
  }

  @Test
  void recoversADamagedRecord() throws IOException {
    commit(attachPhoto());
    Files.write(findFile(".record"), new byte[] {1, 2, 3});
    restartDevice();

    assertThat(device.uploadAttachments(TIMEOUT).storedCount()).isOne();
    assertThat(received.toByteArray()).isEqualTo(photo);
  }

  @Test
  void reportsDamagedContent() throws IOException {
    commit(attachPhoto());
    Files.write(findFile(".content"), new byte[] {1, 2, 3});

    assertThat(device.uploadAttachments(TIMEOUT).pendingCount()).isOne();
    assertThat(device.getPendingAttachments().get(0).isDamaged()).isTrue();
  }

  @Test
  void rejectsADownloadWithAnotherHash() {
    Attachment attachment = new Attachment("ab".repeat(32), 3, ACME, "photo");
    server.responder =
        request ->
            DownloadAttachmentResponse.newBuilder()
                .setContent(ByteString.copyFromUtf8("abc"))
                .build();
    ByteArrayOutputStream output = new ByteArrayOutputStream();

    assertThatThrownBy(() -> device.readAttachment(attachment, output))
        .hasMessageContaining("another size or SHA-256");
    assertThat(output.size()).isZero();
  }

  private TransactionId attachPhoto() {
    return device.transact(tx -> tx.attach(ACME, "photo", photo)).id();
  }

  private Attachment getAttachment() {
    return findNode(ACME).getAttachment("photo");
  }

  private void commit(TransactionId id) {
    assertThat(syncWith(createVerdicts(createCommit(id, 200)), createEnd(200)).isComplete())
        .isTrue();
  }

  private Message receivePart(Message message) {
    requestCount.incrementAndGet();
    UploadAttachmentRequest request = (UploadAttachmentRequest) message;
    if (!request.getContent().isEmpty()) {
      assertThat(request.getOffset()).isEqualTo(received.size());
      received.writeBytes(request.getContent().toByteArray());
    }
    return UploadAttachmentResponse.newBuilder()
        .setStatus(received.size() == photo.length ? Status.STORED : Status.INCOMPLETE)
        .setOffset(received.size())
        .setTimestamp(STORED_AT)
        .build();
  }

  private static SyncFrame createEndWithHorizon(long watermark, long backupHorizon) {
    SyncFrame.Builder frame = createEnd(watermark).toBuilder();
    frame.getEndBuilder().setBackupHorizon(backupHorizon);
    return frame.build();
  }

  private List<Path> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve("attachments"))) {
      return files.toList();
    }
  }

  private Path findFile(String extension) throws IOException {
    return listFiles().stream()
        .filter(file -> file.toString().endsWith(extension))
        .findAny()
        .orElseThrow();
  }

  private static final class EndlessStream extends InputStream {
    @Override
    public int read() {
      return 0;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) {
      return length;
    }
  }
}
