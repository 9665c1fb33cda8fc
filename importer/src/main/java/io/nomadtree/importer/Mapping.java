package io.nomadtree.importer;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.nomadtree.core.Placement;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.runtime.Failures;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.Normalizer;
import java.text.Normalizer.Form;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The mapping file, as docs/office/import.md describes it. The constructors supply the defaults,
 * and reject what is inconsistent.
 */
record Mapping(List<Table> tables, Set<String> nullValues, Charset encoding) {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .defaultSetterInfo(JsonSetter.Value.forContentNulls(Nulls.FAIL))
          .build();

  Mapping {
    check(tables != null && !tables.isEmpty(), "\"tables\" is missing or empty");
    nullValues = Objects.requireNonNullElse(nullValues, Set.of());
    encoding = Objects.requireNonNullElse(encoding, StandardCharsets.UTF_8);
    List<NodeRule> rules = tables.stream().flatMap(table -> table.nodes().stream()).toList();
    for (ForeignKey key : rules.stream().flatMap(NodeRule::getForeignKeys).toList()) {
      check(
          key.type() == null
              || rules.stream().anyMatch(rule -> Objects.equals(key.type(), rule.type())),
          "no entry of \"nodes\" has the type \"" + key.type() + "\"");
    }
  }

  static Mapping load(Path file) throws IOException {
    try {
      Mapping mapping = MAPPER.readValue(Files.readAllBytes(file), Mapping.class);
      if (mapping == null) {
        throw new IOException(file + ": expected a JSON object");
      }
      return mapping;
    } catch (JsonProcessingException e) {
      String cause =
          switch (e) {
            case UnrecognizedPropertyException unknown ->
                "property \"%s\" is not one of %s"
                    .formatted(unknown.getPropertyName(), unknown.getKnownPropertyIds());
            case ValueInstantiationException _ when e.getCause() != null ->
                Failures.describe(e.getCause());
            default -> e.getOriginalMessage();
          };
      JsonLocation location = Objects.requireNonNullElse(e.getLocation(), JsonLocation.NA);
      throw new IOException(file + ":" + location.getLineNr() + ": " + cause, e);
    }
  }

  /** An update matches nodes by name, and would insert an unnamed one again in every run. */
  void checkAllNamed() {
    for (Table table : tables) {
      check(
          table.nodes().stream().allMatch(rule -> rule.name() != null),
          "--update matches nodes by name, and an entry of \"nodes\" of table "
              + table.file()
              + " has no \"name\"");
    }
  }

  private static void check(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }

  /**
   * One input file. Each of its rows makes one node for each entry of {@code nodes}.
   *
   * @param cellsPerRow null if each CSV row has as many cells as the header
   */
  record Table(
      String file,
      Map<String, ColumnType> columns,
      List<NodeRule> nodes,
      boolean keepTotalRows,
      @Nullable Integer cellsPerRow) {
    private static final Pattern JSON_LINES_NAME =
        Pattern.compile(".*\\.(jsonl|ndjson|json)(\\.gz)?", Pattern.CASE_INSENSITIVE);

    Table {
      check(file != null, "a table has no \"file\"");
      check(columns != null && !columns.isEmpty(), "table " + file + " has no \"columns\"");
      check(nodes != null && !nodes.isEmpty(), "table " + file + " has no \"nodes\"");
      for (String column : nodes.stream().flatMap(NodeRule::getColumns).toList()) {
        ColumnType type = columns.get(column);
        check(
            type != null && !type.isIgnored(),
            "table " + file + " uses column " + column + ", which \"columns\" lacks or ignores");
      }
    }

    boolean isJsonLines() {
      return JSON_LINES_NAME.matcher(file).matches();
    }

    /** Returns the spelling of {@code name} in {@code columns}, or else {@code name} stripped. */
    String normalizeColumnName(String name) {
      String stripped = Cells.stripWhitespace(ExporterArtifacts.unwrapTextFormula(name));
      return columns.containsKey(stripped)
          ? stripped
          : columns.keySet().stream()
              .filter(
                  column ->
                      Normalizer.normalize(column, Form.NFC)
                          .equalsIgnoreCase(Normalizer.normalize(stripped, Form.NFC)))
              .findFirst()
              .orElse(stripped);
    }

    /** Returns the columns that identify or locate a node. */
    Set<String> getKeyColumns() {
      return nodes.stream().flatMap(NodeRule::getTemplateColumns).collect(Collectors.toSet());
    }

    /** Returns the columns from which any entry of {@code nodes} takes {@code field}. */
    List<String> getColumnsOfField(String field) {
      return Stream.of(
              Stream.ofNullable(getLastNodeFields().get(field)),
              nodes.stream().flatMap(rule -> Stream.ofNullable(rule.fields().get(field))),
              nodes.stream()
                  .flatMap(rule -> Stream.ofNullable(rule.references().get(field)))
                  .flatMap(key -> key.getTemplates().stream())
                  .flatMap(template -> template.getColumns().stream()))
          .flatMap(Function.identity())
          .toList();
    }

    /** Returns the columns of the last node by field: its own, and those that nothing else uses. */
    Map<String, String> getLastNodeFields() {
      NodeRule last = nodes.getLast();
      Set<String> usedColumns =
          nodes.stream().flatMap(NodeRule::getColumns).collect(Collectors.toSet());
      Map<String, String> fields = new LinkedHashMap<>(last.fields());
      columns.forEach(
          (column, type) -> {
            if (!type.isIgnored() && !usedColumns.contains(column)) {
              check(
                  !last.references().containsKey(column) && fields.put(column, column) == null,
                  "table " + file + " defines the field " + column + " twice");
            }
          });
      return fields;
    }
  }

