package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.server.proto.LogUpdate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The partitions for which a leader should log a checkpoint or an index. Any thread adds them; the
 * shard's scheduler takes them.
 */
public final class DueLogs {
  private static final int MAX_ENTRY_BYTES = 1 << 20;

  /** Each replica reads these logs whole when it applies the entry. */
  private static final int MAX_INDEX_COUNT = 4;

  /** {@code isCurrent} says whether the log still has all writes. */
  private record Item(PartitionLog log, Predicate<PartitionLog> isCurrent) {}

  private final SequencedMap<Long, Item> itemsByKey = new LinkedHashMap<>();
  private final SequencedSet<Long> oversizedKeys = new LinkedHashSet<>();
  private @Nullable Runnable listener;

  /**
   * Partitions are collected only while there is a {@code listener}. It runs, on any thread, when
   * the first one of either kind is added.
   */
  public synchronized void setListener(@Nullable Runnable listener) {
    this.listener = listener;
    itemsByKey.clear();
    oversizedKeys.clear();
  }

  void add(PartitionLog log, Predicate<PartitionLog> isCurrent) {
    boolean needsIndex = log.needsIndex();
    synchronized (this) {
      if (listener == null) {
        return;
      }
      boolean isFirst = needsIndex ? oversizedKeys.isEmpty() : itemsByKey.isEmpty();
      if (needsIndex) {
        oversizedKeys.add(log.getPlacementKey());
      } else {
        itemsByKey.put(log.getPlacementKey(), new Item(log, isCurrent));
      }
      if (isFirst) {
        listener.run();
      }
    }
  }

  public synchronized boolean hasCheckpoints() {
    return !itemsByKey.isEmpty();
  }

  /** Returns the updates for one log entry that store indexes. */
  public synchronized List<LogUpdate> takeIndexUpdates() {
    List<LogUpdate> updates = new ArrayList<>();
    while (updates.size() < MAX_INDEX_COUNT && !oversizedKeys.isEmpty()) {
      updates.add(
          LogUpdate.newBuilder()
              .setPlacementKey(oversizedKeys.removeFirst())
              .setStoresIndex(true)
              .build());
    }
    return updates;
  }

  /**
   * Returns the updates for one log entry that store checkpoints.
   *
   * @param finalThrough no later entry has a record up to this timestamp
   */
  public List<LogUpdate> takeCheckpoints(long finalThrough, long horizon) {
    List<LogUpdate> updates = new ArrayList<>();
    long byteCount = 0;
    for (Item item; byteCount < MAX_ENTRY_BYTES && (item = takeItem()) != null; ) {
      PartitionLog log = item.log;
      if (log.needsCheckpoint() && item.isCurrent.test(log)) {
        byte[] key = TreeKeys.createCheckpointKey(log.getPlacementKey());
        ByteString checkpoint = log.createCheckpoint(finalThrough, horizon);
        updates.add(
            LogUpdate.newBuilder()
                .setPlacementKey(log.getPlacementKey())
                .addPutKeys(UnsafeByteOperations.unsafeWrap(key))
                .addPutValues(checkpoint)
                .build());
        byteCount += checkpoint.size();
      }
    }
    return updates;
  }

  private synchronized @Nullable Item takeItem() {
    return itemsByKey.isEmpty() ? null : itemsByKey.pollFirstEntry().getValue();
  }
}
