package io.nomadtree.server.office;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.office.EventWriter.Event;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The text of the events of one slice of a page. The event that fills it is written only with the
 * reply, because its text can have gigabytes. Not thread-safe.
 */
final class EventBuffer extends OutputStream {
  private static final int MAX_PAGE_BYTES = 32 << 20;

  /** The generator needs an open array to separate the events. */
  private static final int FIRST_EVENT_OFFSET = "[".length();

  private final ClusterAccess cluster;
  private final EventWriter.Completer completer;
  private final long encodedBytes;
  private final int maxBytes;
  private final List<ByteString> pieces = new ArrayList<>();
  private final JsonGenerator json;
  private final EventWriter writer;
  private int eventCount;
  private int flushedBytes;
  private int reservedBytes;

  /** The end of the last whole event in the text. */
  private int completeBytes = FIRST_EVENT_OFFSET;

  private @Nullable Event lastEvent;

  /** {@code encodedBytes} is the size of the slice's transactions. */
  EventBuffer(
      ClusterAccess cluster, EventWriter.Completer completer, long encodedBytes, int sliceCount) {
    this.cluster = cluster;
    this.completer = completer;
    this.encodedBytes = encodedBytes;
    maxBytes = MAX_PAGE_BYTES / sliceCount;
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
      if (flushedBytes <= maxBytes) {
        throw new UncheckedIOException(e);
      }
      lastEvent = event;
    }
    if (flushedBytes > reservedBytes) {
      reservedBytes = flushedBytes;
      cluster.reserveReplyMemory(encodedBytes, flushedBytes / Character.BYTES);
    }
  }

  /** Ends the slice, and returns its {@link EventPage#texts}. */
  List<Json.TextWriter> finishTexts() {
    try {
      if (lastEvent == null) {
        json.flush();
      }
    } catch (IOException _) {
      // The text has passed the limit, but it is complete.
    }
    List<Json.TextWriter> texts = new ArrayList<>();
    if (completeBytes > FIRST_EVENT_OFFSET) {
      ByteString text = ByteString.copyFrom(pieces).substring(FIRST_EVENT_OFFSET, completeBytes);
      texts.add(output -> Json.writeText(text, output));
    }
    Event last = lastEvent;
    if (last != null) {
      texts.add(output -> writeEvent(last, output));
    }
    return texts;
  }

  private void writeEvent(Event event, OutputStream output) throws IOException {
    JsonGenerator generator = Json.createGenerator(output);
    new EventWriter(cluster, completer, generator).writeEvent(event);
    generator.close();
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  /** Keeps the bytes also if it throws, because they can include the end of earlier events. */
  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    pieces.add(ByteString.copyFrom(bytes, offset, length));
    flushedBytes += length;
    if (flushedBytes > maxBytes) {
      throw new IOException("the events exceed " + maxBytes + " bytes");
    }
  }
}
