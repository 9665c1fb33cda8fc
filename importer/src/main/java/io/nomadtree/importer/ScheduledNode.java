package io.nomadtree.importer;

import io.nomadtree.core.NodeId;

/**
 * A node that an operation can depend on.
 *
 * @param batchIndex the transaction that writes it
 * @param wave the wave of that transaction; see {@link Batcher}
 */
record ScheduledNode(NodeId id, long batchIndex, int wave) {
  private static final long NO_BATCH = -1;

  /** Returns a node that precedes all waves. */
  static ScheduledNode ofExisting(NodeId id) {
    return new ScheduledNode(id, NO_BATCH, -1);
  }

  boolean isExisting() {
    return wave < 0;
  }

  /**
   * Returns the dependency of a reference that is pinned at its base, and so needs a later wave
   * than this node. The first wave can change an existing node.
   */
  ScheduledNode asPinnedTarget() {
    return new ScheduledNode(id, NO_BATCH, Math.max(wave, 0));
  }
}
