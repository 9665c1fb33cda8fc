package io.nomadtree.simulator.checker;

import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.simulator.checker.Authorization.Certainty;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Computes the verdict that the contract gives a transaction, one operation at a time. It never
 * reads the verdict that the server gave.
 *
 * <p>There is one expected verdict. Alternatives arise only from what a history cannot show: the
 * retention horizon, which token or pin the server had, and errors that the workload declared.
 */
final class ExpectedVerdict {
  /**
   * A verdict in the form of {@link Verdicts#normalize}.
   *
   * @param conflictWrites the writes that its conflict can describe, unless it is dependent
   */
  record Option(Verdict verdict, List<Write> conflictWrites) {}

  private final HistoryIndex history;
  private final ModelTree tree;
  private final Chain chain;
  private final TransactionEntry entry;
  private final Authorization authorization;
  private final Verdict.Builder commit = Verdict.newBuilder().setStatus(VerdictStatus.COMMITTED);
  private final List<Option> alternatives = new ArrayList<>(0);
  private @Nullable Option failure;
  private @Nullable FailedGuard failedGuard;

  ExpectedVerdict(HistoryIndex history, ModelTree tree, Chain chain, Authorization authorization) {
    this.history = history;
    this.tree = tree;
    this.chain = chain;
    this.authorization = authorization;
    entry = chain.getEntry();
    for (TransactionEntry.Sender sender : entry.getSenders()) {
      sender.device().listAllowedErrors(entry).stream()
          .filter(code -> code != ErrorCode.HISTORY_PRUNED)
          .forEach(code -> addError(code, /* isCertain= */ false));
    }
    if (entry.isSentAs(/* isListedAsFailed= */ true)) {
      addError(ErrorCode.FAILED_BEFORE_RESTORE, !entry.isSentAs(/* isListedAsFailed= */ false));
    }
    if (failure == null && ModelOperations.isMalformed(chain.getTransaction())) {
      addError(ErrorCode.MALFORMED, /* isCertain= */ true);
    }
  }

  /** Returns whether the transaction is known to fail, so that later operations do not matter. */
  boolean hasFailed() {
    return failure != null;
  }

  /** Returns the guard that fails the transaction, or null. */
  @Nullable FailedGuard getFailedGuard() {
    return failedGuard;
  }

  Option getExpected() {
    return failure == null ? new Option(Verdicts.normalize(commit.build()), List.of()) : failure;
  }

  List<Option> getAlternatives() {
    return alternatives;
  }

  /** Adds the chain's next operation, before it is applied. */
  void addOperation(Evaluation evaluation) {
    if (chain.getOperation().hasResolve()) {
      addResolve(chain.getOperation().getResolve().getTransaction());
      return;
    }
    ResendRules resend = chain.getResendRules();
    if ((resend == null || !resend.isSigned()) && !authorization.isAllowedWithoutPin(evaluation)) {
      addMissingGrant(authorization.checkOperation(evaluation));
    }
    if (failure != null) {
      return;
    }
    if (evaluation.readsHistory() && !chain.hasLostView() && canHistoryBePruned()) {
      addError(ErrorCode.HISTORY_PRUNED, /* isCertain= */ false);
    }
    failedGuard = evaluation.getFailure();
    if (failedGuard == null) {
      Outcome outcome = Objects.requireNonNull(evaluation.getOutcome());
      commit.addAllRedirects(outcome.redirects());
      if (outcome.runsFallback()) {
        commit.addFallbackIndexes(chain.getIndex());
      } else if (outcome.isSupersededWrite()) {
        commit.addSupersededIndexes(chain.getIndex());
      } else if (outcome.isRecomputed(chain.getOperation())) {
        commit.addRecomputedIndexes(chain.getIndex());
      }
    } else if (failedGuard.error() == ErrorCode.BASE_LOST) {
      failure = createGuardVerdict(new CauseSearch.NoCause());
    } else if (failedGuard.error() != null) {
      addError(failedGuard.error(), /* isCertain= */ true);
    } else if (isBaseLost()) {
      failure = createGuardVerdict(new CauseSearch.NoCause());
    } else {
      failure = createGuardVerdict(new CauseSearch(tree, chain, evaluation).findCause());
    }
  }

  private boolean isBaseLost() {
    return chain.hasLostView()
        || chain.getResendRules() != null
        || (failedGuard != null && failedGuard.error() == ErrorCode.BASE_LOST);
  }

  private void addMissingGrant(Certainty isAllowed) {
    if (!chain.hasLostView() && chain.getBase() > 0 && canPinHaveEnded()) {
      addError(ErrorCode.HISTORY_PRUNED, /* isCertain= */ false);
    }
    if (isAllowed != Certainty.CERTAINLY) {
      addError(
          chain.hasLostView() ? ErrorCode.BASE_LOST : ErrorCode.NOT_AUTHORIZED,
          isAllowed == Certainty.NO);
    }
  }

