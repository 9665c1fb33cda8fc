package io.nomadtree.server.api;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.nomadtree.core.Limits;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/**
 * Buffers the body of a request. Memory is reserved as bytes arrive, so a large Content-Length
 * alone takes nothing from other requests. It runs on the request's event loop.
 */
final class BodyReader {
  /** The buffer grows by doubling, and can be copied once at the end. */
  private static final int HEAP_BYTES_PER_BODY_BYTE = 2;

  private final LongConsumer memoryReserver;
  private final int maxSize;
  private byte[] buffer = {};
  private int size;

  private BodyReader(LongConsumer memoryReserver, int maxSize) {
    this.memoryReserver = memoryReserver;
    this.maxSize = maxSize;
  }

  /** Calls {@code memoryReserver}, which can throw, for each part of the body. */
  static CompletableFuture<byte[]> readBody(HttpCall call, LongConsumer memoryReserver) {
    BodyReader reader = new BodyReader(memoryReserver, getMaxSize(call));
    return call.readBody(reader::addPart).thenApply(_ -> reader.getBody());
  }

  /** Returns the size that the body can reach, or throws if that exceeds the limit. */
  static int getMaxSize(HttpCall call) {
    // The HTTP decoder has rejected a Content-Length that is not a number.
    String contentLength = call.getHeader(HttpHeaderNames.CONTENT_LENGTH);
    long maxSize = contentLength == null ? Limits.MAX_REQUEST_BYTES : Long.parseLong(contentLength);
    if (maxSize > Limits.MAX_REQUEST_BYTES) {
      throw RequestDecoder.createSizeError("Content-Length " + contentLength);
    }
    return (int) maxSize;
  }

  private void addPart(ByteBuf part) {
    int length = part.readableBytes();
    if (length > maxSize - size) {
      throw RequestDecoder.createSizeError("the body");
    }
    memoryReserver.accept((long) HEAP_BYTES_PER_BODY_BYTE * length);
    if (size + length > buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.min(HEAP_BYTES_PER_BODY_BYTE * (size + length), maxSize));
    }
    part.readBytes(buffer, size, length);
    size += length;
  }

  private byte[] getBody() {
    return size == buffer.length ? buffer : Arrays.copyOf(buffer, size);
  }
}
