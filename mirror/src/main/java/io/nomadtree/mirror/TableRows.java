package io.nomadtree.mirror;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the rows of one table. A user's index or the database's encoding can reject a
 * cell that its type takes. Such a cell becomes NULL, like one that has no conversion. If they
 * reject the source values, those go to {@link Database#getSourceValuesTable}.
 *
 * @param columnNames maps the name of a column in the mapping to its present one
 */
record TableRows(
    Database database,
    Table table,
    UnaryOperator<String> columnNames,
    Row.ConversionListener listener) {
  /** Rows up to this size are loaded in one query, however many a batch has. */
  private static final int MAX_SMALL_ROW_BYTES = 256;

  record StoredRow(String id, Row row) {}

  /** {@code positionCells} are those between the ID and {@link Table#listValueColumns}. */
  record NewRow(String id, List<@Nullable String> positionCells, Row row) {}

  interface Writer<T> {
    void write(T value) throws SQLException;
  }

  /** Passes the rows that exist to {@code action}, in batches of a bounded size. */
  void loadRows(List<String> ids, Writer<List<StoredRow>> action) throws SQLException {
    if (ids.isEmpty()) {
      return;
    }
    List<@Nullable String[]> smallRows = new ArrayList<>();
    List<String> largeIds = new ArrayList<>();
    long byteCount = 0;
    for (@Nullable String[] cells : queryCells(ids, MAX_SMALL_ROW_BYTES)) {
      long size = Long.parseLong(Objects.requireNonNull(cells[cells.length - 2]));
      if (size <= MAX_SMALL_ROW_BYTES) {
        smallRows.add(cells);
        continue;
      }
      largeIds.add(Objects.requireNonNull(cells[cells.length - 1]));
      byteCount += size;
      if (byteCount >= Changes.MAX_BATCH_BYTES) {
        action.write(parseRows(queryCells(largeIds, Long.MAX_VALUE)));
        largeIds.clear();
        byteCount = 0;
      }
    }
    if (!largeIds.isEmpty()) {
      smallRows.addAll(queryCells(largeIds, Long.MAX_VALUE));
    }
    action.write(parseRows(smallRows));
  }

  /** Returns the values of each row, which are NULL past {@code maxBytes}, its size and its ID. */
  private List<@Nullable String[]> queryCells(List<String> ids, long maxBytes) throws SQLException {
    List<String> texts = new ArrayList<>();
    table.columns().forEach(column -> texts.add(quote(column.name()) + "::text"));
    texts.add(
        "coalesce(source_values, (SELECT source_values FROM %s WHERE id = sized.id AND table_name = '%s'))::text"
            .formatted(database.getSourceValuesTable(), table.name()));
    String query =
        "SELECT %s, \"row size\", id FROM (SELECT *, 0::bigint %s AS \"row size\" FROM %s sized WHERE id = ANY (?) OFFSET 0) sized"
            .formatted(
                texts.stream()
                    .map(
                        text ->
                            "CASE WHEN \"row size\" <= %d THEN %s END".formatted(maxBytes, text))
                    .collect(Collectors.joining(", ")),
                texts.stream()
                    .map(" + coalesce(octet_length(%s), 0)"::formatted)
                    .collect(Collectors.joining()),
                database.qualifyName(table.name()));
    return database.queryRows(query, List.of(ids));
  }

  private List<StoredRow> parseRows(List<@Nullable String[]> rows) {
    return rows.stream()
        .map(
            cells ->
                new StoredRow(
                    Objects.requireNonNull(cells[cells.length - 1]), new Row(table, cells)))
        .toList();
  }

  void updateRows(List<StoredRow> rows) throws SQLException {
    if (rows.isEmpty()) {
      return;
    }
    database.execute(
        "DELETE FROM %s WHERE id = ANY (?) AND table_name = '%s'"
            .formatted(database.getSourceValuesTable(), table.name()),
        List.of(rows.stream().map(StoredRow::id).toList()));
    writeBatch(
        rows,
        this::sendUpdates,
        stored -> {
          sendUpdates(List.of(new StoredRow(stored.id, stored.row.selectCells(_ -> false))));
          updateAcceptedCells(stored);
        });
  }

  /** It converts the {@code items} while PostgreSQL inserts the earlier rows. */
  <T> void insertRows(List<T> items, Function<T, NewRow> converter) throws SQLException {
    writeBatch(
        items,
        batch -> sendInsertions(batch, converter),
        item -> {
          NewRow rejected = converter.apply(item);
          insertWithoutCells(rejected);
          updateAcceptedCells(new StoredRow(rejected.id, rejected.row));
        });
  }

  /** Halves the batch until it has found each rejected item. */
  private <T> void writeBatch(List<T> items, Writer<List<T>> writer, Writer<T> rejectionHandler)
      throws SQLException {
    if (items.isEmpty() || database.tryValues(() -> writer.write(items))) {
      return;
    }
    if (items.size() == 1) {
      rejectionHandler.write(items.getFirst());
    } else {
      writeBatch(items.subList(0, items.size() / 2), writer, rejectionHandler);
      writeBatch(items.subList(items.size() / 2, items.size()), writer, rejectionHandler);
    }
  }

  /** NULL would mean an unnamed node, so a name outside the database's encoding gets a "?". */
  private void insertWithoutCells(NewRow rejected) throws SQLException {
    NewRow bare =
        new NewRow(rejected.id, rejected.positionCells, rejected.row.selectCells(_ -> false));
    if (!database.tryValues(() -> sendInsertions(List.of(bare), row -> row))) {
      List<@Nullable String> asciiCells = new ArrayList<>();
      for (String cell : bare.positionCells) {
        asciiCells.add(cell == null ? null : cell.replaceAll("\\P{ASCII}", "?"));
      }
      sendInsertions(List.of(new NewRow(bare.id, asciiCells, bare.row)), row -> row);
    }
  }

  /** Adds one cell at a time to a row that is stored without any, and then its source values. */
  private void updateAcceptedCells(StoredRow stored) throws SQLException {
    Set<Integer> acceptedIndexes = new HashSet<>();
    for (int index = 0; index < table.columns().size(); index++) {
      if (stored.row.getCell(index) != null) {
        acceptedIndexes.add(index);
        Row partial = stored.row.selectCells(acceptedIndexes::contains);
        if (!database.tryValues(() -> sendUpdates(List.of(new StoredRow(stored.id, partial))))) {
          acceptedIndexes.remove(index);
          listener.onUnconvertedValue(table, table.columns().get(index));
        }
      }
    }
    Row accepted = stored.row.withholdCells(index -> !acceptedIndexes.contains(index));
    if (!database.tryValues(() -> sendUpdates(List.of(new StoredRow(stored.id, accepted))))) {
      database.execute(
          "INSERT INTO %s SELECT id, parent_id, '%s', (?)[1]::json FROM %s WHERE id = ANY (?)"
              .formatted(
                  database.getSourceValuesTable(),
                  table.name(),
                  database.qualifyName(table.name())),
          List.of(
              Collections.singletonList(accepted.getCell(table.columns().size())),
              List.of(stored.id)));
    }
  }

  private void sendUpdates(List<StoredRow> rows) throws SQLException {
    List<Table.SqlColumn> columns = table.listValueColumns();
    List<Collection<? extends @Nullable String>> arrays = new ArrayList<>();
    arrays.add(rows.stream().map(StoredRow::id).toList());
    List<String> assignments = new ArrayList<>();
    StringBuilder aliases = new StringBuilder("id");
    for (int index = 0; index < columns.size(); index++) {
      List<@Nullable String> cells = new ArrayList<>();
      for (StoredRow stored : rows) {
        cells.add(stored.row.getCell(index));
      }
      arrays.add(cells);
      Table.SqlColumn column = columns.get(index);
      assignments.add("%s = source.c%d::%s".formatted(quote(column.name()), index, column.type()));
      aliases.append(", c").append(index);
    }
    database.execute(
        "UPDATE %s target SET %s FROM unnest(?%s) source (%s) WHERE target.id = source.id"
            .formatted(
                database.qualifyName(table.name()),
                String.join(", ", assignments),
                ", ?".repeat(columns.size()),
                aliases),
        arrays);
  }

  private <T> void sendInsertions(List<T> items, Function<T, NewRow> converter)
      throws SQLException {
    int valueCount = table.listValueColumns().size();
    CopyWriter copy =
        database.beginCopy(
            database.qualifyName(table.name()),
            table.listSqlColumns().stream().map(Table.SqlColumn::name).map(columnNames).toList());
    for (T item : items) {
      NewRow insertion = converter.apply(item);
      copy.beginRow(insertion.id);
      insertion.positionCells.forEach(copy::appendCell);
      for (int index = 0; index < valueCount; index++) {
        copy.appendCell(insertion.row.getCell(index));
      }
      copy.endRow();
    }
    copy.finish();
  }

  private String quote(String column) {
    return Database.quote(columnNames.apply(column));
  }
}
