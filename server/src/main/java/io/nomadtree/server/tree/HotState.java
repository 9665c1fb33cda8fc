package io.nomadtree.server.tree;

import io.nomadtree.core.NodeId;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One tree's part of the {@link TreeCaches}. A cached row is never older than the store: the thread
 * that applies a batch updates the rows before it writes that batch, and a reader adds what it has
 * read only if a {@link WriteTracker} shows no later write. A partition that is a log has one
 * {@link PartitionLog}. One that is indexed has {@link Rows} for each block and each name.
 * Thread-safe.
 */
final class HotState {
  private static final int SLOT_BITS = 14;
  private static final int SPARE_ROW_BYTES = 128;

  /** {@code target} returns null if the rows are not cached. */
  private record Update(Supplier<@Nullable Rows> target, Consumer<Rows> change) {}

  final ChangeTail changeTail;
  final TreeCaches caches;
  private final DueLogs dueLogs;
  private final int treeId;
  private final Map<Long, PartitionLog> logsByKey = new ConcurrentHashMap<>();

  /** By {@link #createBlockKey}, or by name slot. */
  private final Map<Cell, Rows> indexedRows = new ConcurrentHashMap<>();

  /** Tracks the keys of both maps. */
  private final WriteTracker writes;

  /** A replica that has never led has nothing in the caches. */
  private volatile boolean hasReaders;

  HotState(TreeCaches caches, ChangeFilter filter, DueLogs dueLogs, long batchNumber) {
    this.caches = caches;
    this.dueLogs = dueLogs;
    treeId = caches.createTreeId();
    changeTail = new ChangeTail(caches.changeTail, filter);
    writes = new WriteTracker(SLOT_BITS - caches.getTableSizeShift(), batchNumber);
  }

  static Cell createBlockKey(NodeId node) {
    return new Cell(TreeKeys.getFirstIdOfBlock(node), "");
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

  @Nullable PartitionLog findLog(long placementKey) {
    PartitionLog log = logsByKey.get(placementKey);
    if (log == null || !isCurrent(log)) {
      return null;
    }
    log.markUsed();
    return log;
  }

  /** Returns whether {@code log} has every write that the store has. */
  boolean isCurrent(PartitionLog log) {
    return log.isCached()
        || writes.isUnchangedSince(log.getPlacementKey(), log.getLoadedBatchNumber());
  }

  /** Returns a batch from which on the store has every write to a log that has begun. */
  long getLastWriteBatch(long placementKey) {
    return writes.getLastBatchNumber(placementKey);
  }

  /** Offers a log that was just loaded. */
  void addLog(PartitionLog log) {
    Long key = log.getPlacementKey();
    // The second check sees each write whose thread did not find the log.
    if (isCurrent(log) && logsByKey.putIfAbsent(key, log) == null) {
      VarHandle.fullFence();
      synchronized (log) {
        if (isCurrent(log)) {
          caches.rows.add(log, () -> logsByKey.remove(key, log));
        } else {
          logsByKey.remove(key, log);
        }
      }
    }
    reportIfDue(log);
  }

  void reportIfDue(PartitionLog log) {
    if (log.needsIndex() || log.needsCheckpoint()) {
      dueLogs.add(log, this::isCurrent);
    }
  }

  @Nullable Rows findIndexedRows(Cell key) {
    Rows rows = indexedRows.get(key);
    if (rows != null) {
      rows.markUsed();
    }
    return rows;
  }

  /**
   * Runs {@code addition} on the rows of {@code log}, or without one on those of {@code key}, if
   * nothing was written to them after {@code batchNumber}.
   */
  void addRows(@Nullable PartitionLog log, Cell key, long batchNumber, Consumer<Rows> addition) {
    Rows rows = log != null ? log : indexedRows.get(key);
    if (rows == null) {
      Rows created = new Rows(RowTable.EMPTY, SPARE_ROW_BYTES);
      if (indexedRows.putIfAbsent(key, created) != null) {
        return;
      }
      caches.rows.add(created, () -> indexedRows.remove(key, created));
      rows = created;
    }
    VarHandle.fullFence();
    synchronized (rows) {
      if (log != null
          ? writes.isUnchangedSince(log.getPlacementKey(), batchNumber)
          : writes.isUnchangedSince(key, batchNumber)) {
        if (log == null) {
          rows.lastBatchNumber = Math.max(rows.lastBatchNumber, batchNumber);
        }
        addition.accept(rows);
      }
    }
  }

  /** Applies the records of one entry, of logs and of indexed partitions. */
  void apply(List<EncodedWrite> logRecords, List<EncodedWrite> indexedRecords, long batchNumber) {
    if (!hasReaders) {
      writes.recordAnyWrite(batchNumber);
      // A first reader either sees that, or is seen here.
      if (!hasReaders) {
        return;
      }
    }
    // The creator of a node locks none of its fields, so a reader must see them before the node.
    List<Update> updates = new ArrayList<>();
    List<Update> headerUpdates = new ArrayList<>(0);
    for (EncodedWrite record : indexedRecords) {
      record.forEachModification(
          field ->
              updates.add(
                  recordWrite(
                      createBlockKey(field.getCell().node()),
                      batchNumber,
                      rows -> rows.applyField(field))),
          (node, header) ->
              headerUpdates.add(
                  recordWrite(
                      createBlockKey(node), batchNumber, rows -> rows.applyHeader(node, header))),
          slot -> updates.add(recordWrite(slot, batchNumber, rows -> rows.applyName(slot))));
    }
    logRecords.forEach(record -> writes.recordWrite(record.getPlacementKey(), batchNumber));
    VarHandle.fullFence();
    for (EncodedWrite record : logRecords) {
      PartitionLog log = logsByKey.get(record.getPlacementKey());
      if (log != null
          && log.apply(
              record,
              batchNumber,
              (node, header) ->
                  headerUpdates.add(
                      new Update(() -> log, rows -> rows.applyHeader(node, header))))) {
        dueLogs.add(log, this::isCurrent);
      }
    }
    updates.addAll(headerUpdates);
    for (Update update : updates) {
      Rows rows = update.target.get();
      if (rows != null) {
        synchronized (rows) {
          rows.lastBatchNumber = batchNumber;
          update.change.accept(rows);
        }
      }
    }
  }

  private Update recordWrite(Cell key, long batchNumber, Consumer<Rows> change) {
    writes.recordWrite(key, batchNumber);
    return new Update(() -> indexedRows.get(key), change);
  }

  void recordPacking(long placementKey, long addedBytes) {
    PartitionLog log = logsByKey.get(placementKey);
    if (log != null) {
      log.recordPacking(addedBytes);
    }
  }

  /** Call it when a batch changes a log other than by a record. */
  void removeLog(long placementKey, long batchNumber) {
    writes.recordWrite(placementKey, batchNumber);
    VarHandle.fullFence();
    PartitionLog log = logsByKey.get(placementKey);
    if (log != null) {
      synchronized (log) {
        caches.rows.evict(log);
      }
    }
  }

  boolean hasNetChanges(long placementKey) {
    return caches.netChanges.contains(treeId, placementKey);
  }

  @Nullable NetChanges loadNetChanges(
      TreeReader reader, long placementKey, long from, long to, boolean needsIndex) {
    return caches.netChanges.load(treeId, reader, placementKey, from, to, needsIndex);
  }
}
