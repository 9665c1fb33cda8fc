package io.nomadtree.server.cluster;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;

/** Waits for a condition in another process. */
final class Polling {
  private static final Duration INTERVAL = Duration.ofMillis(25);

  interface Condition {
    boolean isMet() throws IOException;
  }

  private Polling() {}

  /** Returns whether {@code condition} was met within {@code timeout}. */
  static boolean waitUntil(Condition condition, Duration timeout) throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.isMet()) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        return false;
      }
      sleepOneInterval();
    }
    return true;
  }

  static void sleepOneInterval() throws InterruptedIOException {
    sleep(INTERVAL);
  }

  static void sleep(Duration duration) throws InterruptedIOException {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for the cluster");
    }
  }
}
