package io.nomadtree.server.commit;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.proto.FailureCause;
import io.nomadtree.server.proto.InboxEntryState;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.Trial;
import io.nomadtree.server.proto.UploadRequest;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.validation.Failure;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Builds and judges the uploads that have a {@link Trial}. */
public final class Trials {
  /** The guards that compare with what the author observed. Consent passes them. */
  public static final Set<GuardFailure> OBSERVATION_FAILURES =
      Set.of(
          GuardFailure.VALUE_CHANGED,
          GuardFailure.POSITION_CHANGED,
          GuardFailure.CHILDREN_CHANGED,
          GuardFailure.UNSEEN_CHANGE);

  public static final String LATER_ATTEMPT_MESSAGE =
      "the entry has changed: a later attempt of the work has failed";

  /** Skipping one of these would drop an order's nodes, or bypass its guard. */
  private static final Set<OperationKind> UNSKIPPABLE_KINDS =
      Set.of(
          OperationKind.INSERT,
          OperationKind.ENSURE,
          OperationKind.EXPECT,
          OperationKind.EXPECT_CHILDREN,
          OperationKind.RESOLVE);

  private Trials() {}

  /**
   * Completes with the verdict of {@code transaction}, which is stored only as {@code trial} says.
   *
   * @param grants a serialized {@link GrantSet}
   * @param knownPast a recent timestamp that the caller has confirmed as past
   */
  public static CompletableFuture<Verdict> uploadTrial(
      ShardRouter router,
      String subject,
      ByteString grants,
      Transaction transaction,
      long knownPast,
      Trial trial) {
    return uploadTrials(router, subject, grants, List.of(transaction), knownPast, trial)
        .thenApply(List::getFirst);
  }

  /**
   * As {@link #uploadTrial}, for transactions of one home key and epoch. Completes with the
   * verdicts of those that fit in one evaluation, and at least of the first.
   */
  public static CompletableFuture<List<Verdict>> uploadTrials(
      ShardRouter router,
      String subject,
      ByteString grants,
      List<Transaction> transactions,
      long knownPast,
      Trial trial) {
    long homeKey = transactions.getFirst().getId().getHomeKey();
    UploadRequest.Builder upload =
        UploadRequest.newBuilder()
            .setHomeKey(homeKey)
            .setSubject(subject)
            .setGrants(grants)
            .addAllTransactions(transactions.stream().map(Transaction::toByteString).toList())
            .setOperationCount(
                transactions.stream().mapToInt(Transaction::getOperationsCount).sum())
            .setKnownPast(knownPast)
            .setEpoch(transactions.getFirst().getEpoch())
            .setTrial(trial);
    return router
        .callOwner(homeKey, ShardRequest.newBuilder().setUpload(upload))
        .thenApply(response -> response.getUpload().getBatch().getVerdictsList());
  }

  /**
   * The uploads of a home key run one at a time, so the entry gets no attempt until the verdict.
   */
  static @Nullable Failure checkEntry(InboxEntryState entry, ShardState state) {
    if (entry.getNeedsAuthor() && state.isRevoked(entry.getAuthor())) {
      return Failure.createInvalid(ErrorCode.DEVICE_REVOKED, "its author is revoked");
    }
    return TransactionFinder.hasLaterAttempt(state.getStore(), entry)
        ? Failure.createInvalid(ErrorCode.GUARD_FALSE_AT_BASE, LATER_ATTEMPT_MESSAGE)
        : null;
  }

  /** Returns whether {@code trial} leaves out an operation of {@code kind} that has failed so. */
  static boolean isSkipped(Trial trial, OperationKind kind, Verdict failure) {
    if (!trial.getPreview().getSkipsConflicts() || UNSKIPPABLE_KINDS.contains(kind)) {
      return false;
    }
    // No consent brings back a node that a successor has ended. A merge forwards an addition.
    OperationKind successor = failure.getConflict().getKind();
    return failure.getGuardFailure() == GuardFailure.SUCCESSOR_CONFLICT
        ? successor != OperationKind.DELETE
            && (successor != OperationKind.MERGE || kind == OperationKind.ADD)
        : OBSERVATION_FAILURES.contains(failure.getGuardFailure());
  }

  public static FailureCause.Builder describeCause(Verdict verdict) {
    return FailureCause.newBuilder()
        .setOperationIndex(verdict.getOperationIndex())
        .setGuardFailure(verdict.getGuardFailure())
        .setHasSuccessor(verdict.getConflictingIndexesCount() > 0);
  }

  /** Returns whether the coordinator aborts instead of logging {@code outcomes}. */
  static boolean isDiscarded(UploadRequest request, List<Evaluator.Outcome> outcomes) {
    return request.hasTrial() && !isStored(request.getTrial(), outcomes.getFirst().verdict());
  }

  private static boolean isStored(Trial trial, Verdict verdict) {
    if (trial.getStampSequence() != 0
        && trial.getStampSequence() != verdict.getStamp().getSequence()) {
      return false;
    }
    return verdict.getStatus() == VerdictStatus.COMMITTED
        ? trial.getStoresCommit()
        : trial.hasKnownCause()
            && verdict.getError().getCode() == ErrorCode.BASE_LOST
            && !describeCause(verdict).build().equals(trial.getKnownCause());
  }
}
