package io.nomadtree.importer;

import io.nomadtree.server.runtime.Failures;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Imports the parts of a data set on several threads. After a failure it starts no further part,
 * and lets the running ones end. Used once.
 */
final class PartScheduler {
  private final InputImporter importer;
  private final SharedTarget target;
  private final PrintWriter errorOutput;
  private final AtomicInteger importedCount = new AtomicInteger();
  private volatile boolean hasFailed;

  PartScheduler(InputImporter importer, SharedTarget target, PrintWriter errorOutput) {
    this.importer = importer;
    this.target = target;
    this.errorOutput = errorOutput;
  }

  /** Returns the name that identifies the part in {@code directory} on every machine. */
  static String getPartName(Path directory) throws IOException {
    Path path = Files.exists(directory) ? directory.toRealPath() : directory;
    return Normalizer.normalize(String.valueOf(path.getFileName()), Normalizer.Form.NFC);
  }

  /** Returns the sum of the parts' results, or throws unless all of them are imported. */
  InputImporter.Result importParts(List<Path> directories, int jobCount)
      throws IOException, InterruptedException, ExecutionException {
    List<Callable<Optional<InputImporter.Result>>> jobs = new ArrayList<>();
    directories.forEach(directory -> jobs.add(() -> importPart(directory, directories.size())));
    InputImporter.Result total =
        new InputImporter.Result(
            0,
            0,
            0,
            0,
            Updater.Counts.NONE,
            /* hasWritten= */ false,
            TreeVerifier.Differences.NONE);
    try (ExecutorService executor = Executors.newFixedThreadPool(jobCount)) {
      for (Future<Optional<InputImporter.Result>> job : executor.invokeAll(jobs)) {
        total = job.get().map(total::add).orElse(total);
      }
    }
    if (hasFailed) {
      throw new IOException(
          "imported %d of %d parts; remove the causes above, and run the same command to resume"
              .formatted(importedCount.get(), directories.size()));
    }
    return total;
  }

  private Optional<InputImporter.Result> importPart(Path directory, int partCount)
      throws InterruptedException {
    if (hasFailed) {
      return Optional.empty();
    }
    Report report = new Report(errorOutput, directory + ": ");
    try {
      String name = getPartName(directory);
      InputImporter.Result result =
          importer.importInput(
              directory, fingerprint -> target.createPart(name, fingerprint), report);
      report.reportNote(
          directory.toString(),
          "imported %d rows; %d of %d parts are complete"
              .formatted(result.rowCount(), importedCount.incrementAndGet(), partCount));
      return Optional.of(result);
    } catch (IOException | SQLException | ExecutionException | RuntimeException e) {
      hasFailed = true;
      report.reportNote(directory.toString(), Failures.describe(e));
      return Optional.empty();
    }
  }
}
