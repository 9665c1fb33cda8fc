package io.nomadtree.server.shard;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.NodeNames;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.proto.LockTarget;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.TreeKeys;
import org.jspecify.annotations.Nullable;

/**
 * What a lock protects. Every access holds its partition, usually in a shared mode. Operations that
 * change or read structure (move, rename, delete, merge, expectChildren, and an ensure that
 * reopens) hold it exclusively, so under any partition lock the headers of existing nodes are
 * stable.
 */
public record LockKey(LockTarget target, NodeId node, String name) {
  public static LockKey ofPartition(NodeId member) {
    return new LockKey(LockTarget.PARTITION, new NodeId(member.placementKey(), 0, 0), "");
  }

  public static LockKey ofField(Cell field) {
    return new LockKey(LockTarget.FIELD, field.node(), field.name());
  }

  /** All spellings of a name have one key. */
  public static LockKey ofSlot(Cell slot) {
    return new LockKey(LockTarget.SLOT, slot.node(), NodeNames.toNfc(slot.name()));
  }

  /** The block of IDs that an inserted node is stored in. */
  public static LockKey ofGroup(NodeId member) {
    return new LockKey(LockTarget.GROUP, TreeKeys.getFirstIdOfBlock(member), "");
  }

  public static LockKey ofResolution(TransactionId id) {
    return new LockKey(LockTarget.RESOLUTION, new NodeId(id.getHomeKey(), id.getNonce(), 0), "");
  }

  /** The IDs of a home key that have no verdict yet. No transaction has the nonce 0. */
  public static LockKey ofUndecidedIds(long homeKey) {
    return new LockKey(LockTarget.RESOLUTION, new NodeId(homeKey, 0, 0), "");
  }

  boolean isPartition() {
    return target == LockTarget.PARTITION;
  }

  /** Unlike an enum's, this hash is the same in every process. */
  @Override
  public int hashCode() {
    return (31 * target.getNumber() + node.hashCode()) * 31 + name.hashCode();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof LockKey key
        && target == key.target
        && node.equals(key.node)
        && name.equals(key.name);
  }
}
