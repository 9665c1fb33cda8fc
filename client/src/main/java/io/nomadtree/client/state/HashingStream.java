package io.nomadtree.client.state;

import io.nomadtree.core.Attachment;
import io.nomadtree.core.Hashes;
import io.nomadtree.core.NodeId;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.security.MessageDigest;

/**
 * Hashes and counts the content of a new attachment while a store reads it. Its failures are
 * unchecked, so that the store does not take them for its own.
 */
final class HashingStream extends InputStream {
  private final InputStream source;
  private final MessageDigest digest = Hashes.createSha256();
  private long byteCount;

  HashingStream(InputStream source) {
    this.source = source;
  }

  /** Call it once, at the end of the content. */
  Attachment createAttachment(NodeId node, String field) {
    return new Attachment(Attachment.formatDigest(digest), (int) byteCount, node, field);
  }

  @Override
  public int read() {
    byte[] buffer = new byte[1];
    return read(buffer, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(buffer[0]);
  }

  @Override
  public int read(byte[] buffer, int offset, int length) {
    int count;
    try {
      count = source.read(buffer, offset, length);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the attachment's content: " + e, e);
    }
    if (count > 0) {
      byteCount += count;
      Attachment.checkSize(byteCount);
      digest.update(buffer, offset, count);
    }
    return count;
  }
}
