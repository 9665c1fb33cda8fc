package io.nomadtree.client.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A copy of a store's identity outside the main database, whose two copies are in adjacent pages.
 * Without it, the next subject would adopt the outbox after a failure of both.
 */
final class IdentityFile {
  private final Path path;
  private @Nullable DeviceState identity;

  IdentityFile(Path directory) {
    path = directory.resolve("identity");
    try {
      byte[] content = Files.readAllBytes(path);
      identity = Checksums.hasChecksum(content) ? MainSchema.parseIdentity(content) : null;
    } catch (IOException e) {
      // The next call of tryWrite replaces the file.
    }
  }

  /** Returns null if the file is missing or damaged. */
  @Nullable DeviceState findIdentity() {
    return identity;
  }

  /** Has no effect if the file has {@code next}. Each open calls it, so it needs no sync. */
  void tryWrite(DeviceState next) {
    if (Objects.equals(next, identity)) {
      return;
    }
    try {
      identity = null;
      Files.write(path, Checksums.encodeValue(Checksums.NO_KEY, next.toByteArray()));
      identity = next;
    } catch (IOException e) {
      // A store must work on a full disk. The next call tries again.
    }
  }
}
