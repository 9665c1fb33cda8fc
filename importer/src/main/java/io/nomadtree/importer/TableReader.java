package io.nomadtree.importer;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.core.Limits;
import io.nomadtree.core.NodeNames;
import io.nomadtree.core.TreePaths;
import io.nomadtree.core.codec.TransactionFormat;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Value;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Adds the rows of one table of a mapping to the plan. */
final class TableReader {
  private final Mapping mapping;
  private final int tableIndex;
  private final Mapping.Table table;
  private final @Nullable TotalRowDetector totalRows;
  private final Map<String, String> lastNodeFields;
  private final Set<String> keyColumns;
  private final Planner planner;
  private final Report report;

  /** The columns that no line of a JSON Lines file has had so far. */
  private final Set<String> absentColumns;

  TableReader(Mapping mapping, int tableIndex, Planner planner, Report report) {
    this.mapping = mapping;
    this.tableIndex = tableIndex;
    table = mapping.tables().get(tableIndex);
    totalRows = table.isJsonLines() || table.keepTotalRows() ? null : new TotalRowDetector(table);
    this.planner = planner;
    this.report = report;
    absentColumns = new HashSet<>(table.isJsonLines() ? table.columns().keySet() : Set.of());
    lastNodeFields = table.getLastNodeFields();
    keyColumns = table.getKeyColumns();
  }

  void read(Path inputDirectory) throws IOException {
    Path file = inputDirectory.resolve(table.file());
    InputReader.checkEncoding(file, mapping.encoding());
    long previousRowCount = report.getRowCount();
    if (table.isJsonLines()) {
      JsonLines.read(
          file,
          mapping.encoding(),
          (location, line) -> report.processRow(location, () -> addRow(parseJsonCells(line))));
    } else {
      CsvFile csvFile = new CsvFile(file, mapping.encoding(), table, report, this::isValidCell);
      CsvFile.UnterminatedCell lastCell =
          csvFile.read(cells -> addRow(removeArtifacts(cells)), this::addTitleCell);
      if (lastCell != null) {
        checkTruncation(lastCell);
      }
    }
    if (totalRows != null) {
      totalRows.checkEndOfTable();
      totalRows.reportImportedSums(report);
    }
    if (report.getRowCount() == previousRowCount) {
      report.reportNote(file.toString(), "the file has no rows");
    }
    Updater updater = planner.getUpdater();
    if (updater != null) {
      checkRemovals(file, updater.takeRemovedFields());
    }
  }

  /** RFC 4180 allows a last line without a line break, so only other evidence stops the import. */
  private void checkTruncation(CsvFile.UnterminatedCell cell) throws IOException {
    String evidence = cell.isShort() ? "is shorter than in all other rows" : null;
    Updater updater = planner.getUpdater();
    if (updater != null) {
      for (Map.Entry<String, String> field :
          updater.getShortenedValues(cell.location()).entrySet()) {
        if (table.getColumnsOfField(field.getKey()).contains(cell.column())) {
          evidence =
              "has only the start of the current value " + BadRowException.quote(field.getValue());
        }
      }
    }
    if (evidence != null) {
      throw new IOException(
          "%s: the file can be truncated: its last line has no line break, and column %s %s; if the file is complete, add a line break"
              .formatted(cell.location(), cell.column(), evidence));
    }
    report.reportNote(
        cell.location(),
        "the last line has no line break; if the file is truncated, its last value can be too");
  }

  private void addTitleCell(String cell, String location) {
    Updater updater = planner.getUpdater();
    if (updater != null) {
      updater.addTitleCell(cell, location);
    }
  }

  /** A property that no line has can be null everywhere, or left out of the file by mistake. */
  private void checkRemovals(Path file, Set<String> removedFields) throws IOException {
    for (String field : removedFields) {
      for (String column : table.getColumnsOfField(field)) {
        if (absentColumns.contains(column)) {
          throw new IOException(
              "%s: no line has the property %s, so --update would remove the field %s; write it as null in one line to confirm that, or remove it from the mapping"
                  .formatted(file, BadRowException.quote(column), BadRowException.quote(field)));
        }
      }
    }
  }

