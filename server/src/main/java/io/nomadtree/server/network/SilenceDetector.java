package io.nomadtree.server.network;

/**
 * Detects the silent failure of one connection. A side that has read a message answers within two
 * ticks, with a keep-alive if it has nothing else to send. Otherwise keep-alives are rare, because
 * the idle connections of a cluster grow with the square of its nodes. Time is counted in ticks, so
 * a pause of this process closes no connection. Any thread can record; one thread checks.
 */
final class SilenceDetector {
  static final long TICK_MILLIS = 1000;
  private static final int ANSWER_TICK_COUNT = 2;
  private static final int SILENCE_TIMEOUT_TICK_COUNT = 6;
  private static final int KEEP_ALIVE_TICK_COUNT = 10;

  /** An unused connection ends before its peer has rebooted, so that no reply is lost in it. */
  private static final int IDLE_TIMEOUT_TICK_COUNT = 14;

  private volatile long tickCount;
  private volatile long lastReadTick;
  private volatile long lastWriteTick;

  /** The tick of the first message that was written after the last read, or -1. */
  private volatile long unansweredWriteTick = -1;

  /** The tick of the first message that was read after the last write, or -1. */
  private volatile long unansweredReadTick = -1;

  void recordRead(boolean hasMessageBytes) {
    lastReadTick = tickCount;
    unansweredWriteTick = -1;
    if (hasMessageBytes && unansweredReadTick < 0) {
      unansweredReadTick = tickCount;
    }
  }

  /** Call it before the bytes are written. */
  void recordWrite(boolean hasMessageBytes) {
    lastWriteTick = tickCount;
    unansweredReadTick = -1;
    if (hasMessageBytes) {
      expectAnswer();
    }
  }

  void expectAnswer() {
    if (unansweredWriteTick < 0) {
      unansweredWriteTick = tickCount;
    }
  }

  /** Starts the next tick, and returns whether the connection has failed. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only one thread writes tickCount.
  boolean checkTimeout(boolean isAuthenticated) {
    tickCount++;
    return hasElapsed(isAuthenticated ? unansweredWriteTick : 0, SILENCE_TIMEOUT_TICK_COUNT)
        || hasElapsed(lastReadTick, IDLE_TIMEOUT_TICK_COUNT);
  }

  boolean isKeepAliveDue() {
    return hasElapsed(unansweredReadTick, ANSWER_TICK_COUNT)
        || hasElapsed(lastWriteTick, KEEP_ALIVE_TICK_COUNT);
  }

  private boolean hasElapsed(long startTick, int elapsedCount) {
    return startTick >= 0 && tickCount - startTick >= elapsedCount;
  }
}
