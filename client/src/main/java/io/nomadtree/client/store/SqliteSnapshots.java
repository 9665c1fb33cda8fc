package io.nomadtree.client.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.client.query.QueryCache;
import io.nomadtree.client.query.SnapshotStore.Snapshot;
import io.nomadtree.core.Hashes;
import io.nomadtree.core.NodeId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The snapshots of queries in one replica database. Triggers log the changed nodes within each
 * download's transaction, so no crash leaves a snapshot out of date. The log stops growing once
 * every snapshot is too far behind to be used.
 */
final class SqliteSnapshots {
  private static final int MAX_SNAPSHOT_COUNT = 8;

  /** It is stored outside the log, so it shows if a damaged page has lost the last rows. */
  private static final String LAST_CHANGE =
      "(SELECT coalesce(max(seq), 0) FROM sqlite_sequence WHERE name = 'query_changes')";

  /** {@link #LAST_CHANGE} would advance only at the end of the statement that runs a trigger. */
  private static final String MIN_USABLE_CHANGE =
      "(SELECT coalesce(max(number), 0) FROM query_changes) - " + QueryCache.MAX_CHANGED_ID_COUNT;

  /** A trigger cannot compute a checksum, so each row of the log has its IDs a second time. */
  private static final String JOINED_IDS =
      "CAST(id || parent || coalesce(former_parent, x'') AS BLOB)";

  private final SqliteDatabase database;

  SqliteSnapshots(SqliteDatabase database) {
    this.database = database;
  }

  /** Returns null also for a damaged one. */
  @Nullable Snapshot find(String key) {
    if (!hasSchema()) {
      return null;
    }
    String name = formatName(key);
    byte[] content =
        database.queryFirstIntact(
            "SELECT content, last_change FROM query_snapshots WHERE name = ? AND last_change >= "
                + MIN_USABLE_CHANGE
                + " AND last_change + (SELECT count(*) FROM query_changes WHERE number > last_change) = "
                + LAST_CHANGE,
            row -> Checksums.decodeValue(row.getLong(2), row.getBytes(1)),
            name);
    List<List<NodeId>> changes =
        database.queryIntact(
            "SELECT id, parent, former_parent, copy IS "
                + JOINED_IDS
                + " FROM query_snapshots CROSS JOIN query_changes"
                + " WHERE name = ? AND number > last_change",
            SqliteSnapshots::readIds,
            name);
    if (content == null || changes == null) {
      return null;
    }
    Set<NodeId> changedIds = new HashSet<>();
    changes.forEach(changedIds::addAll);
    return new Snapshot(UnsafeByteOperations.unsafeWrap(content), changedIds);
  }

  /** Returns false if the disk is full, which must not fail a read. */
  boolean tryPut(String key, ByteString content) {
    try {
      database.runTransaction(
          () -> {
            createSchema();
            long lastChange = database.query("SELECT " + LAST_CHANGE, row -> row.getLong(1)).get(0);
            database.update(
                "INSERT OR REPLACE INTO query_snapshots VALUES (?, ?, ?)",
                formatName(key),
                lastChange,
                Checksums.encodeValue(lastChange, content.toByteArray()));
            database.update(
                "DELETE FROM query_snapshots WHERE rowid NOT IN"
                    + " (SELECT rowid FROM query_snapshots ORDER BY 1 DESC LIMIT ?)"
                    + " OR last_change < "
                    + MIN_USABLE_CHANGE,
                MAX_SNAPSHOT_COUNT);
            database.update(
                "DELETE FROM query_changes"
                    + " WHERE number < (SELECT min(last_change) FROM query_snapshots)");
          });
      database.trimLog();
      return true;
    } catch (StoreException e) {
      if (e.getKind() != StoreException.Kind.NO_SPACE) {
        throw e;
      }
      return false;
    }
  }

  /** A snapshot has the former values of the nodes that have changed since. */
  void deleteAll() {
    if (hasSchema()) {
      database.runTransaction(
          () -> {
            database.update("DELETE FROM query_snapshots");
            database.update("DELETE FROM query_changes");
          });
    }
  }

  /** {@code key} has the values of the query's conditions, which an erasure can concern. */
  private static String formatName(String key) {
    // UTF-8 would give all unpaired surrogates the same bytes.
    ByteBuffer characters = ByteBuffer.allocate(Character.BYTES * key.length());
    characters.asCharBuffer().put(key);
    byte[] digest = Hashes.createSha256().digest(characters.array());
    return SqliteIndexes.NAME_PREFIX + Base64.getEncoder().encodeToString(digest);
  }

  private boolean hasSchema() {
    String sql = "SELECT 1 FROM sqlite_schema WHERE name = 'query_snapshots'";
    return !database.query(sql, row -> 1).isEmpty();
  }

  /** A store without snapshots has no triggers, which would slow its downloads. */
  private void createSchema() {
    database.update(
        "CREATE TABLE IF NOT EXISTS query_snapshots"
            + " (name TEXT NOT NULL UNIQUE, last_change INTEGER NOT NULL, content BLOB NOT NULL)");
    database.update(
        "CREATE TABLE IF NOT EXISTS query_changes (number INTEGER PRIMARY KEY AUTOINCREMENT,"
            + " id BLOB NOT NULL, parent BLOB NOT NULL, former_parent BLOB, copy BLOB NOT NULL)");
    // An insert can replace a node that had another parent, and then runs no delete trigger.
    createTrigger("INSERT", "NEW", "(SELECT parent FROM nodes WHERE id = NEW.id)");
    createTrigger("UPDATE", "OLD", "NULL");
    createTrigger("DELETE", "OLD", "NULL");
  }

  private void createTrigger(String event, String row, String formerParent) {
    database.update(
        String.format(
            "CREATE TRIGGER IF NOT EXISTS log_%1$s BEFORE %1$s ON nodes"
                + " WHEN (SELECT max(last_change) FROM query_snapshots) >= %2$s"
                + " BEGIN INSERT INTO query_changes SELECT NULL, id, parent, former_parent, %3$s FROM"
                + " (SELECT %4$s.id AS id, %4$s.parent AS parent, %5$s AS former_parent); END",
            event, MIN_USABLE_CHANGE, JOINED_IDS, row, formerParent));
  }

  private static List<NodeId> readIds(ResultSet row) throws SQLException, IOException {
    if (!row.getBoolean(4)) {
      throw new IOException("a row of the table query_changes is damaged");
    }
    List<NodeId> ids = new ArrayList<>();
    for (int column = 1; column <= 3; column++) {
      byte[] id = row.getBytes(column);
      // The root's parent is empty.
      if (id != null && id.length > 0) {
        ids.add(NodeId.of(ByteString.copyFrom(id)));
      }
    }
    return ids;
  }
}
