package io.nomadtree.bench.failover;

import com.fasterxml.jackson.databind.node.ObjectNode;

/** A storm on nodes that are 80 ms apart, during which the popular products sell out. */
final class DistantRegions extends Drill {
  private static final int RATE = 250;
  private static final int INITIAL_STOCK = 2000;
  private static final int MEASURED_SECONDS = 18;

  DistantRegions() {
    super(Deployment.THREE_DISTANT_REGIONS, NORMAL_START_SECONDS + MEASURED_SECONDS);
  }

  @Override
  int getFixedRate() {
    return RATE;
  }

  @Override
  void configureWorkload(ObjectNode settings) {
    settings.withObjectProperty("tree").put("initialStock", INITIAL_STOCK);
  }

  @Override
  void runEvents(DrillRun run) {
    run.addRow(
        "distant-regions",
        waits -> waits.filterOverlapping(NORMAL_START_SECONDS, stormSeconds).formatPercentiles());
  }
}
