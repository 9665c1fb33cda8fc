package io.nomadtree.server.cluster;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import java.io.IOException;

/** Repeats a request whose sequence has expired while its client still waits. */
final class SequencedRequests {
  private static final int MAX_ATTEMPT_COUNT = 20;

  /** Fetches a new sequence, and sends the request with it. */
  interface Attempt<T, E extends Exception> {
    T sendRequest() throws IOException, E;
  }

  private SequencedRequests() {}

  static <T, E extends Exception> T retryOnExpiry(Attempt<T, E> attempt) throws IOException, E {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return attempt.sendRequest();
      } catch (NomadtreeException e) {
        if (e.getCode() != ErrorCode.SEQUENCE_EXPIRED || attemptCount == MAX_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }
}
