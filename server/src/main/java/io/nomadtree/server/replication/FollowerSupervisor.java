package io.nomadtree.server.replication;

import io.nomadtree.server.replication.proto.RejoinRequest;
import io.nomadtree.server.replication.proto.RejoinResponse;
import io.nomadtree.server.replication.proto.ReplicaMessage;
import io.nomadtree.server.replication.proto.SnapshotAck;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a leader does for its followers during one term, apart from replicating entries: it admits
 * rejoining replicas, sends snapshots, changes the members and transfers the leadership. Owned by
 * the group's scheduler.
 */
final class FollowerSupervisor {
  private static final Logger LOGGER = LoggerFactory.getLogger(FollowerSupervisor.class);
  static final long RESPONSIVE_MILLIS = 500;

  /** The log is retained for a follower that has responded within this time. */
  private static final long RETENTION_TIMEOUT_MILLIS = 10_000;

  /** A transfer takes about as long as a term's first commit, which between regions is too long. */
  private static final long MAX_QUICK_COMMIT_MILLIS = 25;

  private final ReplicaContext context;
  private final BackgroundQueue background;
  private final ReplicaLog log;
  private final StateStore state;
  private final Membership membership;
  private final RaftDriver driver;
  private final Reconfigurer reconfigurer;
  private final LeaderPlacer leaderPlacer;
  private final int term;
  private final long electedMillis;
  private final Map<Integer, SnapshotSender> snapshotSenders = new TreeMap<>();
  private final Set<Integer> admittingNodeIds = new HashSet<>();

  /** The commit index at the last tick. A follower that has it now keeps up. */
  private long recentCommitIndex = Long.MAX_VALUE;

  /** The same at the tick before. A standby has it even directly after a tick. */
  private long earlierCommitIndex = Long.MAX_VALUE;

  FollowerSupervisor(
      ReplicaContext context,
      BackgroundQueue background,
      ReplicaLog log,
      StateStore state,
      Membership membership,
      RaftDriver driver) {
    this.membership = membership;
    this.context = context;
    this.background = background;
    this.log = log;
    this.state = state;
    this.driver = driver;
    term = driver.getLeaderTerm();
    electedMillis = context.getMonotonicMillis();
    reconfigurer = new Reconfigurer(context, membership, driver);
    leaderPlacer = new LeaderPlacer(context, log, membership, driver);
  }

  int getTerm() {
    return term;
  }

  /** {@code session} is null until the term's first entry is applied. */
  void tick(@Nullable LeaderSession session, StoppedPeers stoppedPeers) {
    Set<Integer> currentNodeIds = new HashSet<>(Set.of(context.nodeId()));
    for (FollowerTracker follower : driver.getFollowers()) {
      superviseSnapshot(follower);
      // A change of the voters that relied on a stopping member would void its vouchers.
      if (follower.isCaughtUp()
          && !stoppedPeers.hasStoppedRecently(follower.getNodeId())
          && follower.getMatchIndex() >= recentCommitIndex
          && follower.getMillisSinceResponse() < RESPONSIVE_MILLIS) {
        currentNodeIds.add(follower.getNodeId());
      }
    }
    for (int nodeId : List.copyOf(snapshotSenders.keySet())) {
      if (!isFollower(nodeId)) {
        Objects.requireNonNull(snapshotSenders.remove(nodeId)).close();
      }
    }
    if (session != null) {
      earlierCommitIndex = recentCommitIndex;
      recentCommitIndex = log.getCommitIndex();
      reconfigurer.advance(session, currentNodeIds);
      leaderPlacer.tick(currentNodeIds);
    }
  }

  /** Returns whether a tick would find nothing to do, as long as no request or placement comes. */
  boolean isSettled() {
    return snapshotSenders.isEmpty()
        && !driver.isTransferringLeadership()
        && reconfigurer.isSettled()
        && leaderPlacer.isSettled()
        && driver.getFollowers().stream()
            .allMatch(
                follower ->
                    follower.hasWholeLog()
                        && follower.getMillisSinceResponse() < RESPONSIVE_MILLIS);
  }

