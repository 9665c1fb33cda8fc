package io.nomadtree.server.replication;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.replication.proto.Entry;
import io.nomadtree.server.replication.proto.ForkRecord;
import io.nomadtree.server.replication.proto.GroupConfiguration;
import io.nomadtree.server.replication.proto.GroupPlacement;
import io.nomadtree.server.replication.proto.IdleGroup;
import io.nomadtree.server.replication.proto.ReplicaMessage;
import io.nomadtree.server.runtime.Scheduler;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica while it runs on one state store: it rejoins, takes part in Raft, applies entries and
 * tells the state machine when it leads. Owned by the group's scheduler, which calls {@link
 * #advance} after every task.
 */
final class ActiveReplica {
  private static final Logger LOGGER = LoggerFactory.getLogger(ActiveReplica.class);

  /** A leader without requests becomes idle after this many ticks. */
  private static final int QUIET_TICK_COUNT = 2;

  private final ReplicaContext context;
  private final Scheduler scheduler;
  private final BackgroundQueue background;
  private final ReplicaLog log;
  private final StateStore state;
  private final ReplicatedStateMachine stateMachine;
  private final Membership membership;
  private final LogApplier applier;
  private final RejoinProtocol rejoin;

  /** Null until the rejoin protocol lets the replica follow. */
  private @Nullable RaftDriver driver;

  /** Present from the election on, since the term's first entry can need a snapshot to commit. */
  private @Nullable FollowerSupervisor supervisor;

  /** Present once the term's first entry is applied. */
  private @Nullable LeaderSession session;

  private @Nullable IdlePeriod idlePeriod;
  private int quietTickCount;

  /** Loads {@code stateMachine} and replays {@code log}, which must be durable. */
  ActiveReplica(
      ReplicaContext context,
      Scheduler scheduler,
      BackgroundQueue background,
      ReplicaLog log,
      StateStore state,
      ReplicatedStateMachine stateMachine,
      GroupPlacement placement) {
    this.context = context;
    this.scheduler = scheduler;
    this.background = background;
    this.log = log;
    this.state = state;
    this.stateMachine = stateMachine;
    membership = new Membership(placement);
    ControlEntries controlEntries =
        new ControlEntries(context, log, membership, state, stateMachine);
    rejoin = new RejoinProtocol(context, log, membership);
    applier =
        new LogApplier(context.options(), log, state, stateMachine, controlEntries, background);
    applier.replayLog();
    for (long index = state.getAppliedIndex() + 1; index <= log.getLast().getIndex(); index++) {
      membership.observeEntry(index, log.readEntry(index));
    }
    rejoin.checkProgress();
    rejoin.sendRequests(/* hasLeader= */ false);
  }

  static NomadtreeException createNotLeaderException(ReplicaContext context, long term) {
    return new NomadtreeException(
        ErrorCode.UNAVAILABLE,
        "nodeId=%d does not lead groupId=%d in term=%d"
            .formatted(context.nodeId(), context.groupId(), term));
  }

  /** Returns null unless the state machine knows that it leads in {@code term}. */
  @Nullable LeaderSession prepareRequest(long term) {
    endIdlePeriod();
    return session != null && session.getTerm() == term ? session : null;
  }

  @Nullable IdlePeriod getIdlePeriod() {
    return idlePeriod;
  }

  @Nullable CommitWitness getWitness() {
    return driver == null || supervisor != null ? null : driver.getWitness();
  }

  /** Returns 0 if the leader is unknown. */
  int getLeaderNodeId() {
    return driver == null ? 0 : driver.getLeaderNodeId();
  }

  String describeWait() {
    return rejoin.describeWait();
  }

  GroupConfiguration getCommittedConfiguration() {
    return membership.getCommitted();
  }

  void setPlacement(GroupPlacement placement) {
    endIdlePeriod();
    GroupConfiguration previous = membership.getEffective();
    membership.setPlacement(placement);
    // Another leader has changed the voters. Old votes and acks must not count among the new ones.
    if (driver != null && !membership.getEffective().equals(previous)) {
      driver.stepDown();
    }
  }

