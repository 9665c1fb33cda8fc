package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.simulator.checker.Findings.Counter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Replays a history in timestamp order, and runs each check when the model is at its timestamp. Use
 * an instance once.
 */
final class Replay {
  private final HistoryIndex history;
  private final Findings findings;
  private final ModelTree tree = new ModelTree();
  private long lastCommitTimestamp;

  Replay(HistoryIndex history, Findings findings) {
    this.history = history;
    this.findings = findings;
  }

  /** Applies {@code foreignCommits} at their timestamps, and does not check their verdicts. */
  void run(List<TransactionEntry> foreignCommits) {
    List<TransactionEntry> entries = listDecidedTransactions();
    entries.addAll(foreignCommits);
    entries.sort(Comparator.comparingLong(TransactionEntry::getTimestamp));
    Set<TransactionEntry> foreignEntries = new HashSet<>(foreignCommits);
    List<TransactionEntry> commits =
        entries.stream().filter(TransactionEntry::isCommitted).toList();
    lastCommitTimestamp = commits.isEmpty() ? 0 : commits.getLast().getTimestamp();
    VerdictChecker verdictChecker =
        new VerdictChecker(
            history,
            tree,
            new DisplayChecker(history, tree, findings),
            new RetryChecker(history, findings),
            findings);
    ServerRetryChecker serverRetries =
        new ServerRetryChecker(history, tree, verdictChecker, findings);
    RealTimeOrderChecker orderChecker = new RealTimeOrderChecker(commits, findings);
    FreshnessChecker freshness = new FreshnessChecker(commits, findings);
    ObservationChecker observationChecker =
        new ObservationChecker(
            tree, history.getErasures(), freshness, findings, lastCommitTimestamp);
    Deque<Observation> observations =
        history.getObservations().stream()
            .sorted(Comparator.comparingLong(Observation::timestamp))
            .collect(Collectors.toCollection(ArrayDeque::new));

    for (TransactionEntry entry : entries) {
      while (!observations.isEmpty()
          && observations.getFirst().timestamp() < entry.getTimestamp()) {
        observationChecker.checkObservation(observations.removeFirst());
      }
      Transaction transaction = entry.decodeContent();
      if (foreignEntries.contains(entry)) {
        Chain chain = new Chain(tree, history, entry, transaction);
        orderChecker.checkCommit(entry, transaction);
        freshness.observeCommit(entry, () -> ForeignCommits.applyCommit(tree, chain));
        continue;
      }
      entry.setHeader(transaction);
      if (transaction.hasFirstAttempt()) {
        entry.setFirstAttempt(history.findTransaction(transaction.getFirstAttempt()));
      }
      if (entry.isServerRetry()) {
        serverRetries.checkRetry(entry, transaction);
      }
      linkPredecessor(entry, transaction);
      Chain chain = new Chain(tree, history, entry, transaction);

      checkBase(chain);

      if (entry.isCommitted()) {
        orderChecker.checkCommit(entry, transaction);
        history.getErasures().checkErasedOperations(entry, transaction, findings);
        freshness.observeCommit(entry, () -> verdictChecker.replayTransaction(chain));
      } else {
        verdictChecker.replayTransaction(chain);
      }
      history.getErasures().checkRemoval(tree, entry.getTimestamp(), findings);
    }
    observations.forEach(observationChecker::checkObservation);

    for (Observation observation : history.getObservations()) {
      if (observation instanceof Observation.Read read) {
        observationChecker.checkEndTimestamps(read);
      }
    }
    if (history.areRetriesSettled()) {
      entries.forEach(
          entry -> serverRetries.checkStillWaiting(entry, entries.getLast().getTimestamp()));
    }
    history.getResolutions().forEach(this::checkResolution);
  }

