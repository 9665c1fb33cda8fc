package io.nomadtree.server.rpc;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Tells a node's caches when an epoch has begun, which can change history that was final. It does
 * so before the node uses any response of that epoch. Thread-safe.
 */
public final class EpochWatcher {
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private volatile int originCount;

  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  /** Returns the highest number of epoch origins that a shard has reported. */
  public int getOriginCount() {
    return originCount;
  }

  public void observeOriginCount(int reportedCount) {
    if (reportedCount > originCount) {
      synchronized (this) {
        listeners.forEach(Runnable::run);
        originCount = Math.max(originCount, reportedCount);
      }
    }
  }
}
