package io.nomadtree.core.codec;

import java.nio.ByteBuffer;

/** Replaces the class in the module core, because Android before 13 compares only whole arrays. */
final class ByteRanges {
  private ByteRanges() {}

  static boolean areEqual(
      byte[] left, int leftStart, int leftEnd, byte[] right, int rightStart, int rightEnd) {
    return ByteBuffer.wrap(left, leftStart, leftEnd - leftStart)
        .equals(ByteBuffer.wrap(right, rightStart, rightEnd - rightStart));
  }
}
