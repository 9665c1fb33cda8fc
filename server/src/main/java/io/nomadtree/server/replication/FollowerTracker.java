package io.nomadtree.server.replication;

import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.InstallSnapshotRequest;
import io.nomadtree.server.replication.proto.Append;
import io.nomadtree.server.replication.proto.AppendAck;
import io.nomadtree.server.replication.proto.AppendRejection;
import io.nomadtree.server.replication.proto.Entry;
import io.nomadtree.server.replication.proto.ReplicaMessage;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.LongStream;

/**
 * A leader's view of one follower during one term. It rewrites what MicroRaft sends: messages are
 * bounded in bytes, entries are not repeated while they may be in transit, a commit index waits for
 * entries or a heartbeat, and entries that left the heap come from the disk. A follower that keeps
 * up gets a stream of messages, and any other gets one at a time. Owned by the group's scheduler.
 */
final class FollowerTracker {
  /** A standby gets its entries before the next heartbeat once they are this many or this large. */
  private static final int STANDBY_BATCH_ENTRY_COUNT = 32;

  private static final int STANDBY_BATCH_BYTES = 256 << 10;
  private static final long QUIET_HEARTBEAT_MILLIS = 200;

  private static final int MAX_STREAMED_ENTRY_COUNT = 128;

  /**
   * An oversized entry counts as lost after this time, and its transfer time at the lowest rate.
   */
  private static final long OVERSIZED_TIMEOUT_MILLIS = 1000;

  private static final long MIN_BYTES_PER_MILLISECOND = 1000;

  private final ReplicaContext context;
  private final ReplicaLog log;
  private final RaftNodeImpl node;
  private final Endpoint endpoint;
  private final FollowerState state;
  private final long termStartIndex;

  /** The flow sequence number of the message with entries that awaits a response, or 0. */
  private long unansweredSequence;

  /** Until then, that message has an oversized entry, and later ones can overtake it. */
  private long transitEndMillis = Long.MIN_VALUE;

  /** The last entry that was streamed since the last rejection, or 0. */
  private long streamedIndex;

  private long sentQuerySequence;
  private long ackedQuerySequence;
  private long sentCommitIndex;

  /** The last configuration or fork that was sent, or 0. Its commit is announced at once. */
  private long controlEntryIndex;

  private long nextHeartbeatMillis = Long.MIN_VALUE;
  private boolean isStandby;
  private boolean isMessageDue;
  private boolean hasHeldRequest;
  private boolean needsSnapshot;
  private boolean isCaughtUp;
  private boolean isWarmingUp;
  private int logLatencyMillis;
  private int lastLogLatencyMillis;

  FollowerTracker(
      ReplicaContext context, ReplicaLog log, RaftNodeImpl node, int nodeId, long termStartIndex) {
    this.context = context;
    this.log = log;
    this.node = node;
    this.termStartIndex = termStartIndex;
    endpoint = new Endpoint(nodeId);
    state = node.state().leaderState().getFollowerState(endpoint);
  }

  int getNodeId() {
    return endpoint.nodeId();
  }

  long getMatchIndex() {
    return state.matchIndex();
  }

  long getNextIndex() {
    return state.nextIndex();
  }

  long getMillisSinceResponse() {
    return (node.getClock().millis() - state.responseTimestamp()) / RaftTimers.TIME_SCALE;
  }

  /** Returns whether the follower lacks entries that the log no longer holds. */
  boolean needsSnapshot() {
    return needsSnapshot;
  }

  /** Returns whether the follower has saved the end of its rejoin, by its last ack. */
  boolean isCaughtUp() {
    return isCaughtUp;
  }

  /**
   * Returns whether the follower keeps up, so that it gets each new entry without an ack before.
   */
  boolean isStreaming() {
    return isCaughtUp && unansweredSequence == 0 && state.matchIndex() >= termStartIndex;
  }

  boolean isWarmingUp() {
    return isWarmingUp;
  }

  /** Returns the {@link LogLatencyMeter} value in the follower's last ack. */
  int getLogLatencyMillis() {
    return logLatencyMillis;
  }

  /** If several disks slow down at once, this shows it before the leader's own median does. */
  int getWorstLogLatencyMillis() {
    return Math.max(logLatencyMillis, lastLogLatencyMillis);
  }

  /** A standby is not needed for the majority, so it gets its entries in batches. */
  void setStandby(boolean isStandby) {
    boolean isPromoted = this.isStandby && !isStandby;
    this.isStandby = isStandby;
    if (isPromoted) {
      node.sendAppendEntriesRequest(endpoint);
    }
  }

  long getAckedQuerySequence() {
    return ackedQuerySequence;
  }

