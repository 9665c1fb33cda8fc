package io.nomadtree.importer;

import com.google.protobuf.ByteString;
import io.nomadtree.client.ServerClient;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NodeParts;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReadResponse;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Compares the current tree with the nodes that a run relies on without writing them. They are kept
 * in the temporary file of the {@link PlanStore}. Only {@link #expectEffects} is thread-safe.
 */
final class TreeVerifier {
  private static final int MIN_LISTED_CHILD_COUNT = 2;

  /** Bounds the listing of a parent whose children come mostly from other inputs. */
  private static final int MAX_LISTED_NODES_PER_CHILD = 32;

  private static final int PAGE_NODE_COUNT = 2000;

  /** Orders with a few lines each are read together, and not one at a time. */
  private static final String GRANDPARENTS_SQL =
      "SELECT p.parent, count(*) FROM expected c JOIN expected p ON p.id = c.parent WHERE p.parent != ''";

  private static final String PARENTS_SQL =
      "SELECT parent, count(*) FROM expected WHERE parent != '' AND is_equal IS NULL";

  private final ServerClient server;
  private final PlanStore store;

  /** Describes the first node that has ended, and the first that was edited. Null means none. */
  record Differences(@Nullable String endedNode, @Nullable String editedNode) {
    static final Differences NONE = new Differences(null, null);

    Differences add(Differences other) {
      return new Differences(
          endedNode != null ? endedNode : other.endedNode,
          editedNode != null ? editedNode : other.editedNode);
    }
  }

  private record Expectation(long rowId, Node node, String location) {
    String describeNode() {
      return "node %s %s (%s)"
          .formatted(NodeId.of(node.getId()), BadRowException.quote(node.getName()), location);
    }
  }

  TreeVerifier(ServerClient server, PlanStore store) {
    this.server = server;
    this.store = store;
    // is_equal is null until the node has been read.
    store.update("CREATE TEMP TABLE expected (id, parent, node, location, is_equal)");
    store.update("CREATE INDEX expected_by_id ON expected (id)");
  }

  /** Expects the fields of {@code node}, and its position if it has a parent. */
  void expectNode(Node node, String location) {
    store.update(
        "INSERT INTO expected VALUES (?, ?, ?, ?, NULL)",
        node.getId().toByteArray(),
        node.getParent().isEmpty() ? "" : node.getParent().toByteArray(),
        node.toByteArray(),
        location);
  }

  /** Expects what {@code batch} wrote when it got {@code verdict}. */
  void expectEffects(PlanStore.StoredBatch batch, Verdict verdict) {
    Transaction transaction = batch.transaction();
    for (int index = 0; index < transaction.getOperationsCount(); index++) {
      Operation operation = transaction.getOperations(index);
      Node.Builder node = Node.newBuilder();
      if (operation.hasInsert()) {
        Insert insert = operation.getInsert();
        node.setId(NodeId.ofInserted(transaction.getId(), index, insert).toBytes())
            .setParent(insert.getParent())
            .setName(insert.getName())
            .addAllFields(insert.getFieldsList());
      } else if (operation.hasSet()) {
        SetField set = operation.getSet();
        node.setId(set.getNode())
            .addFields(NodeContent.createField(set.getField(), set.getValue()));
      } else if (operation.hasEnsure() && verdict.getRedirectsCount() == 0) {
        String name = operation.getEnsure().getName();
        NodeId parent = NodeId.of(operation.getEnsure().getParent());
        node.setId(NodeId.ofEnsured(parent, name).toBytes()).setName(name);
      } else {
        continue;
      }
      synchronized (store) {
        expectNode(node.build(), "in the rows from " + batch.location() + " on");
      }
    }
  }

  /** Reads the expected nodes, up to the first that has ended. */
  Differences findDifferences() {
    store.update("UPDATE expected SET is_equal = NULL");
    compareListings(GRANDPARENTS_SQL, 2);
    compareListings(PARENTS_SQL, 1);
    for (Expectation unread = findExpectation("is_equal IS NULL", 0);
        unread != null;
        unread = findExpectation("is_equal IS NULL", unread.rowId())) {
      if (compareNodes(ReadRequest.newBuilder().setNode(unread.node().getId()), 1) == 0) {
        return new Differences(unread.describeNode(), null);
      }
    }
    Expectation edited = findExpectation("NOT is_equal", 0);
    return new Differences(null, edited == null ? null : edited.describeNode());
  }

  /** {@code sql} selects ancestors at {@code depth}, and counts their unread expected nodes. */
  private void compareListings(String sql, int depth) {
    store.forEachRow(
        sql + " GROUP BY 1 HAVING count(*) >= ?",
        row -> Map.entry(ByteString.copyFrom(row.getBytes(1)), row.getLong(2)),
        nodeCount ->
            compareNodes(
                ReadRequest.newBuilder().setNode(nodeCount.getKey()).setDepth(depth),
                nodeCount.getValue() * MAX_LISTED_NODES_PER_CHILD),
        MIN_LISTED_CHILD_COUNT);
  }

  /** Compares whole pages until they hold {@code minNodeCount} nodes, and returns their count. */
  private long compareNodes(ReadRequest.Builder request, long minNodeCount) {
    NodeParts parts = new NodeParts();
    long nodeCount = 0;
    request.setMaxNodeCount((int) Math.min(PAGE_NODE_COUNT, Math.max(2, minNodeCount)));
    do {
      ReadResponse page = server.readPage(request.build());
      for (Node part : page.getNodesList()) {
        Node node = parts.addPart(part);
        if (node != null) {
          nodeCount++;
          compareNode(node);
        }
      }
      request.setPageToken(page.getNextPageToken());
    } while (nodeCount < minNodeCount && !request.getPageToken().isEmpty());
    return nodeCount;
  }

  private void compareNode(Node actual) {
    store.forEachRow(
        "SELECT rowid, node, location FROM expected WHERE id = ?",
        TreeVerifier::readExpectation,
        expected ->
            store.update(
                "UPDATE expected SET is_equal = ? WHERE rowid = ?",
                matchesNode(expected.node(), actual),
                expected.rowId()),
        (Object) actual.getId().toByteArray());
  }

  private static boolean matchesNode(Node expected, Node actual) {
    return (expected.getParent().isEmpty()
            || (expected.getParent().equals(actual.getParent())
                && expected.getName().equals(actual.getName())))
        && expected.getFieldsList().stream()
            .allMatch(
                field ->
                    Values.areEqual(
                        field.getValue(),
                        Values.findField(actual.getFieldsList(), field.getName())));
  }

  private @Nullable Expectation findExpectation(String condition, long afterRowId) {
    String sql =
        "SELECT rowid, node, location FROM expected WHERE rowid > ? AND %s ORDER BY rowid LIMIT 1"
            .formatted(condition);
    return store.findRow(sql, TreeVerifier::readExpectation, afterRowId);
  }

  private static Expectation readExpectation(ResultSet row) throws SQLException, IOException {
    return new Expectation(row.getLong(1), Node.parseFrom(row.getBytes(2)), row.getString(3));
  }
}