  private Map<String, String> parseJsonCells(String line) {
    Map<String, String> cells = new HashMap<>();
    for (Map.Entry<String, JsonNode> property : JsonLines.parseObject(line).properties()) {
      String column = table.normalizeColumnName(property.getKey());
      ColumnType type = table.columns().get(column);
      JsonNode value = property.getValue();
      if (type == null || cells.containsKey(column)) {
        throw new BadRowException(
            "property "
                + BadRowException.quote(column)
                + " is repeated or not in \"columns\"; to skip it, list it with the type \"ignore\"");
      }
      absentColumns.remove(column);
      if (type.isIgnored() || value.isNull()) {
        continue;
      }
      if (value.isContainerNode()) {
        throw new BadRowException("column " + column + " holds an object or an array");
      }
      cells.put(
          column, value.isNumber() ? type.formatNumber(value.decimalValue()) : value.asText());
    }
    return cells;
  }

  private Map<String, String> removeArtifacts(Map<String, String> cells) {
    for (String column : keyColumns) {
      ColumnType type = Objects.requireNonNull(table.columns().get(column));
      String cell = cells.getOrDefault(column, "");
      if (type.isText() && !isNull(type, cell)) {
        ExporterArtifacts.checkKey(column, cell);
      }
    }
    cells.replaceAll((_, cell) -> ExporterArtifacts.unwrapTextFormula(cell));
    return cells;
  }

  private void addRow(Map<String, String> cells) {
    Map<String, Value> row = new HashMap<>();
    table
        .columns()
        .forEach(
            (column, type) -> {
              String text = cells.get(column);
              if (text != null && !type.isIgnored() && !isNull(type, text)) {
                row.put(column, type.parse(column, text));
              }
            });
    if (totalRows != null) {
      totalRows.checkRow(row, report.getLocation());
    }
    addNodes(row, 0);
  }

  /** Continues a row that waited for its parent, or rejects it if no row has defined that. */
  void resumeRow(PlanStore.DeferredRow row) {
    if (planner.findNode(row.parent()) == null) {
      throw new BadRowException(
          "the parent, "
              + row.parent()
              + ", is not defined by a valid row, or its ancestors form a cycle");
    }
    addNodes(row.cells(), row.ruleIndex());
  }

  /** Adds the nodes of the entries from {@code firstRuleIndex} on, until one lacks its parent. */
  private void addNodes(Map<String, Value> row, int firstRuleIndex) {
    Updater updater = planner.getUpdater();
    if (updater != null) {
      updater.setFile(table.file());
    }
    // Expanding every entry first keeps a row with a bad cell out of the plan altogether.
    List<RowNode> nodes = new ArrayList<>();
    for (Mapping.NodeRule rule : table.nodes()) {
      boolean isLast = nodes.size() + 1 == table.nodes().size();
      nodes.add(expandRule(rule, isLast ? lastNodeFields : rule.fields(), row));
    }
    for (int index = firstRuleIndex; index < nodes.size(); index++) {
      NodeKey parent = nodes.get(index).parent();
      if (parent != null && planner.findNode(parent) == null) {
        planner.deferRow(
            new PlanStore.DeferredRow(parent, tableIndex, index, row, report.getLocation()));
        return;
      }
      addNode(nodes.get(index));
    }
  }

  private boolean isValidCell(String column, String cell) {
    String text = ExporterArtifacts.unwrapTextFormula(cell);
    ColumnType type = table.columns().get(column);
    return type == null || isNull(type, text) || type.acceptsCell(text);
  }

  private boolean isNull(ColumnType type, String text) {
    boolean isEmpty = type.isText() ? text.isEmpty() && !table.isJsonLines() : Cells.isBlank(text);
    return isEmpty || mapping.nullValues().contains(Cells.stripWhitespace(text));
  }

