package io.nomadtree.server.shard;

import io.nomadtree.server.storage.KeyBuilder;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.RangeCursor;
import java.nio.ByteBuffer;

/**
 * Divides a {@link ShardKeys.TransactionIndex} from its end, because cursors move only forward. It
 * reads keys alone.
 */
public final class IndexWindows {
  private IndexWindows() {}

  /**
   * Returns a timestamp from {@code after} on, such that the index at {@code prefix} has up to
   * {@code maxCount} entries strictly between it and {@code end}. It has at least one there, unless
   * the result is {@code after}.
   */
  public static long findWindowStart(
      KeyValueStore store, byte[] prefix, long after, long end, int maxCount) {
    try (RangeCursor cursor = new RangeCursor(store)) {
      if (countEntries(cursor, prefix, after, end, maxCount) <= maxCount) {
        return after;
      }
      // Above low are too many entries, and above high none.
      long low = after;
      long high = end - 1;
      while (true) {
        long middle = low + (high - low) / 2;
        int count = countEntries(cursor, prefix, middle, end, maxCount);
        if (count > maxCount) {
          low = middle;
        } else if (count == 0) {
          high = middle;
        } else {
          return middle;
        }
      }
    }
  }

  /** Stops counting above {@code maxCount}. */
  private static int countEntries(
      RangeCursor cursor, byte[] prefix, long after, long end, int maxCount) {
    int count = 0;
    cursor.seek(new KeyBuilder(prefix).addLong(after + 1).build());
    while (count <= maxCount
        && cursor.isWithin(prefix)
        && ByteBuffer.wrap(cursor.getKey()).getLong(prefix.length) < end) {
      count++;
      cursor.next();
    }
    return count;
  }
}
