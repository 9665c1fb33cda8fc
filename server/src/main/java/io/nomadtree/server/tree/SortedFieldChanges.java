package io.nomadtree.server.tree;

import io.nomadtree.server.tree.NetChanges.FieldChange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The last change of each field, in cell order. The timestamps are also in an array of their own,
 * so that a listing touches only the changes that it returns. For one thread at a time.
 */
final class SortedFieldChanges {
  private static final Comparator<FieldChange> ORDER =
      (left, right) -> compareCells(left.cell(), right.cell());

  private FieldChange[] changes = {};
  private long[] timestamps = {};
  private int count;

  private static int compareCells(Cell left, Cell right) {
    int order = left.node().compareTo(right.node());
    return order != 0 ? order : left.name().compareTo(right.name());
  }

  int getCount() {
    return count;
  }

  FieldChange get(int index) {
    return changes[index];
  }

  /** Returns the result of {@link Arrays#binarySearch} for {@code cell}. */
  int search(Cell cell) {
    return search(cell, count);
  }

  private int search(Cell cell, int endIndex) {
    int low = 0;
    int high = endIndex - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order = compareCells(changes[middle].cell(), cell);
      if (order == 0) {
        return middle;
      }
      if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -low - 1;
  }

  /** {@code change} has the cell of the one at {@code index}, or else keeps the order. */
  void set(int index, FieldChange change) {
    changes[index] = change;
    timestamps[index] = change.timestamp();
  }

  /** Inserts the changes of distinct cells that are not present yet. It sorts {@code added}. */
  void insertAll(List<FieldChange> added) {
    added.sort(ORDER);
    int endIndex = count;
    count += added.size();
    if (count > changes.length) {
      changes = Arrays.copyOf(changes, count + count / 2);
      timestamps = Arrays.copyOf(timestamps, changes.length);
    }
    for (int i = added.size() - 1; i >= 0; i--) {
      int index = -search(added.get(i).cell(), endIndex) - 1;
      System.arraycopy(changes, index, changes, index + i + 1, endIndex - index);
      System.arraycopy(timestamps, index, timestamps, index + i + 1, endIndex - index);
      set(index + i, added.get(i));
      endIndex = index;
    }
  }

  /** As {@link NetChanges#listFields}. */
  List<FieldChange> list(
      LongPredicate isNeeded, @Nullable Cell after, @Nullable Cell last, long maxBytes) {
    int endIndex = last == null ? count : findIndexAfter(last);
    List<FieldChange> listed = new ArrayList<>();
    long byteCount = 0;
    for (int i = after == null ? 0 : findIndexAfter(after); i < endIndex; i++) {
      if (isNeeded.test(timestamps[i])) {
        listed.add(changes[i]);
        byteCount += changes[i].update().size();
        if (byteCount >= maxBytes) {
          break;
        }
      }
    }
    return listed;
  }

  private int findIndexAfter(Cell cell) {
    int found = search(cell);
    return found >= 0 ? found + 1 : -found - 1;
  }
}
