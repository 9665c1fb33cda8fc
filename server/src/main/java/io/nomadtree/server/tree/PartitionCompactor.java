package io.nomadtree.server.tree;

import io.nomadtree.server.proto.HeadSummary;
import io.nomadtree.server.proto.PartitionHead;
import io.nomadtree.server.proto.PartitionHeadOrBuilder;
import io.nomadtree.server.proto.PartitionUpdate;
import io.nomadtree.server.proto.RewritePosition;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.rpc.ClusterVersion;
import io.nomadtree.server.runtime.MemoryAccount;
import io.nomadtree.server.storage.KeySpace;
import io.nomadtree.server.storage.RangeCursor;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Computes one log entry that stores the heads of partitions, folds their tails into segments, and
 * prunes or rewrites their records. The previous such entry must have been applied. For one use, on
 * any thread.
 */
public final class PartitionCompactor {
  private static final int MAX_ENTRY_BYTES = 1 << 20;
  private static final int MAX_PARTITION_COUNT = 256;

  /** Pruning rewrites a head and a segment, so it waits until this part of the history expires. */
  private static final int EXPIRED_PART_DIVISOR = 4;

  /** A tail of this many times the limit is folded before anything is pruned. */
  private static final int URGENT_TAIL_FACTOR = 4;

  private final PartitionCache cache;
  private final TreeLimits limits;
  private final LongPredicate isOwned;
  private final LongUnaryOperator finalTimestamps;
  private final long horizon;
  private final boolean writesFieldCatalogs;
  private final long baseBatchNumber;
  private final ShardWrites.Builder writes = ShardWrites.newBuilder();
  private final Set<Long> visitedKeys = new HashSet<>();
  private final List<DirtyPartitions.Task> unfinishedTasks = new ArrayList<>();
  private final List<DirtyPartitions.Task> takenTasks = new ArrayList<>();
  private final MemoryAccount memory;
  private LongUnaryOperator foldLimits;
  private long reservedBytes;
  private long byteCount;

  /** See {@link TreeStore#createCompactor}. */
  PartitionCompactor(
      PartitionCache cache,
      LongPredicate isOwned,
      LongUnaryOperator finalTimestamps,
      long horizon,
      ClusterVersion version,
      MemoryAccount memory) {
    writesFieldCatalogs = version.isActive(ClusterVersion.RELEASE_0_5);
    this.memory = memory;
    this.cache = cache;
    this.isOwned = isOwned;
    this.finalTimestamps = finalTimestamps;
    foldLimits = finalTimestamps;
    this.horizon = horizon;
    limits = cache.caches.limits;
    baseBatchNumber = cache.batches.getAppliedNumber();
    cache.lateRecords.startCompaction();
  }

  /**
   * Lets a fold that is due go beyond the final timestamp, up to the result of {@code foldLimits}
   * for its partition. A record at or below that must be preceded by {@link #truncateIndexes}.
   */
  public PartitionCompactor setFoldLimits(LongUnaryOperator foldLimits) {
    this.foldLimits = foldLimits;
    return this;
  }

  /**
   * Drops the parts of heads and indexes that cover the timestamps of {@code pending}, whose
   * records are applied next. Returns the number of those partitions.
   */
  public int truncateIndexes(ShardWrites pending) {
    Map<Long, Long> firstTimestampsByKey = new TreeMap<>();
    for (EncodedWrite record : TreeStore.listRecords(pending)) {
      firstTimestampsByKey.merge(record.getPlacementKey(), record.getTimestamp(), Math::min);
    }
    firstTimestampsByKey.forEach(
        (placementKey, timestamp) -> {
          PartitionHead.Builder head =
              PartitionLoader.readHead(cache.store, placementKey).toBuilder();
          if (LoadedHead.getThrough(head) >= timestamp) {
            PartitionUpdate.Builder update =
                createUpdate(placementKey, new Partition.Snapshot(head, baseBatchNumber));
            new IndexUpdater(cache, head, update, baseBatchNumber, this::reserveMemory)
                .truncateIndex(timestamp);
            addUpdate(update, head);
            unfinishedTasks.add(new DirtyPartitions.Task(placementKey, null, false));
          }
        });
    return writes.getPartitionUpdatesCount();
  }

  /**
   * Compacts the partitions that are due, or dirty since {@code timestamp}, and returns whether the
   * entry is full.
   */
  public boolean compactDirtyPartitions(long timestamp, long now) {
    for (DirtyPartitions.Task task;
        !isFull() && (task = cache.dirtyPartitions.takeTask(timestamp, now)) != null; ) {
      takenTasks.add(task);
      if (visitedKeys.contains(task.placementKey())) {
        unfinishedTasks.add(task);
      } else {
        compactPartition(task.placementKey(), task.evicted(), task.continuesPruning());
      }
    }
    return isFull();
  }

