package io.nomadtree.core.codec;

import java.util.Arrays;

/** Compares parts of byte arrays. The module android has its own version. */
final class ByteRanges {
  private ByteRanges() {}

  static boolean areEqual(
      byte[] left, int leftStart, int leftEnd, byte[] right, int rightStart, int rightEnd) {
    return Arrays.equals(left, leftStart, leftEnd, right, rightStart, rightEnd);
  }
}
