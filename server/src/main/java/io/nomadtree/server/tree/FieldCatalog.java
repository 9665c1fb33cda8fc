package io.nomadtree.server.tree;

import io.nomadtree.server.proto.FieldCatalogEntry;
import io.nomadtree.server.proto.PartitionHead;
import io.nomadtree.server.proto.PartitionHeadOrBuilder;
import io.nomadtree.server.proto.PartitionUpdate;
import io.nomadtree.server.proto.StoredSegment;
import io.nomadtree.server.storage.KeyBuilder;
import io.nomadtree.server.storage.RangeCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Maintains the <em>field catalog</em> of a partition with a long history. It has the format of a
 * segment, and one entry for each field that was written up to its {@code through}, with the last
 * commits that wrote it. A reader lists those fields and finds their versions without opening each
 * segment. It has no values, and a reader tolerates commits whose versions are gone, so pruning,
 * sweeps and erasures leave it unchanged.
 */
final class FieldCatalog {
  /** An entry with fewer timestamps has all. They suffice for a {@link FieldLoader}. */
  static final int MAX_TIMESTAMP_COUNT = 8;

  private static final byte[] ANY_KEY = {};

  private FieldCatalog() {}

  /** Returns the key of a field's entry, which follows its versions in a merged cursor. */
  static byte[] createKey(byte[] versionsPrefix) {
    return TreeKeys.appendVersion(new KeyBuilder(versionsPrefix), 0, 1);
  }

  /** Returns whether {@code fieldKey} is that of an entry, and not of a version. */
  static boolean isEntryKey(byte[] fieldKey) {
    return TreeKeys.getTimestamp(fieldKey) == 0;
  }

  /** Returns the catalog, if any, and then the segments with later records. */
  static List<StoredSegment> listFieldSegments(PartitionHeadOrBuilder head) {
    if (!head.hasFieldCatalog()) {
      return head.getSegmentsList();
    }
    List<StoredSegment> segments = new ArrayList<>(List.of(head.getFieldCatalog()));
    segments.addAll(listSegmentsAfter(head, head.getFieldCatalog().getThrough()));
    return segments;
  }

  /** An extension rewrites the catalog in one log entry, so it waits for as many new bytes. */
  static boolean isExtensionDue(PartitionHeadOrBuilder head, TreeLimits limits) {
    long catalogBytes = head.getFieldCatalog().getByteCount();
    long from = Math.max(head.getFieldCatalog().getThrough(), head.getPrunedThrough());
    if (catalogBytes >= limits.getMaxSegmentBytes() || head.getLastPrunableWrite() <= from) {
      return false;
    }
    long newBytes = 0;
    for (StoredSegment segment : listSegmentsAfter(head, from)) {
      newBytes += segment.getByteCount();
    }
    return newBytes >= Math.max(catalogBytes, limits.getMaxSegmentBytes() / 2);
  }

  /**
   * Returns a catalog that also covers the next segments of {@code head}, all of which are stored,
   * and adds its keys to {@code update}.
   *
   * @param reserver gets the bytes that it will read
   */
  static StoredSegment writeExtension(
      PartitionCache cache,
      PartitionHeadOrBuilder head,
      PartitionUpdate.Builder update,
      long id,
      LongConsumer reserver) {
    StoredSegment previous = head.getFieldCatalog();
    long placementKey = update.getPlacementKey();
    List<RangeCursor> parts = new ArrayList<>();
    parts.add(cache.segments.openCursor(placementKey, previous, /* isMerging= */ true));
    long through = previous.getThrough();
    long byteCount = 0;
    for (StoredSegment segment : listSegmentsAfter(head, through)) {
      if (byteCount > 0
          && byteCount + segment.getByteCount() > cache.caches.limits.getMaxSegmentBytes()) {
        break;
      }
      parts.add(cache.segments.openCursor(placementKey, segment, /* isMerging= */ true));
      byteCount += segment.getByteCount();
      through = segment.getThrough();
    }
    reserver.accept(previous.getByteCount() + byteCount);

    SegmentWriter writer = new SegmentWriter(update, id, cache.caches.limits);
    RangeCursor entries = IndexCursor.merge(parts);
    for (entries.seek(ANY_KEY); entries.isWithin(ANY_KEY); ) {
      if (TreeKeys.isFieldKey(entries.getKey())) {
        addEntry(entries, previous.getThrough(), writer);
      } else {
        entries.next();
      }
    }
    return writer.finish().setThrough(through).build();
  }

  /** Removes the catalog of {@code head}, if any, and adds the deletion of its keys. */
  static void deleteCatalog(PartitionHead.Builder head, PartitionUpdate.Builder update) {
    if (head.hasFieldCatalog()) {
      SegmentWriter.deleteSegment(update, head.getFieldCatalog());
      head.clearFieldCatalog();
    }
  }

  /**
   * Moves {@code entries} past its field. The previous entry has the commits up to {@code from}.
   */
  private static void addEntry(RangeCursor entries, long from, SegmentWriter writer) {
    byte[] prefix = TreeKeys.removeVersion(entries.getKey());
    byte[] key = createKey(prefix);
    List<Long> timestamps = new ArrayList<>();
    for (; entries.isBefore(key) && timestamps.size() < MAX_TIMESTAMP_COUNT; entries.next()) {
      long timestamp = TreeKeys.getTimestamp(entries.getKey());
      if (timestamp <= from) {
        break;
      }
      if (timestamps.isEmpty() || timestamps.getLast() != timestamp) {
        timestamps.add(timestamp);
      }
    }
    entries.advanceTo(key);
    if (entries.isWithin(key)) {
      timestamps.addAll(entries.parseValue(FieldCatalogEntry.parser()).getTimestampsList());
      entries.next();
    }
    writer.addEntry(
        key,
        FieldCatalogEntry.newBuilder()
            .addAllTimestamps(
                timestamps.subList(0, Math.min(timestamps.size(), MAX_TIMESTAMP_COUNT)))
            .build()
            .toByteArray());
  }

  private static List<StoredSegment> listSegmentsAfter(
      PartitionHeadOrBuilder head, long timestamp) {
    List<StoredSegment> segments = head.getSegmentsList();
    return segments.subList(SegmentReader.findSegmentAfter(segments, timestamp), segments.size());
  }
}
