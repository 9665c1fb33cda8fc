package io.nomadtree.server.commit;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.shard.WriterSummaryQuery;
import io.nomadtree.server.tree.Cell;

/** An item of a round that one shard answers in place; see {@link QueryKind}. */
sealed interface Query
    permits NodeState,
        FieldState,
        ReadSet.BlockState,
        Query.PastField,
        Query.WriterSummary,
        Query.Ensure,
        Query.Slot {
  /** Returns a node of the partition that has the answer. */
  NodeId getNode();

  /** A field as it was at a timestamp. */
  record PastField(Cell cell, long timestamp) implements Query {
    @Override
    public NodeId getNode() {
      return cell.node();
    }
  }

  /** The writers of a field in a range of timestamps. */
  record WriterSummary(WriterSummaryQuery range) implements Query {
    @Override
    public NodeId getNode() {
      return range.cell().node();
    }
  }

  /** All that an ensure needs, whether or not its child has ever existed. */
  record Ensure(LockState slot, NodeState child) implements Query {
    @Override
    public NodeId getNode() {
      return slot.node;
    }
  }

  /** The holders of all spellings of a name, which is in NFC. */
  record Slot(Cell cell) implements Query {
    @Override
    public NodeId getNode() {
      return cell.node();
    }
  }
}
