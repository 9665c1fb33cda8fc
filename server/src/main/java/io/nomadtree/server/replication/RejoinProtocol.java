package io.nomadtree.server.replication;

import io.nomadtree.server.replication.proto.GroupConfiguration;
import io.nomadtree.server.replication.proto.LogPosition;
import io.nomadtree.server.replication.proto.MemberState;
import io.nomadtree.server.replication.proto.RejoinRequest;
import io.nomadtree.server.replication.proto.RejoinResponse;
import io.nomadtree.server.replication.proto.ReplicaMessage;
import io.nomadtree.server.replication.proto.RequestVote;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a replica that may have forgotten terms, votes or entries can take part in Raft.
 * Owned by the group's scheduler. Until one of the following happens, the replica is silent.
 *
 * <ul>
 *   <li>A {@link RejoinRound} proves that a member has every acknowledged entry. The replica then
 *       votes only in a higher term, and only for a log that is as current as the best one
 *       reported.
 *   <li>A leader admits it, by committing a new entry without it. That proves the leader current,
 *       and defeats every candidate that holds a forgotten vote, since its log lacks the entry. The
 *       replica then follows, and votes once it has that entry.
 * </ul>
 *
 * <p>A new replica of an existing group follows the same rule.
 */
final class RejoinProtocol {
  private static final Logger LOGGER = LoggerFactory.getLogger(RejoinProtocol.class);

  private final ReplicaContext context;
  private final ReplicaLog log;
  private final Membership membership;
  private final OverrideIds overrideIds;
  private RejoinRound round;
  private boolean hasReportedDivergence;

  /** The last term whose leader has admitted this replica. */
  private int admittedTerm;

  private @Nullable LogPosition admission;

  RejoinProtocol(
      ReplicaContext context, ReplicaLog log, Membership membership, OverrideIds overrideIds) {
    this.overrideIds = overrideIds;
    this.membership = membership;
    this.context = context;
    this.log = log;
    round = new RejoinRound(context, membership, this::describeState);
  }

  /** Returns whether the replica's term is safe, so that it can accept a leader's entries. */
  boolean canFollow() {
    return log.isVerified() || admission != null;
  }

  boolean canVoteFor(RequestVote request) {
    if (!overrideIds.isDivergent(request.getOverrideIdsList())) {
      return canVoteFor(request.getLast());
    }
    if (!hasReportedDivergence) {
      hasReportedDivergence = true;
      LOGGER.warn(
          "Group {}: refusing to vote for a log that continues another override",
          context.groupId());
    }
    return false;
  }

  private boolean canVoteFor(LogPosition candidateLast) {
    return log.isVerified() && LogPositions.isAtLeast(candidateLast, log.getVoteFloor());
  }

  boolean isCaughtUp() {
    return canVoteFor(log.getLast());
  }

  /** A group that has changed its voters, or began as a fork, has data that an empty log lacks. */
  boolean canLead() {
    return isCaughtUp() && membership.isVoter(context.nodeId()) && !lacksAllData();
  }

  private boolean lacksAllData() {
    return log.getLast().getIndex() == 0 && membership.getEffective().getVersion() > 0;
  }

  /** Returns why the replica is not caught up, or an empty string. */
  String describeWait() {
    if (log.isSavingRejoin()) {
      return "the next sync of its log";
    }
    if (isCaughtUp()) {
      return lacksAllData() ? "a copy of the data from another member" : "";
    }
    if (canFollow()) {
      LogPosition target = log.isVerified() || admission == null ? log.getVoteFloor() : admission;
      return "the log up to index %d of term %d, or an operator's override if no member has it"
          .formatted(target.getIndex(), target.getTerm());
    }
    List<Integer> missingNodeIds = round.listMissingNodeIds();
    return missingNodeIds.isEmpty()
        ? "the data of nodes %s, whose disks are empty, old or corrupt, or an operator's override"
            .formatted(round.findLostMajority())
        : "a leader or an answer from nodes %s, because this disk cannot be proven current"
            .formatted(missingNodeIds);
  }

  /**
   * Asks the other members. Without a leader, a replica that is behind the best log asks again,
   * because that log's uncommitted end may have been overwritten since.
   */
  void sendRequests(boolean hasLeader) {
    if (!log.isVerified() || (!hasLeader && !isCaughtUp())) {
      RejoinRequest request =
          RejoinRequest.newBuilder()
              .setNonce(round.getNonce())
              .setNeedsAdmission(!canFollow())
              .build();
      Set<Integer> nodeIds = round.listPeerNodeIds();
      nodeIds.addAll(round.listMissingNodeIds());
      for (int nodeId : nodeIds) {
        context.send(nodeId, ReplicaMessage.newBuilder().setRejoinRequest(request));
      }
      finishRoundIfComplete();
    }
  }

  /**
   * Returns whether {@code message} is an append that continues another override, from a leader
   * that has not admitted this replica. A higher term does not prove that override to be the later
   * one.
   */
  boolean needsAdmission(ReplicaMessage message) {
    return message.getTerm() >= log.getTerm()
        && message.getTerm() != admittedTerm
        && overrideIds.isDivergent(message.getAppend().getOverrideIdsList());
  }

