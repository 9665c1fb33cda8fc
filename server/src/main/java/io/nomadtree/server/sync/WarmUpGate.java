package io.nomadtree.server.sync;

import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.runtime.LruCache;
import java.util.function.BooleanSupplier;

/**
 * Sends devices to other nodes while this one warms up, because their syncs would be slow here and
 * would take the warm-up's cores. It refuses a subject only once, so a device that reaches no other
 * node is served at its retry. Thread-safe.
 */
final class WarmUpGate {
  private static final int MAX_SUBJECT_COUNT = 50_000;

  private final BooleanSupplier isClosed;
  private final LruCache<String, Boolean> refusedSubjects = new LruCache<>(MAX_SUBJECT_COUNT);

  WarmUpGate(BooleanSupplier isClosed) {
    this.isClosed = isClosed;
  }

  /** Throws {@code UNAVAILABLE} if {@code subject} should try another node first. */
  void checkSubject(String subject) {
    if (isClosed.getAsBoolean() && refusedSubjects.get(subject) == null) {
      refusedSubjects.put(subject, true, 1);
      throw Futures.createUnavailable(
          "the node is warming up; use another node, or repeat the sync");
    }
  }
}
