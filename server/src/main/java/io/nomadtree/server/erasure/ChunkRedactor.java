package io.nomadtree.server.erasure;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.Values;
import io.nomadtree.core.codec.PlacementKeyScanner;
import io.nomadtree.protocol.Metadata;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OutboxRecord;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.StoredChunk;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.proto.SweepProgress;
import io.nomadtree.server.proto.SweepResult;
import io.nomadtree.server.proto.TransactionLocation;
import io.nomadtree.server.redaction.Redaction;
import io.nomadtree.server.redaction.TransactionRedactor;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.shard.TransactionHeads;
import io.nomadtree.server.shard.TransactionStore;
import io.nomadtree.server.storage.KeyValueStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Redacts the stored transactions of one {@link SweepJob}. For one thread at a time. */
final class ChunkRedactor {
  private static final int MAX_KEPT_COUNT = 1000;

  /** A sorted array, because every leader on a node holds the keys of the whole erasure. */
  private static final class LongSet {
    private final long[] sortedValues;

    LongSet(LongStream values) {
      sortedValues = values.sorted().distinct().toArray();
    }

    boolean contains(long value) {
      return Arrays.binarySearch(sortedValues, value) >= 0;
    }
  }

  /** An erasure, with the nonces that have inserted its nodes if it erases them whole. */
  private record Target(Redaction redaction, LongSet insertingNonces, SweepResult.Builder result) {}

  private final KeyValueStore store;
  private final long afterTimestamp;
  private final Set<TransactionId> resolvedWork;
  private final List<Target> targets = new ArrayList<>();
  private final LongSet placementKeys;
  private final LongSet insertingNonces;

  /** Whether the failed work that a transaction with these links builds on is a candidate. */
  private final Map<List<TransactionId>, Boolean> candidaciesByLinks = new HashMap<>();

  private WorkOrigins origins;

  /** {@code redactions} are those of the job, in its order. */
  ChunkRedactor(KeyValueStore store, List<Redaction> redactions, SweepProgress progress) {
    this.store = store;
    afterTimestamp = progress.getJob().getAfter();
    origins = new WorkOrigins(store, redactions);
    resolvedWork = Set.copyOf(progress.getJob().getResolvedWorkList());
    for (Redaction redaction : redactions) {
      LongSet nonces = new LongSet(streamInsertingNonces(redaction));
      targets.add(new Target(redaction, nonces, progress.getResults(targets.size()).toBuilder()));
    }
    placementKeys =
        new LongSet(
            redactions.stream()
                .flatMap(redaction -> redaction.getErasure().getPlacementKeysList().stream())
                .mapToLong(Long::longValue));
    insertingNonces =
        new LongSet(redactions.stream().flatMapToLong(ChunkRedactor::streamInsertingNonces));
  }

  private static LongStream streamInsertingNonces(Redaction redaction) {
    return redaction.listNodes().stream()
        .filter(node -> !node.isEnsured() && redaction.erasesNode(node))
        .mapToLong(NodeId::group);
  }

  List<SweepResult> listResults() {
    return targets.stream().map(target -> target.result.build()).toList();
  }

  /** Drops what it has read of other transactions, so that its memory is that of one step. */
  void clearCaches() {
    origins = new WorkOrigins(store, origins.redactions());
    candidaciesByLinks.clear();
  }

  /** Adds the writes that replace {@code chunk}, if it has an erased value. */
  void redactChunk(StoredChunk chunk, ShardWrites.Builder writes) {
    StoredChunk.Builder redacted = null;
    for (int index = 0; index < chunk.getTransactionsCount(); index++) {
      StoredTransaction stored = chunk.getTransactions(index);
      Transaction head = TransactionHeads.parseHead(stored);
      if (head.getRedirectsCount() > 0) {
        checkFirstAttempt(head);
      }
      if (!head.getMetadata().getNodeCopies().isEmpty()) {
        addLateCopies(head.getMetadata(), stored.getVerdict());
      }
      StoredTransaction dismissed = origins.findDismissedWork(head);
      StoredTransaction result =
          dismissed != null || canHaveErasedValue(stored, head)
              ? redactStored(stored, dismissed, writes)
              : null;
      if (result != null) {
        redacted = redacted != null ? redacted : chunk.toBuilder();
        redacted.setTransactions(index, result);
      }
    }
    if (redacted != null) {
      TransactionStore.addChunk(writes, redacted.build());
    }
  }

