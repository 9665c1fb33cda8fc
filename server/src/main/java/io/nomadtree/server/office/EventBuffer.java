package io.nomadtree.server.office;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.office.EventWriter.Event;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * The text of the array of one page's events. The event that fills the page is written only with
 * the reply, because its text can have gigabytes. Not thread-safe.
 */
final class EventBuffer extends OutputStream {
  private static final int MAX_PAGE_BYTES = 32 << 20;

  private final ClusterAccess cluster;
  private final EventWriter.Completer completer;
  private final long encodedBytes;
  private final ByteString.Output text = ByteString.newOutput();
  private final JsonGenerator json;
  private final EventWriter writer;
  private int eventCount;
  private int flushedBytes;
  private int reservedBytes;

  /** The end of the last whole event in the text. */
  private int completeBytes = "[".length();

  private @Nullable Event lastEvent;

  /** {@code encodedBytes} is the size of the page's transactions. */
  EventBuffer(ClusterAccess cluster, EventWriter.Completer completer, long encodedBytes) {
    this.cluster = cluster;
    this.completer = completer;
    this.encodedBytes = encodedBytes;
    try {
      json = Json.createGenerator(this);
      json.writeStartArray();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    writer = new EventWriter(cluster, completer, json);
  }

  boolean isFull() {
    return lastEvent != null;
  }

  int getEventCount() {
    return eventCount;
  }

  void addEvent(Event event) {
    eventCount++;
    try {
      writer.writeEvent(event);
      completeBytes = flushedBytes + json.getOutputBuffered();
    } catch (IOException e) {
      if (flushedBytes <= MAX_PAGE_BYTES) {
        throw new UncheckedIOException(e);
      }
      lastEvent = event;
    }
    if (flushedBytes > reservedBytes) {
      reservedBytes = flushedBytes;
      cluster.reserveReplyMemory(encodedBytes, flushedBytes / Character.BYTES);
    }
  }

  /** Ends the page, and returns a value for {@link Json#write}. */
  JsonNode finishArray() {
    try {
      if (lastEvent == null) {
        json.flush();
      }
    } catch (IOException _) {
      // The text has passed the limit, but it is complete.
    }
    ByteString complete = text.toByteString().substring(0, completeBytes);
    return Json.createRawValue(
        output -> {
          complete.writeTo(output);
          writeLastEvent(output);
          output.write(']');
        });
  }

  private void writeLastEvent(OutputStream output) throws IOException {
    if (lastEvent != null) {
      if (eventCount > 1) {
        output.write(',');
      }
      JsonGenerator lastJson = Json.createGenerator(output);
      new EventWriter(cluster, completer, lastJson).writeEvent(lastEvent);
      lastJson.close();
    }
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  /** Keeps the bytes also if it throws, because they can include the end of earlier events. */
  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    text.write(bytes, offset, length);
    flushedBytes += length;
    if (flushedBytes > MAX_PAGE_BYTES) {
      throw new IOException("the page exceeds " + MAX_PAGE_BYTES + " bytes");
    }
  }
}
