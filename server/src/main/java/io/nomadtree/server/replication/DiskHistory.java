package io.nomadtree.server.replication;

import io.nomadtree.server.replication.proto.DiskHistoryRecord;
import io.nomadtree.server.replication.proto.DiskStamp;
import io.nomadtree.server.runtime.Environment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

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
  private final Map<Integer, DiskStamp> earlierStampsByNodeId;

  /** The first run that the disk had retained at the start of this process. */
  private final long firstRunNumber;

  /** The runs that this process has begun. */
  private final Set<Integer> ownRunIds = new HashSet<>();

  private boolean hasUnsavedStamp;
  private boolean hasUnsavedRun;
  private long lastSaveMillis;

  /** Begins a run after the {@code commitCount} commits that the disk holds. */
  DiskHistory(
      Environment environment, DiskHistoryRecord record, long commitCount, boolean followsLoss) {
    this.environment = environment;
    runs = new ArrayList<>(record.getRunsList());
    stampsByNodeId = new TreeMap<>(record.getStampsByNodeIdMap());
    earlierStampsByNodeId = new TreeMap<>(record.getEarlierStampsByNodeIdMap());
    if (runs.isEmpty()) {
      runs.add(DiskStamp.getDefaultInstance());
    }
    setCommitCount(commitCount);
    beginRun(getStamp().getRunNumber() + 1, followsLoss);
    firstRunNumber = runs.getFirst().getRunNumber();
  }

  synchronized DiskStamp getStamp() {
    return runs.getLast();
  }

  synchronized DiskStamp getPeerStamp(int nodeId) {
    return stampsByNodeId.getOrDefault(nodeId, DiskStamp.getDefaultInstance());
  }

  /** Returns the last stamp of the disk that the peer had before its latest one, or null. */
  synchronized @Nullable DiskStamp findEarlierPeerStamp(int nodeId) {
    return earlierStampsByNodeId.get(nodeId);
  }

  /** Returns whether another process has issued {@code stamp} on this disk or on a copy of it. */
  synchronized boolean isOfEarlierProcess(DiskStamp stamp) {
    return stamp.getDiskId() == getStamp().getDiskId()
        && stamp.getRunNumber() >= firstRunNumber
        && !ownRunIds.contains(stamp.getRunId());
  }

  /** Never lowers the count, which {@link #continueAfter} can have raised during a commit. */
  synchronized void setCommitCount(long commitCount) {
    if (commitCount > getStamp().getCommitCount()) {
      runs.add(runs.removeLast().toBuilder().setCommitCount(commitCount).build());
    }
  }

  /**
   * Begins a run at {@code commitCount} if another disk of this node had come that far, and this
   * one has not. Its stamps replace those of that disk, so they must prove the same copies old.
   * Returns whether it did.
   */
  synchronized boolean continueAfter(long commitCount) {
    if (commitCount <= getStamp().getCommitCount()) {
      return false;
    }
    beginRun(getStamp().getRunNumber() + 1, /* followsLoss= */ false);
    setCommitCount(commitCount);
    return true;
  }

  /** Returns whether {@code stamp} is the first of a later run. */
  synchronized boolean addPeerStamp(int nodeId, DiskStamp stamp) {
    DiskStamp known = getPeerStamp(nodeId);
    if (STAMP_ORDER.compare(stamp, known) > 0) {
      if (known.getRunNumber() != 0 && known.getDiskId() != stamp.getDiskId()) {
        earlierStampsByNodeId.put(nodeId, known);
      }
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
    beginEpoch(issued);
    return true;
  }

  /** Begins a run above that of {@code issued}, which this disk lacks. */
  synchronized void beginEpoch(DiskStamp issued) {
    beginRun(
        Math.max(issued.getRunNumber(), getStamp().getRunNumber()) + 1, /* followsLoss= */ true);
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
            .putAllEarlierStampsByNodeId(earlierStampsByNodeId)
            .build());
  }

  /** The runs before a known loss are dropped, because they could only prove it again. */
  private void beginRun(long runNumber, boolean followsLoss) {
    int runId = (int) environment.nextRandomLong();
    int diskId = getStamp().getDiskId();
    ownRunIds.add(runId);
    runs.add(
        getStamp().toBuilder()
            .setRunNumber(runNumber)
            .setRunId(runId)
            .setDiskId(diskId == 0 ? runId : diskId)
            .build());
    runs.subList(0, Math.max(0, runs.size() - (followsLoss ? 1 : MAX_RUN_COUNT))).clear();
    hasUnsavedRun = true;
  }
}
