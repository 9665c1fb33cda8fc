package io.nomadtree.server.runtime;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * Stops the work of a request whose reply nobody awaits. A request that has begun to write is not
 * stopped, so that it leaves no half of a change. Thread-safe.
 */
public final class Cancellation {
  private volatile @Nullable String reason;
  private boolean isWriting;

  public synchronized void cancelRequest(String newReason) {
    if (!isWriting) {
      reason = newReason;
    }
  }

  /** Throws {@code UNAVAILABLE} if the request is cancelled. */
  public void checkNotCancelled() {
    String message = reason;
    if (message != null) {
      throw new NomadtreeException(ErrorCode.UNAVAILABLE, message);
    }
  }

  /** As {@link #checkNotCancelled}. Once it has returned, the request cannot be cancelled. */
  public synchronized void beginWrite() {
    checkNotCancelled();
    isWriting = true;
  }
}
