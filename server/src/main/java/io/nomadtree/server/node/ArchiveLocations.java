package io.nomadtree.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.nomadtree.core.Hashes;
import io.nomadtree.server.archive.CurrentArchive;
import io.nomadtree.server.archive.MoveMarkers;
import io.nomadtree.server.attachment.AttachmentCopier;
import io.nomadtree.server.attachment.UploadName;
import io.nomadtree.server.objectstore.MountGuard;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.objectstore.ObjectStoreLocation;
import io.nomadtree.server.proto.ArchiveIdentity;
import io.nomadtree.server.runtime.DurableFiles;
import io.nomadtree.server.runtime.JsonFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's record of the archive's locations, each in a subdirectory of the data directory. It
 * writes the node's {@link MoveMarkers marker} to each former location, copies its receipts and
 * forgets it, and has the marker in the current one updated.
 */
final class ArchiveLocations implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveLocations.class);
  private static final String DIRECTORY = "archive-locations";
  private static final String LOCATION_FILE = "location.json";
  private static final String CREDENTIALS_FILE = "s3-credentials.json";
  private static final String MOUNT_POINT_FILE = "mount-point";
  private static final long MIN_DELAY_MILLIS = 250;
  private static final long MAX_DELAY_MILLIS = 60_000;

  private final Path directory;
  private final int nodeId;
  private final @Nullable ObjectStoreLocation current;
  private final MountGuard mountGuard;
  private @Nullable Thread thread;

  /** Records {@code current}, which is null if the archive is turned off. */
  ArchiveLocations(Path dataDirectory, int nodeId, @Nullable ObjectStoreLocation current)
      throws IOException {
    directory = dataDirectory.resolve(DIRECTORY);
    this.nodeId = nodeId;
    this.current = current;
    DurableFiles.createPrivateDirectory(directory);
    mountGuard = new MountGuard(current == null ? null : recordLocation(current));
  }

  /** Returns the guard for the stores at the current location. */
  MountGuard getMountGuard() {
    return mountGuard;
  }

  /** Repeats {@link #updateMarkers} in the background, at growing intervals. */
  void start(CurrentArchive archive) {
    thread = Thread.ofVirtual().name("archive-locations").start(() -> runUpdates(archive));
  }

  @Override
  public void close() {
    if (thread != null) {
      thread.interrupt();
    }
  }

  private void runUpdates(CurrentArchive archive) {
    boolean hasWarned = false;
    try {
      for (long delayMillis = MIN_DELAY_MILLIS;
          ;
          delayMillis = Math.min(2 * delayMillis, MAX_DELAY_MILLIS)) {
        String failure = updateMarkers(archive);
        if (failure != null && delayMillis == MAX_DELAY_MILLIS && !hasWarned) {
          hasWarned = true;
          LOGGER.warn(failure);
        }
        Thread.sleep(delayMillis);
      }
    } catch (InterruptedException _) {
      // The node is closing.
    }
  }

  /** Returns why a former location still lacks the marker, or null. */
  @Nullable String updateMarkers(CurrentArchive archive) throws InterruptedException {
    String failure = null;
    try {
      for (Path record : listFormerRecords()) {
        try {
          markFormer(record, archive);
        } catch (IOException | ExecutionException | RuntimeException e) {
          failure =
              "Cannot mark the archive's former location as moved, or copy its receipts; if it is gone, delete %s: %s"
                  .formatted(record, e.getMessage());
        }
      }
      // It comes last, because two locations can be one store.
      archive.updateMarker().get();
    } catch (IOException | ExecutionException | RuntimeException e) {
      // The archive's status reports an outage of the current location.
      LOGGER.debug("Cannot update the markers of the archive's locations", e);
    }
    return failure;
  }

  private List<Path> listFormerRecords() throws IOException {
    try (Stream<Path> records = Files.list(directory)) {
      return records
          .filter(record -> current == null || !record.equals(getRecordDirectory(current)))
          .filter(record -> Files.exists(record.resolve(LOCATION_FILE)))
          .toList();
    }
  }

  private void markFormer(Path record, CurrentArchive archive)
      throws IOException, ExecutionException, InterruptedException {
    ArchiveIdentity identity = archive.readIdentity().get();
    if (identity.getArchiveId() != 0) {
      try (ObjectStore store =
          JsonFiles.read(record.resolve(LOCATION_FILE), ObjectStoreLocation.class)
              .openUnencrypted(new MountGuard(record.resolve(MOUNT_POINT_FILE)))) {
        MoveMarkers.writeMarker(store, identity, nodeId).get();
        if (!store.listDirectory(UploadName.RECEIPT_DIRECTORY).get().isEmpty()) {
          if (current == null) {
            // The record stays, because the next location needs the receipts.
            return;
          }
          copyReceipts(store, archive, current);
        }
      }
    }
    DurableFiles.deleteRecursively(record);
  }

  /** A restore from the current location then fails until the attachments have followed. */
  private static void copyReceipts(
      ObjectStore former, CurrentArchive archive, ObjectStoreLocation current)
      throws IOException, ExecutionException, InterruptedException {
    AttachmentCopier.copyReceipts(
        former,
        archive
            .findStore()
            .get()
            .orElseThrow(
                () -> new IOException("the cluster does not archive to " + current.location())));
  }

  /**
   * Returns the file for the mount point. The credentials are copied, because a move replaces their
   * file.
   */
  private Path recordLocation(ObjectStoreLocation location) throws IOException {
    Path record = getRecordDirectory(location);
    DurableFiles.createPrivateDirectory(record);
    Path credentialsCopy = null;
    if (location.s3CredentialsFile() != null) {
      credentialsCopy = record.resolve(CREDENTIALS_FILE).toAbsolutePath();
      writeIfChanged(credentialsCopy, Files.readString(location.s3CredentialsFile()));
    }
    writeIfChanged(
        record.resolve(LOCATION_FILE),
        JsonFiles.format(
            new ObjectStoreLocation(
                location.location(), location.s3Endpoint(), location.s3Region(), credentialsCopy)));
    return record.resolve(MOUNT_POINT_FILE);
  }

  private static void writeIfChanged(Path file, String content) throws IOException {
    if (!Files.exists(file) || !Arrays.equals(Files.readAllBytes(file), content.getBytes(UTF_8))) {
      DurableFiles.writeSecretFile(file, content);
    }
  }

  private Path getRecordDirectory(ObjectStoreLocation location) {
    byte[] key = (location.location() + " " + location.s3Endpoint()).getBytes(UTF_8);
    return directory.resolve(
        HexFormat.of().formatHex(Hashes.createSha256().digest(key), 0, Long.BYTES));
  }
}
