package io.nomadtree.bench.failover;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.server.runtime.DurableFiles;
import io.nomadtree.simulator.fleet.Simulation;
import io.nomadtree.simulator.fleet.SimulationOptions;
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
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command behind {@code bench/measure-failover}. */
@Command(
    name = "measure-failover",
    description = "Measure the waits of syncs, in ms, through faults and beside heavy neighbors.",
    showDefaultValues = true,
    sortOptions = false,
    mixinStandardHelpOptions = true)
@SuppressWarnings("NullAway.Init")
public final class FailoverBenchmark implements Callable<Integer> {
  private static final int DEVICES_PER_WAREHOUSE = 1000;
  private static final int DEVICES_PER_PROCESS = 15_000;
  private static final int RAMP_SECONDS = 8;

  /** The drills, by their names on the command line. */
  private enum DrillName {
    PAUSES,
    ROLLING_RESTART,
    FULL_RESTART,
    REPRICING,
    HEAVY_DEVICES,
    FLOODS,
    NEW_TABLETS,
    FAILED_COPYSET,
    KILLED_NODE,
    LOST_REGION,
    DISTANT_REGIONS;

    Drill createDrill() {
      return switch (this) {
        case PAUSES -> new NodeDrills.Pauses();
        case ROLLING_RESTART -> new NodeDrills.RollingRestart();
        case FULL_RESTART -> new NodeDrills.FullRestart();
        case REPRICING -> new LoadDrills.Repricing();
        case HEAVY_DEVICES -> new HeavyDevices();
        case FLOODS -> new LoadDrills.Floods();
        case NEW_TABLETS -> new LoadDrills.NewTablets();
        case FAILED_COPYSET -> new FailedCopyset();
        case KILLED_NODE -> new NodeDrills.KilledNode();
        case LOST_REGION -> new NodeDrills.LostRegion();
        case DISTANT_REGIONS -> new DistantRegions();
      };
    }

    @Override
    public String toString() {
      return formatName(this);
    }
  }

  @Option(names = "--workload-directory", hidden = true, required = true)
  private Path workloadDirectory;

  @Option(names = "--temporary-directory", hidden = true, required = true)
  private Path temporaryDirectory;

  @Option(names = "--cores", hidden = true, required = true, split = ",")
  private List<String> cores;

  @Option(names = "--next-class-path", hidden = true)
  private @Nullable String nextClassPath;

  @Option(names = "--server-core-count", description = "The other cores run the devices.")
  private int serverCoreCount = 12;

  @Option(names = "--load", description = "The arrivals, as a share of the saturated rate.")
  private double loadShare = 0.7;

  @Option(
      names = "--saturated-rate",
      split = ",",
      paramLabel = "DEPLOYMENT=RATE",
      description = "Use the result of an earlier run instead of measuring it.")
  private Map<Deployment, Integer> saturatedRates = new EnumMap<>(Deployment.class);

  @Option(names = "--only-saturated-rates", description = "Run no drill, only its closed loop.")
  private boolean skipsDrills;

  @Option(names = "--timeline", description = "Also print the longest wait of each second.")
  private boolean printsTimeline;

  @Option(names = "--jvm-option", description = "A further option of the nodes' JVMs.")
  private List<String> jvmOptions = new ArrayList<>();

  @Option(names = "--work-dir", description = "Keep the nodes' data and logs there.")
  private @Nullable Path workDirectory;