  private void addResolve(TransactionId id) {
    TransactionEntry target = history.findTransaction(id);
    if (chain.isFromOtherEpoch()
        && target != null
        && target.isCommitted()
        && target.getTimestamp() < entry.getTimestamp()
        && authorization.checkResolve(target) == Certainty.CERTAINLY) {
      Verdict.Builder refusal =
          createFailedVerdict()
              .setStatus(VerdictStatus.REFUSED)
              .setGuardFailure(GuardFailure.ALREADY_RESOLVED);
      refusal.getConflictBuilder().setTransaction(id).setCommitTimestamp(target.getTimestamp());
      failure = new Option(refusal.build(), List.of());
      return;
    }
    TransactionEntry failed = history.findFailedBefore(id, entry);
    Certainty isFound = failed == null ? Certainty.NO : authorization.checkResolve(failed);
    if (isFound != Certainty.CERTAINLY) {
      addError(ErrorCode.NOT_FOUND, isFound == Certainty.NO);
    }
    List<Write> resolves = tree.listResolves(id);
    if (failure != null || failed == null) {
      return;
    }
    Write previous = resolves.isEmpty() ? null : resolves.getLast();
    if (previous != null && previous.transaction().equals(entry)) {
      addError(ErrorCode.MALFORMED, /* isCertain= */ true);
    } else if (previous != null && !canPass(previous, failed)) {
      failedGuard = FailedGuard.of(GuardFailure.ALREADY_RESOLVED, List.of());
      failure = createGuardVerdict(new CauseSearch.Conflict(List.of(previous)));
    } else if (chain.getOperation().getResolve().getDismissed()
        && chain.isFromOtherEpoch()
        && !hasSignedReceipt(failed.getVerdict())
        && followsFailedResend(entry, failed)) {
      addError(ErrorCode.BASE_LOST, /* isCertain= */ true);
    }
  }

  /** Returns whether {@code resolve} is a dismissal that this or an earlier resend replaces. */
  private boolean canPass(Write resolve, TransactionEntry target) {
    if (!isProvisionalDismissal(resolve, target)) {
      return false;
    }
    ResendRules resend = chain.getResendRules();
    return (resend != null
            && resend.isSigned()
            && !chain.getOperation().getResolve().getDismissed())
        || listFailedResends(target, entry.getTimestamp()).stream()
            .anyMatch(verdict -> verdict.getTimestamp() > resolve.getTimestamp());
  }

  private boolean isProvisionalDismissal(Write resolve, TransactionEntry target) {
    return Replay.isDismissal(resolve)
        && !hasSignedReceipt(target.getVerdict())
        && !followsFailedResend(resolve.transaction(), target);
  }

  private boolean followsFailedResend(TransactionEntry dismissal, TransactionEntry target) {
    return listFailedResends(target, dismissal.getTimestamp()).stream()
        .anyMatch(verdict -> verdict.getEpoch() == dismissal.getVerdict().getEpoch());
  }

  /** Returns the verdicts of the signed resends that failed after their resolve of the target. */
  private List<Verdict> listFailedResends(TransactionEntry target, long beforeTimestamp) {
    return history.listAttempts(target.getId()).stream()
        .filter(attempt -> attempt.hasVerdict() && !attempt.isCommitted())
        .map(TransactionEntry::getVerdict)
        .filter(verdict -> hasSignedReceipt(verdict) && verdict.getOperationIndex() > 0)
        .filter(verdict -> verdict.getTimestamp() < beforeTimestamp)
        .toList();
  }

  private static boolean hasSignedReceipt(Verdict verdict) {
    return !verdict.getReceipt().getSignature().isEmpty();
  }

  private boolean canPinHaveEnded() {
    return entry.getSenders().stream()
        .anyMatch(
            sender -> sender.device().listAllowedErrors(entry).contains(ErrorCode.HISTORY_PRUNED));
  }

  /** No pin covers an effective base of 0. */
  private boolean canHistoryBePruned() {
    return chain.getEffectiveBase() == 0
        || canPinHaveEnded()
        || history.isBelowPin(entry, chain.getBase(), chain.getEffectiveBase());
  }

  private void addError(ErrorCode code, boolean isCertain) {
    Verdict.Builder verdict = createFailedVerdict().setStatus(VerdictStatus.INVALID);
    verdict.getErrorBuilder().setCode(code);
    Option option = new Option(Verdicts.normalize(verdict.build()), List.of());
    if (isCertain) {
      failure = option;
    } else {
      alternatives.add(option);
    }
  }

  private Option createGuardVerdict(CauseSearch.Cause cause) {
    Verdict.Builder verdict =
        createFailedVerdict().setGuardFailure(Objects.requireNonNull(failedGuard).kind());
    if (verdict.getGuardFailure() == GuardFailure.NODE_REDIRECTED) {
      verdict.addAllDependencyRedirects(RedirectRule.listMissedRedirects(tree, history, chain));
    }
    List<Write> writes = List.of();
    switch (cause) {
      case CauseSearch.Conflict conflict -> {
        writes = conflict.writes();
        verdict
            .setStatus(VerdictStatus.REFUSED)
            .getConflictBuilder()
            .setTransaction(writes.getFirst().transaction().getId())
            .setOperationIndex(writes.getFirst().operationIndex())
            .setCommitTimestamp(writes.getFirst().getTimestamp());
      }
      case CauseSearch.Dependency dependency -> {
        Verdict reason = dependency.predecessor().getVerdict();
        verdict.setStatus(reason.getStatus()).setDependsOn(dependency.predecessor().getId());
        if (reason.hasConflict()) {
          verdict.setConflict(reason.getConflict());
        }
        if (reason.hasError()) {
          verdict.setError(reason.getError());
        }
      }
      case CauseSearch.NoCause _ ->
          verdict
              .setStatus(VerdictStatus.INVALID)
              .getErrorBuilder()
              .setCode(isBaseLost() ? ErrorCode.BASE_LOST : ErrorCode.GUARD_FALSE_AT_BASE);
    }
    return new Option(Verdicts.normalize(verdict.build()), writes);
  }

  private Verdict.Builder createFailedVerdict() {
    Verdict.Builder verdict = Verdict.newBuilder().setOperationIndex(chain.getIndex());
    if (chain.getEffectiveBase() < chain.getTransaction().getBase()) {
      verdict.setEffectiveBase(chain.getEffectiveBase());
    }
    return verdict;
  }
}
