package io.nomadtree.server.tree;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.StoredSegment;
import io.nomadtree.server.storage.RangeCursor;
import io.nomadtree.server.storage.SortedEntries;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Opens the parts of a partition's index: its segments, and the entries of its <em>tail</em>, the
 * later records, which are derived when a read needs them. For one thread at a time.
 */
final class PartitionIndex {

  /** The entries of at least the first {@code recordCount} of a head's recent records. */
  record Tail(SortedEntries entries, long recordCount) {}

  private record Listing(@Nullable List<ChangeLog.Position> positions, long totalCount) {}

  private static final int MAX_REMEMBERED_FINGERPRINT_COUNT = 4096;

  final Partition partition;
  final LoadedHead head;
  private final PartitionCache cache;
  private final Set<TailMemory> reservations;
  private final long placementKey;

  /** The last results of {@link #listStructureSegments}. The nodes of a block share them. */
  private @Nullable Map<Integer, List<StoredSegment>> structureSegmentsByFingerprint;

  private @Nullable Tail tail;
  private long tailBatchNumber;

  /** The caller removes its reader from all that is added to {@code reservations}. */
  PartitionIndex(
      PartitionCache cache, Partition partition, LoadedHead head, Set<TailMemory> reservations) {
    this.reservations = reservations;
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
    return mayContain(head.segments, fingerprint);
  }

  /** Returns false only if no field in the block of {@code node} was written after its insert. */
  boolean mayContainFields(NodeId node) {
    return mayContain(head.fieldSegments, Fingerprints.ofModifiedBlock(node));
  }

  private boolean mayContain(List<StoredSegment> segments, int fingerprint) {
    if (head.fingerprints.contains(fingerprint)) {
      return true;
    }
    for (int i = 0; i < segments.size(); i++) {
      if (cache.segments.mayContain(placementKey, segments.get(i), fingerprint)) {
        return true;
      }
    }
    return false;
  }

  /** Returns false only if no block, header or edge has {@code fingerprint}. */
  boolean mayContainStructure(int fingerprint) {
    return head.fingerprints.contains(fingerprint) || !listStructureSegments(fingerprint).isEmpty();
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
    return openCursors(head.segments, fingerprint, oldestTimestamp);
  }

  /** As {@link #openCursors}, for the blocks, headers and edges. */
  List<RangeCursor> openStructureCursors(int fingerprint, long oldestTimestamp) {
    return openCursors(listStructureSegments(fingerprint), fingerprint, oldestTimestamp);
  }

  /** Returns the parts of {@link PartitionReader#openFields}. */
  List<RangeCursor> openFieldCursors(NodeId node) {
    return openCursors(head.fieldSegments, Fingerprints.ofModifiedBlock(node), NodeHistory.LATEST);
  }

  /** Returns the parts of {@link PartitionReader#openVersions}. */
  List<RangeCursor> openVersionCursors(Cell cell) {
    return head.fingerprints.contains(Fingerprints.ofModifiedBlock(cell.node()))
        ? List.of(getTail().entries.openCursor(), openStoredVersions(cell))
        : List.of(openStoredVersions(cell));
  }

  private RangeCursor openStoredVersions(Cell cell) {
    return VersionCursor.open(cache.segments, head.segments, head.fieldCatalog, cell);
  }

  private List<RangeCursor> openCursors(
      List<StoredSegment> segments, int fingerprint, long oldestTimestamp) {
    List<RangeCursor> cursors = cache.segments.openCursors(placementKey, segments, fingerprint);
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

  private List<StoredSegment> listStructureSegments(int fingerprint) {
    if (head.segments.isEmpty()) {
      return head.segments;
    }
    if (structureSegmentsByFingerprint == null
        || structureSegmentsByFingerprint.size() == MAX_REMEMBERED_FINGERPRINT_COUNT) {
      structureSegmentsByFingerprint = new HashMap<>();
    }
    return structureSegmentsByFingerprint.computeIfAbsent(
        fingerprint,
        _ ->
            head.segments.stream()
                .filter(
                    segment ->
                        cache.segments.mayContainStructure(placementKey, segment, fingerprint))
                .toList());
  }

  /** Returns null if one of the records has been pruned. */
  @Nullable List<EncodedWrite> loadRecords(List<ChangeLog.Position> positions) {
    return loadRecords(positions, _ -> {});
  }

  private @Nullable List<EncodedWrite> loadRecords(
      List<ChangeLog.Position> positions, Consumer<EncodedWrite> reserver) {
    List<EncodedWrite> records = new ArrayList<>(positions.size());
    for (ChangeLog.Position position : positions) {
      EncodedWrite record = ChangeLog.loadRecord(cache.store, placementKey, position);
      if (record == null) {
        return null;
      }
      reserver.accept(record);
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
                    known == null
                        ? recent.listAllFrom(head.indexedThrough + 1, ChangeLog.MAX_GET_COUNT)
                        : recent.listAfter(known.recordCount),
                    recent.getTotalCount()));
    long knownBytes = known == null ? 0 : known.entries.estimateHeapBytes();
    reserveMemory(Math.max(knownBytes, head.getTailBytes()));
    if (known != null && listing.totalCount == known.recordCount) {
      return known;
    }
    long[] heapBytes = {knownBytes};
    Consumer<EncodedWrite> reserver =
        record -> reserveMemory(heapBytes[0] += record.estimateDerivationBytes());
    List<EncodedWrite> records =
        listing.positions == null ? null : loadRecords(listing.positions, reserver);
    SortedEntries entries = known == null || records == null ? SortedEntries.EMPTY : known.entries;
    return new Tail(
        IndexDeriver.extendTail(
            entries, records != null ? records : readTail(reserver), this::openStoredVersions),
        listing.totalCount);
  }

  /**
   * Throws if the tail is due for a fold, and {@code byteCount} is not free. Needs the head's
   * monitor.
   */
  private void reserveMemory(long byteCount) {
    if (!head.isFoldDue(cache.caches.limits)) {
      return;
    }
    if (head.tailMemory == null) {
      head.tailMemory = new TailMemory(cache.caches.tailBudget);
    }
    if (reservations.add(head.tailMemory)) {
      head.tailMemory.addReader();
    }
    if (!head.tailMemory.tryGrow(byteCount)) {
      cache.dirtyPartitions.markDue(placementKey);
      throw new PendingIndexException(placementKey);
    }
  }

  private List<EncodedWrite> readTail(Consumer<EncodedWrite> reserver) {
    try (RecordCursor cursor = new RecordCursor(cache.store, placementKey, head.indexedThrough)) {
      List<EncodedWrite> records = new ArrayList<>();
      for (EncodedWrite record; (record = cursor.takeRecord()) != null; ) {
        reserver.accept(record);
        records.add(record);
      }
      // A reader that finds a node here must find the rest of its commit in the rows.
      cache.batches.awaitStartedBatch();
      return records;
    }
  }
}
