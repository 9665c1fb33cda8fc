package io.nomadtree.server.commit;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.proto.FailureCause;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.Trial;
import io.nomadtree.server.proto.UploadRequest;
import io.nomadtree.server.rpc.ShardRouter;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Builds and judges the uploads that have a {@link Trial}. */
public final class Trials {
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
    long homeKey = transaction.getId().getHomeKey();
    UploadRequest.Builder upload =
        UploadRequest.newBuilder()
            .setHomeKey(homeKey)
            .setSubject(subject)
            .setGrants(grants)
            .addTransactions(transaction.toByteString())
            .setOperationCount(transaction.getOperationsCount())
            .setKnownPast(knownPast)
            .setEpoch(transaction.getEpoch())
            .setTrial(trial);
    return router
        .callOwner(homeKey, ShardRequest.newBuilder().setUpload(upload))
        .thenApply(response -> response.getUpload().getBatch().getVerdicts(0));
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
