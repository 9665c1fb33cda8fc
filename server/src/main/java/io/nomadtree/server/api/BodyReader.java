package io.nomadtree.server.api;

import io.nomadtree.core.Limits;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/**
 * Buffers or discards the body of a paused request. Memory is reserved as bytes arrive, so a large
 * Content-Length alone takes nothing from other requests. It runs on the request's event loop.
 */
final class BodyReader {
  private static final long MAX_DISCARDED_BYTES = 2L * Limits.MAX_REQUEST_BYTES;

  /** The buffer grows by doubling, and is copied once at the end. */
  private static final int HEAP_BYTES_PER_BODY_BYTE = 2;

  private final HttpServerRequest request;
  private final StallTimer stallTimer;
  private boolean isStarted;

  BodyReader(Vertx vertx, HttpServerRequest request, ApiLimits limits) {
    this.request = request;
    stallTimer = new StallTimer(vertx, request, limits);
  }

  /** Calls {@code memoryReserver}, which can throw, for each part of the body. */
  CompletableFuture<byte[]> readBody(LongConsumer memoryReserver) {
    // The HTTP decoder has rejected a Content-Length that is not a number.
    String contentLength = request.getHeader(HttpHeaders.CONTENT_LENGTH);
    if (contentLength != null && Long.parseLong(contentLength) > Limits.MAX_REQUEST_BYTES) {
      throw RequestDecoder.createSizeError("Content-Length " + contentLength);
    }
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    Buffer body = Buffer.buffer();
    request.handler(
        part -> {
          if (result.isDone()) {
            return;
          }
          try {
            if (body.length() + part.length() > Limits.MAX_REQUEST_BYTES) {
              throw RequestDecoder.createSizeError("the body");
            }
            memoryReserver.accept((long) HEAP_BYTES_PER_BODY_BYTE * part.length());
            body.appendBuffer(part);
            stallTimer.recordProgress();
          } catch (NomadtreeException e) {
            result.completeExceptionally(e);
          }
        });
    request.endHandler(
        _ -> {
          // The handlers refer to the buffer, and a queued request must hold only the copy.
          request.handler(null).endHandler(null);
          result.complete(body.getBytes());
        });
    request.exceptionHandler(
        failure ->
            result.completeExceptionally(
                new NomadtreeException(ErrorCode.UNAVAILABLE, "the body was cut off", failure)));
    if (request.response().closed()) {
      throw new NomadtreeException(ErrorCode.UNAVAILABLE, "the connection is closed");
    }
    if (isContinueExpected()) {
      var _ = request.response().writeContinue();
    }
    isStarted = true;
    stallTimer.start();
    request.resume();
    return result.whenComplete((_, _) -> stallTimer.stop());
  }

  /**
   * Drops the rest of the body after an error. Closing instead would reset the connection while the
   * client still writes, and it would never read the error.
   */
  void discardBody() {
    if (request.isEnded()) {
      return;
    }
    if (!isStarted && isContinueExpected()) {
      request.response().putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
      request.response().bodyEndHandler(_ -> request.connection().close());
    }
    request.endHandler(null);
    request.handler(
        _ -> {
          if (request.bytesRead() > MAX_DISCARDED_BYTES) {
            var _ = request.connection().close();
          }
        });
    request.resume();
  }

  private boolean isContinueExpected() {
    return request.headers().contains(HttpHeaders.EXPECT, HttpHeaders.CONTINUE, true);
  }
}
