package io.nomadtree.client.query;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a query over a path pattern reads of one local view. Internal to the SDK. */
public interface QuerySource<N extends QuerySource.Node> {
  /** A node that has not ended. */
  interface Node {
    NodeId getId();

    @Nullable NodeId findParent();

    String getName();

    /** If it differs between two reads, the node can have lost children that no log lists. */
    int getIncarnation();

    /** Returns the absent value for a field that the device does not carry. */
    Value getValue(String field);
  }

  /** A change to a node, with its former or new parent. The root is its own parent. */
  record Change(NodeId id, NodeId parent) {}

  @Nullable N findLiveNode(NodeId id);

  List<N> getChildren(N parent);

  /** Returns the children called {@code name}. Pending work can give several the same name. */
  List<N> listNamedChildren(N parent, String name);

  /** Returns the view's own append-only log of local transactions and their rollbacks. */
  List<Change> getChangeLog();

  SnapshotStore getSnapshotStore();
}
