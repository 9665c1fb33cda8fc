package io.nomadtree.server.replication;

import io.nomadtree.server.storage.SyncMarker;
import java.nio.LongBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * The groups that have written since the node last started with an empty log, in the extension of
 * the {@link SyncMarker}. If the earlier disk returns, as a volume that is mounted late does, it
 * lacks only the writes of these groups. For one thread at a time.
 */
final class WrittenGroups {
  /** The machine had rebooted before that start. Sync tokens are odd. */
  private static final long UNKNOWN_TOKEN = 2;

  /** The marker's token at that start, or 0 if there was none, and then one bit for each group. */
  private final LongBuffer words;

  private final LongBuffer bits;

  WrittenGroups(SyncMarker marker) {
    words = marker.getExtension();
    bits = words.slice(1, words.limit() - 1);
  }

  /** {@code token} is the marker's value at a start with an empty log. */
  void beginTracking(long token) {
    words.put(0, token == 0 ? UNKNOWN_TOKEN : token);
    bits.put(0, new long[bits.limit()]);
  }

  /** Call it before the write, so that no crash can leave a write without its bit. */
  void addGroup(int groupId) {
    int index = groupId / Long.SIZE;
    bits.put(index, bits.get(index) | (1L << (groupId % Long.SIZE)));
  }

  /** Returns whether a disk that {@code matchesToken} can be the one from before that start. */
  boolean isTrackedSince(LongPredicate matchesToken) {
    long token = words.get(0);
    return token == UNKNOWN_TOKEN || (token != 0 && matchesToken.test(token));
  }

  List<Integer> listGroupIds() {
    return BitSet.valueOf(bits).stream().boxed().toList();
  }
}
