package io.nomadtree.server.tree;

import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.server.storage.RangeCursor;
import io.nomadtree.server.storage.SortedEntries;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the store holds of a partition that is not indexed.
 *
 * @param packedEntries the index entries of the records that pruning has removed
 * @param packedThrough at least the timestamp of each of those records, or 0
 * @param records the later ones, in commit order
 */
record LogContent(
    List<SortedEntries.Entry> packedEntries, long packedThrough, List<EncodedWrite> records) {
  /** Reads a log that has no packs. */
  static LogContent readUnpacked(RangeCursor cursor, long placementKey) {
    return new LogContent(List.of(), 0, readRecords(cursor, placementKey, 0, NodeHistory.LATEST));
  }

  static LogContent read(RangeCursor cursor, long placementKey) {
    List<SortedEntries.Entry> entries = new ArrayList<>();
    long packedThrough = 0;
    byte[] prefix = TreeKeys.createPackPrefix().addLong(placementKey).build();
    for (cursor.seek(prefix); cursor.isWithin(prefix); cursor.next()) {
      packedThrough =
          Math.max(packedThrough, Packs.decode(placementKey, cursor.getValue(), entries));
    }
    // A backup can hold records together with the pack that replaced them.
    return new LogContent(
        entries,
        packedThrough,
        readRecords(cursor, placementKey, packedThrough, NodeHistory.LATEST));
  }

  /** Returns the records in {@code (from, to]}. */
  static List<EncodedWrite> readRecords(RangeCursor cursor, long placementKey, long from, long to) {
    byte[] prefix = TreeKeys.createChangePrefix().addLong(placementKey).build();
    List<EncodedWrite> records = new ArrayList<>();
    for (cursor.seek(ChangeLog.createKey(placementKey, from + 1, 0));
        cursor.isWithin(prefix) && ChangeLog.getTimestamp(cursor.getKey()) <= to;
        cursor.next()) {
      records.add(new EncodedWrite(UnsafeByteOperations.unsafeWrap(cursor.getValue())));
    }
    return records;
  }

  @Nullable EncodedWrite findRecord(ChangeLog.Position position) {
    for (EncodedWrite record : records) {
      if (record.getTimestamp() == position.timestamp()
          && record.getPartIndex() == position.partIndex()) {
        return record;
      }
    }
    return null;
  }

  SortedEntries deriveIndex() {
    return IndexDeriver.extend(SortedEntries.EMPTY.addAll(packedEntries), records);
  }
}
