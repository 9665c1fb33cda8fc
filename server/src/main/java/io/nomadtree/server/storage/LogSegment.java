package io.nomadtree.server.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.nomadtree.server.runtime.StageEvent;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One file of a {@link SegmentedLog}: consecutive records, possibly followed by the content from
 * before the file was recycled. A position counts the bytes of all records since the log began. One
 * thread appends; any thread can call {@link #read}.
 */
final class LogSegment {
  /** The JDK keeps a direct buffer as large as a thread's largest read or write. */
  private static final int MAX_TRANSFER_BYTES = 1 << 20;

  private final FileChannel channel;
  private final long startPosition;
  private long endPosition;
  private int lastChecksum;

  /** Of the values that no later record replaces or deletes. The log maintains it. */
  long liveBytes;

  /** The length of the file before the first append. */
  private long initialBytes;

  /** Opens or creates {@code file}. The segment has no records until they are read or appended. */
  LogSegment(Path file, long startPosition) throws IOException {
    channel = FileChannel.open(file, CREATE, READ, WRITE);
    this.startPosition = startPosition;
    endPosition = startPosition;
    initialBytes = channel.size();
  }

  long getStartPosition() {
    return startPosition;
  }

  long getEndPosition() {
    return endPosition;
  }

  /** Returns whether the next append makes the file longer. */
  boolean isAtEndOfFile() {
    return endPosition - startPosition >= initialBytes;
  }

  /** Returns the record at the end position and moves past it, or null if none is intact there. */
  @Nullable LogRecord recoverNextRecord() throws IOException {
    long remainingBytes = channel.size() - (endPosition - startPosition);
    if (remainingBytes < LogRecord.HEADER_BYTES) {
      return null;
    }
    int length = LogRecord.parseLength(read(endPosition, LogRecord.HEADER_BYTES));
    if (length < LogRecord.HEADER_BYTES || length > remainingBytes) {
      return null;
    }
    LogRecord record = new LogRecord(ByteBuffer.wrap(read(endPosition, length)));
    if (record.getChecksum() != record.computeChecksum(endPosition, lastChecksum)) {
      return null;
    }
    advancePast(record);
    return record;
  }

  /**
   * Returns whether an intact record follows the damaged one at the end position. It proves that
   * the damage is no torn write, because a record is appended only after the previous is durable.
   */
  boolean hasRecordAfterDamage(LongPredicate isSegmentStart) throws IOException {
    ByteBuffer tail =
        ByteBuffer.wrap(
            read(endPosition, Math.toIntExact(channel.size() - (endPosition - startPosition))));
    for (int offset = 0; offset < tail.limit(); offset++) {
      LogRecord previous = LogRecord.findRecord(tail, offset, isSegmentStart);
      if (previous != null) {
        int nextOffset = offset + previous.getLength();
        LogRecord next = LogRecord.findRecord(tail, nextOffset, isSegmentStart);
        if (next != null
            && next.getChecksum()
                == next.computeChecksum(endPosition + nextOffset, previous.getChecksum())) {
          return true;
        }
      }
    }
    return false;
  }

  /** Removes all that follows the end position, and makes the rest durable. */
  void truncateTail() throws IOException {
    initialBytes = endPosition - startPosition;
    channel.truncate(initialBytes).force(true);
  }

  /** Blocks until {@code record} is durable. */
  void append(LogRecord record) throws IOException {
    record.setChecksum(record.computeChecksum(endPosition, lastChecksum));
    for (int offset = 0; offset < record.getLength(); ) {
      offset +=
          channel.write(slice(record.getContent(), offset), endPosition - startPosition + offset);
    }
    StageEvent fsync = StageEvent.start("fsync", 0);
    channel.force(false);
    fsync.finish();
    advancePast(record);
  }

  byte[] read(long position, int length) throws IOException {
    byte[] bytes = new byte[length];
    for (int offset = 0; offset < length; ) {
      int byteCount =
          channel.read(slice(ByteBuffer.wrap(bytes), offset), position - startPosition + offset);
      if (byteCount < 0) {
        throw new EOFException("The segment ends before position=" + (position + length));
      }
      offset += byteCount;
    }
    return bytes;
  }

  void close() throws IOException {
    channel.close();
  }

  private void advancePast(LogRecord record) {
    endPosition += record.getLength();
    lastChecksum = record.getChecksum();
  }

  private static ByteBuffer slice(ByteBuffer bytes, int offset) {
    return bytes.slice(offset, Math.min(bytes.limit() - offset, MAX_TRANSFER_BYTES));
  }
}
