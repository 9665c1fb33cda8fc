package io.nomadtree.client.store;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Node;
import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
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

  /** Reads all pages and rows, and returns whether they are valid. */
  boolean isIntact() {
    if (!database.isIntact("nodes")) {
      return false;
    }
    List<Boolean> matches =
        database.queryIntact(
            "SELECT node, id, parent, name FROM nodes", SqliteReplica::hasMatchingKeys);
    return matches != null && !matches.contains(false);
  }

  void addMissingChecksums() {
    ChecksumMigration.tryMigrateColumn(database, "nodes", "id", "node");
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
              encodeNode(node)
            });
  }

  @Override
  public void replaceFields(List<Node> nodes) {
    database.updateAll(
        "UPDATE nodes SET node = ? WHERE id = ?",
        nodes,
        node -> new Object[] {encodeNode(node), node.getId().toByteArray()});
  }

  private static byte[] encodeNode(Node node) {
    return Checksums.encodeValue(Checksums.NO_KEY, node.toByteArray());
  }

  private static Node parseNode(ResultSet row) throws SQLException, IOException {
    return Node.parseFrom(Checksums.decodeValue(Checksums.NO_KEY, row.getBytes(1)));
  }

  private static boolean hasMatchingKeys(ResultSet row) throws SQLException, IOException {
    Node node = parseNode(row);
    return Arrays.equals(row.getBytes(2), node.getId().toByteArray())
        && Arrays.equals(row.getBytes(3), node.getParent().toByteArray())
        && Arrays.equals(row.getBytes(4), node.getNameBytes().toByteArray());
  }
}
