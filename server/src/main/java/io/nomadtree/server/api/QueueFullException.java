package io.nomadtree.server.api;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;

/** Rejects a sync for which the queue has no room, with its time to return. */
final class QueueFullException extends NomadtreeException {
  private static final long serialVersionUID = 1L;

  private final int retryAfterSeconds;

  QueueFullException(int queuedCount, int retryAfterSeconds) {
    super(
        ErrorCode.OVERLOADED,
        "the node's queue is full with %d syncs; retry after %d s"
            .formatted(queuedCount, retryAfterSeconds));
    this.retryAfterSeconds = retryAfterSeconds;
  }

  int getRetryAfterSeconds() {
    return retryAfterSeconds;
  }
}
