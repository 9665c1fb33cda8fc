package io.nomadtree.mirror;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.nomadtree.core.FieldRules;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.json.ValueJson;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The cells of the mapped fields of one node. The feed gives only the operand of an add, max or
 * min, so the row also keeps each value that its cell does not hold exactly.
 */
final class Row {
  /** {@code kind} is SET, ADD, MAX or MIN. */
  record FieldWrite(OperationKind kind, String field, JsonNode operand) {}

  interface ConversionListener {
    void onUnconvertedValue(Table table, Table.Column column);
  }

  /** The key of a text with U+0000, which PostgreSQL's operators reject anywhere in a document. */
  private static final String ENCODED_TEXT_KEY = "base64";

  private final Table table;
  private final @Nullable String[] cells;

  /** By column name. */
  private @Nullable ObjectNode sourceValues;

  /** Creates the row of a node without fields. */
  Row(Table table) {
    this.table = table;
    cells = new String[table.columns().size()];
  }

  /** Creates a row from the texts of {@link Table#listValueColumns}. */
  Row(Table table, @Nullable String[] storedCells) {
    this(table);
    System.arraycopy(storedCells, 0, cells, 0, cells.length);
    String json = storedCells[cells.length];
    try {
      sourceValues =
          json == null ? null : (ObjectNode) Json.parse(json.getBytes(StandardCharsets.UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the text of one of {@link Table#listValueColumns}. */
  @Nullable String getCell(int index) {
    if (index < cells.length) {
      return cells[index];
    }
    if (sourceValues == null || sourceValues.isEmpty()) {
      return null;
    }
    ObjectNode encoded = Json.createObject();
    sourceValues.forEachEntry((name, value) -> encoded.set(name, encodeSourceValue(value)));
    return Json.formatAscii(encoded);
  }

  private static JsonNode encodeSourceValue(JsonNode value) {
    if (!value.isTextual() || value.textValue().indexOf('\0') < 0) {
      return value;
    }
    byte[] bytes = value.textValue().getBytes(StandardCharsets.UTF_8);
    return Json.createObject().put(ENCODED_TEXT_KEY, Base64.getEncoder().encodeToString(bytes));
  }

  private static JsonNode decodeSourceValue(JsonNode value) {
    if (!value.has(ENCODED_TEXT_KEY)) {
      return value;
    }
    byte[] bytes = Base64.getDecoder().decode(value.get(ENCODED_TEXT_KEY).textValue());
    return TextNode.valueOf(new String(bytes, StandardCharsets.UTF_8));
  }

  /** Returns a copy that has the values of the columns that {@code filter} selects only as JSON. */
  Row withholdCells(IntPredicate filter) {
    Row copy = new Row(table);
    ObjectNode values = sourceValues == null ? Json.createObject() : sourceValues.deepCopy();
    copy.sourceValues = values;
    for (int index = 0; index < cells.length; index++) {
      if (cells[index] != null && filter.test(index)) {
        values.set(table.columns().get(index).name(), getValue(index));
      } else {
        copy.cells[index] = cells[index];
      }
    }
    return copy;
  }

  /** Returns a copy that has only the cells that {@code filter} selects, and no source values. */
  Row selectCells(IntPredicate filter) {
    Row copy = withholdCells(filter.negate());
    copy.sourceValues = null;
    return copy;
  }

  void setFields(JsonNode fields, ConversionListener listener) {
    for (int index = 0; index < cells.length; index++) {
      JsonNode value = fields.get(table.columns().get(index).field());
      if (value != null) {
        setValue(index, value, listener);
      }
    }
  }

  void applyWrite(FieldWrite write, ConversionListener listener) {
    for (int index = 0; index < cells.length; index++) {
      if (table.columns().get(index).field().equals(write.field)) {
        setValue(index, computeValue(index, write), listener);
      }
    }
  }

  private JsonNode computeValue(int index, FieldWrite write) {
    // An erasure removes the operand from the feed, and its own write follows.
    if (write.kind == OperationKind.SET || write.operand.isNull()) {
      return write.operand;
    }
    return ValueJson.formatValue(
        FieldRules.apply(
            write.kind,
            ValueJson.parseScalar(getValue(index), "the value of field " + write.field),
            ValueJson.parseScalar(write.operand, "the operand for field " + write.field)));
  }

  private JsonNode getValue(int index) {
    Table.Column column = table.columns().get(index);
    JsonNode source = sourceValues == null ? null : sourceValues.get(column.name());
    String cell = cells[index];
    if (source != null) {
      return decodeSourceValue(source);
    }
    return cell == null ? NullNode.getInstance() : column.type().restoreValue(cell);
  }

  private void setValue(int index, JsonNode value, ConversionListener listener) {
    Table.Column column = table.columns().get(index);
    String cell = value.isNull() ? null : column.type().convertValue(value);
    cells[index] = cell;
    if (value.isNull() || (cell != null && column.type().isLossless(value, cell))) {
      if (sourceValues != null) {
        sourceValues.remove(column.name());
      }
      return;
    }
    if (sourceValues == null) {
      sourceValues = Json.createObject();
    }
    sourceValues.set(column.name(), value);
    if (cell == null) {
      listener.onUnconvertedValue(table, column);
    }
  }
}