  /**
   * How a row becomes a node.
   *
   * @param key identifies the node among those of {@code type}; by default its name
   * @param shared whether several rows with one key describe the same node
   * @param path the names of the ensured nodes between {@code parent} and this node
   * @param pathColumn holds further such names, separated by slashes
   * @param fields the column of each field
   */
  record NodeRule(
      @Nullable String type,
      @Nullable Template key,
      boolean shared,
      @Nullable ForeignKey parent,
      List<Template> path,
      @Nullable String pathColumn,
      @Nullable Template name,
      Placement placement,
      Map<String, String> fields,
      Map<String, ForeignKey> references) {
    NodeRule {
      check(type != null || (key == null && !shared), "\"key\" and \"shared\" need a \"type\"");
      key = key != null || type == null ? key : name;
      check(type == null || key != null, "type \"" + type + "\" needs a \"key\" or a \"name\"");
      path = Objects.requireNonNullElse(path, List.of());
      placement = Objects.requireNonNullElse(placement, Placement.INHERIT);
      fields = Objects.requireNonNullElse(fields, Map.of());
      references = Objects.requireNonNullElse(references, Map.of());
      for (String field : references.keySet()) {
        check(!fields.containsKey(field), field + " is in both \"fields\" and \"references\"");
      }
    }

    Stream<ForeignKey> getForeignKeys() {
      return Stream.concat(Stream.ofNullable(parent), references.values().stream());
    }

    Stream<String> getColumns() {
      return Stream.concat(fields.values().stream(), getTemplateColumns());
    }

    /** Returns the columns that identify or locate a node. */
    Stream<String> getTemplateColumns() {
      Stream<String> columns =
          Stream.of(
                  Stream.ofNullable(key),
                  Stream.ofNullable(name),
                  path.stream(),
                  getForeignKeys().flatMap(key -> key.getTemplates().stream()))
              .flatMap(Function.identity())
              .flatMap(template -> template.getColumns().stream());
      return Stream.concat(columns, Stream.ofNullable(pathColumn));
    }

    @Nullable NodeKey expandKey(Map<String, Value> row) {
      return NodeKey.expand(type, key, row);
    }

    /**
     * Returns the parent of the node of {@code row}, or null for the target of the import. In a
     * hierarchy of one type, a top node has a null parent or is its own parent.
     */
    @Nullable ForeignKey selectParent(Map<String, Value> row) {
      boolean isTop =
          parent != null
              && type != null
              && type.equals(parent.type())
              && (parent.isNull(row) || Objects.equals(parent.expandKey(row), expandKey(row)));
      return isTop ? null : parent;
    }
  }

  /**
   * Selects the node of the input that has {@code type} and {@code key}, or the node at {@code
   * path} from the root that existed before the import.
   */
  record ForeignKey(
      @Nullable String type, @Nullable Template key, List<Template> path, boolean pinned) {
    ForeignKey {
      path = Objects.requireNonNullElse(path, List.of());
      check(
          path.isEmpty() ? type != null && key != null : type == null && key == null,
          "a parent or a reference needs a \"type\" and a \"key\", or else a \"path\"");
    }

    List<Template> getTemplates() {
      return key == null ? path : List.of(key);
    }

    boolean isNull(Map<String, Value> row) {
      return getTemplates().stream().anyMatch(template -> template.isNull(row));
    }

    List<String> expandPath(Map<String, Value> row) {
      return path.stream().map(name -> name.expand(row)).toList();
    }

    /** Returns null if this selects an existing node. */
    @Nullable NodeKey expandKey(Map<String, Value> row) {
      return NodeKey.expand(type, key, row);
    }
  }
}
