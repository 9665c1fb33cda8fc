package io.nomadtree.server.api;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Gives the HTTP connections those file descriptors that the rest of the process leaves. Storage
 * comes first: a device whose connection is closed retries, but a store that cannot open a file
 * halts the node.
 *
 * @param descriptorLimit the limit of the process
 * @param openDescriptorCounter counts all open descriptors, in time proportional to their number
 * @param maxConnections the configured limit
 */
record DescriptorBudget(
    long descriptorLimit, LongSupplier openDescriptorCounter, int maxConnections) {
  /** Lets an operator reach a node that has no descriptors to spare. */
  private static final int MIN_CONNECTION_LIMIT = 16;

  static DescriptorBudget createForProcess(int maxConnections) {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        ? new DescriptorBudget(
            unix.getMaxFileDescriptorCount(), () -> countOpenDescriptors(unix), maxConnections)
        : new DescriptorBudget(Long.MAX_VALUE, () -> 0, maxConnections);
  }

  /** Returns how many connections can be open now. It counts only if descriptors can be scarce. */
  int computeConnectionLimit(IntSupplier connectionCounter) {
    if (descriptorLimit >= 4L * maxConnections) {
      return maxConnections;
    }
    long otherCount = openDescriptorCounter.getAsLong() - connectionCounter.getAsInt();
    // An eighth is for the files that storage opens before the next count.
    long availableCount = descriptorLimit - descriptorLimit / 8 - otherCount;
    return Math.clamp(
        availableCount - AcceptQueue.computeCapacity(maxConnections),
        Math.min(MIN_CONNECTION_LIMIT, maxConnections),
        maxConnections);
  }

  private static long countOpenDescriptors(UnixOperatingSystemMXBean unix) {
    try {
      return unix.getOpenFileDescriptorCount();
    } catch (InternalError _) {
      // Counting needs a descriptor itself.
      return unix.getMaxFileDescriptorCount();
    }
  }
}
