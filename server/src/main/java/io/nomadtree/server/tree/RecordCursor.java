package io.nomadtree.server.tree;

import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.RangeCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads a partition's stored records in commit order, from one snapshot of the store. */
final class RecordCursor implements AutoCloseable {
  private final RangeCursor cursor;
  private final byte[] prefix;

  /** Starts behind the commit at {@code afterTimestamp}. */
  RecordCursor(KeyValueStore store, long placementKey, long afterTimestamp) {
    cursor = RangeCursor.openWithinPrefix(store);
    prefix = TreeKeys.createChangePrefix().addLong(placementKey).build();
    try {
      cursor.seek(ChangeLog.createKey(placementKey, afterTimestamp + 1, 0));
    } catch (RuntimeException e) {
      cursor.close();
      throw e;
    }
  }

  /** Returns the timestamp of the next record, or {@link NodeHistory#LATEST} at the end. */
  long peekTimestamp() {
    return cursor.isWithin(prefix) ? ChangeLog.getTimestamp(cursor.getKey()) : NodeHistory.LATEST;
  }

  /** Returns null at the end. */
  @Nullable EncodedWrite takeRecord() {
    if (!cursor.isWithin(prefix)) {
      return null;
    }
    EncodedWrite record = new EncodedWrite(UnsafeByteOperations.unsafeWrap(cursor.getValue()));
    cursor.next();
    return record;
  }

  /** Returns whole commits up to {@code lastTimestamp}, until one makes {@code isFull} true. */
  List<EncodedWrite> takeCommits(long lastTimestamp, Predicate<EncodedWrite> isFull) {
    List<EncodedWrite> records = new ArrayList<>();
    for (long end = lastTimestamp; cursor.isWithin(prefix) && peekTimestamp() <= end; ) {
      EncodedWrite record = Objects.requireNonNull(takeRecord());
      records.add(record);
      if (isFull.test(record)) {
        end = record.getTimestamp();
      }
    }
    return records;
  }

  /** Returns an argument for {@link #takeCommits} that is true from {@code maxBytes} on. */
  static Predicate<EncodedWrite> limitBytes(long maxBytes) {
    long[] byteCount = {0};
    return record -> (byteCount[0] += record.getSerialized().size()) >= maxBytes;
  }

  @Override
  public void close() {
    cursor.close();
  }
}
