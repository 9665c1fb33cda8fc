package io.nomadtree.server.replication;

import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.InstallSnapshotRequest;
import io.nomadtree.server.replication.proto.Append;
import io.nomadtree.server.replication.proto.AppendAck;
import io.nomadtree.server.replication.proto.AppendRejection;
import io.nomadtree.server.replication.proto.Entry;
import io.nomadtree.server.replication.proto.ReplicaMessage;
import java.util.Iterator;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * A leader's view of one follower during one term. It rewrites what MicroRaft sends: messages are
 * bounded in bytes, entries are not repeated while they may be in transit, a commit index waits
 * briefly for entries, and entries that left the heap come from the disk. Owned by the group's
 * scheduler.
 */
final class FollowerTracker {
  /** How long a commit index waits for a message with entries, which would carry it for free. */
  private static final long EMPTY_APPEND_DELAY_MILLIS = 25;

  private final ReplicaContext context;
  private final ReplicaLog log;
  private final RaftNodeImpl node;
  private final Endpoint endpoint;
  private final FollowerState state;
  private final long termStartIndex;

  /** The flow sequence number of the message with entries that awaits a response, or 0. */
  private long unansweredSequence;

  private long nextEmptyAppendMillis = Long.MIN_VALUE;
  private boolean hasDeferredAppend;
  private boolean isDeferralTimerSet;
  private boolean needsSnapshot;
  private boolean isWarmingUp;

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

  boolean isWarmingUp() {
    return isWarmingUp;
  }

  void sendFromHeap(AppendEntriesRequest request) {
    send(
        Append.newBuilder()
            .setPrevious(
                LogPositions.of(request.getPreviousLogTerm(), request.getPreviousLogIndex()))
            .setQuerySequence(request.getQuerySequenceNumber())
            .setFlowSequence(request.getFlowControlSequenceNumber()),
        request.getLogEntries().stream().map(entry -> (Entry) entry.getOperation()).iterator());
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
    send(
        Append.newBuilder()
            .setPrevious(log.readPosition(previousIndex))
            .setQuerySequence(request.getQuerySequenceNumber())
            .setFlowSequence(request.getFlowControlSequenceNumber()),
        LongStream.rangeClosed(previousIndex + 1, lastIndex).mapToObj(log::readEntry).iterator());
  }

  private void send(Append.Builder append, Iterator<Entry> entries) {
    // Without a flow sequence, the message has no entries and nothing awaits its response.
    long nowMillis = context.getMonotonicMillis();
    hasDeferredAppend = append.getFlowSequence() == 0 && nowMillis < nextEmptyAppendMillis;
    if (hasDeferredAppend) {
      setDeferralTimer();
      return;
    }
    nextEmptyAppendMillis = nowMillis + EMPTY_APPEND_DELAY_MILLIS;
    long byteCount = 0;
    while (unansweredSequence == 0 && entries.hasNext()) {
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
    }
    if (append.getEntriesCount() > 0) {
      unansweredSequence = append.getFlowSequence();
    }
    // A single voter commits before its flush, and can have a learner.
    append
        .setCommitIndex(Math.min(node.state().commitIndex(), log.getDurableIndex()))
        .setTermStartIndex(termStartIndex);
    context.send(getNodeId(), ReplicaMessage.newBuilder().setTerm(log.getTerm()).setAppend(append));
  }

  private void setDeferralTimer() {
    if (!isDeferralTimerSet) {
      isDeferralTimerSet = true;
      node.getExecutor()
          .schedule(
              this::sendDeferredAppend,
              EMPTY_APPEND_DELAY_MILLIS * RaftTimers.TIME_SCALE,
              TimeUnit.MILLISECONDS);
    }
  }

  private void sendDeferredAppend() {
    isDeferralTimerSet = false;
    LeaderState leader = node.state().leaderState();
    if (hasDeferredAppend
        && leader != null
        && state.equals(leader.getFollowerStateOrNull(endpoint))) {
      nextEmptyAppendMillis = Long.MIN_VALUE;
      node.sendAppendEntriesRequest(endpoint);
    }
  }

  /** Called after MicroRaft has handled {@code ack}. */
  void onAck(AppendAck ack) {
    recordResponse(ack.getFlowSequence());
    isWarmingUp = ack.getIsWarmingUp();
    needsSnapshot &= state.matchIndex() < log.getBase().getIndex();
    // After an ack without progress, MicroRaft would leave new entries to the next heartbeat.
    if (!needsSnapshot && state.nextIndex() <= log.getLast().getIndex()) {
      node.sendAppendEntriesRequest(endpoint);
    }
  }

  /** Called after MicroRaft has handled {@code rejection}. */
  void onRejection(AppendRejection rejection) {
    recordResponse(rejection.getFlowSequence());
    if (rejection.getRejectedNextIndex() == state.nextIndex()) {
      long firstIndex = log.getBase().getIndex() + 1;
      needsSnapshot = rejection.getRejectedNextIndex() <= firstIndex;
      probeFrom(Math.max(rejection.getSuggestedNextIndex(), firstIndex));
      if (!needsSnapshot) {
        node.sendAppendEntriesRequest(endpoint);
      }
    }
  }

  private void recordResponse(long flowSequence) {
    if (flowSequence >= unansweredSequence) {
      unansweredSequence = 0;
    }
  }

  /** Forgets the match index too: the log of a follower with an old disk has gone backwards. */
  private void probeFrom(long nextIndex) {
    state.matchIndex(0);
    state.nextIndex(nextIndex);
  }
}
