package io.nomadtree.client.store;

import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.Metadata;
import io.nomadtree.protocol.Omission;
import io.nomadtree.protocol.Transaction;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The write that makes a damaged outbox a complete chain again. Each lost entry becomes a
 * placeholder, under the nonce that its successor names, and all entries from the first damaged one
 * on are pending. The server repeats the verdicts that it has, and makes the other placeholders
 * invalid, which reports the loss to the device and the office.
 *
 * @param entries they replace all entries from the first of them on
 */
record OutboxRepair(DeviceState state, List<OutboxEntry> entries) {
  private static final String LABEL = "damaged";

  /**
   * Returns null if the outbox is complete.
   *
   * @param hasUnknownLoss whether entries after {@code end} can have been lost
   */
  static @Nullable OutboxRepair find(DeviceStore store, OutboxEnd end, boolean hasUnknownLoss) {
    DeviceState state = store.readState();
    NavigableMap<Long, OutboxEntry> intact = new TreeMap<>();
    store
        .readEntries(state.getCoveredSequence(), Integer.MAX_VALUE)
        .forEach(entry -> intact.put(entry.sequence(), entry));
    long firstSequence = findFirstDamaged(intact, state.getCoveredSequence(), end.getSequence());
    List<Long> unresolved = new ArrayList<>(state.getUnresolvedSequencesList());
    unresolved.removeIf(sequence -> sequence >= firstSequence);
    boolean hasLostRefusal = unresolved.removeIf(sequence -> !hasVerdict(store, sequence));
    // A loss that has no position in the chain gets a placeholder at its end.
    long lastSequence = end.getSequence() + (hasUnknownLoss || hasLostRefusal ? 1 : 0);
    if (firstSequence > lastSequence) {
      return null;
    }
    DeviceState repaired =
        state.toBuilder()
            .setHomeKey(state.getHomeKey() != 0 ? state.getHomeKey() : drawKey())
            .setCoveredSequence(Math.min(state.getCoveredSequence(), firstSequence - 1))
            .clearUnresolvedSequences()
            .addAllUnresolvedSequences(unresolved)
            .build();
    Transaction.Builder placeholder = createPlaceholder(state, intact, firstSequence);
    OutboxEntry predecessor = intact.get(firstSequence - 1);
    List<OutboxEntry> entries = new ArrayList<>();
    for (long sequence = firstSequence; sequence <= lastSequence; sequence++) {
      OutboxEntry entry = intact.get(sequence);
      Transaction transaction =
          entry != null
              ? entry.transaction()
              : placeholder
                  .setId(
                      TransactionIds.create(repaired.getHomeKey(), getNonce(sequence, intact, end)))
                  .setPredecessorNonce(
                      predecessor == null ? 0 : predecessor.transaction().getId().getNonce())
                  .build();
      predecessor = new OutboxEntry(sequence, transaction, null);
      entries.add(predecessor);
    }
    return new OutboxRepair(repaired, entries);
  }

  /** The last entry is required even if it is covered, because its successor will name it. */
  private static long findFirstDamaged(
      NavigableMap<Long, OutboxEntry> intact, long coveredSequence, long lastSequence) {
    long lastDecidedSequence = coveredSequence;
    for (OutboxEntry entry : intact.values()) {
      lastDecidedSequence = entry.verdict() != null ? entry.sequence() : lastDecidedSequence;
    }
    long sequence = Math.max(1, Math.min(coveredSequence + 1, lastSequence));
    for (; sequence <= lastSequence; sequence++) {
      OutboxEntry entry = intact.get(sequence);
      if (entry == null || (entry.verdict() == null && sequence <= lastDecidedSequence)) {
        break;
      }
    }
    return sequence;
  }

  private static boolean hasVerdict(DeviceStore store, long sequence) {
    return store.readEntries(sequence, 1).stream()
        .anyMatch(entry -> entry.sequence() == sequence && entry.verdict() != null);
  }

  /**
   * The lost entry can have hidden a download from its successors, so its base is as low as the
   * store's pin is known to allow: that of the nearest pending entry, preferably an earlier one.
   */
  private static Transaction.Builder createPlaceholder(
      DeviceState state, NavigableMap<Long, OutboxEntry> intact, long firstSequence) {
    Transaction.Builder placeholder =
        Transaction.newBuilder()
            .setOmission(Omission.DAMAGED)
            .setMetadata(Metadata.newBuilder().setLabel(LABEL))
            .setStoreSecret(
                intact.isEmpty()
                    ? drawKey()
                    : intact.lastEntry().getValue().transaction().getStoreSecret());
    for (OutboxEntry entry : intact.tailMap(firstSequence - 1, true).values()) {
      if (entry.verdict() == null) {
        return placeholder
            .setBase(entry.transaction().getBase())
            .setEpoch(entry.transaction().getEpoch());
      }
    }
    return placeholder.setBase(state.getWatermark()).setEpoch(state.getEpoch());
  }

  private static long getNonce(
      long sequence, NavigableMap<Long, OutboxEntry> intact, OutboxEnd end) {
    OutboxEntry successor = intact.get(sequence + 1);
    if (successor != null) {
      return successor.transaction().getPredecessorNonce();
    }
    return sequence == end.getSequence() ? end.getNonce() : drawKey();
  }

  private static long drawKey() {
    return new SecureRandom().nextLong() | 1;
  }
}
