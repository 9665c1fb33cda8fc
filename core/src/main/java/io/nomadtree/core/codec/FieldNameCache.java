package io.nomadtree.core.codec;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The valid field names that one upload has used, by their UTF-8 bytes. A name is then decoded,
 * checked and hashed once, and later lookups compare references. For one thread at a time.
 */
final class FieldNameCache {
  /** Bounds a lookup. A name that finds no free slot among these replaces the first one's. */
  private static final int PROBE_COUNT = 4;

  private final byte[][] encodedNames;
  private final String[] names;

  /** {@code slotCount} is a power of two. */
  FieldNameCache(int slotCount) {
    encodedNames = new byte[slotCount][];
    names = new String[slotCount];
  }

  @Nullable String find(byte[] bytes, int start, int end) {
    int hash = computeHash(bytes, start, end);
    for (int probe = 0; probe < PROBE_COUNT; probe++) {
      int slot = (hash + probe) & (names.length - 1);
      byte[] encoded = encodedNames[slot];
      if (encoded == null) {
        return null;
      }
      if (ByteRanges.areEqual(encoded, 0, encoded.length, bytes, start, end)) {
        return names[slot];
      }
    }
    return null;
  }

  void add(byte[] bytes, int start, int end, String name) {
    int hash = computeHash(bytes, start, end);
    int slot = hash & (names.length - 1);
    for (int probe = PROBE_COUNT - 1; probe >= 0; probe--) {
      int candidate = (hash + probe) & (names.length - 1);
      slot = encodedNames[candidate] == null ? candidate : slot;
    }
    encodedNames[slot] = Arrays.copyOfRange(bytes, start, end);
    names[slot] = name;
  }

  private static int computeHash(byte[] bytes, int start, int end) {
    return start == end ? 0 : 31 * (end - start) + 7 * bytes[start] + 3 * bytes[end - 1];
  }
}
