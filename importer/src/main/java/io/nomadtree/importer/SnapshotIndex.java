package io.nomadtree.importer;

import io.nomadtree.client.ServerClient;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NodeParts;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReadResponse;
import io.nomadtree.protocol.Value;
import java.text.Normalizer;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The named children of the nodes that an update visits, in one snapshot. They are kept in the
 * temporary file of the {@link PlanStore}. Not thread-safe.
 */
final class SnapshotIndex {
  private final ServerClient server;
  private final long timestamp;
  private final PlanStore store;

  /** Consecutive rows usually have one parent. */
  private @Nullable NodeId lastParent;

  private @Nullable NodeId lastRowParent;
  private Node lastNode = Node.getDefaultInstance();

  SnapshotIndex(ServerClient server, long timestamp, PlanStore store) {
    this.server = server;
    this.timestamp = timestamp;
    this.store = store;
    store.update("CREATE TEMP TABLE parents (id PRIMARY KEY, row_file) WITHOUT ROWID");
    store.update("CREATE TEMP TABLE children (id UNIQUE, parent, name, is_nfc, is_matched, node)");
    store.update("CREATE TEMP TABLE selected (id PRIMARY KEY) WITHOUT ROWID");
    store.update("CREATE INDEX children_by_name ON children (parent, name, is_nfc)");
  }

  /**
   * Returns the child that has {@code name} in NFC, or null, and marks it as part of the input.
   *
   * @param rowFile the file that has it as the node of a row, or null if it is a name of a path
   */
  @Nullable NodeId matchChild(NodeId parent, String name, @Nullable String rowFile) {
    loadChildren(parent);
    if (rowFile != null && !parent.equals(lastRowParent)) {
      store.update(
          "UPDATE parents SET row_file = ? WHERE id = ? AND row_file IS NULL",
          rowFile,
          parent.toByteArray());
      lastRowParent = parent;
    }
    Node child =
        queryNode(
            """
        UPDATE children SET is_matched = TRUE
        WHERE rowid = (SELECT rowid FROM children WHERE parent = ? AND name = ? ORDER BY is_nfc DESC LIMIT 1)
        RETURNING node
        """,
            parent.toByteArray(),
            name);
    if (child == null) {
      return null;
    }
    lastNode = child;
    return NodeId.of(child.getId());
  }

  /** Returns a field of a node that {@link #matchChild} has returned. */
  Value getValue(NodeId node, String field) {
    if (!lastNode.getId().equals(node.toBytes())) {
      lastNode =
          Objects.requireNonNull(
              queryNode("SELECT node FROM children WHERE id = ?", (Object) node.toByteArray()));
    }
    return Values.findField(lastNode.getFieldsList(), field);
  }

  /**
   * Passes on each named sibling of the nodes of rows that the input lacks, unless it is ensured,
   * with the first file that has a row under its parent.
   */
  void forEachUnmatched(BiConsumer<Node, String> action) {
    String sql =
        """
        SELECT node, row_file FROM children JOIN parents ON parents.id = parent
        WHERE row_file IS NOT NULL AND NOT is_matched AND children.id NOT IN selected
        ORDER BY children.rowid
        """;
    store.forEachRow(
        sql,
        row -> Map.entry(Node.parseFrom(row.getBytes(1)), row.getString(2)),
        entry -> {
          if (!NodeId.of(entry.getKey().getId()).isEnsured()) {
            action.accept(entry.getKey(), entry.getValue());
          }
        });
  }

  /** Returns the number of named nodes under the parents of the rows of {@code file}. */
  long countNodes(String file) {
    String sql =
        "SELECT count(*) FROM children JOIN parents ON parents.id = parent WHERE row_file = ?";
    return Objects.requireNonNull(store.findRow(sql, row -> row.getLong(1), file));
  }

  /** Passes on the nodes that the input has. */
  void forEachMatched(Consumer<Node> action) {
    store.forEachRow(
        "SELECT node FROM children WHERE is_matched ORDER BY rowid",
        row -> Node.parseFrom(row.getBytes(1)),
        action);
  }

  /** Marks a node that a path selects as part of the input. */
  void markSelected(NodeId node) {
    store.update("INSERT OR IGNORE INTO selected VALUES (?)", (Object) node.toByteArray());
  }

  boolean hasChildren(NodeId node) {
    return hasChildren(server, createRequest(node));
  }

  /** Returns whether the node that {@code request} selects has children. */
  static boolean hasChildren(ServerClient server, ReadRequest.Builder request) {
    request.setDepth(1).setMaxNodeCount(2);
    long nodeCount = 0;
    do {
      ReadResponse page = server.readPage(request.build());
      nodeCount += page.getNodesList().stream().filter(part -> !part.getHasMoreFields()).count();
      request.setPageToken(page.getNextPageToken());
    } while (nodeCount < 2 && !request.getPageToken().isEmpty());
    return nodeCount > 1;
  }

  private void loadChildren(NodeId parent) {
    boolean isLoaded =
        parent.equals(lastParent)
            || store.update(
                    "INSERT OR IGNORE INTO parents VALUES (?, NULL)", (Object) parent.toByteArray())
                == 0;
    lastParent = parent;
    if (isLoaded) {
      return;
    }
    ReadRequest.Builder request = createRequest(parent);
    NodeParts parts = new NodeParts();
    do {
      ReadResponse page = readPage(request);
      for (Node part : page.getNodesList()) {
        Node node = parts.addPart(part);
        if (node != null
            && node.getParent().equals(parent.toBytes())
            && !node.getName().isEmpty()) {
          String name = Normalizer.normalize(node.getName(), Normalizer.Form.NFC);
          store.update(
              "INSERT INTO children VALUES (?, ?, ?, ?, FALSE, ?)",
              node.getId().toByteArray(),
              parent.toByteArray(),
              name,
              name.equals(node.getName()),
              node.toByteArray());
        }
      }
      request.setPageToken(page.getNextPageToken());
    } while (!request.getPageToken().isEmpty());
  }

  private ReadRequest.Builder createRequest(NodeId parent) {
    return ReadRequest.newBuilder().setNode(parent.toBytes()).setTimestamp(timestamp).setDepth(1);
  }

  private ReadResponse readPage(ReadRequest.Builder request) {
    try {
      return server.readPage(request.build());
    } catch (NomadtreeException e) {
      // A NomadtreeException would count as a bad row.
      throw new IllegalStateException(
          "cannot read node " + NodeId.of(request.getNode()) + ": " + e.getMessage(), e);
    }
  }

  private @Nullable Node queryNode(String sql, Object... parameters) {
    return store.findRow(sql, row -> Node.parseFrom(row.getBytes(1)), parameters);
  }
}
