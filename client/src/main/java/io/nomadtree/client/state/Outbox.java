package io.nomadtree.client.state;

import io.nomadtree.client.store.DeviceState;
import io.nomadtree.client.store.DeviceStore;
import io.nomadtree.client.store.LocalAttachment;
import io.nomadtree.client.store.OutboxEntry;
import io.nomadtree.client.store.ResolvedWork;
import io.nomadtree.core.Claims;
import io.nomadtree.core.Resolutions;
import io.nomadtree.protocol.ErasureState;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OutboxRecord;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The queue of a store's transactions. In sequence order, entries are <em>covered</em> (decided at
 * or below the watermark, and kept on disk for a resend), <em>uncovered</em> (decided above it) or
 * <em>pending</em>. Each change is written to the store before it is made in memory. Not
 * thread-safe.
 */
final class Outbox {

  private static final int MAX_UPLOAD_COUNT = 2000;
  private static final int SCAN_PAGE_SIZE = 256;

  final OutboxRecovery recovery;
  final OutboxAttachments attachments;

  private final DeviceStore store;
  private final NavigableMap<Long, OutboxEntry> uncovered = new TreeMap<>();
  private final NavigableMap<Long, OutboxEntry> pending = new TreeMap<>();
  private NavigableMap<Long, OutboxEntry> unresolved = new TreeMap<>();
  private long lastSequence;
  private long lastNonce;
  private long storeSecret;

  /** The verdict timestamp of the oldest entry, or 0. It saves parsing that entry in every sync. */
  private long oldestTimestamp;

  Outbox(DeviceStore store) {
    this.store = store;
    recovery = new OutboxRecovery(store, this);
    DeviceState state = store.readState();
    // The last covered entry is never deleted, so that its successor can name it.
    for (OutboxEntry entry : store.readEntries(state.getCoveredSequence(), Integer.MAX_VALUE)) {
      lastSequence = entry.sequence();
      lastNonce = entry.transaction().getId().getNonce();
      storeSecret = entry.transaction().getStoreSecret();
      if (lastSequence > state.getCoveredSequence()) {
        (entry.verdict() == null ? pending : uncovered).put(lastSequence, entry);
      }
    }
    for (long sequence : state.getUnresolvedSequencesList()) {
      unresolved.put(sequence, store.readEntries(sequence, 1).get(0));
    }
    attachments = new OutboxAttachments(store);
  }

  static Verdict getVerdict(OutboxEntry decidedEntry) {
    return Objects.requireNonNull(decidedEntry.verdict());
  }

  long getLastSequence() {
    return lastSequence;
  }

  long getLastNonce() {
    return lastNonce;
  }

  /** Returns that of the last transaction, or 0 if there is none. */
  long getStoreSecret() {
    return storeSecret;
  }

  Collection<OutboxEntry> getUncovered() {
    return uncovered.values();
  }

  Collection<OutboxEntry> getPending() {
    return pending.values();
  }

  Collection<OutboxEntry> getUnresolved() {
    return unresolved.values();
  }

  /** Returns the decided entries that are in the view, or were in that of a pending transaction. */
  List<OutboxEntry> listDecidedInViews() {
    List<OutboxEntry> entries = new ArrayList<>(uncovered.values());
    if (pending.isEmpty()) {
      return entries;
    }
    Transaction first = pending.firstEntry().getValue().transaction();
    long firstPendingSequence = getFirstPredecessorSequence();
    long endSequence = pending.firstKey() - uncovered.size();
    for (int pageSize = 1; endSequence > 1; pageSize *= 2) {
      int count = (int) Math.min(pageSize, endSequence - 1);
      int expectedCount = entries.size() + count;
      for (OutboxEntry entry : store.readEntries(endSequence - count, count)) {
        if (entry.sequence() < endSequence
            && (entry.sequence() >= firstPendingSequence
                || getVerdict(entry).getTimestamp() > first.getBase())) {
          entries.add(entry);
        }
      }
      if (entries.size() < expectedCount) {
        break;
      }
      endSequence -= count;
    }
    return entries;
  }

  /** Returns the transactions that a pending retry or dismissal resolves. */
  Set<TransactionId> getPendingResolutions() {
    Set<TransactionId> ids = new HashSet<>();
    pending.values().forEach(entry -> ids.addAll(getResolvedIds(entry.transaction())));
    return ids;
  }

  void append(DeviceState state, List<Transaction> transactions) {
    List<OutboxEntry> entries = new ArrayList<>();
    for (Transaction transaction : transactions) {
      entries.add(new OutboxEntry(lastSequence + 1 + entries.size(), transaction, null));
    }
    store.writeEntries(state, entries);
    for (OutboxEntry entry : entries) {
      lastSequence = entry.sequence();
      lastNonce = entry.transaction().getId().getNonce();
      storeSecret = entry.transaction().getStoreSecret();
      pending.put(lastSequence, entry);
    }
  }

