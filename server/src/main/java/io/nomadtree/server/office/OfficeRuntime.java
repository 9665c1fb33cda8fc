package io.nomadtree.server.office;

import java.security.SecureRandom;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * The back office's only source of threads, randomness and time, so that it also runs in the
 * deterministic simulation.
 *
 * @param executor runs each task on a thread that may block, off the pools of the sync path
 * @param random also generates secrets
 */
public record OfficeRuntime(Executor executor, Random random, LongSupplier nanoClock) {
  public static final OfficeRuntime SYSTEM =
      new OfficeRuntime(Thread::startVirtualThread, new SecureRandom(), System::nanoTime);
}
