package io.nomadtree.server.replication;

import static io.nomadtree.server.replication.RaftTimers.TIME_SCALE;

import io.microraft.QueryPolicy;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import io.microraft.impl.statemachine.NoOp;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.transport.Transport;
import io.nomadtree.server.replication.proto.Append;
import io.nomadtree.server.replication.proto.AppendRejection;
import io.nomadtree.server.replication.proto.Entry;
import io.nomadtree.server.replication.proto.LogPosition;
import io.nomadtree.server.replication.proto.ReplicaMessage;
import io.nomadtree.server.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one MicroRaft node on a log that is written asynchronously. Owned by the group's scheduler,
 * which calls {@link #exchangeMessages} after every task.
 *
 * <p>Two rules make up for the flushes that MicroRaft believes to be complete. Every message except
 * a leader's append waits until all earlier changes are durable. And a leader counts an ack only
 * when its own log is durable that far, so every committed entry is on the leader's disk, which
 * {@link RejoinProtocol} relies on.
 */
final class RaftDriver {
  private static final int MAX_UNCOMMITTED_ENTRY_COUNT = 1024;

  /** The leader and one follower are a majority of so many. */
  private static final int MAX_WITNESSED_VOTER_COUNT = 3;

  private record Outgoing(int targetNodeId, RaftMessage message) {}

  private record Incoming(int senderNodeId, ReplicaMessage message) {}

  private final ReplicaContext context;
  private final ReplicaLog log;
  private final Membership membership;
  private final RejoinProtocol rejoin;
  private final RaftTimers timers;
  private final RaftStorage storage;
  private final RaftNodeImpl node;
  private final RaftState state;
  private final ElectionGuard elections;
  private final RaftMembers members;
  private final StandbySelector standbys;
  private final Deque<Outgoing> outbox = new ArrayDeque<>();
  private final List<Incoming> deferredAcks = new ArrayList<>();
  private final Map<Integer, FollowerTracker> followers = new TreeMap<>();

  private CommitWitness witness = new CommitWitness();
  private int leaderTerm;
  private long termStartIndex;

  /** The target of a leadership transfer, until it is told to start an election; otherwise 0. */
  private int successorNodeId;

  /** Requires that {@code log} is durable, and committed exactly up to {@code appliedPosition}. */
  RaftDriver(
      ReplicaContext context,
      Scheduler scheduler,
      ReplicaLog log,
      Membership membership,
      RejoinProtocol rejoin,
      LogPosition appliedPosition) {
    this.context = context;
    this.log = log;
    this.membership = membership;
    this.rejoin = rejoin;
    timers =
        new RaftTimers(context.environment(), scheduler, () -> getElections().abandonElection());
    storage = new RaftStorage(context, log, membership, this::getState);
    node =
        (RaftNodeImpl)
            RaftNode.newBuilder()
                .setGroupId(context.groupId())
                .setRestoredState(storage.readState(appliedPosition))
                .setConfig(createConfig(context.options()))
                .setExecutor(timers)
                .setClock(timers.createClock())
                .setRandom(new Random(context.environment().nextRandomLong()))
                .setStore(storage)
                .setStateMachine(storage)
                .setTransport(new OutboxTransport())
                .build();
    state = node.state();
    elections = new ElectionGuard(context, membership, rejoin, node, timers);
    members = new RaftMembers(context.nodeId(), membership, node);
    standbys = new StandbySelector(state, scheduler);
    node.start().join();
  }

  private static RaftConfig createConfig(ReplicationOptions options) {
    return RaftConfig.newBuilder()
        .setLeaderHeartbeatPeriodSecs(RaftTimers.HEARTBEAT_PERIOD_MILLIS * TIME_SCALE / 1000)
        .setLeaderHeartbeatTimeoutSecs(RaftTimers.HEARTBEAT_TIMEOUT_MILLIS * TIME_SCALE / 1000)
        .setLeaderElectionTimeoutMillis(RaftTimers.ELECTION_TIMEOUT_MILLIS * TIME_SCALE)
        .setCommitCountToTakeSnapshot(options.heapLogEntryCount())
        // The spare capacity takes the first entries of new terms.
        .setMaxPendingLogEntryCount(4 * MAX_UNCOMMITTED_ENTRY_COUNT)
        .setAppendEntriesRequestBatchSize(1024)
        .setRaftNodeReportPublishPeriodSecs(Integer.MAX_VALUE)
        .build();
  }

  /** Returns the term in which this replica leads, or 0. */
  int getLeaderTerm() {
    return state.role() == RaftRole.LEADER ? state.term() : 0;
  }

  int getLeaderNodeId() {
    return Endpoint.toNodeId(state.leader());
  }

  /** Empty unless this replica leads. */
  Collection<FollowerTracker> getFollowers() {
    return followers.values();
  }

  /** Returns whether a follower's last ack asked for no leadership transfer yet. */
  boolean isWarmingUp(int nodeId) {
    FollowerTracker follower = followers.get(nodeId);
    return follower != null && follower.isWarmingUp();
  }

  @Nullable Entry pollCommittedEntry() {
    return storage.pollCommittedEntry();
  }

  boolean hasApplyBatch() {
    return storage.hasApplyBatch();
  }

  boolean isTransferringLeadership() {
    return state.leadershipTransferState() != null;
  }

  boolean isLogCommitted() {
    return state.commitIndex() == log.getLast().getIndex();
  }

  /** Returns how many entries the leader can append now. */
  long getAppendCapacity() {
    return isTransferringLeadership()
        ? 0
        : MAX_UNCOMMITTED_ENTRY_COUNT - (log.getLast().getIndex() - state.commitIndex());
  }

  /** Appends entries of the leader's term. Unlike {@code replicate}, it sends them together. */
  void append(List<Entry> entries) {
    state.log().appendEntries(MessageCodec.toLogEntries(log.getLast().getIndex(), entries));
    node.broadcastAppendEntriesRequest();
    node.submitLeaderFlushTask(state.leaderState());
  }

  /** See {@link ReplicatedLog#offerToWitness}. A follower that lags would answer late. */
  void offerToWitness(int nodeId, Consumer<LogPosition> onOffer) {
    FollowerTracker follower = followers.get(nodeId);
    if (follower == null
        || !follower.isStreaming()
        || membership.getPending() != null
        || membership.getCommitted().getVoterNodeIdsCount() > MAX_WITNESSED_VOTER_COUNT
        || !membership.isVoter(nodeId)
        || !membership.isVoter(context.nodeId())) {
      return;
    }
    follower.sendNow();
    LogPosition last = log.getLast();
    log.runWhenDurable(
        () -> {
          // Otherwise the same write can have truncated the entry.
          if (getLeaderTerm() == last.getTerm()) {
            onOffer.accept(last);
          }
        });
  }

  CommitWitness getWitness() {
    return witness;
  }

  void replaceWitness() {
    witness.close();
    witness = new CommitWitness();
  }

  /** Starts a round of heartbeats. The future fails only if the leadership ends. */
  CompletableFuture<?> confirmLeadership() {
    return node.query(NoOp.INSTANCE, QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty());
  }

  /** Suspends appends until the leadership ends or the heartbeat timeout passes. */
  CompletableFuture<?> transferLeadership(int targetNodeId) {
    successorNodeId = targetNodeId;
    standbys.selectStandbys(/* allowsStandbys= */ false);
    return node.transferLeadership(new Endpoint(targetNodeId));
  }

  void setLearners(List<Integer> nodeIds) {
    members.setLearners(nodeIds);
  }

  /** Ends a leadership or a candidacy. */
  void stepDown() {
    if (state.role() != RaftRole.FOLLOWER) {
      node.toFollower(state.term());
    }
  }

  /** Sends a leader's heartbeats, or checks a follower's leader. */
  void tick() {
    followers.values().forEach(FollowerTracker::requestHeartbeat);
    timers.runPeriodicTasks();
    if (leaderTerm != 0 && standbys.isQuorumSilent()) {
      stepDown();
    }
  }

  /** {@code committed} is the end of an idle leader's log. */
  void recordLeaderHeartbeat(LogPosition committed) {
    node.leaderHeartbeatReceived();
    if (committed.equals(log.getLast()) && committed.getIndex() > state.commitIndex()) {
      state.commitIndex(committed.getIndex());
      node.applyLogEntries();
      log.setCommitIndex(committed.getIndex());
    }
  }

  /** Drops the committed entries from the heap that no responsive follower lacks. */
  void evictSentEntries() {
    long index = state.lastApplied();
    for (FollowerTracker follower : followers.values()) {
      if (follower.getMillisSinceResponse() < FollowerSupervisor.RESPONSIVE_MILLIS) {
        index = Math.min(index, follower.getMatchIndex());
      }
    }
    storage.evictEntriesBefore(index);
  }

  RaftTimers getTimers() {
    return timers;
  }

  ElectionGuard getElections() {
    return elections;
  }

  /**
   * Returns whether a current leader's log contradicts entries that this replica has committed.
   * That happens if the others went on after a forced rejoin by a release before 0.4.0, and
   * MicroRaft would not notice it.
   */
  boolean hasDiverged(ReplicaMessage message) {
    if (!message.hasAppend() || message.getTerm() < state.term()) {
      return false;
    }
    Append append = message.getAppend();
    LogPosition committed = storage.getCachedPosition(state.commitIndex());
    return (committed.getIndex() >= append.getTermStartIndex()
            && committed.getTerm() != message.getTerm())
        || (committed.getIndex() == append.getPrevious().getIndex()
            && committed.getTerm() != append.getPrevious().getTerm());
  }

  void handle(int senderNodeId, ReplicaMessage message) {
    switch (message.getBodyCase()) {
      case APPEND -> handleAppend(senderNodeId, message);
      case APPEND_ACK -> deferredAcks.add(new Incoming(senderNodeId, message));
      case APPEND_REJECTION -> handleRejection(senderNodeId, message);
      default -> {
        if (elections.screenMessage(senderNodeId, message)) {
          deliver(senderNodeId, message);
        }
      }
    }
  }

  private void handleAppend(int senderNodeId, ReplicaMessage message) {
    if (message.getTerm() >= state.term()) {
      deliver(senderNodeId, message);
    } else {
      // No indexes: the sender may lead in the current term by now, and would take them as news.
      sendWhenDurable(senderNodeId, createRejection(AppendRejection.newBuilder()));
    }
  }

  private void handleRejection(int senderNodeId, ReplicaMessage message) {
    deliver(senderNodeId, message);
    FollowerTracker follower = followers.get(senderNodeId);
    if (follower != null && message.getTerm() == getLeaderTerm()) {
      follower.onRejection(message.getAppendRejection());
    }
  }

  /** Handles the acks that the durable index allows, and sends what MicroRaft has queued. */
  void exchangeMessages() {
    trackLeadership();
    deferredAcks.removeIf(this::tryHandleAck);
    checkNode();
    if (successorNodeId != 0) {
      triggerElectionIfCurrent();
    }
    log.setCommitIndex(state.commitIndex());
    log.submit();
    while (!outbox.isEmpty()) {
      Outgoing outgoing = outbox.remove();
      send(outgoing.targetNodeId, outgoing.message);
    }
    standbys.updateStallTimer();
  }

  /**
   * MicroRaft logs what its tasks throw, and then terminates or goes on. This throws instead, which
   * stops the process before it writes or sends anything from a half-changed state.
   */
  private void checkNode() {
    long cachedLastIndex = state.log().lastLogOrSnapshotIndex();
    if (RaftNodeStatus.isTerminal(node.getStatus())
        || state.term() != log.getTerm()
        || cachedLastIndex != log.getLast().getIndex()) {
      throw new IllegalStateException(
          "The Raft node of groupId=%d has status=%s, term=%d and lastIndex=%d; its log has term=%d and lastIndex=%d"
              .formatted(
                  context.groupId(),
                  node.getStatus(),
                  state.term(),
                  cachedLastIndex,
                  log.getTerm(),
                  log.getLast().getIndex()));
    }
  }

  /** MicroRaft checks only once in a heartbeat period, during which nothing commits. */
  private void triggerElectionIfCurrent() {
    FollowerTracker successor = followers.get(successorNodeId);
    long lastIndex = log.getLast().getIndex();
    if (successor == null || !isTransferringLeadership()) {
      successorNodeId = 0;
    } else if (state.commitIndex() == lastIndex && successor.getMatchIndex() == lastIndex) {
      context.send(
          successorNodeId,
          ReplicaMessage.newBuilder().setTerm(leaderTerm).setTimeoutNow(log.getLast()));
      successorNodeId = 0;
    }
  }

  private void trackLeadership() {
    if (state.leader() != null) {
      timers.resetElectionBackoff();
    }
    boolean haveFollowersChanged = members.update();
    if (leaderTerm != getLeaderTerm()) {
      haveFollowersChanged = true;
      leaderTerm = getLeaderTerm();
      followers.clear();
      standbys.setVoters(List.of());
      if (leaderTerm != 0) {
        // MicroRaft counts its own copy of the term's first entry only after sending it from the
        // heap, which never happens if FollowerTracker sends it from the disk.
        node.submitLeaderFlushTask(state.leaderState());
        termStartIndex = log.getLast().getIndex();
      }
    }
    if (haveFollowersChanged && leaderTerm != 0) {
      List<Integer> nodeIds = state.remoteMembers().stream().map(Endpoint::toNodeId).toList();
      followers.keySet().retainAll(nodeIds);
      for (int nodeId : nodeIds) {
        followers.computeIfAbsent(
            nodeId, _ -> new FollowerTracker(context, log, node, nodeId, termStartIndex));
      }
      followers.values().forEach(follower -> follower.setStandby(false));
      standbys.setVoters(
          followers.values().stream()
              .filter(follower -> state.isVotingMember(new Endpoint(follower.getNodeId())))
              .toList());
    }
  }

  private boolean tryHandleAck(Incoming ack) {
    FollowerTracker follower = followers.get(ack.senderNodeId);
    if (follower != null && ack.message.getTerm() == leaderTerm) {
      if (ack.message.getAppendAck().getLastIndex() > log.getDurableIndex()) {
        return false;
      }
      deliver(ack.senderNodeId, ack.message);
      follower.onAck(ack.message.getAppendAck());
      standbys.selectStandbys(/* allowsStandbys= */ successorNodeId == 0);
      // MicroRaft omits this if the ack advances the match index but not the commit index.
      node.tryRunQueries();
    }
    return true;
  }

  private void send(int targetNodeId, RaftMessage message) {
    // It is null for a node that was removed after MicroRaft had queued the message.
    FollowerTracker follower = followers.get(targetNodeId);
    switch (message) {
      case AppendEntriesRequest request -> {
        if (follower != null) {
          follower.sendFromHeap(request);
        }
      }
      case InstallSnapshotRequest request -> {
        if (follower != null) {
          follower.sendFromDisk(request);
        }
      }
      case AppendEntriesFailureResponse response -> {
        // After a conflict, the commit index is the last index that is known to match.
        long lastIndex = log.getLast().getIndex();
        boolean isTooShort = response.getExpectedNextIndex() > lastIndex + 1;
        sendWhenDurable(
            targetNodeId,
            createRejection(
                AppendRejection.newBuilder()
                    .setRejectedNextIndex(response.getExpectedNextIndex())
                    .setSuggestedNextIndex((isTooShort ? lastIndex : state.commitIndex()) + 1)
                    .setQuerySequence(response.getQuerySequenceNumber())
                    .setFlowSequence(response.getFlowControlSequenceNumber())));
      }
      case AppendEntriesSuccessResponse _ -> {
        ReplicaMessage.Builder ack = MessageCodec.encode(message);
        ack.getAppendAckBuilder()
            .setIsCaughtUp(rejoin.isCaughtUp() && !log.isIncomplete())
            .setIsWarmingUp(context.environment().isWarmingUp())
            .setLogLatencyMillis(log.getLatencyMeter().getLatencyMillis())
            .setLastLogLatencyMillis(log.getLatencyMeter().getLastLatencyMillis());
        sendWhenDurable(targetNodeId, ack);
      }
      case PreVoteRequest _ when !elections.canCampaign() -> {}
      default -> sendWhenDurable(targetNodeId, MessageCodec.encode(message));
    }
  }

  private ReplicaMessage.Builder createRejection(AppendRejection.Builder rejection) {
    return ReplicaMessage.newBuilder().setTerm(state.term()).setAppendRejection(rejection);
  }

  private void sendWhenDurable(int targetNodeId, ReplicaMessage.Builder message) {
    log.runWhenDurable(
        () -> {
          if (message.getIsVoteGranted()) {
            elections.recordVote();
          }
          if (message.getAppendAck().getIsCaughtUp()) {
            witness.recordAck(message.getTerm(), message.getAppendAck().getLastIndex());
          }
          context.send(targetNodeId, message);
        });
  }

  private void deliver(int senderNodeId, ReplicaMessage message) {
    node.handle(MessageCodec.decode(senderNodeId, message));
  }

  private RaftState getState() {
    return state;
  }

  void stop() {
    witness.close();
    timers.stop();
    standbys.cancelStallTimer();
  }

  private final class OutboxTransport implements Transport {
    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
      outbox.add(new Outgoing(Endpoint.toNodeId(target), message));
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
      return true;
    }
  }
}
