package io.nomadtree.client.store;

import io.nomadtree.core.Placeholders;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The outbox tables of a {@link SqliteStore}. Verdicts have their own table, so that storing one on
 * a full disk rewrites no transaction. Formats 1 and 2 stored them in a column. A read omits a
 * damaged entry, and a damaged verdict. The caller of a write has begun a transaction.
 */
final class SqliteOutbox {
  static final SqliteTable ENTRIES =
      new SqliteTable(
          "outbox",
          "sequence INTEGER PRIMARY KEY, nonce INTEGER NOT NULL UNIQUE, verdict BLOB,"
              + " payload BLOB NOT NULL");
  static final SqliteTable VERDICTS =
      new SqliteTable("verdicts", "sequence INTEGER PRIMARY KEY, verdict BLOB NOT NULL");
  private static final String SELECT_ENTRIES =
      "SELECT sequence, payload, coalesce(verdicts.verdict, outbox.verdict)"
          + " FROM outbox LEFT JOIN verdicts USING (sequence) WHERE ";

  private final SqliteDatabase database;

  SqliteOutbox(SqliteDatabase database) {
    this.database = database;
  }

  /** Returns whether a page of entries was damaged. */
  boolean rebuildDamagedTables(SqlitePages pages, long coveredSequence, long lastSequence) {
    VERDICTS.rebuildIfDamaged(database, lastSequence);
    return ENTRIES.rebuildIfDamaged(
        database, lastSequence, () -> recoverRows(pages, coveredSequence, lastSequence));
  }

  /** Finds the intact entries by their checksums, also below a damaged page of the table. */
  private List<@Nullable Object[]> recoverRows(
      SqlitePages pages, long coveredSequence, long lastSequence) {
    // A covered entry without a verdict has been deleted.
    Set<Long> decidedSequences =
        new HashSet<>(database.query("SELECT sequence FROM verdicts", row -> row.getLong(1)));
    List<@Nullable Object[]> rows = new ArrayList<>();
    pages.forEachRow(
        (sequence, columns) -> {
          Transaction transaction = parseScannedRow(sequence, columns);
          if (transaction != null
              && columns.get(3) instanceof byte[] payload
              && Checksums.hasChecksum(payload)
              && sequence <= lastSequence
              && (sequence >= coveredSequence || decidedSequences.contains(sequence))) {
            rows.add(
                new @Nullable Object[] {sequence, transaction.getId().getNonce(), null, payload});
          }
        });
    return rows;
  }

  /** Returns null if {@code columns}, from {@link SqlitePages}, are not those of an entry. */
  static @Nullable Transaction parseScannedRow(long sequence, List<@Nullable Object> columns)
      throws IOException {
    if (columns.size() != 4 || !(columns.get(3) instanceof byte[] payload)) {
      return null;
    }
    Transaction transaction = Transaction.parseFrom(Checksums.decodeValue(sequence, payload));
    return Checksums.hasChecksum(payload)
            || (columns.get(1) instanceof Long nonce && nonce == transaction.getId().getNonce())
        ? transaction
        : null;
  }

  void addMissingChecksums() {
    ChecksumMigration.tryMigrateColumn(database, ENTRIES.name(), "sequence", "payload");
    ChecksumMigration.tryMigrateColumn(database, ENTRIES.name(), "sequence", "verdict");
  }

  /**
   * Returns the position of the last row, even if its content is damaged. Returns null if a page on
   * its path is.
   */
  @Nullable OutboxEnd readEnd() {
    List<OutboxEnd> ends =
        database.queryIntact(
            "SELECT sequence, nonce FROM outbox ORDER BY 1 DESC LIMIT 1",
            row -> createEnd(row.getLong(1), row.getLong(2)));
    if (ends == null) {
      return null;
    }
    return ends.isEmpty() ? OutboxEnd.getDefaultInstance() : ends.get(0);
  }

  static OutboxEnd createEnd(long sequence, long nonce) {
    return OutboxEnd.newBuilder().setSequence(sequence).setNonce(nonce).build();
  }

  List<OutboxEntry> readEntries(long firstSequence, long lastSequence, int maxCount) {
    List<OutboxEntry> entries =
        database.queryIntact(
            SELECT_ENTRIES + "sequence >= ? ORDER BY 1 LIMIT ?",
            SqliteOutbox::parseEntry,
            firstSequence,
            maxCount);
    if (entries != null) {
      return entries;
    }
    entries = new ArrayList<>();
    for (long sequence = firstSequence;
        sequence <= lastSequence && entries.size() < maxCount;
        sequence++) {
      OutboxEntry entry =
          database.queryFirstIntact(
              SELECT_ENTRIES + "sequence = ?", SqliteOutbox::parseEntry, sequence);
      if (entry != null) {
        entries.add(entry);
      }
    }
    return entries;
  }

  @Nullable OutboxEntry findEntry(long nonce) {
    return database.queryFirstIntact(SELECT_ENTRIES + "nonce = ?", SqliteOutbox::parseEntry, nonce);
  }

  /**
   * Adds {@code entries}. Of one that exists, it replaces only the verdict, unless it is a
   * placeholder or redacted.
   */
  void writeEntries(List<OutboxEntry> entries) {
    database.updateAll(
        "INSERT INTO outbox VALUES (?, ?, NULL, ?) "
            + "ON CONFLICT (sequence) DO UPDATE SET payload = excluded.payload, verdict = NULL WHERE ?",
        entries,
        entry ->
            new Object[] {
              entry.sequence(),
              entry.transaction().getId().getNonce(),
              Checksums.encodeValue(entry.sequence(), entry.transaction().toByteArray()),
              Placeholders.lacksContent(entry.transaction())
            });
    for (OutboxEntry entry : entries) {
      Verdict verdict = entry.verdict();
      if (verdict != null) {
        database.update(
            "INSERT OR REPLACE INTO verdicts VALUES (?, ?)",
            entry.sequence(),
            Checksums.encodeValue(entry.sequence(), verdict.toByteArray()));
      }
    }
  }

  void deleteEntries(long firstSequence, long lastSequence) {
    for (SqliteTable table : List.of(ENTRIES, VERDICTS)) {
      database.update(
          "DELETE FROM " + table.name() + " WHERE sequence BETWEEN ? AND ?",
          firstSequence,
          lastSequence);
    }
  }

  /** Replaces all entries from the first of {@code entries} on. */
  void replaceTail(List<OutboxEntry> entries) {
    deleteEntries(entries.get(0).sequence(), Long.MAX_VALUE);
    // A row with a damaged sequence number still holds its unique nonce.
    database.updateAll(
        "DELETE FROM outbox WHERE nonce = ?",
        entries,
        entry -> new Object[] {entry.transaction().getId().getNonce()});
    writeEntries(entries);
  }

  private static OutboxEntry parseEntry(ResultSet row) throws SQLException, IOException {
    long sequence = row.getLong(1);
    return new OutboxEntry(
        sequence,
        Transaction.parseFrom(Checksums.decodeValue(sequence, row.getBytes(2))),
        parseVerdict(sequence, row.getBytes(3)));
  }

  /** Returns null if it is missing or damaged. */
  static @Nullable Verdict parseVerdict(long sequence, byte @Nullable [] value) {
    try {
      return value == null ? null : Verdict.parseFrom(Checksums.decodeValue(sequence, value));
    } catch (IOException e) {
      // The server repeats a verdict.
      return null;
    }
  }
}
