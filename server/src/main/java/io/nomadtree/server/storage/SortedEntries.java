package io.nomadtree.server.storage;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An ordered map of byte strings in the heap. Immutable. */
public final class SortedEntries {
  public static final SortedEntries EMPTY = new SortedEntries(new Entry[0], 0);

  private static final int HEAP_BYTES_PER_ENTRY = 80;
  private static final Comparator<Entry> KEY_ORDER =
      (left, right) -> Arrays.compareUnsigned(left.key, right.key);

  @SuppressWarnings("ArrayRecordComponent") // Never compared, and never modified.
  public record Entry(byte[] key, ByteString value) {
    public int getByteCount() {
      return key.length + value.size();
    }
  }

  private final Entry[] entries;
  private final long byteCount;

  private SortedEntries(Entry[] entries, long byteCount) {
    this.entries = entries;
    this.byteCount = byteCount;
  }

  /** Returns this map with {@code additions}, of which the last one with each key counts. */
  public SortedEntries addAll(List<Entry> additions) {
    Entry[] added = additions.toArray(Entry[]::new);
    Arrays.sort(added, KEY_ORDER);
    Entry[] merged = new Entry[entries.length + added.length];
    long mergedBytes = byteCount;
    int count = 0;
    int from = 0;
    for (int i = 0; i < added.length; i++) {
      if (i + 1 < added.length && Arrays.equals(added[i].key, added[i + 1].key)) {
        continue;
      }
      int to = search(added[i].key, from);
      System.arraycopy(entries, from, merged, count, to - from);
      count += to - from;
      merged[count++] = added[i];
      mergedBytes += added[i].getByteCount();
      from = to;
      if (from < entries.length && Arrays.equals(entries[from].key, added[i].key)) {
        mergedBytes -= entries[from++].getByteCount();
      }
    }
    System.arraycopy(entries, from, merged, count, entries.length - from);
    return new SortedEntries(Arrays.copyOf(merged, count + entries.length - from), mergedBytes);
  }

  public List<Entry> getEntries() {
    return Collections.unmodifiableList(Arrays.asList(entries));
  }

  public long getByteCount() {
    return byteCount;
  }

  public long estimateHeapBytes() {
    return byteCount + (long) HEAP_BYTES_PER_ENTRY * entries.length;
  }

  /** The cursor need not be closed. */
  public RangeCursor openCursor() {
    return new RangeCursor(
        new KeyValueStore.Cursor() {
          private int index = entries.length;

          @Override
          public void seek(byte[] key) {
            index = search(key, 0);
          }

          @Override
          public void next() {
            index++;
          }

          @Override
          public byte @Nullable [] getKey() {
            return index < entries.length ? entries[index].key : null;
          }

          @Override
          public byte[] getValue() {
            return entries[index].value.toByteArray();
          }

          @Override
          public void close() {}
        },
        0);
  }

  /** Returns the first index from {@code from} on whose key is at least {@code key}. */
  private int search(byte[] key, int from) {
    int index =
        Arrays.binarySearch(
            entries, from, entries.length, new Entry(key, ByteString.EMPTY), KEY_ORDER);
    return index < 0 ? -index - 1 : index;
  }
}
