package io.nomadtree.importer;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/**
 * Reads a CSV file whose columns are known. The header is the first row that names each of those
 * columns once, which also determines the delimiter and whether spaces follow it.
 */
final class CsvFile {
  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
  private static final int MAX_HEADER_ROW_NUMBER = 20;

  /**
   * In concatenated files, a byte order mark hides the quotes of the header's first cell from the
   * parser.
   */
  private static final Pattern QUOTED_AFTER_MARK = Pattern.compile("^\\uFEFF\"(.*)\"$");

  private final Path file;
  private final Charset encoding;
  private final Mapping.Table table;
  private final Report report;

  /** Takes the name of a column and the text of a cell. */
  private final BiPredicate<String, String> isValidCell;

  private @Nullable String lastValidLocation;

  CsvFile(
      Path file,
      Charset encoding,
      Mapping.Table table,
      Report report,
      BiPredicate<String, String> isValidCell) {
    this.isValidCell = isValidCell;
    this.file = file;
    this.encoding = encoding;
    this.table = table;
    this.report = report;
  }

  /**
   * Passes each row that is not blank to {@code handler}, as its cells by column name. The cells of
   * titles go to {@code titleHandler}, with their location. Returns the last cell if it is imported
   * and no line break or quote follows it.
   */
  @Nullable UnterminatedCell read(
      Consumer<Map<String, String>> handler, BiConsumer<String, String> titleHandler)
      throws IOException {
    Header header = findHeader();
    List<String> extraColumns = findExtraColumns(header);
    if (!extraColumns.isEmpty()) {
      report.reportNote(
          file.toString(),
          "skipped the columns that \"columns\" does not list: " + quoteNames(extraColumns));
    }
    if (header.names().getFirst().isEmpty()) {
      report.reportNote(file.toString(), "skipped the columns without a name");
    }
    CellFormats formats =
        new CellFormats(table, header.names(), header.format().getDelimiterString().equals(","));
    long lastLineNumber = 0;
    String lastLocation = "";
    InputReader input = new InputReader(file, encoding);
    try (CSVParser parser = header.format().parse(input)) {
      for (CSVRecord row : parser) {
        String location = file + ":" + (lastLineNumber + 1);
        lastLineNumber = parser.getCurrentLineNumber();
        lastLocation = location;
        input.beginRow();
        if (row.stream().allMatch(Cells::isBlank) || row.getRecordNumber() == header.rowNumber()) {
          continue;
        }
        if (row.getRecordNumber() == header.rowNumber() + 1
            && ExporterArtifacts.isHeaderUnderline(row.toList())) {
          report.reportNote(location, "skipped the dashes below the header");
        } else if (row.getRecordNumber() > header.rowNumber()) {
          report.processRow(
              location,
              () -> {
                handler.accept(getCells(header.names(), row));
                formats.addRow(row, location);
                lastValidLocation = location;
              });
        } else if (isDataRow(header.names(), row)) {
          report.rejectRow(
              location,
              "the row is above the header, but fits the columns; move it below the header, or remove it");
        } else {
          report.reportNote(location, "skipped a row above the header");
          row.stream()
              .map(Cells::stripWhitespace)
              .filter(cell -> !cell.isEmpty())
              .forEach(cell -> titleHandler.accept(cell, location));
        }
      }
    } catch (UncheckedIOException e) {
      throw InputReader.createFailure(file, lastLineNumber, e);
    }
    formats.checkSplitNumbers();
    String column = formats.findLastColumn();
    return input.endsWithWholeCell() || column == null || !lastLocation.equals(lastValidLocation)
        ? null
        : new UnterminatedCell(lastLocation, column, formats.isLastCellShort());
  }

  /**
   * A title has fewer cells than the header, fills only one of several, or breaks a column's type.
   */
  private boolean isDataRow(List<String> names, CSVRecord row) {
    List<Integer> indexes =
        IntStream.range(0, names.size()).filter(i -> !names.get(i).isEmpty()).boxed().toList();
    return indexes.stream()
            .allMatch(i -> i < row.size() && isValidCell.test(names.get(i), row.get(i)))
        && indexes.stream().filter(i -> !Cells.isBlank(row.get(i))).count()
            >= Math.min(2, indexes.size());
  }

