package io.nomadtree.simulator.checker;

import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Value;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.simulator.checker.Findings.Counter;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replays one transaction, and compares its verdict with the expected one. The model follows the
 * status that the server gave, so that one wrong verdict is one violation.
 */
record VerdictChecker(
    HistoryIndex history,
    ModelTree tree,
    DisplayChecker displays,
    RetryChecker retries,
    Findings findings) {

  void replayTransaction(Chain chain) {
    TransactionEntry entry = chain.getEntry();
    Authorization authorization = new Authorization(history, tree, chain);
    ExpectedVerdict expected = new ExpectedVerdict(history, tree, chain, authorization);
    ExpectedVerdict.Option match;
    if (entry.isCommitted()) {
      replayCommit(chain, expected);
      match = findMatch(entry, expected);
    } else {
      tree.beginTrial();
      replayUntilFailure(chain, expected);

      match = findMatch(entry, expected);
      FailedGuard guard = expected.getFailedGuard();
      if (match != null && guard != null && entry.getVerdict().getGuardFailure() == guard.kind()) {
        displays.checkFailure(chain, guard, match.conflictWrites());
      }
      if (match != null && entry.getVerdict().hasFoundValue()) {
        checkFoundValue(entry, authorization, guard);
      }
      tree.revertTrial();
      if (match != null) {
        checkDependencies(chain);
        checkListedRedirects(chain, authorization);
      }
    }
    if (match == null) {
      reportDifference(entry, expected);
    } else if (entry.getVerdict().getError().getCode() == ErrorCode.BASE_LOST) {
      checkWaitingCause(entry, authorization, match.conflictWrites(), expected.canPinHaveEnded());
    } else if (!match.conflictWrites().isEmpty()) {
      entry.setConflictWrites(match.conflictWrites());
      checkConflictDetails(entry, authorization, match.conflictWrites());
    } else if (entry.getVerdict().hasDependsOn()) {
      checkCopiedReason(entry, authorization);
    }
    if (!history.isInherited(entry)) {
      countVerdict(entry.getVerdict(), chain.getTransaction());
      findings.addCount(Counter.SERVER_RETRIES, entry.isServerRetry() ? 1 : 0);
    }
  }

  /** Returns the expected verdict of a transaction that nobody has sent. It changes nothing. */
  ExpectedVerdict predictVerdict(Chain chain) {
    ExpectedVerdict expected =
        new ExpectedVerdict(history, tree, chain, new Authorization(history, tree, chain));
    tree.beginTrial();
    replayUntilFailure(chain, expected);
    tree.revertTrial();
    return expected;
  }

  private void replayCommit(Chain chain, ExpectedVerdict expected) {
    retries.checkCommit(chain.getEntry(), chain.getTransaction());

    while (chain.getIndex() < chain.getTransaction().getOperationsCount()) {
      Outcome outcome = null;
      if (!ModelOperations.isMalformed(chain.getOperation())) {
        Evaluation evaluation = Evaluation.evaluate(tree, chain);
        if (!expected.hasFailed()) {
          expected.addOperation(evaluation);
        }
        outcome = evaluation.getOutcome();
        if (outcome != null) {
          displays.checkCommittedOperation(chain, outcome);
        }
      }
      chain.applyOperation(outcome);
    }
  }

  private void replayUntilFailure(Chain chain, ExpectedVerdict expected) {
    while (!expected.hasFailed()
        && chain.getIndex() < chain.getTransaction().getOperationsCount()) {
      Evaluation evaluation = Evaluation.evaluate(tree, chain);
      expected.addOperation(evaluation);
      if (!expected.hasFailed()) {
        chain.applyOperation(expected.isSkipped(chain.getIndex()) ? null : evaluation.getOutcome());
      }
    }
  }

  private ExpectedVerdict.@Nullable Option findMatch(
      TransactionEntry entry, ExpectedVerdict expected) {
    Verdict actual = Verdicts.normalize(entry.getVerdict());
    ExpectedVerdict.Option option = expected.getExpected();
    if (option.verdict().equals(actual)) {
      return option;
    }
    ExpectedVerdict.Option alternative =
        expected.getAlternatives().stream()
            .filter(candidate -> candidate.verdict().equals(actual))
            .findFirst()
            .orElse(null);
    findings.addCount(Counter.ALTERNATIVE_VERDICTS, alternative == null ? 0 : 1);
    return alternative;
  }

  private void reportDifference(TransactionEntry entry, ExpectedVerdict expected) {
    Verdict verdict = expected.getExpected().verdict();
    Promise promise = Promise.JUSTIFIED_REFUSAL;
    if (entry.isCommitted()) {
      boolean lacksGrant = verdict.getError().getCode() == ErrorCode.NOT_AUTHORIZED;
      promise = lacksGrant ? Promise.ACCESS_CONTROL : Promise.SERIALIZABLE;
    }
    report(
        entry,
        promise,
        "its verdict is %s; expected %s%s"
            .formatted(
                Verdicts.formatVerdict(entry.getVerdict()),
                Verdicts.formatVerdict(verdict),
                describeCause(expected)));
  }

  private static String describeCause(ExpectedVerdict expected) {
    ExpectedVerdict.Option option = expected.getExpected();
    if (option.verdict().getConflictingIndexesCount() > 0 && !option.conflictWrites().isEmpty()) {
      Write successor = option.conflictWrites().getFirst();
      return ", for operation %d of %s"
          .formatted(successor.operationIndex(), successor.transaction());
    }
    return expected.getFailedGuard() == null ? "" : ", for " + expected.getFailedGuard();
  }

  /** Call it while the tree has the effects of the operations before the failed one. */
  private void checkFoundValue(
      TransactionEntry entry, Authorization authorization, @Nullable FailedGuard guard) {
    Verdict verdict = entry.getVerdict();
    if (guard == null
        || verdict.hasDependsOn()
        || verdict.getConflictingIndexesCount() > 0
        || (guard.kind() != GuardFailure.VALUE_CHANGED
            && guard.kind() != GuardFailure.POSITION_CHANGED)
        || !hasCurrentValue(guard.facts().iterator().next(), verdict.getFoundValue())) {
      report(
          entry,
          Promise.JUSTIFIED_REFUSAL,
          "its edit would not have overwritten the found value "
              + ModelValues.formatValue(verdict.getFoundValue()));
    } else if (authorization.checkRead(guard.facts().iterator().next().nodeId())
        == Authorization.Certainty.NO) {
      report(entry, Promise.ACCESS_CONTROL, "its found value is outside the read grants");
    }
  }

  private boolean hasCurrentValue(Fact fact, Value value) {
    List<ModelNode> nodes = Stream.ofNullable(tree.findNode(fact.nodeId())).toList();
    return DisplayedTree.ofSnapshot(nodes, Long.MAX_VALUE).hasValue(fact, value);
  }

  /**
   * A verdict lists only missed redirects whose sources its token may read, and none if it has a
   * claim.
   */
  private void checkListedRedirects(Chain chain, Authorization authorization) {
    for (Redirect redirect : chain.getEntry().getVerdict().getDependencyRedirectsList()) {
      if (chain.isRecovered()
          || !RedirectRule.listMissedRedirects(tree, history, chain).contains(redirect)
          || authorization.checkRead(redirect.getFrom()) == Authorization.Certainty.NO) {
        report(
            chain.getEntry(),
            Promise.JUSTIFIED_REFUSAL,
            "it must not list the redirect of node "
                + Identifiers.formatNodeId(redirect.getFrom()));
      }
    }
  }

  /** A retry inherits the redirects of the dependencies that its verdict lists. */
  private void checkDependencies(Chain chain) {
    TransactionEntry entry = chain.getEntry();
    Verdict verdict = entry.getVerdict();
    Set<TransactionId> listedIds = new HashSet<>(Set.of(verdict.getDependsOn()));
    for (TransactionId id : verdict.getOtherDependenciesList()) {
      TransactionEntry dependency = history.findTransaction(id);
      if (!listedIds.add(id)
          || id.getHomeKey() != entry.getId().getHomeKey()
          || dependency == null
          || (dependency.hasVerdict() && dependency.isCommitted())) {
        report(
            entry,
            Promise.JUSTIFIED_REFUSAL,
            "dependency %s is repeated, or is no failed transaction of its store"
                .formatted(Identifiers.formatTransactionId(id)));
      }
    }
    // An invalid transaction can have been rejected without its operations.
    if (verdict.getStatus() == VerdictStatus.REFUSED) {
      for (TransactionEntry creator : chain.listFailedCreators()) {
        if (!listedIds.contains(creator.getId())) {
          report(entry, Promise.JUSTIFIED_REFUSAL, "its dependencies omit " + creator);
        }
      }
    }
  }

  /**
   * Checks the write that waiting work names, which must be one of {@code writes}. Only a conflict
   * with a successor has to name one, unless that can be pruned.
   */
  private void checkWaitingCause(
      TransactionEntry entry,
      Authorization authorization,
      List<Write> writes,
      boolean canBePruned) {
    Verdict verdict = entry.getVerdict();
    if (verdict.getGuardFailure() == GuardFailure.ALREADY_RESOLVED) {
      writes.forEach(tree::undoDismissal);
    }
    boolean needsConflict =
        verdict.getGuardFailure() == GuardFailure.SUCCESSOR_CONFLICT
            && !writes.isEmpty()
            && !canBePruned;
    if (!verdict.hasConflict() && !needsConflict) {
      return;
    }
    List<Write> named =
        writes.stream().filter(write -> Verdicts.namesWrite(verdict.getConflict(), write)).toList();
    if (named.isEmpty()) {
      report(
          entry,
          Promise.JUSTIFIED_REFUSAL,
          "it waits for %s, which is not a write that stops it"
              .formatted(Verdicts.formatOperation(verdict.getConflict())));
    } else {
      checkConflictDetails(entry, authorization, named);
    }
  }

  private void checkCopiedReason(TransactionEntry entry, Authorization authorization) {
    TransactionEntry predecessor =
        Objects.requireNonNull(history.findTransaction(entry.getVerdict().getDependsOn()));
    if (!Verdicts.haveSameReason(entry.getVerdict(), predecessor.getVerdict())) {
      report(
          entry,
          Promise.JUSTIFIED_REFUSAL,
          "its conflict or error differs from that of " + predecessor);
    }
    entry.setConflictWrites(predecessor.getConflictWrites());
    if (!entry.getConflictWrites().isEmpty()
        && !Verdicts.isRedacted(entry.getVerdict().getConflict())) {
      checkConflictDetails(entry, authorization, entry.getConflictWrites());
    }
  }

  /** Checks kind, node and author, which the device gets only if it may read the node. */
  private void checkConflictDetails(
      TransactionEntry entry, Authorization authorization, List<Write> writes) {
    CommittedOperation conflict = entry.getVerdict().getConflict();
    Write first = writes.getFirst();
    ModelNode node = tree.findNode(conflict.getNode());
    if (Verdicts.isRedacted(conflict)) {
      // The conflict of a mergeWithChildren can name any node that it wrote.
      if (writes.stream()
          .map(write -> write.isExpansion() ? tree.getRoot() : tree.findNode(write.nodeId()))
          .allMatch(authorization::canCertainlyRead)) {
        report(
            entry,
            Promise.JUSTIFIED_REFUSAL,
            "the conflict has no kind, node and author, but the device may read it");
      }
    } else if (writes.stream().noneMatch(write -> describesWrite(conflict, node, write))) {
      report(
          entry,
          Promise.JUSTIFIED_REFUSAL,
          "the conflict is %s, but that operation is a %s of node %s by %s"
              .formatted(
                  Verdicts.formatOperation(conflict),
                  first.kind(),
                  Identifiers.formatNodeId(first.nodeId()),
                  first.transaction().getFirstAttempt().getSubjects()));
    } else if (node != null
        && !entry.isServerRetry()
        && !authorization.canPossiblyRead(first, node)) {
      report(
          entry,
          Promise.ACCESS_CONTROL,
          "the conflict is outside the read grants: " + Verdicts.formatOperation(conflict));
    }
  }

  private boolean describesWrite(
      CommittedOperation conflict, @Nullable ModelNode node, Write write) {
    boolean isWrittenNode =
        conflict.getNode().equals(write.nodeId())
            || tree.listImplicitEnsures(conflict.getNode()).contains(write)
            || (write.isExpansion()
                && node != null
                && node.streamVersions().anyMatch(version -> version.write().equals(write)));
    TransactionEntry authored =
        write.kind() == OperationKind.RESOLVE
            ? write.transaction()
            : write.transaction().getFirstAttempt();
    return isWrittenNode
        && conflict.getKind() == write.kind()
        && authored.getSubjects().contains(conflict.getAuthor());
  }

  private void countVerdict(Verdict verdict, Transaction transaction) {
    findings.addCount(Counter.SUCCESSOR_CONFLICTS, verdict.getConflictingIndexesCount());
    if (verdict.getStatus() == VerdictStatus.COMMITTED) {
      findings.addCount(Counter.COMMITS, 1);
      findings.addCount(Counter.COMMITTED_OPERATIONS, transaction.getOperationsCount());
      findings.addCount(Counter.COMMITTED_RETRIES, transaction.hasFirstAttempt() ? 1 : 0);
      findings.addCount(Counter.RECOVERED_COMMITS, verdict.hasClaim() ? 1 : 0);
      findings.addCount(Counter.FALLBACKS, verdict.getFallbackIndexesCount());
      findings.addCount(Counter.REDIRECTS, verdict.getRedirectsCount());
    } else if (verdict.hasDependsOn()) {
      findings.addCount(Counter.DEPENDENT_VERDICTS, 1);
    } else {
      boolean isInvalid = verdict.getStatus() == VerdictStatus.INVALID;
      findings.addCount(isInvalid ? Counter.INVALID_VERDICTS : Counter.REFUSALS, 1);
    }
  }

  private void report(TransactionEntry entry, Promise promise, String message) {
    findings.reportAt(entry.getTimestamp(), promise, entry + ": " + message);
  }
}
