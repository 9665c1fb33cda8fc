package io.nomadtree.server.commit;

import io.nomadtree.core.Receipts;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.VerdictOrBuilder;
import io.nomadtree.server.proto.TransactionFact;
import io.nomadtree.server.validation.Failure;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The resolutions that one evaluation of a chunk writes, over the stored ones. */
final class ResolutionTracker {
  /**
   * Keeps the work of a failed resend in the inbox, or returns it there.
   *
   * @param marker replaces the stored resolution of {@code firstAttempt}
   */
  record FailedResend(Resolution marker, TransactionFact firstAttempt) {}

  private record Uncommitted(Resolution resolution, TransactionFact target) {}

  private final Map<TransactionId, Resolution> chunkRecords = new HashMap<>();
  private final Map<TransactionId, Uncommitted> uncommitted = new LinkedHashMap<>();

  void beginTransaction() {
    uncommitted.clear();
  }

  /**
   * Throws a {@link Failure} if {@code id} has a resolution that the current one cannot replace.
   */
  void checkUnresolved(TransactionId id, TransactionFact target, boolean isSignedRetry) {
    if (uncommitted.containsKey(id)) {
      throw Failure.createInvalid(
          ErrorCode.MALFORMED, "transaction " + TransactionIds.format(id) + " is resolved twice");
    }
    Resolution previous = getRecord(id, target);
    if (previous.hasResolvedBy() && !(previous.getIsProvisional() && isSignedRetry)) {
      throw Failure.createRefusal(GuardFailure.ALREADY_RESOLVED, previous.getResolvedBy());
    }
  }

  boolean hasFailedResend(TransactionId id, TransactionFact target, int epoch) {
    return epoch != 0 && getRecord(id, target).getFailedResendEpoch() == epoch;
  }

  void addResolution(Resolution resolution, TransactionFact target) {
    uncommitted.put(resolution.getTransaction(), new Uncommitted(resolution, target));
  }

  /**
   * Returns the current transaction's resolutions, with the verdict timestamps of their targets.
   */
  Map<Resolution, Long> commit() {
    Map<Resolution, Long> verdictTimestamps = new LinkedHashMap<>();
    for (Uncommitted each : uncommitted.values()) {
      chunkRecords.put(each.resolution().getTransaction(), each.resolution());
      verdictTimestamps.put(each.resolution(), each.target().getVerdict().getTimestamp());
    }
    return verdictTimestamps;
  }

  /** Returns null unless {@code retry} is a signed resend that has failed after its resolve. */
  @Nullable FailedResend recordFailure(Transaction retry, VerdictOrBuilder verdict) {
    Uncommitted passed = uncommitted.get(retry.getFirstAttempt());
    if (passed == null || !Receipts.isSigned(verdict.getReceipt())) {
      return null;
    }
    Resolution marker =
        Resolution.newBuilder()
            .setTransaction(retry.getFirstAttempt())
            .setFailedResendEpoch(verdict.getEpoch())
            .build();
    chunkRecords.put(marker.getTransaction(), marker);
    return new FailedResend(marker, passed.target());
  }

  private Resolution getRecord(TransactionId id, TransactionFact target) {
    return chunkRecords.getOrDefault(id, target.getResolution());
  }
}
