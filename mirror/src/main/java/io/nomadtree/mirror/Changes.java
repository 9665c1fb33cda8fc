package io.nomadtree.mirror;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.server.json.Json;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Collects changes of the tree, so that a few statements write many. A flush writes the rows, and
 * then removes subtrees, so a write after a removal begins a new batch.
 */
final class Changes {
  /** Of the values and names. One row can exceed it. */
  static final int MAX_BATCH_BYTES = 8 << 20;

  private static final int MAX_ROW_COUNT = 50_000;
  private static final int SHORT_VALUE_BYTES = 16;

  /** Where a node is. {@code name} is null for an unnamed node, and {@code parent} for the root. */
  record Position(String id, @Nullable String parent, @Nullable String name, List<String> names) {}

  /**
   * The changes of one row.
   *
   * @param position set if the row is created unless it exists
   * @param fields set if the row does not exist
   */
  record RowChange(
      @Nullable Position position, @Nullable JsonNode fields, List<Row.FieldWrite> writes) {}

  private final Mapping mapping;
  private final RowWriter writer;

  /** For each table, by node ID. */
  private final List<Map<String, RowChange>> changesByTable = new ArrayList<>();

  /** The parents of the created nodes that can have rows below them. */
  private final Map<String, @Nullable String> parentsById = new HashMap<>();

  /** The entries of {@link #parentsById} whose nodes are new, and have no row. */
  private final Map<String, @Nullable String> newLinks = new LinkedHashMap<>();

  /** Likewise, of the nodes that can exist. */
  private final Map<String, @Nullable String> ensuredLinks = new LinkedHashMap<>();

  private final Set<String> removedIds = new LinkedHashSet<>();
  private int rowCount;
  private long byteCount;

  Changes(Mapping mapping, RowWriter writer) {
    this.mapping = mapping;
    this.writer = writer;
    mapping.getTables().forEach(_ -> changesByTable.add(new LinkedHashMap<>()));
  }

  /** Creates a node with {@code fields}. If they are null, the node can exist, and then stays. */
  void createNode(Position position, @Nullable JsonNode fields) throws SQLException {
    prepareWrite();
    if (mapping.canMatchBelow(position.names)) {
      parentsById.put(position.id, position.parent);
      if (mapping.findTable(position.names) == null) {
        (fields != null ? newLinks : ensuredLinks).put(position.id, position.parent);
      }
    }
    for (int index = 0; index < changesByTable.size(); index++) {
      Table table = mapping.getTables().get(index);
      if (table.matchesPath(position.names)) {
        rowCount++;
        position.names.forEach(name -> byteCount += name.length());
        JsonNode mappedFields = fields == null ? null : selectFields(table, fields);
        changesByTable
            .get(index)
            .putIfAbsent(position.id, new RowChange(position, mappedFields, new ArrayList<>(0)));
      }
    }
  }

  private JsonNode selectFields(Table table, JsonNode fields) {
    ObjectNode selected = Json.createObject();
    for (Table.Column column : table.columns()) {
      JsonNode value = fields.get(column.field());
      if (value != null) {
        selected.set(column.field(), value);
        countBytes(value);
      }
    }
    return selected;
  }

  private void countBytes(JsonNode value) {
    byteCount += value.isTextual() ? value.textValue().length() : SHORT_VALUE_BYTES;
  }

  void writeField(String id, List<String> names, Row.FieldWrite write) throws SQLException {
    for (int index = 0; index < changesByTable.size(); index++) {
      Table table = mapping.getTables().get(index);
      if (table.matchesPath(names) && hasField(table, write.field())) {
        prepareWrite();
        rowCount++;
        countBytes(write.operand());
        changesByTable
            .get(index)
            .computeIfAbsent(id, _ -> new RowChange(null, null, new ArrayList<>()))
            .writes
            .add(write);
      }
    }
  }

  private static boolean hasField(Table table, String field) {
    for (Table.Column column : table.columns()) {
      if (column.field().equals(field)) {
        return true;
      }
    }
    return false;
  }

  /** It goes by IDs, because an erasure replaces the names in the paths of the feed. */
  void removeSubtree(String id) {
    removedIds.add(id);
  }

  private void prepareWrite() throws SQLException {
    if (!removedIds.isEmpty()
        || rowCount + parentsById.size() >= MAX_ROW_COUNT
        || byteCount >= MAX_BATCH_BYTES) {
      flush();
    }
  }

  void flush() throws SQLException {
    writer.insertLinks(newLinks);
    writer.ensureLinks(ensuredLinks);
    for (int index = 0; index < changesByTable.size(); index++) {
      writer.writeRows(mapping.getTables().get(index), changesByTable.get(index), parentsById);
      changesByTable.get(index).clear();
    }
    writer.deleteSubtrees(removedIds);
    parentsById.clear();
    newLinks.clear();
    ensuredLinks.clear();
    removedIds.clear();
    rowCount = 0;
    byteCount = 0;
  }
}