  /**
   * Applies the log of a closed replica up to {@code fork}, if it has that committed entry. So each
   * replica that acknowledged the entry copies the state, even if a snapshot then passes it.
   */
  void completeFork(ForkRecord fork) {
    long index = fork.getPosition().getIndex();
    if (index > state.getAppliedIndex()
        && index <= log.getDurableIndex()
        && log.readPosition(index).equals(fork.getPosition())) {
      applier.replayThrough(index);
    }
  }

  boolean hasDiverged(ReplicaMessage message) {
    return driver != null && driver.hasDiverged(message);
  }

  void handle(int senderNodeId, ReplicaMessage message) {
    if (!message.hasAppendAck()) {
      endIdlePeriod();
    }
    rejoin.updateVouchers(senderNodeId, message);
    switch (message.getBodyCase()) {
      case REQUESTS_VOUCHER, VOUCHER -> {}
      case REJOIN_REQUEST -> {
        if (driver != null) {
          driver.replaceWitness();
        }
        rejoin.answerRequest(senderNodeId, message.getRejoinRequest());
        if (supervisor != null
            && session != null
            && message.getRejoinRequest().getNeedsAdmission()) {
          supervisor.admit(senderNodeId, message.getRejoinRequest(), session);
        }
      }
      case REJOIN_RESPONSE -> rejoin.handleResponse(senderNodeId, message.getRejoinResponse());
      case SNAPSHOT_ACK -> {
        if (supervisor != null) {
          supervisor.handleSnapshotAck(senderNodeId, message.getSnapshotAck());
        }
      }
      default -> {
        if (driver != null) {
          driver.handle(senderNodeId, message);
        }
      }
    }
  }

  void handleDisconnect(int peerNodeId) {
    if (driver != null) {
      driver.getFollowers().stream()
          .filter(follower -> follower.getNodeId() == peerNodeId)
          .forEach(FollowerTracker::onDisconnect);
    }
    if (driver != null && peerNodeId == driver.getLeaderNodeId()) {
      endIdlePeriod();
      driver.getElections().suspectLeader(peerNodeId);
    }
  }

  void tick() {
    if (idlePeriod != null
        && (idlePeriod.hasSilentPeer(context.getMonotonicMillis())
            || (supervisor != null && !canLeaderIdle()))) {
      endIdlePeriod();
    }
    if (driver != null) {
      applyCommittedEntries(driver);
      driver.evictSentEntries();
    }
    if (idlePeriod == null) {
      rejoin.sendRequests(getLeaderNodeId() != 0);
      if (supervisor != null) {
        supervisor.tick(session, rejoin.getStoppedPeers());
      }
      if (driver != null) {
        tickDriver(driver);
      }
    }
    applier.truncateLog(supervisor == null ? Long.MAX_VALUE : supervisor.getNeededIndex());
  }

  /** See {@link LogApplier#truncateLogThrough}. It spares what a responsive follower lacks. */
  boolean truncateLogThrough(long index) {
    return (supervisor == null || supervisor.getNeededIndex() > index)
        && applier.truncateLogThrough(index);
  }

  private void tickDriver(RaftDriver raft) {
    quietTickCount = Math.min(quietTickCount + 1, QUIET_TICK_COUNT);
    if (quietTickCount == QUIET_TICK_COUNT && raft.getLeaderTerm() != 0 && canLeaderIdle()) {
      beginIdlePeriod(raft, raft.getFollowers().stream().map(FollowerTracker::getNodeId).toList());
    } else {
      raft.tick();
    }
  }

  /** Becomes idle too, if this replica has all that the leader has. */
  void followIdleLeader(int leaderNodeId, IdleGroup group) {
    if (driver != null && leaderNodeId == getLeaderNodeId() && group.getTerm() == log.getTerm()) {
      endIdlePeriod();
      driver.recordLeaderHeartbeat(LogPositions.of(group.getTerm(), group.getLastIndex()));
      applyCommittedEntries(driver);
      if (isLogApplied() && rejoin.isCaughtUp() && log.getCommitIndex() == group.getLastIndex()) {
        beginIdlePeriod(driver, List.of(leaderNodeId));
      }
    }
  }

  private boolean canLeaderIdle() {
    return session != null
        && !session.hasRequests()
        && isLogApplied()
        && supervisor != null
        && supervisor.isSettled();
  }

