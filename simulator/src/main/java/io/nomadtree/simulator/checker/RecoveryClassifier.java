package io.nomadtree.simulator.checker;

import io.nomadtree.protocol.Claim;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Omission;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Receipt;
import io.nomadtree.protocol.Stamp;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.VerdictStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides from the uploads of one transaction, and from the earlier verdicts, whether it is
 * recovered work. Its predecessor must be linked.
 */
final class RecoveryClassifier {
  private final HistoryIndex history;
  private final ModelTree tree;
  private final TransactionEntry entry;
  private final Transaction transaction;

  /** {@code Long.MAX_VALUE} unless the transaction is from an earlier epoch. */
  private final long cut;

  private final boolean hasLostView;

  RecoveryClassifier(
      HistoryIndex history, ModelTree tree, TransactionEntry entry, Transaction transaction) {
    this.tree = tree;
    this.history = history;
    this.entry = entry;
    this.transaction = transaction;
    int epoch = getEpoch(entry);
    cut =
        transaction.getEpoch() == 0 || transaction.getEpoch() == epoch
            ? Long.MAX_VALUE
            : history.getEpochs().getSharedTimestamp(transaction.getEpoch(), epoch);
    hasLostView = transaction.getBase() > cut || hasLostPredecessor();
  }

  /** Returns the last timestamp that the epochs of the transaction and of its verdict share. */
  long getCut() {
    return cut;
  }

  boolean hasLostView() {
    return hasLostView;
  }

  /**
   * Returns null unless the transaction is recovered. Copies of a store can present different
   * claims, and the history does not show which arrived first, so the verdict selects among them.
   */
  @Nullable Recovery classify() {
    List<Optional<Recovery>> candidates =
        entry.listDecidingUploads().stream()
            .map(upload -> Optional.ofNullable(classifyUpload(upload)))
            .toList();
    return candidates.stream()
        .filter(this::matchesVerdict)
        .findFirst()
        .orElseGet(() -> candidates.isEmpty() ? Optional.empty() : candidates.getFirst())
        .orElse(null);
  }

  /** Returns the newest replayed attempt of a work that waits with a claim of its own, or null. */
  static @Nullable TransactionEntry findWaitingAttempt(
      HistoryIndex history, TransactionId firstAttempt) {
    return history.listAttempts(firstAttempt).stream()
        .filter(attempt -> attempt.getVerdict().getStatus() == VerdictStatus.INVALID)
        .filter(attempt -> attempt.getRecovery() != null && !attempt.getRecovery().isInherited())
        .max(Comparator.comparingLong(TransactionEntry::getTimestamp))
        .orElse(null);
  }

  private boolean matchesVerdict(Optional<Recovery> recovery) {
    return recovery
        .map(value -> value.claim().equals(entry.getVerdict().getClaim()))
        .map(isEqual -> isEqual && entry.getVerdict().hasClaim())
        .orElse(!entry.getVerdict().hasClaim());
  }

  private @Nullable Recovery classifyUpload(TransactionEntry.Upload upload) {
    Claim presented = upload.claim();
    if (upload.isListedAsFailed() && presented == null) {
      return null;
    }
    TransactionEntry waiting =
        retriesUnresolvedWork() ? findWaitingAttempt(history, transaction.getFirstAttempt()) : null;
    boolean claimsCommit = presented != null && presented.getTimestamp() != 0;
    if (waiting != null && (!claimsCommit || upload.isListedAsFailed())) {
      return inherit(waiting);
    }
    if (presented != null && claimsCommit) {
      return createOwn(
          presented.toBuilder().clearOrigin().build(),
          Math.max(presented.getTimestamp(), presented.getOrigin()));
    }
    if (isPlaceholder(transaction)) {
      return null;
    }
    if (upload.isListedAsFailed() || (presented == null && cut != Long.MAX_VALUE)) {
      long knownCut = cut == Long.MAX_VALUE ? history.getEpochs().getLastCut(getEpoch(entry)) : cut;
      long lowest = Math.min(transaction.getBase(), findLaterStart(upload));
      if (upload.receipt() != null && upload.receipt().getTimestamp() != 0) {
        lowest = Math.min(lowest, upload.receipt().getTimestamp() - 1);
      }
      long timestamp = Math.max(knownCut, lowest) + 1;
      return createOwn(
          deriveFallbacks(transaction, upload).setTimestamp(timestamp).build(),
          transaction.getBase());
    }
    return hasLostView ? createOwn(Claim.getDefaultInstance(), transaction.getBase()) : null;
  }

