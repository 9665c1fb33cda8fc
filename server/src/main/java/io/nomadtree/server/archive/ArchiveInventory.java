package io.nomadtree.server.archive;

import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * What a restore needs beside the log, as the store has it. The cluster's own records do not tell,
 * because the store can have been replaced. The root's leader calls it on its scheduler.
 */
public interface ArchiveInventory {
  /** Yields the {@code complete_after} of the newest whole base of the current epoch, if any. */
  CompletableFuture<OptionalLong> findBaseCompleteAfter();

  /**
   * Writes the erasures that the store lacks, and yields the count of all. Unless {@code
   * listsStore} is set, it trusts what earlier calls have found.
   */
  CompletableFuture<Integer> ensureErasures(boolean listsStore);
}
