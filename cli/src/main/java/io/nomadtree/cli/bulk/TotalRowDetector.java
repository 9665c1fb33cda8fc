package io.nomadtree.cli.bulk;

import io.nomadtree.core.Values;
import io.nomadtree.protocol.Value;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of one table that hold totals. Such a row has at most one text cell, and either a
 * known label or, in any language, the sums of the rows above it.
 */
final class TotalRowDetector {
  private static final Pattern LABEL =
      Pattern.compile(
          "((grand |sub)?totals?|sum|(gesamt|zwischen)?summe|gesamt|totaal|totale):?",
          Pattern.CASE_INSENSITIVE);

  private static final String MESSAGE =
      "the row appears to hold totals; remove it, or set the table's \"keepTotalRows\"";

  /** A shorter sum, as in the rows 1, 2, 3, is often a coincidence. */
  private static final int MIN_SIGNIFICANT_DIGIT_COUNT = 3;

  private final Mapping.Table table;
  private final List<String> amountColumns;
  private final Sums tableSums = new Sums();
  private Sums groupSums = new Sums();

  /** The columns that have a value in each data row so far. */
  private final Set<String> filledColumns;

  private boolean endsWithSums;

  TotalRowDetector(Mapping.Table table) {
    this.table = table;
    filledColumns = new HashSet<>(table.columns().keySet());
    Set<String> keyColumns =
        table.nodes().stream()
            .flatMap(Mapping.NodeRule::getTemplateColumns)
            .collect(Collectors.toSet());
    amountColumns =
        table.columns().entrySet().stream()
            .filter(column -> column.getValue().isNumber() && !keyColumns.contains(column.getKey()))
            .map(Map.Entry::getKey)
            .toList();
  }

  /** Throws {@link BadRowException} if {@code cell}, of an unnamed index column, labels totals. */
  static void checkIndexCell(Mapping.Table table, String cell) {
    if (!table.keepTotalRows() && LABEL.matcher(Cells.stripWhitespace(cell)).matches()) {
      throw new BadRowException(MESSAGE);
    }
  }

  /** Throws {@link BadRowException} if {@code row} holds totals, and otherwise adds it up. */
  void checkRow(Map<String, Value> row) {
    Map<String, BigDecimal> amounts = new HashMap<>();
    for (String column : amountColumns) {
      Value value = row.get(column);
      if (value != null) {
        amounts.put(column, Values.toNumber(value));
      }
    }
    if (isTotalRow(row, amounts)) {
      groupSums = new Sums();
      endsWithSums = false;
      throw new BadRowException(MESSAGE);
    }
    endsWithSums = findLabel(row) != null && tableSums.matches(amounts);
    filledColumns.retainAll(row.keySet());
    tableSums.addRow(amounts);
    groupSums.addRow(amounts);
  }

  /**
   * Throws if the last row, at {@code location}, holds sums that were too short to reject it. There
   * they are as likely totals as a coincidence.
   */
  void checkLastRow(String location) throws IOException {
    if (endsWithSums) {
      throw new IOException(location + ": " + MESSAGE);
    }
  }

  /** Returns the only text cell, which can be empty, or null if there are several. */
  private @Nullable String findLabel(Map<String, Value> row) {
    String label = "";
    for (Map.Entry<String, ColumnType> column : table.columns().entrySet()) {
      String text = column.getValue().isText() ? Template.formatCell(row, column.getKey()) : "";
      if (!text.isEmpty() && !label.isEmpty()) {
        return null;
      }
      label += text;
    }
    return label;
  }

  private boolean isTotalRow(Map<String, Value> row, Map<String, BigDecimal> amounts) {
    String label = findLabel(row);
    if (label == null) {
      return false;
    }
    return LABEL.matcher(label).matches()
        || ((tableSums.matches(amounts) || groupSums.matches(amounts))
            && (!row.keySet().containsAll(filledColumns)
                || amounts.values().stream().anyMatch(TotalRowDetector::hasManyDigits)));
  }

  private static boolean hasManyDigits(BigDecimal amount) {
    return amount.stripTrailingZeros().precision() >= MIN_SIGNIFICANT_DIGIT_COUNT;
  }

  /** The sum of each column over some rows. */
  private static final class Sums {
    private final Map<String, BigDecimal> sumsByColumn = new HashMap<>();

    /** Excludes the rows without an amount other than zero. */
    private long rowCount;

    void addRow(Map<String, BigDecimal> amounts) {
      amounts.forEach((column, amount) -> sumsByColumn.merge(column, amount, BigDecimal::add));
      rowCount += hasNonzeroAmount(amounts) ? 1 : 0;
    }

    boolean matches(Map<String, BigDecimal> amounts) {
      return rowCount >= 2
          && hasNonzeroAmount(amounts)
          && amounts.entrySet().stream()
              .allMatch(cell -> getSum(cell.getKey()).compareTo(cell.getValue()) == 0);
    }

    private BigDecimal getSum(String column) {
      return sumsByColumn.getOrDefault(column, BigDecimal.ZERO);
    }

    private static boolean hasNonzeroAmount(Map<String, BigDecimal> amounts) {
      return amounts.values().stream().anyMatch(amount -> amount.signum() != 0);
    }
  }
}
