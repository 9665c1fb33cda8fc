package io.nomadtree.server.erasure;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.codec.PlacementKeyScanner;
import io.nomadtree.protocol.OutboxRecord;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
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
import io.nomadtree.server.shard.TransactionStore;
import io.nomadtree.server.storage.KeyValueStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Redacts the stored transactions of one {@link SweepJob}. For one thread at a time. */
final class ChunkRedactor {
  private static final int MAX_KEPT_COUNT = 1000;

  /** An erasure, with the nonces that have inserted its nodes if it erases them whole. */
  private record Target(
      Redaction redaction, Set<Long> insertingNonces, SweepResult.Builder result) {}

  private final TransactionStore transactions;
  private final Set<TransactionId> resolvedWork;
  private final List<Target> targets = new ArrayList<>();
  private final Set<Long> placementKeys = new HashSet<>();
  private final Set<Long> insertingNonces = new HashSet<>();

  /** {@code redactions} are those of the job, in its order. */
  ChunkRedactor(KeyValueStore store, List<Redaction> redactions, SweepProgress progress) {
    transactions = new TransactionStore(store);
    resolvedWork = Set.copyOf(progress.getJob().getResolvedWorkList());
    for (Redaction redaction : redactions) {
      Set<Long> nonces =
          redaction.listNodes().stream()
              .filter(redaction::erasesName)
              .map(NodeId::group)
              .collect(Collectors.toSet());
      targets.add(new Target(redaction, nonces, progress.getResults(targets.size()).toBuilder()));
      placementKeys.addAll(redaction.getErasure().getPlacementKeysList());
      insertingNonces.addAll(nonces);
    }
  }

  List<SweepResult> listResults() {
    return targets.stream().map(target -> target.result.build()).toList();
  }

  /** Adds the writes that replace {@code chunk}, if it has an erased value. */
  void redactChunk(StoredChunk chunk, ShardWrites.Builder writes) {
    StoredChunk.Builder redacted = null;
    for (int index = 0; index < chunk.getTransactionsCount(); index++) {
      StoredTransaction stored = chunk.getTransactions(index);
      StoredTransaction result = canHaveErasedValue(stored) ? redactStored(stored, writes) : null;
      if (result != null) {
        redacted = redacted != null ? redacted : chunk.toBuilder();
        redacted.setTransactions(index, result);
      }
    }
    if (redacted != null) {
      TransactionStore.addChunk(writes, redacted.build());
    }
  }

  private boolean canHaveErasedValue(StoredTransaction stored) {
    if (!stored.getContentHash().isEmpty()) {
      return insertingNonces.contains(
          Resolutions.getFirstAttempt(TransactionStore.parseTransaction(stored)).getNonce());
    }
    return stored.getVerdict().getRedirectsCount() > 0
        || PlacementKeyScanner.containsKey(stored.getTransaction(), placementKeys::contains);
  }

  /** Returns null if it stays as it is. */
  private @Nullable StoredTransaction redactStored(
      StoredTransaction stored, ShardWrites.Builder writes) {
    OutboxRecord original =
        OutboxRecord.newBuilder()
            .setTransaction(TransactionStore.parseTransaction(stored))
            .setVerdict(stored.getVerdict())
            .build();
    long timestamp = stored.getVerdict().getTimestamp();
    OutboxRecord record = original;
    for (Target target : targets) {
      OutboxRecord redacted =
          stored.getContentHash().isEmpty()
              ? redactRecord(target, record)
              : redactPruned(target, record);
      if (!redacted.equals(record) && target.result.getFirstChanged() == 0) {
        target.result.setFirstChanged(timestamp);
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

  private static OutboxRecord redactPruned(Target target, OutboxRecord record) {
    Transaction pruned = record.getTransaction();
    return target.insertingNonces.contains(Resolutions.getFirstAttempt(pruned).getNonce())
        ? record.toBuilder().setTransaction(TransactionRedactor.removeBusinessKey(pruned)).build()
        : record;
  }

  private OutboxRecord redactRecord(Target target, OutboxRecord record) {
    Redaction redaction = target.redaction;
    WorkOrigins origins = new WorkOrigins(transactions);
    long base = record.getTransaction().getBase();
    long originBase = origins.findOriginBase(record.getTransaction()).orElse(base);
    if (!DecidedRedactor.isSubjectTo(redaction, record, originBase)) {
      return record;
    }
    TransactionRedactor redactor = origins.createRedactor(redaction, record);
    boolean isResolved = false;
    if (redactor.hasDescendantValues()) {
      TransactionId work = Resolutions.getFirstAttempt(record.getTransaction());
      isResolved = resolvedWork.contains(work) || isResolved(transactions, work);
      if (!isResolved) {
        addKeptWork(target.result, work, record.getVerdict().getTimestamp());
      }
    }
    // A later retry was redacted when it arrived, so the values that it still has are new.
    return isResolved || DecidedRedactor.isSubjectTo(redaction, record, base)
        ? DecidedRedactor.redact(redaction, record, redactor, isResolved)
        : record;
  }

  /** Returns whether {@code work}, whose home is this shard, is in no inbox. */
  static boolean isResolved(TransactionStore transactions, TransactionId work) {
    TransactionLocation location = transactions.loadLocation(work);
    return transactions.loadResolution(work) != null
        || (location != null && location.getFailureTimestamp() == 0);
  }

  private static void addKeptWork(SweepResult.Builder result, TransactionId work, long timestamp) {
    if (result.getFirstKept() == 0) {
      result.setFirstKept(timestamp);
    }
    if (result.getKeptWorkCount() < MAX_KEPT_COUNT && !result.getKeptWorkList().contains(work)) {
      result.addKeptWork(work);
    }
  }
}
