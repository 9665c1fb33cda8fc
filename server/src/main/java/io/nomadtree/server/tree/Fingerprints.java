package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.NodeId;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;

/**
 * A set of 32-bit hashes of what a partition's log has written, which proves that it lacks a block
 * or a name. Checkpoints store them, so the hash function is part of the format. One thread adds;
 * any thread reads.
 */
final class Fingerprints {
  private static final int BLOCK = 1;
  private static final int MODIFIED_BLOCK = 2;
  private static final int NAME = 3;

  /** Open addressing. 0 is an empty slot. */
  private volatile int[] slots;

  private int count;

  /** Reads the result of {@link #serialize}. */
  Fingerprints(ByteString serialized) {
    IntBuffer hashes = serialized.asReadOnlyByteBuffer().asIntBuffer();
    slots = new int[Integer.highestOneBit(Math.max(4, hashes.remaining() * 4 / 3)) * 2];
    while (hashes.hasRemaining()) {
      add(hashes.get());
    }
  }

  /** Stands for any write to the block of {@code node}, apart from edges and references. */
  static int ofBlock(NodeId node) {
    return computeHash(BLOCK, node.group(), TreeKeys.getBlockIndex(node.ordinal()), 0);
  }

  /** Stands for a header or field write to the block of {@code node}. */
  static int ofModifiedBlock(NodeId node) {
    return computeHash(MODIFIED_BLOCK, node.group(), TreeKeys.getBlockIndex(node.ordinal()), 0);
  }

  /** Stands for an edge write with the name. */
  static int ofName(Cell slot) {
    return computeHash(NAME, slot.node().group(), slot.node().ordinal(), slot.name().hashCode());
  }

  private static int computeHash(int kind, long group, int ordinal, int nameHash) {
    long hash = mix(mix(mix(group) + ((long) ordinal << Integer.SIZE) + nameHash) + kind);
    return (int) hash == 0 ? 1 : (int) hash;
  }

  private static long mix(long value) {
    long product = (value ^ value >>> Integer.SIZE) * 0x9e3779b97f4a7c15L;
    return product ^ product >>> Integer.SIZE;
  }

  boolean contains(int hash) {
    int[] table = slots;
    return table[findSlot(table, hash)] == hash;
  }

  /** Returns whether {@code hash} is new. */
  boolean add(int hash) {
    int[] table = slots;
    int slot = findSlot(table, hash);
    if (table[slot] == hash) {
      return false;
    }
    table[slot] = hash;
    if (++count * 4 > table.length * 3) {
      int[] larger = new int[2 * table.length];
      for (int existing : table) {
        larger[findSlot(larger, existing)] = existing;
      }
      slots = larger;
    }
    return true;
  }

  int getHeapBytes() {
    return Integer.BYTES * slots.length;
  }

  ByteString serialize() {
    ByteBuffer output = ByteBuffer.allocate(Integer.BYTES * count);
    for (int hash : slots) {
      if (hash != 0) {
        output.putInt(hash);
      }
    }
    return UnsafeByteOperations.unsafeWrap(output.array());
  }

  private static int findSlot(int[] table, int hash) {
    int slot = hash & (table.length - 1);
    while (table[slot] != 0 && table[slot] != hash) {
      slot = (slot + 1) & (table.length - 1);
    }
    return slot;
  }
}