  private boolean isLogApplied() {
    return state.getAppliedIndex() == log.getLast().getIndex();
  }

  private void beginIdlePeriod(RaftDriver raft, List<Integer> peerNodeIds) {
    IdleGroup group =
        IdleGroup.newBuilder()
            .setGroupId(context.groupId())
            .setTerm(log.getTerm())
            .setLastIndex(log.getLast().getIndex())
            .setIsLeader(supervisor != null)
            .build();
    raft.getTimers().pauseClock();
    idlePeriod = new IdlePeriod(group, peerNodeIds, context.getMonotonicMillis());
  }

  private void endIdlePeriod() {
    quietTickCount = 0;
    if (idlePeriod != null && driver != null) {
      driver.getTimers().resumeClock(idlePeriod.getSilentMillis(context.getMonotonicMillis()));
      idlePeriod = null;
    }
  }

  /**
   * Acts on all that the last task has changed. A follower leaves most entries to its next tick, so
   * that applying them delays no ack.
   */
  void advance() {
    rejoin.checkProgress();
    if (rejoin.isCaughtUp()) {
      log.observeCaughtUp();
    }
    if (driver == null) {
      if (!rejoin.canFollow()) {
        return;
      }
      driver =
          new RaftDriver(context, scheduler, log, membership, rejoin, state.getAppliedPosition());
    }
    RaftDriver raft = driver;
    if (supervisor != null && supervisor.getTerm() != raft.getLeaderTerm()) {
      endLeadership();
    }
    if (supervisor == null && raft.getLeaderTerm() != 0) {
      supervisor = new FollowerSupervisor(context, background, log, state, membership, raft);
    }
    if (session != null) {
      session.submitRequests();
    }
    raft.exchangeMessages();
    if (supervisor != null || raft.hasApplyBatch()) {
      applyCommittedEntries(raft);
    }
    beginSessionIfDue(raft);
    if (session != null) {
      session.completeRound();
    }
  }

  /** Waits for the local disk too: MicroRaft commits in a single-member group before any flush. */
  private void applyCommittedEntries(RaftDriver raft) {
    while (state.getAppliedIndex() < log.getDurableIndex()) {
      Entry entry = raft.pollCommittedEntry();
      if (entry == null) {
        return;
      }
      applier.applyNextEntry(entry);
      if (session != null) {
        session.completeAppend();
      } else if (entry.getTerm() == raft.getLeaderTerm()) {
        Objects.requireNonNull(supervisor).transferToDeputy();
      }
    }
  }

  /** A leader that passes the leadership on must not start to fill its caches. */
  private void beginSessionIfDue(RaftDriver raft) {
    int term = raft.getLeaderTerm();
    if (session != null
        || term == 0
        || state.getAppliedPosition().getTerm() != term
        || raft.isTransferringLeadership()) {
      return;
    }
    LOGGER.info("Group {}: leading in term {}", context.groupId(), term);
    session = new LeaderSession(term, raft, scheduler);
    stateMachine.onLeadershipGained(term);
  }

  private void endLeadership() {
    if (supervisor != null) {
      supervisor.close();
      supervisor = null;
    }
    LeaderSession ended = session;
    if (ended != null) {
      session = null;
      LOGGER.info("Group {}: no longer leading in term {}", context.groupId(), ended.getTerm());
      stateMachine.onLeadershipLost();
      ended.failRequests(createNotLeaderException(context, ended.getTerm()));
    }
  }

  /**
   * Stops campaigning, and completes when the attempts to transfer the leadership and to get
   * vouchers have ended.
   */
  CompletableFuture<?> resign() {
    endIdlePeriod();
    if (driver != null) {
      driver.getElections().postponeCampaign(Integer.MAX_VALUE);
    }
    CompletableFuture<Void> vouchers = rejoin.requestVouchers();
    return supervisor == null
        ? vouchers
        : CompletableFuture.allOf(vouchers, supervisor.transferLeadership());
  }

  /** Call it after {@link #resign}, in the same task as {@link #close}. */
  void storeVouchers() {
    rejoin.storeVouchers();
  }

  void close() {
    if (driver != null) {
      driver.stop();
    }
    endLeadership();
  }
}