  /** Replaces the transaction of a covered placeholder, which is unresolved afterwards. */
  void fillPlaceholder(OutboxEntry entry) {
    NavigableMap<Long, OutboxEntry> newUnresolved = new TreeMap<>(unresolved);
    newUnresolved.put(entry.sequence(), entry);
    store.writeEntries(
        store.readState().toBuilder()
            .removeLostNonces(entry.sequence())
            .clearUnresolvedSequences()
            .addAllUnresolvedSequences(newUnresolved.keySet())
            .build(),
        List.of(entry));
    unresolved = newUnresolved;
  }

  /** See {@link SyncState#addErasureCandidates}. */
  long addErasureCandidates(
      long firstSequence,
      int maxBytes,
      Predicate<Transaction> isCandidate,
      ErasureState.Builder erasures) {
    long sequence = firstSequence;
    long byteCount = 0;
    for (List<OutboxEntry> page = store.readEntries(sequence, SCAN_PAGE_SIZE);
        !page.isEmpty();
        page = store.readEntries(sequence, SCAN_PAGE_SIZE)) {
      for (OutboxEntry entry : page) {
        if (isCandidate.test(entry.transaction())) {
          byteCount += entry.transaction().getSerializedSize();
          if (byteCount > maxBytes && erasures.getRecordsCount() > 0) {
            return sequence;
          }
          erasures.addRecords(toRecord(entry));
        }
        sequence = entry.sequence() + 1;
      }
    }
    return sequence;
  }

  private OutboxRecord.Builder toRecord(OutboxEntry entry) {
    OutboxRecord.Builder record = OutboxRecord.newBuilder().setTransaction(entry.transaction());
    Verdict verdict = entry.verdict();
    if (verdict != null
        && verdict.getStatus() != VerdictStatus.COMMITTED
        && !unresolved.containsKey(entry.sequence())) {
      record.setIsResolved(true);
    }
    return verdict == null ? record : record.setVerdict(verdict);
  }

  void deleteErasedAttachments() {
    attachments.deleteErased(unresolved.keySet());
  }

  /** See {@link OutboxAttachments#findDecidingEntry}. */
  boolean hasDecidingEntry(LocalAttachment record) {
    return attachments.findDecidingEntry(record, unresolved.keySet()) != null;
  }

  /** Returns whether the transaction of {@code record} is queued, and has no verdict. */
  boolean isPending(LocalAttachment record) {
    OutboxEntry entry = pending.get(record.getSequence());
    return entry != null && entry.transaction().getId().equals(record.getTransaction());
  }

  /** Replaces the entries that have the IDs of {@code records}. */
  void replaceRedacted(List<OutboxRecord> records) {
    List<OutboxEntry> entries = new ArrayList<>();
    for (OutboxRecord record : records) {
      OutboxEntry entry = store.findEntry(record.getTransaction().getId().getNonce());
      if (entry != null) {
        entries.add(
            new OutboxEntry(
                entry.sequence(),
                record.getTransaction(),
                record.hasVerdict() ? record.getVerdict() : entry.verdict()));
      }
    }
    store.writeEntries(store.readState(), entries);
    for (OutboxEntry entry : entries) {
      List.of(uncovered, pending, unresolved)
          .forEach(cached -> cached.replace(entry.sequence(), entry));
    }
  }

  /**
   * Returns {@code reported} without the dismissals of recovered placeholders. Whoever made one may
   * have seen no operations, so it only acknowledges the loss.
   */
  List<Resolution> selectResolutions(List<Resolution> reported) {
    Set<TransactionId> recoveredIds = new HashSet<>();
    for (OutboxEntry entry : unresolved.values()) {
      if (OutboxRecovery.isRecoveredPlaceholder(entry)) {
        recoveredIds.add(entry.transaction().getId());
      }
    }
    List<Resolution> selected = new ArrayList<>(reported);
    selected.removeIf(each -> each.getDismissed() && recoveredIds.contains(each.getTransaction()));
    return selected;
  }

  /** Returns those of {@code resolutions} whose work is unresolved here, once each. */
  Collection<Resolution> selectListed(List<Resolution> resolutions) {
    Set<TransactionId> listedIds = new HashSet<>();
    unresolved
        .values()
        .forEach(entry -> listedIds.add(Resolutions.getFirstAttempt(entry.transaction())));
    List<Resolution> selected = new ArrayList<>(resolutions);
    selected.removeIf(resolution -> !listedIds.remove(resolution.getTransaction()));
    return selected;
  }

