package io.nomadtree.server.replication;

import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.model.log.BaseLogEntry;
import io.nomadtree.server.replication.proto.LogPosition;
import io.nomadtree.server.replication.proto.ReplicaMessage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Decides when MicroRaft may vote and campaign, by filtering its messages, and speeds up its
 * elections. Owned by the group's scheduler.
 */
final class ElectionGuard {
  /** How long other members leave the first election to the preferred leader. */
  private static final long INITIAL_CAMPAIGN_DELAY_MILLIS = 700;

  /** After a leader's failure, the other voters campaign this far apart, a cold one last. */
  private static final long CAMPAIGN_INTERVAL_MILLIS = 50;

  private final ReplicaContext context;
  private final Membership membership;
  private final RejoinProtocol rejoin;
  private final RaftNodeImpl node;
  private final RaftTimers timers;
  private long earliestCampaignMillis = Long.MIN_VALUE;
  private long voteEndMillis = Long.MIN_VALUE;

  /** The suspected leader, until another member's request for a pre-vote arrives; otherwise 0. */
  private int failedNodeId;

  private int deputyNodeId;

  /** Until then, another member has the turn to campaign. */
  private long turnMillis = Long.MIN_VALUE;

  ElectionGuard(
      ReplicaContext context,
      Membership membership,
      RejoinProtocol rejoin,
      RaftNodeImpl node,
      RaftTimers timers) {
    this.context = context;
    this.membership = membership;
    this.rejoin = rejoin;
    this.node = node;
    this.timers = timers;
    if (context.nodeId() != membership.getPreferredLeaderNodeId()) {
      postponeCampaign(INITIAL_CAMPAIGN_DELAY_MILLIS);
    }
  }

  boolean canCampaign() {
    return canLead() && context.getMonotonicMillis() >= turnMillis;
  }

  private boolean canLead() {
    return acceptsTransfer() && context.getMonotonicMillis() >= voteEndMillis;
  }

  /** Leaves the candidate that has just got this replica's vote the time to win. */
  void recordVote() {
    voteEndMillis = context.getMonotonicMillis() + RaftTimers.ELECTION_TIMEOUT_MILLIS;
  }

  private boolean acceptsTransfer() {
    return rejoin.canLead() && context.getMonotonicMillis() >= earliestCampaignMillis;
  }

  void postponeCampaign(long delayMillis) {
    earliestCampaignMillis =
        Math.max(earliestCampaignMillis, context.getMonotonicMillis() + delayMillis);
  }

  /** Starts an election if {@code nodeId} leads. The pre-vote makes a wrong hint harmless. */
  void suspectLeader(int nodeId) {
    if (nodeId != 0 && nodeId == getLeaderNodeId()) {
      timers.expireHeartbeatTimeout();
      node.leader(null);
      failedNodeId = nodeId;
      deputyNodeId = rankVoters().stream().findFirst().orElse(0);
      int rank = context.environment().isWarmingUp() ? countVoters() : getRank(context.nodeId());
      campaignAfter(rank * CAMPAIGN_INTERVAL_MILLIS);
    }
  }

  private int countVoters() {
    return membership.getEffective().getVoterNodeIdsCount();
  }

  private int getLeaderNodeId() {
    return Endpoint.toNodeId(node.getLeaderEndpoint());
  }

  /**
   * Returns the voter that should follow the leader whose failure caused the last campaign, or 0.
   * It often loses the election, because it was a standby and lacks entries.
   */
  int takeDeputyNodeId() {
    int nodeId = deputyNodeId;
    deputyNodeId = 0;
    return nodeId;
  }

  private int getRank(int nodeId) {
    List<Integer> nodeIds = rankVoters();
    return nodeIds.contains(nodeId) ? nodeIds.indexOf(nodeId) : nodeIds.size();
  }

  /** The order differs between groups, so that those of a failed node go to different nodes. */
  private List<Integer> rankVoters() {
    List<Integer> nodeIds = new ArrayList<>(membership.getEffective().getVoterNodeIdsList());
    nodeIds.removeIf(id -> id == failedNodeId);
    Collections.rotate(nodeIds, context.groupId());
    return nodeIds;
  }

  private void campaignAfter(long delayMillis) {
    turnMillis = context.getMonotonicMillis() + delayMillis;
    timers.scheduleTask(
        () -> {
          if (node.state().role() == RaftRole.FOLLOWER) {
            node.runPreVote();
          }
        },
        delayMillis);
  }

  /**
   * Shares the sender's suspicion, and lets the better of the two candidates go first. This replica
   * yields only once for a failure, because the sender can be unable to win.
   *
   * @return false if this replica goes first, and must not grant the request
   */
  private boolean screenPreVote(int senderNodeId, ReplicaMessage message) {
    int leaderNodeId = getLeaderNodeId();
    if (message.getTerm() <= node.state().term()) {
      return true;
    }
    // A leader asks for pre-votes only after it has stepped down.
    if (leaderNodeId == senderNodeId
        || (leaderNodeId != context.nodeId()
            && context.failureDetector().confirmsSuspicion(leaderNodeId))) {
      suspectLeader(leaderNodeId);
    } else if (leaderNodeId != 0 && leaderNodeId != context.nodeId()) {
      // If its process has ended, the refused connection is a hint.
      context.stamps().sendPing(leaderNodeId);
    }
    if (failedNodeId == 0 || getLeaderNodeId() != 0 || node.state().role() != RaftRole.FOLLOWER) {
      failedNodeId = 0;
      return true;
    }
    if (senderNodeId == failedNodeId) {
      return true;
    }
    BaseLogEntry lastEntry = node.state().log().lastLogOrSnapshotEntry();
    LogPosition ownLast = LogPositions.of(lastEntry.getTerm(), lastEntry.getIndex());
    LogPosition senderLast = message.getRequestPreVote().getLast();
    boolean yields =
        ownLast.equals(senderLast)
            ? context.environment().isWarmingUp()
                || getRank(senderNodeId) < getRank(context.nodeId())
            : LogPositions.isAtLeast(senderLast, ownLast);
    campaignAfter(yields ? RaftTimers.ELECTION_TIMEOUT_MILLIS : 0);
    failedNodeId = 0;
    return yields || !canLead();
  }

  /** Acts on an election message, and returns whether MicroRaft may see it. */
  boolean screenMessage(int senderNodeId, ReplicaMessage message) {
    int term = node.state().term();
    return switch (message.getBodyCase()) {
      case REQUEST_PRE_VOTE ->
          screenPreVote(senderNodeId, message)
              && rejoin.canVoteFor(message.getRequestPreVote().getLast());
      case IS_PRE_VOTE_GRANTED -> {
        // MicroRaft ignores a higher term here, so the member with the best log could stay behind
        // the others' term forever. A response with term + 1 only echoes the request.
        if (message.getTerm() > term + 1) {
          node.toFollower(message.getTerm());
        }
        yield canCampaign();
      }
      case REQUEST_VOTE -> rejoin.canVoteFor(message.getRequestVote().getLast());
      case TIMEOUT_NOW -> {
        deputyNodeId = 0;
        yield acceptsTransfer();
      }
      default -> true;
    };
  }

  /** Returns to the pre-vote. MicroRaft would raise the term of an isolated candidate forever. */
  void abandonElection() {
    if (node.state().role() == RaftRole.CANDIDATE) {
      node.toFollower(node.state().term());
      node.runPreVote();
    }
  }
}
