package io.nomadtree.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Attachment;
import io.nomadtree.core.NodeId;
import io.nomadtree.server.archive.ArchiveNames;
import io.nomadtree.server.archive.CurrentArchive;
import io.nomadtree.server.archive.MoveMarkers;
import io.nomadtree.server.attachment.UploadName;
import io.nomadtree.server.objectstore.MountGuard;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.objectstore.ObjectStoreLocation;
import io.nomadtree.server.objectstore.S3Server;
import io.nomadtree.server.proto.ArchiveIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ArchiveLocationsTest {
  private static final int NODE_ID = 2;
  private static final ArchiveIdentity IDENTITY =
      ArchiveIdentity.newBuilder().setEpoch(1).setClusterId(7).setArchiveId(9).build();
  private static final String MARKER = MoveMarkers.getName(IDENTITY, NODE_ID);

  @TempDir Path directory;

  @Test
  void marksTheFormerLocationUntilTheNodeReturns() throws Exception {
    Path first = createArchive("first");
    Path second = createArchive("second");
    runNode(first);
    assertThat(first.resolve(MARKER)).doesNotExist();

    runNode(second);
    assertThat(first.resolve(MARKER)).exists();

    runNode(first);
    assertThat(first.resolve(MARKER)).doesNotExist();
    assertThat(second.resolve(MARKER)).exists();
  }

  @Test
  void marksALocationThatWasDownWhenTheArchiveWasTurnedOff() throws Exception {
    Path archive = createArchive("archive");
    runNode(archive);
    Path hidden = Files.move(archive, directory.resolve("hidden"));
    assertThat(runNode(null)).contains("does not exist");
    Files.move(hidden, archive);

    assertThat(runNode(null)).isNull();

    assertThat(archive.resolve(MARKER)).exists();
  }

  @Test
  void copiesTheReceiptsAfterTheArchiveWasTurnedOff() throws Exception {
    Path former = createArchive("former");
    String receipt =
        UploadName.toReceiptName(
            UploadName.of(new Attachment("a".repeat(64), 1, NodeId.ROOT, "photo"), 1)
                .getManifestName());
    Files.createDirectories(former.resolve(receipt).getParent());
    Files.createFile(former.resolve(receipt));
    runNode(former);
    assertThat(runNode(null)).isNull();
    Path current = createArchive("current");

    assertThat(runNode(current)).isNull();

    assertThat(current.resolve(receipt)).exists();
  }

  @Test
  void leavesNoMarkerInOneStoreWithTwoPaths() throws Exception {
    Path archive = createArchive("archive");
    runNode(archive);

    runNode(Files.createSymbolicLink(directory.resolve("link"), archive));

    assertThat(archive.resolve(MARKER)).doesNotExist();
  }

  @Test
  @Tag("slow")
  void marksABucketWhoseCredentialsFileTheMoveHasReplaced() throws Exception {
    try (S3Server server = new S3Server(Files.createDirectory(directory.resolve("s3")))) {
      ObjectStoreLocation bucket = server.getLocation("prod");
      try (ObjectStore store = bucket.openUnencrypted(new MountGuard(/* recordFile= */ null))) {
        store.putObject(ArchiveNames.getHeaderName(1), ByteString.EMPTY).join();
        runNodeAt(bucket);
        Files.delete(Objects.requireNonNull(bucket.s3CredentialsFile()));

        assertThat(runNode(createArchive("later"))).isNull();

        assertThat(store.listDirectory(MoveMarkers.DIRECTORY).join()).containsExactly(MARKER);
      }
    }
  }

  private Path createArchive(String name) throws IOException {
    Path archive = directory.resolve(name);
    Files.createDirectories(archive.resolve(ArchiveNames.getEpochDirectory(1)));
    Files.createFile(archive.resolve(ArchiveNames.getHeaderName(1)));
    return archive;
  }

  private @Nullable String runNode(@Nullable Path archive) throws Exception {
    return runNodeAt(archive == null ? null : ObjectStoreLocation.ofDirectory(archive));
  }

  /** A cluster that has completed its archive in {@code store}. */
  private record CompleteArchive(@Nullable ObjectStore store) implements CurrentArchive {
    @Override
    public CompletableFuture<ArchiveIdentity> readIdentity() {
      return CompletableFuture.completedFuture(IDENTITY);
    }

    @Override
    public CompletableFuture<Optional<ObjectStore>> findStore() {
      return CompletableFuture.completedFuture(Optional.ofNullable(store));
    }

    @Override
    public CompletableFuture<Void> updateMarker() {
      if (store != null) {
        store.deleteObject(MARKER).join();
      }
      return CompletableFuture.completedFuture(null);
    }
  }

  private @Nullable String runNodeAt(@Nullable ObjectStoreLocation location) throws Exception {
    try (ArchiveLocations locations =
            new ArchiveLocations(directory.resolve("data"), NODE_ID, location);
        ObjectStore store =
            location == null
                ? null
                : location.openUnencrypted(new MountGuard(/* recordFile= */ null))) {
      return locations.updateMarkers(new CompleteArchive(store));
    }
  }
}
