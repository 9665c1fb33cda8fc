package io.nomadtree.server.tree;

import com.github.benmanes.caffeine.cache.Cache;
import io.nomadtree.core.NodeId;
import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One tree's part of the {@link TreeCaches}. A cached entry is never older than the store: the
 * thread that applies a batch updates or removes entries before it writes that batch, and a reader
 * adds what it has read only if a {@link WriteTracker} shows no later write. Thread-safe.
 */
final class HotState {
  private static final int CELL_SLOT_BITS = 16;
  private static final int SLOT_BITS = 12;

  final ChangeTail changeTail;

  /** Tracks fields by cell. */
  final WriteTracker cellWrites;

  final RecentVersions recentVersions;

  private final TreeCaches caches;
  private final int treeId;
  private final AtomicLong blockSequence = new AtomicLong();

  /** Tracks headers by block, and names by slot. */
  private final WriteTracker positionWrites;

  /** Tracks fields by block. */
  private final WriteTracker fieldWrites;

  /** A replica that has never led has nothing in the caches. */
  private volatile boolean hasReaders;

  HotState(TreeCaches caches, ChangeFilter filter, long batchNumber) {
    this.caches = caches;
    treeId = caches.createTreeId();
    changeTail = new ChangeTail(caches.changeTail, filter);
    cellWrites = new WriteTracker(CELL_SLOT_BITS - caches.tableSizeShift, batchNumber);
    recentVersions = new RecentVersions(batchNumber, caches.tableSizeShift);
    positionWrites = new WriteTracker(SLOT_BITS - caches.tableSizeShift, batchNumber);
    fieldWrites = new WriteTracker(SLOT_BITS - caches.tableSizeShift, batchNumber);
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

  @Nullable Block findBlock(NodeId firstId) {
    return caches.blocks.getIfPresent(createKey(firstId, ""));
  }

  /** A cursor that is opened later sees all that the blocks up to this sequence number hold. */
  long getBlockSequence() {
    return blockSequence.get();
  }

  /** Offers a block that was read after {@code batchNumber}. */
  void addBlock(Block block, long batchNumber) {
    if (!block.isEmpty()) {
      block.setSequence(blockSequence.incrementAndGet());
      add(caches.blocks, createKey(block.getFirstId(), ""), block, batchNumber);
    }
  }

  @Nullable Edge findNameHolder(NodeId parent, String name) {
    return caches.nameHolders.getIfPresent(createKey(parent, name));
  }

  void addNameHolder(NodeId parent, Edge holder, long batchNumber) {
    add(caches.nameHolders, createKey(parent, holder.name()), holder, batchNumber);
  }

  private <V> void add(
      Cache<TreeCaches.Key, V> cache, TreeCaches.Key key, V value, long batchNumber) {
    // The check and the insert are atomic with respect to the writer's invalidation.
    cache
        .asMap()
        .computeIfAbsent(
            key, _ -> positionWrites.isUnchangedSince(key, batchNumber) ? value : null);
  }

  /**
   * Runs {@code update} on fields that were read after {@code batchNumber}, if they are current.
   */
  void addFields(Block block, long batchNumber, Runnable update) {
    synchronized (block) {
      if (fieldWrites.isUnchangedSince(block.getFirstId(), batchNumber)) {
        update.run();
      }
    }
    updateWeight(block);
  }

  void recordHeaderWrite(NodeId node, long batchNumber) {
    invalidate(caches.blocks, createKey(TreeKeys.getFirstIdOfBlock(node), ""), batchNumber);
  }

  void recordNameWrite(NodeId parent, String name, long batchNumber) {
    invalidate(caches.nameHolders, createKey(parent, name), batchNumber);
  }

  private void invalidate(Cache<TreeCaches.Key, ?> cache, TreeCaches.Key key, long batchNumber) {
    positionWrites.recordWrite(key, batchNumber);
    VarHandle.fullFence();
    if (hasReaders) {
      cache.invalidate(key);
    }
  }

  /** Call it before {@link #updateNewestVersion} for these writes. */
  void recordFieldWrites(List<EncodedFieldWrite> writes, long batchNumber) {
    for (EncodedFieldWrite write : writes) {
      cellWrites.recordWrite(write.getCell(), batchNumber);
      fieldWrites.recordWrite(TreeKeys.getFirstIdOfBlock(write.getCell().node()), batchNumber);
    }
    VarHandle.fullFence();
  }

  /** {@code newestVersion} is a serialized {@link StoredFieldVersion}. */
  void updateNewestVersion(Cell cell, byte[] newestVersion) {
    Block block =
        hasReaders
            ? caches
                .blocks
                .policy()
                .getIfPresentQuietly(createKey(TreeKeys.getFirstIdOfBlock(cell.node()), ""))
            : null;
    if (block != null) {
      block.putNewestVersion(cell, newestVersion);
      updateWeight(block);
    }
  }

  private void updateWeight(Block block) {
    if (block.hasOutgrownEstimate()) {
      caches.blocks.asMap().replace(createKey(block.getFirstId(), ""), block, block);
    }
  }

  boolean hasNetChanges(long placementKey) {
    return caches.netChanges.contains(treeId, placementKey);
  }

  @Nullable NetChanges loadNetChanges(
      TreeReader reader, long placementKey, long from, long to, boolean needsIndex) {
    return caches.netChanges.load(treeId, reader, placementKey, from, to, needsIndex);
  }

  private TreeCaches.Key createKey(NodeId node, String name) {
    return new TreeCaches.Key(treeId, node, name);
  }
}
