package io.nomadtree.core.view;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Value;
import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The live nodes of one state of the tree: a device's view, a snapshot, or the state at a commit.
 * Apart from {@link #isLive}, the methods are called for live nodes only.
 */
public interface LiveTree {
  /** Returns false for a node that has ended, never existed, or is not carried. */
  boolean isLive(NodeId node);

  NodeId getParent(NodeId node);

  /** Returns the empty string for an unnamed node. */
  String getName(NodeId node);

  /** Returns the fields that have a value. */
  Map<String, Value> getFields(NodeId node);

  /** Returns the children in any order. */
  Collection<NodeId> listChildren(NodeId node);

  /** Returns the child that holds {@code name}, which is not empty. */
  @Nullable NodeId findChild(NodeId parent, String name);
}
