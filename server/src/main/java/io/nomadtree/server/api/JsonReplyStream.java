package io.nomadtree.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.nomadtree.server.json.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;

/**
 * Serializes a JSON reply in parts. It runs ahead of a slow client as far as the ticket allows, and
 * then blocks. A reply's objects are usually far larger than its text, and are garbage once that is
 * complete. For one virtual thread.
 */
final class JsonReplyStream extends OutputStream implements Json.SharingOutput {
  private static final int PART_BYTES = 256 << 10;

  private final ReplyWriter writer;
  private final ByteString.Output part = ByteString.newOutput();
  private final Admission.Ticket ticket;
  private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);
  private int lastWriteBytes;

  /** The text that waits for {@link #lastWrite}. */
  private ByteString backlog = ByteString.EMPTY;

  private boolean isStarted;

  JsonReplyStream(ReplyWriter writer, Admission.Ticket ticket) {
    this.ticket = ticket;
    this.writer = writer;
  }

  /** Completes when the socket has taken the whole reply. */
  CompletableFuture<Void> writeReply(JsonNode reply) {
    try {
      Json.write(reply, this);
      write('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    ByteString lastPart = backlog.concat(part.toByteString());
    ticket.shrinkReply((long) lastWriteBytes + lastPart.size());
    return writer.writeLastPart(lastPart);
  }

  /** Returns whether a part has been sent, after which the status cannot change. */
  boolean isStarted() {
    return isStarted;
  }

  @Override
  public void write(int value) {
    part.write(value);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    part.write(bytes, offset, length);
    if (part.size() >= PART_BYTES) {
      sendPart(ByteString.EMPTY);
    }
  }

  @Override
  public void writeShared(ByteString text) throws IOException {
    if (part.size() + text.size() >= PART_BYTES) {
      sendPart(text);
    } else {
      text.writeTo(part);
    }
  }

  private void sendPart(ByteString suffix) {
    isStarted = true;
    backlog = backlog.concat(part.toByteString()).concat(suffix);
    part.reset();
    if (lastWrite.isDone()) {
      writeBacklog();
    }
    while (lastWriteBytes > 0 && !ticket.setReplyBacklog((long) lastWriteBytes + backlog.size())) {
      writeBacklog();
    }
  }

  /** Waits for the previous write, and throws if the connection has closed. */
  private void writeBacklog() {
    lastWrite.join();
    lastWriteBytes = backlog.size();
    if (!backlog.isEmpty()) {
      lastWrite = writer.writePart(backlog);
      backlog = ByteString.EMPTY;
    }
  }
}
