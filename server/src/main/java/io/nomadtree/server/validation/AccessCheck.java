package io.nomadtree.server.validation;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.auth.Grants;

/** The grants of the current operation. */
public interface AccessCheck {

  /**
   * Throws a {@link Failure} unless {@code right} is granted on {@code node}, or on its child if
   * {@code childName} is not empty.
   */
  void check(NodeId node, String childName, Grants.Right right);

  /** Returns whether the tree at the base grants it. A grant on the current tree does not count. */
  boolean allowsAtBase(NodeId node, String childName, Grants.Right right);

  /**
   * Returns whether the verdict of the failed current transaction may depend on the state of {@code
   * node}. No check need have run, and none is recorded.
   */
  boolean allowsRead(NodeId node);

  /** Returns the base that authorizes the current transaction, or 0 if no pin covers it. */
  long getPinnedBase();

  /**
   * Returns whether a pin proves the base, and {@code right} is granted as in {@link #check}. The
   * merge of {@code mergedNode} is above that base.
   */
  boolean allowsUnseenMerge(NodeId mergedNode, String childName, Grants.Right right);

  /**
   * Returns the present parent of an ancestor, which a lock keeps unchanged until the commit. If
   * the shard of {@code node} is down, that is the lock on its name under the parent.
   */
  NodeId getLockedParent(NodeId node);

  /** Returns whether the checks so far let the operation overwrite only its own chain's writes. */
  boolean isLimitedToOwnWrites();
}
