package io.nomadtree.server.commit;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.InsertedFields;
import io.nomadtree.server.tree.NodeHistory;
import org.jspecify.annotations.Nullable;

/** What an attempt knows about one node ID. */
final class NodeState extends EntryTable.Entry implements Query {
  final LockState partition;

  /** The committed history, or null if no round has read it. */
  @Nullable NodeHistory stored;

  /** Whether {@link ReadRequests} asks for it in the next round. */
  boolean isQueried;

  /** Whether the first round has a {@link Query.Ensure} for it. */
  boolean isEnsurePlanned;

  // Each evaluation's WorkingTree initializes the rest.

  /** The history with the overlay's headers, or null if it needs another round. */
  @Nullable NodeHistory history;

  /** Null unless the node exists only in the overlay. */
  @Nullable InsertedFields initialFields;

  /** Whether its ID is one that only a transaction of the chunk can insert. */
  boolean hasChunkNonce;

  /** The version of the tree's headers in which the node is known to be live, or 0. */
  int liveVersion;

  /** See {@link WorkingTree#assumeAbsent}. */
  boolean isAssumedAbsent;

  /** The number of the last operation that was charged for the length of the history. */
  int lastCountedOperation;

  NodeState(NodeId node, LockState partition) {
    super(node, "");
    this.partition = partition;
  }

  /** Returns whether the last evaluation has added a header to those of a stored node. */
  boolean hasChangedHeaders() {
    return stored != null
        && history != null
        && !stored.isEmpty()
        && history.headers().size() + history.forwardings().size()
            > stored.headers().size() + stored.forwardings().size();
  }

  /**
   * Keeps the first answer. Under a shared lock, a commit can create the node between two reads.
   * The fields, names and children that were read in between then lack what that commit wrote, and
   * only the empty history makes the evaluation lock the partition and read them again.
   */
  void addHistory(NodeHistory history) {
    if (stored == null) {
      stored = history;
    }
  }
}
