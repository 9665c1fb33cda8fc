package io.nomadtree.server.replication;

import io.nomadtree.server.replication.proto.Entry;
import io.nomadtree.server.replication.proto.LogPosition;
import io.nomadtree.server.storage.WriteBatch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;

/**
 * Applies committed entries to one state store, and truncates the log behind what that store has
 * flushed. Owned by the group's scheduler.
 */
final class LogApplier {
  /**
   * Added to each entry's size, which bounds the entry count, and so the heap for the log's index.
   */
  private static final int ENTRY_OVERHEAD_BYTES = 2048;

  /** A follower that is catching up can extend the retained log by at most this factor. */
  private static final int MAX_RETENTION_FACTOR = 32;

  /**
   * A part of the log that is applied.
   *
   * @param isFlushed also notices the flushes that the store starts when its buffer is full
   */
  private record Segment(long endIndex, BooleanSupplier isFlushed) {}

  private final ReplicationOptions options;
  private final ReplicaLog log;
  private final StateStore state;
  private final ReplicatedStateMachine stateMachine;
  private final ControlEntries controlEntries;
  private final BackgroundQueue background;

  /** Those that the log retains, oldest first. */
  private final Deque<Segment> segments = new ArrayDeque<>();

  private long openSegmentBytes;
  private long flushedIndex;
  private boolean isFlushing;

  /** Requires that {@code state} is durable and that {@code log} includes its applied position. */
  LogApplier(
      ReplicationOptions options,
      ReplicaLog log,
      StateStore state,
      ReplicatedStateMachine stateMachine,
      ControlEntries controlEntries,
      BackgroundQueue background) {
    this.options = options;
    this.log = log;
    this.state = state;
    this.stateMachine = stateMachine;
    this.controlEntries = controlEntries;
    this.background = background;
    flushedIndex = state.getAppliedIndex();
    // The sizes of the entries from before a restart are unknown, so divide them by count.
    long baseIndex = log.getBase().getIndex();
    long segmentCount = Math.min(options.retainedSegmentCount(), flushedIndex - baseIndex);
    for (long i = 1; i <= segmentCount; i++) {
      segments.add(
          new Segment(baseIndex + (flushedIndex - baseIndex) * i / segmentCount, () -> true));
    }
  }

  /** Loads the state machine, and applies the entries that the log knows to be committed. */
  void replayLog() {
    stateMachine.load(state.getStore());
    controlEntries.recover();
    replayThrough(log.getCommitIndex());
  }

  void replayThrough(long committedIndex) {
    while (state.getAppliedIndex() < committedIndex) {
      applyNextEntry(log.readEntry(state.getAppliedIndex() + 1));
    }
  }

  void applyNextEntry(Entry entry) {
    LogPosition position = LogPositions.of(entry.getTerm(), state.getAppliedIndex() + 1);
    WriteBatch batch = new WriteBatch();
    if (entry.hasPayload()) {
      stateMachine.apply(entry.getPayload(), batch);
    }
    if (ControlEntries.isControlEntry(entry)) {
      controlEntries.write(entry, batch, position);
    } else {
      state.write(batch, position);
    }
    openSegmentBytes += entry.getPayload().size() + ENTRY_OVERHEAD_BYTES;
    if (openSegmentBytes >= options.segmentBytes()) {
      openSegmentBytes = 0;
      segments.add(new Segment(position.getIndex(), state.getStore().createFlushCondition()));
    }
  }

  /**
   * Deletes segments beyond the retention, or starts the flush that must precede that.
   *
   * @param neededIndex the first index that a responsive follower lacks
   */
  void truncateLog(long neededIndex) {
    while (segments.size() > options.retainedSegmentCount()) {
      long endIndex = segments.element().endIndex;
      if (endIndex >= neededIndex
          && segments.size() <= options.retainedSegmentCount() * MAX_RETENTION_FACTOR) {
        return;
      }
      if (endIndex > flushedIndex && !segments.element().isFlushed.getAsBoolean()) {
        startFlush();
        return;
      }
      log.truncatePrefix(log.readPosition(segments.remove().endIndex));
    }
  }

  /**
   * Deletes the entries up to the applied {@code index} whatever the retention, or starts the flush
   * that must precede that. Returns whether they are gone.
   */
  boolean truncateLogThrough(long index) {
    if (index > flushedIndex) {
      startFlush();
      return false;
    }
    if (index > log.getBase().getIndex()) {
      segments.removeIf(segment -> segment.endIndex <= index);
      log.truncatePrefix(log.readPosition(index));
    }
    return true;
  }

  private void startFlush() {
    if (!isFlushing) {
      isFlushing = true;
      long appliedIndex = state.getAppliedIndex();
      background.run(
          state.getStore()::flush,
          () -> {
            isFlushing = false;
            flushedIndex = appliedIndex;
          });
    }
  }
}