  /**
   * Prunes the partitions from {@code firstKey} on whose stored heads show expired history, and
   * verifies the heads of release 0.4.0.
   *
   * @return the key to continue with, unless all heads have been visited
   */
  public OptionalLong prunePartitions(long firstKey, int maxHeadCount) {
    byte[] prefix = KeySpace.HEADS.getPrefix();
    try (RangeCursor cursor = new RangeCursor(cache.store)) {
      cursor.seek(TreeKeys.createHeadKey(firstKey));
      for (int headCount = 0; cursor.isWithin(prefix); cursor.next()) {
        long placementKey = TreeKeys.getPlacementKey(cursor.getKey());
        if (isFull() || headCount++ == maxHeadCount) {
          return OptionalLong.of(placementKey);
        }
        PartitionHead head = cursor.parseValue(PartitionHead.parser());
        if (isPruningDue(head)
            || isSweepDue(head)
            || !LoadedHead.isVerified(head)
            || isCatalogDue(head)) {
          compactPartition(placementKey, null, true);
        }
      }
    }
    return OptionalLong.empty();
  }

  /**
   * Runs the next steps of a {@link PartitionRewriter}, and returns the position to continue with.
   * That is {@code start} while a pending commit delays a fold, and at a partition that a split has
   * given away.
   */
  public RewritePosition rewritePartitions(
      List<Long> placementKeys, HistoryFilter filter, RewritePosition start) {
    RewritePosition.Builder position = start.toBuilder();
    for (long readByteCount = 0; position.getPartitionIndex() < placementKeys.size(); ) {
      long placementKey = placementKeys.get(position.getPartitionIndex());
      if (isFull()
          || readByteCount >= limits.getStepBytes()
          || !isOwned.test(placementKey)
          || !visitedKeys.add(placementKey)) {
        return position.build();
      }
      long finalThrough = finalTimestamps.applyAsLong(placementKey);
      Partition.Snapshot snapshot = createSnapshot(placementKey, null, finalThrough);
      PartitionUpdate.Builder update = createUpdate(placementKey, snapshot);
      var rewriter =
          new PartitionRewriter(cache, snapshot.head(), update, filter, this::reserveMemory);
      long next = rewriter.runStep(position.build(), finalThrough);
      readByteCount += rewriter.getReadByteCount();
      if (update.getChangesIndex()) {
        addUpdate(update, snapshot.head());
      }
      if (next == PartitionRewriter.END) {
        position.setPartitionIndex(position.getPartitionIndex() + 1).clearTimestamp();
      } else {
        position.setTimestamp(next);
      }
    }
    return RewritePosition.newBuilder().setPhaseValue(start.getPhaseValue() + 1).build();
  }

  /** Returns the entry's writes. The partitions that need another step become due. */
  public ShardWrites finish() {
    unfinishedTasks.forEach(cache.dirtyPartitions::addTask);
    return writes.build();
  }

  /** The steps run one after another, so the account holds the largest. */
  private void reserveMemory(long stepBytes) {
    if (stepBytes > reservedBytes) {
      try {
        memory.addBytes(stepBytes - reservedBytes);
      } catch (RuntimeException e) {
        // The budget starts the job again, which must find the same tasks.
        takenTasks.forEach(
            task ->
                cache.dirtyPartitions.addTask(
                    new DirtyPartitions.Task(task.placementKey(), null, task.continuesPruning())));
        throw e;
      }
      reservedBytes = stepBytes;
    }
  }

  private boolean isFull() {
    return byteCount >= MAX_ENTRY_BYTES || visitedKeys.size() == MAX_PARTITION_COUNT;
  }

  private boolean isPruningDue(PartitionHeadOrBuilder head) {
    long first = Math.max(head.getFirstPrunableWrite(), head.getPrunedThrough() + 1);
    long last = head.getLastPrunableWrite();
    return first <= last && horizon - first >= (last - first) / EXPIRED_PART_DIVISOR;
  }

  private boolean isCatalogDue(PartitionHeadOrBuilder head) {
    return writesFieldCatalogs && FieldCatalog.isExtensionDue(head, limits);
  }

