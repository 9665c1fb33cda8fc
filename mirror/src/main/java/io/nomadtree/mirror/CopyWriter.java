package io.nomadtree.mirror;

import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyIn;

/** Sends the rows of one COPY in parts, so PostgreSQL inserts them while more are formatted. */
final class CopyWriter {
  private static final int PART_CHARS = 32 << 10;

  private final CopyIn copy;
  private final ConnectionWatchdog watchdog;
  private final StringBuilder text = new StringBuilder();

  CopyWriter(CopyIn copy, ConnectionWatchdog watchdog) {
    this.copy = copy;
    this.watchdog = watchdog;
  }

  /** {@code id} is the first cell. */
  void beginRow(String id) {
    text.append(id);
  }

  /** Appends a separator and {@code cell} in the text format of COPY. */
  void appendCell(@Nullable String cell) {
    text.append('\t');
    if (cell == null) {
      text.append("\\N");
      return;
    }
    int start = 0;
    for (int index = 0; index < cell.length(); index++) {
      char character = cell.charAt(index);
      if (character == '\\' || character == '\t' || character == '\n' || character == '\r') {
        text.append(cell, start, index).append('\\');
        text.append(
            character == '\t' ? 't' : character == '\n' ? 'n' : character == '\r' ? 'r' : '\\');
        start = index + 1;
      }
    }
    if (start == 0) {
      text.append(cell);
    } else {
      text.append(cell, start, cell.length());
    }
  }

  void endRow() throws SQLException {
    if (text.append('\n').length() >= PART_CHARS) {
      sendText();
    }
  }

  void finish() throws SQLException {
    sendText();
    watchdog.runCall(copy::endCopy);
  }

  private void sendText() throws SQLException {
    byte[] bytes = text.toString().getBytes(StandardCharsets.UTF_8);
    text.setLength(0);
    watchdog.runStatements(() -> copy.writeToCopy(bytes, 0, bytes.length));
  }
}
