package io.nomadtree.server.api;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * The admission limits of one node. A value of 0 selects the default.
 *
 * @param maxConcurrentSyncs syncs that upload or compute a page, and separately syncs that are
 *     downloading
 * @param maxQueuedSyncs syncs that wait for either
 * @param queueTimeoutMillis how long a sync waits at a time
 * @param maxRequestMemoryMegabytes the estimated heap for all requests in progress, up to their
 *     share of the heap
 * @param maxRequestsPerSecondPerSubject also the size of a burst; administrators are exempt
 * @param maxConcurrentRequestsPerSubject administrators are exempt
 * @param stallTimeoutMillis how long a TLS handshake can take, and a request or reply body can make
 *     no progress
 * @param maxConnections open HTTP connections. The default is at most three quarters of the
 *     process's file descriptors. {@link DescriptorBudget} allows fewer while storage needs more
 */
public record ApiLimits(
    int maxConcurrentSyncs,
    int maxQueuedSyncs,
    int queueTimeoutMillis,
    int maxRequestMemoryMegabytes,
    int maxRequestsPerSecondPerSubject,
    int maxConcurrentRequestsPerSubject,
    int stallTimeoutMillis,
    int maxConnections) {
  /** How long a waiting reply stays silent. Proxies commonly time out after 30 s or 60 s. */
  public static final int MAX_SILENCE_MILLIS = 20_000;

  private static final int DEFAULT_MAX_CONNECTIONS = 65_536;

  public ApiLimits {
    maxConcurrentSyncs = applyDefault("maxConcurrentSyncs", maxConcurrentSyncs, 2_048);
    maxQueuedSyncs = applyDefault("maxQueuedSyncs", maxQueuedSyncs, 16_384);
    queueTimeoutMillis = applyDefault("queueTimeoutMillis", queueTimeoutMillis, 300_000);
    maxRequestMemoryMegabytes =
        applyDefault("maxRequestMemoryMegabytes", maxRequestMemoryMegabytes, 512);
    maxRequestsPerSecondPerSubject =
        applyDefault("maxRequestsPerSecondPerSubject", maxRequestsPerSecondPerSubject, 1_000);
    maxConcurrentRequestsPerSubject =
        applyDefault("maxConcurrentRequestsPerSubject", maxConcurrentRequestsPerSubject, 64);
    stallTimeoutMillis = applyDefault("stallTimeoutMillis", stallTimeoutMillis, 60_000);
    maxConnections = applyDefault("maxConnections", maxConnections, computeDefaultMaxConnections());
  }

  public static ApiLimits createDefault() {
    return new ApiLimits(0, 0, 0, 0, 0, 0, 0, 0);
  }

  private static int computeDefaultMaxConnections() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        ? Math.clamp(unix.getMaxFileDescriptorCount() / 4 * 3, 1, DEFAULT_MAX_CONNECTIONS)
        : DEFAULT_MAX_CONNECTIONS;
  }

  private static int applyDefault(String name, int value, int defaultValue) {
    if (value < 0) {
      throw new IllegalArgumentException("limits." + name + "=" + value + " is negative");
    }
    return value == 0 ? defaultValue : value;
  }
}
