package io.nomadtree.server.replication;

import io.nomadtree.server.replication.proto.GroupConfiguration;
import io.nomadtree.server.replication.proto.LogPosition;
import io.nomadtree.server.replication.proto.MemberState;
import io.nomadtree.server.replication.proto.RejoinRequest;
import io.nomadtree.server.replication.proto.RejoinResponse;
import io.nomadtree.server.replication.proto.ReplicaMessage;
import io.nomadtree.server.replication.proto.VoucherConfirmation;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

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
 *   <li>Members vouch for its disk, as in {@link VoucherHolder}.
 * </ul>
 *
 * <p>A new replica of an existing group follows the same rule.
 */
final class RejoinProtocol {
  /** When a cluster starts, each of its replicas asks every node. */
  private static final int TICKS_PER_WITNESS_REQUEST = 5;

  private final ReplicaContext context;
  private final ReplicaLog log;
  private final Membership membership;
  private final StoppedPeers stoppedPeers;
  private final VoucherIssuer voucherIssuer;
  private final VoucherHolder voucherHolder;
  private RejoinRound round;
  private long witnessTickCount;
  private @Nullable LogPosition admission;

  RejoinProtocol(ReplicaContext context, ReplicaLog log, Membership membership) {
    this.membership = membership;
    this.context = context;
    this.log = log;
    stoppedPeers = new StoppedPeers(context);
    voucherIssuer = new VoucherIssuer(context, membership);
    voucherHolder = new VoucherHolder(context, log, membership, stoppedPeers);
    round = new RejoinRound(context, membership, this::describeState);
  }

  /** Returns whether the replica's term is safe, so that it can accept a leader's entries. */
  boolean canFollow() {
    return log.isVerified() || admission != null;
  }

  boolean canVoteFor(LogPosition candidateLast) {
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
      return "the log up to index %d of term %d, or a restore if no member has it"
          .formatted(target.getIndex(), target.getTerm());
    }
    List<Integer> missingNodeIds = round.listMissingNodeIds();
    return missingNodeIds.isEmpty()
        ? "the data of nodes %s, whose disks are empty, old or corrupt, or a restore"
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
      RejoinRequest.Builder request =
          RejoinRequest.newBuilder().setNonce(round.getNonce()).setNeedsAdmission(!canFollow());
      Set<Integer> nodeIds = round.listPeerNodeIds();
      List<Integer> missingNodeIds = round.listMissingNodeIds();
      if (!nodeIds.containsAll(missingNodeIds)
          && witnessTickCount++ % TICKS_PER_WITNESS_REQUEST == 0) {
        nodeIds.addAll(missingNodeIds);
      }
      for (int nodeId : nodeIds) {
        request.setVoucherId(log.getVoucherIds().getOrDefault(nodeId, 0L));
        context.send(nodeId, ReplicaMessage.newBuilder().setRejoinRequest(request));
      }
      finishRoundIfComplete();
    }
  }

  void answerRequest(int senderNodeId, RejoinRequest request) {
    RejoinResponse.Builder response =
        RejoinResponse.newBuilder().setNonce(request.getNonce()).setMemberState(describeState());
    VoucherConfirmation confirmation = voucherIssuer.redeemVoucher(senderNodeId, request);
    if (confirmation != null) {
      response.setVoucherConfirmation(confirmation);
    }
    context.send(senderNodeId, ReplicaMessage.newBuilder().setRejoinResponse(response));
  }

  /** Call it for each message of the group. */
  void updateVouchers(int senderNodeId, ReplicaMessage message) {
    voucherIssuer.observeMessage(senderNodeId, message);
    if (message.hasRequestsVoucher()) {
      stoppedPeers.recordStop(senderNodeId);
      voucherIssuer.answerRequest(senderNodeId, isCaughtUp() && !voucherHolder.isStopping());
    } else if (message.hasVoucher()) {
      voucherHolder.addAnswer(senderNodeId, message.getVoucher());
    }
  }

  StoppedPeers getStoppedPeers() {
    return stoppedPeers;
  }

  /** Begins a clean stop. The future need not complete while a member is down. */
  CompletableFuture<Void> requestVouchers() {
    return voucherHolder.requestVouchers();
  }

  /** Ends a clean stop. The replica must be silent from now on. */
  void storeVouchers() {
    if (isCaughtUp()) {
      voucherHolder.storeVouchers();
    }
  }

  private MemberState describeState() {
    MemberState.Builder state =
        MemberState.newBuilder()
            // First, so that the other fields have the results of those checks.
            .addAllCheckedNodeIds(context.stamps().listCheckedNodeIds())
            .setTerm(log.getTerm())
            .setLast(log.getLast())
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
    if (response.getNonce() != round.getNonce() || isCaughtUp()) {
      return;
    }
    if (response.hasMemberState()) {
      round.addState(senderNodeId, response.getMemberState());
      if (voucherHolder.addResponse(senderNodeId, response)) {
        finishRound(voucherHolder.getBestIssuerPosition());
      } else {
        finishRoundIfComplete();
      }
    } else if (response.hasPlacement()) {
      round.addPlacement(senderNodeId, response.getPlacement());
      finishRoundIfComplete();
    } else if (!canFollow()) {
      admission = response.getAdmission();
      forfeitVotesUpTo(admission.getTerm());
    }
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

    finishRound(round.getBestPeerPosition());
  }

  private void finishRound(LogPosition heardPosition) {
    log.markVerified(heardPosition);
    admission = null;
    round = new RejoinRound(context, membership, this::describeState);
  }

  /** A vote for itself stands in for any vote that the replica has forgotten. */
  private void forfeitVotesUpTo(int term) {
    log.setTerm(Math.max(term, log.getTerm()), context.nodeId());
  }
}
