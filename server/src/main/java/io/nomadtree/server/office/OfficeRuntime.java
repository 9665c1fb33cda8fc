package io.nomadtree.server.office;

import java.security.SecureRandom;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * The back office's only source of threads, randomness and time, so that it also runs in the
 * deterministic simulation.
 *
 * @param executor runs each task on a thread that may block, off the pools of the sync path
 * @param random also generates secrets
 * @param maxThreadCount how many threads one request may keep busy now
 */
public record OfficeRuntime(
    Executor executor, Random random, LongSupplier nanoClock, IntSupplier maxThreadCount) {
  static final OfficeRuntime SYSTEM = createSystem(() -> false);

  /** A request gets half of the cores, but only one while syncs are waiting for a core. */
  public static OfficeRuntime createSystem(BooleanSupplier hasSyncBacklog) {
    int halfCoreCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);
    return new OfficeRuntime(
        Thread::startVirtualThread,
        new SecureRandom(),
        System::nanoTime,
        () -> hasSyncBacklog.getAsBoolean() ? 1 : halfCoreCount);
  }

  /**
   * Returns the time after which a page ends early. The tests raise it for their nodes, which can
   * stall for seconds.
   */
  static long getPageTimeoutNanos(long defaultMillis) {
    return TimeUnit.MILLISECONDS.toNanos(
        Long.getLong("nomadtree.pageTimeoutMillis", defaultMillis));
  }
}
