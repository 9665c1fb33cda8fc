package io.nomadtree.core.rules;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Reference;
import io.nomadtree.protocol.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the rules read of the tree, directly before an operation. A device answers null for what it
 * does not carry. The check that needs it then passes, and the server judges it.
 */
public interface RuleTree {
  /** The name is empty for an unnamed node. */
  record Position(NodeId parent, String name) {}

  /**
   * The target of a pinned reference.
   *
   * @param position null if the target was not live
   */
  record Source(@Nullable Position position, Value value) {}

  /** Returns the position of a live node other than the root. */
  @Nullable Position findPosition(NodeId node);

  boolean isInsertedByTransaction(NodeId node);

  /** Returns the value of a field, which then stays unchanged until the commit. */
  @Nullable Value readValue(NodeId node, String field);

  /** Returns the value of a counter, to which other commits can be adding. */
  default @Nullable Value peekValue(NodeId node, String field) {
    return readValue(node, field);
  }

  /** Returns the pinned timestamp of {@code reference}, or else the base. */
  long getSourceTimestamp(Reference reference, boolean isAtBase);

  /**
   * If a restore has lost the base of the work, returns timestamps since the cut at which {@code
   * field} of the target of {@code reference} had {@code value}. Otherwise the list is empty.
   */
  default @Nullable List<Long> findSubstituteTimestamps(
      Reference reference, String field, Value value) {
    return List.of();
  }

  @Nullable Source findSource(NodeId node, String field, long timestamp);

  /**
   * Returns whether the author may read a source that had {@code position} at {@code timestamp}.
   */
  default boolean mayReadSource(NodeId source, Position position, long timestamp) {
    return true;
  }

  /** Returns whether an erasure has removed the values of {@code field} since the work was made. */
  default boolean isValueErased(NodeId node, String field) {
    return false;
  }

  /** Returns whether an erasure has replaced the names of {@code node} since the work was made. */
  default boolean isNameErased(NodeId node) {
    return false;
  }

  /** Returns the position that an ancestor of a source had at {@code timestamp}. */
  @Nullable Position findPastPosition(NodeId node, long timestamp);
}
