package io.nomadtree.client.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * SQLite has no checksums, so each stored value is a marker, a CRC-32 and the content. Formats 1
 * and 2 stored the content alone, which never begins like the marker.
 */
final class Checksums {
  /** The key of a value whose content identifies its row. */
  static final long NO_KEY = 0;

  private static final byte[] MARKER = {-1, -2, -3, -4};
  private static final int HEADER_BYTES = MARKER.length + Integer.BYTES;

  private Checksums() {}

  /** Returns the stored form of {@code content}. It is valid only in the row {@code key}. */
  static byte[] encodeValue(long key, byte[] content) {
    return ByteBuffer.allocate(HEADER_BYTES + content.length)
        .put(MARKER)
        .putInt(computeChecksum(key, content))
        .put(content)
        .array();
  }

  /** Returns the content of {@code value}, or throws if it is damaged. */
  static byte[] decodeValue(long key, byte @Nullable [] value) throws IOException {
    if (value == null || value.length == 0) {
      throw new IOException("a stored value is empty");
    }
    if (!hasChecksum(value)) {
      return value;
    }
    byte[] content = Arrays.copyOfRange(value, HEADER_BYTES, value.length);
    if (ByteBuffer.wrap(value).getInt(MARKER.length) != computeChecksum(key, content)) {
      throw new IOException("a stored value does not match its checksum");
    }
    return content;
  }

  /** One byte of the marker may be damaged. */
  static boolean hasChecksum(byte[] value) {
    int matchCount = 0;
    for (int index = 0; index < MARKER.length && value.length >= HEADER_BYTES; index++) {
      matchCount += value[index] == MARKER[index] ? 1 : 0;
    }
    return matchCount >= MARKER.length - 1;
  }

  private static int computeChecksum(long key, byte[] content) {
    CRC32 checksum = new CRC32();
    checksum.update(content, 0, content.length);
    return (int) checksum.getValue() ^ Long.hashCode(key);
  }
}
