package io.nomadtree.server.tree;

import io.nomadtree.core.Hashes;
import java.util.Arrays;

/**
 * An insertion-ordered map from a long to a <em>row</em> of a fixed number of longs. It has no
 * object for an entry, so the garbage collector has nothing to mark, and an update dirties no card.
 * The index of a row is valid until its removal. Not thread-safe.
 */
final class LongRowMap {
  /** The index of no row. */
  static final int NONE = 0;

  // The columns before those of the caller.
  private static final int KEY = 0;
  private static final int NEXT_IN_BUCKET = 1;
  private static final int PREVIOUS = 2;
  private static final int NEXT = 3;
  private static final int HEADER_COLUMN_COUNT = 4;

  private static final int PAGE_BITS = 5;
  private static final int ROWS_PER_PAGE = 1 << PAGE_BITS;

  private final int rowLength;

  /** The row {@link #NONE} precedes the first row and follows the last one. */
  private long[][] pages = {};

  private int[] buckets = {};
  private int size;
  private int allocatedRowCount;

  /** The removed rows are linked by {@link #NEXT_IN_BUCKET}. */
  private int firstFreeRow;

  LongRowMap(int columnCount) {
    rowLength = HEADER_COLUMN_COUNT + columnCount;
    clear();
  }

  void clear() {
    pages = new long[][] {new long[ROWS_PER_PAGE * rowLength]};
    buckets = new int[ROWS_PER_PAGE];
    size = 0;
    allocatedRowCount = 1;
    firstFreeRow = NONE;
  }

  int size() {
    return size;
  }

  /** Returns the heap that one row takes, with its buckets. */
  int getRowBytes() {
    return rowLength * Long.BYTES + 2 * Integer.BYTES;
  }

  boolean isEmpty() {
    return size == 0;
  }

  /** Returns the row of {@code key}, or {@link #NONE}. */
  int findRow(long key) {
    int row = buckets[getBucket(key)];
    while (row != NONE && getKey(row) != key) {
      row = (int) read(row, NEXT_IN_BUCKET);
    }
    return row;
  }

  /** Appends a row of zeros for {@code key}, which the map must lack. */
  int addRow(long key) {
    if (++size > buckets.length) {
      buckets = new int[2 * buckets.length];
      for (int row = getFirstRow(); row != NONE; row = getNextRow(row)) {
        addToBucket(row);
      }
    }
    int row = allocateRow();
    write(row, KEY, key);
    addToBucket(row);
    linkLast(row);
    return row;
  }

  /** The map keeps its largest capacity until it is empty. */
  void removeRow(int row) {
    int bucket = getBucket(getKey(row));
    if (buckets[bucket] == row) {
      buckets[bucket] = (int) read(row, NEXT_IN_BUCKET);
    } else {
      int previous = buckets[bucket];
      while (read(previous, NEXT_IN_BUCKET) != row) {
        previous = (int) read(previous, NEXT_IN_BUCKET);
      }
      write(previous, NEXT_IN_BUCKET, read(row, NEXT_IN_BUCKET));
    }
    unlink(row);
    write(row, NEXT_IN_BUCKET, firstFreeRow);
    firstFreeRow = row;
    if (--size == 0 && pages.length > 1) {
      clear();
    }
  }

  void moveToEnd(int row) {
    unlink(row);
    linkLast(row);
  }

  /** Returns {@link #NONE} if the map is empty. */
  int getFirstRow() {
    return getNextRow(NONE);
  }

  /** Returns {@link #NONE} for the last row. */
  int getNextRow(int row) {
    return (int) read(row, NEXT);
  }

  long getKey(int row) {
    return read(row, KEY);
  }

  long getValue(int row, int column) {
    return read(row, HEADER_COLUMN_COUNT + column);
  }

  void setValue(int row, int column, long value) {
    write(row, HEADER_COLUMN_COUNT + column, value);
  }

  private int allocateRow() {
    int row = firstFreeRow;
    if (row != NONE) {
      firstFreeRow = (int) read(row, NEXT_IN_BUCKET);
      Arrays.fill(pages[row >>> PAGE_BITS], getOffset(row), getOffset(row) + rowLength, 0);
      return row;
    }
    row = allocatedRowCount++;
    if (row % ROWS_PER_PAGE == 0) {
      int page = row >>> PAGE_BITS;
      if (page == pages.length) {
        pages = Arrays.copyOf(pages, 2 * page);
      }
      pages[page] = new long[ROWS_PER_PAGE * rowLength];
    }
    return row;
  }

  private void addToBucket(int row) {
    int bucket = getBucket(getKey(row));
    write(row, NEXT_IN_BUCKET, buckets[bucket]);
    buckets[bucket] = row;
  }

  private void linkLast(int row) {
    int last = (int) read(NONE, PREVIOUS);
    write(row, PREVIOUS, last);
    write(row, NEXT, NONE);
    write(last, NEXT, row);
    write(NONE, PREVIOUS, row);
  }

  private void unlink(int row) {
    int previous = (int) read(row, PREVIOUS);
    int next = getNextRow(row);
    write(previous, NEXT, next);
    write(next, PREVIOUS, previous);
  }

  private int getBucket(long key) {
    return Hashes.getSlot(key, Integer.numberOfTrailingZeros(buckets.length));
  }

  private int getOffset(int row) {
    return (row & (ROWS_PER_PAGE - 1)) * rowLength;
  }

  private long read(int row, int column) {
    return pages[row >>> PAGE_BITS][getOffset(row) + column];
  }

  private void write(int row, int column, long value) {
    pages[row >>> PAGE_BITS][getOffset(row) + column] = value;
  }
}
