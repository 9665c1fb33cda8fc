package io.nomadtree.client.state;

import io.nomadtree.client.store.DeviceState;
import io.nomadtree.client.store.DeviceStore;
import io.nomadtree.client.store.OutboxEntry;
import io.nomadtree.client.store.StoreException;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Operations;
import io.nomadtree.core.Placeholders;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Omission;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Returns the transactions of pages that are readable again to the outbox. Each becomes a
 * placeholder that has its operations: a refusal that a person can retry. It must not commit by
 * itself, because its author can have entered it again, and later transactions were made without
 * it.
 */
final class OutboxRecovery {
  /**
   * The server has resolved the ID of a dismissed placeholder. Multiplying by this odd number gives
   * its transaction another non-zero nonce, which is the same in each copy of the store.
   */
  private static final long NONCE_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final DeviceStore store;
  private final Outbox outbox;

  /** A bad sector can take seconds to fail, so the pages are read once for each open. */
  private boolean hasFinished;

  OutboxRecovery(DeviceStore store, Outbox outbox) {
    this.store = store;
    this.outbox = outbox;
  }

  /**
   * Returns the filled placeholders that {@code resolutions} dismiss while the server has them as
   * empty, and updates {@code filled_sequences}. They lose their operations, which return under
   * another ID, so that a restore cannot reopen a second copy.
   */
  List<OutboxEntry> clearDismissedPlaceholders(
      DeviceState.Builder state,
      List<OutboxEntry> decided,
      Map<TransactionId, Resolution> resolutions) {
    List<OutboxEntry> cleared = new ArrayList<>();
    List<Long> filledSequences = List.copyOf(state.getFilledSequencesList());
    state.clearFilledSequences();
    for (OutboxEntry entry : outbox.getUnresolved()) {
      TransactionId id = entry.transaction().getId();
      if (!filledSequences.contains(entry.sequence())
          || decided.stream().anyMatch(resent -> resent.sequence() == entry.sequence())
          || outbox.getPending().stream()
              .anyMatch(own -> Outbox.getResolvedIds(own.transaction()).contains(id))) {
        continue;
      }
      Resolution resolution = resolutions.get(id);
      if (resolution == null) {
        state.addFilledSequences(entry.sequence());
      } else if (resolution.getDismissed()) {
        Transaction empty = entry.transaction().toBuilder().clearOperations().build();
        cleared.add(new OutboxEntry(entry.sequence(), empty, entry.verdict()));
      }
    }
    return cleared;
  }

  /**
   * Adds the empty placeholders in {@code failed} that {@code resolutions} dismiss, and whose work
   * was unsent.
   */
  static void recordLostNonces(
      DeviceState.Builder state,
      Collection<OutboxEntry> failed,
      Map<TransactionId, Resolution> resolutions) {
    for (OutboxEntry entry : failed) {
      TransactionId id = entry.transaction().getId();
      if (isEmptyPlaceholder(entry)
          && resolutions.getOrDefault(id, Resolution.getDefaultInstance()).getDismissed()
          && Outbox.getVerdict(entry).getError().getCode() == ErrorCode.MALFORMED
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
    Map<NodeId, NodeId> newNodeIds = new HashMap<>();
    for (OutboxEntry original : store.readReplacedEntries()) {
      // The loss of a retry or dismissal has left its refusal unresolved.
      if (isEmptyPlaceholder(original)
          || !Outbox.getResolvedIds(original.transaction()).isEmpty()) {
        continue;
      }
      long formerNonce = original.transaction().getId().getNonce();
      long lostNonce = state.getLostNoncesOrDefault(original.sequence(), 0);
      long derivedNonce = formerNonce * NONCE_MULTIPLIER;
      // It has returned, but a restore can reopen the placeholder that has its former ID.
      if (lostNonce == derivedNonce) {
        continue;
      }
      long nonce = formerNonce == lostNonce ? derivedNonce : formerNonce;
      // A store that had lost its identity has a new home key. Node IDs depend only on the nonce.
      TransactionId id = TransactionIds.create(state.getHomeKey(), nonce);
      OutboxEntry current = store.findEntry(nonce);
      if (current != null) {
        if (isEmptyPlaceholder(current) && outbox.getUnresolved().contains(current)) {
          Transaction found = remapNodeIds(original.transaction(), id, newNodeIds);
          Transaction recovered = createRecoveredTransaction(found, current.transaction());
          outbox.replaceRefusal(new OutboxEntry(current.sequence(), recovered, current.verdict()));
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
        Transaction found = remapNodeIds(original.transaction(), id, newNodeIds);
        appended.put(nonce, createRecoveredTransaction(found, position));
        lastNonce = nonce;
        newLostNonces.put(original.sequence(), nonce == derivedNonce ? nonce : 0);
      }
    }
    if (!appended.isEmpty()) {
      DeviceState newState = store.readState().toBuilder().putAllLostNonces(newLostNonces).build();
      outbox.append(newState, new ArrayList<>(appended.values()));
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

  /**
   * Applies {@code newNodeIds} to {@code transaction}, and adds the nodes whose IDs {@code newId}
   * changes.
   */
  private static Transaction remapNodeIds(
      Transaction transaction, TransactionId newId, Map<NodeId, NodeId> newNodeIds) {
    Transaction.Builder result = transaction.toBuilder();
    for (int index = 0; index < transaction.getOperationsCount(); index++) {
      Operation operation = transaction.getOperations(index);
      Operation mapped =
          Operations.mapNodes(operation, node -> newNodeIds.getOrDefault(node, node));
      NodeId formerNode = Operations.findCreatedNode(transaction.getId(), index, operation);
      NodeId newNode = Operations.findCreatedNode(newId, index, mapped);
      if (formerNode != null && newNode != null && !formerNode.equals(newNode)) {
        newNodeIds.put(formerNode, newNode);
      }
      result.setOperations(index, mapped);
    }
    return result.build();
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
