package io.nomadtree.client.store;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A file that holds disk space for the outbox. A download is written only while the file is whole,
 * and a write of the outbox that finds the disk full shortens it. It uses no FileChannel, which an
 * interrupt would fail. Not thread-safe.
 */
final class SpaceReserve {
  private static final int BYTE_COUNT = 5 << 20;

  /** The part that saves leave for their verdicts, and for opening the store. */
  private static final int UPLOAD_BYTES = 1 << 20;

  private static final int STEP_BYTES = 128 << 10;

  private final Path file;

  SpaceReserve(Path file) {
    this.file = file;
  }

  /** Makes the file whole, or throws {@link StoreException.Kind#NO_SPACE}. */
  void refill() {
    if (file.toFile().length() >= BYTE_COUNT) {
      return;
    }
    try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
      // Zeros would take no space on a compressing file system.
      byte[] content = new byte[STEP_BYTES];
      output.seek(output.length());
      while (output.length() < BYTE_COUNT) {
        ThreadLocalRandom.current().nextBytes(content);
        output.write(content);
      }
      output.getFD().sync();
    } catch (IOException e) {
      throw new StoreException(
          StoreException.Kind.NO_SPACE,
          "cannot reserve " + BYTE_COUNT + " bytes for the outbox in " + file + ": " + e,
          e);
    }
  }

  /** Reserves as much as the disk allows. */
  void tryRefill() {
    try {
      refill();
    } catch (StoreException e) {
      // The next download reports the lack of space.
    }
  }

  /** Runs {@code write}, and repeats it with more released space while it lacks space. */
  void runWrite(Runnable write) {
    runWrite(write, 0);
  }

  private void runWrite(Runnable write, long keptBytes) {
    // A failed write trims its log, so the first repetition can succeed without a release.
    for (long releasedBytes = 0; ; releasedBytes = Math.max(STEP_BYTES, 2 * releasedBytes)) {
      try {
        write.run();
        if (releasedBytes > 0) {
          // Another program would take the released space that the write has not used.
          tryRefill();
        }
        return;
      } catch (StoreException e) {
        if (e.getKind() != StoreException.Kind.NO_SPACE) {
          throw e;
        }
        if (releasedBytes > 0 && !tryRelease(releasedBytes, keptBytes)) {
          tryRefill();
          throw e;
        }
      }
    }
  }

  /** As {@link #runWrite}, for a write that adds transactions. */
  void runSave(Runnable write) {
    runWrite(write, UPLOAD_BYTES);
  }

  /** As {@link #runWrite}, for a write that only frees space or erases data, and can wait. */
  void tryWrite(Runnable write) {
    try {
      runWrite(write);
    } catch (StoreException e) {
      if (e.getKind() != StoreException.Kind.NO_SPACE) {
        throw e;
      }
    }
  }

  private boolean tryRelease(long byteCount, long keptBytes) {
    long size = file.toFile().length();
    if (size <= keptBytes) {
      return false;
    }
    try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
      output.setLength(Math.max(keptBytes, size - byteCount));
      output.getFD().sync();
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