  private RowNode expandRule(
      Mapping.NodeRule rule, Map<String, String> columnsByField, Map<String, Value> row) {
    List<Field> fields = new ArrayList<>();
    List<String> nullFields = new ArrayList<>(0);
    columnsByField.forEach(
        (field, column) -> {
          Value value = row.get(column);
          if (value != null) {
            fields.add(NodeContent.createField(field, value));
          } else {
            nullFields.add(field);
          }
        });
    List<NodeContent.KeyReference> references = new ArrayList<>();
    rule.references()
        .forEach(
            (field, target) -> {
              if (target.isNull(row)) {
                nullFields.add(field);
                return;
              }
              NodeKey key = target.expandKey(row);
              if (key != null) {
                references.add(new NodeContent.KeyReference(field, key, target.pinned(), 0));
              } else {
                fields.add(
                    NodeContent.createReference(
                        field, getExistingNode(target, row).existingId(), target.pinned()));
              }
            });
    List<String> path = new ArrayList<>();
    rule.path().forEach(template -> path.add(template.expand(row)));
    if (rule.pathColumn() != null) {
      path.addAll(parsePathCell(Template.formatCell(row, rule.pathColumn())));
    }
    path.replaceAll(NodeNames::normalize);
    String name = rule.name() == null ? "" : NodeNames.normalize(rule.name().expand(row));
    Mapping.ForeignKey parent = rule.selectParent(row);
    NodeKey parentKey = parent == null ? null : parent.expandKey(row);
    return new RowNode(
        rule,
        rule.expandKey(row),
        parentKey,
        parent == null || parentKey != null ? null : getExistingNode(parent, row),
        parent == null ? List.of() : parent.expandPath(row),
        path,
        name,
        new NodeContent(fields, references, nullFields));
  }

  /** Returns the names in {@code cell}, each without surrounding whitespace. */
  private static List<String> parsePathCell(String cell) {
    // A valid path has at most this many segments, with a leading and a trailing slash.
    String path =
        Arrays.stream(cell.split("/", Limits.MAX_DEPTH + 2))
            .map(Cells::stripWhitespace)
            .collect(Collectors.joining("/"));
    return TreePaths.parse(path.startsWith("/") ? path : "/" + path);
  }

  private PlannedNode getExistingNode(Mapping.ForeignKey foreignKey, Map<String, Value> row) {
    List<String> names = foreignKey.expandPath(row);
    names.forEach(TransactionFormat::checkNodeName);
    return planner.getExistingNode(names);
  }

  private void addNode(RowNode node) {
    long contentHash = node.rule().shared() ? node.computeHash() : 0;
    PlannedNode existing = node.key() == null ? null : planner.findNode(node.key());
    if (existing != null) {
      if (!node.rule().shared()) {
        throw new BadRowException(node.key() + " is already defined by another row");
      }
      if (existing.contentHash() != contentHash) {
        throw new BadRowException(
            node.key() + " has another parent, name or field value in another row");
      }
      return;
    }
    PlannedNode parent =
        node.parent() == null
            ? Objects.requireNonNullElse(node.existingParent(), planner.getRoot())
            : planner.getParent(node.parent());
    parent =
        planner.getOrEnsurePath(
            parent, node.parent() == null ? node.parentPath() : null, node.path());
    PlannedNode added =
        planner.insertNode(parent, node.name(), node.rule().placement(), node.content());
    if (node.key() != null) {
      planner.defineKey(node.key(), added.withContentHash(contentHash));
    }
  }

  private record RowNode(
      Mapping.NodeRule rule,
      @Nullable NodeKey key,
      @Nullable NodeKey parent,
      @Nullable PlannedNode existingParent,
      List<String> parentPath,
      List<String> path,
      String name,
      NodeContent content) {
    long computeHash() {
      Hasher hasher = new Hasher().addText(parent == null ? "" : parent.value()).addText(name);
      if (existingParent != null) {
        hasher.addBytes(existingParent.existingId().toByteArray());
      }
      path.forEach(hasher::addText);
      content.fields().forEach(field -> hasher.addBytes(field.toByteArray()));
      for (NodeContent.KeyReference reference : content.references()) {
        hasher.addText(reference.field()).addText(reference.target().value());
      }
      return hasher.computeLong();
    }
  }
}