  /**
   * Returns whether the follower has every entry, and has been told of a control entry's commit.
   */
  boolean hasWholeLog() {
    return state.matchIndex() == log.getLast().getIndex() && sentCommitIndex >= controlEntryIndex;
  }

  /** Returns whether a standby has not been sent all entries and confirmation requests. */
  boolean hasHeldRequest() {
    return hasHeldRequest;
  }

  /**
   * Lets MicroRaft's next message through, unless a recent one makes it unnecessary. A follower
   * that owes no ack gets fewer, because a quiet group is idle before one is due.
   */
  void requestHeartbeat() {
    boolean owesAck = !hasWholeLog() || ackedQuerySequence < sentQuerySequence;
    isMessageDue |=
        (owesAck || getMillisSinceResponse() >= QUIET_HEARTBEAT_MILLIS)
            && (isStandby || context.getMonotonicMillis() >= nextHeartbeatMillis);
  }

  void sendNow() {
    isMessageDue = true;
    node.sendAppendEntriesRequest(endpoint);
  }

  void sendFromHeap(AppendEntriesRequest request) {
    List<LogEntry> entries = request.getLogEntries();
    int streamedCount =
        Math.clamp(streamedIndex - request.getPreviousLogIndex(), 0, entries.size());
    int previousTerm =
        streamedCount == 0
            ? request.getPreviousLogTerm()
            : entries.get(streamedCount - 1).getTerm();
    Append.Builder append =
        Append.newBuilder()
            .setPrevious(
                LogPositions.of(previousTerm, request.getPreviousLogIndex() + streamedCount))
            .setQuerySequence(request.getQuerySequenceNumber())
            .setFlowSequence(request.getFlowControlSequenceNumber());
    if (canStream(entries)) {
      stream(append, entries.subList(streamedCount, entries.size()));
    } else {
      sendAndAwait(append, iterate(streamedCount == 0 ? entries : List.of()));
    }
  }

  private boolean canStream(List<LogEntry> unacknowledgedEntries) {
    if (unansweredSequence != 0
        || state.matchIndex() < termStartIndex
        || unacknowledgedEntries.size() > MAX_STREAMED_ENTRY_COUNT) {
      return false;
    }
    long byteCount = 0;
    for (LogEntry entry : unacknowledgedEntries) {
      byteCount += getEntry(entry).getSerializedSize();
    }
    return byteCount <= context.options().maxAppendBytes();
  }

  /**
   * If a streamed message is lost, the follower rejects the next one, a heartbeat at the latest.
   */
  private void stream(Append.Builder append, List<LogEntry> newEntries) {
    state.resetRequestBackoff();
    hasHeldRequest = !newEntries.isEmpty() || append.getQuerySequence() > sentQuerySequence;
    if (mustSend() || (isStandby ? isBatchComplete(newEntries) : hasHeldRequest)) {
      send(append, iterate(newEntries));
      streamedIndex =
          Math.max(streamedIndex, append.getPrevious().getIndex() + append.getEntriesCount());
    }
  }

  private boolean mustSend() {
    return isMessageDue
        || (sentCommitIndex < controlEntryIndex && controlEntryIndex <= node.state().commitIndex());
  }

  private static boolean isBatchComplete(List<LogEntry> entries) {
    long byteCount = 0;
    for (LogEntry entry : entries) {
      if (ControlEntries.isControlEntry(getEntry(entry))) {
        return true;
      }
      byteCount += getEntry(entry).getSerializedSize();
    }
    return entries.size() >= STANDBY_BATCH_ENTRY_COUNT || byteCount >= STANDBY_BATCH_BYTES;
  }

  private static Iterator<Entry> iterate(List<LogEntry> entries) {
    return entries.stream().map(FollowerTracker::getEntry).iterator();
  }

  private static Entry getEntry(LogEntry entry) {
    return (Entry) entry.getOperation();
  }

  /** MicroRaft offers its snapshot when the next entry has left the heap. */
  void sendFromDisk(InstallSnapshotRequest request) {
    if (state.nextIndex() <= log.getBase().getIndex()) {
      probeFrom(log.getBase().getIndex() + 1);
    } else if (state.nextIndex() > log.getDurableIndex() + 1) {
      // A single voter commits and evicts entries before its flush.
      probeFrom(log.getDurableIndex() + 1);
    }
    long previousIndex = state.nextIndex() - 1;
    long lastIndex = state.matchIndex() == previousIndex ? log.getDurableIndex() : previousIndex;
    sendAndAwait(
        Append.newBuilder()
            .setPrevious(log.readPosition(previousIndex))
            .setQuerySequence(request.getQuerySequenceNumber())
            .setFlowSequence(request.getFlowControlSequenceNumber()),
        LongStream.rangeClosed(previousIndex + 1, lastIndex).mapToObj(log::readEntry).iterator());
  }

