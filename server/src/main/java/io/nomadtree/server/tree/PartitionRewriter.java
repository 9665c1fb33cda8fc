package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.server.proto.PartitionHead;
import io.nomadtree.server.proto.PartitionUpdate;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.proto.RewritePosition;
import io.nomadtree.server.proto.StoredSegment;
import io.nomadtree.server.storage.RangeCursor;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;

/**
 * One step of removing values and names from a partition. It changes a head, and adds the keys that
 * go with it to an update. The partition stays readable and writable between any two steps, and
 * folds, pruning and sweeps can run there. A repeated step changes nothing. For one use.
 *
 * <ol>
 *   <li>The affected records are folded into final segments, so that no index is derived from half
 *       of them.
 *   <li>They are rewritten.
 *   <li>Each removal of an edge is copied to the child's new name. Otherwise the child would be
 *       back while only the segment that added the edge has that name.
 *   <li>The segments are rewritten, oldest first.
 * </ol>
 */
final class PartitionRewriter {
  /** The result of a step that has left no work in its phase. */
  static final long END = NodeHistory.LATEST;

  /** A step holds its input, the parsed form, the update and the serialized entry. */
  private static final int HEAP_FACTOR = 4;

  private final PartitionCache cache;
  private final PartitionHead.Builder head;
  private final PartitionUpdate.Builder update;
  private final HistoryFilter filter;
  private final LongConsumer reserver;
  private final long placementKey;
  private long readByteCount;

  /** {@code reserver} gets the step's estimated heap before that is allocated. */
  PartitionRewriter(
      PartitionCache cache,
      PartitionHead.Builder head,
      PartitionUpdate.Builder update,
      HistoryFilter filter,
      LongConsumer reserver) {
    this.cache = cache;
    this.head = head;
    this.update = update;
    this.filter = filter;
    this.reserver = reserver;
    placementKey = update.getPlacementKey();
  }

  long getReadByteCount() {
    return readByteCount;
  }

  /**
   * Runs the step of {@code position}, and returns the timestamp of the next one, or {@link #END}.
   *
   * @param finalThrough the partition has all its records up to this timestamp
   */
  long runStep(RewritePosition position, long finalThrough) {
    return switch (position.getPhase()) {
      case FOLD -> foldRecords(finalThrough);
      case RECORDS -> rewriteRecords(position.getTimestamp());
      case EDGE_REMOVALS -> rewriteSegment(position.getTimestamp(), /* copiesRemovals= */ true);
      case SEGMENTS -> rewriteSegment(position.getTimestamp(), /* copiesRemovals= */ false);
      case DONE, UNRECOGNIZED -> throw new IllegalArgumentException("position=" + position);
    };
  }

  private long foldRecords(long finalThrough) {
    var updater = new IndexUpdater(cache, head, update, update.getBaseBatchNumber(), reserver);
    if (hasUnfoldedRecord()) {
      updater.fold(finalThrough, finalThrough);
    }
    return hasUnfoldedRecord()
            || updater.isNextSegmentProvisional(filter.getThrough() - 1, finalThrough)
        ? head.getIndexedThrough()
        : END;
  }

  private boolean hasUnfoldedRecord() {
    try (var cursor = new RecordCursor(cache.store, placementKey, head.getIndexedThrough())) {
      return cursor.peekTimestamp() <= filter.getThrough();
    }
  }

  private long rewriteRecords(long from) {
    try (var cursor = new RecordCursor(cache.store, placementKey, from)) {
      List<EncodedWrite> records =
          cursor.takeCommits(
              filter.getThrough(),
              record -> {
                addReadBytes(record.getSerialized().size());
                return readByteCount >= cache.caches.limits.getStepBytes();
              });
      for (EncodedWrite record : records) {
        rewriteRecord(
            record,
            original -> filter.redactRecord(removeUnknownFields(original)),
            (key, value) -> {
              update.addPutKeys(UnsafeByteOperations.unsafeWrap(key)).addPutValues(value);
              dropRows();
            });
      }
      return cursor.peekTimestamp() > filter.getThrough() ? END : records.getLast().getTimestamp();
    }
  }

  /** Release 0.3.0 stored the headers of moved children in a field that is reserved now. */
  private static PartitionWrite removeUnknownFields(PartitionWrite record) {
    return record.toBuilder().setUnknownFields(UnknownFieldSet.getDefaultInstance()).build();
  }

  /** Passes the keys that change with {@code record} to {@code output}: its own, and its links. */
  static void rewriteRecord(
      EncodedWrite record,
      UnaryOperator<PartitionWrite> rewriter,
      BiConsumer<byte[], ByteString> output) {
    PartitionWrite original = record.parse();
    PartitionWrite rewritten = rewriter.apply(original);
    if (!rewritten.equals(original)) {
      ByteString serialized = rewritten.toByteString();
      output.accept(record.createKey(), serialized);
      // The link of a removed edge has no name.
      new EncodedWrite(serialized)
          .forEachEdge(
              edge -> {
                if (edge.isLink() && edge.isPresent()) {
                  edge.putLink(output);
                }
              });
    }
  }

  private long rewriteSegment(long from, boolean copiesRemovals) {
    List<StoredSegment> segments = List.copyOf(head.getSegmentsList());
    // No edge of the first segment was added in an earlier one.
    int index = copiesRemovals ? 1 : 0;
    while (index < segments.size() && segments.get(index).getThrough() <= from) {
      index++;
    }
    if (index >= segments.size()
        || (index > 0 && segments.get(index - 1).getThrough() >= filter.getThrough())) {
      return END;
    }
    StoredSegment segment = segments.get(index);
    addReadBytes(segment.getByteCount() + segment.getFormerEdges().getByteCount());
    SegmentRedactor redactor =
        new SegmentRedactor(filter, readEntries(segment), readEntries(segment.getFormerEdges()));
    if (copiesRemovals ? redactor.copyEdgeRemovals() : redactor.redactEntries()) {
      SegmentWriter.deleteSegment(update, segment);
      long id = 2 * update.getBaseBatchNumber();
      StoredSegment.Builder replacement =
          writeSegment(id, redactor.getEntries()).setThrough(segment.getThrough());
      if (!redactor.getFormerEdges().isEmpty()) {
        replacement.setFormerEdges(writeSegment(id + 1, redactor.getFormerEdges()));
      }
      head.setSegments(index, replacement);
      dropRows();
    }
    return index + 1 == segments.size() ? END : segment.getThrough();
  }

  private NavigableMap<byte[], byte[]> readEntries(StoredSegment segment) {
    NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
    byte[] anyKey = {};
    RangeCursor cursor = cache.segments.openCursor(placementKey, segment, /* isMerging= */ true);
    for (cursor.seek(anyKey); cursor.isWithin(anyKey); cursor.next()) {
      entries.put(cursor.getKey(), cursor.getValue());
    }
    return entries;
  }

  private StoredSegment.Builder writeSegment(long id, NavigableMap<byte[], byte[]> entries) {
    SegmentWriter writer = new SegmentWriter(update, id, cache.caches.limits);
    entries.forEach(writer::addEntry);
    return writer.finish();
  }

  private void addReadBytes(long byteCount) {
    readByteCount += byteCount;
    reserver.accept(HEAP_FACTOR * readByteCount);
  }

  private void dropRows() {
    update.setChangesIndex(true).setDropsRows(true);
    if (head.hasSummary()) {
      head.getSummaryBuilder().clearRows().clearRowKeyCount();
    }
  }
}
