package io.nomadtree.server.replication;

import io.nomadtree.server.replication.proto.LogPosition;
import io.nomadtree.server.replication.proto.RejoinResponse;
import io.nomadtree.server.replication.proto.ReplicaMessage;
import io.nomadtree.server.replication.proto.Voucher;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Lets a replica prove its disk current after a reboot, although other members are down. If the
 * group has no majority without it, a stopping replica stores a voucher of each running member, the
 * <i>issuers</i>, in its last write. Owned by the group's scheduler.
 *
 * <p>A disk with the vouchers is current unless the node has since taken part in the group, on any
 * disk. Each way to do that leaves a trace at an issuer, which then confirms nothing:
 *
 * <ul>
 *   <li>A {@link RejoinRound} needs an answer from every issuer.
 *   <li>An admission needs an entry that a majority commits without the replica. That majority has
 *       an issuer and a node that is none, so entries or acks pass between the two kinds. A learner
 *       is in no majority. Only a change of the voters, which an issuer would have in its log, can
 *       avoid that.
 *   <li>A matching sync marker does not suffice for a disk with vouchers. It needs the answer of
 *       one issuer too.
 *   <li>The vouchers themselves work for only one rejoin round.
 * </ul>
 */
final class VoucherHolder {
  private final ReplicaContext context;
  private final ReplicaLog log;
  private final Membership membership;
  private final StoppedPeers stoppedPeers;
  private final Map<Integer, Voucher> answersByNodeId = new TreeMap<>();
  private final CompletableFuture<Void> collected = new CompletableFuture<>();

  /** The end of the log of each issuer that has confirmed its voucher. */
  private final Map<Integer, LogPosition> confirmedPositionsByNodeId = new HashMap<>();

  private boolean isStopping;

  VoucherHolder(
      ReplicaContext context, ReplicaLog log, Membership membership, StoppedPeers stoppedPeers) {
    this.stoppedPeers = stoppedPeers;
    this.context = context;
    this.log = log;
    this.membership = membership;
  }

  boolean isStopping() {
    return isStopping;
  }

  /** Completes once no further answer matters. It need not complete while a member is down. */
  CompletableFuture<Void> requestVouchers() {
    isStopping = true;
    for (int nodeId : listPeerNodeIds()) {
      context.send(nodeId, ReplicaMessage.newBuilder().setRequestsVoucher(true));
    }
    completeIfCollected();
    return collected;
  }

  void addAnswer(int senderNodeId, Voucher voucher) {
    if (isStopping) {
      answersByNodeId.put(senderNodeId, voucher);
      completeIfCollected();
    }
  }

  private void completeIfCollected() {
    if (answersByNodeId.keySet().containsAll(listPeerNodeIds())
        || listVoucherIds().size() >= getMajoritySize()) {
      collected.complete(null);
    }
  }

  /**
   * Stores the vouchers only if a reboot would otherwise stop the group, because they make the next
   * start depend on their issuers. After the recent clean stop of another member, those are
   * probably about to stop too. The replica must be caught up, and silent from now on.
   */
  void storeVouchers() {
    Map<Integer, Long> idsByNodeId = listVoucherIds();
    if (membership.getPending() == null
        && membership.isVoter(context.nodeId())
        && idsByNodeId.size() == getMajoritySize() - 1
        && idsByNodeId.size() < listPeerNodeIds().size()
        && listPeerNodeIds().stream().noneMatch(stoppedPeers::hasStoppedRecently)) {
      log.setVoucherIds(idsByNodeId);
    }
  }

  /** Returns whether {@code response}, with the earlier ones, proves the disk current. */
  boolean addResponse(int senderNodeId, RejoinResponse response) {
    Set<Integer> issuerNodeIds = log.getVoucherIds().keySet();
    if (!issuerNodeIds.contains(senderNodeId) || log.isRolledBack()) {
      return false;
    }
    if (response.hasVoucherConfirmation()
        && response.getVoucherConfirmation().getHeardNodeIdsList().stream()
            .allMatch(nodeId -> nodeId == context.nodeId() || issuerNodeIds.contains(nodeId))) {
      confirmedPositionsByNodeId.put(senderNodeId, response.getMemberState().getLast());
    }
    return log.isVerifiedButForVouchers()
        || confirmedPositionsByNodeId.keySet().containsAll(issuerNodeIds);
  }

  /** With this replica's own log, it covers all committed entries. */
  LogPosition getBestIssuerPosition() {
    return confirmedPositionsByNodeId.values().stream()
        .reduce(LogPositions.START, LogPositions::max);
  }

  private Map<Integer, Long> listVoucherIds() {
    Map<Integer, Long> idsByNodeId = new TreeMap<>();
    for (int nodeId : listPeerNodeIds()) {
      Voucher voucher = answersByNodeId.getOrDefault(nodeId, Voucher.getDefaultInstance());
      if (voucher.getId() != 0
          && voucher.getConfigurationVersion() == membership.getEffective().getVersion()) {
        idsByNodeId.put(nodeId, voucher.getId());
      }
    }
    return idsByNodeId;
  }

  private List<Integer> listPeerNodeIds() {
    return membership.getEffective().getVoterNodeIdsList().stream()
        .filter(nodeId -> nodeId != context.nodeId())
        .toList();
  }

  private int getMajoritySize() {
    return membership.getEffective().getVoterNodeIdsCount() / 2 + 1;
  }
}
