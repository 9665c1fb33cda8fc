package io.nomadtree.client.state;

import io.nomadtree.client.store.DeviceStore;
import io.nomadtree.client.store.OutboxEntry;
import io.nomadtree.client.store.StoreException;
import io.nomadtree.core.Placeholders;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.Omission;
import io.nomadtree.protocol.Transaction;
import java.util.ArrayList;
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

  /**
   * Returns whether a loss is unresolved, and all entries are covered. The server can know a
   * recovered transaction at its former position in the chain, and its successors then skip the
   * entries between.
   */
  boolean isDue() {
    return !hasFinished
        && outbox.getPending().isEmpty()
        && outbox.getUncovered().isEmpty()
        && outbox.getUnresolved().stream().anyMatch(OutboxRecovery::isEmptyPlaceholder);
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
    for (OutboxEntry found : store.readReplacedEntries()) {
      // The loss of a retry or dismissal has left its refusal unresolved.
      if (isEmptyPlaceholder(found) || !Outbox.getResolvedIds(found.transaction()).isEmpty()) {
        continue;
      }
      long nonce = found.transaction().getId().getNonce();
      OutboxEntry current = store.findEntry(nonce);
      if (current != null) {
        if (isEmptyPlaceholder(current) && outbox.getUnresolved().contains(current)) {
          Transaction recovered = createRecoveredTransaction(found, current.transaction());
          outbox.replaceRefusal(new OutboxEntry(current.sequence(), recovered, current.verdict()));
        }
      } else if (!appended.containsKey(nonce) && !hasExpired(found.sequence())) {
        // A store that had lost its identity has a new home key. Node IDs depend only on the nonce.
        Transaction position =
            Transaction.newBuilder()
                .setId(TransactionIds.create(store.readState().getHomeKey(), nonce))
                .setPredecessorNonce(lastNonce)
                .setPendingPredecessorCount(appended.size())
                .setStoreSecret(outbox.getStoreSecret())
                .build();
        appended.put(nonce, createRecoveredTransaction(found, position));
        lastNonce = nonce;
      }
    }
    if (!appended.isEmpty()) {
      outbox.append(store.readState(), new ArrayList<>(appended.values()));
    }
  }

  private static boolean isEmptyPlaceholder(OutboxEntry entry) {
    return Placeholders.isPlaceholder(entry.transaction())
        && entry.transaction().getOperationsCount() == 0;
  }

  /** Returns whether the entry at {@code sequence} was resolved and deleted. */
  private boolean hasExpired(long sequence) {
    return store.readEntries(sequence, 1).stream().anyMatch(next -> next.sequence() > sequence);
  }

  private static Transaction createRecoveredTransaction(OutboxEntry found, Transaction position) {
    return found.transaction().toBuilder()
        .setId(position.getId())
        .setPredecessorNonce(position.getPredecessorNonce())
        .setPendingPredecessorCount(position.getPendingPredecessorCount())
        .setStoreSecret(position.getStoreSecret())
        .setOmission(Omission.DAMAGED)
        .build();
  }
}
