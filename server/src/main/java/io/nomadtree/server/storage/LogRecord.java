package io.nomadtree.server.storage;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One commit of a {@link SegmentedLog}, as it is on disk.
 *
 * <pre>
 * record    = checksum:int32 length:int32 firstPosition:int64 operation...
 * operation = keyLength:int32 valueLength:int32 key value      (valueLength is -1 in a delete)
 * </pre>
 */
final class LogRecord {
  static final int HEADER_BYTES = 16;
  static final int OPERATION_HEADER_BYTES = 8;
  private static final int LENGTH_OFFSET = 4;
  private static final int FIRST_POSITION_OFFSET = 8;
  private static final int DELETE = -1;

  /** A put or a delete. {@code value} is a range of the record, or null in a delete. */
  @SuppressWarnings("ArrayRecordComponent")
  record Operation(byte[] key, @Nullable ByteBuffer value) {}

  private final ByteBuffer content;

  /** The record is all of {@code content}. */
  LogRecord(ByteBuffer content) {
    this.content = content;
  }

  /**
   * Encodes {@code batch} into {@code buffer}, or into a new array if it does not fit.
   *
   * @param firstPosition the start of the oldest segment that recovery needs
   */
  static LogRecord encode(WriteBatch batch, long firstPosition, ByteBuffer buffer) {
    int length = Math.toIntExact(HEADER_BYTES + computeOperationBytes(batch));
    ByteBuffer output = length <= buffer.capacity() ? buffer.clear() : ByteBuffer.allocate(length);
    output.putInt(0).putInt(length).putLong(firstPosition);
    for (int i = 0; i < batch.size(); i++) {
      byte[] key = batch.getKey(i);
      ByteString value = batch.getValue(i);
      output.putInt(key.length).putInt(value == null ? DELETE : value.size()).put(key);
      if (value != null) {
        value.copyTo(output);
      }
    }
    return new LogRecord(output.flip());
  }

  static long computeOperationBytes(WriteBatch batch) {
    long byteCount = 0;
    for (int i = 0; i < batch.size(); i++) {
      ByteString value = batch.getValue(i);
      byteCount += OPERATION_HEADER_BYTES + batch.getKey(i).length;
      byteCount += value == null ? 0 : value.size();
    }
    return byteCount;
  }

  /** Returns the length of the record that begins with {@code header}. It can be garbage. */
  static int parseLength(byte[] header) {
    return ByteBuffer.wrap(header).getInt(LENGTH_OFFSET);
  }

  /**
   * Returns the record at {@code offset} of {@code bytes} if its header is plausible, or null. The
   * checksum is not verified.
   */
  static @Nullable LogRecord findRecord(
      ByteBuffer bytes, int offset, LongPredicate isSegmentStart) {
    int remainingBytes = bytes.limit() - offset;
    if (remainingBytes < HEADER_BYTES) {
      return null;
    }
    int length = bytes.getInt(offset + LENGTH_OFFSET);
    return length >= HEADER_BYTES
            && length <= remainingBytes
            && isSegmentStart.test(bytes.getLong(offset + FIRST_POSITION_OFFSET))
        ? new LogRecord(bytes.slice(offset, length))
        : null;
  }

  int getLength() {
    return content.limit();
  }

  /** Returns a view with its own position and limit. */
  ByteBuffer getContent() {
    return content.duplicate();
  }

  long getFirstPosition() {
    return content.getLong(FIRST_POSITION_OFFSET);
  }

  int getChecksum() {
    return content.getInt(0);
  }

  void setChecksum(int checksum) {
    content.putInt(0, checksum);
  }

  /**
   * Covers the record's position and its predecessor too, so that the earlier content of a recycled
   * file is never valid.
   */
  int computeChecksum(long position, int previousChecksum) {
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(12).putLong(position).putInt(previousChecksum).flip());
    checksum.update(getContent().position(LENGTH_OFFSET));
    return (int) checksum.getValue();
  }

  void forEachOperation(Consumer<Operation> action) {
    int offset = HEADER_BYTES;
    while (offset < getLength()) {
      int keyOffset = offset + OPERATION_HEADER_BYTES;
      int valueOffset = keyOffset + content.getInt(offset);
      int valueLength = content.getInt(offset + Integer.BYTES);
      byte[] key = new byte[valueOffset - keyOffset];
      content.get(keyOffset, key);
      action.accept(
          new Operation(
              key,
              valueLength == DELETE
                  ? null
                  : getContent().position(valueOffset).limit(valueOffset + valueLength)));
      offset = valueOffset + Math.max(valueLength, 0);
    }
  }
}
