package io.nomadtree.client.store;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Node;
import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@code nodes} table of a {@link SqliteStore}: one row for each node. */
final class SqliteReplica implements ReplicaWriter {
  private final SqliteDatabase database;

  SqliteReplica(SqliteDatabase database) {
    this.database = database;
  }

  void createTable() {
    database.update(
        "CREATE TABLE nodes (id BLOB PRIMARY KEY, parent BLOB NOT NULL, name BLOB NOT NULL,"
            + " node BLOB NOT NULL) WITHOUT ROWID");
    database.update("CREATE INDEX nodes_by_parent ON nodes (parent, name)");
  }

  /** Reads all pages of the table and its index, and returns whether their structure is valid. */
  boolean isIntact() {
    try {
      return database
          .query("PRAGMA quick_check(nodes)", row -> row.getString(1))
          .equals(List.of("ok"));
    } catch (StoreException e) {
      if (e.getKind() != StoreException.Kind.DAMAGED) {
        throw e;
      }
      return false;
    }
  }

  @Override
  public @Nullable Node findNode(NodeId id) {
    return database.queryFirst(
        "SELECT node FROM nodes WHERE id = ?", SqliteReplica::parseNode, id.toByteArray());
  }

  @Override
  public @Nullable Node findChild(NodeId parent, String name) {
    return database.queryFirst(
        "SELECT node FROM nodes WHERE parent = ? AND name = CAST(? AS BLOB)",
        SqliteReplica::parseNode,
        parent.toByteArray(),
        name);
  }

  @Override
  public List<Node> getChildren(NodeId parent) {
    return database.query(
        "SELECT node FROM nodes WHERE parent = ?", SqliteReplica::parseNode, parent.toByteArray());
  }

  @Override
  public void clear() {
    database.update("DELETE FROM nodes");
  }

  @Override
  public void removeSubtree(NodeId id) {
    // Most nodes are leaves, and only their parents need a row in the temporary table.
    database.update(
        "WITH RECURSIVE parents (id) AS (SELECT ? UNION"
            + " SELECT nodes.id FROM nodes JOIN parents ON nodes.parent = parents.id"
            + " WHERE EXISTS (SELECT 1 FROM nodes AS child WHERE child.parent = nodes.id))"
            + " DELETE FROM nodes WHERE parent IN parents",
        id.toByteArray());
    database.update("DELETE FROM nodes WHERE id = ?", id.toByteArray());
  }

  @Override
  public void putNodes(List<Node> nodes) {
    database.insertAll(
        "INSERT OR REPLACE INTO nodes VALUES ",
        "(?, ?, ?, ?)",
        nodes,
        node ->
            new Object[] {
              node.getId().toByteArray(),
              node.getParent().toByteArray(),
              node.getNameBytes().toByteArray(),
              node.toByteArray()
            });
  }

  @Override
  public void replaceFields(List<Node> nodes) {
    database.updateAll(
        "UPDATE nodes SET node = ? WHERE id = ?",
        nodes,
        node -> new Object[] {node.toByteArray(), node.getId().toByteArray()});
  }

  private static Node parseNode(ResultSet row) throws SQLException, IOException {
    return Node.parseFrom(row.getBytes(1));
  }
}
