package io.nomadtree.server.tree;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.PartitionWrite;

/** What a {@link PartitionRewriter} removes from the commits up to a timestamp. Thread-safe. */
public interface HistoryFilter {
  long getThrough();

  /** Returns whether each write of the field becomes a removal. */
  boolean erasesField(NodeId node, String field);

  String redactName(NodeId node, String name);

  /** Applies the other methods to a record. It keeps the position, the nodes and the edges. */
  PartitionWrite redactRecord(PartitionWrite record);
}