  /** A sweep reads the whole partition, so a busy one gets two in the time that is retained. */
  private static boolean isSweepDue(PartitionHeadOrBuilder head) {
    long through = head.getPrunedThrough();
    return head.getSweptThrough() < head.getSweepHorizon()
        || (head.getNeedsSweep()
            && through - head.getSweepHorizon() >= (head.getLastPrunableWrite() - through) / 2);
  }

  private void compactPartition(long placementKey, @Nullable Partition evicted, boolean isPruning) {
    if (!visitedKeys.add(placementKey) || !isOwned.test(placementKey)) {
      return;
    }
    long finalThrough = finalTimestamps.applyAsLong(placementKey);
    cache.lateRecords.recordFinality(placementKey, finalThrough);
    Partition.Snapshot snapshot = createSnapshot(placementKey, evicted, finalThrough);
    PartitionHead.Builder head = snapshot.head();
    PartitionUpdate.Builder update = createUpdate(placementKey, snapshot);
    // No earlier update of the partition was computed after this batch.
    IndexUpdater updater =
        new IndexUpdater(cache, head, update, baseBatchNumber, this::reserveMemory);
    if (writesFieldCatalogs) {
      updater.extendFieldCatalog();
    }
    // A partition that is still written waits for a pass, whose rate is limited.
    boolean mayPrune = isPruning || head.getLastPrunableWrite() <= horizon;
    if (cache.lateRecords.contains(placementKey)) {
      updater.clearIndex();
    } else if (mayPrune && isPruningDue(head) && !isFoldDue(head, URGENT_TAIL_FACTOR)) {
      updater.prune(Math.min(horizon, finalThrough), finalThrough);
    } else if (isFoldDue(head, 1)) {
      updater.fold(foldLimits.applyAsLong(placementKey), finalThrough);
    } else if (!LoadedHead.isVerified(head)) {
      updater.verify(finalThrough);
    } else if (mayPrune && isSweepDue(head) && head.hasSummary()) {
      updater.sweep();
    } else if (head.getSummary().getTailBytes() >= limits.getIdleTailBytes()) {
      // A cold read of one edge or version would load the whole tail.
      updater.fold(finalThrough, finalThrough);
    }
    if (update.getChangesIndex()
        && (!head.hasSummary()
            || isFoldDue(head, 1)
            || isCatalogDue(head)
            || !LoadedHead.isVerified(head)
            || (mayPrune && (isPruningDue(head) || isSweepDue(head))))) {
      unfinishedTasks.add(new DirtyPartitions.Task(placementKey, null, mayPrune));
    }
    if (update.getChangesIndex()
        || (head.hasSummary() && cache.dirtyPartitions.contains(placementKey))) {
      addUpdate(update, head);
    }
  }

  private PartitionUpdate.Builder createUpdate(long placementKey, Partition.Snapshot snapshot) {
    return PartitionUpdate.newBuilder()
        .setPlacementKey(placementKey)
        .setBaseBatchNumber(baseBatchNumber)
        .setHeadBatchNumber(snapshot.batchNumber());
  }

  private void addUpdate(PartitionUpdate.Builder update, PartitionHead.Builder head) {
    PartitionUpdate built =
        update.setHead(head.build().toByteString()).setHasSummary(head.hasSummary()).build();
    writes.addPartitionUpdates(built);
    byteCount += built.getSerializedSize();
  }

  private boolean isFoldDue(PartitionHeadOrBuilder head, int factor) {
    HeadSummary summary = head.getSummary();
    return head.getHasLongTail()
        || limits.isFoldDue(summary.getTailBytes() / factor, summary.getTailRecordCount() / factor);
  }

  private Partition.Snapshot createSnapshot(
      long placementKey, @Nullable Partition evicted, long finalThrough) {
    Partition resident = cache.findLoadedPartition(placementKey);
    Partition known =
        resident == null && evicted != null && evicted.treeId == cache.treeId ? evicted : resident;
    Partition.Snapshot snapshot =
        known == null ? null : known.createSnapshot(finalThrough, horizon);
    if (snapshot == null) {
      boolean isDirty = cache.dirtyPartitions.contains(placementKey);
      PartitionHead stored = PartitionLoader.readHead(cache.store, placementKey);
      // A load would displace other partitions, or read a long tail again for each fold.
      if (stored.getHasLongTail() || (!isDirty && stored.hasSummary())) {
        return new Partition.Snapshot(stored.toBuilder(), baseBatchNumber);
      }
    }
    while (snapshot == null) {
      Partition partition = cache.getPartition(placementKey);
      if (cache.loadHead(partition) != null) {
        snapshot = partition.createSnapshot(finalThrough, horizon);
      }
    }
    return snapshot;
  }
}
