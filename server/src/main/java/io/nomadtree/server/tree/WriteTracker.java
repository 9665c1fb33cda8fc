package io.nomadtree.server.tree;

import io.nomadtree.core.Hashes;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Proves that a key has not been written since some reader was opened. The tree counts its write
 * batches, equally on every replica, and this table holds the number of the last batch that wrote
 * to each hash slot. A collision only loses the proof. One thread records writes, before the batch
 * is written; any thread reads.
 */
final class WriteTracker {

  private final int slotBits;
  private final AtomicLongArray batchNumbers;

  /** The batches up to this one can have written any key. */
  private volatile long untrackedBatchNumber;

  WriteTracker(int slotBits, long initialBatchNumber) {
    untrackedBatchNumber = initialBatchNumber;
    this.slotBits = slotBits;
    batchNumbers = new AtomicLongArray(1 << slotBits);
  }

  /** A full fence must follow, before the writer looks for what readers have cached. */
  void recordWrite(Cell cell, long batchNumber) {
    recordWrite(cell.hashCode(), batchNumber);
  }

  void recordWrite(long key, long batchNumber) {
    batchNumbers.setRelease(Hashes.getSlot(key, slotBits), batchNumber);
  }

  /** Records a batch without its keys. */
  void recordAnyWrite(long batchNumber) {
    untrackedBatchNumber = batchNumber;
  }

  /** Returns a batch that is at least the last one that wrote {@code key}. */
  long getLastBatchNumber(long key) {
    return Math.max(untrackedBatchNumber, batchNumbers.get(Hashes.getSlot(key, slotBits)));
  }

  boolean isUnchangedSince(Cell cell, long batchNumber) {
    return isUnchangedSince(cell.hashCode(), batchNumber);
  }

  boolean isUnchangedSince(long key, long batchNumber) {
    return batchNumber >= getLastBatchNumber(key);
  }
}
