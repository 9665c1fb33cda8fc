package io.nomadtree.importer;

import io.nomadtree.client.ServerClient;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.WaitForArchiveRequest;
import io.nomadtree.protocol.WaitForArchiveResponse;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** One run of an import. The components are the options of {@code nomadtree import}. */
public record Importer(
    List<Path> inputs,
    String targetPath,
    @Nullable Path mappingFile,
    boolean hasParts,
    boolean isUpdate,
    ResendOrder resendOrder,
    boolean deletesMissing,
    DeletionLimit deletionLimit,
    @Nullable Long expectedRowCount,
    boolean isDryRun,
    boolean skipsBadRows,
    int jobCount,
    int parallelism,
    Duration timeout) {
  /** The heap for each buffered key, so that the buffer and the cache take about a quarter. */
  private static final int HEAP_BYTES_PER_KEY = 2048;

  /**
   * The line that reports a finished import, and the number of rows that it skipped.
   *
   * @param isUnarchived whether the cluster has an archive that does not hold the import yet
   */
  public record Summary(String text, long errorCount, boolean isUnarchived) {}

  /** Returns the name that identifies the part in {@code directory} across runs. */
  public static String getPartName(Path directory) throws IOException {
    return PartScheduler.getPartName(directory);
  }

  /**
   * Imports over the connection in {@code options}. Progress and bad rows go to {@code
   * errorOutput}.
   */
  public Summary importInputs(ClientOptions options, PrintWriter errorOutput)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    Mapping mapping = mappingFile == null ? null : Mapping.load(mappingFile);
    if (isUpdate && mapping != null) {
      mapping.checkAllNamed();
    }
    Report report = new Report(errorOutput);
    Uploader.Settings settings = new Uploader.Settings(options, timeout, parallelism);
    int threadCount = Math.min(jobCount, inputs.size());
    int maxBufferedNodeCount =
        Math.clamp(
            Runtime.getRuntime().maxMemory() / threadCount / HEAP_BYTES_PER_KEY,
            1,
            Integer.MAX_VALUE);
    try (ServerClient server = new ServerClient(options).withTimeout(timeout)) {
      InputImporter importer =
          new InputImporter(
              server,
              settings,
              mappingFile,
              mapping,
              new InputImporter.Options(skipsBadRows, expectedRowCount, isDryRun),
              maxBufferedNodeCount);
      InputImporter.Result result =
          hasParts
              ? new PartScheduler(
                      importer, new SharedTarget(server, targetPath, settings, report), errorOutput)
                  .importParts(inputs, threadCount)
              : importer.importInput(
                  inputs.getFirst(), selectTarget(server, settings, report), report);
      result.checkDifferences();
      return new Summary(
          formatResult(result), result.errorCount(), !isDryRun && !waitForArchive(server));
    }
  }

  /** Returns false if the cluster has an archive, and that has not caught up. */
  private static boolean waitForArchive(ServerClient server) {
    WaitForArchiveResponse reply =
        server.send(
            "/v1/archive/wait",
            WaitForArchiveRequest.getDefaultInstance(),
            WaitForArchiveResponse.parser());
    return !reply.hasArchived() || reply.getArchived();
  }

  private InputImporter.TargetOpener selectTarget(
      ServerClient server, Uploader.Settings settings, Report report) throws IOException {
    if (isUpdate) {
      Updater.Options options = new Updater.Options(deletesMissing, deletionLimit, isDryRun);
      return fingerprint -> new UpdateTarget(server, targetPath, fingerprint, options, resendOrder);
    }
    if (mappingFile == null && ExportReader.hasEnsuredRoot(inputs.getFirst(), targetPath)) {
      return fingerprint ->
          new SharedTarget(server, targetPath, settings, report)
              .createOnlyPart(fingerprint, settings, report);
    }
    return fingerprint -> new NewTarget(server, targetPath, fingerprint, report);
  }

  private String formatResult(InputImporter.Result result) {
    String timestamp = Timestamps.format(result.timestamp());
    if (!isUpdate) {
      return "%s %s at timestamp %s (rows: %d, nodes: %d, errors: %d)"
          .formatted(
              isDryRun ? "Would import" : "Imported",
              targetPath,
              timestamp,
              result.rowCount(),
              result.nodeCount() + (hasParts ? 0 : 1),
              result.errorCount());
    }
    Updater.Counts updates = result.updates();
    return "%s %s at timestamp %s (rows: %d, new nodes: %d, changed fields: %d, deleted nodes: %d, kept without a row: %d, errors: %d)"
        .formatted(
            isDryRun ? "Would update" : "Updated",
            targetPath,
            timestamp,
            result.rowCount(),
            result.nodeCount(),
            updates.changedFieldCount(),
            updates.deletedCount(),
            updates.keptCount(),
            result.errorCount());
  }
}