  void requestAdmission(int leaderNodeId) {
    RejoinRequest.Builder request =
        RejoinRequest.newBuilder().setNonce(round.getNonce()).setNeedsAdmission(true);
    context.send(leaderNodeId, ReplicaMessage.newBuilder().setRejoinRequest(request));
  }

  void answerRequest(int senderNodeId, RejoinRequest request) {
    RejoinResponse.Builder response =
        RejoinResponse.newBuilder().setNonce(request.getNonce()).setMemberState(describeState());
    context.send(senderNodeId, ReplicaMessage.newBuilder().setRejoinResponse(response));
  }

  private MemberState describeState() {
    MemberState.Builder state =
        MemberState.newBuilder()
            // First, so that the other fields have the results of those checks.
            .addAllCheckedNodeIds(context.stamps().listCheckedNodeIds())
            .setTerm(log.getTerm())
            .setLast(log.getLast())
            .addAllOverrideIds(overrideIds.listIds())
            .addAllAppliedOverrideIds(overrideIds.listAppliedIds())
            .setIsRolledBack(log.isRolledBack())
            .setIsIncomplete(log.isIncomplete())
            .setLostPosition(log.getLostPosition())
            .setIsCaughtUp(isCaughtUp())
            .setHasHadLeader(membership.getPlacement().getHasHadLeader())
            .setCommittedConfiguration(membership.getCommitted());
    GroupConfiguration pending = membership.getPending();
    return (pending == null ? state : state.setPendingConfiguration(pending)).build();
  }

  void handleResponse(int senderNodeId, RejoinResponse response) {
    if (response.getNonce() == round.getNonce() && response.hasAdmission()) {
      admittedTerm = response.getAdmission().getTerm();
    }
    if (response.getNonce() != round.getNonce() || isCaughtUp()) {
      return;
    }
    if (response.hasMemberState()) {
      round.addState(senderNodeId, removeDivergentLog(response.getMemberState()));
      finishRoundIfComplete();
    } else if (response.hasPlacement()) {
      round.addPlacement(senderNodeId, response.getPlacement());
      finishRoundIfComplete();
    } else if (!canFollow()) {
      admission = response.getAdmission();
      forfeitVotesUpTo(admission.getTerm());
    }
  }

  /** A member whose log continues another override counts as one with an empty disk. */
  private MemberState removeDivergentLog(MemberState state) {
    return overrideIds.isDivergent(state.getOverrideIdsList())
        ? MemberState.newBuilder().setTerm(state.getTerm()).setIsIncomplete(true).build()
        : state;
  }

  /** Lifts the restrictions that the log has outgrown. */
  void checkProgress() {
    log.verifyIfNew();
    if (admission != null && LogPositions.isAtLeast(log.getLast(), admission)) {
      admission = null;
      log.markVerified(LogPositions.START);
    }
    if (isCaughtUp() && log.getVoteFloor().getIndex() > 0) {
      log.clearVoteFloor();
    }
  }

  /** Continues with the answers so far. Entries that only the missing members hold are lost. */
  void override(long unixMillis) {
    // The members that answer can have missed an earlier override to the same range of terms. Only
    // the time orders the two. The upper half of the range stays free for elections.
    long unixMinutes = unixMillis / 60_000;
    int offset = Math.floorMod(unixMinutes, ReplicatedLog.TERMS_PER_OVERRIDE / 2);
    int highestTerm = round.getHighestTerm();
    // One command overrides the members in turn. If each began a new range, a later override that
    // has missed them would get a lower one.
    LogPosition best = LogPositions.max(log.getLast(), round.getBestPeerPosition());
    int ownTerm = getOverrideTerm(best.getTerm()) + offset;
    boolean isSameOverride = Math.abs(highestTerm - ownTerm) <= 1;
    forfeitVotesUpTo(isSameOverride ? highestTerm : getOverrideTerm(highestTerm) + offset);
    log.clearVoteFloor();
    finishRound();
  }

  /** Returns the first term of the range in which an override continues after {@code term}. */
  static int getOverrideTerm(int term) {
    return Math.multiplyExact(
        term / ReplicatedLog.TERMS_PER_OVERRIDE + 1, ReplicatedLog.TERMS_PER_OVERRIDE);
  }

  private void finishRoundIfComplete() {
    if (!round.listMissingNodeIds().isEmpty() || !round.findLostMajority().isEmpty()) {
      return;
    }
    if (!canFollow()) {
      forfeitVotesUpTo(round.getHighestTerm());
    }
    // The others hold all committed entries, so the rest of a discarded log does not matter.
    // The replica stays rolled back until it has caught up, in case they lose their data first.
    log.limitLostPosition(round.getBestPeerPosition());
    finishRound();
  }

  private void finishRound() {
    log.markVerified(round.getBestPeerPosition());
    admission = null;
    round = new RejoinRound(context, membership, this::describeState);
  }

  /** A vote for itself stands in for any vote that the replica has forgotten. */
  private void forfeitVotesUpTo(int term) {
    log.setTerm(Math.max(term, log.getTerm()), context.nodeId());
  }
}
