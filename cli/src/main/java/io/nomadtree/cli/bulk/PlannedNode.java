package io.nomadtree.cli.bulk;

import io.nomadtree.core.NodeId;

/**
 * A node that the import will create or uses.
 *
 * @param batchIndex the transaction that creates it
 * @param wave the wave of that transaction; see {@link Batcher}
 * @param depth its level within its partition, from 1
 * @param contentHash detects that two rows disagree about a shared node; otherwise 0
 */
record PlannedNode(NodeId id, long batchIndex, int wave, int depth, long contentHash) {
  /** Returns a node that precedes all waves. */
  static PlannedNode ofExisting(NodeId id, int depth) {
    return new PlannedNode(id, -1, -1, depth, 0);
  }

  static PlannedNode ofExistingChild(PlannedNode parent, NodeId id) {
    return ofExisting(id, id.placementKey() == parent.id.placementKey() ? parent.depth + 1 : 1);
  }

  boolean isExisting() {
    return wave < 0;
  }

  PlannedNode withContentHash(long hash) {
    return new PlannedNode(id, batchIndex, wave, depth, hash);
  }
}
