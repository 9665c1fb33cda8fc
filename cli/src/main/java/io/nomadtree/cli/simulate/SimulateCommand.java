package io.nomadtree.cli.simulate;

import io.nomadtree.simulator.fleet.Simulation;
import io.nomadtree.simulator.fleet.SimulationOptions;
import io.nomadtree.simulator.fleet.StormObserver;
import io.nomadtree.simulator.report.Report;
import io.nomadtree.simulator.report.ReportWriter;
import io.nomadtree.simulator.workload.Workload;
import io.nomadtree.simulator.workload.WorkloadReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code simulate} command. It writes the report also for a run that did not pass. */
@Command(name = "simulate", description = "Run a fleet of devices, and check its history.")
@SuppressWarnings("NullAway.Init")
public final class SimulateCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--workload",
      paramLabel = "FILE",
      required = true,
      description =
          "The JSON workload; see docs/internals/simulator.md. A later file overrides an earlier one.")
  private Path[] workloadFiles;

  @Option(
      names = "--report",
      paramLabel = "FILE",
      required = true,
      description = "Receives the JSON report.")
  private Path reportFile;

  @Option(
      names = "--cluster",
      paramLabel = "DIR",
      description = "A running cluster with nothing at tree.root. By default one is started.")
  private @Nullable Path clusterDirectory;

  @Option(
      names = "--work-dir",
      paramLabel = "DIR",
      description = "Keeps the run's data, logs and histories. By default they are deleted.")
  private @Nullable Path workDirectory;

  @Option(
      names = "--sync-log",
      paramLabel = "FILE",
      description = "Receives a CSV row for each sync of the storm.")
  private @Nullable Path syncLogFile;

  @Option(
      names = "--after-load",
      paramLabel = "COMMAND",
      description = "A shell command to run when the tree is loaded.")
  private @Nullable String afterLoadCommand;

  @Option(
      names = "--before-storm",
      paramLabel = "COMMAND",
      description = "A shell command to run when the outboxes are full.")
  private @Nullable String beforeStormCommand;

  @Option(
      names = "--after-storm",
      paramLabel = "COMMAND",
      description = "A shell command to run between the storm and the audit.")
  private @Nullable String afterStormCommand;

  @ArgGroup(exclusive = false)
  private @Nullable RemoteOptions remote;

  static final class RemoteOptions {
    @Option(
        names = "--listen",
        paramLabel = "HOST:PORT",
        required = true,
        converter = AddressConverter.class,
        description = "Start no device processes, and wait for those of 'simulate-devices'.")
    private InetSocketAddress address;

    @Option(
        names = "--join-key-file",
        paramLabel = "FILE",
        required = true,
        description = "Holds the secret that the device processes present.")
    private Path joinKeyFile;

    SimulationOptions.RemoteDevices resolve() throws IOException {
      return new SimulationOptions.RemoteDevices(
          address, SimulateDevicesCommand.readJoinKey(joinKeyFile));
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Workload workload = WorkloadReader.readFiles(workloadFiles);
    SimulationOptions options =
        new SimulationOptions(
            clusterDirectory,
            workDirectory,
            remote == null ? null : remote.resolve(),
            new SimulationOptions.Hooks(afterLoadCommand, beforeStormCommand, afterStormCommand),
            syncLogFile,
            StormObserver.NONE);
    checkOutputFile("--report", reportFile);
    if (syncLogFile != null) {
      checkOutputFile("--sync-log", syncLogFile);
    }
    Report report = Simulation.run(workload, options, spec.commandLine().getErr());
    ReportWriter.writeJson(report, reportFile);
    PrintWriter output = spec.commandLine().getOut();
    output.print(ReportWriter.formatSummary(report));
    output.flush();
    return report.hasPassed() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  /** Fails before a long run, and not after it. */
  private static void checkOutputFile(String option, Path file) throws IOException {
    Path directory = file.toAbsolutePath().getParent();
    if (directory == null || Files.isDirectory(file)) {
      throw new IOException(option + " " + file + " is a directory");
    }
    if (!Files.isDirectory(directory)) {
      Files.createDirectories(directory);
    }
    if (!Files.isWritable(Files.exists(file) ? file : directory)) {
      throw new IOException(option + " " + file + " is not writable");
    }
  }
}
