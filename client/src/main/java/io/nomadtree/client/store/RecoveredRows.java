package io.nomadtree.client.store;

import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The rows in the pages of a main database that has lost its schema. The columns and the content of
 * a row identify its table. Free pages can hold deleted rows, and former versions of a row.
 */
final class RecoveredRows {
  private final NavigableMap<Long, Transaction> transactions = new TreeMap<>();
  private final Map<Long, Verdict> verdicts = new HashMap<>();
  private final NavigableMap<Long, StateRow> stateRows = new TreeMap<>();
  private @Nullable DeviceState identity;
  private long replicaNumber = ReplicaFiles.NO_FILE;

  RecoveredRows(SqlitePages pages) {
    pages.forEachRow(this::addTransaction);
    pages.forEachRow(this::addMetadata);
  }

  /**
   * Returns each version of each entry in {@code pages}, in sequence order and without verdicts.
   */
  static List<OutboxEntry> listAllEntries(SqlitePages pages) {
    List<OutboxEntry> entries = new ArrayList<>();
    pages.forEachRow(
        (sequence, columns) -> {
          Transaction transaction = SqliteOutbox.parseScannedRow(sequence, columns);
          if (transaction != null) {
            entries.add(new OutboxEntry(sequence, transaction, null));
          }
        });
    entries.sort(Comparator.comparingLong(OutboxEntry::sequence));
    return entries;
  }

  /** Returns the position of the last intact entry in {@code pages}. */
  static OutboxEnd scanEnd(SqlitePages pages) {
    List<OutboxEntry> entries = listAllEntries(pages);
    if (entries.isEmpty()) {
      return OutboxEnd.getDefaultInstance();
    }
    OutboxEntry last = entries.get(entries.size() - 1);
    return SqliteOutbox.createEnd(last.sequence(), last.transaction().getId().getNonce());
  }

  boolean isEmpty() {
    return transactions.isEmpty() && stateRows.isEmpty();
  }

  /** Returns null if the state is lost, or a former version that does not cover all entries. */
  @Nullable StateRow findStateRow() {
    StateRow row = stateRows.isEmpty() ? null : stateRows.lastEntry().getValue();
    long lastSequence = row == null ? 0 : row.outboxEnd().getSequence();
    // Formats 1 and 2 did not record the end.
    return lastSequence != 0 && transactions.higherKey(lastSequence) != null ? null : row;
  }

  @Nullable DeviceState findIdentity() {
    return identity;
  }

  long getReplicaNumber() {
    return replicaNumber;
  }

  List<OutboxEntry> listEntries() {
    StateRow row = findStateRow();
    long coveredSequence = row == null ? 0 : row.state().getCoveredSequence();
    List<OutboxEntry> entries = new ArrayList<>();
    transactions.forEach(
        (sequence, transaction) -> {
          // A covered entry without a verdict has been deleted.
          if (sequence >= coveredSequence || verdicts.containsKey(sequence)) {
            entries.add(new OutboxEntry(sequence, transaction, verdicts.get(sequence)));
          }
        });
    return entries;
  }

  private void addTransaction(long sequence, List<@Nullable Object> columns) throws IOException {
    Transaction transaction = SqliteOutbox.parseScannedRow(sequence, columns);
    if (transaction != null
        && ((columns.get(3) instanceof byte[] payload && Checksums.hasChecksum(payload))
            || !transactions.containsKey(sequence))) {
      transactions.put(sequence, transaction);
      if (columns.get(2) instanceof byte[] verdict) {
        tryAddVerdict(sequence, verdict);
      }
    }
  }

  private void addMetadata(long rowId, List<@Nullable Object> columns) throws IOException {
    if (columns.size() == 2 && columns.get(1) instanceof byte[] value) {
      if (!tryAddVerdict(rowId, value)) {
        addStateRow(StateRow.parseValue(rowId, value));
      }
    } else if (columns.size() == 1 && rowId == 1) {
      if (columns.get(0) instanceof Long number) {
        replicaNumber = Math.max(replicaNumber, number);
      } else if (columns.get(0) instanceof byte[] value && Checksums.hasChecksum(value)) {
        identity = MainSchema.parseIdentity(value);
      }
    }
  }

  /** A verdict of a lost entry, or a chunk of format 1, can parse as a state. */
  private void addStateRow(StateRow row) {
    DeviceState state = row.state();
    if (transactions.isEmpty()
        ? state.getHomeKey() != 0 || !state.getSubject().isEmpty()
        : state.getHomeKey() == transactions.lastEntry().getValue().getId().getHomeKey()) {
      stateRows.put(row.revision(), row);
    }
  }

  /** Returns whether {@code value} is a verdict of the transaction at {@code sequence}. */
  private boolean tryAddVerdict(long sequence, byte[] value) {
    Transaction transaction = transactions.get(sequence);
    Verdict verdict = SqliteOutbox.parseVerdict(sequence, value);
    if (transaction == null
        || verdict == null
        || !Objects.equals(verdict.getTransaction(), transaction.getId())) {
      return false;
    }
    verdicts.merge(
        sequence, verdict, (left, right) -> left.getEpoch() > right.getEpoch() ? left : right);
    return true;
  }
}
