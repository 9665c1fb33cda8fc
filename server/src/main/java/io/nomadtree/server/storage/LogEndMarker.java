package io.nomadtree.server.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * The position up to which a {@link SegmentedLog} has been durable, in a file of its own. It is
 * written after the record's sync, so a record below it cannot be a torn write. The file holds the
 * position and its complement. Not thread-safe.
 */
final class LogEndMarker {
  static final String FILE_NAME = "end";

  private final ByteBuffer buffer = ByteBuffer.allocate(2 * Long.BYTES);
  private final FileChannel channel;

  LogEndMarker(Path directory) throws IOException {
    channel = FileChannel.open(directory.resolve(FILE_NAME), CREATE, READ, WRITE);
  }

  /** Returns 0 if the file is new, torn or damaged. */
  long readPosition() throws IOException {
    boolean isIntact =
        channel.read(buffer.clear(), 0) == buffer.capacity()
            && buffer.getLong(0) == ~buffer.getLong(Long.BYTES);
    return isIntact ? buffer.getLong(0) : 0;
  }

  /** Blocks until {@code position} is durable. */
  void writePosition(long position) throws IOException {
    buffer.clear().putLong(position).putLong(~position).flip();
    while (buffer.hasRemaining()) {
      channel.write(buffer, buffer.position());
    }
    channel.force(false);
  }

  void close() throws IOException {
    channel.close();
  }
}
