package io.nomadtree.bench.failover;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.server.node.NodeMain;
import java.io.IOException;

/** What happens to the cluster during one storm. An instance runs once. */
abstract class Drill {
  /** Until then the arrivals ramp up, and the JIT compilers of nodes and devices work. */
  static final int NORMAL_START_SECONDS = 12;

  /** No event is earlier. The syncs since {@link #NORMAL_START_SECONDS} give the normal p99. */
  static final int EVENT_START_SECONDS = 18;

  final Deployment deployment;
  final int stormSeconds;

  Drill(Deployment deployment, int stormSeconds) {
    this.deployment = deployment;
    this.stormSeconds = stormSeconds;
  }

  /** Returns the arrivals a second, or 0 for a share of the saturated rate. */
  int getFixedRate() {
    return 0;
  }

  /** Returns the limit of each warm-up. */
  int getWarmUpSeconds() {
    return NodeMain.DEFAULT_WARM_UP_SECONDS;
  }

  /** Edits the settings that override the simulator's workload. */
  void configureWorkload(ObjectNode settings) {}

  /** Runs before the storm. */
  void prepareEvents(DrillRun run) throws IOException, InterruptedException {}

  /** Runs beside the storm, and adds the rows of the result to {@code run}. */
  abstract void runEvents(DrillRun run) throws Exception;
}
