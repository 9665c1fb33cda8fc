package io.nomadtree.server.commit;

import io.nomadtree.core.codec.DecodedOperation;
import io.nomadtree.server.proto.LockTarget;
import io.nomadtree.server.shard.FieldFact;
import io.nomadtree.server.shard.Lock;
import io.nomadtree.server.tree.FieldVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an attempt holds and knows of one field. */
final class FieldState extends LockState implements Query {
  final NodeState owner;

  /** The newest committed versions, or null if no round has read them. */
  @Nullable FieldFact stored;

  /**
   * The limit of the {@link FieldQuery} in the next round, or 0. Only {@link ReadRequests} uses it.
   */
  int queryLimit;

  long queryBase;

  /** As in {@link FieldQuery}. It only grows. */
  int fullValueCount;

  /** The lock for all operations that name the field, under {@link ReadSet#plannedRules}. */
  @Nullable Lock planned;

  /** The versions that the current evaluation wrote, oldest first. */
  @Nullable List<FieldVersion> written;

  FieldState(NodeState owner, String name) {
    super(LockTarget.FIELD, owner.node, name);
    this.owner = owner;
  }

  /** A guard that orders the field's values, and the search for its cause, cannot use digests. */
  void recordAccess(DecodedOperation.FieldAccess access) {
    if (!access.testsOnlyEquality()) {
      fullValueCount = Integer.MAX_VALUE;
    }
  }

  /** Keeps {@code fact} unless an earlier answer tells as much. */
  void addFact(FieldFact fact) {
    if (stored == null || fact.isMoreCompleteThan(stored)) {
      stored = fact;
    }
  }
}
