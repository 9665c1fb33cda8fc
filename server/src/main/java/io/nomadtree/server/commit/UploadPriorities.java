package io.nomadtree.server.commit;

import io.nomadtree.core.Timestamps;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The priority of an upload for locks is the timestamp of its arrival, and the lowest goes first.
 * An upload that has timed out on a lock passes its priority on to its resend. Thread-safe.
 */
final class UploadPriorities {
  private static final long MAX_AGE = Timestamps.fromDurationMillis(600_000);

  private final Map<Long, Long> prioritiesByHomeKey = new ConcurrentHashMap<>();

  long getPriority(long homeKey, long arrivalTimestamp) {
    return prioritiesByHomeKey.getOrDefault(homeKey, arrivalTimestamp);
  }

  void recordLockTimeout(long homeKey, long arrivalTimestamp) {
    prioritiesByHomeKey.values().removeIf(priority -> priority < arrivalTimestamp - MAX_AGE);
    prioritiesByHomeKey.putIfAbsent(homeKey, arrivalTimestamp);
  }

  void recordCommit(long homeKey) {
    prioritiesByHomeKey.remove(homeKey);
  }
}