  private void sendAndAwait(Append.Builder append, Iterator<Entry> entries) {
    // Without a flow sequence, the message has no entries and nothing awaits its response.
    if (append.getFlowSequence() != 0 || mustSend()) {
      send(append, unansweredSequence == 0 ? entries : Collections.emptyIterator());
      if (append.getEntriesCount() > 0) {
        unansweredSequence = append.getFlowSequence();
        transitEndMillis =
            context.isOversized(append)
                ? context.getMonotonicMillis()
                    + OVERSIZED_TIMEOUT_MILLIS
                    + append.getEntries(0).getSerializedSize() / MIN_BYTES_PER_MILLISECOND
                : Long.MIN_VALUE;
      }
    }
  }

  private void send(Append.Builder append, Iterator<Entry> entries) {
    isMessageDue = false;
    hasHeldRequest = false;
    nextHeartbeatMillis = context.getMonotonicMillis() + RaftTimers.HEARTBEAT_PERIOD_MILLIS / 2;
    sentQuerySequence = append.getQuerySequence();
    long byteCount = 0;
    while (entries.hasNext()) {
      Entry entry = entries.next();
      // The rejoin rule needs every configuration that a replica has to be on its author's disk.
      if (entry.hasConfiguration()
          && append.getPrevious().getIndex() + append.getEntriesCount() >= log.getDurableIndex()) {
        break;
      }
      byteCount += entry.getSerializedSize();
      if (byteCount > context.options().maxAppendBytes() && append.getEntriesCount() > 0) {
        break;
      }
      append.addEntries(entry);
      if (ControlEntries.isControlEntry(entry)) {
        controlEntryIndex = append.getPrevious().getIndex() + append.getEntriesCount();
      }
    }
    // A single voter commits before its flush, and can have a learner.
    sentCommitIndex = Math.min(node.state().commitIndex(), log.getDurableIndex());
    append.setCommitIndex(sentCommitIndex).setTermStartIndex(termStartIndex);
    context.send(getNodeId(), ReplicaMessage.newBuilder().setTerm(log.getTerm()).setAppend(append));
  }

  /** Called after MicroRaft has handled {@code ack}. */
  void onAck(AppendAck ack) {
    recordResponse(ack.getFlowSequence());
    ackedQuerySequence = Math.max(ackedQuerySequence, ack.getQuerySequence());
    isCaughtUp = ack.getIsCaughtUp();
    isWarmingUp = ack.getIsWarmingUp();
    logLatencyMillis = ack.getLogLatencyMillis();
    lastLogLatencyMillis = ack.getLastLogLatencyMillis();
    needsSnapshot &= state.matchIndex() < log.getBase().getIndex();
    // After an ack without progress, MicroRaft would leave new entries to the next heartbeat.
    if (!needsSnapshot
        && !isOversizedEntryInTransit()
        && Math.max(state.nextIndex() - 1, streamedIndex) < log.getLast().getIndex()) {
      node.sendAppendEntriesRequest(endpoint);
    }
  }

  /** Called after MicroRaft has handled {@code rejection}. */
  void onRejection(AppendRejection rejection) {
    recordResponse(rejection.getFlowSequence());
    boolean hasLostStream = streamedIndex >= state.nextIndex();
    streamedIndex = 0;
    if (rejection.getRejectedNextIndex() == state.nextIndex()) {
      long firstIndex = log.getBase().getIndex() + 1;
      needsSnapshot = rejection.getRejectedNextIndex() <= firstIndex;
      probeFrom(Math.max(rejection.getSuggestedNextIndex(), firstIndex));
      if (!needsSnapshot) {
        node.sendAppendEntriesRequest(endpoint);
      }
    } else if (hasLostStream) {
      node.sendAppendEntriesRequest(endpoint);
    }
  }

  private void recordResponse(long flowSequence) {
    if (flowSequence == unansweredSequence
        || (flowSequence > unansweredSequence && !isOversizedEntryInTransit())) {
      unansweredSequence = 0;
    }
  }

  private boolean isOversizedEntryInTransit() {
    return unansweredSequence != 0 && context.getMonotonicMillis() < transitEndMillis;
  }

  /** A message in transit can be lost. */
  void onDisconnect() {
    transitEndMillis = Long.MIN_VALUE;
  }

  /** Forgets the match index too: the log of a follower with an old disk has gone backwards. */
  private void probeFrom(long nextIndex) {
    state.matchIndex(0);
    state.nextIndex(nextIndex);
  }
}
