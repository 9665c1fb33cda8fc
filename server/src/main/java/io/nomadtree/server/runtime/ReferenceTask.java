package io.nomadtree.server.runtime;

/**
 * The same work on every node, whose time compares their machines. It is one loop of arithmetic and
 * dependent memory accesses, so its time depends neither on special instructions nor on which other
 * code the JVM has compiled. For one thread at a time.
 */
final class ReferenceTask implements Runnable {
  private static final int SLOT_BITS = 15;
  private static final int STEP_COUNT = 30_000;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final long[] slots = new long[1 << SLOT_BITS];
  private long state = 1;

  @Override
  public void run() {
    long value = state;
    for (int step = 0; step < STEP_COUNT; step++) {
      int index = (int) (value >>> (Long.SIZE - SLOT_BITS));
      value = (value + slots[index] + step) * MULTIPLIER;
      slots[index] = value;
    }
    state = value;
  }
}
