package io.nomadtree.client.store;

import com.google.protobuf.ByteString;
import io.nomadtree.client.query.ChildIndex;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Node;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The indexes of one replica database. The first query that needs an index builds it. Its stored
 * form is a snapshot, and the IDs of the children that have changed since. Triggers add those IDs
 * within each download's transaction, so no crash leaves an index out of date. Not thread-safe.
 */
final class SqliteIndexes {
  /** Fewer children are sorted for each query. */
  private static final int MIN_INDEXED_CHILD_COUNT = 256;

  private static final int MAX_INDEX_COUNT = 16;

  /**
   * Above it, even an unchanged snapshot is written again. Loading an index reads each changed
   * child.
   */
  private static final int MAX_CHANGE_COUNT = 500;

  /** Change it with the rules of {@code SortKeys}, so that older snapshots are built again. */
  static final String NAME_PREFIX = "folding-2 ";

  private record Definition(NodeId parent, List<String> fields) {
    String formatName() {
      StringBuilder name = new StringBuilder(NAME_PREFIX).append(parent);
      fields.forEach(field -> name.append(' ').append(field.length()).append(':').append(field));
      return name.toString();
    }
  }

  /** {@code index} includes the rows of {@code index_changes} up to {@code lastChangeRow}. */
  private record Loaded(ChildIndex index, long lastChangeRow, boolean isStored) {}

  private record Change(long row, NodeId id) {}

  /** The least recently used comes first. */
  private final Map<Definition, Loaded> loadedIndexes = new LinkedHashMap<>(16, 0.75f, true);

  ChildIndex getIndex(SqliteDatabase database, NodeId parent, List<String> fields) {
    Definition definition = new Definition(parent, fields);
    Loaded loaded = loadedIndexes.get(definition);
    if (loaded == null) {
      loaded = loadIndex(database, definition);
      if (loaded.index.getEntryCount() >= MIN_INDEXED_CHILD_COUNT) {
        loadedIndexes.put(definition, loaded);
      }
      if (loadedIndexes.size() > MAX_INDEX_COUNT) {
        loadedIndexes.remove(loadedIndexes.keySet().iterator().next());
      }
    }
    return loaded.index;
  }

  /** Brings the loaded indexes up to date after a download, so that no query has to. */
  void refresh(SqliteDatabase database) {
    Map<Definition, Loaded> former = new LinkedHashMap<>(loadedIndexes);
    clear();
    former.forEach(
        (definition, loaded) ->
            loadedIndexes.put(
                definition,
                loaded.isStored && isStored(database, definition)
                    ? applyChanges(database, definition, loaded)
                    : buildIndex(database, definition)));
  }

  void clear() {
    loadedIndexes.clear();
  }

  /** A snapshot has the former values of the children that have changed since. */
  void deleteAll(SqliteDatabase database) {
    clear();
    if (hasSchema(database)) {
      database.runTransaction(
          () -> {
            database.update("DELETE FROM child_indexes");
            database.update("DELETE FROM index_changes");
          });
    }
  }

  private static boolean hasSchema(SqliteDatabase database) {
    return !database
        .query("SELECT 1 FROM sqlite_schema WHERE name = 'child_indexes'", row -> 1)
        .isEmpty();
  }

  private static Loaded loadIndex(SqliteDatabase database, Definition definition) {
    // A row that the log has lost would leave the index out of date.
    if (!isStored(database, definition) || !database.isIntact("index_changes")) {
      return buildIndex(database, definition);
    }
    String sql = "SELECT entries FROM child_indexes WHERE name = ?";
    byte[] entries =
        database.queryFirstIntact(
            sql,
            row -> Checksums.decodeValue(Checksums.NO_KEY, row.getBytes(1)),
            definition.formatName());
    return entries == null
        ? buildIndex(database, definition)
        : applyChanges(database, definition, new Loaded(ChildIndex.parse(entries), 0, true));
  }

  private static boolean isStored(SqliteDatabase database, Definition definition) {
    String sql = "SELECT 1 FROM child_indexes WHERE name = ?";
    return hasSchema(database) && !database.query(sql, row -> 1, definition.formatName()).isEmpty();
  }

