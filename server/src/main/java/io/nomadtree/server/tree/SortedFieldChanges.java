package io.nomadtree.server.tree;

import io.nomadtree.core.codec.WireWriter;
import io.nomadtree.server.tree.NetChanges.FieldChange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The last change of each field, in cell order. The timestamps and the updates are also in arrays
 * of their own, so that a listing touches only the bytes that it copies. For one thread at a time.
 */
final class SortedFieldChanges {
  private static final Comparator<FieldChange> ORDER =
      (left, right) -> compareCells(left.cell(), right.cell());

  private FieldChange[] changes = {};
  private long[] timestamps = {};
  private byte[][] updates = {};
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
    updates[index] = change.update();
  }

  /** Inserts the changes of distinct cells that are not present yet. It sorts {@code added}. */
  void insertAll(List<FieldChange> added) {
    added.sort(ORDER);
    int endIndex = count;
    count += added.size();
    if (count > changes.length) {
      changes = Arrays.copyOf(changes, count + count / 2);
      timestamps = Arrays.copyOf(timestamps, changes.length);
      updates = Arrays.copyOf(updates, changes.length);
    }
    for (int i = added.size() - 1; i >= 0; i--) {
      int index = -search(added.get(i).cell(), endIndex) - 1;
      System.arraycopy(changes, index, changes, index + i + 1, endIndex - index);
      System.arraycopy(timestamps, index, timestamps, index + i + 1, endIndex - index);
      System.arraycopy(updates, index, updates, index + i + 1, endIndex - index);
      set(index + i, added.get(i));
      endIndex = index;
    }
  }

  /** As {@link NetChanges#copyFields}. */
  NetChanges.Listing list(
      LongPredicate isNeeded,
      @Nullable Cell after,
      @Nullable Cell last,
      long maxBytes,
      long copiedThrough,
      WireWriter output) {
    int endIndex = last == null ? count : findIndexAfter(last);
    List<FieldChange> listed = new ArrayList<>();
    long byteCount = 0;
    for (int i = after == null ? 0 : findIndexAfter(after); i < endIndex; i++) {
      if (isNeeded.test(timestamps[i])) {
        if (timestamps[i] <= copiedThrough) {
          output.addContent(updates[i], 0, updates[i].length);
        } else {
          listed.add(changes[i]);
        }
        byteCount += updates[i].length;
        if (byteCount >= maxBytes) {
          return new NetChanges.Listing(listed, changes[i].cell());
        }
      }
    }
    return new NetChanges.Listing(listed, null);
  }

  private int findIndexAfter(Cell cell) {
    int found = search(cell);
    return found >= 0 ? found + 1 : -found - 1;
  }
}
