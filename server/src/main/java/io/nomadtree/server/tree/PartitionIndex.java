package io.nomadtree.server.tree;

import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.storage.RangeCursor;
import io.nomadtree.server.storage.SortedEntries;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Opens the parts of a partition's index: its segments, and the entries of its <em>tail</em>, the
 * later records, which are derived when a read needs them. For one thread at a time.
 */
final class PartitionIndex {
  /** Deriving more could exhaust the heap. A fold soon shortens such a tail. */
  private static final int MAX_DERIVED_BYTES = 16 << 20;

  /** The entries of at least the first {@code recordCount} of a head's recent records. */
  record Tail(SortedEntries entries, long recordCount) {}

  private record Listing(@Nullable List<ChangeLog.Position> positions, long totalCount) {}

  final Partition partition;
  final LoadedHead head;
  private final PartitionCache cache;
  private final long placementKey;
  private @Nullable Tail tail;
  private long tailBatchNumber;

  PartitionIndex(PartitionCache cache, Partition partition, LoadedHead head) {
    this.cache = cache;
    this.partition = partition;
    this.head = head;
    placementKey = partition.getPlacementKey();
  }

  /** Returns whether it has each applied batch. */
  @SuppressWarnings("ReferenceEquality")
  boolean isCurrent() {
    return partition.getHead() == head && cache.isCurrent(partition);
  }

  /** Returns false only if no entry has {@code fingerprint}. */
  boolean mayContain(int fingerprint) {
    if (head.fingerprints.contains(fingerprint)) {
      return true;
    }
    for (int i = 0; i < head.segments.size(); i++) {
      if (cache.segments.mayContain(placementKey, head.segments.get(i), fingerprint)) {
        return true;
      }
    }
    return false;
  }

  boolean hasDerivedTail() {
    return tail != null || cache.caches.findIndexPart(head, Tail.class) != null;
  }

  <T extends @Nullable Object> T queryRecords(Function<RecentRecords, T> query) {
    return partition.queryRecords(head, query);
  }

  /**
   * Returns cursors on the parts that can have {@code fingerprint}, newest first. They lack the
   * former edges that were removed up to {@code oldestTimestamp}.
   */
  List<RangeCursor> openCursors(int fingerprint, long oldestTimestamp) {
    List<RangeCursor> cursors =
        cache.segments.openCursors(placementKey, head.segments, fingerprint);
    if (oldestTimestamp < head.sweepHorizon) {
      cursors.addAll(
          cache.segments.openCursors(
              placementKey, SegmentReader.listFormerEdges(head.segments), fingerprint));
    }
    if (head.fingerprints.contains(fingerprint)) {
      cursors.addFirst(getTail().entries.openCursor());
    }
    return cursors;
  }

  /** Returns null if one of the records has been pruned. */
  @Nullable List<EncodedWrite> loadRecords(List<ChangeLog.Position> positions) {
    List<EncodedWrite> records = new ArrayList<>(positions.size());
    for (ChangeLog.Position position : positions) {
      EncodedWrite record = ChangeLog.loadRecord(cache.store, placementKey, position);
      if (record == null) {
        return null;
      }
      records.add(record);
    }
    return records;
  }

  private Tail getTail() {
    long batchNumber = partition.getLastBatchNumber();
    if (tail == null || tailBatchNumber != batchNumber) {
      // One reader derives it for all.
      synchronized (head) {
        Tail cached = cache.caches.findIndexPart(head, Tail.class);
        Tail known = cached != null ? cached : head.lastTail.get();
        tail = extendTail(known);
        if (known == null || tail.recordCount != known.recordCount) {
          head.lastTail = new WeakReference<>(tail);
          cache.caches.putIndexPart(head, tail, tail.entries.estimateHeapBytes());
        }
      }
      tailBatchNumber = batchNumber;
    }
    return tail;
  }

  private Tail extendTail(@Nullable Tail known) {
    Listing listing =
        queryRecords(
            recent ->
                new Listing(
                    head.getTailBytes() > MAX_DERIVED_BYTES
                        ? null
                        : known == null
                            ? recent.listAllFrom(head.indexedThrough + 1, ChangeLog.MAX_GET_COUNT)
                            : recent.listAfter(known.recordCount),
                    recent.getTotalCount()));
    if (known != null && listing.totalCount == known.recordCount) {
      return known;
    }
    List<EncodedWrite> records = listing.positions == null ? null : loadRecords(listing.positions);
    SortedEntries entries = known == null || records == null ? SortedEntries.EMPTY : known.entries;
    return new Tail(
        IndexDeriver.extendTail(
            entries,
            records != null ? records : readTail(),
            fingerprint -> cache.segments.openCursors(placementKey, head.segments, fingerprint)),
        listing.totalCount);
  }

  private List<EncodedWrite> readTail() {
    try (RecordCursor cursor = new RecordCursor(cache.store, placementKey, head.indexedThrough)) {
      List<EncodedWrite> records =
          cursor.takeCommits(NodeHistory.LATEST, RecordCursor.limitBytes(MAX_DERIVED_BYTES));
      if (cursor.peekTimestamp() != NodeHistory.LATEST) {
        cache.dirtyPartitions.markDue(placementKey);
        throw Futures.createUnavailable(
            "the index of partition %016x is being built".formatted(placementKey));
      }
      // A reader that finds a node here must find the rest of its commit in the rows.
      cache.batches.awaitStartedBatch();
      return records;
    }
  }
}
