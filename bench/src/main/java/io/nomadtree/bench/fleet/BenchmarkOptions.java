package io.nomadtree.bench.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.simulator.fleet.Simulation;
import io.nomadtree.simulator.fleet.SimulationOptions;
import io.nomadtree.simulator.fleet.StormObserver;
import io.nomadtree.simulator.report.Report;
import io.nomadtree.simulator.report.ReportWriter;
import io.nomadtree.simulator.workload.Workload;
import io.nomadtree.simulator.workload.WorkloadReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options of every benchmark that runs the fleet simulator. */
@SuppressWarnings("NullAway.Init")
final class BenchmarkOptions {
  @Option(names = "--workload-directory", hidden = true, required = true)
  Path workloadDirectory;

  @Option(names = "--temporary-directory", hidden = true, required = true)
  Path temporaryDirectory;

  @Option(names = "--jvm-option", description = "A further option of the nodes' JVMs.")
  List<String> jvmOptions = new ArrayList<>();

  @Option(names = "--report", description = "Write the simulator's JSON report to this file.")
  private @Nullable Path reportFile;

  @Option(names = "--work-dir", description = "Keep the nodes' data and logs there.")
  private @Nullable Path workDirectory;

  @Parameters(paramLabel = "WORKLOAD", description = "Files that override the workload.")
  private List<Path> overrideFiles = new ArrayList<>();

  /** Applies the named files of bench/workloads, then {@code settings}, then the user's files. */
  Workload readWorkload(List<String> names, JsonNode settings) throws IOException {
    List<Path> files = new ArrayList<>();
    names.forEach(name -> files.add(workloadDirectory.resolve(name + ".json")));
    files.add(Files.writeString(temporaryDirectory.resolve("options.json"), settings.toString()));
    files.addAll(overrideFiles);
    return WorkloadReader.readFiles(files.toArray(Path[]::new));
  }

  /** Prints the simulator's summary if the run fails. */
  Report runSimulation(Workload workload, StormObserver observer)
      throws IOException, InterruptedException {
    Report report =
        Simulation.run(
            workload,
            new SimulationOptions(
                null, workDirectory, null, SimulationOptions.Hooks.NONE, null, observer),
            new PrintWriter(System.err, true, StandardCharsets.UTF_8));
    if (reportFile != null) {
      ReportWriter.writeJson(report, reportFile);
    }
    if (!report.hasPassed()) {
      System.out.print(ReportWriter.formatSummary(report));
    }
    return report;
  }
}
