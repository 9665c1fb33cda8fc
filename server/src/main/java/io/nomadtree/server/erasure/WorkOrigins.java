package io.nomadtree.server.erasure;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OutboxRecord;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Value;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.commit.TransactionFinder;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.redaction.Redaction;
import io.nomadtree.server.redaction.TransactionRedactor;
import io.nomadtree.server.shard.TransactionHeads;
import io.nomadtree.server.shard.TransactionStore;
import io.nomadtree.server.storage.KeyValueStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Follows a transaction to the stored ones that it repeats or builds on. A store has all of them on
 * its home shard. For one thread at a time.
 *
 * @param redactions add the redirects of the retries that this shard lacks
 */
record WorkOrigins(KeyValueStore store, TransactionStore transactions, List<Redaction> redactions) {
  private static final int MAX_RELATED_COUNT = 1000;

  WorkOrigins(KeyValueStore store, List<Redaction> redactions) {
    this(store, new TransactionStore(store), redactions);
  }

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
            createRedactor(redaction, createRecord(related), descendants).getDescendants();
      }
    }
    return createRedactor(redaction, record, descendants);
  }

  private TransactionRedactor createRedactor(
      Redaction redaction, OutboxRecord record, Set<NodeId> descendants) {
    return new TransactionRedactor(
        redaction,
        record.getTransaction(),
        record.getVerdict(),
        descendants,
        mapRetryTargets(record));
  }

  /** A dependent's verdict has a copy of the error of the work that it needs. */
  boolean repeatsErasedError(Redaction redaction, OutboxRecord record) {
    return record.getVerdict().hasDependsOn()
        && record.getVerdict().hasError()
        && listRelatedFailures(record).stream()
            .filter(related -> related.getVerdict().hasError())
            .map(WorkOrigins::createRecord)
            .filter(related -> related.getVerdict().getTimestamp() <= redaction.getThrough())
            .anyMatch(
                related ->
                    related.getTransaction().getMetadata().getIsRedacted()
                        || createRedactor(redaction, related, Set.of())
                            .canVerdictQuoteErasedData());
  }

  static OutboxRecord createRecord(StoredTransaction stored) {
    return OutboxRecord.newBuilder()
        .setTransaction(TransactionStore.parseTransaction(stored))
        .setVerdict(stored.getVerdict())
        .build();
  }

  /**
   * Returns the nodes that the last retry of failed work uses in place of those of {@code record}.
   */
  Map<NodeId, NodeId> mapRetryTargets(OutboxRecord record) {
    if (!TransactionRedactor.isFailure(record.getVerdict())) {
      return Map.of();
    }
    Transaction attempt = record.getTransaction();
    Map<NodeId, NodeId> targets = mapRedirects(listLastRedirects(attempt));
    for (Redaction redaction : redactions) {
      redaction.getRedirects(Resolutions.getFirstAttempt(attempt)).forEach(targets::putIfAbsent);
    }
    // The last retry can repeat the first attempt, and then lacks the targets of this one.
    mapRedirects(attempt.getRedirectsList())
        .forEach(
            (from, to) -> {
              NodeId target = targets.get(from);
              if (target != null) {
                targets.putIfAbsent(to, target);
              }
            });
    return targets;
  }

  private List<Redirect> listLastRedirects(Transaction attempt) {
    TransactionId work = Resolutions.getFirstAttempt(attempt);
    Resolution resolution = transactions.loadResolution(work);
    if (resolution != null && !resolution.getDismissed()) {
      return resolution.getRedirectsList();
    }
    StoredTransaction last = findLatestRetry(work);
    return last == null || last.getVerdict().getTransaction().equals(attempt.getId())
        ? List.of()
        : TransactionHeads.parseHead(last).getRedirectsList();
  }

  /** Returns the newest failed retry that the inbox of this shard has for {@code work}, or null. */
  @Nullable StoredTransaction findLatestRetry(TransactionId work) {
    return TransactionFinder.findLatestRetry(store, work, 0, () -> loadAuthor(work));
  }

  /**
   * Returns whether the latest attempt of {@code work} can have a value that was entered after the
   * erasure. Call it once the shard's transactions are rewritten.
   */
  boolean canHaveNewValues(TransactionId work, Redaction redaction) {
    Resolution record = transactions.loadResolutionRecord(work);
    if (transactions.loadLocation(work) == null
        || (record != null
            && record.hasWaitingAttempt()
            && record.getWaitingAttempt().getHomeKey() != work.getHomeKey())) {
      // Another store has made an attempt that waits after a restore.
      return true;
    }
    StoredTransaction latest = findLatestRetry(work);
    Transaction retry = latest == null ? null : TransactionStore.parseTransaction(latest);
    return retry != null
        && !new TransactionRedactor(redaction, retry, Verdict.getDefaultInstance())
            .redact(/* isResolved= */ false)
            .equals(retry);
  }

  /**
   * Returns the indexes of the writes whose operands no earlier attempt can have had. A consent
   * clears {@code is_replayed} too, so only the intact first attempt can show that.
   */
  List<Integer> listNewWrites(Transaction retry) {
    TransactionId work = retry.getFirstAttempt();
    StoredTransaction stored = transactions.loadTransaction(work);
    Transaction first = stored == null ? null : TransactionStore.parseTransaction(stored);
    if (first == null || first.getMetadata().getIsRedacted() || findLatestRetry(work) != null) {
      return List.of();
    }
    Set<ByteString> formerOperands = new HashSet<>();
    first.getOperationsList().forEach(operation -> formerOperands.add(encodeOperand(operation)));
    return IntStream.range(0, retry.getOperationsCount())
        .filter(
            index -> {
              Operation operation = retry.getOperations(index);
              ByteString operand = encodeOperand(operation);
              return !operation.getIsReplayed()
                  && !operand.isEmpty()
                  && !formerOperands.contains(operand);
            })
        .boxed()
        .toList();
  }

  /** The result is empty unless {@code operation} writes a plain value, and has no fallback. */
  private static ByteString encodeOperand(Operation operation) {
    Value value =
        switch (operation.getKindCase()) {
          case SET -> operation.getSet().getValue();
          case MAX -> operation.getMax().getValue();
          case MIN -> operation.getMin().getValue();
          case ADD ->
              operation.getAdd().getOtherwiseCount() > 0
                  ? Values.ABSENT
                  : Value.newBuilder().setDecimal(operation.getAdd().getDelta()).build();
          default -> Values.ABSENT;
        };
    return value.hasReference() ? ByteString.EMPTY : value.toByteString();
  }

  private String loadAuthor(TransactionId id) {
    StoredTransaction stored = transactions.loadTransaction(id);
    return stored == null ? "" : stored.getAuthor();
  }

  /** Leaves out the malformed ones, which an invalid transaction can have. */
  static Map<NodeId, NodeId> mapRedirects(List<Redirect> redirects) {
    Map<NodeId, NodeId> targets = new HashMap<>();
    for (Redirect redirect : redirects) {
      if (redirect.getFrom().size() == NodeId.BYTE_COUNT
          && redirect.getTo().size() == NodeId.BYTE_COUNT) {
        targets.put(NodeId.of(redirect.getFrom()), NodeId.of(redirect.getTo()));
      }
    }
    return targets;
  }

  /**
   * Returns the first attempt whose business key the office has copied to {@code head}, or null.
   */
  @Nullable StoredTransaction findDismissedWork(Transaction head) {
    if (!head.getMetadata().getLabel().equals(Resolutions.DISMISSAL_LABEL)
        || head.getMetadata().getBusinessKey().isEmpty()) {
      return null;
    }
    if (head.getOperationsCount() > 0) {
      return Resolutions.isDismissal(head)
          ? transactions.loadTransaction(
              head.getOperationsList().getLast().getResolve().getTransaction())
          : null;
    }
    Resolution resolution = transactions.findResolutionBy(head.getId(), 0);
    return resolution == null || !resolution.getDismissed()
        ? null
        : transactions.loadTransaction(resolution.getTransaction());
  }

  /** Returns them oldest first. */
  List<StoredTransaction> listRelatedFailures(OutboxRecord record) {
    List<StoredTransaction> related = new ArrayList<>();
    Set<TransactionId> visited = new HashSet<>(Set.of(record.getTransaction().getId()));
    Deque<TransactionId> pending =
        new ArrayDeque<>(listLinks(record.getTransaction(), record.getVerdict()));
    while (!pending.isEmpty() && related.size() < MAX_RELATED_COUNT) {
      TransactionId id = pending.remove();
      StoredTransaction stored = visited.add(id) ? transactions.loadTransaction(id) : null;
      if (stored != null && TransactionRedactor.isFailure(stored.getVerdict())) {
        related.add(stored);
        pending.addAll(listLinks(TransactionHeads.parseHead(stored), stored.getVerdict()));
      }
    }
    related.sort(Comparator.comparingLong(stored -> stored.getVerdict().getTimestamp()));
    return related;
  }

  /** Returns the first attempt and the dependencies of a failed transaction. */
  static List<TransactionId> listLinks(Transaction transaction, Verdict verdict) {
    List<TransactionId> links = new ArrayList<>();
    if (TransactionRedactor.isFailure(verdict)) {
      if (transaction.hasFirstAttempt()) {
        links.add(transaction.getFirstAttempt());
      }
      links.addAll(verdict.getOtherDependenciesList());
      if (verdict.hasDependsOn()) {
        links.add(verdict.getDependsOn());
      }
    }
    return links;
  }
}