  /** Returns the next consecutive entries to upload: at most {@code maxBytes}, or a single one. */
  List<OutboxEntry> selectUpload(int maxBytes) {
    long resendSequence = store.readState().getResendSequence();
    List<OutboxEntry> upload = new ArrayList<>();
    long byteCount = 0;
    for (OutboxEntry entry :
        resendSequence == 0 ? getPending() : store.readEntries(resendSequence, MAX_UPLOAD_COUNT)) {
      byteCount += entry.transaction().getSerializedSize();
      if (!upload.isEmpty()
          && (byteCount > maxBytes
              || upload.size() == MAX_UPLOAD_COUNT
              || entry.sequence() != upload.get(0).sequence() + upload.size())) {
        break;
      }
      upload.add(entry);
    }
    return upload;
  }

  /**
   * Stores the verdicts of {@code decided}, which are in sequence order, and {@code resolutions}.
   */
  void storeVerdicts(List<OutboxEntry> decided, List<Resolution> resolutions) {
    NavigableMap<Long, OutboxEntry> newUnresolved = new TreeMap<>(unresolved);
    Map<TransactionId, Resolution> resolutionsByWork = new HashMap<>();
    resolutions.forEach(each -> resolutionsByWork.put(each.getTransaction(), each));
    Set<TransactionId> resolvedIds = new HashSet<>(resolutionsByWork.keySet());
    DeviceState.Builder state = store.readState().toBuilder();
    for (Resolution resolution : resolutions) {
      state.setLastResolutionTimestamp(
          Math.max(
              state.getLastResolutionTimestamp(), resolution.getResolvedBy().getCommitTimestamp()));
    }
    for (OutboxEntry entry : decided) {
      if (getVerdict(entry).getStatus() == VerdictStatus.COMMITTED) {
        newUnresolved.remove(entry.sequence());
        for (TransactionId id : getResolvedIds(entry.transaction())) {
          resolvedIds.add(id);
          resolutionsByWork.put(id, summarizeResolution(entry.transaction()));
        }
      } else {
        newUnresolved.put(entry.sequence(), entry);
        if (isSuperseded(entry)) {
          resolvedIds.add(getResolvedIds(entry.transaction()).get(0));
        }
      }
      if (state.getResendSequence() != 0) {
        oldestTimestamp = 0;
        state.setResendSequence(
            entry.sequence() < getLastDecidedSequence() ? entry.sequence() + 1 : 0);
      }
    }
    newUnresolved.values().removeIf(entry -> Resolutions.isDismissal(entry.transaction()));
    List<ResolvedWork> resolvedWork = new ArrayList<>(state.getResolvedWorkList());
    if (!resolutionsByWork.isEmpty()) {
      resolvedWork.addAll(
          DependencyGraph.summarizeResolvedWork(newUnresolved.values(), resolutionsByWork));
      OutboxRecovery.recordLostNonces(state, newUnresolved.values(), resolutionsByWork);
    }
    removeResolved(newUnresolved.values(), resolvedIds);
    // The dependencies of an entry are unknown until its verdict.
    long decidedSequence = decided.isEmpty() ? 0 : decided.get(decided.size() - 1).sequence();
    if (pending.higherKey(decidedSequence) == null) {
      resolvedWork = DependencyGraph.selectDependencies(resolvedWork, newUnresolved.values());
    }
    state.clearResolvedWork().addAllResolvedWork(resolvedWork);
    state.clearUnresolvedSequences().addAllUnresolvedSequences(newUnresolved.keySet());
    store.writeEntries(state.build(), decided);
    unresolved = newUnresolved;
    for (OutboxEntry entry : decided) {
      pending.remove(entry.sequence());
      if (entry.sequence() > state.getCoveredSequence()) {
        uncovered.put(entry.sequence(), entry);
      }
    }
  }

  private static Resolution summarizeResolution(Transaction committed) {
    return Resolution.newBuilder()
        .setDismissed(Resolutions.isDismissal(committed))
        .addAllRedirects(committed.getRedirectsList())
        .build();
  }

  DependencyGraph createDependencyGraph() {
    return new DependencyGraph(
        store.readState().getResolvedWorkList(), getUnresolved(), getPending());
  }

  /**
   * Returns whether a retry or dismissal failed because someone else had resolved the work. A
   * resent retry that meets a dismissal undoes it instead, and waits.
   */
  private static boolean isSuperseded(OutboxEntry entry) {
    return !getResolvedIds(entry.transaction()).isEmpty()
        && getVerdict(entry).getOperationIndex() == 0
        && getVerdict(entry).getGuardFailure() == GuardFailure.ALREADY_RESOLVED
        && !Claims.isWaiting(getVerdict(entry));
  }

