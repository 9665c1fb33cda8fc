package io.nomadtree.server.node;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.nomadtree.server.runtime.DurableFiles;
import io.nomadtree.server.runtime.JsonFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * The exclusive use of a node's data directory. Opening it proves that no other process uses it,
 * that it belongs to this node of this cluster, and that this release can read its format. The
 * operating system releases the lock when the process ends.
 */
final class DataDirectory implements AutoCloseable {
  /**
   * Each version adds records to the earlier ones, so an upgrade rewrites only the identity file.
   */
  private static final int FORMAT_VERSION = 6;

  private static final int OLDEST_FORMAT_VERSION = 1;

  private static final String LOCK_FILE = "lock";
  private static final String IDENTITY_FILE = "identity.json";
  private static final Duration LOCK_RETRY_INTERVAL = Duration.ofMillis(50);

  /** Unknown properties are ignored, so that a later format is reported by its version. */
  @JsonIgnoreProperties(ignoreUnknown = true)
  record Identity(int formatVersion, String owner) {}

  private final FileChannel lockFile;

  private DataDirectory(FileChannel lockFile) {
    this.lockFile = lockFile;
  }

  /**
   * Locks the directory, and initializes it if it is missing or empty, or upgrades its format.
   *
   * @param lockTimeout how long to wait for a previous process that is still exiting
   */
  static DataDirectory open(Path path, ClusterLayout layout, int nodeId, Duration lockTimeout)
      throws IOException {
    DurableFiles.createPrivateDirectory(path);
    FileChannel lockFile =
        FileChannel.open(
            path.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      acquireLock(path, lockFile, lockTimeout);
      checkIdentity(path, "node " + nodeId + " of " + layout.formatIdentity());
      return new DataDirectory(lockFile);
    } catch (IOException | RuntimeException e) {
      lockFile.close();
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    lockFile.close();
  }

  private static void acquireLock(Path path, FileChannel lockFile, Duration timeout)
      throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (lockFile.tryLock() == null) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new IOException("dataDirectory " + path + " is in use by another process");
      }
      LockSupport.parkNanos(LOCK_RETRY_INTERVAL.toNanos());
    }
  }

  private static void checkIdentity(Path path, String expectedOwner) throws IOException {
    Path file = path.resolve(IDENTITY_FILE);
    if (!Files.exists(file)) {
      checkEmpty(path);
      JsonFiles.write(file, new Identity(FORMAT_VERSION, expectedOwner));
      return;
    }
    Identity identity = JsonFiles.read(file, Identity.class);
    if (identity.formatVersion < OLDEST_FORMAT_VERSION || identity.formatVersion > FORMAT_VERSION) {
      throw new IOException(
          "dataDirectory %s has format version %d; this release reads versions %d to %d"
              .formatted(path, identity.formatVersion, OLDEST_FORMAT_VERSION, FORMAT_VERSION));
    }
    if (!expectedOwner.equals(identity.owner)) {
      throw new IOException(
          "dataDirectory %s belongs to %s, not to %s"
              .formatted(path, identity.owner, expectedOwner));
    }
    // Before the first new record, so that an earlier release refuses the directory.
    if (identity.formatVersion < FORMAT_VERSION) {
      JsonFiles.write(file, new Identity(FORMAT_VERSION, expectedOwner));
    }
  }

  /** Ignores hidden files, which include a partly written identity, and a mount point's own. */
  private static void checkEmpty(Path path) throws IOException {
    try (Stream<Path> entries = Files.list(path)) {
      if (entries
          .map(entry -> Objects.toString(entry.getFileName()))
          .anyMatch(
              name ->
                  !name.startsWith(".") && !name.equals(LOCK_FILE) && !name.equals("lost+found"))) {
        throw new IOException("dataDirectory " + path + " has files but no " + IDENTITY_FILE);
      }
    }
  }
}
