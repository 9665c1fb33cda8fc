package io.nomadtree.importer;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.server.runtime.Failures;
import java.io.PrintWriter;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Writes progress and bad rows to standard error, and counts rows. Only progress is thread-safe.
 */
final class Report {
  private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final PrintWriter errorOutput;
  private final String progressPrefix;
  private long lastProgressNanos = System.nanoTime();
  private String location = "";
  private long rowCount;
  private long errorCount;

  Report(PrintWriter errorOutput) {
    this(errorOutput, "");
  }

  Report(PrintWriter errorOutput, String progressPrefix) {
    this.progressPrefix = progressPrefix;
    this.errorOutput = errorOutput;
  }

  /** Counts the row at {@code location}, and reports it if {@code action} rejects it. */
  void processRow(String location, Runnable action) {
    rowCount++;
    runRowAction(location, action);
  }

  /** Like {@link #processRow}, for a row that is already counted. */
  void runRowAction(String location, Runnable action) {
    this.location = location;
    try {
      action.run();
    } catch (BadRowException | NomadtreeException e) {
      // A NomadtreeException comes from the format checks, because actions wrap a request's
      // failure.
      reportError(location, Failures.describe(e));
    }
    reportProgress(() -> "read " + rowCount + " rows, up to " + location);
  }

  /** Counts and reports a row that could not be parsed. */
  void rejectRow(String location, String cause) {
    rowCount++;
    reportError(location, cause);
  }

  void reportError(String location, String cause) {
    errorCount++;
    reportNote(location, cause);
  }

  void reportNote(String location, String message) {
    errorOutput.println(location + ": " + message);
  }

  /** Prints at most one line every two seconds. */
  synchronized void reportProgress(Supplier<String> message) {
    long nowNanos = System.nanoTime();
    if (nowNanos - lastProgressNanos >= PROGRESS_INTERVAL_NANOS) {
      lastProgressNanos = nowNanos;
      errorOutput.println(progressPrefix + message.get());
    }
  }

  void setLocation(String location) {
    this.location = location;
  }

  /** Returns the file and line of the row that is being planned. */
  String getLocation() {
    return location;
  }

  long getRowCount() {
    return rowCount;
  }

  long getErrorCount() {
    return errorCount;
  }
}