  private boolean isFollower(int nodeId) {
    return driver.getFollowers().stream().anyMatch(follower -> follower.getNodeId() == nodeId);
  }

  /** Returns the first index that a responsive follower lacks. */
  long getNeededIndex() {
    return driver.getFollowers().stream()
        .filter(follower -> follower.getMillisSinceResponse() < RETENTION_TIMEOUT_MILLIS)
        .mapToLong(FollowerTracker::getNextIndex)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Commits a new entry, and reports it to the requester, which is silent until then. */
  void admit(int nodeId, RejoinRequest request, LeaderSession session) {
    if (isFollower(nodeId) && admittingNodeIds.add(nodeId)) {
      var _ =
          session
              .appendBarrier()
              .thenRun(
                  () -> {
                    admittingNodeIds.remove(nodeId);
                    RejoinResponse.Builder response =
                        RejoinResponse.newBuilder()
                            .setNonce(request.getNonce())
                            .setAdmission(state.getAppliedPosition());
                    context.send(nodeId, ReplicaMessage.newBuilder().setRejoinResponse(response));
                  });
    }
  }

  void handleSnapshotAck(int nodeId, SnapshotAck ack) {
    SnapshotSender sender = snapshotSenders.get(nodeId);
    if (sender != null) {
      sender.handleAck(ack);
    }
  }

  /**
   * Transfers the leadership to a responsive follower, preferably a warm one that keeps up. Among
   * equals the group's ID decides, so that the groups of one node go to different followers.
   */
  CompletableFuture<?> transferLeadership() {
    List<FollowerTracker> candidates =
        driver.getFollowers().stream()
            .filter(follower -> membership.isVoter(follower.getNodeId()))
            .filter(follower -> follower.getMillisSinceResponse() < RESPONSIVE_MILLIS)
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.rotate(candidates, context.groupId());
    return candidates.stream()
        .max(
            Comparator.comparing(
                    (FollowerTracker follower) -> follower.isCaughtUp() && !follower.isWarmingUp())
                .thenComparingLong(
                    follower -> Math.min(follower.getMatchIndex(), earlierCommitIndex)))
        .<CompletableFuture<?>>map(follower -> driver.transferLeadership(follower.getNodeId()))
        .orElse(CompletableFuture.completedFuture(null));
  }

  /**
   * Call it when the term's first entry is committed. Otherwise one node would usually get all
   * groups of a failed leader, because a pause of a follower makes it the standby in all of them.
   */
  void transferToDeputy() {
    int nodeId = driver.getElections().takeDeputyNodeId();
    boolean isReady =
        driver.getFollowers().stream()
            .anyMatch(
                follower ->
                    follower.getNodeId() == nodeId
                        && follower.hasWholeLog()
                        && follower.isCaughtUp()
                        && !follower.isWarmingUp());
    if (isReady
        && membership.isVoter(nodeId)
        && context.getMonotonicMillis() - electedMillis <= MAX_QUICK_COMMIT_MILLIS) {
      var _ = driver.transferLeadership(nodeId);
    }
  }

  void close() {
    snapshotSenders.values().forEach(SnapshotSender::close);
  }

  private void superviseSnapshot(FollowerTracker follower) {
    int nodeId = follower.getNodeId();
    SnapshotSender sender = snapshotSenders.get(nodeId);
    if (sender != null && (sender.isClosed() || !follower.needsSnapshot())) {
      sender.close();
      snapshotSenders.remove(nodeId);
    } else if (sender != null) {
      sender.tick();
    } else if (follower.needsSnapshot() && follower.getMillisSinceResponse() < RESPONSIVE_MILLIS) {
      LOGGER.info(
          "Group {}: sending a snapshot at index {} to node {}",
          context.groupId(),
          state.getAppliedIndex(),
          nodeId);
      snapshotSenders.put(nodeId, new SnapshotSender(context, background, log, state, nodeId));
    }
  }
}
