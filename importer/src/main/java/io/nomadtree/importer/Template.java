package io.nomadtree.importer;

import com.fasterxml.jackson.annotation.JsonCreator;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Text in which {@code {column}} or {@code {column|default}} stands for a cell of the row. */
final class Template {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{([^{}|]+)(?:\\|([^{}]+))?}");

  private final String text;
  private final List<Placeholder> placeholders = new ArrayList<>();
  private final String suffix;

  private record Placeholder(String prefix, String column, @Nullable String defaultValue) {}

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  Template(String text) {
    String literals = PLACEHOLDER.matcher(text).replaceAll("");
    if (text.isEmpty() || literals.contains("{") || literals.contains("}")) {
      throw new IllegalArgumentException(
          "template \"" + text + "\" is empty or has an unmatched brace");
    }
    this.text = text;
    int end = 0;
    for (MatchResult match : PLACEHOLDER.matcher(text).results().toList()) {
      placeholders.add(
          new Placeholder(text.substring(end, match.start()), match.group(1), match.group(2)));
      end = match.end();
    }
    suffix = text.substring(end);
  }

  List<String> getColumns() {
    return placeholders.stream().map(Placeholder::column).toList();
  }

  /** Returns whether the template has placeholders, and none has a value or a default. */
  boolean isNull(Map<String, Value> row) {
    for (Placeholder placeholder : placeholders) {
      if (placeholder.defaultValue != null || !formatCell(row, placeholder.column).isEmpty()) {
        return false;
      }
    }
    return !placeholders.isEmpty();
  }

  /** Throws {@link BadRowException} if a cell without a default is null. */
  String expand(Map<String, Value> row) {
    StringBuilder expansion = new StringBuilder();
    for (Placeholder placeholder : placeholders) {
      String cell = formatCell(row, placeholder.column);
      if (cell.isEmpty() && placeholder.defaultValue == null) {
        throw new BadRowException(
            "column " + placeholder.column + " is null, but \"" + text + "\" needs a value");
      }
      expansion.append(placeholder.prefix).append(cell.isEmpty() ? placeholder.defaultValue : cell);
    }
    return expansion.append(suffix).toString();
  }

  /** Returns the cell without surrounding whitespace, or the empty string if it is null. */
  static String formatCell(Map<String, Value> row, String column) {
    Value value = row.getOrDefault(column, Values.ABSENT);
    return switch (value.getKindCase()) {
      case TEXT -> Cells.stripWhitespace(value.getText());
      case DECIMAL -> value.getDecimal();
      case BOOLEAN -> String.valueOf(value.getBoolean());
      case REFERENCE, KIND_NOT_SET -> "";
    };
  }
}
