package io.nomadtree.importer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/**
 * Finds a cell of a CSV file that has lost its end, by the format that the other cells of its
 * column share. The format of a number is its fraction, such as {@code .00}. That of a text has a 0
 * for each digit and an A for each letter.
 */
final class CellFormats {
  /** One row is no evidence of a format. */
  private static final int MIN_CELL_COUNT = 2;

  private static final Pattern NUMBER_WITH_COMMA =
      Pattern.compile("[+-]?([1-9]\\d{0,2},\\d{3}\\.\\d+|\\d+,\\d+)");

  /** Two adjacent cells that are one number if the delimiter between them is a part of it. */
  private record SplitNumber(String location, String text) {}

  private final List<Column> numberColumns = new ArrayList<>();
  private final @Nullable Column lastColumn;

  /** The last cell of the latest row, which {@link #lastColumn} does not have yet. */
  private @Nullable String lastCell;

  CellFormats(Mapping.Table table, List<String> names, boolean isDelimitedByComma) {
    Column last = null;
    for (int index = 0; index < names.size(); index++) {
      ColumnType type = table.columns().get(names.get(index));
      if (type == null || type.isIgnored()) {
        continue;
      }
      Column column = new Column(index, names.get(index), type.isNumber());
      if (index == names.size() - 1) {
        last = column;
      } else if (type.isNumber() && isDelimitedByComma) {
        numberColumns.add(column);
      }
    }
    lastColumn = last;
  }

  /** {@code row} has a cell for each named column. */
  void addRow(CSVRecord row, String location) {
    for (Column column : numberColumns) {
      if (!column.isMixed) {
        String nextCell = column.index + 1 < row.size() ? row.get(column.index + 1) : "";
        column.addNumber(Cells.stripWhitespace(row.get(column.index)), nextCell, location);
      }
    }
    if (lastColumn != null) {
      if (lastCell != null) {
        lastColumn.addCell(lastCell);
      }
      // A delimiter after the cell shows that it is complete.
      boolean endsRow = row.size() == lastColumn.index + 1;
      lastCell = endsRow ? Cells.stripWhitespace(row.get(lastColumn.index)) : null;
    }
  }

  /** Throws if a number has the format of its column only together with the next cell. */
  void checkSplitNumbers() throws IOException {
    for (Column column : numberColumns) {
      SplitNumber split = column.isUniform() ? column.splitsByFormat.get(column.format) : null;
      if (split != null) {
        throw new IOException(
            "%s: column %s lacks the decimals of the other rows, and has them together with the next cell, as %s; quote that number and add the row's missing cell, or else write the decimals"
                .formatted(split.location(), column.name, BadRowException.quote(split.text())));
      }
    }
  }

  /** Returns the column of the latest row's last cell, or null if that cell is not imported. */
  @Nullable String findLastColumn() {
    return lastColumn == null || lastCell == null ? null : lastColumn.name;
  }

  /** Returns whether the latest row's last cell has only the start of its column's format. */
  boolean isLastCellShort() {
    return lastColumn != null && lastCell != null && lastColumn.isShort(lastCell);
  }

  private static final class Column {
    private final int index;
    private final String name;
    private final boolean isNumber;

    /** The first for each format. They do not count for {@link #format}. */
    private final Map<String, SplitNumber> splitsByFormat = new HashMap<>();

    private String format = "";
    private long cellCount;
    private boolean isMixed;
    private boolean hasBlankCell;

    Column(int index, String name, boolean isNumber) {
      this.index = index;
      this.name = name;
      this.isNumber = isNumber;
    }

    void addNumber(String cell, String nextCell, String location) {
      boolean isInteger = cell.indexOf('.') < 0 && cell.indexOf(',') < 0;
      String joined = isInteger ? cell + ',' + nextCell : "";
      if (isInteger && NUMBER_WITH_COMMA.matcher(joined).matches()) {
        splitsByFormat.putIfAbsent(computeFormat(joined), new SplitNumber(location, joined));
      } else {
        addCell(cell);
      }
    }

    void addCell(String cell) {
      if (cell.isEmpty()) {
        hasBlankCell = true;
        return;
      }
      if (++cellCount == 1) {
        format = computeFormat(cell);
      } else if (!isMixed) {
        isMixed = !format.equals(computeFormat(cell));
      }
    }

    /** Words have equal lengths by chance, so only a format with a digit counts. */
    boolean isUniform() {
      return cellCount >= MIN_CELL_COUNT && !isMixed && format.contains("0");
    }

    boolean isShort(String cell) {
      if (cell.isEmpty()) {
        return cellCount >= MIN_CELL_COUNT && !hasBlankCell;
      }
      String start = computeFormat(cell);
      return isUniform() && start.length() < format.length() && format.startsWith(start);
    }

    private String computeFormat(String cell) {
      int start = isNumber ? Math.max(cell.lastIndexOf('.'), cell.lastIndexOf(',')) : 0;
      if (start < 0) {
        return "";
      }
      char[] characters = cell.substring(start).toCharArray();
      for (int i = 0; i < characters.length; i++) {
        if (Character.isLetterOrDigit(characters[i])) {
          characters[i] = Character.isDigit(characters[i]) ? '0' : 'A';
        }
      }
      return new String(characters);
    }
  }
}