  /** See {@link HistoryChecker#listUnreadNodes}. Call it after {@link #run}. */
  List<String> listUnreadNodes() {
    Set<ByteString> readIds = new HashSet<>();
    for (Observation observation : history.getObservations()) {
      if (observation instanceof Observation.Read read && read.timestamp() >= lastCommitTimestamp) {
        Selection.ofRead(tree, read.event().getRequest())
            .listNodes()
            .forEach(node -> readIds.add(node.getId()));
      }
    }
    return Selection.ofRead(tree, ReadRequest.newBuilder().setPath("/").build())
        .listNodes()
        .stream()
        .filter(node -> !readIds.contains(node.getId()))
        .map(node -> Objects.requireNonNull(tree.findNode(node.getId())).getPath())
        .map(path -> "/" + String.join("/", path))
        .toList();
  }

  /** Returns the transactions that have a position in commit order, in that order. */
  private List<TransactionEntry> listDecidedTransactions() {
    List<TransactionEntry> decided = new ArrayList<>();
    for (List<TransactionEntry> sameId : history.getTransactions()) {
      TransactionEntry owner = null;
      for (TransactionEntry entry : sameId) {
        if (!entry.hasVerdict()) {
          if (entry.canHaveUnknownVerdict()) {
            findings.addUndecided(getLowerTimestampBound(entry));
          }
        } else if (entry.isRejectedForReusedId()) {
          findings.addCount(Counter.INVALID_VERDICTS, 1);
          if (sameId.size() == 1) {
            findings.report(Promise.JUSTIFIED_REFUSAL, entry + ": no other content had its ID");
          }
        } else if (owner != null) {
          findings.report(Promise.EXACTLY_ONCE, entry + " reuses the ID of " + owner);
        } else if (entry.getTimestamp() <= 0) {
          findings.report(Promise.EXACTLY_ONCE, entry + " has no positive timestamp");
        } else {
          owner = entry;
          decided.add(entry);
        }
      }
    }
    decided.sort(Comparator.comparingLong(TransactionEntry::getTimestamp));
    for (int i = 1; i < decided.size(); i++) {
      if (decided.get(i - 1).getTimestamp() == decided.get(i).getTimestamp()) {
        findings.report(
            Promise.EXACTLY_ONCE, decided.get(i) + " has the timestamp of " + decided.get(i - 1));
      }
    }
    return decided;
  }

  /** Returns a timestamp that the commit of {@code entry} would have to exceed. */
  private long getLowerTimestampBound(TransactionEntry entry) {
    Transaction transaction = entry.decodeContent();
    TransactionEntry predecessor = findPredecessor(transaction);
    if (predecessor != null && !predecessor.hasVerdict() && predecessor.canHaveUnknownVerdict()) {
      return Long.MAX_VALUE; // The predecessor has a lower bound.
    }
    long base = Math.min(transaction.getBase(), history.getSharedTimestamp(transaction.getEpoch()));
    return Math.max(base, predecessor == null ? 0 : predecessor.getTimestamp());
  }

  private void checkBase(Chain chain) {
    TransactionEntry entry = chain.getEntry();
    if (!Verdicts.isIndependentOfTree(entry.getVerdict())
        && entry.getTimestamp() <= chain.getBase()) {
      findings.report(
          Promise.EXACTLY_ONCE,
          entry + " is not above its base " + Identifiers.formatTimestamp(chain.getBase()));
    }
  }

  /** Checks the timestamp against that of the predecessor, and links the two entries. */
  private void linkPredecessor(TransactionEntry entry, Transaction transaction) {
    boolean isInvalid = Verdicts.isIndependentOfTree(entry.getVerdict());
    TransactionEntry predecessor = findPredecessor(transaction);
    if (predecessor == null) {
      if (!isInvalid && transaction.getPredecessorNonce() != 0) {
        findings.report(Promise.EXACTLY_ONCE, entry + " has a predecessor that was never sent");
      }
    } else if (predecessor.getTimestamp() >= entry.getTimestamp()) {
      if (!predecessor.equals(entry) || !isInvalid) {
        findings.report(
            Promise.EXACTLY_ONCE, entry + " is not above its predecessor, " + predecessor);
      }
    } else if (!predecessor.hasVerdict()) {
      if (!predecessor.canHaveUnknownVerdict()) {
        findings.report(
            Promise.DURABLE_ORDER,
            entry + " follows " + predecessor + ", which was not resent after a restore");
      }
    } else if (entry.sharesStoreWith(predecessor)) {
      entry.setPredecessor(predecessor);
    }
  }

