package io.nomadtree.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.nomadtree.server.json.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;

/**
 * Serializes a JSON reply in parts, and blocks while the client does not read, so the text of a
 * reply is never in memory as a whole. For one virtual thread.
 */
final class JsonReplyStream extends OutputStream implements Json.SharingOutput {
  private static final int PART_BYTES = 256 << 10;

  private final ReplyWriter writer;
  private final ByteString.Output part = ByteString.newOutput();
  private boolean isStarted;

  JsonReplyStream(ReplyWriter writer) {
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
    return writer.writeLastPart(part.toByteString());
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
    writer.writePart(part.toByteString().concat(suffix)).join();
    part.reset();
  }
}
