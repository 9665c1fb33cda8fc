package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import io.nomadtree.core.codec.BigEndian;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The positions of a partition's latest records, in the order of their arrival. A get of such a
 * record reads one file, where a seek reads every file that has the partition. Not thread-safe.
 */
final class RecentRecords {
  private static final int TIMESTAMP = 0;
  private static final int NONCE_HASH = 8;

  /** Twice the part index, plus 1 if the record {@link EncodedWrite#changesTree}. */
  private static final int PART = 12;

  private static final int ITEM_BYTES = 16;

  /** A block in a larger transaction is found faster in the index. */
  private static final int MAX_SEARCHED_PART_COUNT = 2;

  private byte[] items;
  private int count;
  private long droppedCount;

  /** All records above this timestamp are listed. */
  private long bound;

  /** Reads the result of {@link #serialize}. */
  RecentRecords(ByteString serialized, long bound) {
    items = new byte[serialized.size() + 2 * ITEM_BYTES];
    serialized.copyTo(items, 0);
    count = serialized.size() / ITEM_BYTES;
    this.bound = bound;
  }

  ByteString serialize() {
    return ByteString.copyFrom(items, 0, count * ITEM_BYTES);
  }

  long getBound() {
    return bound;
  }

  /** Returns how many records have been listed. */
  long getTotalCount() {
    return droppedCount + count;
  }

  int getHeapBytes() {
    return items.length;
  }

  void add(EncodedWrite record) {
    int start = count++ * ITEM_BYTES;
    if (start == items.length) {
      items = Arrays.copyOf(items, 2 * start);
    }
    BigEndian.putLong(items, start + TIMESTAMP, record.getTimestamp());
    BigEndian.putInt(items, start + NONCE_HASH, Long.hashCode(record.getNonce()));
    BigEndian.putInt(
        items, start + PART, 2 * record.getPartIndex() + (record.changesTree() ? 1 : 0));
  }

  /** Drops the first records up to {@code timestamp}, while more than {@code keptCount} remain. */
  void trim(long timestamp, int keptCount) {
    int dropped = 0;
    for (; count - dropped > keptCount && getTimestamp(dropped) <= timestamp; dropped++) {
      bound = Math.max(bound, getTimestamp(dropped));
    }
    count -= dropped;
    droppedCount += dropped;
    System.arraycopy(items, dropped * ITEM_BYTES, items, 0, count * ITEM_BYTES);
  }

  /** Returns the listed records above {@code timestamp}. */
  List<ChangeLog.Position> listAbove(long timestamp) {
    return list(0, index -> getTimestamp(index) > timestamp);
  }

  /**
   * Returns all records from {@code timestamp} on, or null if some may lack or they exceed {@code
   * maxCount}.
   */
  @Nullable List<ChangeLog.Position> listAllFrom(long timestamp, int maxCount) {
    List<ChangeLog.Position> positions = listAbove(timestamp - 1);
    return timestamp > bound && positions.size() <= maxCount ? positions : null;
  }

  /** Returns the records in {@code (from, to]} that change the tree, or null if some may lack. */
  @Nullable List<ChangeLog.Position> listChanges(long from, long to) {
    return from < bound
        ? null
        : list(
            0,
            index ->
                getTimestamp(index) > from && getTimestamp(index) <= to && getPart(index) % 2 != 0);
  }

  /** Returns the records after the first {@code totalCount}, or null if some were dropped. */
  @Nullable List<ChangeLog.Position> listAfter(long totalCount) {
    return totalCount < droppedCount ? null : list((int) (totalCount - droppedCount), _ -> true);
  }

  /** Returns the first listed records that can have inserted nodes of {@code group}. */
  List<ChangeLog.Position> listOfGroup(long group) {
    int hash = Long.hashCode(group);
    List<ChangeLog.Position> parts =
        list(0, index -> BigEndian.getInt(items, index * ITEM_BYTES + NONCE_HASH) == hash);
    return parts.subList(0, Math.min(parts.size(), MAX_SEARCHED_PART_COUNT));
  }

  /** The result is in commit order. */
  private List<ChangeLog.Position> list(int firstIndex, IntPredicate isIncluded) {
    List<ChangeLog.Position> positions = new ArrayList<>();
    for (int index = firstIndex; index < count; index++) {
      if (isIncluded.test(index)) {
        positions.add(new ChangeLog.Position(getTimestamp(index), getPart(index) / 2));
      }
    }
    positions.sort(ChangeLog.Position.ORDER);
    return positions;
  }

  private long getTimestamp(int index) {
    return BigEndian.getLong(items, index * ITEM_BYTES + TIMESTAMP);
  }

  private int getPart(int index) {
    return BigEndian.getInt(items, index * ITEM_BYTES + PART);
  }
}
