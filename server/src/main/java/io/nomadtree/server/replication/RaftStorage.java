package io.nomadtree.server.replication;

import static io.nomadtree.server.replication.MessageCodec.MODELS;

import io.microraft.RaftEndpoint;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.persistence.RestoredRaftState;
import io.microraft.statemachine.StateMachine;
import io.nomadtree.server.replication.proto.Entry;
import io.nomadtree.server.replication.proto.LogPosition;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * MicroRaft's store and state machine. Both only queue work, because MicroRaft would block the
 * scheduler on a flush, and logs and ignores what a state machine throws. {@link RaftDriver}
 * restores the durability that MicroRaft assumes.
 *
 * <p>MicroRaft's log in the heap is a cache of the end of the {@link ReplicaLog}. Its snapshots are
 * empty and only evict entries from that cache.
 */
final class RaftStorage implements RaftStore, StateMachine {
  private static final int APPLY_BATCH_BYTES = 128 << 10;

  private final ReplicaContext context;
  private final ReplicaLog log;
  private final Membership membership;
  private final Supplier<RaftState> raftState;
  private final RaftGroupMembersView members;
  private final Deque<Entry> committedEntries = new ArrayDeque<>();

  /** Of the committed entries in MicroRaft's log. */
  private long cachedBytes;

  private long firstCachedIndex;

  /** Of the entries that were committed since the last poll. */
  private long unappliedBytes;

  RaftStorage(
      ReplicaContext context,
      ReplicaLog log,
      Membership membership,
      Supplier<RaftState> raftState) {
    this.context = context;
    this.log = log;
    this.raftState = raftState;
    this.membership = membership;
    List<RaftEndpoint> voters =
        Endpoint.toEndpoints(membership.getEffective().getVoterNodeIdsList());
    members =
        MODELS
            .createRaftGroupMembersViewBuilder()
            .setMembers(voters)
            .setVotingMembers(voters)
            .build();
  }

  /** Reads the state after {@code appliedPosition}. The log must be durable. */
  RestoredRaftState readState(LogPosition appliedPosition) {
    firstCachedIndex = appliedPosition.getIndex() + 1;
    List<Entry> entries =
        LongStream.rangeClosed(appliedPosition.getIndex() + 1, log.getLast().getIndex())
            .mapToObj(log::readEntry)
            .toList();
    return new RestoredRaftState(
        MODELS
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(new Endpoint(context.nodeId()))
            .setVoting(true)
            .build(),
        members,
        MODELS
            .createRaftTermPersistentStateBuilder()
            .setTerm(log.getTerm())
            .setVotedFor(log.getVotedNodeId() == 0 ? null : new Endpoint(log.getVotedNodeId()))
            .build(),
        createSnapshot(appliedPosition),
        MessageCodec.toLogEntries(appliedPosition.getIndex(), entries));
  }

  /** Returns the position at an index from MicroRaft's commit index to the end of its log. */
  LogPosition getCachedPosition(long index) {
    RaftLog cache = raftState.get().log();
    int term =
        index == cache.snapshotIndex()
            ? cache.snapshotEntry().getTerm()
            : cache.getLogEntry(index).getTerm();
    return LogPositions.of(term, index);
  }

  @Nullable Entry pollCommittedEntry() {
    unappliedBytes = 0;
    return committedEntries.poll();
  }

  /** Returns whether the committed entries should not wait for more. */
  boolean hasApplyBatch() {
    return unappliedBytes >= APPLY_BATCH_BYTES;
  }

  @Override
  public Object runOperation(long index, Object operation) {
    Entry entry = (Entry) operation;
    committedEntries.add(entry);
    unappliedBytes +=
        ControlEntries.isControlEntry(entry) ? APPLY_BATCH_BYTES : entry.getSerializedSize();
    cachedBytes += entry.getPayload().size();
    if (cachedBytes >= context.memory().getLogBytes()) {
      evictEntries(index, index + 1);
    } else if (index % context.options().heapLogEntryCount() == 0) {
      // This preempts MicroRaft's own snapshot, which can move the head of its ring buffer back
      // over entries that were evicted before. The buffer has room for a tenth more.
      evictEntries(index, index + 1 - context.options().heapLogEntryCount() / 10);
    }
    return entry;
  }

  /** The committed entry at {@code index} stays, because MicroRaft needs it to send the next. */
  void evictEntriesBefore(long index) {
    if (index > raftState.get().log().snapshotIndex()) {
      evictEntries(index, index);
    }
  }

  private void evictEntries(long snapshotIndex, long firstKeptIndex) {
    RaftLog cache = raftState.get().log();
    SnapshotEntry snapshot = createSnapshot(getCachedPosition(snapshotIndex));
    for (; firstCachedIndex < firstKeptIndex; firstCachedIndex++) {
      cachedBytes -=
          ((Entry) cache.getLogEntry(firstCachedIndex).getOperation()).getPayload().size();
    }
    cache.setSnapshot(snapshot, firstCachedIndex - 1);
  }

  @Override
  public Object getNewTermOperation() {
    return Entry.newBuilder().setTerm(log.getTerm()).build();
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) {
    log.setTerm(state.getTerm(), Endpoint.toNodeId(state.getVotedFor()));
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    for (LogEntry logEntry : entries) {
      Entry entry = (Entry) logEntry.getOperation();
      log.append(entry);
      membership.observeEntry(logEntry.getIndex(), entry);
    }
  }

  @Override
  public void truncateLogEntriesFrom(long index) {
    log.truncateSuffix(getCachedPosition(index - 1));
    membership.observeTruncation(index - 1);
  }

  private SnapshotEntry createSnapshot(LogPosition position) {
    return MODELS
        .createSnapshotEntryBuilder()
        .setTerm(position.getTerm())
        .setIndex(position.getIndex())
        .setSnapshotChunks(List.of())
        .setGroupMembersView(members)
        .build();
  }

  // Members come from the caller, and snapshots, truncation and flushes are handled elsewhere.

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView initialMembers) {}

  @Override
  public void takeSnapshot(long index, Consumer<Object> chunkConsumer) {}

  @Override
  public void installSnapshot(long index, List<Object> chunks) {}

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {}

  @Override
  public void deleteSnapshotChunks(long index, int chunkCount) {}

  @Override
  public void truncateLogEntriesUntil(long index) {}

  @Override
  public void flush() {}
}
