package io.nomadtree.importer;

import io.nomadtree.client.ServerClient;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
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
    Options options,
    int maxBufferedNodeCount) {
  /**
   * What happens between the planning and the upload.
   *
   * @param expectedRowCount null if any count is valid
   */
  record Options(boolean skipsBadRows, @Nullable Long expectedRowCount, boolean isDryRun) {
    static final Options DEFAULT = new Options(false, null, false);
  }

  /**
   * An import whose transactions have all committed by {@code timestamp}.
   *
   * @param hasWritten false if earlier runs have committed them all
   * @param differences between the tree and the rows that this run did not write
   */
  record Result(
      long timestamp,
      long rowCount,
      long nodeCount,
      long errorCount,
      Updater.Counts updates,
      boolean hasWritten,
      TreeVerifier.Differences differences) {
    /** Adds the result of another part. Parts update nothing. */
    Result add(Result other) {
      return new Result(
          Math.max(timestamp, other.timestamp),
          rowCount + other.rowCount,
          nodeCount + other.nodeCount,
          errorCount + other.errorCount,
          updates,
          hasWritten || other.hasWritten,
          differences.add(other.differences));
    }

    /** Throws unless each row is in the tree. An import that was still incomplete allows edits. */
    void checkDifferences() throws IOException {
      String advice = "; pass --update to write the input's values, or import into a new node";
      if (differences.endedNode() != null) {
        throw new IOException(
            "all transactions of this input are decided, but the tree lacks "
                + differences.endedNode()
                + ": it was deleted or merged, or a retry has skipped it"
                + advice);
      }
      if (differences.editedNode() != null && !hasWritten) {
        throw new IOException(
            "this run wrote nothing: the input was imported before, and "
                + differences.editedNode()
                + " was edited since"
                + advice);
      }
    }
  }

  /** Finds the target of an input. */
  interface TargetOpener {
    ImportTarget openTarget(long fingerprint) throws InterruptedException;
  }

  /** Imports {@code input}. The result's {@code nodeCount} excludes the target. */
  Result importInput(Path input, TargetOpener opener, Report report)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    long fingerprint = computeFingerprint(input);
    ImportTarget target = opener.openTarget(fingerprint);
    try (PlanStore store = new PlanStore(maxBufferedNodeCount)) {
      Batcher batcher = new Batcher(target, store, report);
      Planner planner = new Planner(target, store, batcher, report);
      readInput(input, planner, report);
      if (computeFingerprint(input) != fingerprint) {
        throw new IOException("the input changed while it was read; this run imported nothing");
      }
      checkRows(target, report);
      target.checkPlan();
      if (!options.isDryRun()) {
        return uploadPlan(target, store, batcher, planner, report);
      }
      return new Result(
          target.getSnapshot().getTimestamp(),
          report.getRowCount(),
          planner.getNodeCount(),
          report.getErrorCount(),
          planner.getUpdateCounts(),
          /* hasWritten= */ false,
          TreeVerifier.Differences.NONE);
    }
  }

  private void checkRows(ImportTarget target, Report report) throws IOException {
    if (report.getErrorCount() > 0 && !options.skipsBadRows()) {
      throw new IOException(
          "this run imported nothing (errors: %d); %s"
              .formatted(report.getErrorCount(), target.getAdviceAfterBadRows()));
    }
    Long expectedRowCount = options.expectedRowCount();
    if (expectedRowCount != null && expectedRowCount != report.getRowCount()) {
      throw new IOException(
          "this run imported nothing: the input has %d rows, and --expect-rows is %d; a file can be truncated, or hold subtotals"
              .formatted(report.getRowCount(), expectedRowCount));
    }
  }

  private Result uploadPlan(
      ImportTarget target, PlanStore store, Batcher batcher, Planner planner, Report report)
      throws IOException, InterruptedException, ExecutionException {
    Uploader uploader = new Uploader(uploadSettings, target.getSnapshot().getEpoch(), report);
    TreeVerifier verifier = new TreeVerifier(server, store);
    Updater updater = planner.getUpdater();
    if (updater != null) {
      updater.expectListedNodes(verifier);
      checkListedNodes(verifier);
    }
    long timestamp;
    try {
      timestamp = uploader.uploadPlan(store, batcher, target, verifier);
    } catch (ExecutionException e) {
      // The verdict of a failed delete does not name the merged node.
      if (updater != null && e.getCause() instanceof IllegalStateException) {
        checkListedNodes(verifier);
      }
      throw e;
    }
    if (updater != null) {
      checkListedNodes(verifier);
    }
    return new Result(
        timestamp,
        report.getRowCount(),
        planner.getNodeCount(),
        report.getErrorCount(),
        planner.getUpdateCounts(),
        uploader.hasWritten(),
        updater == null ? verifier.findDifferences() : TreeVerifier.Differences.NONE);
  }

  private static void checkListedNodes(TreeVerifier verifier) throws IOException {
    String endedNode = verifier.findDifferences().endedNode();
    if (endedNode != null) {
      throw new IOException(
          "the update is incomplete: %s was merged or deleted after its snapshot; run the same command again"
              .formatted(endedNode));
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
