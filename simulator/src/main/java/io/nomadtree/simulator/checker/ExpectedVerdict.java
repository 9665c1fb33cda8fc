package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ErrorDetail;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.simulator.checker.Authorization.Certainty;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Computes the verdict that the contract gives a transaction, one operation at a time. It reads the
 * verdict that the server gave only where the contract allows both a conflict and its absence.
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

  /** Recovered work gets {@code BASE_LOST} in place of these. */
  private static final Set<ErrorCode> WAITING_ERRORS =
      Set.of(
          ErrorCode.NOT_AUTHORIZED,
          ErrorCode.RULE_VIOLATED,
          ErrorCode.NOT_FOUND,
          ErrorCode.HISTORY_PRUNED);

  private final HistoryIndex history;
  private final ModelTree tree;
  private final Chain chain;
  private final TransactionEntry entry;
  private final Authorization authorization;
  private final Verdict.Builder commit = Verdict.newBuilder().setStatus(VerdictStatus.COMMITTED);
  private final List<Option> alternatives = new ArrayList<>(0);

  /** The operations so far that conflict with a successor, and the successors of the first. */
  private final List<Integer> conflictingIndexes = new ArrayList<>(0);

  private List<Write> firstSuccessors = List.of();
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
    Recovery recovery = chain.getRecovery();
    if (failure == null && recovery != null && recovery.isAmended()) {
      addError(ErrorCode.AMENDMENT_REFUSED, /* isCertain= */ true);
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

  /**
   * Returns whether operation {@code index} conflicts, so that later ones are judged without it.
   */
  boolean isSkipped(int index) {
    return conflictingIndexes.contains(index);
  }

  Option getExpected() {
    return failure == null ? createOption(commit.clone(), List.of()) : failure;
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
    if (!conflictingIndexes.isEmpty() && isErrorAllowed(ErrorCode.RULE_VIOLATED)) {
      addError(ErrorCode.RULE_VIOLATED, /* isCertain= */ false);
    }
    if (!authorization.isAllowedWithoutPin(evaluation)) {
      addMissingGrant(authorization.checkOperation(evaluation));
    }
    ByteString source = chain.findMissedRedirectSource();
    Certainty isReadable = source == null ? Certainty.CERTAINLY : authorization.checkRead(source);
    if (isReadable != Certainty.CERTAINLY) {
      addError(ErrorCode.NOT_AUTHORIZED, isReadable == Certainty.NO);
    }
    if (failure != null) {
      return;
    }
    if (evaluation.readsHistory() && !chain.hasLostView() && canHistoryBePruned()) {
      addError(ErrorCode.HISTORY_PRUNED, /* isCertain= */ false);
    }
    if (chain.isRecovered() && addConflict(evaluation)) {
      return;
    }
    failedGuard = evaluation.getFailure();
    if (failedGuard == null) {
      addOutcome(Objects.requireNonNull(evaluation.getOutcome()));
      if (evaluation.isUnobserved()) {
        commit.addUnobservedIndexes(chain.getIndex());
      }
    } else if (failedGuard.error() != null) {
      addError(failedGuard.error(), /* isCertain= */ true);
    } else if (chain.isRecovered()) {
      failure = createWaitingVerdict(new CauseSearch(tree, chain, evaluation).listWaitingCauses());
    } else {
      failure = createGuardVerdict(new CauseSearch(tree, chain, evaluation).findCause());
    }
  }

  private void addOutcome(Outcome outcome) {
    commit.addAllRedirects(outcome.redirects());
    if (outcome.runsFallback()) {
      commit.addFallbackIndexes(chain.getIndex());
      Recovery recovery = chain.getRecovery();
      if (recovery != null && recovery.isResend() && !chain.isFallbackClaimed()) {
        commit.addNewFallbackIndexes(chain.getIndex());
      }
    }
  }

  /**
   * Returns whether the next operation conflicts. If it also fails its guard, or if pruned history
   * could hold a successor, the verdict decides.
   */
  private boolean addConflict(Evaluation evaluation) {
    List<Write> successors = SuccessorSearch.listConflicts(tree, chain, evaluation);
    boolean isListed = entry.getVerdict().getConflictingIndexesList().contains(chain.getIndex());
    boolean hasConflict =
        successors.isEmpty()
            ? canHaveLostFallback(evaluation)
                || (isListed && !entry.getVerdict().hasConflict() && canPinHaveEnded())
            : isListed || evaluation.getFailure() == null;
    if (hasConflict) {
      firstSuccessors = conflictingIndexes.isEmpty() ? successors : firstSuccessors;
      conflictingIndexes.add(chain.getIndex());
    }
    return hasConflict;
  }

  /** Returns whether the next operation passes its bounds, has unknown fallbacks and no consent. */
  private boolean canHaveLostFallback(Evaluation evaluation) {
    Recovery recovery = Objects.requireNonNull(chain.getRecovery());
    return recovery.claim().getHasUnknownFallbacks()
        && (!recovery.isInherited() || chain.isReplayed())
        && RecoveryClassifier.hasOtherwise(chain.getOperation())
        && evaluation.getFailure() == null
        && !Objects.requireNonNull(evaluation.getOutcome()).runsFallback();
  }

  private void addMissingGrant(Certainty isAllowed) {
    if (chain.getBase() > 0 && canPinHaveEnded()) {
      addError(ErrorCode.HISTORY_PRUNED, /* isCertain= */ false);
    }
    if (isAllowed != Certainty.CERTAINLY) {
      addError(ErrorCode.NOT_AUTHORIZED, isAllowed == Certainty.NO);
    }
  }

  private void addResolve(TransactionId id) {
    TransactionEntry target = history.findTransaction(id);
    if ((chain.isFromOtherEpoch() || chain.isRecovered())
        && target != null
        && target.isCommitted()
        && target.getTimestamp() < entry.getTimestamp()
        && authorization.checkResolve(target) == Certainty.CERTAINLY) {
      Verdict.Builder refusal =
          createFailedVerdict()
              .setStatus(VerdictStatus.REFUSED)
              .setGuardFailure(GuardFailure.ALREADY_RESOLVED);
      refusal.getConflictBuilder().setTransaction(id).setCommitTimestamp(target.getTimestamp());
      failure = createOption(refusal, List.of());
      return;
    }
    TransactionEntry failed = history.findFailedBefore(id, entry);
    Certainty isFound = failed == null ? Certainty.NO : authorization.checkResolve(failed);
    if (isFound != Certainty.CERTAINLY) {
      addError(ErrorCode.NOT_FOUND, isFound == Certainty.NO);
    }

    if (failure != null || failed == null) {
      return;
    }
    if (RedirectRule.precedesLastLeadingResolve(chain.getTransaction(), chain.getIndex())
        && !RedirectRule.isRetry(failed)) {
      addError(ErrorCode.UNSUPPORTED_VERSION, /* isCertain= */ true);
      return;
    }
    if (!chain.getOperation().getResolve().getDismissed()
        && !id.equals(chain.getTransaction().getFirstAttempt())
        && RecoveryClassifier.findWaitingAttempt(history, id) != null) {
      addError(ErrorCode.AMENDMENT_REFUSED, /* isCertain= */ true);
      return;
    }
    Write previous = tree.findResolve(id);
    if (previous != null && previous.transaction().equals(entry)) {
      addError(ErrorCode.MALFORMED, /* isCertain= */ true);
    } else if (previous != null) {
      failedGuard = FailedGuard.of(GuardFailure.ALREADY_RESOLVED, List.of());
      failure =
          isResentRetry() && Replay.isDismissal(previous)
              ? createWaitingVerdict(List.of(previous))
              : createGuardVerdict(new CauseSearch.Conflict(List.of(previous)));
    } else if (chain.getOperation().getResolve().getDismissed()
        && (chain.isRecovered() || chain.isFromOtherEpoch())
        && hasUnseenResentRetry(id)) {
      addError(ErrorCode.BASE_LOST, /* isCertain= */ true);
    }
  }

  /** Returns whether another store's resent retry of a work has come to wait above the base. */
  private boolean hasUnseenResentRetry(TransactionId firstAttempt) {
    TransactionEntry waiting = RecoveryClassifier.findWaitingAttempt(history, firstAttempt);
    return waiting != null
        && !waiting.getId().equals(firstAttempt)
        && Objects.requireNonNull(waiting.getRecovery()).isResend()
        && waiting.getId().getHomeKey() != entry.getId().getHomeKey()
        && waiting.getTimestamp() > chain.getBase();
  }

  /** Returns whether the next operation begins a retry that has itself committed before. */
  private boolean isResentRetry() {
    Recovery recovery = chain.getRecovery();
    return recovery != null
        && recovery.isResend()
        && !recovery.isInherited()
        && !chain.getOperation().getResolve().getDismissed();
  }

  boolean canPinHaveEnded() {
    return isErrorAllowed(ErrorCode.HISTORY_PRUNED);
  }

  private boolean isErrorAllowed(ErrorCode code) {
    return entry.getSenders().stream()
        .anyMatch(sender -> sender.device().listAllowedErrors(entry).contains(code));
  }

  /** No pin covers an effective base of 0. */
  private boolean canHistoryBePruned() {
    return chain.getEffectiveBase() == 0
        || canPinHaveEnded()
        || history.isBelowPin(entry, chain.getBase(), chain.getEffectiveBase());
  }

  private void addError(ErrorCode code, boolean isCertain) {
    Verdict.Builder verdict = createFailedVerdict().setStatus(VerdictStatus.INVALID);
    boolean waits = chain.isRecovered() && WAITING_ERRORS.contains(code);
    verdict.getErrorBuilder().setCode(waits ? ErrorCode.BASE_LOST : code);
    Option option = createOption(verdict, List.of());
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
      RedirectRule.listMissedRedirects(tree, history, chain).stream()
          .filter(redirect -> authorization.checkRead(redirect.getFrom()) != Certainty.NO)
          .forEach(verdict::addDependencyRedirects);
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
              .setCode(ErrorCode.GUARD_FALSE_AT_BASE);
    }
    return createOption(verdict, writes);
  }

  private Option createWaitingVerdict(List<Write> possibleCauses) {
    return createOption(
        createBaseLost(Objects.requireNonNull(failedGuard).kind(), chain.getIndex()),
        possibleCauses);
  }

  /** A conflict of an earlier operation takes the place of {@code verdict}. */
  private Option createOption(Verdict.Builder verdict, List<Write> writes) {
    Verdict.Builder result =
        conflictingIndexes.isEmpty()
            ? verdict
            : createBaseLost(GuardFailure.SUCCESSOR_CONFLICT, conflictingIndexes.getFirst())
                .addAllConflictingIndexes(conflictingIndexes);
    Recovery recovery = chain.getRecovery();
    if (recovery != null) {
      result.setClaim(recovery.claim()).setStamp(recovery.stamp());
    }
    return new Option(
        Verdicts.normalize(result.build()),
        conflictingIndexes.isEmpty() ? writes : firstSuccessors);
  }

  private static Verdict.Builder createBaseLost(GuardFailure guard, int operationIndex) {
    return Verdict.newBuilder()
        .setStatus(VerdictStatus.INVALID)
        .setError(ErrorDetail.newBuilder().setCode(ErrorCode.BASE_LOST))
        .setGuardFailure(guard)
        .setOperationIndex(operationIndex);
  }

  private Verdict.Builder createFailedVerdict() {
    Verdict.Builder verdict = Verdict.newBuilder().setOperationIndex(chain.getIndex());
    if (chain.getEffectiveBase() < chain.getTransaction().getBase()) {
      verdict.setEffectiveBase(chain.getEffectiveBase());
    }
    return verdict;
  }
}
