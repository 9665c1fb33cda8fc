package io.nomadtree.client.state;

import io.nomadtree.client.store.DeviceState;
import io.nomadtree.client.store.DeviceStore;
import io.nomadtree.client.store.OutboxEntry;
import io.nomadtree.client.store.StoreException;
import io.nomadtree.core.Placeholders;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.Omission;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.VerdictStatus;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Returns the transactions of pages that are readable again to the outbox. Each becomes a
 * placeholder that has its operations: a refusal that a person can retry. It must not commit by
 * itself, because its author can have entered it again, and later transactions were made without
 * it.
 */
final class OutboxRecovery {
  private final DeviceStore store;
  private final Outbox outbox;

  /** A bad sector can take seconds to fail, so the pages are read once for each open. */
  private boolean hasFinished;

  OutboxRecovery(DeviceStore store, Outbox outbox) {
    this.store = store;
    this.outbox = outbox;
  }

  /** Returns whether {@code entry} has its operations again, and the server has refused none. */
  static boolean isRecoveredPlaceholder(OutboxEntry entry) {
    return Placeholders.isPlaceholder(entry.transaction())
        && entry.transaction().getOperationsCount() > 0
        && Outbox.getVerdict(entry).getStatus() == VerdictStatus.INVALID;
  }

  /**
   * Adds the empty placeholders in {@code failed} that {@code resolutions} dismiss, and whose work
   * can be unsent.
   */
  static void recordLostNonces(
      DeviceState.Builder state,
      Collection<OutboxEntry> failed,
      Map<TransactionId, Resolution> resolutions) {
    for (OutboxEntry entry : failed) {
      TransactionId id = entry.transaction().getId();
      if (isEmptyPlaceholder(entry)
          && resolutions.getOrDefault(id, Resolution.getDefaultInstance()).getDismissed()
          && Outbox.getVerdict(entry).getStatus() == VerdictStatus.INVALID
          && !state.containsLostNonces(entry.sequence())) {
        state.putLostNonces(entry.sequence(), id.getNonce());
      }
    }
  }

  /**
   * Returns whether a loss is unresolved or was dismissed, and all entries are covered. The server
   * can know a recovered transaction at its former position in the chain, and its successors then
   * skip the entries between.
   */
  boolean isDue() {
    return !hasFinished
        && outbox.getPending().isEmpty()
        && outbox.getUncovered().isEmpty()
        && (store.readState().getLostNoncesCount() > 0
            || outbox.getUnresolved().stream().anyMatch(OutboxRecovery::isEmptyPlaceholder));
  }

  /** Returns whether the operations of a placeholder are still missing, even of a dismissed one. */
  boolean hasLostWork() {
    return store.readState().getLostNoncesMap().values().stream().anyMatch(nonce -> nonce != 0)
        || outbox.getUnresolved().stream().anyMatch(OutboxRecovery::isEmptyPlaceholder);
  }

  /** After a failure of the store, it stays due. */
  void tryRecoverEntries() {
    try {
      recoverEntries();
      hasFinished = true;
    } catch (StoreException e) {
      // The sync has succeeded, and the loss stays reported.
    }
  }

  /**
   * Fills each empty placeholder that has the ID of a found transaction, and appends the others.
   */
  private void recoverEntries() {
    Map<Long, Transaction> appended = new LinkedHashMap<>();
    long lastNonce = outbox.getLastNonce();
    DeviceState state = store.readState();
    Map<Long, Long> newLostNonces = new HashMap<>();
    for (OutboxEntry original : store.readReplacedEntries()) {
      // The loss of a retry or dismissal has left its refusal unresolved.
      if (isEmptyPlaceholder(original)
          || !Outbox.getResolvedIds(original.transaction()).isEmpty()) {
        continue;
      }
      long nonce = original.transaction().getId().getNonce();
      long lostNonce = state.getLostNoncesOrDefault(original.sequence(), 0);
      if (lostNonce == nonce * Placeholders.NONCE_MULTIPLIER) {
        continue;
      }
      // A store that had lost its identity has a new home key. Node IDs depend only on the nonce.
      TransactionId id = TransactionIds.create(state.getHomeKey(), nonce);
      OutboxEntry current = store.findEntry(nonce);
      if (current != null) {
        if (isEmptyPlaceholder(current)
            && (outbox.getUnresolved().contains(current) || lostNonce == nonce)) {
          Transaction recovered =
              createRecoveredTransaction(original.transaction(), current.transaction());
          outbox.fillPlaceholder(new OutboxEntry(current.sequence(), recovered, current.verdict()));
        }
      } else if (!appended.containsKey(nonce)
          && (lostNonce != 0 || !hasExpired(original.sequence()))) {
        Transaction position =
            Transaction.newBuilder()
                .setId(id)
                .setPredecessorNonce(lastNonce)
                .setPendingPredecessorCount(appended.size())
                .setStoreSecret(outbox.getStoreSecret())
                .build();
        appended.put(nonce, createRecoveredTransaction(original.transaction(), position));
        lastNonce = nonce;
        newLostNonces.put(original.sequence(), 0L);
      }
    }
    if (!appended.isEmpty()) {
      DeviceState newState = store.readState().toBuilder().putAllLostNonces(newLostNonces).build();
      outbox.append(newState, new ArrayList<>(appended.values()));
    }
  }

  static boolean isEmptyPlaceholder(OutboxEntry entry) {
    return Placeholders.isLost(entry.transaction());
  }

  /** Returns whether the entry at {@code sequence} was resolved and deleted. */
  private boolean hasExpired(long sequence) {
    return store.readEntries(sequence, 1).stream().anyMatch(next -> next.sequence() > sequence);
  }

  private static Transaction createRecoveredTransaction(Transaction found, Transaction position) {
    return found.toBuilder()
        .setId(position.getId())
        .setPredecessorNonce(position.getPredecessorNonce())
        .setPendingPredecessorCount(position.getPendingPredecessorCount())
        .setStoreSecret(position.getStoreSecret())
        .setOmission(Omission.DAMAGED)
        .build();
  }
}
