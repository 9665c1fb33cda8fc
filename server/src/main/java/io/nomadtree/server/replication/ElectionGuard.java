package io.nomadtree.server.replication;

import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.nomadtree.server.replication.proto.ReplicaMessage;

/**
 * Decides when MicroRaft may vote and campaign, by filtering its messages, and speeds up its
 * elections. Owned by the group's scheduler.
 */
final class ElectionGuard {
  /** How long other members leave the first election to the preferred leader. */
  private static final long INITIAL_CAMPAIGN_DELAY_MILLIS = 700;

  private final ReplicaContext context;
  private final RejoinProtocol rejoin;
  private final RaftNodeImpl node;
  private final RaftTimers timers;
  private long earliestCampaignMillis = Long.MIN_VALUE;

  ElectionGuard(
      ReplicaContext context,
      Membership membership,
      RejoinProtocol rejoin,
      RaftNodeImpl node,
      RaftTimers timers) {
    this.context = context;
    this.rejoin = rejoin;
    this.node = node;
    this.timers = timers;
    if (context.nodeId() != membership.getPreferredLeaderNodeId()) {
      postponeCampaign(INITIAL_CAMPAIGN_DELAY_MILLIS);
    }
  }

  boolean canCampaign() {
    return rejoin.canLead() && context.getMonotonicMillis() >= earliestCampaignMillis;
  }

  void postponeCampaign(long delayMillis) {
    earliestCampaignMillis =
        Math.max(earliestCampaignMillis, context.getMonotonicMillis() + delayMillis);
  }

  /** Starts an election soon if {@code nodeId} leads. The pre-vote makes a wrong hint harmless. */
  void suspectLeader(int nodeId) {
    if (nodeId == Endpoint.toNodeId(node.getLeaderEndpoint())) {
      timers.expireHeartbeatTimeout();
    }
  }

  /** Acts on an election message, and returns whether MicroRaft may see it. */
  boolean screenMessage(int senderNodeId, ReplicaMessage message) {
    int term = node.state().term();
    return switch (message.getBodyCase()) {
      case REQUEST_PRE_VOTE -> {
        if (message.getTerm() > term) {
          // A leader asks for pre-votes only after it has stepped down.
          suspectLeader(senderNodeId);
        }
        yield rejoin.canVoteFor(message.getRequestPreVote().getLast());
      }
      case IS_PRE_VOTE_GRANTED -> {
        // MicroRaft ignores a higher term here, so the member with the best log could stay behind
        // the others' term forever. A response with term + 1 only echoes the request.
        if (message.getTerm() > term + 1) {
          node.toFollower(message.getTerm());
        }
        yield canCampaign();
      }
      case REQUEST_VOTE -> rejoin.canVoteFor(message.getRequestVote().getLast());
      case TIMEOUT_NOW -> canCampaign();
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
