package io.nomadtree.server.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.Unpooled;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.internal.buffer.BufferInternal;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Writes the body of a reply with backpressure. Small parts are merged into one write. A large part
 * stays on the heap, where devices can share it, and reaches the socket buffers in slices.
 *
 * <p>Any thread can write, one call after the other's future. The futures fail with {@code
 * UNAVAILABLE} once the connection is closed, and can complete on the event loop.
 */
final class ReplyWriter {
  private static final int SLICE_BYTES = 32 << 10;

  /**
   * Vert.x reports a full queue only after 16 writes, and each slice keeps its whole chunk on the
   * heap (journal/bugs/stalled-downloads-exceed-budget.md).
   */
  private static final int MAX_UNFINISHED_WRITE_COUNT = 2;

  private final HttpServerResponse response;
  private final Executor eventLoop;
  private final StallTimer stallTimer;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();

  private ByteString pending = ByteString.EMPTY;
  private boolean hasLastPart;
  private boolean isDrainScheduled;
  private @Nullable CompletableFuture<Void> blockedWrite;

  // Only the event loop uses these.
  private int unfinishedWriteCount;
  private boolean isWaitingForSocket;

  /** Must be called on the event loop. */
  ReplyWriter(HttpServerResponse response, Executor eventLoop, StallTimer stallTimer) {
    this.response = response;
    this.eventLoop = eventLoop;
    this.stallTimer = stallTimer;
    response.closeHandler(_ -> handleClose());
  }

  /** Completes when the reply has ended, and fails if the connection closes first. */
  CompletableFuture<Void> getCompletion() {
    return completion;
  }

  boolean isClosed() {
    return completion.isCompletedExceptionally();
  }

  /** Completes when less than one slice is pending. */
  CompletableFuture<Void> writePart(ByteString part) {
    return writePart(part, /* mayWait= */ false);
  }

  /** If {@code mayWait}, less than a slice is sent only with a later part, in one system call. */
  synchronized CompletableFuture<Void> writePart(ByteString part, boolean mayWait) {
    if (isClosed()) {
      return completion;
    }
    pending = pending.concat(part);
    if (!mayWait || pending.size() >= SLICE_BYTES) {
      scheduleDrain();
    }
    if (pending.size() < SLICE_BYTES) {
      return CompletableFuture.completedFuture(null);
    }
    blockedWrite = new CompletableFuture<>();
    return blockedWrite;
  }

  /** Ends the reply, and completes when the socket has taken all of it. */
  synchronized CompletableFuture<Void> writeLastPart(ByteString part) {
    hasLastPart = true;
    pending = pending.concat(part);
    scheduleDrain();
    return completion;
  }

  private void scheduleDrain() {
    if (!isDrainScheduled) {
      isDrainScheduled = true;
      eventLoop.execute(this::drainPending);
    }
  }

  private void drainPending() {
    stallTimer.stop();
    while (!completion.isDone() && !response.ended()) {
      if (response.closed()) {
        handleClose();
      } else if (unfinishedWriteCount >= MAX_UNFINISHED_WRITE_COUNT) {
        stallTimer.start();
        isWaitingForSocket = true;
        return;
      } else if (!writeSlice()) {
        return;
      }
    }
  }

  /** Returns false if nothing is pending. */
  private boolean writeSlice() {
    ByteString slice;
    boolean isLastSlice;
    CompletableFuture<Void> unblockedWrite = null;
    synchronized (this) {
      if (pending.isEmpty() && !hasLastPart) {
        isDrainScheduled = false;
        return false;
      }
      if (!response.headWritten()) {
        selectFraming();
      }
      slice = pending.substring(0, Math.min(pending.size(), SLICE_BYTES));
      pending = pending.substring(slice.size());
      isLastSlice = hasLastPart && pending.isEmpty();
      if (pending.size() < SLICE_BYTES && blockedWrite != null) {
        // The writer now releases the part's memory, which a substring would keep.
        pending = UnsafeByteOperations.unsafeWrap(pending.toByteArray());
        unblockedWrite = blockedWrite;
        blockedWrite = null;
      }
    }
    if (isLastSlice) {
      endResponse(wrapBytes(slice));
    } else {
      unfinishedWriteCount++;
      var _ = response.write(wrapBytes(slice)).onComplete(_ -> finishWrite());
    }
    if (unblockedWrite != null) {
      unblockedWrite.complete(null);
    }
    return true;
  }

  /**
   * A whole reply states its length, so that a client notices a cut also over HTTP/1.0, which has
   * no chunks. A streamed reply marks its own end, with a last frame or a closing bracket.
   */
  private void selectFraming() {
    if (hasLastPart) {
      response.putHeader(HttpHeaders.CONTENT_LENGTH, Integer.toString(pending.size()));
    } else {
      response.setChunked(true);
    }
  }

  private void finishWrite() {
    unfinishedWriteCount--;
    stallTimer.recordProgress();
    if (isWaitingForSocket) {
      isWaitingForSocket = false;
      eventLoop.execute(this::drainPending);
    }
  }

  private void endResponse(Buffer lastSlice) {
    stallTimer.start();
    var _ =
        response
            .end(lastSlice)
            .onComplete(
                _ -> {
                  stallTimer.stop();
                  completion.complete(null);
                });
  }

  private void handleClose() {
    stallTimer.stop();
    NomadtreeException failure =
        new NomadtreeException(ErrorCode.UNAVAILABLE, "the client's connection is closed");
    completion.completeExceptionally(failure);
    CompletableFuture<Void> failedWrite;
    synchronized (this) {
      failedWrite = blockedWrite;
      blockedWrite = null;
    }
    if (failedWrite != null) {
      failedWrite.completeExceptionally(failure);
    }
  }

  private static Buffer wrapBytes(ByteString bytes) {
    return BufferInternal.buffer(
        Unpooled.wrappedBuffer(bytes.asReadOnlyByteBufferList().toArray(new ByteBuffer[0])));
  }
}
