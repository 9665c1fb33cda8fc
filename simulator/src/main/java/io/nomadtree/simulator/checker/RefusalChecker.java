package io.nomadtree.simulator.checker;

import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ErrorDetail;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.simulator.checker.Findings.Counter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Checks that a refused or invalid verdict is justified at its timestamp. It applies the operations
 * before the failed one, judges that one, and reverts them.
 */
record RefusalChecker(HistoryIndex history, ModelTree tree, Findings findings) {
  void checkFailure(TransactionEntry entry, Transaction transaction) {
    Verdict verdict = entry.getVerdict();
    boolean isOwnError = verdict.getStatus() == VerdictStatus.INVALID && !verdict.hasDependsOn();
    if (verdict.hasDependsOn()) {
      findings.addCount(Counter.DEPENDENT_VERDICTS, 1);
    } else {
      findings.addCount(isOwnError ? Counter.INVALID_VERDICTS : Counter.REFUSALS, 1);
    }
    if (isOwnError && isErrorExpected(entry, transaction)) {
      return;
    }
    int failedIndex = verdict.getOperationIndex();
    if (failedIndex < 0 || failedIndex >= transaction.getOperationsCount()) {
      report(entry, "it has no operation " + failedIndex);
      return;
    }
    KnownView known = new KnownView(entry, transaction.getBase());
    tree.beginTrial();
    try {
      List<Evaluation> earlier = new ArrayList<>();
      List<Evaluation> mispredicted = new ArrayList<>();
      for (int index = 0; index < failedIndex; index++) {
        earlier.add(Evaluation.evaluate(tree, known, transaction, index));
        if (earlier.getLast().isMispredictedAdd()) {
          mispredicted.add(earlier.getLast());
        }
        earlier.getLast().applyEffect();
      }
      Evaluation evaluation = Evaluation.evaluate(tree, known, transaction, failedIndex);
      OtherwiseCauses otherwise = new OtherwiseCauses(history, evaluation, earlier, mispredicted);
      if (verdict.hasDependsOn()) {
        checkDependency(entry, evaluation, otherwise);
      } else if (isOwnError) {
        checkError(entry, evaluation);
      } else {
        checkConflict(entry, evaluation, otherwise);
      }
    } catch (IllegalArgumentException e) {
      if (!isOwnError || verdict.getError().getCode() != ErrorCode.MALFORMED) {
        report(entry, "it is malformed: " + e);
      }
    } finally {
      tree.revertTrial();
    }
  }

  /** Returns whether the error has a reason outside the tree. */
  private boolean isErrorExpected(TransactionEntry entry, Transaction transaction) {
    ErrorCode code = entry.getVerdict().getError().getCode();
    return entry.getSenders().stream().anyMatch(sender -> sender.device().allowsError(code, entry))
        || (code == ErrorCode.HISTORY_PRUNED && history.isBelowPin(entry, transaction.getBase()));
  }

  private void checkError(TransactionEntry entry, Evaluation evaluation) {
    ErrorDetail error = entry.getVerdict().getError();
    Operation operation = evaluation.getOperation();
    if (operation.hasResolve()
        && !history.hasFailedBefore(operation.getResolve().getTransaction(), entry)) {
      return;
    }
    if (error.getCode() == ErrorCode.GUARD_FALSE_AT_BASE) {
      checkGuardAtBase(entry, evaluation);
    } else if (error.getCode() != ErrorCode.NOT_AUTHORIZED) {
      report(entry, "nothing justifies the error " + error.getCode() + ": " + error.getMessage());
    } else if (new Authorization(history, evaluation).isCertainlyAllowed()) {
      report(entry, "the error is NOT_AUTHORIZED, but the grants allow " + evaluation);
    }
  }

  private void checkGuardAtBase(TransactionEntry entry, Evaluation evaluation) {
    Evaluation atBase = evaluation.evaluateAtBase();
    List<Failure> failures = atBase.getFailures();
    if (usesStaleId(evaluation, atBase)
        || (failures.isEmpty() && usesNodeThatAuthorDeleted(evaluation))) {
      return;
    }
    // A guard on an uncarried value can also be false with the predecessors' effects. So can one on
    // a name that the author's own work, or an ensure that it has seen, has taken.
    Stream<Failure> uncheckedFailures =
        evaluation.getFailures().stream()
            .filter(
                failure ->
                    failure.valueGuard() != null || isTakenByKnownHolder(evaluation, failure));
    if (failures.isEmpty()) {
      report(
          entry,
          "the guard of %s holds at the base; its failures now are %s"
              .formatted(evaluation, evaluation.getFailures()));
    } else if (entry.getVerdict().getGuardFailure() == GuardFailure.CYCLE
        && evaluation.getFailures().isEmpty()) {
      // The known state can hold a cycle that neither the device nor the tree ever had.
      report(entry, "the error is a cycle, but the guard of " + evaluation + " holds");
    } else if (Stream.concat(failures.stream(), uncheckedFailures)
        .allMatch(new Dependencies(evaluation)::isHiddenFromAuthor)) {
      report(
          entry,
          "depends_on is unset, but %s fails only for lack of a predecessor's effect: %s"
              .formatted(evaluation, failures));
    }
  }

  /** An own delete from a later base can have ended a node that is elsewhere at this one. */
  private boolean usesNodeThatAuthorDeleted(Evaluation evaluation) {
    return evaluation.getFailures().stream()
        .filter(failure -> failure.kind() == GuardFailure.NODE_ENDED && failure.isRequired())
        .flatMap(failure -> Stream.ofNullable(tree.findNode(failure.items().getFirst().nodeId())))
        .flatMap(node -> Stream.ofNullable(node.getPosition().ending()))
        .anyMatch(ending -> ending.into() == null && evaluation.getKnown().hasSeen(ending.write()));
  }

