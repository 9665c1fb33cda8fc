package io.nomadtree.server.storage;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges the sorted runs of a node's stores, one store at a time, while the node has almost no
 * writes. The next morning's reads then consult one run, and replaced values are gone. It cancels a
 * merge when the writes return. One thread calls {@link #observePeriod}.
 */
final class IdleCompactor {
  static final int IDLE_PERIOD_COUNT = 6;

  /** About five syncs in a period of 5 s. */
  static final long MAX_IDLE_BYTES_PER_PERIOD = 256 << 10;

  private static final Logger LOGGER = LoggerFactory.getLogger(IdleCompactor.class);

  private final Executor executor;
  private final AtomicBoolean isRunning = new AtomicBoolean();
  private volatile boolean isIdle;
  private int idlePeriodCount;

  IdleCompactor(Executor executor) {
    this.executor = executor;
  }

  void observePeriod(Collection<BufferedStore> stores) {
    long writtenBytes = stores.stream().mapToLong(BufferedStore::takeWrittenBytes).sum();
    idlePeriodCount =
        writtenBytes > MAX_IDLE_BYTES_PER_PERIOD
            ? 0
            : Math.min(idlePeriodCount + 1, IDLE_PERIOD_COUNT);
    isIdle = idlePeriodCount == IDLE_PERIOD_COUNT;
    if (!isIdle) {
      stores.forEach(BufferedStore::cancelMerge);
    } else if (!isRunning.getAndSet(true)) {
      List<BufferedStore> candidates = List.copyOf(stores);
      executor.execute(() -> mergeStores(candidates));
    }
  }

  private void mergeStores(List<BufferedStore> stores) {
    try {
      for (BufferedStore store : stores) {
        if (isIdle) {
          store.mergeRunsIfDue();
        }
      }
    } catch (StorageException e) {
      LOGGER.info("The runs of an idle store were not merged: {}", e.getMessage());
    } finally {
      isRunning.set(false);
    }
  }
}
