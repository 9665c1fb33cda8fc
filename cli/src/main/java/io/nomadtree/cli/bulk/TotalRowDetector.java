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

  private ShortSums shortSums = new ShortSums(new Sums());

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
  void checkRow(Map<String, Value> row, String location) {
    Map<String, BigDecimal> amounts = new HashMap<>();
    for (String column : amountColumns) {
      Value value = row.get(column);
      if (value != null) {
        amounts.put(column, Values.toNumber(value));
      }
    }
    if (isTotalRow(row, amounts)) {
      groupSums = new Sums();
      if (shortSums.matches(amounts)) {
        shortSums.endGroup();
      } else {
        // These totals count the suspected rows as data.
        shortSums = new ShortSums(tableSums.createCopy());
      }
      throw new BadRowException(MESSAGE);
    }
    if (findLabel(row) != null
        && (shortSums.matches(amounts)
            || tableSums.matches(amounts)
            || groupSums.matches(amounts))) {
      shortSums.addSuspectedRow(location);
    } else {
      shortSums.addDataRow(amounts);
    }
    filledColumns.retainAll(row.keySet());
    tableSums.addRow(amounts);
    groupSums.addRow(amounts);
  }

  /**
   * Throws if sums that were too short to reject their rows end each group of the table, except a
   * last group of one row. They are then as likely totals as a coincidence.
   */
  void checkEndOfTable() throws IOException {
    if (shortSums.suspectedCount > 0 && shortSums.trailingRowCount <= 1) {
      throw new IOException(
          shortSums.firstLocation
              + ": "
              + MESSAGE
              + (shortSums.suspectedCount == 1
                  ? ""
                  : " (such rows: %d, the last at %s)"
                      .formatted(shortSums.suspectedCount, shortSums.lastLocation)));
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

  /** The sums of the table under the assumption that each row with short sums holds totals. */
  private static final class ShortSums {
    private final Sums tableSums;
    private Sums groupSums = new Sums();
    private long trailingRowCount;
    private long suspectedCount;
    private String firstLocation = "";
    private String lastLocation = "";

    ShortSums(Sums tableSums) {
      this.tableSums = tableSums;
    }

    /** After a suspected row, a group of one row can have a subtotal too. */
    boolean matches(Map<String, BigDecimal> amounts) {
      return tableSums.matches(amounts) || groupSums.matches(amounts, suspectedCount > 0 ? 1 : 2);
    }

    void addDataRow(Map<String, BigDecimal> amounts) {
      tableSums.addRow(amounts);
      groupSums.addRow(amounts);
      trailingRowCount++;
    }

    void addSuspectedRow(String location) {
      if (suspectedCount++ == 0) {
        firstLocation = location;
      }
      lastLocation = location;
      endGroup();
    }

    void endGroup() {
      groupSums = new Sums();
      trailingRowCount = 0;
    }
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

    Sums createCopy() {
      Sums copy = new Sums();
      copy.sumsByColumn.putAll(sumsByColumn);
      copy.rowCount = rowCount;
      return copy;
    }

    boolean matches(Map<String, BigDecimal> amounts) {
      return matches(amounts, 2);
    }

    boolean matches(Map<String, BigDecimal> amounts, int minRowCount) {
      return rowCount >= minRowCount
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
