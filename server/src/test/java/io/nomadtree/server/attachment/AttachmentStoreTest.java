package io.nomadtree.server.attachment;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Attachment;
import io.nomadtree.core.Hashes;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.objectstore.DirectoryObjectStore;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What counts as a stored attachment. A truncated object stands for any damaged one. */
class AttachmentStoreTest {
  private static final ByteString CONTENT = ByteString.copyFromUtf8("0123456789");
  private static final TransactionId TRANSACTION = TransactionId.getDefaultInstance();

  private final Attachment attachment = createAttachment();
  private final UploadName name = UploadName.of(attachment, 100);
  private final List<String> damages = new CopyOnWriteArrayList<>();
  private final AttachmentCopier copier =
      new AttachmentCopier(damage -> damages.add(String.valueOf(damage.getMessage())));
  private AttachmentStore store;

  @BeforeEach
  void openStore(@TempDir Path directory) {
    store = new AttachmentStore(new DirectoryObjectStore(directory));
  }

  @AfterEach
  void closeStore() {
    store.objects().close();
  }

  @Test
  void replacesADamagedSmallAttachment() {
    store.storeWhole(name, attachment, TRANSACTION, CONTENT);
    truncateObject(name.getManifestName());
    assertThat(completeUpload()).isZero();

    store.storeWhole(name, attachment, TRANSACTION, CONTENT);

    assertThat(readContent()).isEqualTo(CONTENT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void asksForADamagedPartAgain(boolean wasComplete) {
    store.storeParts(name, 0, CONTENT.substring(0, 4));
    store.storeParts(name, 4, CONTENT.substring(4));
    if (wasComplete) {
      assertThat(completeUpload()).isEqualTo(CONTENT.size());
    }
    truncateObject(store.objects().listDirectory(name.getPartDirectory()).join().getLast());
    assertThat(completeUpload()).isEqualTo(4);

    store.storeParts(name, 4, CONTENT.substring(4));

    assertThat(completeUpload()).isEqualTo(CONTENT.size());
    assertThat(readContent()).isEqualTo(CONTENT);
  }

  @Test
  void reportsAConfirmedUploadWhoseManifestIsMissingUntilItIsErased(@TempDir Path target) {
    store.storeWhole(name, attachment, TRANSACTION, CONTENT);
    store.writeReceipt(name);
    store.objects().deleteObject(name.getManifestName()).join();

    copier.verifyAll(store.objects());
    copyTo(target);

    assertThat(damages).hasSize(2).allMatch(damage -> damage.contains("is missing"));
    store.deleteUpload(name, Runnable::run).join();
    assertThat(store.objects().listDirectory("").join()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesNoContentThatHasLostItsHash(boolean hasParts, @TempDir Path target) {
    String objectName = name.getManifestName();
    if (hasParts) {
      store.storeParts(name, 0, CONTENT.substring(0, 6));
      store.storeParts(name, 4, CONTENT.substring(4));
      completeUpload();
      objectName = store.objects().listDirectory(name.getPartDirectory()).join().getLast();
    } else {
      store.storeWhole(name, attachment, TRANSACTION, CONTENT);
    }
    ByteString intact = store.objects().getObject(objectName).join().orElseThrow();
    ByteString damaged =
        intact.substring(0, intact.size() - 1).concat(ByteString.copyFromUtf8("x"));
    store.objects().putObject(objectName, damaged).join();

    assertThat(copyTo(target)).isZero();

    assertThat(damages).singleElement().asString().contains("another SHA-256");
    store.objects().putObject(objectName, intact).join();
    assertThat(copyTo(target)).isOne();
  }

  private long copyTo(Path directory) {
    try (DirectoryObjectStore target = new DirectoryObjectStore(directory)) {
      return copier.copyAll(store.objects(), target);
    }
  }

  private int completeUpload() {
    return store.completeUpload(name, attachment, TRANSACTION);
  }

  private ByteString readContent() {
    return store.readContent(Objects.requireNonNull(store.findStored(name)), 0, CONTENT.size());
  }

  private void truncateObject(String objectName) {
    ByteString content = store.objects().getObject(objectName).join().orElseThrow();
    store.objects().putObject(objectName, content.substring(0, content.size() - 1)).join();
  }

  private static Attachment createAttachment() {
    MessageDigest digest = Hashes.createSha256();
    digest.update(CONTENT.toByteArray());
    return new Attachment(Attachment.formatDigest(digest), CONTENT.size(), NodeId.ROOT, "photo");
  }
}