  private static boolean isTakenByKnownHolder(Evaluation evaluation, Failure failure) {
    ModelNode holder = evaluation.getNameHolder();
    return failure.kind() == GuardFailure.NAME_TAKEN
        && holder != null
        && (Identifiers.isEnsured(holder.getId())
            || holder.getCreation().getTimestamp() > evaluation.getKnown().base())
        && holder.getCreation().streamWithMerges().allMatch(evaluation.getKnown()::hasSeen);
  }

  /**
   * Returns whether the operation names a node that its author knew to be merged away, and either
   * fails or names an alias. docs/concepts.md leaves open whether such a guard is false at the
   * base.
   */
  private boolean usesStaleId(Evaluation evaluation, Evaluation atBase) {
    return !atBase.getMerges().isEmpty()
        && atBase.getMerges().stream().allMatch(atBase.getKnown()::hasSeen)
        && (!evaluation.getFailures().isEmpty()
            || atBase.getRedirects().stream()
                .anyMatch(redirect -> tree.findNode(redirect.getFrom()) == null));
  }

  private void checkDependency(
      TransactionEntry entry, Evaluation evaluation, OtherwiseCauses otherwise) {
    Verdict verdict = entry.getVerdict();
    TransactionEntry predecessor = history.findTransaction(verdict.getDependsOn());
    if (predecessor == null
        || predecessor.equals(entry)
        || predecessor.isCommitted()
        || !entry.isOrFollows(predecessor)) {
      report(
          entry,
          "depends_on %s is not one of its failed predecessors"
              .formatted(Identifiers.formatTransactionId(verdict.getDependsOn())));
    } else if (!Verdicts.haveSameReason(verdict, predecessor.getVerdict())) {
      report(entry, "its status, conflict or error differs from that of " + predecessor);
    } else if (!new Dependencies(evaluation)
        .mayDependOn(predecessor, otherwise.listDecidingFields(), otherwise.earlierEvaluations())) {
      report(
          entry,
          "%s needs no effect of %s; its failures are %s"
              .formatted(evaluation, predecessor, evaluation.getFailures()));
    }
  }

  private void checkConflict(
      TransactionEntry entry, Evaluation evaluation, OtherwiseCauses otherwise) {
    Verdict verdict = entry.getVerdict();
    CommittedOperation conflict = verdict.getConflict();
    if (evaluation.getFailures().isEmpty()) {
      report(
          entry,
          "the guard of %s holds, but it is refused with %s by %s"
              .formatted(
                  evaluation, verdict.getGuardFailure(), Verdicts.formatOperation(conflict)));
      return;
    }
    List<Failure> failures =
        evaluation.getFailures().stream()
            .filter(failure -> failure.kind() == verdict.getGuardFailure())
            .toList();
    List<Write> otherwiseCauses = failures.isEmpty() ? List.of() : otherwise.findCauses(conflict);
    if (!otherwiseCauses.isEmpty()) {
      checkConflictDetails(entry, new Authorization(history, evaluation), otherwiseCauses);
      return;
    }
    List<Write> causes =
        Stream.concat(
                failures.stream()
                    .flatMap(failure -> failure.causes().apply(conflict.getCommitTimestamp())),
                failures.isEmpty() ? Stream.empty() : evaluation.getMerges().stream())
            .filter(
                write -> write.transaction().isCommitted() && Verdicts.namesWrite(conflict, write))
            .toList();
    if (causes.isEmpty()) {
      report(
          entry,
          "%s is refused with %s by %s, which did not cause that; its failures are %s"
              .formatted(
                  evaluation,
                  verdict.getGuardFailure(),
                  Verdicts.formatOperation(conflict),
                  evaluation.getFailures()));
    } else if (!evaluation.getOperation().hasResolve()
        && evaluation.getKnown().hasSeen(causes.getFirst())) {
      report(entry, "its author had seen the conflict, " + Verdicts.formatOperation(conflict));
    } else {
      checkConflictDetails(entry, new Authorization(history, evaluation), causes);
    }
  }

  /** Checks kind, node and author. One operation is several writes if it ran its fallback. */
  private void checkConflictDetails(
      TransactionEntry entry, Authorization authorization, List<Write> writes) {
    CommittedOperation conflict = entry.getVerdict().getConflict();
    Write write = writes.getFirst();
    if (Verdicts.isRedacted(conflict)) {
      if (authorization.canCertainlyRead(write)) {
        report(entry, "the conflict has no kind, node and author, but the device may read it");
      }
    } else if (writes.stream().noneMatch(candidate -> Verdicts.hasDetailsOf(conflict, candidate))) {
      report(
          entry,
          "the conflict is %s, but that operation is a %s of node %s in %s"
              .formatted(
                  Verdicts.formatOperation(conflict),
                  write.kind(),
                  Identifiers.formatNodeId(write.nodeId()),
                  write.transaction()));
    } else if (!authorization.canPossiblyRead(write)) {
      findings.reportAt(
          entry.getTimestamp(),
          Promise.ACCESS_CONTROL,
          entry
              + ": the conflict is outside the read grants: "
              + Verdicts.formatOperation(conflict));
    }
  }

  private void report(TransactionEntry entry, String message) {
    findings.reportAt(entry.getTimestamp(), Promise.JUSTIFIED_REFUSAL, entry + ": " + message);
  }
}
