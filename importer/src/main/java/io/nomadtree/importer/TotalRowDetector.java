package io.nomadtree.importer;

import io.nomadtree.core.Values;
import io.nomadtree.protocol.Value;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;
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

  private static final int MAX_REPORTED_ROW_COUNT = 20;

  /** A longer text is no label. Searching notes for {@link #TOTAL_STEM} took 23% of an import. */
  private static final int MAX_LABEL_LENGTH = 100;

  private static final Pattern WORD_SEPARATOR = Pattern.compile("\\P{L}+");

  /** Names of products have these words too, so they count only in a row with sums. */
  private static final Pattern TOTAL_WORD =
      Pattern.compile(
          "\\b((sub)?totals?|totale|totaal|(gesamt|zwischen)?summ[ae]|gesamt|sum|suma|somm?[ae]|razem|ogółem|celkem|součet|spolu|összesen|ukupno|skupaj|yhteensä|kokku|i alt|toplam|jumlah|tổng|итого?|всего|разом|всього|общо|σύνολο)\\b"
              + "|[合小总總][計计]|[합소]계|مجموع|إجمالي",
          Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CHARACTER_CLASS);

  /** Also matches inside a longer word, such as "Summenzeile", except in "summer" and "totally". */
  private static final Pattern TOTAL_STEM =
      Pattern.compile(
          "total(?!ly)|totaal|summ(a|e(?!r))|gesamt|" + TOTAL_WORD.pattern(), TOTAL_WORD.flags());

  /** What can set the labels of totals apart from names or codes, in any language. */
  private static final List<Predicate<String>> LABEL_TRAITS =
      List.of(
          label -> label.chars().noneMatch(Character::isDigit),
          label -> !label.isEmpty() && Character.isUpperCase(label.codePointAt(0)),
          label -> label.endsWith(":"));

  private final Mapping.Table table;
  private final List<String> amountColumns;
  private final Sums tableSums = new Sums();
  private Sums groupSums = new Sums();

  /** The columns that have a value in each data row so far. */
  private final Set<String> filledColumns;

  private ShortSums shortSums = new ShortSums(new Sums());

  /** One for each trait that only rows with sums have had so far. */
  private final List<MarkedRows> markedRows = new ArrayList<>();

  /**
   * The entries of {@link #markedRows} for words. While the amounts count 1, 2, 3 and so on, that
   * explains the sum in the third row, and only a whole word is evidence against it.
   */
  private final MarkedRows wordRows = new MarkedRows((row, _) -> hasMatch(row, TOTAL_WORD));

  private final MarkedRows stemRows = new MarkedRows((row, _) -> hasMatch(row, TOTAL_STEM));
  private boolean areAmountsRanks = true;
  private long dataRowCount;

  /** The first rows that were accepted although they have the sums of the rows above. */
  private final List<String> sumRowLocations = new ArrayList<>();

  private long sumRowCount;

  TotalRowDetector(Mapping.Table table) {
    this.table = table;
    markedRows.addAll(List.of(wordRows, stemRows));
    LABEL_TRAITS.forEach(
        trait -> markedRows.add(new MarkedRows((_, label) -> label != null && trait.test(label))));
    filledColumns = new HashSet<>(table.columns().keySet());
    Set<String> keyColumns = table.getKeyColumns();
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
      markedRows.forEach(MarkedRows::endGroup);
      if (shortSums.matches(amounts)) {
        shortSums.endGroup(/* isConfirmed= */ true);
      } else {
        // These totals count the suspected rows as data.
        shortSums = new ShortSums(tableSums.createCopy());
      }
      throw new BadRowException(MESSAGE);
    }
    String label = findLabel(row);
    dataRowCount++;
    if (areAmountsRanks && !amounts.values().stream().allMatch(this::isRank)) {
      areAmountsRanks = false;
      markedRows.remove(wordRows);
    }
    markedRows.removeIf(marked -> !marked.addRow(row, label, amounts, location));
    boolean matchesAllRows = tableSums.matches(amounts) || groupSums.matches(amounts);
    boolean hasSums = matchesAllRows || shortSums.matches(amounts);
    if (hasSums && ++sumRowCount <= MAX_REPORTED_ROW_COUNT) {
      sumRowLocations.add(location);
    }
    if (label != null && hasSums) {
      shortSums.addSuspectedRow(location, label, amounts.keySet(), matchesAllRows);
    } else {
      shortSums.addDataRow(label, amounts);
    }
    filledColumns.retainAll(row.keySet());
    tableSums.addRow(amounts);
    groupSums.addRow(amounts);
  }

  /**
   * Throws if sums that were too short to reject their rows end each group of the table, except a
   * last group of one row. They are then as likely totals as a coincidence. So are sums whose
   * labels have a trait that no other row has.
   */
  void checkEndOfTable() throws IOException {
    if (shortSums.suspectedCount > 0
        && shortSums.trailingRowCount <= 1
        && shortSums.isUnlikelyByChance()) {
      throw new IOException(
          shortSums.firstLocation
              + ": "
              + MESSAGE
              + (shortSums.suspectedCount == 1
                  ? ""
                  : " (such rows: %d, the last at %s)"
                      .formatted(shortSums.suspectedCount, shortSums.lastLocation)));
    }
    if (areAmountsRanks) {
      markedRows.remove(stemRows);
    }
    for (MarkedRows marked : markedRows) {
      if (marked.firstLocation != null) {
        throw new IOException(
            marked.firstLocation
                + ": "
                + MESSAGE
                + " (it has the sums of the rows above, and its label differs in kind from theirs)");
      }
    }
  }

  /** Reports the rows that can be data or subtotals, which no property of the file decides. */
  void reportImportedSums(Report report) {
    for (String location : sumRowLocations) {
      report.reportNote(
          location,
          "the row counts as data, but has the sums of rows above it; remove it if it is a subtotal");
    }
    if (sumRowCount > sumRowLocations.size()) {
      report.reportNote(
          table.file(), "further rows with such sums: " + (sumRowCount - sumRowLocations.size()));
    }
  }

  private boolean isRank(BigDecimal amount) {
    return amount.compareTo(BigDecimal.valueOf(dataRowCount)) == 0;
  }

  private static boolean hasMatch(Map<String, Value> row, Pattern pattern) {
    return row.values().stream()
        .map(Value::getText)
        .anyMatch(text -> text.length() <= MAX_LABEL_LENGTH && pattern.matcher(text).find());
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

  /**
   * The sums of the table under the assumption that exactly the rows with one trait hold totals.
   */
  private static final class MarkedRows {
    private final BiPredicate<Map<String, Value>, @Nullable String> hasTrait;
    private final Sums tableSums = new Sums();
    private Sums groupSums = new Sums();
    private @Nullable String firstLocation;

    MarkedRows(BiPredicate<Map<String, Value>, @Nullable String> hasTrait) {
      this.hasTrait = hasTrait;
    }

    /** Returns false if {@code row} has the trait and no sums, which refutes the assumption. */
    boolean addRow(
        Map<String, Value> row,
        @Nullable String label,
        Map<String, BigDecimal> amounts,
        String location) {
      if (!hasTrait.test(row, label)) {
        tableSums.addRow(amounts);
        groupSums.addRow(amounts);
        return true;
      }
      boolean hasSums = tableSums.matches(amounts) || groupSums.matches(amounts);
      if (hasSums && firstLocation == null) {
        firstLocation = location;
      }
      // The subtotal of one row is no evidence for the assumption, and none against it.
      boolean isConsistent = hasSums || groupSums.matches(amounts, 1);
      endGroup();
      return isConsistent;
    }

    void endGroup() {
      groupSums = new Sums();
    }
  }

  /** The sums of the table under the assumption that each row with short sums holds totals. */
  private static final class ShortSums {
    private final Sums tableSums;
    private Sums groupSums = new Sums();
    private long trailingRowCount;
    private long suspectedCount;
    private long adjacentCount;
    private String firstLocation = "";
    private String lastLocation = "";

    /** The columns in which the last suspected row has an amount. */
    private Set<String> matchedColumns = Set.of();

    /** The words of each suspected row's label that no data row after the first of them has. */
    private final Set<String> labelWords = new HashSet<>();

    /** Whether the last row has the sums of the table, or is known to hold totals. */
    private boolean endsWithTotals;

    ShortSums(Sums tableSums) {
      this.tableSums = tableSums;
    }

    /** After a suspected row, a group of one row can have a subtotal too. */
    boolean matches(Map<String, BigDecimal> amounts) {
      return tableSums.matches(amounts) || groupSums.matches(amounts, suspectedCount > 0 ? 1 : 2);
    }

    /**
     * A sum of amounts with both signs returns to each small value again and again, so its matches
     * need other evidence.
     */
    boolean isUnlikelyByChance() {
      return !tableSums.hasMixedSigns(matchedColumns) || endsWithTotals || !labelWords.isEmpty();
    }

    void addDataRow(@Nullable String label, Map<String, BigDecimal> amounts) {
      if (label != null && !labelWords.isEmpty()) {
        splitWords(label).forEach(labelWords::remove);
      }
      endsWithTotals = false;
      tableSums.addRow(amounts);
      groupSums.addRow(amounts);
      trailingRowCount++;
    }

    void addSuspectedRow(
        String location, String label, Set<String> columns, boolean matchesAllRows) {
      // A table has only one grand total, which directly follows a subtotal.
      boolean isGrandTotal = suspectedCount > 0 && trailingRowCount == 0 && ++adjacentCount == 1;
      if (suspectedCount++ == 0) {
        firstLocation = location;
        labelWords.addAll(splitWords(label));
      }
      labelWords.retainAll(splitWords(label));
      lastLocation = location;
      matchedColumns = columns;
      endGroup(matchesAllRows || isGrandTotal);
    }

    private static Set<String> splitWords(String label) {
      return Set.copyOf(Arrays.asList(WORD_SEPARATOR.split(label)));
    }

    void endGroup(boolean isConfirmed) {
      endsWithTotals = isConfirmed;
      groupSums = new Sums();
      trailingRowCount = 0;
    }
  }

  /** The sum of each column over some rows. */
  private static final class Sums {
    private final Map<String, BigDecimal> sumsByColumn = new HashMap<>();

    private final Set<String> positiveColumns = new HashSet<>();
    private final Set<String> negativeColumns = new HashSet<>();

    /** Excludes the rows without an amount other than zero. */
    private long rowCount;

    void addRow(Map<String, BigDecimal> amounts) {
      amounts.forEach(
          (column, amount) -> {
            sumsByColumn.merge(column, amount, BigDecimal::add);
            if (amount.signum() != 0) {
              (amount.signum() > 0 ? positiveColumns : negativeColumns).add(column);
            }
          });
      rowCount += hasNonzeroAmount(amounts) ? 1 : 0;
    }

    /** Returns whether each of {@code columns} has amounts of both signs, or only zeros. */
    boolean hasMixedSigns(Set<String> columns) {
      return columns.stream()
          .allMatch(column -> positiveColumns.contains(column) == negativeColumns.contains(column));
    }

    Sums createCopy() {
      Sums copy = new Sums();
      copy.positiveColumns.addAll(positiveColumns);
      copy.negativeColumns.addAll(negativeColumns);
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
