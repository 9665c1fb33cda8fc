package io.nomadtree.server.shard;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.tree.Cell;
import java.util.function.LongConsumer;

/**
 * The keys by which a read waits at the {@link ReadGate}. A placement key stands for all data of
 * its partition. A read of only a header or a name uses narrower keys, which are hashes of the
 * locks that a write of it needs. A collision only adds a wait.
 */
public final class ReadKeys {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private ReadKeys() {}

  /**
   * Adds the keys of the header of {@code node}. An ensured node must be known from an edge, which
   * its shard applies together with the header.
   */
  public static void addHeaderKeys(NodeId node, LongConsumer keys) {
    keys.accept(getStructureKey(node));
    if (!node.isEnsured()) {
      keys.accept(hashLockKey(LockKey.ofGroup(node)));
    }
  }

  /**
   * Returns the key of the edges called {@code name}, in any spelling. The read also needs the
   * header keys of {@code parent}, because the attempt that creates it locks none of its names.
   */
  public static long getNameKey(NodeId parent, String name) {
    return hashLockKey(LockKey.ofSlot(new Cell(parent, name)));
  }

  /** Returns the key of the existing headers in the partition of {@code member}. */
  static long getStructureKey(NodeId member) {
    return hashLockKey(LockKey.ofPartition(member));
  }

  static long hashLockKey(LockKey key) {
    return key.node().placementKey() + MULTIPLIER * (1L + Integer.toUnsignedLong(key.hashCode()));
  }
}
