package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.server.runtime.NodeMemory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EvictedPathsScriptTest extends ShardedTestBase {
  @Test
  void streamsGetEachChangeIfNoChangedPathFitsInTheCache() {
    startCluster(3, 3, /* hasArchive= */ false);
    cluster.restartWithMemory(_ -> new NodeMemory(16 << 10, Runnable::run));
    simulation.runFor(20_000);
    List<List<Long>> timestampsByNode = new ArrayList<>();
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      timestampsByNode.add(new ArrayList<>());
      var _ = watchAccounts(nodeId, "rep-" + nodeId, timestampsByNode.getLast()::add);
    }
    simulation.runFor(2000);

    for (int index = 0; index < 5; index++) {
      long timestamp = addOne();
      simulation.runFor(1500);
      assertThat(timestampsByNode).allMatch(timestamps -> timestamps.contains(timestamp));
    }
  }
}
