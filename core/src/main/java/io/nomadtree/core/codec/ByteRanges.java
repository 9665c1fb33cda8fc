package io.nomadtree.core.codec;

import java.util.Arrays;

/** Compares parts of byte arrays. The module android has its own version. */
final class ByteRanges {
  /** For a name of this size, the library's range checks and calls cost more than the loop. */
  private static final int MAX_SHORT_LENGTH = 16;

  private ByteRanges() {}

  static boolean areEqual(
      byte[] left, int leftStart, int leftEnd, byte[] right, int rightStart, int rightEnd) {
    int length = leftEnd - leftStart;
    if (length != rightEnd - rightStart) {
      return false;
    }
    if (length <= MAX_SHORT_LENGTH) {
      int index = 0;
      while (index < length && left[leftStart + index] == right[rightStart + index]) {
        index++;
      }
      return index == length;
    }
    return Arrays.equals(left, leftStart, leftEnd, right, rightStart, rightEnd);
  }
}
