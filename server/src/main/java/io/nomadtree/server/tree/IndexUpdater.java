package io.nomadtree.server.tree;

import io.nomadtree.server.proto.HeadSummary;
import io.nomadtree.server.proto.PartitionHead;
import io.nomadtree.server.proto.PartitionUpdate;
import io.nomadtree.server.proto.StoredSegment;
import io.nomadtree.server.storage.RangeCursor;
import io.nomadtree.server.storage.SortedEntries;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * One fold, or one step of pruning, of a sweep or of a verification, of a partition. It changes a
 * head, and adds the keys that go with it to an update. It writes at most one segment, which
 * replaces adjacent ones, and a field catalog. For one use.
 *
 * <p>A segment is <em>provisional</em> while it reaches beyond the final timestamp. It is not
 * pruned or merged with a final one, so {@link #truncateIndex} never drops the entries of a final
 * segment. {@link PartitionRewriter} relies on that.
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
  private final long stepNumber;
  private final LongConsumer reserver;
  private long heapBytes;
  private final List<StoredSegment> segments;
  private final StoredSegment storedCatalog;

  /** The entries that {@link #segments} lack. */
  private SortedEntries foldedEntries = SortedEntries.EMPTY;

  /**
   * Creates the step.
   *
   * @param stepNumber is above that of each earlier step of the partition
   * @param reserver gets the step's estimated heap before that is allocated
   */
  IndexUpdater(
      PartitionCache cache,
      PartitionHead.Builder head,
      PartitionUpdate.Builder update,
      long stepNumber,
      LongConsumer reserver) {
    this.reserver = reserver;
    this.cache = cache;
    this.head = head;
    this.update = update;
    this.stepNumber = stepNumber;
    limits = cache.caches.limits;
    placementKey = update.getPlacementKey();
    segments = List.copyOf(head.getSegmentsList());
    storedCatalog = head.getFieldCatalog();
  }

  /** Moves the first records of the tail, up to {@code limit}, into a segment. */
  void fold(long limit, long finalThrough) {
    try (var cursor = new RecordCursor(cache.store, placementKey, head.getIndexedThrough())) {
      List<EncodedWrite> records =
          takeCommits(cursor, limit, RecordCursor.limitBytes(limits.getStepBytes()));
      if (!records.isEmpty()) {
        foldRecords(records, records.getLast().getTimestamp(), cursor);
        int firstIndex =
            head.getIndexedThrough() > finalThrough ? findSegmentAfter(finalThrough) : 0;
        mergeSegments(Math.max(firstIndex, selectMergeStart()), segments.size());
      }
    }
  }

  /** Prunes the next records up to {@code horizon}, which is final. It folds them first. */
  void prune(long horizon, long finalThrough) {
    long from = head.getPrunedThrough();
    int endIndex = findSegmentAfter(from);
    if (horizon <= from || isNextSegmentProvisional(from, finalThrough)) {
      return;
    }
    boolean isIndexed = from < head.getIndexedThrough();
    // A step stays within one segment, or within the tail.
    long end =
        endIndex < segments.size()
            ? Math.min(horizon, segments.get(endIndex++).getThrough())
            : isIndexed ? Math.min(horizon, head.getIndexedThrough()) : horizon;
    try (var cursor = new RecordCursor(cache.store, placementKey, from)) {
      RecordPruner pruner = new RecordPruner(cache.store, update, limits, this::openVersions, from);
      List<EncodedWrite> records = takeCommits(cursor, end, pruner::addRecord);
      long through = cursor.peekTimestamp() > end ? end : records.getLast().getTimestamp();
      if (!isIndexed) {
        foldRecords(records, through, cursor);
      }
      pruner.prune(through);
      head.setPrunedThrough(through).setNeedsSweep(head.getNeedsSweep() || pruner.hasEnding());
      update.setChangesIndex(true);
      if (through == end && through >= head.getLastPrunableWrite()) {
        FieldCatalog.deleteCatalog(head, update);
        mergeSegments(selectStart(endIndex, limits.getMaxSegmentBytes()), endIndex);
      } else if (!isIndexed) {
        mergeSegments(selectMergeStart(), endIndex);
      } else if (through == end && endIndex > 0) {
        mergeSegments(selectNeighborStart(endIndex), endIndex);
      }
    }
  }

  /**
   * Starts or continues a {@link DeletionSweeper}'s pass over the pruned records, oldest first. It
   * rewrites each segment after its records.
   */
  void sweep() {
    if (head.getSweptThrough() == head.getSweepHorizon()) {
      head.setNeedsSweep(false).setSweepHorizon(head.getPrunedThrough()).setSweptThrough(0);
    }
    update.setChangesIndex(true);
    long from = head.getSweptThrough();
    int index = findSegmentAfter(from);
    if (index == segments.size()) {
      head.setSweptThrough(head.getSweepHorizon());
      return;
    }
    long end = Math.min(head.getSweepHorizon(), segments.get(index).getThrough());
    try (var sweeper = new DeletionSweeper(cache, placementKey, head.getSweepHorizon());
        var cursor = new RecordCursor(cache.store, placementKey, from)) {
      List<EncodedWrite> records =
          takeCommits(cursor, end, RecordCursor.limitBytes(limits.getStepBytes()));
      records.forEach(record -> sweeper.sweepRecord(record, update));
      head.setSweptThrough(cursor.peekTimestamp() > end ? end : records.getLast().getTimestamp());
      if (head.getSweptThrough() == end && hasSweptEntry(segments.get(index), sweeper)) {
        replaceSegments(index, index + 1, sweeper::isDeletedVersion, sweeper::isFormerEdge);
      }
    }
    if (update.getPutKeysCount() + update.getDeletedKeysCount() > 0) {
      update.setDropsRows(true);
      head.getSummaryBuilder().clearRows().clearRowKeyCount();
    }
  }

  /**
   * Compares the next records up to {@code finalThrough} with a head that is not {@link
   * LoadedHead#isVerified}. It adds the references that a segment lacks, or drops a summary that
   * can lack one.
   */
  void verify(long finalThrough) {
    long from = head.getVerifiedThrough();
    int index = findSegmentAfter(from);
    int endIndex = Math.min(index + 1, segments.size());
    boolean isIndexed = from < head.getIndexedThrough();
    long rangeEnd =
        index < endIndex
            ? segments.get(index).getThrough()
            : isIndexed ? head.getIndexedThrough() : LoadedHead.getThrough(head);
    long end = Math.min(finalThrough, rangeEnd);
    if (end <= from) {
      return;
    }

    List<SortedEntries.Entry> missing = new ArrayList<>();
    try (var cursor = new RecordCursor(cache.store, placementKey, from)) {
      List<EncodedWrite> records =
          takeCommits(cursor, end, RecordCursor.limitBytes(limits.getStepBytes()));
      records.forEach(
          record -> missing.addAll(IndexDeriver.findUnindexedReferences(record, this::openIndex)));
      head.setVerifiedThrough(
          cursor.peekTimestamp() > end ? end : records.getLast().getTimestamp());
    }
    update.setChangesIndex(true);
    if (missing.isEmpty()) {
      return;
    }
    if (isIndexed) {
      foldedEntries = SortedEntries.EMPTY.addAll(missing);
      mergeSegments(index, endIndex);
    } else {
      head.clearSummary();
    }
  }

  /**
   * Extends the {@link FieldCatalog} if that is due. One of the other steps can follow, so that a
   * partition whose folds are always due gets its catalog too.
   */
  void extendFieldCatalog() {
    if (FieldCatalog.isExtensionDue(head, limits)) {
      // The IDs of the other segments are positive.
      StoredSegment extended =
          FieldCatalog.writeExtension(cache, head, update, ~stepNumber, this::reserveMemory);
      FieldCatalog.deleteCatalog(head, update);
      head.setFieldCatalog(extended);
      update.setChangesIndex(true);
    }
  }

  /** Drops the head and the segments, so that later steps derive them from all records again. */
  void clearIndex() {
    segments.forEach(segment -> SegmentWriter.deleteSegment(update, segment));
    FieldCatalog.deleteCatalog(head, update);
    head.clear();
    update.setChangesIndex(true).setDropsRows(true);
  }

  /** Drops the summary and the segments that reach {@code timestamp}. Later folds replace them. */
  void truncateIndex(long timestamp) {
    int keptCount = findSegmentAfter(timestamp - 1);
    // Pruning can have passed a range without records, which has no segment.
    long through =
        Math.max(
            head.getPrunedThrough(), keptCount == 0 ? 0 : segments.get(keptCount - 1).getThrough());
    segments
        .subList(keptCount, segments.size())
        .forEach(segment -> SegmentWriter.deleteSegment(update, segment));
    FieldCatalog.deleteCatalog(head, update);
    head.clearSegments()
        .addAllSegments(segments.subList(0, keptCount))
        .setIndexedThrough(through)
        .setVerifiedThrough(Math.min(head.getVerifiedThrough(), through))
        .clearSummary()
        .setHasLongTail(true);
    update.setChangesIndex(true).setDropsRows(true);
  }

  /** Returns whether the first segment that ends after {@code timestamp} is provisional. */
  boolean isNextSegmentProvisional(long timestamp, long finalThrough) {
    int index = findSegmentAfter(timestamp);
    return index < segments.size() && segments.get(index).getThrough() > finalThrough;
  }

  private List<EncodedWrite> takeCommits(
      RecordCursor cursor, long lastTimestamp, Predicate<EncodedWrite> isFull) {
    return cursor.takeCommits(
        lastTimestamp,
        record -> {
          reserveMemory(record.estimateDerivationBytes());
          return isFull.test(record);
        });
  }

  private void reserveMemory(long addedBytes) {
    heapBytes += addedBytes;
    reserver.accept(heapBytes);
  }

  private boolean hasSweptEntry(StoredSegment segment, DeletionSweeper sweeper) {
    RangeCursor entries = cache.segments.openCursor(placementKey, segment, true);
    for (entries.seek(ANY_KEY); entries.isWithin(ANY_KEY); entries.next()) {
      if (sweeper.isDeletedVersion(entries.getKey()) || sweeper.isFormerEdge(entries.getKey())) {
        return true;
      }
    }
    return false;
  }

  private int findSegmentAfter(long timestamp) {
    return SegmentReader.findSegmentAfter(segments, timestamp);
  }

  private long getSegmentBytes(int index) {
    return segments.get(index).getByteCount() + segments.get(index).getFormerEdges().getByteCount();
  }

  private RangeCursor openIndex(int fingerprint) {
    List<RangeCursor> parts = cache.segments.openCursors(placementKey, segments, fingerprint);
    parts.addFirst(foldedEntries.openCursor());
    return IndexCursor.merge(parts);
  }

  private RangeCursor openVersions(Cell cell) {
    return IndexCursor.merge(List.of(foldedEntries.openCursor(), openStoredVersions(cell)));
  }

  private RangeCursor openStoredVersions(Cell cell) {
    return VersionCursor.open(cache.segments, segments, storedCatalog, cell);
  }

  /** {@code rest} is behind {@code records}, which are all of the tail up to {@code through}. */
  private void foldRecords(List<EncodedWrite> records, long through, RecordCursor rest) {
    foldedEntries = IndexDeriver.deriveSegment(records, this::openStoredVersions);
    if (LoadedHead.isVerified(head)) {
      head.setVerifiedThrough(Math.max(head.getVerifiedThrough(), through));
    }
    head.setIndexedThrough(through);
    update.setChangesIndex(true);
    // A head without a summary has not seen these records.
    PartitionTops tops = new PartitionTops(head);
    for (EncodedWrite record : records) {
      tops.addRecord(record);
      if (record.isPrunable() && record.getTimestamp() > head.getLastPrunableWrite()) {
        head.setLastPrunableWrite(record.getTimestamp());
      }
    }
    tops.serialize(head);
    LoadedHead tail = new LoadedHead(PartitionHead.getDefaultInstance());
    for (EncodedWrite record;
        tail.getTailBytes() < limits.getStepBytes() && (record = rest.takeRecord()) != null; ) {
      tail.addRecord(record);
    }
    head.setHasLongTail(rest.peekTimestamp() != NodeHistory.LATEST);
    if (head.getHasLongTail()) {
      head.clearSummary();
    } else if (head.hasSummary()) {
      tail.serializeTail(head.getSummaryBuilder());
      extendSummary(head.getSummaryBuilder(), through);
    }
  }

  /** A summary lists all records above the final timestamp, which a provisional fold exceeds. */
  private void extendSummary(HeadSummary.Builder summary, long through) {
    if (through > summary.getThrough()) {
      var recent = new RecentRecords(summary.getRecentRecords(), summary.getRecentBound());
      recent.trim(through, limits.getRecentRecordCount());
      summary
          .setThrough(through)
          .setRecentRecords(recent.serialize())
          .setRecentBound(recent.getBound());
    }
  }

  /** Returns the first segment that the folded entries are merged with. */
  private int selectMergeStart() {
    long byteCount = foldedEntries.getByteCount();
    int selected = segments.size();
    for (int index = segments.size() - 1; index >= 0; index--) {
      long segmentBytes = getSegmentBytes(index);
      boolean isSmall = byteCount + segmentBytes <= 2L * limits.getPageBytes();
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

  /** Pruning shrinks segments, so the one before {@code endIndex} absorbs smaller predecessors. */
  private int selectNeighborStart(int endIndex) {
    return selectStart(
        endIndex, Math.min(limits.getMaxSegmentBytes(), 2 * getSegmentBytes(endIndex - 1)));
  }

  /**
   * Returns the first segment of a merge of up to {@code maxBytes}. Each segment that it omits can
   * keep one replaced version of a field.
   */
  private int selectStart(int endIndex, long maxBytes) {
    long byteCount = foldedEntries.getByteCount();
    int index = endIndex;
    while (index > 0 && (byteCount == 0 || byteCount + getSegmentBytes(index - 1) <= maxBytes)) {
      byteCount += getSegmentBytes(--index);
    }
    return index;
  }

  /** Merges the segments in {@code [startIndex, endIndex)} and the folded entries. */
  private void mergeSegments(int startIndex, int endIndex) {
    replaceSegments(startIndex, endIndex, _ -> false, _ -> false);
  }

  private void replaceSegments(
      int startIndex, int endIndex, Predicate<byte[]> isDropped, Predicate<byte[]> isFormerEdge) {
    List<StoredSegment> replaced = segments.subList(startIndex, endIndex);
    // The compressed pages exist in the update and in the serialized entry.
    reserveMemory(IntStream.range(startIndex, endIndex).mapToLong(this::getSegmentBytes).sum());
    replaced.forEach(segment -> SegmentWriter.deleteSegment(update, segment));
    SegmentWriter writer = new SegmentWriter(update, 2 * stepNumber, limits);
    SegmentWriter formerWriter = new SegmentWriter(update, 2 * stepNumber + 1, limits);
    RangeCursor formerEdges =
        openMerged(SortedEntries.EMPTY, SegmentReader.listFormerEdges(replaced));
    byte[] lastPrunedVersion = null;
    for (RangeCursor entries = openMerged(foldedEntries, replaced);
        entries.isWithin(ANY_KEY);
        entries.next()) {
      byte[] key = entries.getKey();
      if (TreeKeys.isFieldKey(key) && TreeKeys.getTimestamp(key) <= head.getPrunedThrough()) {
        if (lastPrunedVersion != null && TreeKeys.differOnlyInVersion(lastPrunedVersion, key)) {
          continue;
        }
        lastPrunedVersion = key;
      }
      if (isFormerEdge.test(key)) {
        for (; formerEdges.isBefore(key); formerEdges.next()) {
          formerWriter.addEntry(formerEdges.getKey(), formerEdges.getValue());
        }
        formerWriter.addEntry(key, entries.getValue());
      } else if (!isDropped.test(key)) {
        writer.addEntry(key, entries.getValue());
      }
    }
    for (; formerEdges.isWithin(ANY_KEY); formerEdges.next()) {
      formerWriter.addEntry(formerEdges.getKey(), formerEdges.getValue());
    }
    head.clearSegments().addAllSegments(segments.subList(0, startIndex));
    if (!writer.isEmpty() || !formerWriter.isEmpty()) {
      StoredSegment.Builder merged =
          writer
              .finish()
              .setThrough(
                  endIndex == segments.size()
                      ? head.getIndexedThrough()
                      : segments.get(endIndex - 1).getThrough());
      head.addSegments(
          formerWriter.isEmpty() ? merged : merged.setFormerEdges(formerWriter.finish()));
    }
    head.addAllSegments(segments.subList(endIndex, segments.size()));
  }

  /** Returns a cursor on the first of all entries. */
  private RangeCursor openMerged(SortedEntries newest, List<StoredSegment> older) {
    List<RangeCursor> parts = new ArrayList<>(List.of(newest.openCursor()));
    older
        .reversed()
        .forEach(segment -> parts.add(cache.segments.openCursor(placementKey, segment, true)));
    RangeCursor entries = IndexCursor.merge(parts);
    entries.seek(ANY_KEY);
    return entries;
  }
}
