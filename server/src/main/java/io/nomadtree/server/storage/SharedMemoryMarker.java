package io.nomadtree.server.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/**
 * A {@link SyncMarker} in a memory-mapped file under {@code /dev/shm}, so a write is one aligned
 * store instruction. Without that directory the value lasts only as long as the process.
 */
public final class SharedMemoryMarker implements SyncMarker {
  private static final Path DIRECTORY = Path.of("/dev/shm");
  private static final int SIZE_BYTES = (1 + EXTENSION_WORD_COUNT) * Long.BYTES;

  private final ByteBuffer buffer;

  private SharedMemoryMarker(ByteBuffer buffer) {
    this.buffer = buffer;
  }

  /**
   * Opens or creates a marker.
   *
   * @param identity unique for the cluster and node, and the same after a restart
   */
  public static SharedMemoryMarker open(String identity) {
    if (!Files.isDirectory(DIRECTORY)) {
      return createPrivate();
    }
    Path file = getFile(identity);
    try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
      return new SharedMemoryMarker(channel.map(FileChannel.MapMode.READ_WRITE, 0, SIZE_BYTES));
    } catch (IOException e) {
      throw new StorageException("Cannot open the sync marker " + file + ": " + e, e);
    }
  }

  /** Returns a marker that lasts only as long as the process. */
  public static SharedMemoryMarker createPrivate() {
    return new SharedMemoryMarker(ByteBuffer.allocate(SIZE_BYTES));
  }

  /** Removes the marker of a stopped node, as a reboot does. */
  public static void delete(String identity) {
    Path file = getFile(identity);
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      throw new StorageException("Cannot delete the sync marker " + file + ": " + e, e);
    }
  }

  private static Path getFile(String identity) {
    return DIRECTORY.resolve("nomadtree-" + UUID.nameUUIDFromBytes(identity.getBytes(UTF_8)));
  }

  @Override
  public long read() {
    return buffer.getLong(0);
  }

  @Override
  public void write(long value) {
    buffer.putLong(0, value);
  }

  @Override
  public LongBuffer getExtension() {
    return buffer.asLongBuffer().slice(1, EXTENSION_WORD_COUNT);
  }
}
