package io.nomadtree.server.api;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;

/** Rejects a request because of the queue of syncs, with its time to return. */
final class QueueFullException extends NomadtreeException {
  private static final long serialVersionUID = 1L;

  private final int retryAfterSeconds;

  QueueFullException(int queuedCount, int retryAfterSeconds) {
    this("the node's queue is full with " + queuedCount + " syncs", retryAfterSeconds);
  }

  QueueFullException(String reason, int retryAfterSeconds) {
    super(ErrorCode.OVERLOADED, reason + "; retry after " + retryAfterSeconds + " s");
    this.retryAfterSeconds = retryAfterSeconds;
  }

  int getRetryAfterSeconds() {
    return retryAfterSeconds;
  }
}