  /** A redirect can link a first attempt that precedes the job. The next job then begins there. */
  private void checkFirstAttempt(Transaction retry) {
    if (WorkOrigins.mapRedirects(retry.getRedirectsList()).values().stream()
        .noneMatch(node -> placementKeys.contains(node.placementKey()))) {
      return;
    }
    StoredTransaction first = origins.transactions().loadTransaction(retry.getFirstAttempt());
    if (first == null || first.getVerdict().getTimestamp() > afterTimestamp) {
      return;
    }
    OutboxRecord record = WorkOrigins.createRecord(first);
    long timestamp = first.getVerdict().getTimestamp();
    for (Target target : targets) {
      if (!redactRecord(target, record).equals(record)) {
        target.result.setFirstChanged(getEarlier(target.result.getFirstChanged(), timestamp));
        target.result.setFirstKept(getEarlier(target.result.getFirstKept(), timestamp));
      }
    }
  }

  /** A revert can copy a member after the search, until its home shard knows the erasure. */
  private void addLateCopies(Metadata metadata, Verdict verdict) {
    for (Target target : targets) {
      if (verdict.getStatus() == VerdictStatus.COMMITTED
          && verdict.getTimestamp() > target.redaction.getErasure().getTimestamp()
          && verdict.getTimestamp() <= target.redaction.getThrough()) {
        CopyFinder.decodeCopies(metadata.getNodeCopies()).stream()
            .filter(each -> target.redaction.containsNode(each.original()))
            .limit(MemberCollector.MAX_EXCLUSION_COUNT - target.result.getLateCopiesCount())
            .forEach(each -> target.result.addLateCopies(each.copy().toBytes()));
      }
    }
  }

  /** {@code known} is 0 for none. */
  private static long getEarlier(long known, long timestamp) {
    return known == 0 ? timestamp : Math.min(known, timestamp);
  }

  private boolean canHaveErasedValue(StoredTransaction stored, Transaction head) {
    if (!stored.getContentHash().isEmpty()) {
      return insertingNonces.contains(Resolutions.getFirstAttempt(head).getNonce());
    }
    OutboxRecord record =
        OutboxRecord.newBuilder().setTransaction(head).setVerdict(stored.getVerdict()).build();
    List<TransactionId> links = WorkOrigins.listLinks(head, stored.getVerdict());
    return stored.getVerdict().getRedirectsCount() > 0
        || reachesErasedPartition(stored, record)
        || observesErasedPartition(stored, head)
        || (!links.isEmpty()
            && candidaciesByLinks.computeIfAbsent(
                links,
                _ ->
                    origins.listRelatedFailures(record).stream()
                        .anyMatch(
                            each -> reachesErasedPartition(each, WorkOrigins.createRecord(each)))));
  }

  private boolean observesErasedPartition(StoredTransaction stored, Transaction head) {
    ObservedWrites observed = new ObservedWrites(origins);
    return observed.hasRedirectedWork(head)
        && observed.mapRetryTargets(WorkOrigins.createRecord(stored)).values().stream()
            .anyMatch(node -> placementKeys.contains(node.placementKey()));
  }

  /** {@code record} has at least the head of {@code stored}. */
  private boolean reachesErasedPartition(StoredTransaction stored, OutboxRecord record) {
    return PlacementKeyScanner.containsKey(stored.getTransaction(), placementKeys::contains)
        || origins.mapRetryTargets(record).values().stream()
            .anyMatch(node -> placementKeys.contains(node.placementKey()));
  }

  /** Returns null if it stays as it is. */
  private @Nullable StoredTransaction redactStored(
      StoredTransaction stored, @Nullable StoredTransaction dismissed, ShardWrites.Builder writes) {
    OutboxRecord original = WorkOrigins.createRecord(stored);
    long timestamp = stored.getVerdict().getTimestamp();
    OutboxRecord record = original;
    for (Target target : targets) {
      OutboxRecord redacted;
      if (dismissed != null) {
        redacted = redactDismissal(target, record, dismissed);
      } else if (!stored.getContentHash().isEmpty()) {
        redacted = redactPruned(target, record);
      } else {
        addRedirectedWork(target, record);
        redacted = redactRecord(target, record);
        if (!redacted.equals(record) && !namesPartition(stored, target.redaction)) {
          target.result.setHasLinkedTransactions(true);
        }
      }
      if (!redacted.equals(record)) {
        target.result.setFirstChanged(getEarlier(target.result.getFirstChanged(), timestamp));
      }
      record = redacted;
    }
    if (record.equals(original)) {
      return null;
    }
    String businessKey = original.getTransaction().getMetadata().getBusinessKey();
    if (!businessKey.equals(record.getTransaction().getMetadata().getBusinessKey())) {
      ShardState.addDelete(
          writes, ShardKeys.TransactionIndex.BUSINESS_KEY.getKey(businessKey, timestamp));
    }
    return stored.toBuilder()
        .setTransaction(record.getTransaction().toByteString())
        .setVerdict(record.getVerdict())
        .build();
  }

