package io.nomadtree.server.tree;

import io.nomadtree.server.proto.HeadSummary;
import io.nomadtree.server.proto.PartitionHead;
import io.nomadtree.server.proto.PartitionHeadOrBuilder;
import io.nomadtree.server.proto.StoredSegment;
import java.lang.ref.WeakReference;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link PartitionHead} without its rows, extended by the records that followed it. Any thread
 * reads the segments, the fingerprints and the tops. The rest needs the monitor of its {@link
 * Partition}.
 */
final class LoadedHead {
  private static final int FIXED_HEAP_BYTES = 200;
  private static final int HEAP_BYTES_PER_SEGMENT = 160;
  private static final WeakReference<PartitionIndex.@Nullable Tail> NO_TAIL =
      new WeakReference<>(null);

  final List<StoredSegment> segments;

  /** The default instance if the partition has no {@link FieldCatalog}. */
  final StoredSegment fieldCatalog;

  /** See {@link FieldCatalog#listFieldSegments}. */
  final List<StoredSegment> fieldSegments;

  final long indexedThrough;
  final long prunedThrough;
  final long sweepHorizon;

  /** It can lack references above this timestamp. It is LATEST if the head {@link #isVerified}. */
  final long verifiedThrough;

  /** Of the tail. */
  final Fingerprints fingerprints;

  final RecentRecords recentRecords;
  final PartitionTops tops;
  private final boolean needsSweep;
  private final long sweptThrough;

  /** Concurrent readers share it also if it is too large for the cache. Guarded by this object. */
  WeakReference<PartitionIndex.@Nullable Tail> lastTail = NO_TAIL;

  /** Null until a reader needs a tail that is due for a fold. Guarded by this object. */
  @Nullable TailMemory tailMemory;

  private final int segmentHeapBytes;
  private final long indexBytes;
  private long through;
  private long tailBytes;
  private int tailRecordCount;
  private long firstPrunableWrite;
  private long lastPrunableWrite;

  LoadedHead(PartitionHead stored) {
    segments = stored.getSegmentsList();
    fieldCatalog = stored.getFieldCatalog();
    fieldSegments = FieldCatalog.listFieldSegments(stored);
    indexedThrough = stored.getIndexedThrough();
    prunedThrough = stored.getPrunedThrough();
    needsSweep = stored.getNeedsSweep();
    sweepHorizon = stored.getSweepHorizon();
    sweptThrough = stored.getSweptThrough();
    firstPrunableWrite = stored.getFirstPrunableWrite();
    lastPrunableWrite = stored.getLastPrunableWrite();
    tops = new PartitionTops(stored);
    HeadSummary summary = stored.getSummary();
    fingerprints = new Fingerprints(summary.getFingerprints());
    through = getThrough(stored);
    verifiedThrough = isVerified(stored) ? NodeHistory.LATEST : stored.getVerifiedThrough();
    recentRecords =
        new RecentRecords(
            summary.getRecentRecords(),
            stored.hasSummary() ? summary.getRecentBound() : indexedThrough);
    tailBytes = summary.getTailBytes();
    tailRecordCount = summary.getTailRecordCount();
    int heapBytes = fieldCatalog.getSerializedSize();
    long byteCount = 0;
    for (StoredSegment segment : segments) {
      heapBytes += HEAP_BYTES_PER_SEGMENT + segment.getSerializedSize();
      byteCount += segment.getByteCount();
    }
    segmentHeapBytes = heapBytes;
    indexBytes = byteCount;
  }

  /** As {@link #getThrough()}, for a stored head. */
  static long getThrough(PartitionHeadOrBuilder stored) {
    return Math.max(stored.getIndexedThrough(), stored.getSummary().getThrough());
  }

  /** Returns false if release 0.4.0 has stored a part of the head that is not checked yet. */
  static boolean isVerified(PartitionHeadOrBuilder stored) {
    return stored.getVerifiedThrough() >= getThrough(stored);
  }

  /** Returns a timestamp up to which it has all records. It lists the later ones. */
  long getThrough() {
    return through;
  }

  boolean hasFieldCatalog() {
    return fieldCatalog.getThrough() > 0;
  }

  /** Returns the size of the entries in the segments. */
  long getIndexBytes() {
    return indexBytes;
  }

  int estimateHeapBytes() {
    return FIXED_HEAP_BYTES
        + segmentHeapBytes
        + fingerprints.getHeapBytes()
        + recentRecords.getHeapBytes();
  }

  long getTailBytes() {
    return tailBytes;
  }

  boolean isFoldDue(TreeLimits limits) {
    return limits.isFoldDue(tailBytes, tailRecordCount);
  }

  /** Returns false only if the partition lacks {@code fingerprint}. It reads no directory. */
  boolean mayContainWithoutRead(int fingerprint) {
    for (StoredSegment segment : segments) {
      if (!segment.hasDirectory()
          || SegmentFilter.mayContain(segment.getDirectory().getFilter(), fingerprint)) {
        return true;
      }
    }
    return fingerprints.contains(fingerprint);
  }

  void addRecord(EncodedWrite record) {
    recentRecords.add(record);
    fingerprints.addRecord(record);
    tops.addRecord(record);
    tailBytes += record.getSerialized().size();
    tailRecordCount++;
    if (record.isPrunable()) {
      long timestamp = record.getTimestamp();
      firstPrunableWrite =
          lastPrunableWrite <= prunedThrough ? timestamp : Math.min(firstPrunableWrite, timestamp);
      lastPrunableWrite = Math.max(lastPrunableWrite, timestamp);
    }
  }

  /** Returns the stored form without a summary. */
  private PartitionHead.Builder serializeIndex() {
    PartitionHead.Builder stored = PartitionHead.newBuilder();
    return (hasFieldCatalog() ? stored.setFieldCatalog(fieldCatalog) : stored)
        .addAllSegments(segments)
        .setIndexedThrough(indexedThrough)
        .setPrunedThrough(prunedThrough)
        .setNeedsSweep(needsSweep)
        .setSweepHorizon(sweepHorizon)
        .setSweptThrough(sweptThrough)
        .setFirstPrunableWrite(firstPrunableWrite)
        .setLastPrunableWrite(lastPrunableWrite);
  }

  /** Writes the parts of a summary that describe the tail. */
  void serializeTail(HeadSummary.Builder summary) {
    summary
        .setFingerprints(fingerprints.serialize())
        .setTailBytes(tailBytes)
        .setTailRecordCount(tailRecordCount);
  }

  /**
   * Returns the stored form without rows.
   *
   * @param finalThrough it has all records that the partition will ever have up to this timestamp
   */
  PartitionHead.Builder serialize(long finalThrough, TreeLimits limits) {
    through = Math.max(through, finalThrough);
    recentRecords.trim(through, limits.getRecentRecordCount());
    PartitionHead.Builder stored =
        serializeIndex().setVerifiedThrough(Math.min(verifiedThrough, through));
    tops.serialize(stored);
    serializeTail(
        stored
            .getSummaryBuilder()
            .setThrough(through)
            .setRecentRecords(recentRecords.serialize())
            .setRecentBound(recentRecords.getBound()));
    return stored;
  }
}
