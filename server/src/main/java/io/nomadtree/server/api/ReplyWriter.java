package io.nomadtree.server.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes the body of a reply with backpressure. Small parts are merged, so a usual sync's reply is
 * one system call. A large part stays on the heap, where devices can share it, and reaches the
 * socket buffers in slices.
 *
 * <p>Any thread can write, one call after the other's future. Only the last part need not wait. The
 * futures fail with {@code UNAVAILABLE} once the connection is closed, and can complete on the
 * event loop.
 */
final class ReplyWriter {
  private static final int SLICE_BYTES = 32 << 10;

  /** Bounds the direct memory of a stalled reader. */
  private static final int MAX_UNFINISHED_WRITE_COUNT = 2;

  private static final int MAX_PENDING_BYTES = MAX_UNFINISHED_WRITE_COUNT * SLICE_BYTES;

  private final HttpCall call;
  private ByteString pending = ByteString.EMPTY;
  private boolean hasLastPart;
  private boolean isDrainScheduled;
  private @Nullable CompletableFuture<Void> blockedWrite;

  // Only the event loop uses these.
  private int unfinishedWriteCount;
  private boolean isWaitingForSocket;
  private boolean isEnded;

  ReplyWriter(HttpCall call) {
    this.call = call;
    var _ = call.getCompletion().exceptionally(this::failBlockedWrite);
  }

  /** Completes when the reply has ended, and fails if the connection closes first. */
  CompletableFuture<Void> getCompletion() {
    return call.getCompletion();
  }

  boolean isClosed() {
    return getCompletion().isCompletedExceptionally();
  }

  /** Completes when less than two slices are pending. */
  CompletableFuture<Void> writePart(ByteString part) {
    return writePart(part, /* mayWait= */ false);
  }

  /** If {@code mayWait}, less than two slices are sent only with a later part. */
  synchronized CompletableFuture<Void> writePart(ByteString part, boolean mayWait) {
    if (isClosed()) {
      return getCompletion();
    }
    pending = pending.concat(part);
    if (!mayWait || pending.size() >= MAX_PENDING_BYTES) {
      scheduleDrain();
    }
    if (pending.size() < MAX_PENDING_BYTES) {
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
    return getCompletion();
  }

  private void scheduleDrain() {
    if (!isDrainScheduled) {
      isDrainScheduled = true;
      call.getEventLoop().execute(this::drainPending);
    }
  }

  private void drainPending() {
    boolean hasPending = true;
    while (hasPending && !isEnded && !isClosed()) {
      if (unfinishedWriteCount >= MAX_UNFINISHED_WRITE_COUNT) {
        isWaitingForSocket = true;
        call.getConnection().setWaitingForClient(true);
        break;
      }
      hasPending = writeSlice();
    }
    if (!isEnded) {
      call.flush();
    }
  }

  /** Returns false if nothing is pending. */
  private boolean writeSlice() {
    ByteString slice;
    CompletableFuture<Void> unblockedWrite = null;
    synchronized (this) {
      if (pending.isEmpty() && !hasLastPart) {
        isDrainScheduled = false;
        return false;
      }
      if (!call.isResponseStarted()) {
        // A whole reply states its length, so that a client notices a cut also over HTTP/1.0. A
        // streamed reply marks its own end, with a last frame or a closing bracket.
        call.startResponse(hasLastPart ? pending.size() : -1);
      }
      slice = pending.substring(0, Math.min(pending.size(), SLICE_BYTES));
      pending = pending.substring(slice.size());
      isEnded = hasLastPart && pending.isEmpty();
      if (pending.size() < SLICE_BYTES && blockedWrite != null) {
        // The writer now releases the part's memory, which a substring would keep.
        pending = UnsafeByteOperations.unsafeWrap(pending.toByteArray());
        unblockedWrite = blockedWrite;
        blockedWrite = null;
      }
    }
    if (isEnded) {
      call.endResponse(slice);
    } else {
      unfinishedWriteCount++;
      var _ = call.writeContent(slice).addListener(write -> finishWrite(write.isSuccess()));
    }
    if (unblockedWrite != null) {
      unblockedWrite.complete(null);
    }
    return true;
  }

  private void finishWrite(boolean isWritten) {
    unfinishedWriteCount--;
    call.getConnection().recordProgress();
    if (!isWritten) {
      call.getConnection().abortConnection();
    } else if (isWaitingForSocket) {
      isWaitingForSocket = false;
      call.getConnection().setWaitingForClient(false);
      call.getEventLoop().execute(this::drainPending);
    }
  }

  private @Nullable Void failBlockedWrite(Throwable failure) {
    CompletableFuture<Void> failedWrite;
    synchronized (this) {
      failedWrite = blockedWrite;
      blockedWrite = null;
    }
    if (failedWrite != null) {
      failedWrite.completeExceptionally(failure);
    }
    return null;
  }
}