  /** In a row with another count, an unquoted delimiter can have shifted the values. */
  private void checkCellCount(List<String> names, CSVRecord row) {
    boolean hasAllColumns = names.stream().skip(row.size()).allMatch(String::isEmpty);
    Integer cellsPerRow = table.cellsPerRow();
    if (hasAllColumns && row.size() == (cellsPerRow == null ? names.size() : cellsPerRow)) {
      return;
    }
    String message = "the row has %d cells; the header has %d".formatted(row.size(), names.size());
    if (!hasAllColumns) {
      throw new BadRowException(message);
    }
    throw new BadRowException(
        message
            + (cellsPerRow == null ? "" : ", and \"cellsPerRow\" is " + cellsPerRow)
            + "; quote each cell that contains the delimiter, or set the table's \"cellsPerRow\" if all rows differ from the header by trailing delimiters");
  }

  private Map<String, String> getCells(List<String> names, CSVRecord row) {
    Map<String, String> cells = new HashMap<>();
    boolean repeatsHeader = true;
    for (int i = 0; i < row.size(); i++) {
      if (i < names.size() && !names.get(i).isEmpty()) {
        cells.put(names.get(i), row.get(i));
        repeatsHeader =
            repeatsHeader
                && names
                    .get(i)
                    .equalsIgnoreCase(
                        table.normalizeColumnName(
                            QUOTED_AFTER_MARK.matcher(row.get(i)).replaceFirst("$1")));
      } else if (cells.isEmpty()) {
        TotalRowDetector.checkIndexCell(table, row.get(i));
      } else if (!Cells.isBlank(row.get(i))) {
        // After a named column, it can be the rest of a cell with an unquoted delimiter.
        throw new BadRowException(
            "cell %d, %s, has no column in the header"
                .formatted(i + 1, BadRowException.quote(row.get(i))));
      }
    }
    checkCellCount(names, row);
    if (repeatsHeader) {
      throw new BadRowException("the row repeats the header");
    }
    return cells;
  }

  private Header findHeader() throws IOException {
    List<Header> candidates = new ArrayList<>();
    for (char delimiter : DELIMITERS) {
      CSVFormat format = CSVFormat.RFC4180.builder().setDelimiter(delimiter).get();
      try (CSVParser parser = format.parse(new InputReader(file, encoding))) {
        for (CSVRecord row : parser) {
          List<String> names = row.stream().map(table::normalizeColumnName).toList();
          boolean isPadded = row.size() > 1 && row.get(1).startsWith(" ");
          CSVFormat rowFormat = format.builder().setIgnoreSurroundingSpaces(isPadded).get();
          Header header = new Header(rowFormat, row.getRecordNumber(), names);
          if (findMissingColumns(header).isEmpty()
              && findExtraColumns(header).stream().noneMatch(table.columns()::containsKey)) {
            return header;
          }
          candidates.add(header);
          if (row.getRecordNumber() == MAX_HEADER_ROW_NUMBER) {
            break;
          }
        }
      } catch (UncheckedIOException e) {
        // Quoted cells are a syntax error under the wrong delimiter.
        if (!(e.getCause() instanceof CSVException)) {
          throw InputReader.createFailure(file, 0, e);
        }
      }
    }
    Header closest =
        candidates.stream()
            .min(Comparator.comparingInt(header -> findMissingColumns(header).size()))
            .orElse(new Header(CSVFormat.RFC4180, 1, List.of()));
    throw new IOException(
        "%s: no header matches the mapping's \"columns\"; in row %d, missing: %s, unlisted or repeated: %s"
            .formatted(
                file,
                closest.rowNumber(),
                findMissingColumns(closest),
                quoteNames(findExtraColumns(closest))));
  }

  private List<String> findMissingColumns(Header header) {
    return table.columns().keySet().stream()
        .filter(name -> !header.names().contains(name))
        .toList();
  }

  /** Returns the names that are not in the mapping, or that the header has more than once. */
  private List<String> findExtraColumns(Header header) {
    Set<String> unmatched = new HashSet<>(table.columns().keySet());
    return header.names().stream()
        .filter(name -> !name.isEmpty() && !unmatched.remove(name))
        .toList();
  }

  private static List<String> quoteNames(List<String> names) {
    return names.stream().map(BadRowException::quote).toList();
  }

  /** {@code isShort} is true if it has only the start of the format of the cells above it. */
  record UnterminatedCell(String location, String column, boolean isShort) {}

  private record Header(CSVFormat format, long rowNumber, List<String> names) {}
}