  /** Removes all attempts of the work that one of {@code resolvedIds} is an attempt of. */
  private static void removeResolved(
      Collection<OutboxEntry> entries, Set<TransactionId> resolvedIds) {
    for (OutboxEntry entry : entries) {
      if (resolvedIds.contains(entry.transaction().getId())) {
        resolvedIds.add(Resolutions.getFirstAttempt(entry.transaction()));
      }
    }
    entries.removeIf(
        entry -> resolvedIds.contains(Resolutions.getFirstAttempt(entry.transaction())));
  }

  /** Returns the {@code resend_sequence} that uploads every retained entry again, or 0 if none. */
  long getFullResendSequence() {
    return getLastDecidedSequence() == 0 ? 0 : 1;
  }

  /**
   * Returns the {@code resend_sequence} after a restore has lost the history above {@code cut}:
   * that of the first entry whose verdict or resolution can be lost, or 0.
   */
  long findResendSequence(long cut) {
    for (long sequence = 1; ; ) {
      List<OutboxEntry> page = store.readEntries(sequence, SCAN_PAGE_SIZE);
      for (OutboxEntry entry : page) {
        if (entry.verdict() == null) {
          return 0;
        }
        if (canBeLost(entry, cut)) {
          return entry.sequence();
        }
        sequence = entry.sequence() + 1;
      }
      if (page.isEmpty()) {
        return 0;
      }
    }
  }

  private boolean canBeLost(OutboxEntry entry, long cut) {
    DeviceState state = store.readState();
    boolean awaitsEarlierResend =
        state.getResendSequence() != 0 && entry.sequence() >= state.getResendSequence();
    boolean isResolvedFailure =
        getVerdict(entry).getStatus() != VerdictStatus.COMMITTED
            && !unresolved.containsKey(entry.sequence());
    return getVerdict(entry).getTimestamp() > cut
        || awaitsEarlierResend
        || (isResolvedFailure && state.getLastResolutionTimestamp() > cut);
  }

  /** Returns the {@code covered_sequence} that goes with {@code watermark}. */
  long getCoveredSequence(long watermark) {
    long sequence = store.readState().getCoveredSequence();
    for (OutboxEntry entry : uncovered.values()) {
      if (getVerdict(entry).getTimestamp() > watermark) {
        break;
      }
      sequence = entry.sequence();
    }
    return sequence;
  }

  void deleteStoredAttachments() {
    attachments.releaseStored(Long.MAX_VALUE, unresolved.keySet());
  }

  /**
   * Drops the covered entries from memory, and deletes the resolved ones up to {@code
   * backupHorizon}.
   */
  void releaseCovered(long backupHorizon, long attachmentGap) {
    DeviceState state = store.readState();

    uncovered.headMap(state.getCoveredSequence(), true).clear();
    // The entry of an attachment that cannot be loaded must stay too.
    boolean hasAllAttachments = attachments.retryLoad() == null;
    attachments.voidConfirmations(attachmentGap);
    Set<Long> attachingSequences = attachments.releaseStored(backupHorizon, unresolved.keySet());
    if (backupHorizon < oldestTimestamp || !hasAllAttachments) {
      return;
    }
    List<Long> expiredSequences = new ArrayList<>();
    long sequence = 1;
    long endSequence = Math.min(state.getCoveredSequence(), getFirstPredecessorSequence());
    while (state.getResendSequence() == 0 && sequence < endSequence) {
      List<OutboxEntry> next = store.readEntries(sequence, 1);
      if (next.isEmpty() || next.get(0).sequence() >= endSequence) {
        break;
      }
      long timestamp = getVerdict(next.get(0)).getTimestamp();
      if (sequence == 1) {
        oldestTimestamp = timestamp;
      }
      if (timestamp > backupHorizon) {
        break;
      }
      sequence = next.get(0).sequence();
      if (!unresolved.containsKey(sequence) && !attachingSequences.contains(sequence)) {
        expiredSequences.add(sequence);
      }
      sequence++;
    }
    if (!expiredSequences.isEmpty()) {
      store.deleteEntries(expiredSequences);
    }
  }

  static List<TransactionId> getResolvedIds(Transaction transaction) {
    return transaction.getOperationsList().stream()
        .filter(Operation::hasResolve)
        .map(operation -> operation.getResolve().getTransaction())
        .collect(Collectors.toList());
  }

  /**
   * Returns the sequence number of the oldest entry that was pending when a pending one was made.
   */
  private long getFirstPredecessorSequence() {
    return pending.isEmpty()
        ? lastSequence + 1
        : pending.firstKey()
            - pending.firstEntry().getValue().transaction().getPendingPredecessorCount();
  }

  long getLastDecidedSequence() {
    return lastSequence - pending.size();
  }
}
