package io.nomadtree.simulator.report;

import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;

/** Formats a report as a JSON file and as a summary for the terminal. */
public final class ReportWriter {
  private ReportWriter() {}

  public static void writeJson(Report report, Path file) throws IOException {
    new JsonMapper().writerWithDefaultPrettyPrinter().writeValue(file.toFile(), report);
  }

  public static String formatSummary(Report report) {
    StringBuilder text = new StringBuilder();
    appendLine(
        text,
        "%-17s %8s %10s %10s %10s %18s",
        "Cohort",
        "Devices",
        "p50 ms",
        "p99 ms",
        "max ms",
        "Orders committed");
    report.cohorts().forEach((name, cohort) -> appendCohort(text, name, cohort));
    appendLine(
        text,
        "%n%,d transactions committed and %,d refused; %.1f syncs/s; %.1f server CPU seconds",
        report.committedCount(),
        report.refusedCount(),
        report.syncsPerSecond(),
        report.serverCpuSeconds());
    appendLine(
        text,
        "Backlog: %s, at most %.0f devices; %.2f requests and %.2f failed connects for each sync",
        report.backlog().isGrowing() ? "growing" : "not growing",
        report.backlog().max(),
        report.requestsPerSync(),
        report.failedConnectsPerSync());
    report.check().violations().stream().limit(10).forEach(line -> appendLine(text, "%s", line));
    appendLine(
        text,
        "%s",
        report.hasPassed()
            ? "PASSED: 0 violations"
            : "FAILED: " + String.join("; ", report.failures()));
    return text.toString();
  }

  private static void appendCohort(StringBuilder text, String name, Report.Cohort cohort) {
    if (cohort.deviceCount() == 0) {
      return;
    }
    Tally orders = cohort.orders();
    appendLine(
        text,
        "%-17s %,8d %,10.1f %,10.1f %,10.1f %18s",
        name,
        cohort.deviceCount(),
        cohort.waitMillis().p50(),
        cohort.waitMillis().p99(),
        cohort.waitMillis().max(),
        orders.equals(Tally.EMPTY)
            ? "-"
            : String.format(Locale.ROOT, "%.3f%%", 100 * orders.getCommittedShare()));
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private static void appendLine(StringBuilder text, String format, Object... arguments) {
    text.append(String.format(Locale.ROOT, format, arguments)).append(System.lineSeparator());
  }
}
