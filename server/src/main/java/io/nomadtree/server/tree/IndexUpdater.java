package io.nomadtree.server.tree;

import io.nomadtree.server.proto.PartitionHead;
import io.nomadtree.server.proto.PartitionUpdate;
import io.nomadtree.server.proto.StoredSegment;
import io.nomadtree.server.storage.RangeCursor;
import io.nomadtree.server.storage.SortedEntries;
import java.util.ArrayList;
import java.util.List;

/**
 * One fold or one step of pruning of a partition. It changes a head, and adds the keys that go with
 * it to an update. It writes at most one segment, which replaces adjacent ones. For one use.
 */
final class IndexUpdater {
  /** Larger segments are merged once this many have similar sizes. */
  private static final int MERGE_WIDTH = 4;

  private static final byte[] ANY_KEY = {};

  private final PartitionCache cache;
  private final TreeLimits limits;
  private final PartitionHead.Builder head;
  private final PartitionUpdate.Builder update;
  private final long placementKey;
  private final long segmentId;
  private final List<StoredSegment> segments;

  /** The entries that follow {@link #segments}. */
  private SortedEntries foldedEntries = SortedEntries.EMPTY;

  /** The partition has never had a segment with {@code segmentId}. */
  IndexUpdater(
      PartitionCache cache,
      PartitionHead.Builder head,
      PartitionUpdate.Builder update,
      long segmentId) {
    this.cache = cache;
    this.head = head;
    this.update = update;
    this.segmentId = segmentId;
    limits = cache.caches.limits;
    placementKey = update.getPlacementKey();
    segments = List.copyOf(head.getSegmentsList());
  }

  /** Moves the first records of the tail, up to {@code finalThrough}, into a segment. */
  void fold(long finalThrough) {
    try (var cursor = new RecordCursor(cache.store, placementKey, head.getIndexedThrough())) {
      List<EncodedWrite> records =
          cursor.takeCommits(finalThrough, RecordCursor.limitBytes(limits.getStepBytes()));
      if (!records.isEmpty()) {
        foldRecords(records, records.getLast().getTimestamp(), cursor);
        replaceSegments(selectMergeStart(), segments.size());
      }
    }
  }

  /** Prunes the next records up to {@code horizon}, which is final. It folds them first. */
  void prune(long horizon) {
    long from = head.getPrunedThrough();
    if (horizon <= from) {
      return;
    }
    boolean isIndexed = from < head.getIndexedThrough();
    int endIndex = 0;
    while (endIndex < segments.size() && segments.get(endIndex).getThrough() <= from) {
      endIndex++;
    }
    // A step stays within one segment, or within the tail.
    long end =
        endIndex < segments.size()
            ? Math.min(horizon, segments.get(endIndex++).getThrough())
            : isIndexed ? Math.min(horizon, head.getIndexedThrough()) : horizon;
    try (var cursor = new RecordCursor(cache.store, placementKey, from)) {
      RecordPruner pruner = new RecordPruner(cache.store, update, limits);
      List<EncodedWrite> records = cursor.takeCommits(end, pruner::addRecord);
      long through = cursor.peekTimestamp() > end ? end : records.getLast().getTimestamp();
      if (!isIndexed) {
        foldRecords(records, through, cursor);
      }
      pruner.prune(this::openIndex, from, through);
      head.setPrunedThrough(through);
      update.setChangesIndex(true);
      if (through == end) {
        replaceSegments(selectPruningStart(endIndex), endIndex);
      } else if (!isIndexed) {
        replaceSegments(selectMergeStart(), endIndex);
      }
    }
  }

  private RangeCursor openIndex(int fingerprint) {
    List<RangeCursor> parts = cache.segments.openCursors(placementKey, segments, fingerprint);
    parts.addFirst(foldedEntries.openCursor());
    return IndexCursor.merge(parts);
  }

  /** {@code rest} is behind {@code records}, which are all of the tail up to {@code through}. */
  private void foldRecords(List<EncodedWrite> records, long through, RecordCursor rest) {
    foldedEntries =
        IndexDeriver.deriveSegment(
            records,
            fingerprint -> cache.segments.openCursors(placementKey, segments, fingerprint));
    head.setIndexedThrough(through);
    update.setChangesIndex(true);
    for (EncodedWrite record : records) {
      if (record.hasFields() && record.getTimestamp() > head.getLastFieldWrite()) {
        head.setLastFieldWrite(record.getTimestamp());
      }
    }
    LoadedHead tail = new LoadedHead(PartitionHead.getDefaultInstance());
    rest.takeCommits(NodeHistory.LATEST, RecordCursor.limitBytes(limits.getStepBytes()))
        .forEach(tail::addRecord);
    head.setHasLongTail(rest.peekTimestamp() != NodeHistory.LATEST);
    if (head.getHasLongTail()) {
      head.clearSummary();
    } else if (head.hasSummary()) {
      tail.serializeTail(head.getSummaryBuilder());
    }
  }

  /** Returns the first segment that the folded entries are merged with. */
  private int selectMergeStart() {
    long byteCount = foldedEntries.getByteCount();
    int selected = segments.size();
    for (int index = segments.size() - 1; index >= 0; index--) {
      long segmentBytes = segments.get(index).getByteCount();
      boolean isSmall = byteCount + segmentBytes <= limits.tailBytes();
      if (byteCount + segmentBytes > limits.getMaxSegmentBytes()
          || (!isSmall && 2 * segmentBytes > 3 * byteCount)) {
        break;
      }
      byteCount += segmentBytes;
      if (isSmall || segments.size() + 1 - index >= MERGE_WIDTH) {
        selected = index;
      }
    }
    return selected;
  }

  /** The earlier segments have versions that the pruned writes have replaced. */
  private int selectPruningStart(int endIndex) {
    long byteCount = foldedEntries.getByteCount();
    int index = endIndex;
    while (index > 0
        && (byteCount == 0
            || byteCount + segments.get(index - 1).getByteCount() <= limits.getMaxSegmentBytes())) {
      byteCount += segments.get(--index).getByteCount();
    }
    return index;
  }

  /** Merges the segments in {@code [startIndex, endIndex)} and the folded entries. */
  private void replaceSegments(int startIndex, int endIndex) {
    List<RangeCursor> parts = new ArrayList<>(List.of(foldedEntries.openCursor()));
    for (StoredSegment segment : segments.subList(startIndex, endIndex).reversed()) {
      parts.add(cache.segments.openCursor(placementKey, segment, false));
      SegmentWriter.deleteSegment(update, segment);
    }
    SegmentWriter writer = new SegmentWriter(update, segmentId, limits);
    RangeCursor entries = IndexCursor.merge(parts);
    byte[] lastPrunedVersion = null;
    for (entries.seek(ANY_KEY); entries.isWithin(ANY_KEY); entries.next()) {
      byte[] key = entries.getKey();
      if (TreeKeys.isFieldKey(key) && TreeKeys.getTimestamp(key) <= head.getPrunedThrough()) {
        if (lastPrunedVersion != null && TreeKeys.differOnlyInVersion(lastPrunedVersion, key)) {
          continue;
        }
        lastPrunedVersion = key;
      }
      writer.addEntry(key, entries.getValue());
    }
    StoredSegment merged =
        writer.finish(
            endIndex == segments.size()
                ? head.getIndexedThrough()
                : segments.get(endIndex - 1).getThrough());
    head.clearSegments().addAllSegments(segments.subList(0, startIndex));
    if (merged != null) {
      head.addSegments(merged);
    }
    head.addAllSegments(segments.subList(endIndex, segments.size()));
  }
}
