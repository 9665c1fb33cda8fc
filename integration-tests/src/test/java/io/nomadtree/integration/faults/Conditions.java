package io.nomadtree.integration.faults;

import java.time.Duration;
import java.util.concurrent.Callable;

/** Waits for conditions in other threads and processes. */
public final class Conditions {
  /** Ends a test that hangs. No test expects to come near it, on any machine. */
  static final Duration TIMEOUT = Duration.ofMinutes(3);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private Conditions() {}

  public static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.call()) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new AssertionError("expected within " + TIMEOUT + ": " + description);
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
