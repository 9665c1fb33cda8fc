package io.nomadtree.bench.nomadtree;

import io.nomadtree.bench.workload.*;
import io.nomadtree.server.cluster.*;
import java.nio.file.Path;
import java.util.List;

/** Takes a cluster's directory, a connection count and a duration in seconds. */
public final class Soak {
  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    LocalCluster cluster = LocalCluster.open(directory);
    TreeLayout layout = new TreeLayout("", 5000);
    TreeLoader loader = new TreeLoader(cluster, layout);
    loader.loadTree();
    Fleet fleet = new Fleet(cluster, directory, layout, loader.registerDevices());
    Scenario scenario = new Scenario(Integer.parseInt(arguments[1]), 5, 0, 1000, false, false);
    SyncLog log = new SyncLog();
    List<NomadtreeSession> sessions =
        ApiConnection.createAll(cluster, scenario.connectionCount()).stream()
            .map(connection -> new NomadtreeSession(connection, fleet, log, false))
            .toList();
    LoadDriver driver = new LoadDriver(scenario, sessions, 5000, fleet.getInitialSnapshot().timestamp());
    for (int i = 0; i < Integer.parseInt(arguments[2]) / 5; i++) {
      long startSeconds = System.currentTimeMillis() / 1000;
      System.out.println(startSeconds + " " + driver.measure(() -> {}).format(0));
    }
  }
}
