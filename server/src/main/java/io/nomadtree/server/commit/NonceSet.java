package io.nomadtree.server.commit;

import io.nomadtree.core.Hashes;

/**
 * A set of transaction nonces, which are not 0. Planning and evaluation ask it about every node, so
 * it boxes nothing. For one thread at a time.
 */
final class NonceSet {
  /** Open addressing, at most a quarter full. */
  private final long[] slots;

  private final int slotBits;

  NonceSet(int maxSize) {
    slotBits = Integer.SIZE - Integer.numberOfLeadingZeros(4 * Math.max(1, maxSize) - 1);
    slots = new long[1 << slotBits];
  }

  void add(long nonce) {
    slots[findSlot(nonce)] = nonce;
  }

  boolean contains(long nonce) {
    return slots[findSlot(nonce)] != 0;
  }

  /** Returns the slot that holds {@code nonce}, or the empty one where it belongs. */
  private int findSlot(long nonce) {
    int slot = Hashes.getSlot(nonce, slotBits);
    while (slots[slot] != 0 && slots[slot] != nonce) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }
}
