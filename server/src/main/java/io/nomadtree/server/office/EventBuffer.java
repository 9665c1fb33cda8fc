package io.nomadtree.server.office;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.server.json.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/**
 * Turns the events of one page into text, each while its objects are in the processor's cache. The
 * event that fills the page stays lazy, because its text can have gigabytes. Not thread-safe.
 */
final class EventBuffer extends OutputStream {
  private static final int MAX_PAGE_BYTES = 32 << 20;

  private final ClusterAccess cluster;
  private final long encodedBytes;
  private final ByteArrayOutputStream text = new ByteArrayOutputStream();
  private long byteCount;

  /** {@code encodedBytes} is the size of the page's transactions. */
  EventBuffer(ClusterAccess cluster, long encodedBytes) {
    this.cluster = cluster;
    this.encodedBytes = encodedBytes;
  }

  boolean isFull() {
    return byteCount > MAX_PAGE_BYTES;
  }

  /** Returns a value with the same JSON as {@code event}. */
  JsonNode encodeEvent(JsonNode event) {
    text.reset();
    try {
      Json.write(event, this);
    } catch (IOException e) {
      if (!isFull()) {
        throw new UncheckedIOException(e);
      }
      return event;
    }
    cluster.reserveReplyMemory(encodedBytes, byteCount / Character.BYTES);
    return Json.createRawValue(text.toByteArray());
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    byteCount += length;
    if (isFull()) {
      throw new IOException("the page exceeds " + MAX_PAGE_BYTES + " bytes");
    }
    text.write(bytes, offset, length);
  }
}
