package io.nomadtree.server.replication;

import static io.nomadtree.server.replication.FollowerSupervisor.RESPONSIVE_MILLIS;

import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides during one term when the leadership moves: away from a slow disk, for which every commit
 * would wait, and back to the preferred leader. Owned by the group's scheduler.
 */
final class LeaderPlacer {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderPlacer.class);

  /** The preferred leader must keep up for this long before it gets the leadership back. */
  private static final long STABLE_MILLIS = 5000;

  /** Longer, because a disk can be fast enough for a follower and too slow for a leader. */
  private static final long DISK_RECOVERY_MILLIS = 30_000;

  private static final long TRANSFER_RETRY_MILLIS = 20_000;

  private final ReplicaContext context;
  private final ReplicaLog log;
  private final Membership membership;
  private final RaftDriver driver;
  private long earliestTransferMillis;
  private long earliestSlowDiskTransferMillis = Long.MIN_VALUE;
  private long lastCurrentMillis;

  /** The bounds of the latest period in which the preferred leader could have taken over. */
  private long firstEligibleMillis;

  private long lastEligibleMillis = Long.MIN_VALUE;

  LeaderPlacer(ReplicaContext context, ReplicaLog log, Membership membership, RaftDriver driver) {
    this.context = context;
    this.log = log;
    this.membership = membership;
    this.driver = driver;
    lastCurrentMillis = context.getMonotonicMillis();
    earliestTransferMillis = lastCurrentMillis + STABLE_MILLIS;
  }

  /** {@code currentNodeIds} has the members that respond and keep up. */
  void tick(Set<Integer> currentNodeIds) {
    long nowMillis = context.getMonotonicMillis();
    if (nowMillis >= earliestSlowDiskTransferMillis) {
      transferIfDiskIsSlow(currentNodeIds, nowMillis);
    }
    if (isPreferredLeaderSlow()) {
      earliestTransferMillis = Math.max(earliestTransferMillis, nowMillis + DISK_RECOVERY_MILLIS);
    }
    returnLeadershipIfStable(currentNodeIds, nowMillis);
  }

  boolean isSettled() {
    return membership.getPreferredLeaderNodeId() == context.nodeId()
        && !LogLatencyMeter.isMuchSlower(log.getLatencyMeter().getLatencyMillis(), 0);
  }

  /** A transfer gains nothing unless the faster followers are a majority by themselves. */
  private void transferIfDiskIsSlow(Set<Integer> currentNodeIds, long nowMillis) {
    int latencyMillis = log.getLatencyMeter().getLatencyMillis();
    List<Integer> voterNodeIds = membership.getCommitted().getVoterNodeIdsList();
    List<FollowerTracker> fasterVoters =
        driver.getFollowers().stream()
            .filter(
                follower ->
                    LogLatencyMeter.isMuchSlower(latencyMillis, follower.getWorstLogLatencyMillis())
                        && currentNodeIds.contains(follower.getNodeId())
                        && voterNodeIds.contains(follower.getNodeId()))
            .toList();
    List<Integer> targetNodeIds = membership.getPlacement().getTargetNodeIdsList();
    List<FollowerTracker> successors =
        fasterVoters.stream()
            .filter(follower -> targetNodeIds.contains(follower.getNodeId()))
            .toList();
    if (fasterVoters.size() <= voterNodeIds.size() / 2 || successors.isEmpty()) {
      return;
    }
    // The groups of one node go to different followers.
    FollowerTracker successor = successors.get(context.groupId() % successors.size());
    LOGGER.warn(
        "Group {}: transferring the leadership to node {}, whose reads and log writes take {} ms against {} ms here",
        context.groupId(),
        successor.getNodeId(),
        successor.getLogLatencyMillis(),
        latencyMillis);
    earliestSlowDiskTransferMillis = nowMillis + STABLE_MILLIS;
    earliestTransferMillis = Math.max(earliestTransferMillis, earliestSlowDiskTransferMillis);
    var _ = driver.transferLeadership(successor.getNodeId());
  }

  private boolean isPreferredLeaderSlow() {
    return driver.getFollowers().stream()
        .anyMatch(
            follower ->
                follower.getNodeId() == membership.getPreferredLeaderNodeId()
                    && LogLatencyMeter.isMuchSlower(
                        follower.getLogLatencyMillis(), log.getLatencyMeter().getLatencyMillis()));
  }

  private void returnLeadershipIfStable(Set<Integer> currentNodeIds, long nowMillis) {
    int preferredNodeId = membership.getPreferredLeaderNodeId();
    boolean isCurrent = currentNodeIds.contains(preferredNodeId);
    if (isCurrent) {
      lastCurrentMillis = nowMillis;
    }
    if (nowMillis - lastCurrentMillis >= RESPONSIVE_MILLIS) {
      earliestTransferMillis = Math.max(earliestTransferMillis, nowMillis + STABLE_MILLIS);
    } else if (isCurrent
        && nowMillis >= earliestTransferMillis
        && preferredNodeId != context.nodeId()
        && !driver.isWarmingUp(preferredNodeId)
        && membership.getCommitted().getVoterNodeIdsList().contains(preferredNodeId)) {
      transferAfterDelay(preferredNodeId, nowMillis);
    }
  }

  private void transferAfterDelay(int nodeId, long nowMillis) {
    if (nowMillis >= lastEligibleMillis + RESPONSIVE_MILLIS) {
      firstEligibleMillis = nowMillis;
    }
    lastEligibleMillis = nowMillis;
    if (nowMillis - firstEligibleMillis >= membership.getPlacement().getTransferDelayMillis()) {
      earliestTransferMillis = nowMillis + TRANSFER_RETRY_MILLIS;
      var _ = driver.transferLeadership(nodeId);
    }
  }
}