  /** The next job then begins there, and reaches the attempts of the work on other shards. */
  private void addRedirectedWork(Target target, OutboxRecord record) {
    TransactionId id = record.getTransaction().getId();
    Map<NodeId, NodeId> redirects =
        record.getTransaction().hasFirstAttempt() ? Map.of() : origins.mapRetryTargets(record);
    new TreeMap<>(redirects)
        .forEach(
            (from, to) -> {
              if (target.redaction.containsNode(to)
                  && !target.redaction.containsNode(from)
                  && !target.redaction.getRedirects(id).containsKey(from)) {
                target
                    .result
                    .addRedirectedWorkBuilder()
                    .setFirstAttempt(id)
                    .setFrom(from.toBytes())
                    .setTo(to.toBytes());
                long timestamp = record.getVerdict().getTimestamp();
                target.result.setFirstKept(getEarlier(target.result.getFirstKept(), timestamp));
                // Only a rewrite stores it, so a check must cause one.
                target.result.setFirstChanged(
                    getEarlier(target.result.getFirstChanged(), timestamp));
              }
            });
  }

  private static boolean namesPartition(StoredTransaction stored, Redaction redaction) {
    return PlacementKeyScanner.containsKey(stored.getTransaction(), redaction::containsPartition);
  }

  /** The dismissed work is redacted in the same step, or has been. */
  private OutboxRecord redactDismissal(
      Target target, OutboxRecord dismissal, StoredTransaction dismissed) {
    Metadata work =
        redactRecord(target, WorkOrigins.createRecord(dismissed)).getTransaction().getMetadata();
    return work.getIsRedacted() && work.getBusinessKey().isEmpty()
        ? removeBusinessKey(dismissal)
        : dismissal;
  }

  private static OutboxRecord removeBusinessKey(OutboxRecord record) {
    return record.toBuilder()
        .setTransaction(TransactionRedactor.removeBusinessKey(record.getTransaction()))
        .build();
  }

  private static OutboxRecord redactPruned(Target target, OutboxRecord record) {
    long nonce = Resolutions.getFirstAttempt(record.getTransaction()).getNonce();
    return target.insertingNonces.contains(nonce) ? removeBusinessKey(record) : record;
  }

  private OutboxRecord redactRecord(Target target, OutboxRecord record) {
    Redaction redaction = target.redaction;
    long base = record.getTransaction().getBase();
    long originBase = origins.findOriginBase(record.getTransaction()).orElse(base);
    if (!DecidedRedactor.isSubjectTo(redaction, record, originBase)) {
      return record;
    }
    TransactionRedactor redactor = origins.createRedactor(redaction, record);
    boolean isResolved = false;
    if (redactor.hasDescendantValues()) {
      TransactionId work = Resolutions.getFirstAttempt(record.getTransaction());
      isResolved = resolvedWork.contains(work) || isResolved(origins.transactions(), work);
      if (!isResolved) {
        addKeptWork(target.result, work, record.getVerdict().getTimestamp());
      }
    }
    // A later retry was redacted when it arrived, so the values that it still has are new.
    return isResolved || DecidedRedactor.isSubjectTo(redaction, record, base)
        ? keepRemovals(
            record, DecidedRedactor.redact(redaction, origins, record, redactor, isResolved))
        : record;
  }

  /**
   * A committed removal of a field has had its effect, so the feed must still report it. The
   * erasure's own transaction does not, if release 0.4.0 found the field absent.
   */
  private static OutboxRecord keepRemovals(OutboxRecord original, OutboxRecord redacted) {
    if (original.getVerdict().getStatus() != VerdictStatus.COMMITTED) {
      return redacted;
    }
    OutboxRecord.Builder result = redacted.toBuilder();
    for (int index = 0; index < original.getTransaction().getOperationsCount(); index++) {
      Operation operation = original.getTransaction().getOperations(index);
      if (operation.hasSet()
          && !operation.getIsErased()
          && Values.isAbsent(operation.getSet().getValue())) {
        result.getTransactionBuilder().getOperationsBuilder(index).clearIsErased();
      }
    }
    return result.build();
  }

  /** Returns whether {@code work}, whose home is this shard, is in no inbox. */
  static boolean isResolved(TransactionStore transactions, TransactionId work) {
    TransactionLocation location = transactions.loadLocation(work);
    return transactions.loadResolution(work) != null
        || (location != null && location.getFailureTimestamp() == 0);
  }

  private static void addKeptWork(SweepResult.Builder result, TransactionId work, long timestamp) {
    result.setFirstKept(getEarlier(result.getFirstKept(), timestamp));
    if (result.getKeptWorkCount() < MAX_KEPT_COUNT && !result.getKeptWorkList().contains(work)) {
      result.addKeptWork(work);
    }
  }
}
