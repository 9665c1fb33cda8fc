package io.nomadtree.server.tree;

import io.nomadtree.server.storage.KeyValueStore;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The resident {@link Partition}s of one tree. A partition enters the map before it is loaded, and
 * a record reaches the map after the store, so a load misses none. Thread-safe.
 */
final class PartitionCache {
  final KeyValueStore store;
  final BatchCounter batches;
  final DirtyPartitions dirtyPartitions;
  final TreeCaches caches;
  final ChangeTail changeTail;
  final SegmentReader segments;
  final LateRecords lateRecords;
  final int treeId;
  private final Map<Long, Partition> partitionsByKey = new ConcurrentHashMap<>();

  /** A replica that has never led has nothing in the caches. */
  private volatile boolean hasReaders;

  PartitionCache(
      KeyValueStore store,
      BatchCounter batches,
      DirtyPartitions dirtyPartitions,
      TreeCaches caches,
      ChangeFilter filter,
      LateRecords lateRecords) {
    this.lateRecords = lateRecords;
    this.store = store;
    this.batches = batches;
    this.dirtyPartitions = dirtyPartitions;
    this.caches = caches;
    treeId = caches.createTreeId();
    changeTail = new ChangeTail(caches.changeTail, filter);
    segments = new SegmentReader(store, caches, treeId);
  }

  /** Call it before each reader's first access. */
  void registerReader() {
    if (!hasReaders) {
      hasReaders = true;
    }
  }

  boolean hasReaders() {
    return hasReaders;
  }

  /** Returns the partition if it is resident and needs no load, or else null. */
  @Nullable Partition findLoadedPartition(long placementKey) {
    Partition partition = partitionsByKey.get(placementKey);
    return partition != null && partition.getHead() != null ? partition : null;
  }

  /** The result can need {@link #loadHead}. */
  Partition getPartition(long placementKey) {
    Partition partition = partitionsByKey.get(placementKey);
    if (partition == null) {
      return partitionsByKey.computeIfAbsent(
          placementKey, key -> new Partition(treeId, key, caches.limits));
    }
    partition.markUsed();
    return partition;
  }

  /** Returns whether {@code partition} has each applied record. */
  boolean isCurrent(Partition partition) {
    return !partition.isEvicted() || partition.getLastBatchNumber() >= batches.getStartedNumber();
  }

  /** Returns the head, or null if the partition was evicted and has to be looked up again. */
  @Nullable LoadedHead loadHead(Partition partition) {
    synchronized (partition.loadLock) {
      while (true) {
        LoadedHead head = partition.getHead();
        if (head != null || partition.isEvicted()) {
          return head;
        }
        head = tryLoadHead(partition);
        if (head != null) {
          return head;
        }
      }
    }
  }

  private @Nullable LoadedHead tryLoadHead(Partition partition) {
    long key = partition.getPlacementKey();
    boolean needsRows = partition.startLoad(batches.getAppliedNumber());
    LoadedHead head;
    try {
      long[] laterRecords = dirtyPartitions.listRecords(key);
      if (laterRecords != null && laterRecords.length > 0) {
        batches.awaitStartedBatch();
      }
      head = new PartitionLoader(store, partition, caches.limits).load(laterRecords, needsRows);
      batches.awaitStartedBatch();
    } catch (RuntimeException | Error e) {
      partition.dropHead();
      throw e;
    }
    synchronized (partition) {
      // After an eviction, it can have read records that its rows lack.
      if (partition.isEvicted() || !partition.finishLoad(head)) {
        return null;
      }
      if (head.isFoldDue(caches.limits)) {
        dirtyPartitions.markDue(key);
      }
      if (needsRows) {
        caches.partitions.add(partition, () -> evict(partition));
      } else {
        partition.updateWeight();
      }
    }
    return head;
  }

  private void evict(Partition partition) {
    partition.markEvicted();
    if (partitionsByKey.remove(partition.getPlacementKey(), partition)) {
      dirtyPartitions.recordEviction(partition);
    }
  }

  /** Call it once the store has {@code records}, which are all those of one batch. */
  void applyRecords(List<EncodedWrite> records, long batchNumber) {
    if (partitionsByKey.isEmpty()) {
      return;
    }
    Map<Long, List<EncodedWrite>> recordsByKey = new LinkedHashMap<>();
    for (EncodedWrite record : records) {
      recordsByKey.computeIfAbsent(record.getPlacementKey(), _ -> new ArrayList<>(2)).add(record);
    }
    recordsByKey.forEach(
        (key, partitionRecords) -> {
          Partition partition = partitionsByKey.get(key);
          if (partition != null && partition.applyRecords(partitionRecords, batchNumber)) {
            dirtyPartitions.markDue(key);
          }
        });
  }

  /** Call it once the store has a head with other segments. */
  void dropHead(long placementKey) {
    Partition partition = partitionsByKey.get(placementKey);
    if (partition != null) {
      partition.dropHead();
    }
  }

  /** Call it once the store has other records in place of the partition's. */
  void removePartition(long placementKey) {
    Partition partition = partitionsByKey.remove(placementKey);
    if (partition != null) {
      synchronized (partition) {
        partition.markEvicted();
        partition.dropHead();
        caches.partitions.evict(partition);
      }
    }
    changeTail.removePartition(placementKey);
    caches.netChanges.remove(treeId, placementKey);
  }

  boolean hasNetChanges(long placementKey) {
    return caches.netChanges.contains(treeId, placementKey);
  }

  @Nullable NetChanges loadNetChanges(
      TreeReader reader, long placementKey, long from, long to, boolean needsIndex) {
    return caches.netChanges.load(treeId, reader, placementKey, from, to, needsIndex);
  }
}
