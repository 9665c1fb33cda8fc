package io.nomadtree.bench.scale;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A CSV file of the run's scripts or of the simulator. It has a header, and no quoted cell. */
record CsvTable(List<String> columns, List<List<String>> rows) {
  /** Skips a row that a killed writer has left incomplete. */
  static CsvTable read(Path file) throws IOException {
    List<List<String>> lines =
        Files.readAllLines(file).stream().map(line -> List.of(line.split(",", -1))).toList();
    List<String> columns = lines.getFirst();
    return new CsvTable(
        columns, lines.stream().skip(1).filter(row -> row.size() == columns.size()).toList());
  }

  String getText(int rowIndex, String column) {
    return rows.get(rowIndex).get(columns.indexOf(column));
  }

  double getNumber(int rowIndex, String column) {
    return Double.parseDouble(getText(rowIndex, column));
  }
}
