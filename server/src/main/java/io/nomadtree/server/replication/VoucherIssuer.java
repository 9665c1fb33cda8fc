package io.nomadtree.server.replication;

import io.nomadtree.server.replication.proto.RejoinRequest;
import io.nomadtree.server.replication.proto.ReplicaMessage;
import io.nomadtree.server.replication.proto.Voucher;
import io.nomadtree.server.replication.proto.VoucherConfirmation;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Vouches for the disks of members that stop; {@link VoucherHolder} has the safety argument. The
 * vouchers are only in memory, so no old disk can bring one back. Owned by the group's scheduler.
 */
final class VoucherIssuer {
  private static final class IssuedVoucher {
    final Voucher voucher;
    final Set<Integer> heardNodeIds = new TreeSet<>();

    /** The nonce of the only rejoin round that may use the voucher, or null before the first. */
    @Nullable Long roundNonce;

    /** A change that is truncated later has still made the earlier acks of a learner count. */
    final long configurationEntryCount;

    IssuedVoucher(Voucher voucher, long configurationEntryCount) {
      this.voucher = voucher;
      this.configurationEntryCount = configurationEntryCount;
    }
  }

  private final ReplicaContext context;
  private final Membership membership;
  private final Map<Integer, IssuedVoucher> vouchersByNodeId = new HashMap<>();

  VoucherIssuer(ReplicaContext context, Membership membership) {
    this.context = context;
    this.membership = membership;
  }

  /** {@code canVouch} is whether this replica is caught up, and is not stopping. */
  void answerRequest(int holderNodeId, boolean canVouch) {
    Voucher voucher = Voucher.getDefaultInstance();
    if (canVouch && membership.getPending() == null) {
      voucher =
          Voucher.newBuilder()
              .setId(context.environment().nextRandomLong() | 1)
              .setConfigurationVersion(membership.getCommitted().getVersion())
              .build();
      vouchersByNodeId.put(
          holderNodeId, new IssuedVoucher(voucher, membership.getConfigurationEntryCount()));
    }
    context.send(holderNodeId, ReplicaMessage.newBuilder().setVoucher(voucher));
  }

  /** Call it for each message of the group. */
  void observeMessage(int senderNodeId, ReplicaMessage message) {
    if (!vouchersByNodeId.isEmpty()
        && (message.hasAppend() || (message.hasAppendAck() && membership.isVoter(senderNodeId)))) {
      vouchersByNodeId.values().forEach(issued -> issued.heardNodeIds.add(senderNodeId));
    }
  }

  /**
   * Call it for each rejoin request, because the answer can let another disk of the sender take
   * part. Returns null, and revokes the sender's voucher, unless {@code request} may use it.
   */
  @Nullable VoucherConfirmation redeemVoucher(int holderNodeId, RejoinRequest request) {
    IssuedVoucher issued = vouchersByNodeId.get(holderNodeId);
    if (issued == null
        || issued.voucher.getId() != request.getVoucherId()
        || (issued.roundNonce != null && issued.roundNonce != request.getNonce())
        || issued.configurationEntryCount != membership.getConfigurationEntryCount()
        || issued.voucher.getConfigurationVersion() != membership.getEffective().getVersion()) {
      vouchersByNodeId.remove(holderNodeId);
      return null;
    }
    issued.roundNonce = request.getNonce();
    return VoucherConfirmation.newBuilder().addAllHeardNodeIds(issued.heardNodeIds).build();
  }
}
