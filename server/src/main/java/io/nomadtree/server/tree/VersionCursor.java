package io.nomadtree.server.tree;

import io.nomadtree.core.codec.BigEndian;
import io.nomadtree.server.proto.FieldCatalogEntry;
import io.nomadtree.server.proto.StoredSegment;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.RangeCursor;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The versions of one field in a partition's segments, newest first. The ranges of the segments are
 * disjoint, so it opens one at a time, and only when it needs that one. For one thread at a time.
 */
final class VersionCursor implements KeyValueStore.Cursor {
  private final SegmentReader reader;
  private final List<StoredSegment> segments;
  private final StoredSegment catalog;
  private final long placementKey;
  private final byte[] prefix;
  private final int fingerprint;
  private @Nullable List<Long> catalogTimestamps;
  private @Nullable RangeCursor current;
  private int segmentIndex;

  private VersionCursor(
      SegmentReader reader, List<StoredSegment> segments, StoredSegment catalog, Cell cell) {
    this.reader = reader;
    this.segments = segments;
    this.catalog = catalog;
    placementKey = cell.node().placementKey();
    prefix = TreeKeys.createVersionsPrefix(cell);
    fingerprint = Fingerprints.ofModifiedBlock(cell.node());
  }

  /**
   * Each target of the cursor must begin with the field's prefix. Its moves can throw {@link
   * SegmentReader.DeletedSegmentException}.
   *
   * @param catalog the {@link FieldCatalog}, or the default instance
   */
  static RangeCursor open(
      SegmentReader reader, List<StoredSegment> segments, StoredSegment catalog, Cell cell) {
    return RangeCursor.of(new VersionCursor(reader, segments, catalog, cell));
  }

  @Override
  public void seek(byte[] target) {
    long timestamp =
        target.length == prefix.length
            ? NodeHistory.LATEST
            : ~BigEndian.getLong(target, prefix.length);
    int index = SegmentReader.findSegmentAfter(segments, timestamp - 1);
    seekFrom(Math.min(index, segments.size() - 1), target);
  }

  @Override
  public void next() {
    RangeCursor opened = Objects.requireNonNull(current);
    opened.next();
    if (!opened.isWithin(prefix)) {
      seekFrom(segmentIndex - 1, prefix);
    }
  }

  @Override
  public byte @Nullable [] getKey() {
    return current == null ? null : current.getKey();
  }

  @Override
  public byte[] getValue() {
    return Objects.requireNonNull(current).getValue();
  }

  @Override
  public void close() {}

  private void seekFrom(int newestIndex, byte[] target) {
    current = null;
    for (int index = findCandidate(newestIndex); index >= 0; index = findCandidate(index - 1)) {
      if (reader.mayContain(placementKey, segments.get(index), fingerprint)) {
        RangeCursor cursor =
            reader.openCursor(placementKey, segments.get(index), /* isMerging= */ false);
        cursor.seek(target);
        if (cursor.isWithin(prefix)) {
          current = cursor;
          segmentIndex = index;
          return;
        }
      }
    }
  }

  /** Returns the last segment up to {@code index} that the catalog does not rule out, or -1. */
  private int findCandidate(int index) {
    if (index < 0 || segments.get(index).getThrough() > catalog.getThrough()) {
      return index;
    }
    List<Long> timestamps = loadCatalogTimestamps();
    for (long timestamp : timestamps) {
      if (timestamp <= segments.get(index).getThrough()) {
        return SegmentReader.findSegmentAfter(segments, timestamp - 1);
      }
    }
    return timestamps.size() < FieldCatalog.MAX_TIMESTAMP_COUNT ? -1 : index;
  }

  private List<Long> loadCatalogTimestamps() {
    if (catalogTimestamps == null) {
      RangeCursor entries = reader.openCursor(placementKey, catalog, /* isMerging= */ false);
      entries.seek(prefix);
      catalogTimestamps =
          entries.isWithin(prefix)
              ? entries.parseValue(FieldCatalogEntry.parser()).getTimestampsList()
              : List.of();
    }
    return catalogTimestamps;
  }
}
