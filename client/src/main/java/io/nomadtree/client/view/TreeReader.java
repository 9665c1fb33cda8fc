package io.nomadtree.client.view;

import io.nomadtree.client.query.ChildPage;
import io.nomadtree.client.query.ChildQuery;
import io.nomadtree.core.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Snapshot reads of the local view: the replica plus the device's queued work. They record no
 * guard. A reader is valid only inside the callback that received it.
 *
 * <p>The {@code find} methods return null if the node does not exist or is not carried. The {@code
 * get} methods throw {@code NOT_FOUND} instead.
 */
public interface TreeReader {
  @Nullable TreeNode findNode(NodeId id);

  @Nullable TreeNode findNode(String path);

  TreeNode getNode(NodeId id);

  TreeNode getNode(String path);

  /** Returns the carried children, by name (UTF-8 bytes) and then by ID. */
  List<TreeNode> getChildren(NodeId parent);

  /** Returns one page of the carried children. It uses an index, and loads only that page. */
  ChildPage queryChildren(NodeId parent, ChildQuery query);
}
