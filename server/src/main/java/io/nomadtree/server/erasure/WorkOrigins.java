package io.nomadtree.server.erasure;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Resolutions;
import io.nomadtree.protocol.OutboxRecord;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.redaction.Redaction;
import io.nomadtree.server.redaction.TransactionRedactor;
import io.nomadtree.server.shard.TransactionHeads;
import io.nomadtree.server.shard.TransactionStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Follows a transaction to the stored ones that it repeats or builds on. A store has all of them on
 * its home shard. Thread-safe.
 */
record WorkOrigins(TransactionStore transactions) {
  private static final int MAX_RELATED_COUNT = 1000;

  /**
   * Returns the base of the first attempt, at which a retry's values were entered. It is empty if
   * another shard has that attempt.
   */
  OptionalLong findOriginBase(Transaction transaction) {
    TransactionId first = Resolutions.getOldestAttempt(transaction);
    if (first.equals(transaction.getId())) {
      return OptionalLong.of(transaction.getBase());
    }
    StoredTransaction stored = transactions.loadTransaction(first);
    return stored == null
        ? OptionalLong.empty()
        : OptionalLong.of(TransactionHeads.parseHead(stored).getBase());
  }

  /**
   * Returns a redactor that knows what the record's first attempt and dependencies were to create.
   */
  TransactionRedactor createRedactor(Redaction redaction, OutboxRecord record) {
    Set<NodeId> descendants = Set.of();
    if (redaction.isWhole()) {
      for (StoredTransaction related : listRelatedFailures(record)) {
        descendants =
            new TransactionRedactor(
                    redaction,
                    TransactionStore.parseTransaction(related),
                    related.getVerdict(),
                    descendants)
                .getDescendants();
      }
    }
    return new TransactionRedactor(
        redaction, record.getTransaction(), record.getVerdict(), descendants);
  }

  /** Returns them oldest first. */
  private List<StoredTransaction> listRelatedFailures(OutboxRecord record) {
    List<StoredTransaction> related = new ArrayList<>();
    Set<TransactionId> visited = new HashSet<>(Set.of(record.getTransaction().getId()));
    Deque<TransactionId> pending = new ArrayDeque<>();
    addLinks(record.getTransaction(), record.getVerdict(), pending);
    while (!pending.isEmpty() && related.size() < MAX_RELATED_COUNT) {
      TransactionId id = pending.remove();
      StoredTransaction stored = visited.add(id) ? transactions.loadTransaction(id) : null;
      if (stored != null && TransactionRedactor.isFailure(stored.getVerdict())) {
        related.add(stored);
        addLinks(TransactionHeads.parseHead(stored), stored.getVerdict(), pending);
      }
    }
    related.sort(Comparator.comparingLong(stored -> stored.getVerdict().getTimestamp()));
    return related;
  }

  private static void addLinks(
      Transaction transaction, Verdict verdict, Deque<TransactionId> output) {
    if (TransactionRedactor.isFailure(verdict)) {
      output.add(Resolutions.getFirstAttempt(transaction));
      output.addAll(verdict.getOtherDependenciesList());
      if (verdict.hasDependsOn()) {
        output.add(verdict.getDependsOn());
      }
    }
  }
}
