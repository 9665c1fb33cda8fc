package io.nomadtree.bench.nomadtree;

import io.nomadtree.bench.workload.Profiler;
import io.nomadtree.bench.workload.Scenario;
import io.nomadtree.bench.workload.ScenarioProperties;
import io.nomadtree.bench.workload.Workload;
import io.nomadtree.server.archive.ArchiveSettings.GatePolicy;
import io.nomadtree.server.cluster.ClusterDirectory;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.server.cluster.LocalClusterOptions;
import io.nomadtree.server.node.ArchiveConfiguration;
import io.nomadtree.server.node.NodeMain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.commons.io.FileUtils;

/**
 * Runs one scenario on a fresh copy of the loaded cluster, checks the result and prints it.
 *
 * <p>A server in service has compiled its code long before the morning sync, but the copy needs new
 * processes. So they run a server's default warm-up, and then serve a second, small tree, which
 * shares no node or device with the measured one.
 */
public final class LoadGenerator {
  private static final int JIT_WARMUP_DEVICE_COUNT = 1000;
  private static final int JIT_WARMUP_CONNECTION_COUNT = 24;

  private final TreeLayout measuredTree = new TreeLayout("", Workload.DEVICE_COUNT);
  private final TreeLayout warmupTree = new TreeLayout("warmup-", JIT_WARMUP_DEVICE_COUNT);
  private final Path clusterDirectory;
  private final ClusterTemplate template;
  private final Scenario scenario;
  private final int shardCount;
  private final int jitWarmupSeconds;
  private final int intervalSeconds;
  private final boolean restartsNodes;
  private final boolean hasArchive;
  private final boolean holdsSyncs;
  private final String profileFile;
  private final String profileEvent;

  private LoadGenerator(Path workDirectory, Path templateDirectory, ScenarioProperties properties) {
    scenario = Scenario.take(properties);
    shardCount = properties.takeInteger("shards", LocalClusterOptions.DEFAULT_SHARD_COUNT, 1);
    jitWarmupSeconds = properties.takeInteger("jit_warmup", 15, 0);
    intervalSeconds = properties.takeInteger("interval", 0, 0);
    restartsNodes = properties.takeBoolean("restart");
    hasArchive = !properties.takeBoolean("no_archive");
    holdsSyncs = properties.takeBoolean("hold_syncs");
    profileFile = properties.takeText("profile", "");
    profileEvent = properties.takeText("profile_event", "cpu");
    properties.checkAllTaken();
    clusterDirectory = workDirectory.resolve("cluster");
    template = new ClusterTemplate(templateDirectory.resolve("shards-" + shardCount));
  }

  /** Takes the work directory, template directory, server cores, node JVM options and scenario. */
  public static void main(String[] arguments) throws Exception {
    List<String> jvmOptions =
        Pattern.compile(" +")
            .splitAsStream(arguments[3])
            .filter(option -> !option.isEmpty())
            .toList();
    LoadGenerator generator =
        new LoadGenerator(
            Path.of(arguments[0]), Path.of(arguments[1]), new ScenarioProperties(arguments[4]));
    System.out.println(generator.run(arguments[2], jvmOptions));
  }

  private String run(String serverCores, List<String> extraJvmOptions) throws Exception {
    List<String> jvmOptions =
        new ArrayList<>(profileFile.isEmpty() ? List.of() : Profiler.JVM_OPTIONS);
    // As in `nomadtree server`. A local cluster has it off.
    jvmOptions.add("-XX:+AlwaysPreTouch");
    if (jitWarmupSeconds > 0) {
      jvmOptions.add(
          "-D" + NodeMain.WARM_UP_SECONDS_PROPERTY + "=" + NodeMain.DEFAULT_WARM_UP_SECONDS);
    }
    jvmOptions.addAll(extraJvmOptions);
    LocalClusterOptions options =
        LocalClusterOptions.createDefault().withShardCount(shardCount).withCpuList(serverCores);
    template.createIfMissing(
        options.withJvmOptions(extraJvmOptions), List.of(warmupTree, measuredTree));
    Progress.report("starting a copy of the loaded cluster");
    template.copyTo(clusterDirectory);
    ClusterDirectory.open(clusterDirectory)
        .editArchive(
            archive ->
                hasArchive
                    ? archive.withGate(
                        new GatePolicy(/* isRequired= */ false, holdsSyncs, /* holdsFeed= */ true))
                    : ArchiveConfiguration.NONE);
    try (LocalCluster cluster =
        LocalCluster.start(clusterDirectory, options.withJvmOptions(jvmOptions))) {
      try {
        cluster.awaitHealthy();
        cluster.awaitWarm();
        return runScenario(cluster) + " verification=passed";
      } finally {
        printWarnings(cluster);
      }
    } finally {
      FileUtils.deleteDirectory(clusterDirectory.toFile());
    }
  }

  private String runScenario(LocalCluster cluster) throws Exception {
    ScenarioRun run = createRun(cluster, measuredTree, scenario);
    if (jitWarmupSeconds > 0) {
      Progress.report("warming up the JIT compiler on a separate tree");
      Scenario warmup =
          new Scenario(
              JIT_WARMUP_CONNECTION_COUNT,
              jitWarmupSeconds,
              0,
              JIT_WARMUP_DEVICE_COUNT,
              false,
              false);
      createRun(cluster, warmupTree, warmup).measure(() -> {});
    }
    run.warmUp();
    if (restartsNodes) {
      for (int nodeId : cluster.getNodeIds()) {
        cluster.killNode(nodeId);
      }
    }
    Progress.report("measuring");
    String result;
    try (IntervalReporter _ = run.startReporter(intervalSeconds)) {
      cluster.startMissingNodes();
      result = measurePhase(cluster, run);
    }
    Progress.report("checking the answers of: " + result);
    run.checkAnswers();
    Progress.report("the checks passed");
    return result;
  }

  private String measurePhase(LocalCluster cluster, ScenarioRun run) throws Exception {
    if (profileFile.isEmpty()) {
      return run.measure(() -> {});
    }
    Profiler profiler = new Profiler(cluster, clusterDirectory);
    profiler.start(profileEvent);
    return run.measure(() -> profiler.stop(Path.of(profileFile)));
  }

  private ScenarioRun createRun(LocalCluster cluster, TreeLayout layout, Scenario runScenario)
      throws IOException {
    return new ScenarioRun(
        cluster,
        new Fleet(cluster, clusterDirectory, layout, template.readRegistrations(layout)),
        runScenario);
  }

  private static void printWarnings(LocalCluster cluster) throws IOException {
    for (int nodeId : cluster.getNodeIds()) {
      Files.readAllLines(cluster.getLogFile(nodeId)).stream()
          .filter(line -> line.contains("WARN") || line.contains("ERROR"))
          .limit(5)
          .forEach(line -> Progress.report("node " + nodeId + ": " + line));
    }
  }
}
