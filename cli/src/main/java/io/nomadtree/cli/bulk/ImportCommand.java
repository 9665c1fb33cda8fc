package io.nomadtree.cli.bulk;

import io.nomadtree.cli.ArchiveWarning;
import io.nomadtree.cli.ConnectionOptions;
import io.nomadtree.cli.DurationConverter;
import io.nomadtree.cli.device.EndpointConnection;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.importer.DeletionLimit;
import io.nomadtree.importer.Importer;
import io.nomadtree.importer.ResendOrder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/**
 * {@code nomadtree import}: one input into a new node or an existing one, or parts into a shared
 * one.
 */
@Command(
    name = "import",
    description = "Import CSV or JSON Lines tables, or an export. Run it again to resume.")
@SuppressWarnings("NullAway.Init")
public final class ImportCommand implements Callable<Integer> {
  private static final int EXIT_CODE_SKIPPED_ROWS = 3;
  private static final int MAX_PARALLELISM = 256;

  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;

  @Parameters(
      paramLabel = "INPUT",
      arity = "1..*",
      description = "With --mapping, the directory that holds its files. Otherwise an export.")
  private List<Path> inputs;

  @Option(
      names = "--into",
      paramLabel = "PATH",
      required = true,
      description = "The node to create and fill. Its parent must exist.")
  private String targetPath;

  @Option(
      names = "--mapping",
      paramLabel = "FILE",
      description = "Describes how tables become nodes.")
  private @Nullable Path mappingFile;

  @Option(
      names = "--parts",
      description =
          "Each INPUT is one part of a data set. --into can exist, and other processes can import other parts at the same time.")
  private boolean hasParts;

  @Option(
      names = "--update",
      description = "--into exists. Match nodes by name, and write only what differs.")
  private boolean isUpdate;

  @Option(
      names = "--delete-missing",
      description =
          "With --update, delete the childless siblings of the input's nodes that it lacks.")
  private boolean deletesMissing;

  @Option(
      names = "--max-deletes",
      paramLabel = "N|N%",
      description =
          "With --delete-missing, write nothing if a file would delete more of its nodes (default: 10%%).")
  private @Nullable String maxDeletes;

  @Option(
      names = "--before-resends",
      description =
          "With --update, do not wait for the devices to resend their work after a restore.")
  private boolean precedesResends;

  @Option(
      names = "--after-resends",
      paramLabel = "EPOCH",
      description =
          "With --update, confirm that the devices which are newer than the backup have synced since the restore that began EPOCH.")
  private @Nullable Integer resentEpoch;

  @Option(
      names = "--expect-rows",
      paramLabel = "N",
      description = "Write nothing unless the files together have this many rows.")
  private @Nullable Long expectedRowCount;

  @Option(
      names = "--dry-run",
      description = "Check the input and print what would change, without writing.")
  private boolean isDryRun;

  @Option(
      names = "--jobs",
      paramLabel = "N",
      description = "The number of parts in progress (default: the number of cores).")
  private int jobCount = Math.min(Runtime.getRuntime().availableProcessors(), MAX_PARALLELISM);

  @Option(
      names = "--skip-bad-rows",
      description = "Import the valid rows and exit with 3, instead of importing nothing.")
  private boolean skipsBadRows;

  @Option(
      names = "--parallelism",
      paramLabel = "N",
      description =
          "The number of transactions in flight for each input (default: ${DEFAULT-VALUE}).")
  private int parallelism = 8;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      defaultValue = "5m",
      description = "How long to retry one request (default: ${DEFAULT-VALUE}).")
  private Duration timeout;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException, ExecutionException {
    checkOptions();
    return importInput(EndpointConnection.createClientOptions(connection));
  }

  /** Runs the command over the connection in {@code options}, and returns the exit code. */
  public int importInput(ClientOptions options)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    Importer.Summary summary =
        new Importer(
                inputs,
                targetPath,
                mappingFile,
                hasParts,
                isUpdate,
                new ResendOrder(precedesResends, resentEpoch),
                deletesMissing,
                parseDeletionLimit(),
                expectedRowCount,
                isDryRun,
                skipsBadRows,
                jobCount,
                parallelism,
                timeout)
            .importInputs(options, spec.commandLine().getErr());
    spec.commandLine().getOut().println(summary.text());
    if (summary.isUnarchived()) {
      ArchiveWarning.printWarning(spec);
    }
    return summary.errorCount() > 0 ? EXIT_CODE_SKIPPED_ROWS : ExitCode.OK;
  }

  private DeletionLimit parseDeletionLimit() {
    try {
      return maxDeletes == null ? DeletionLimit.DEFAULT : DeletionLimit.parse(maxDeletes);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
  }

  private void checkOptions() throws IOException {
    if (isUpdate && (hasParts || mappingFile == null)) {
      throw createUsageError("--update needs --mapping, and excludes --parts");
    }
    if (deletesMissing && (!isUpdate || skipsBadRows)) {
      throw createUsageError(
          "--delete-missing needs --update, and excludes --skip-bad-rows, since it would delete the nodes of bad rows");
    }
    if ((precedesResends || resentEpoch != null) && !isUpdate) {
      throw createUsageError("--before-resends and --after-resends need --update");
    }
    if (maxDeletes != null && !deletesMissing) {
      throw createUsageError("--max-deletes needs --delete-missing");
    }
    if (isDryRun && (hasParts || mappingFile == null)) {
      throw createUsageError("--dry-run needs --mapping, and excludes --parts");
    }
    if (expectedRowCount != null && (inputs.size() > 1 || mappingFile == null)) {
      throw createUsageError("--expect-rows needs --mapping and one INPUT");
    }
    checkRange("--parallelism", parallelism);
    checkRange("--jobs", jobCount);
    if (hasParts ? mappingFile == null : inputs.size() > 1) {
      throw createUsageError(hasParts ? "--parts needs --mapping" : "several INPUTs need --parts");
    }
    if (!hasParts && !isUpdate && targetPath.equals("/")) {
      throw createUsageError("--into / always exists; give the path of a new node");
    }
    Set<String> partNames = new HashSet<>();
    for (Path input : inputs) {
      if (Files.exists(input) && Files.isDirectory(input) != (mappingFile != null)) {
        throw createUsageError(
            "INPUT " + input + " must be a directory with --mapping, and an export without it");
      }
      if (!partNames.add(Importer.getPartName(input))) {
        throw createUsageError(
            "INPUT " + input + " has the name of another; each part needs its own");
      }
    }
  }

  private void checkRange(String option, int value) {
    if (value < 1 || value > MAX_PARALLELISM) {
      throw createUsageError(option + " " + value + " must be from 1 to " + MAX_PARALLELISM);
    }
  }

  private ParameterException createUsageError(String message) {
    return new ParameterException(spec.commandLine(), message);
  }
}
