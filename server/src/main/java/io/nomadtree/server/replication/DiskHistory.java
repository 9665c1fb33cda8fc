package io.nomadtree.server.replication;

import io.nomadtree.server.replication.proto.DiskHistoryRecord;
import io.nomadtree.server.replication.proto.DiskStamp;
import io.nomadtree.server.runtime.Environment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The stamps that this node's disk has passed through, and the latest stamp of each peer. A peer
 * that has received any other stamp from this node proves that the disk is a stale copy, even if
 * the sync marker is as stale. Thread-safe.
 */
final class DiskHistory {
  private static final int MAX_RUN_COUNT = 256;
  private static final long SAVE_INTERVAL_MILLIS = 1000;
  private static final Comparator<DiskStamp> STAMP_ORDER =
      Comparator.comparingLong(DiskStamp::getRunNumber)
          .thenComparingLong(DiskStamp::getCommitCount);

  private final Environment environment;

  /** The last stamp of each run, with consecutive numbers. */
  private final List<DiskStamp> runs;

  private final Map<Integer, DiskStamp> stampsByNodeId;
  private boolean hasUnsavedStamp;
  private boolean hasUnsavedRun;
  private long lastSaveMillis;

  /** Begins a run after the {@code commitCount} commits that the disk holds. */
  DiskHistory(
      Environment environment, DiskHistoryRecord record, long commitCount, boolean followsLoss) {
    this.environment = environment;
    runs = new ArrayList<>(record.getRunsList());
    stampsByNodeId = new TreeMap<>(record.getStampsByNodeIdMap());
    if (runs.isEmpty()) {
      runs.add(DiskStamp.getDefaultInstance());
    }
    setCommitCount(commitCount);
    beginRun(getStamp().getRunNumber() + 1, followsLoss);
  }

  synchronized DiskStamp getStamp() {
    return runs.getLast();
  }

  synchronized DiskStamp getPeerStamp(int nodeId) {
    return stampsByNodeId.getOrDefault(nodeId, DiskStamp.getDefaultInstance());
  }

  synchronized void setCommitCount(long commitCount) {
    runs.add(runs.removeLast().toBuilder().setCommitCount(commitCount).build());
  }

  /** Returns whether {@code stamp} is the first of a later run. */
  synchronized boolean addPeerStamp(int nodeId, DiskStamp stamp) {
    DiskStamp known = getPeerStamp(nodeId);
    if (STAMP_ORDER.compare(stamp, known) > 0) {
      stampsByNodeId.put(nodeId, stamp);
      hasUnsavedStamp = true;
    }
    boolean isLaterRun = stamp.getRunNumber() > known.getRunNumber();
    hasUnsavedRun |= isLaterRun;
    return isLaterRun;
  }

  /**
   * Begins the first run of an epoch if this disk lacks {@code issued}, a stamp that a peer has
   * received from this node. Returns whether it did.
   */
  synchronized boolean beginEpochIfStale(DiskStamp issued) {
    long index = issued.getRunNumber() - runs.getFirst().getRunNumber();
    if (index < 0
        || (index < runs.size()
            && runs.get((int) index).getRunId() == issued.getRunId()
            && runs.get((int) index).getCommitCount() >= issued.getCommitCount())) {
      return false;
    }
    beginRun(
        Math.max(issued.getRunNumber(), getStamp().getRunNumber()) + 1, /* followsLoss= */ true);
    return true;
  }

  /** Returns the record if the next commit has to include it. */
  synchronized Optional<DiskHistoryRecord> takeUnsavedRecord() {
    long nowMillis = environment.getMonotonicMillis();
    if (!hasUnsavedRun
        && !(hasUnsavedStamp && nowMillis - lastSaveMillis >= SAVE_INTERVAL_MILLIS)) {
      return Optional.empty();
    }
    hasUnsavedRun = false;
    hasUnsavedStamp = false;
    lastSaveMillis = nowMillis;
    return Optional.of(
        DiskHistoryRecord.newBuilder()
            .addAllRuns(runs)
            .putAllStampsByNodeId(stampsByNodeId)
            .build());
  }

  /** The runs before a known loss are dropped, because they could only prove it again. */
  private void beginRun(long runNumber, boolean followsLoss) {
    runs.add(
        getStamp().toBuilder()
            .setRunNumber(runNumber)
            .setRunId((int) environment.nextRandomLong())
            .build());
    runs.subList(0, Math.max(0, runs.size() - (followsLoss ? 1 : MAX_RUN_COUNT))).clear();
    hasUnsavedRun = true;
  }
}
