package io.nomadtree.client.view;

import io.nomadtree.client.query.ChildPage;
import io.nomadtree.client.query.ChildQuery;
import io.nomadtree.client.query.FieldCondition;
import io.nomadtree.client.query.TotalsGroup;
import io.nomadtree.client.query.TotalsQuery;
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

  /**
   * Returns one page of the carried nodes that match {@code pattern} and meet all of {@code where}.
   * In a field, each leading "../" goes up to the parent. The first call scans the nodes, and later
   * ones read only what has changed.
   */
  ChildPage queryNodes(String pattern, List<FieldCondition> where, ChildQuery query);

  /**
   * Counts and sums the nodes, which it selects and reads as {@link #queryNodes} does. Returns the
   * groups in the order of their keys, and exactly one if the query has no group field.
   */
  List<TotalsGroup> queryTotals(String pattern, TotalsQuery query);
}
