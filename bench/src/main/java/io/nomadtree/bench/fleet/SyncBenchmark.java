package io.nomadtree.bench.fleet;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.bench.workload.Profiler;
import io.nomadtree.simulator.fleet.StormObserver;
import io.nomadtree.simulator.report.Percentiles;
import io.nomadtree.simulator.report.Report;
import io.nomadtree.simulator.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command behind {@code bench/measure-sync}. */
@Command(
    name = "measure-sync",
    description = "Measure the nodes' cost of Nordane's sync, with TLS, rules and the archive.",
    showDefaultValues = true,
    sortOptions = false,
    mixinStandardHelpOptions = true)
@SuppressWarnings("NullAway.Init")
public final class SyncBenchmark implements Callable<Integer> {
  private static final int DEVICES_PER_WAREHOUSE = 1000;
  private static final int DEVICES_PER_PROCESS = 15_000;
  private static final int LISTED_CLASS_COUNT = 30;

  @Option(names = "--devices", description = "The fleet. The last half of its syncs is measured.")
  private int deviceCount = 8000;

  @Option(names = "--rate", description = "Arrivals a second, or 0 for the saturated rate.")
  private int arrivalRate;

  @Option(names = "--feed", description = "Add a consumer of the feed.")
  private boolean hasFeedConsumer;

  @Option(names = "--indexes", description = "Declare indexes on phone numbers and order statuses.")
  private boolean hasIndexes;

  @Option(names = "--mirror", description = "Mirror the orders into this PostgreSQL database.")
  private @Nullable String mirrorUrl;

  @Option(names = "--profile", description = "Write the nodes' collapsed stacks to this file.")
  private @Nullable Path profileFile;

  @Option(names = "--event", description = "The event of --profile: cpu, alloc, wall or lock.")
  private String profileEvent = "cpu";

  @Option(names = "--server-cores", description = "The nodes' cores, as for taskset.")
  private String serverCores = "";

  @Option(names = "--warm-up-seconds", description = "The limit of the nodes' own warm-up.")
  private int warmUpSeconds = 20;

  @Mixin private BenchmarkOptions common;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SyncBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Workload workload = readWorkload();
    int syncCount = workload.fleet().deviceCount() + workload.fleet().firstSyncDeviceCount();
    StormMeter meter =
        new StormMeter(
            syncCount,
            syncCount / 2,
            profileFile == null
                ? null
                : new StormMeter.ProfileRequest(
                    profileEvent, profileFile, common.temporaryDirectory));
    Path mappingFile = common.workloadDirectory.resolveSibling("postgres/mirror-tables.json");
    StormObserver observer =
        mirrorUrl == null ? meter : new MirrorMeter(meter, mappingFile, mirrorUrl, syncCount / 2);
    Report report =
        common.runSimulation(workload, hasIndexes ? new IndexedStorm(observer) : observer);
    if (profileFile != null) {
      ProfileSummary profile = new ProfileSummary(profileFile);
      printValues("% of the profile by class", profile.getSharesByClass(), 100, LISTED_CLASS_COUNT);
      printValues("% of the profile by package", profile.getSharesByPackage(), 100, 25);
    }
    if (!report.hasPassed()) {
      return 1;
    }
    printResult(meter.getResult(), report, syncCount);
    return 0;
  }

  private Workload readWorkload() throws IOException {
    JsonMapper mapper = new JsonMapper();
    ObjectNode settings = mapper.createObjectNode();
    ArrayNode options =
        settings
            .putObject("cluster")
            .put("cpuList", serverCores)
            .putArray("jvmOptions")
            .add("-Dnomadtree.warmUpSeconds=" + warmUpSeconds)
            // A compiler thread that ends would take its CPU time with it.
            .add("-XX:-UseDynamicNumberOfCompilerThreads");
    Profiler.JVM_OPTIONS.forEach(options::add);
    common.jvmOptions.forEach(options::add);
    settings
        .putObject("tree")
        .put("territoryCount", deviceCount)
        .put("warehouseCount", Math.ceilDiv(deviceCount, DEVICES_PER_WAREHOUSE));
    settings
        .putObject("fleet")
        .put("deviceCount", deviceCount)
        .put("processCount", Math.ceilDiv(deviceCount, DEVICES_PER_PROCESS));
    settings.putObject("backOffice").putObject("history").put("onlineOrderCount", deviceCount);
    ObjectNode storm = settings.putObject("storm").put("hasFeedConsumer", hasFeedConsumer);
    if (arrivalRate > 0) {
      storm.put("seconds", Math.ceilDiv(deviceCount, arrivalRate)).put("maxConcurrentSyncCount", 0);
    }
    return common.readWorkload(
        List.of("saturation", "production", "overrides/deferred-replies"), settings);
  }

  private void printResult(StormMeter.Result result, Report report, int syncCount) {
    Counters counters = result.countersPerSync();
    printValues(
        "Counters for each sync",
        counters.groupValues(
            "nomadtree_",
            name -> name.contains("_total") ? name.replaceAll("shard=\"\\d+\",?|\"", "") : ""),
        1,
        40);
    printValues(
        "CPU ms for each sync by thread",
        counters.groupValues(NodeSampler.THREAD_MILLIS, name -> name),
        1,
        12);
    boolean isClosedLoop = report.workload().storm().maxConcurrentSyncCount() > 0;
    Percentiles waits =
        Percentiles.ofMicros(
            result.timings().stream()
                .mapToLong(
                    timing ->
                        timing.waitMicros() - (isClosedLoop ? timing.startDelayMicros() : 0)));
    double compilerMillis = StormMeter.getCompilerMillis(counters);
    System.out.printf(
        Locale.ROOT,
        "cpu_ms=%.2f jit_ms=%.2f syncs_per_second=%.0f p50_ms=%.1f p99_ms=%.1f allocated_mb=%.2f"
            + " context_switches=%.1f disk_write_kb=%.0f reply_kb=%.1f device_cpu_ms=%.2f"
            + " requests=%.2f violations=%d%n",
        counters.sumValues(NodeSampler.CPU_MILLIS) - compilerMillis,
        compilerMillis,
        result.syncsPerSecond(),
        waits.p50(),
        waits.p99(),
        counters.sumValues(NodeSampler.ALLOCATED_BYTES) / 1e6,
        counters.sumValues(NodeSampler.CONTEXT_SWITCHES),
        counters.sumValues(NodeSampler.IO + "write_bytes") / 1e3,
        report.traffic().meanDownloadBytes() / 1e3,
        report.deviceCpuSeconds() * 1000 / syncCount,
        report.requestsPerSync(),
        report.violationCount());
  }

  /** Prints the largest values that have a name. */
  private static void printValues(
      String title, Map<String, Double> values, double factor, int maxCount) {
    System.out.println(
        values.entrySet().stream()
            .filter(entry -> !entry.getKey().isEmpty() && entry.getValue() * factor >= 0.005)
            .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
            .limit(maxCount)
            .map(
                entry ->
                    String.format(
                        Locale.ROOT, "%12.2f  %s", entry.getValue() * factor, entry.getKey()))
            .collect(Collectors.joining("\n", title + ":\n", "")));
  }
}
