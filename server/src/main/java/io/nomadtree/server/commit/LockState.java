package io.nomadtree.server.commit;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.LockTarget;
import io.nomadtree.server.shard.Lock;
import io.nomadtree.server.shard.LockKey;
import org.jspecify.annotations.Nullable;

/** What an attempt holds and needs of one lock. */
class LockState extends EntryTable.Entry {
  final LockTarget target;

  /** Null until a round takes it. */
  @Nullable Lock held;

  /** What the operations so far need beyond {@link #held}. Only {@link ReadRequests} uses it. */
  @Nullable Lock needed;

  LockState(LockTarget target, NodeId node, String name) {
    super(node, name);
    this.target = target;
  }

  final LockKey getKey() {
    return new LockKey(target, node, name);
  }

  final boolean isPartition() {
    return target == LockTarget.PARTITION;
  }
}
