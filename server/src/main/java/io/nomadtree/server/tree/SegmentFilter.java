package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;

/** A Bloom filter of {@link Fingerprints}. Segments store it, so its hashing is a format. */
final class SegmentFilter {
  /** Gives one false positive in 300. */
  private static final int BITS_PER_FINGERPRINT = 12;

  private static final int PROBE_COUNT = 7;
  private static final int MIN_BYTES = 8;

  private SegmentFilter() {}

  static ByteString create(Fingerprints fingerprints) {
    byte[] bits = new byte[MIN_BYTES + fingerprints.getCount() * BITS_PER_FINGERPRINT / Byte.SIZE];
    fingerprints.forEach(
        fingerprint -> {
          for (int probe = 0; probe < PROBE_COUNT; probe++) {
            int index = getBitIndex(fingerprint, probe, bits.length);
            bits[index / Byte.SIZE] |= (byte) (1 << (index % Byte.SIZE));
          }
        });
    return UnsafeByteOperations.unsafeWrap(bits);
  }

  static boolean mayContain(ByteString filter, int fingerprint) {
    for (int probe = 0; probe < PROBE_COUNT; probe++) {
      int index = getBitIndex(fingerprint, probe, filter.size());
      if ((filter.byteAt(index / Byte.SIZE) & (1 << (index % Byte.SIZE))) == 0) {
        return false;
      }
    }
    return true;
  }

  private static int getBitIndex(int fingerprint, int probe, int byteCount) {
    int hash = fingerprint + probe * Integer.rotateLeft(fingerprint * 0x9e3779b9, Short.SIZE);
    return (int) ((Integer.toUnsignedLong(hash) * Byte.SIZE * byteCount) >>> Integer.SIZE);
  }
}