  /** Returns what an upload without a claim shows of the fallbacks of the first commit. */
  static Claim.Builder deriveFallbacks(Transaction transaction, TransactionEntry.Upload upload) {
    Receipt receipt = Objects.requireNonNullElse(upload.receipt(), Receipt.getDefaultInstance());
    Claim.Builder claim = Claim.newBuilder();
    for (int index : receipt.getFallbackIndexesList()) {
      claim.addFallbackIndexes(transaction.hasFirstAttempt() ? index + 1 : index);
    }
    return claim.setHasUnknownFallbacks(
        claim.getFallbackIndexesCount() == 0
            && (receipt.getTimestamp() != 0 || upload.protocolVersion() == 1)
            && transaction.getOperationsList().stream().anyMatch(RecoveryClassifier::hasOtherwise));
  }

  static boolean hasOtherwise(Operation operation) {
    return operation.getAdd().getOtherwiseCount() + operation.getExpect().getOtherwiseCount() > 0;
  }

  /** Returns the lowest start of an ended epoch that the upload lists after the transaction's. */
  private long findLaterStart(TransactionEntry.Upload upload) {
    long start = Long.MAX_VALUE;
    for (EpochOrigin origin : upload.origins()) {
      if (origin.getEpoch() == transaction.getEpoch()) {
        start = Long.MAX_VALUE;
      } else if (origin.getEpoch() != getEpoch(entry) && origin.getFirstTimestamp() != 0) {
        start = Math.min(start, origin.getFirstTimestamp());
      }
    }
    return start;
  }

  private boolean retriesUnresolvedWork() {
    TransactionId first = transaction.getFirstAttempt();
    return transaction.hasFirstAttempt()
        && (entry.isServerRetry() || history.findFailedBefore(first, entry) != null)
        && tree.findResolve(first) == null;
  }

  private Recovery createOwn(Claim claim, long origin) {
    Stamp stamp =
        Stamp.newBuilder()
            .setHomeKey(entry.getId().getHomeKey())
            .setSequence(entry.getTimestamp())
            .setOrigin(origin)
            .build();
    return new Recovery(
        claim, stamp, cut == Long.MAX_VALUE ? 0 : cut, null, /* isAmended= */ false);
  }

  private Recovery inherit(TransactionEntry waiting) {
    Recovery original = Objects.requireNonNull(waiting.getRecovery());
    Transaction content = waiting.decodeContent();
    List<Integer> sources = RetryOperations.findSourceIndexes(content, transaction);
    Claim.Builder claim = original.claim().toBuilder().clearFallbackIndexes();
    for (int index = 0; sources != null && index < sources.size(); index++) {
      if (original.claim().getFallbackIndexesList().contains(sources.get(index))) {
        claim.addFallbackIndexes(index);
      }
    }
    if (getEpoch(waiting) != getEpoch(entry)) {
      long aboveCut =
          history.getEpochs().getSharedTimestamp(getEpoch(waiting), getEpoch(entry)) + 1;
      claim.setTimestamp(original.isResend() ? Math.min(claim.getTimestamp(), aboveCut) : aboveCut);
    }
    return new Recovery(
        claim.build(),
        original.stamp(),
        Math.min(
            original.cut(),
            history.getEpochs().getSharedTimestamp(getEpoch(waiting), getEpoch(entry))),
        waiting,
        sources == null && !isPlaceholder(content));
  }

  private static boolean isPlaceholder(Transaction content) {
    return content.getOmission() != Omission.OMISSION_UNSPECIFIED;
  }

  private static int getEpoch(TransactionEntry decided) {
    return Epochs.normalize(decided.getVerdict().getEpoch());
  }

  private boolean hasLostPredecessor() {
    long pendingCount = Integer.toUnsignedLong(transaction.getPendingPredecessorCount());
    for (TransactionEntry later = entry; ; pendingCount--) {
      TransactionEntry predecessor = later.getPredecessor();
      if (predecessor == null) {
        return later.namesPredecessor() && cut != Long.MAX_VALUE;
      }
      if (!history.getEpochs().hasRestore()
          || (pendingCount <= 0 && predecessor.getTimestamp() <= cut)) {
        return false;
      }
      if (predecessor.isCommitted()
          ? predecessor.getVerdict().getNewFallbackIndexesCount() > 0
              || (pendingCount <= 0 && predecessor.getVerdict().getClaim().getTimestamp() != 0)
          : predecessor.getVerdict().hasClaim()
              || (pendingCount <= 0
                  && predecessor.getVerdict().getError().getCode()
                      != ErrorCode.FAILED_BEFORE_RESTORE)) {
        return true;
      }
      later = predecessor;
    }
  }
}