  private static Loaded buildIndex(SqliteDatabase database, Definition definition) {
    List<Node> children = new SqliteReplica(database).getChildren(definition.parent);
    ChildIndex index = ChildIndex.build(children, definition.fields);
    boolean isLarge = children.size() >= MIN_INDEXED_CHILD_COUNT;
    return new Loaded(index, 0, isLarge && tryWriteSnapshot(database, definition, index));
  }

  private static Loaded applyChanges(
      SqliteDatabase database, Definition definition, Loaded loaded) {
    List<Change> changes =
        database.query(
            "SELECT rowid, id FROM index_changes WHERE name = ? ORDER BY 1",
            row -> new Change(row.getLong(1), NodeId.of(ByteString.copyFrom(row.getBytes(2)))),
            definition.formatName());
    SqliteReplica replica = new SqliteReplica(database);
    List<NodeId> changedIds = new ArrayList<>();
    List<Node> children = new ArrayList<>();
    for (Change change : changes) {
      if (change.row > loaded.lastChangeRow) {
        changedIds.add(change.id);
        Node node = replica.findNode(change.id);
        if (node != null && node.getParent().equals(definition.parent.toBytes())) {
          children.add(node);
        }
      }
    }
    if (changedIds.isEmpty()) {
      return loaded;
    }
    ChildIndex index = loaded.index.replace(changedIds, children, definition.fields);
    // Otherwise each start-up would have to pack the changed index again.
    boolean isSnapshotDue = !index.equals(loaded.index) || changes.size() > MAX_CHANGE_COUNT;
    return isSnapshotDue && tryWriteSnapshot(database, definition, index)
        ? new Loaded(index, 0, true)
        : new Loaded(index, changes.get(changes.size() - 1).row, true);
  }

  /** Returns false if the disk is full, which must not fail a read. */
  private static boolean tryWriteSnapshot(
      SqliteDatabase database, Definition definition, ChildIndex index) {
    String name = definition.formatName();
    try {
      database.runTransaction(
          () -> {
            createSchema(database);
            database.update(
                "INSERT OR REPLACE INTO child_indexes VALUES (?, ?, ?)",
                name,
                definition.parent.toByteArray(),
                Checksums.encodeValue(Checksums.NO_KEY, index.serialize()));
            database.update(
                "DELETE FROM child_indexes WHERE rowid NOT IN"
                    + " (SELECT rowid FROM child_indexes ORDER BY 1 DESC LIMIT ?) OR name NOT LIKE ?",
                MAX_INDEX_COUNT,
                NAME_PREFIX + "%");
            database.update(
                "DELETE FROM index_changes"
                    + " WHERE name = ? OR name NOT IN (SELECT name FROM child_indexes)",
                name);
          });
      return true;
    } catch (StoreException e) {
      if (e.getKind() != StoreException.Kind.NO_SPACE) {
        throw e;
      }
      return false;
    }
  }

  /** A store without indexes has no triggers, which would slow its downloads. */
  private static void createSchema(SqliteDatabase database) {
    database.update(
        "CREATE TABLE IF NOT EXISTS child_indexes"
            + " (name TEXT NOT NULL UNIQUE, parent BLOB NOT NULL, entries BLOB NOT NULL)");
    // A repeated change replaces its row with one whose rowid is higher.
    database.update(
        "CREATE TABLE IF NOT EXISTS index_changes"
            + " (name TEXT NOT NULL, id BLOB NOT NULL, UNIQUE (name, id))");
    // An insert can replace a node that had another parent, and then runs no delete trigger.
    createTrigger(database, "INSERT", "NEW", ", (SELECT parent FROM nodes WHERE id = NEW.id)");
    createTrigger(database, "UPDATE", "OLD", "");
    createTrigger(database, "DELETE", "OLD", "");
  }

  private static void createTrigger(
      SqliteDatabase database, String event, String row, String otherParents) {
    database.update(
        String.format(
            "CREATE TRIGGER IF NOT EXISTS record_%1$s BEFORE %1$s ON nodes BEGIN"
                + " INSERT OR REPLACE INTO index_changes SELECT name, %2$s.id FROM child_indexes"
                + " WHERE parent IN (%2$s.parent%3$s); END",
            event, row, otherParents));
  }
}
