package io.nomadtree.bench.failover;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;

/** A closed loop on what remains of a deployment after its fault. */
final class Saturation extends Drill {
  private static final int DEVICE_COUNT = 12_000;

  Saturation(Deployment deployment) {
    super(deployment, 1);
  }

  @Override
  int getFixedRate() {
    return DEVICE_COUNT;
  }

  @Override
  void configureWorkload(ObjectNode settings) {
    settings
        .withObjectProperty("storm")
        .put("maxConcurrentSyncCount", deployment.saturatingSyncCount);
  }

  @Override
  void prepareEvents(DrillRun run) throws IOException {
    if (deployment.lostNodeCount == 1) {
      run.nodes.stopNode(1);
    }
  }

  @Override
  void runEvents(DrillRun run) {}

  /** Returns the syncs a second from half of the syncs, which warm the nodes up, to 95% of them. */
  int computeRate(Waits waits) {
    double[] ends = waits.syncs().stream().mapToDouble(Waits.Sync::getEnd).sorted().toArray();
    int first = ends.length / 2;
    int last = ends.length * 95 / 100;
    double rate = (last - first) / (ends[last] - ends[first]);
    int runningCount = deployment.lostNodeCount == 1 ? 2 : deployment.nodeCount;
    return (int) (rate * (deployment.nodeCount - deployment.lostNodeCount) / runningCount);
  }
}
