package io.nomadtree.bench.nomadtree;

import io.nomadtree.bench.workload.Scenario;
import io.nomadtree.bench.workload.ScenarioProperties;
import io.nomadtree.bench.workload.Workload;
import io.nomadtree.server.cluster.LocalCluster;
import java.nio.file.Path;

/**
 * Loads the workload's tree into a running cluster, which can be on other machines and prune its
 * history, runs one scenario on it, and checks the result.
 */
public final class SoakBenchmark {
  private SoakBenchmark() {}

  /** Takes the directory of an empty cluster, and the scenario. */
  public static void main(String[] arguments) throws Exception {
    ScenarioProperties properties = new ScenarioProperties(arguments[1]);
    Scenario scenario = Scenario.take(properties);
    int intervalSeconds = properties.takeInteger("interval", 60, 0);
    long minStoredBytes = (long) properties.takeInteger("min_stored_mib", 0, 0) << 20;
    properties.checkAllTaken();
    Path directory = Path.of(arguments[0]);
    LocalCluster cluster = LocalCluster.open(directory);
    cluster.awaitHealthy();
    cluster.awaitWarm();

    Progress.report("loading the tree");
    TreeLayout layout = new TreeLayout("", Workload.DEVICE_COUNT);
    TreeLoader loader = new TreeLoader(cluster, layout);
    loader.loadTree();
    Fleet fleet = new Fleet(cluster, directory, layout, loader.registerDevices());
    ScenarioRun run = new ScenarioRun(cluster, fleet, scenario);
    run.warmUp();
    run.fillStores(minStoredBytes);
    Progress.report("measuring");
    String result;
    IntervalReporter reporter = run.startReporter(intervalSeconds);
    try (reporter) {
      result = run.measure(() -> {});
    }
    result += reporter.compareLastWithFirst();
    Progress.report("checking the answers of: " + result);
    // Each device's pin keeps the history of its last sync.
    run.checkAnswers(Workload.DEVICE_COUNT / 2);
    System.out.println(result + " verification=passed");
  }
}
