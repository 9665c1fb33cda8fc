package io.nomadtree.client.state;

import io.nomadtree.client.store.DeviceState;
import io.nomadtree.client.store.OutboxEntry;
import io.nomadtree.core.Claims;
import io.nomadtree.protocol.Claim;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.protocol.SyncEnd;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A store's view of cluster epochs. After a restore, the replica, the verdicts and the pending
 * transactions each move to the new epoch at their own time, and a timestamp of another epoch means
 * nothing to the server.
 */
final class Epochs {
  private Epochs() {}

  /** Returns the epoch that has all of the store's verdicts or is being sent them, or 0. */
  static int getServerEpoch(DeviceState state, Outbox outbox) {
    if (state.getServerEpoch() != 0) {
      return state.getServerEpoch();
    }
    return getVerdictEpoch(outbox, state.getEpoch());
  }

  /** Returns the epoch of the watermark, or before the first download of the last verdict, or 0. */
  static int getViewEpoch(DeviceState state, Outbox outbox) {
    return state.getEpoch() != 0 ? state.getEpoch() : getVerdictEpoch(outbox, 0);
  }

  /** Sets the epoch of {@code request}, and the timestamps that are valid in it. */
  static void setPosition(SyncRequest.Builder request, DeviceState state, Outbox outbox) {
    int epoch = getServerEpoch(state, outbox);
    long watermark = keepIfValid(state.getWatermark(), state.getEpoch(), epoch);
    // The pin covers each effective base. That of a transaction saved during this request can be
    // the effective base of any one in the view, also of one in this request.
    long oldestBase = state.getResendSequence() == 0 ? watermark : 0;
    for (OutboxEntry entry : outbox.getPending()) {
      Transaction pending = entry.transaction();
      oldestBase = Math.min(oldestBase, keepIfValid(pending.getBase(), pending.getEpoch(), epoch));
    }
    for (OutboxEntry entry : outbox.listDecidedInViews()) {
      Transaction decided = entry.transaction();
      Verdict verdict = Outbox.getVerdict(entry);
      oldestBase =
          Math.min(
              oldestBase,
              verdict.hasEffectiveBase()
                  ? keepIfValid(verdict.getEffectiveBase(), verdict.getEpoch(), epoch)
                  : keepIfValid(decided.getBase(), decided.getEpoch(), epoch));
    }
    long minimumWatermark = watermark;
    for (OutboxEntry entry : outbox.getUncovered()) {
      Verdict verdict = Outbox.getVerdict(entry);
      minimumWatermark =
          Math.max(
              minimumWatermark, keepIfValid(verdict.getTimestamp(), verdict.getEpoch(), epoch));
    }
    request
        .setEpoch(epoch)
        .addAllEpochOrigins(state.getEpochOriginsList())
        .setOldestBase(oldestBase)
        .setMinimumWatermark(minimumWatermark);
  }

  /** Returns the claim of {@code entry} in an upload to {@code serverEpoch}, or null. */
  static @Nullable Claim findClaim(OutboxEntry entry, int serverEpoch) {
    if (entry.verdict() != null) {
      return Claims.findClaim(entry.transaction(), entry.verdict());
    }
    int epoch = entry.transaction().getEpoch();
    return epoch == 0 || epoch == serverEpoch ? null : Claim.getDefaultInstance();
  }

  /** Returns the origins that {@code end} adds to those of {@code state}, parents first. */
  static List<EpochOrigin> getNewOrigins(DeviceState state, SyncEnd end) {
    List<EpochOrigin> origins = new ArrayList<>(end.getEpochOriginsList());
    origins.removeAll(state.getEpochOriginsList());
    return origins;
  }

  private static int getVerdictEpoch(Outbox outbox, int defaultEpoch) {
    int epoch = defaultEpoch;
    for (OutboxEntry entry : outbox.getUncovered()) {
      epoch = Outbox.getVerdict(entry).getEpoch();
    }
    return epoch;
  }

  private static long keepIfValid(long timestamp, int epoch, int serverEpoch) {
    return epoch == 0 || serverEpoch == 0 || epoch == serverEpoch ? timestamp : 0;
  }
}
