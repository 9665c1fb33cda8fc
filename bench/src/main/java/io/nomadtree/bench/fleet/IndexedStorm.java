package io.nomadtree.bench.fleet;

import io.nomadtree.bench.features.IndexBenchmark;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.simulator.fleet.StormObserver;
import io.nomadtree.simulator.report.SyncTiming;
import java.io.IOException;

/** Builds two indexes before the storm that {@code next} measures. Each order adds an entry. */
record IndexedStorm(StormObserver next) implements StormObserver {
  @Override
  public void onStormStart(LocalCluster cluster) throws IOException, InterruptedException {
    IndexBenchmark.buildIndexes(new JsonClient(cluster.getEndpoint()));
    next.onStormStart(cluster);
  }

  @Override
  public void onReply(SyncTiming timing) {
    next.onReply(timing);
  }

  @Override
  public void onStormEnd() throws IOException, InterruptedException {
    next.onStormEnd();
  }
}
