package io.nomadtree.cli.bulk;

import io.nomadtree.client.ServerClient;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Checks and plans one input, and then uploads the plan. Several threads can use one instance.
 *
 * @param mappingFile null if the input is an export
 * @param maxBufferedNodeCount see {@link PlanStore}
 */
record InputImporter(
    ServerClient server,
    Uploader.Settings uploadSettings,
    @Nullable Path mappingFile,
    @Nullable Mapping mapping,
    boolean skipsBadRows,
    int maxBufferedNodeCount) {
  /** A complete import, which is visible at {@code timestamp}. */
  record Result(
      long timestamp, long rowCount, long nodeCount, long errorCount, Updater.Counts updates) {
    /** Adds the result of another part. Parts update nothing. */
    Result add(Result other) {
      return new Result(
          Math.max(timestamp, other.timestamp),
          rowCount + other.rowCount,
          nodeCount + other.nodeCount,
          errorCount + other.errorCount,
          updates);
    }
  }

  /**
   * Imports {@code input}. The result's {@code nodeCount} excludes the target.
   *
   * @param openTarget receives the fingerprint of the input
   */
  Result importInput(Path input, LongFunction<ImportTarget> openTarget, Report report)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    long fingerprint = computeFingerprint(input);
    ImportTarget target = openTarget.apply(fingerprint);
    try (PlanStore store = new PlanStore(maxBufferedNodeCount)) {
      Batcher batcher = new Batcher(target.getSeed(), store, report);
      Planner planner = new Planner(target, store, batcher, report);
      readInput(input, planner, report);
      if (computeFingerprint(input) != fingerprint) {
        throw new IOException("the input changed while it was read; this run imported nothing");
      }
      if (report.getErrorCount() > 0 && !skipsBadRows) {
        throw new IOException(
            "this run imported nothing (errors: %d); correct the input, or pass --skip-bad-rows"
                .formatted(report.getErrorCount()));
      }
      Uploader uploader = new Uploader(uploadSettings, target.getEpoch(), report);
      long timestamp =
          uploader.uploadPlan(
              store, batcher, target.begin(uploader), target.getAdviceAfterRefusal());
      return new Result(
          timestamp,
          report.getRowCount(),
          planner.getNodeCount(),
          report.getErrorCount(),
          planner.getUpdateCounts());
    }
  }

  private long computeFingerprint(Path input) throws IOException {
    Hasher hasher = new Hasher().addLong(Planner.VERSION);
    hasher.addFile(mappingFile == null ? input : mappingFile);
    if (mapping != null) {
      for (Mapping.Table table : mapping.tables()) {
        hasher.addFile(input.resolve(table.file()));
      }
    }
    return hasher.computeLong();
  }

  private void readInput(Path input, Planner planner, Report report) throws IOException {
    if (mapping == null) {
      ExportReader reader = new ExportReader(planner, report, server);
      reader.read(input);
      planner.finish(reader::resolveExternalReference);
      return;
    }
    List<TableReader> readers = new ArrayList<>();
    for (int index = 0; index < mapping.tables().size(); index++) {
      readers.add(new TableReader(mapping, index, planner, report));
      readers.getLast().read(input);
    }
    planner.drainDeferredRows(
        row ->
            report.runRowAction(
                row.location(), () -> readers.get(row.tableIndex()).resumeRow(row)));
    planner.finish(_ -> null);
  }
}
