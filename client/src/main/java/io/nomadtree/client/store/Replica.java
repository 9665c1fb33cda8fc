package io.nomadtree.client.store;

import io.nomadtree.client.query.ChildIndex;
import io.nomadtree.client.query.SnapshotStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Node;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The downloaded nodes at the watermark, without local transactions. The root may be absent. */
public interface Replica extends SnapshotStore {
  @Nullable Node findNode(NodeId id);

  /** Returns the child of {@code parent} with the non-empty {@code name}, or null. */
  @Nullable Node findChild(NodeId parent, String name);

  /** Returns the children of {@code parent} in any order. */
  List<Node> getChildren(NodeId parent);

  /** Returns the children of {@code parent} by {@code fields}. The default sorts them each time. */
  default ChildIndex getIndex(NodeId parent, List<String> fields) {
    return ChildIndex.build(getChildren(parent), fields);
  }
}
