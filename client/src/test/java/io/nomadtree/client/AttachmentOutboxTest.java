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
import io.nomadtree.client.store.StoreException;
import io.nomadtree.core.Attachment;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.DownloadAttachmentResponse;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.Transaction;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    // The record is written after the entry.
    Files.delete(findFile(".record"));
    assertThat(listFiles()).hasSize(1);

    openDevice();

    assertThat(device.getPendingTransactions()).isEmpty();
    assertThat(listFiles()).isEmpty();
  }

  @Test
  void uploadsCommittedContentAfterTheDatabaseIsLost() throws IOException {
    commit(addToTotal(1));
    commit(attachPhoto());
    closeDevice();
    Files.write(directory.resolve("device.sqlite"), new byte[0]);
    assertThatThrownBy(this::openDevice).isInstanceOf(StoreException.class);
    openDevice();
    // It takes the sequence number of the photo's transaction.
    device.transact(tx -> tx.insert(NodeId.ROOT, "later", Map.of()));
    restartDevice();

    assertThat(device.uploadAttachments(TIMEOUT).storedCount()).isOne();
    assertThat(received.toByteArray()).isEqualTo(photo);
  }

  @Test
  void keepsTheContentOfALostTransactionUntilItIsAttachedAgain() throws IOException {
    String lostId = TransactionIds.format(attachPhoto());
    server.responder =
        request ->
            ((UploadAttachmentRequest) request).getTransaction().equals(lostId)
                ? UploadAttachmentResponse.newBuilder().setStatus(Status.DEFERRED).build()
                : receivePart(request);
    closeDevice();
    Files.write(directory.resolve("device.sqlite"), new byte[0]);
    assertThatThrownBy(this::openDevice).isInstanceOf(StoreException.class);
    openDevice();
    byte[] content = device.readAttachment(device.getPendingAttachments().get(0).attachment());
    device.transact(tx -> tx.attach(tx.insert(NodeId.ROOT, "again", Map.of()), "photo", content));
    assertThat(device.uploadAttachments(TIMEOUT).pendingCount()).isEqualTo(2);

    List<SyncFrame> frames = new ArrayList<>();
    for (Transaction pending : device.getPendingTransactions()) {
      frames.add(createVerdicts(createCommit(pending.getId(), 200)));
    }
    frames.add(createEnd(200));
    assertThat(syncWith(frames.toArray(SyncFrame[]::new)).isComplete()).isTrue();
    device.uploadAttachments(TIMEOUT);

    assertThat(device.uploadAttachments(TIMEOUT).pendingCount()).isZero();
    assertThat(received.toByteArray()).isEqualTo(photo);
  }

  /** Reading a directory fails, like reading a bad sector. */
  @Test
  void keepsAndReportsFilesThatAnOpenCannotRead(@TempDir Path otherDirectory) throws IOException {
    commit(attachPhoto());
    List<Path> files = listFiles();
    for (Path file : files) {
      Files.move(file, otherDirectory.resolve(file.getFileName()));
      Files.createDirectory(file);
    }

    restartDevice();

    assertThat(listFiles()).hasSameElementsAs(files);
    assertThat(device.getPendingAttachments())
        .singleElement()
        .matches(PendingAttachment::isDamaged);
    for (Path file : files) {
      Files.delete(file);
      Files.move(otherDirectory.resolve(file.getFileName()), file);
    }
    assertThat(device.uploadAttachments(TIMEOUT).storedCount()).isOne();
    assertThat(received.toByteArray()).isEqualTo(photo);
  }

  @Test
  void derivesTheRecordThatACrashHasOmitted() throws IOException {
    commit(attachPhoto());
    Files.delete(findFile(".record"));
    restartDevice();

    assertThat(device.uploadAttachments(TIMEOUT).storedCount()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 2", "2, 3", "0, 3"})
  void derivesARecordForEachFieldWithEqualContent(int firstIndex, int endIndex) throws IOException {
    device.transact(
        tx -> List.of("front", "side", "back").forEach(field -> tx.attach(ACME, field, photo)));
    List<PendingAttachment> expected = device.getPendingAttachments();
    List<Path> records =
        listFiles().stream().filter(file -> file.toString().endsWith(".record")).sorted().toList();
    for (Path record : records.subList(firstIndex, endIndex)) {
      Files.delete(record);
    }

    restartDevice();

    assertThat(device.getPendingAttachments())
        .hasSize(3)
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void leavesAnErasureToTheNextSyncWhileTheArchiveIsDown() throws IOException {
    TransactionId id = attachPhoto();
    syncWith(createVerdicts(createRefusal(id, 200)), createEnd(200));
    syncWith(createVerdicts(createCommit(device.dismiss(id).id(), 300)), createEnd(300));
    server.responder =
        request -> {
          requestCount.incrementAndGet();
          throw new NomadtreeException(ErrorCode.UNAVAILABLE, "the archive is down");
        };
    SyncFrame.Builder end = createEnd(400).toBuilder();
    end.getEndBuilder().getErasuresBuilder().setRevision(350);
    server.addReply(end.build());

    assertThat(syncWith(createEnd(400)).isComplete()).isTrue();

    assertThat(requestCount).hasValue(1);
    assertThat(server.getLastRequest().getErasures().getRevision()).isZero();
    assertThat(listFiles()).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"STORED, 2", "UNUSED, 0"})
  void deletesTheContentOfResolvedWorkOnlyIfAnErasureCoversIt(Status status, int fileCount)
      throws IOException {
    TransactionId id = attachPhoto();
    syncWith(createVerdicts(createRefusal(id, 200)), createEnd(200));
    device.uploadAttachments(TIMEOUT);
    syncWith(createVerdicts(createCommit(device.dismiss(id).id(), 300)), createEnd(300));
    server.responder =
        request ->
            UploadAttachmentResponse.newBuilder().setStatus(status).setTimestamp(STORED_AT).build();
    SyncFrame.Builder end = createEnd(400).toBuilder();
    end.getEndBuilder().getErasuresBuilder().setRevision(350);
    server.addReply(end.build());
    server.addReply(createEnd(400));

    syncWith(createEnd(400));

    assertThat(server.getLastRequest().getErasures().getRevision()).isEqualTo(350);
    assertThat(listFiles()).hasSize(fileCount);
  }

  @Test
  void uploadsTheOtherAttachmentsAfterOneIsRejected() {
    commit(
        device
            .transact(
                tx -> {
                  tx.attach(ACME, "signature", new byte[] {1});
                  tx.attach(ACME, "photo", photo);
                })
            .id());
    server.responder =
        request -> {
          if (((UploadAttachmentRequest) request).getAttachment().endsWith("signature")) {
            throw new NomadtreeException(ErrorCode.MALFORMED, "a part is damaged");
          }
          return receivePart(request);
        };

    assertThatThrownBy(() -> device.uploadAttachments(TIMEOUT)).hasMessage("a part is damaged");

    assertThat(received.toByteArray()).isEqualTo(photo);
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
  void deletesOnlyStoredContentOnRequest() throws IOException {
    commit(attachPhoto());
    device.deleteStoredAttachments();
    assertThat(device.uploadAttachments(TIMEOUT).storedCount()).isOne();

    device.deleteStoredAttachments();

    assertThat(listFiles()).isEmpty();
  }

  @Test
  void uploadsAgainWhatAReplacedArchiveCanLack() {
    commit(attachPhoto());
    device.uploadAttachments(TIMEOUT);
    SyncFrame.Builder end = createEndWithHorizon(700, STORED_AT).toBuilder();
    end.getEndBuilder().setAttachmentGap(STORED_AT);
    received.reset();

    syncWith(end.build());

    assertThat(device.uploadAttachments(TIMEOUT).storedCount()).isOne();
    assertThat(received.toByteArray()).isEqualTo(photo);
  }

  @Test
  void keepsTheContentOfUnresolvedWork() {
    TransactionId id = attachPhoto();
    Attachment attachment = getAttachment();
    syncWith(createVerdicts(createRefusal(id, 200)), createEnd(200));
    assertThat(device.uploadAttachments(TIMEOUT).storedCount()).isOne();

    syncWith(createEndWithHorizon(700, STORED_AT));
    device.deleteStoredAttachments();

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
