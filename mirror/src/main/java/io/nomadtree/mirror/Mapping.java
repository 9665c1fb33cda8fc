package io.nomadtree.mirror;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.codec.TransactionFormat;
import io.nomadtree.core.rules.PathPatterns;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Which nodes and fields become which rows and columns. docs/office/mirror.md has the format. */
public final class Mapping {
  private static final Pattern IDENTIFIER = Pattern.compile("[A-Za-z_][A-Za-z0-9_]{0,49}");
  private static final Pattern PLACEHOLDER = Pattern.compile("(?<=/)\\{([^/]*)}(?=/|$)");

  private final List<Table> tables;
  private final String document;

  private Mapping(List<Table> tables, String document) {
    this.tables = tables;
    this.document = document;
  }

  /** Throws {@code MALFORMED} with the location of a mistake. */
  public static Mapping readFile(Path file) throws IOException {
    try {
      return parseDocument(Json.parse(Files.readAllBytes(file)));
    } catch (JsonProcessingException e) {
      int line = e.getLocation() == null ? 1 : e.getLocation().getLineNr();
      throw Arguments.createMalformed(
          "%s, line %d: %s".formatted(file, line, Json.describeFailure(e)));
    } catch (NomadtreeException e) {
      throw new NomadtreeException(ErrorCode.MALFORMED, file + ": " + e.getMessage(), e);
    }
  }

  static Mapping parseDocument(JsonNode document) {
    Arguments json = new Arguments(document, "the mapping");
    json.allowKeys("tables");
    List<Table> tables = new ArrayList<>();
    new TreeMap<>(json.getOptionalMap("tables"))
        .forEach(
            (name, table) -> {
              try {
                tables.add(parseTable(name, new Arguments(table, "the table")));
              } catch (NomadtreeException e) {
                throw new NomadtreeException(
                    ErrorCode.MALFORMED, "table \"%s\": %s".formatted(name, e.getMessage()), e);
              }
            });
    if (tables.isEmpty()) {
      throw Arguments.createMalformed("\"tables\" names no table");
    }
    return new Mapping(List.copyOf(tables), json.formatCanonical());
  }

  private static Table parseTable(String name, Arguments json) {
    json.allowKeys("path", "columns");
    checkIdentifier("the name", name);
    if (name.startsWith(Database.OWN_TABLE_PREFIX)) {
      throw Arguments.createMalformed("the prefix " + Database.OWN_TABLE_PREFIX + " is reserved");
    }
    String path = json.getText("path");
    List<String> pattern = PathPatterns.parse(PLACEHOLDER.matcher(path).replaceAll(Table.ANY_NAME));
    if (pattern.stream().anyMatch(part -> part.contains("{") || part.contains("}"))) {
      throw Arguments.createMalformed(
          "path \"" + path + "\" can have a {placeholder} only as a whole name");
    }
    List<Table.Placeholder> placeholders = new ArrayList<>();
    for (Matcher match = PLACEHOLDER.matcher(path); match.find(); ) {
      checkIdentifier("placeholder", match.group(1));
      int depth = (int) path.substring(0, match.start()).chars().filter(c -> c == '/').count();
      placeholders.add(new Table.Placeholder(match.group(1), depth));
    }
    List<Table.Column> columns = new ArrayList<>();
    json.getOptionalMap("columns")
        .forEach((columnName, column) -> columns.add(parseColumn(columnName, column)));
    boolean isRecursive = !pattern.isEmpty() && pattern.getLast().equals("**");
    Table table =
        new Table(
            name,
            pattern.subList(0, pattern.size() - (isRecursive ? 1 : 0)),
            isRecursive,
            placeholders,
            columns);
    Set<String> names = new HashSet<>();
    for (Table.SqlColumn column : table.listSqlColumns()) {
      if (!names.add(column.name())) {
        throw Arguments.createMalformed(
            "it would have two columns \"%s\"; rename one, and give its \"field\""
                .formatted(column.name()));
      }
    }
    return table;
  }

  private static Table.Column parseColumn(String name, JsonNode column) {
    checkIdentifier("column", name);
    if (column.isTextual()) {
      return new Table.Column(name, name, parseType(name, column.textValue()));
    }
    Arguments json = new Arguments(column, "column \"" + name + "\"");
    json.allowKeys("field", "type");
    String field = json.getText("field", name);
    TransactionFormat.checkFieldName(field);
    return new Table.Column(name, field, parseType(name, json.getText("type")));
  }

  private static ColumnType parseType(String columnName, String typeName) {
    for (ColumnType type : ColumnType.values()) {
      if (type.getSqlName().equalsIgnoreCase(typeName)) {
        return type;
      }
    }
    throw Arguments.createMalformed(
        "column \"%s\" has type \"%s\"; expected one of %s"
            .formatted(
                columnName,
                typeName,
                Arrays.stream(ColumnType.values()).map(ColumnType::getSqlName).toList()));
  }

  static void checkIdentifier(String description, String name) {
    if (!IDENTIFIER.matcher(name).matches()) {
      throw Arguments.createMalformed(
          "%s \"%s\" must have 1 to 50 letters, digits or '_', and not begin with a digit"
              .formatted(description, name));
    }
  }

  List<Table> getTables() {
    return tables;
  }

  /** Is the same for files that differ only in white space and the order of keys. */
  String getDocument() {
    return document;
  }

  /** Returns the names of the deepest path that has all rows in its subtree. */
  List<String> getTopNames() {
    List<String> first = tables.getFirst().pattern();
    int depth = 0;
    while (depth < first.size() && isSharedName(depth, first.get(depth))) {
      depth++;
    }
    return first.subList(0, depth);
  }

  private boolean isSharedName(int level, String name) {
    return !name.equals(Table.ANY_NAME)
        && tables.stream()
            .allMatch(
                table -> level < table.pattern().size() && table.pattern().get(level).equals(name));
  }

  boolean canMatchBelow(List<String> names) {
    for (Table table : tables) {
      if (table.canMatchBelow(names)) {
        return true;
      }
    }
    return false;
  }

  /** Returns a table in which the node at {@code names} has a row, or null. */
  @Nullable Table findTable(List<String> names) {
    for (Table table : tables) {
      if (table.matchesPath(names)) {
        return table;
      }
    }
    return null;
  }

  /** Returns false if no node with a row in {@code table} can have a descendant with a row. */
  boolean canHaveRowsBelow(Table table) {
    return tables.stream()
        .anyMatch(other -> other.isRecursive() || other.pattern().size() > table.pattern().size());
  }

  /**
   * Returns how many levels below the node at {@code names} can have rows, or -1 if not even that
   * node has one. A recursive table gives {@link Integer#MAX_VALUE}.
   */
  int countMappedLevels(List<String> names) {
    int count = -1;
    for (Table table : tables) {
      if (table.matchesPath(names) || table.canMatchBelow(names)) {
        count =
            Math.max(
                count,
                table.isRecursive() ? Integer.MAX_VALUE : table.pattern().size() - names.size());
      }
    }
    return count;
  }
}