  @Parameters(paramLabel = "DRILL", description = "Of ${COMPLETION-CANDIDATES}.")
  private List<DrillName> drillNames = List.of(DrillName.values());

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new FailoverBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (serverCoreCount < 1 || serverCoreCount >= cores.size()) {
      throw new IllegalArgumentException(
          "--server-core-count=%d must be from 1 to %d"
              .formatted(serverCoreCount, cores.size() - 1));
    }
    if (nextClassPath != null) {
      measureDrill("rolling-upgrade", new RollingUpgrade(nextClassPath));
      return 0;
    }
    for (DrillName name : drillNames) {
      measureDrill(name.toString(), name.createDrill());
    }
    return 0;
  }

  private void measureDrill(String name, Drill drill) throws IOException, InterruptedException {
    int rate =
        drill.getFixedRate() > 0
            ? drill.getFixedRate()
            : (int) (loadShare * getSaturatedRate(drill.deployment));
    if (!skipsDrills) {
      printResult(name, runDrill(name, drill, rate), rate);
    }
  }

  private static String formatName(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  private int getSaturatedRate(Deployment deployment) throws IOException, InterruptedException {
    Integer rate = saturatedRates.get(deployment);
    if (rate == null) {
      Saturation drill = new Saturation(deployment);
      DrillRun run = runDrill(formatName(deployment), drill, drill.getFixedRate());
      rate = drill.computeRate(run.getAllWaits());
      saturatedRates.put(deployment, rate);
      System.out.printf("saturated: %s=%d %s%n", deployment, rate, run.formatCounters());
    }
    return rate;
  }

  /** Throws if the simulator's check fails, so that no figure is printed. */
  private DrillRun runDrill(String name, Drill drill, int rate)
      throws IOException, InterruptedException {
    Workload workload = readWorkload(drill, rate);
    Path path = (workDirectory == null ? temporaryDirectory : workDirectory).resolve(name);
    DrillRun.Cores split =
        new DrillRun.Cores(
            cores.subList(0, serverCoreCount), cores.subList(serverCoreCount, cores.size()));
    try (DrillCluster cluster = new DrillCluster(path, drill, split.server(), jvmOptions)) {
      DrillRun run = new DrillRun(drill, cluster, workload, split);
      Report report =
          Simulation.run(
              workload,
              new SimulationOptions(path, null, null, SimulationOptions.Hooks.NONE, null, run),
              new PrintWriter(System.err, true, StandardCharsets.UTF_8));
      if (!report.hasPassed()) {
        throw new IOException(name + " has failed:\n" + ReportWriter.formatSummary(report));
      }
      return run;
    } finally {
      if (workDirectory == null) {
        DurableFiles.deleteRecursively(path);
      }
    }
  }

  private Workload readWorkload(Drill drill, int rate) throws IOException {
    ObjectNode settings = new JsonMapper().createObjectNode();
    ArrayNode curve =
        settings
            .putObject("storm")
            .put("seconds", drill.stormSeconds)
            .put("maxConcurrentSyncCount", 0)
            .putArray("arrivalCurve");
    int deviceCount = 0;
    for (int second = 1; second <= drill.stormSeconds; second++) {
      int arrivalCount =
          drill.getFixedRate() > 0 ? rate : rate * Math.min(second, RAMP_SECONDS) / RAMP_SECONDS;
      curve.add(arrivalCount);
      deviceCount += arrivalCount;
    }
    settings
        .putObject("cluster")
        .put("nodeCount", drill.deployment.nodeCount)
        .put("shardCount", drill.deployment.getShardCount());
    settings
        .putObject("tree")
        .put("territoryCount", deviceCount)
        .put("warehouseCount", Math.ceilDiv(deviceCount, DEVICES_PER_WAREHOUSE));
    settings
        .putObject("fleet")
        .put("deviceCount", deviceCount)
        .put("processCount", 1 + Math.ceilDiv(deviceCount, DEVICES_PER_PROCESS));
    settings.putObject("backOffice").putObject("history").put("onlineOrderCount", deviceCount / 4);
    drill.configureWorkload(settings);
    Path file = Files.writeString(temporaryDirectory.resolve("options.json"), settings.toString());
    return WorkloadReader.readFiles(
        Stream.concat(
                Stream.of("saturation", "production", "overrides/deferred-replies", "failover")
                    .map(name -> workloadDirectory.resolve(name + ".json")),
                Stream.of(file))
            .toArray(Path[]::new));
  }

  private void printResult(String name, DrillRun run, int rate) {
    Waits waits = run.getReturningWaits();
    System.out.printf(
        Locale.ROOT,
        "%s: rate=%d normal_p99=%.0f %s%n",
        name,
        rate,
        waits
            .filterSyncs(
                sync ->
                    sync.getArrival() >= Drill.NORMAL_START_SECONDS
                        && sync.getEnd() < Drill.EVENT_START_SECONDS)
            .computePercentiles()
            .p99(),
        run.formatCounters());
    run.formatRows().forEach(row -> System.out.println("  " + row));
    if (printsTimeline) {
      System.out.println("  timeline " + waits.formatTimeline(run.workload.storm().seconds()));
    }
  }
}
