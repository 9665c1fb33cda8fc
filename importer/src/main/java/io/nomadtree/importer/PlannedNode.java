package io.nomadtree.importer;

import io.nomadtree.core.NodeId;

/**
 * A node that the import will create or uses.
 *
 * @param existingId its ID if it exists, and otherwise that of its closest ancestor that does
 * @param index its index in the {@link DraftStore}, or 0 if it exists
 * @param depth its level within its partition, from 1
 * @param contentHash detects that two rows disagree about a shared node; otherwise 0
 */
record PlannedNode(NodeId existingId, long index, int depth, long contentHash) {
  static PlannedNode ofExisting(NodeId id, int depth) {
    return new PlannedNode(id, 0, depth, 0);
  }

  static PlannedNode ofExistingChild(PlannedNode parent, NodeId id) {
    return ofExisting(
        id, id.placementKey() == parent.existingId.placementKey() ? parent.depth + 1 : 1);
  }

  boolean isExisting() {
    return index == 0;
  }

  PlannedNode withContentHash(long hash) {
    return new PlannedNode(existingId, index, depth, hash);
  }
}