  private @Nullable TransactionEntry findPredecessor(Transaction transaction) {
    return history.findTransaction(
        transaction.getId().toBuilder().setNonce(transaction.getPredecessorNonce()).build());
  }

  private void checkResolution(HistoryIndex.ReceivedResolution received) {
    Resolution resolution = received.resolution();
    findings.addCount(Counter.RESOLUTIONS, 1);
    CommittedOperation resolvedBy = resolution.getResolvedBy();
    List<Write> writes = tree.listResolves(resolution.getTransaction());
    TransactionEntry entry = history.findTransaction(resolution.getTransaction());
    if (entry != null && isResolvedByOwnCommit(resolution, entry)) {
      return;
    }
    if (writes.isEmpty() && entry != null) {
      // All attempts count as resolved with the first.
      writes = tree.listResolves(entry.getFirstAttempt().getId());
    }
    Write write =
        writes.stream()
            .filter(each -> Verdicts.namesWrite(resolvedBy, each))
            .findFirst()
            .orElse(null);
    if (write == null
        || (!resolvedBy.getAuthor().isEmpty()
            && !write.transaction().getSubjects().contains(resolvedBy.getAuthor()))
        || resolution.getDismissed() != isDismissal(write)) {
      findings.reportAt(
          resolvedBy.getCommitTimestamp(),
          Promise.EXACTLY_ONCE,
          "%s is not the operation that %s transaction %s"
              .formatted(
                  Verdicts.formatOperation(resolvedBy),
                  resolution.getDismissed() ? "dismissed" : "retried",
                  Identifiers.formatTransactionId(resolution.getTransaction())));
    } else if (entry != null) {
      checkResolutionAuthor(received, entry.getFirstAttempt());
    }
  }

  /** Returns whether it names the commit of {@code first}, which another store has retried. */
  private boolean isResolvedByOwnCommit(Resolution resolution, TransactionEntry first) {
    CommittedOperation commit =
        CommittedOperation.newBuilder()
            .setTransaction(first.getId())
            .setCommitTimestamp(first.getTimestamp())
            .build();
    return first.isCommitted()
        && !resolution.getDismissed()
        && resolution.getResolvedBy().equals(commit)
        && history.listAttempts(first.getId()).stream()
            .anyMatch(attempt -> attempt.getId().getHomeKey() != first.getId().getHomeKey());
  }

  /** Only the subject of the first attempt learns who resolved it. */
  private void checkResolutionAuthor(
      HistoryIndex.ReceivedResolution received, TransactionEntry first) {
    CommittedOperation resolvedBy = received.resolution().getResolvedBy();
    Set<String> subjects = first.getSubjects();
    if (resolvedBy.getAuthor().isEmpty() && subjects.equals(Set.of(received.subject()))) {
      findings.reportAt(
          resolvedBy.getCommitTimestamp(),
          Promise.EXACTLY_ONCE,
          "the resolution of %s has no author for its own subject".formatted(first));
    } else if (!resolvedBy.getAuthor().isEmpty() && !subjects.contains(received.subject())) {
      findings.reportAt(
          resolvedBy.getCommitTimestamp(),
          Promise.ACCESS_CONTROL,
          "the resolution of %s has an author for subject %s".formatted(first, received.subject()));
    }
  }

  static boolean isDismissal(Write resolve) {
    return resolve
        .transaction()
        .decodeContent()
        .getOperations(resolve.operationIndex())
        .getResolve()
        .getDismissed();
  }
}
