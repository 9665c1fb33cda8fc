package io.nomadtree.client.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;

/** A list of strings without unpaired surrogates, as their concatenation. Immutable. */
final class PackedStrings {
  private final String content;

  /** Where each string begins in {@code content}, and then its length. */
  private final int[] offsets;

  private PackedStrings(String content, int[] offsets) {
    this.content = content;
    this.offsets = offsets;
  }

  static <T> PackedStrings pack(List<T> items, Function<T, String> getString) {
    StringBuilder content = new StringBuilder();
    int[] offsets = new int[items.size() + 1];
    for (int i = 0; i < items.size(); i++) {
      offsets[i + 1] = content.append(getString.apply(items.get(i))).length();
    }
    return new PackedStrings(content.toString(), offsets);
  }

  /** Consumes a result of {@link #serialize}. {@code input} wraps a whole array. */
  @SuppressWarnings("ByteBufferBackingArray")
  static PackedStrings read(ByteBuffer input) {
    int[] offsets = new int[input.getInt()];
    int byteCount = input.getInt();
    input.asIntBuffer().get(offsets);
    int start = input.position() + Integer.BYTES * offsets.length;
    // Older Android lacks the override in ByteBuffer.
    ((Buffer) input).position(start + byteCount);
    return new PackedStrings(new String(input.array(), start, byteCount, UTF_8), offsets);
  }

  ByteString serialize() {
    ByteString bytes = ByteString.copyFromUtf8(content);
    byte[] header = new byte[Integer.BYTES * (2 + offsets.length)];
    ByteBuffer.wrap(header).asIntBuffer().put(offsets.length).put(bytes.size()).put(offsets);
    return ByteString.copyFrom(header).concat(bytes);
  }

  int getCount() {
    return offsets.length - 1;
  }

  String get(int index) {
    return content.substring(offsets[index], offsets[index + 1]);
  }

  /** Returns how many strings of a sorted list are below {@code bound}. */
  int countBelow(String bound) {
    return countWhile(index -> get(index).compareTo(bound) < 0);
  }

  /**
   * Returns the nearest string from {@code index} on that contains {@code word}, or -1. No
   * occurrence of {@code word} may span two strings.
   */
  int findNext(String word, int index, boolean isBackward) {
    int offset =
        isBackward
            ? content.lastIndexOf(word, offsets[index + 1] - 1)
            : content.indexOf(word, offsets[index]);
    return countWhile(other -> offsets[other] <= offset) - 1;
  }

  private int countWhile(IntPredicate isInPrefix) {
    int low = 0;
    for (int high = getCount(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (isInPrefix.test(middle)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
