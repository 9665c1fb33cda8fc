package io.nomadtree.client.store;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Node;
import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The {@code nodes} table of a {@link SqliteStore}: one row for each node.
 *
 * <p>SQLite has no checksums. A damaged key misleads a search or ends a scan early, and either then
 * stops next to that key. So a read that can have missed a node also checks its two neighbors, and
 * the {@link HiddenNodes}.
 */
final class SqliteReplica implements ReplicaWriter {
  /** An entry without a row gives null, instead of being left out. */
  private static final String SELECT_CHILDREN =
      "SELECT nodes.node FROM nodes AS entries INDEXED BY nodes_by_parent"
          + " LEFT JOIN nodes ON nodes.id = entries.id WHERE entries.parent = ?";

  private static final String SELECT_HAS_ROW =
      "SELECT EXISTS (SELECT 1 FROM nodes WHERE id = entries.id"
          + " AND +parent = entries.parent AND +name = entries.name) FROM ";
  private static final String ID_NEIGHBORS =
      "SELECT *, EXISTS (SELECT 1 FROM nodes INDEXED BY nodes_by_parent"
          + " WHERE parent = entries.parent AND name = entries.name AND id = entries.id) FROM "
          + formatNeighbors("node, id, parent, name", "id", "?1");
  private static final String PARENT_NEIGHBORS =
      SELECT_HAS_ROW + formatNeighbors("id, parent, name", "parent", "?1");
  private static final String NAME_NEIGHBORS =
      SELECT_HAS_ROW + formatNeighbors("id, parent, name", "parent, name", "?1, CAST(?3 AS BLOB)");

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
    byte[] key = id.toByteArray();
    Node node =
        database.queryFirst(
            "SELECT node FROM nodes WHERE id = ?",
            row -> checkNode(parseNode(row), found -> found.getId().equals(id.toBytes())),
            key);
    if (node == null) {
      database.query(ID_NEIGHBORS, row -> checkEntry(hasIntactKeys(row)), key, 0);
      database.getHiddenNodes().checkNoneMatches(hidden -> hidden.getId().equals(id.toBytes()));
    }
    return node;
  }

  @Override
  public @Nullable Node findChild(NodeId parent, String name) {
    byte[] key = parent.toByteArray();
    Node child =
        database.queryFirst(
            SELECT_CHILDREN + " AND entries.name = CAST(? AS BLOB)",
            row ->
                checkNode(
                    parseChild(row, parent),
                    found -> found.getNameBytes().equals(ByteString.copyFromUtf8(name))),
            key,
            name);
    if (child == null) {
      database.query(NAME_NEIGHBORS, row -> checkEntry(row.getBoolean(1)), key, 0, name);
      database
          .getHiddenNodes()
          .checkNoneMatches(
              hidden ->
                  hidden.getParent().equals(parent.toBytes()) && hidden.getName().equals(name));
    }
    return child;
  }

  @Override
  public List<Node> getChildren(NodeId parent) {
    byte[] key = parent.toByteArray();
    // An entry whose ID is damaged can name a sibling.
    Set<ByteString> ids = new HashSet<>();
    List<Node> children =
        database.query(
            SELECT_CHILDREN,
            row -> checkNode(parseChild(row, parent), found -> ids.add(found.getId())),
            key);
    database.query(PARENT_NEIGHBORS, row -> checkEntry(row.getBoolean(1)), key, children.size());
    database
        .getHiddenNodes()
        .checkNoneMatches(hidden -> hidden.getParent().equals(parent.toBytes()));
    return children;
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

  /**
   * Returns the SQL of the table {@code entries}, which has the entry before {@code value} in the
   * order of {@code key}, and the one that follows the {@code ?2} entries from there on.
   */
  private static String formatNeighbors(String columns, String key, String value) {
    return String.format(
        "(SELECT * FROM (SELECT %1$s FROM nodes WHERE (%2$s) < (%3$s) ORDER BY %4$s DESC LIMIT 1)"
            + " UNION ALL SELECT * FROM (SELECT %1$s FROM nodes WHERE (%2$s) >= (%3$s)"
            + " ORDER BY %2$s LIMIT 1 OFFSET ?2)) AS entries",
        columns, key, value, key.replace(",", " DESC,"));
  }

  private static Node parseChild(ResultSet row, NodeId parent) throws SQLException, IOException {
    return checkNode(parseNode(row), node -> node.getParent().equals(parent.toBytes()));
  }

  private static Node checkNode(Node node, Predicate<Node> isExpected) throws IOException {
    checkEntry(isExpected.test(node));
    return node;
  }

  private static boolean checkEntry(boolean isIntact) throws IOException {
    if (!isIntact) {
      throw new IOException("a key of the table nodes is damaged");
    }
    return true;
  }

  private static byte[] encodeNode(Node node) {
    return Checksums.encodeValue(Checksums.NO_KEY, node.toByteArray());
  }

  private static Node parseNode(ResultSet row) throws SQLException, IOException {
    return Node.parseFrom(Checksums.decodeValue(Checksums.NO_KEY, row.getBytes(1)));
  }

  /** A damaged value hides no other node, so the index then confirms the keys. */
  private static boolean hasIntactKeys(ResultSet row) throws SQLException {
    try {
      return hasMatchingKeys(row);
    } catch (IOException e) {
      return row.getBoolean(5);
    }
  }

  private static boolean hasMatchingKeys(ResultSet row) throws SQLException, IOException {
    Node node = parseNode(row);
    return Arrays.equals(row.getBytes(2), node.getId().toByteArray())
        && Arrays.equals(row.getBytes(3), node.getParent().toByteArray())
        && Arrays.equals(row.getBytes(4), node.getNameBytes().toByteArray());
  }
}
