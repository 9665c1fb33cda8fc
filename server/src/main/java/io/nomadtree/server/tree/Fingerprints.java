package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NodeNames;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.function.IntConsumer;

/**
 * A set of 32-bit hashes of what a part of a partition's index has, which proves that it lacks a
 * block or a name. Heads and segments store them, so the hash function is part of the format. One
 * thread adds; any thread reads.
 */
final class Fingerprints {
  /** Every set that is not empty contains it. */
  static final int ANY = 0;

  private static final int BLOCK = 1;
  private static final int MODIFIED_BLOCK = 2;
  private static final int NAME = 3;
  private static final int EDGES = 4;

  /** Open addressing. 0 is an empty slot. */
  private volatile int[] slots;

  private volatile int count;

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

  /** Stands for an edge or a reference of any node in the block of {@code node}. */
  static int ofEdges(NodeId node) {
    return computeHash(EDGES, node.group(), TreeKeys.getBlockIndex(node.ordinal()), 0);
  }

  /**
   * Stands for an edge write with any spelling of the name. An edge within a block is not written.
   */
  static int ofName(Cell slot) {
    return slot.name().isEmpty()
        ? ofEdges(slot.node())
        : computeHash(
            NAME,
            slot.node().group(),
            slot.node().ordinal(),
            NodeNames.toNfc(slot.name()).hashCode());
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
    return hash == ANY ? !isEmpty() : table[findSlot(table, hash)] == hash;
  }

  boolean isEmpty() {
    return count == 0;
  }

  int getCount() {
    return count;
  }

  /** Adds the fingerprints of the index entries of {@code record}. */
  void addRecord(EncodedWrite record) {

    record.forEachFieldNode(this::addModification);
    record.forEachEdge(edge -> addEdge(edge.getSlot()));
    record.forEachReferenceTarget(target -> add(ofEdges(target)));
    record.forEachHeader((node, _) -> addModification(node));
    record.forEachBlock(block -> add(ofBlock(block.getFirstId())));
  }

  void addIndexKey(byte[] key) {
    NodeId firstId = TreeKeys.getFirstId(key);
    if (TreeKeys.isBlockKey(key)) {
      add(ofBlock(firstId));
    } else if (TreeKeys.isEdgeKey(key)) {
      addEdge(TreeKeys.getCell(key));
    } else if (TreeKeys.isReferenceKey(key)) {
      add(ofEdges(firstId));
    } else {
      addModification(firstId);
    }
  }

  private void addModification(NodeId node) {
    add(ofModifiedBlock(node));
    add(ofBlock(node));
  }

  private void addEdge(Cell slot) {
    add(ofEdges(slot.node()));
    add(ofName(slot));
  }

  void forEach(IntConsumer action) {
    for (int hash : slots) {
      if (hash != 0) {
        action.accept(hash);
      }
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // One thread adds.
  private void add(int hash) {
    int[] table = slots;
    int slot = findSlot(table, hash);
    if (table[slot] == hash) {
      return;
    }
    table[slot] = hash;
    if (++count * 4 > table.length * 3) {
      int[] larger = new int[2 * table.length];
      for (int existing : table) {
        larger[findSlot(larger, existing)] = existing;
      }
      slots = larger;
    }
  }

  int getHeapBytes() {
    return Integer.BYTES * slots.length;
  }

  ByteString serialize() {
    ByteBuffer output = ByteBuffer.allocate(Integer.BYTES * count);
    forEach(output::putInt);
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
