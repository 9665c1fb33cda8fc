package io.nomadtree.server.commit;

import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.commit.Evaluator.Outcome;
import io.nomadtree.server.validation.Chain;
import io.nomadtree.server.validation.ChainLink;
import io.nomadtree.server.validation.Failure;
import io.nomadtree.server.validation.Guards;
import io.nomadtree.server.validation.MissingFact;
import io.nomadtree.server.validation.RecoveredWork;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Ends the chain's current transaction with its verdict, and shows that to the later ones. */
record VerdictBuilder(
    UploadContext upload,
    TreeOverlay overlay,
    Chain chain,
    Guards guards,
    Authorizer authorizer,
    ResolutionTracker resolutions) {

  Outcome commitTransaction(
      QueuedTransaction queued, List<EffectWriter.Part> effects, String author) {
    Verdict.Builder outcomes = Verdict.newBuilder().setStatus(VerdictStatus.COMMITTED);
    chain.getCurrent().addOutcomes(outcomes);
    Verdict verdict = completeVerdict(outcomes).build();
    chain.commit(verdict);
    if (upload.epochs().isRestored()) {
      // Only a resolve from another epoch tells a committed target from a missing one.
      resolutions.recordVerdict(queued, verdict, author);
    }
    return new Outcome(
        queued,
        verdict,
        effects,
        resolutions.commit(),
        null,
        author,
        authorizer.hasUsedRecordedGrants(),
        false);
  }

  Outcome failTransaction(QueuedTransaction queued, Failure cause) {
    Transaction transaction = queued.getEnvelope();
    ResolutionTracker.WaitingRetry waitingRetry = recordWaitingRetry();
    Failure failure = chain.getRecoveredWork() == null ? cause : cause.toBaseLost();
    if (waitingRetry != null && cause.getVerdict().getStatus() == VerdictStatus.REFUSED) {
      failure =
          cause.toBaseLost("the work had committed before a restore, and was dismissed since");
    }
    Verdict.Builder verdict = completeVerdict(failure.getVerdict().toBuilder());
    if (chain.getEffectiveBase() < transaction.getBase()) {
      verdict.setEffectiveBase(chain.getEffectiveBase());
    }
    if (hasOwnClaim() && !upload.epochs().isCurrent(transaction.getEpoch())) {
      verdict.setCut(upload.epochs().getSharedThrough(transaction.getEpoch()));
    }
    overlay.rollBack();
    guards.addDependencies(verdict);
    resolutions.recordVerdict(queued, verdict.build(), upload.request().getSubject());
    chain.fail(verdict.build());
    boolean isConflictHidden = isHidden(verdict.getConflict());
    if (isConflictHidden || authorizer.hasUsedRecordedGrants()) {
      verdict.clearFoundValue();
    }
    return new Outcome(
        queued,
        verdict.build(),
        List.of(),
        Map.of(),
        waitingRetry,
        upload.request().getSubject(),
        false,
        isConflictHidden);
  }

  private boolean hasOwnClaim() {
    RecoveredWork recovered = chain.getRecoveredWork();
    return recovered != null && recovered.stamp().getSequence() == chain.getCurrent().timestamp;
  }

  private ResolutionTracker.@Nullable WaitingRetry recordWaitingRetry() {
    RecoveredWork recovered = chain.getRecoveredWork();
    try {
      return recovered != null && hasOwnClaim() ? resolutions.recordWaitingRetry(recovered) : null;
    } catch (MissingFact _) {
      // It causes another round.
      return null;
    }
  }

  private Verdict.Builder completeVerdict(Verdict.Builder verdict) {
    ChainLink link = chain.getCurrent();
    RecoveredWork recovered = chain.getRecoveredWork();
    if (recovered != null) {
      recovered.addOutcomes(verdict);
    }
    return verdict
        .setTransaction(link.envelope.getId())
        .setTimestamp(link.timestamp)
        .setEpoch(upload.epochs().getCurrent());
  }

  private boolean isHidden(CommittedOperation conflict) {
    try {
      return !conflict.getNode().isEmpty() && !authorizer.mayReveal(conflict);
    } catch (MissingFact | Failure _) {
      return true;
    }
  }
}
