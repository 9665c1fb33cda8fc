package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.runtime.MemoryShare;
import io.nomadtree.server.runtime.NodeMemory;
import io.nomadtree.server.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeMemoryScriptTest {
  /** The last two have a {@code cacheMegabytes} above the heap. */
  @ParameterizedTest
  @CsvSource({"512, 204, 3", "1024, 409, 24", "2560, 1024, 24", "1024, 2048, 3", "2560, 4096, 3"})
  void replicasAndFullCachesFitBesideAllOtherShares(
      long heapMegabytes, long cacheMegabytes, int shardCount) {
    long heapBytes = heapMegabytes << 20;
    SimulatedCluster cluster =
        new SimulatedCluster(new Simulation(1), 1, shardCount, RetentionPolicy.DEFAULT);
    cluster.setCacheBytes(cacheMegabytes << 20);
    cluster.setEvaluationBytes(heapBytes / 8);
    List<NodeMemory> accounts = new ArrayList<>();
    cluster.restartWithMemory(
        _ -> {
          accounts.add(new NodeMemory(heapBytes, Runnable::run));
          return accounts.getLast();
        });
    cluster.awaitSettled();
    NodeMemory memory = accounts.getLast();
    assertThat(memory.getChargedBytes()).isGreaterThan((long) shardCount << 20);
    assertThat(memory.getCacheLimitBytes()).isGreaterThan(heapBytes * 2 / 5);

    for (MemoryShare share :
        List.of(
            MemoryShare.WRITE_BUFFERS,
            MemoryShare.REQUESTS,
            MemoryShare.RULE_SOURCES,
            MemoryShare.PEER_QUEUES,
            MemoryShare.USUAL_TASKS,
            MemoryShare.SHARED_TASKS)) {
      memory.reserveShare(share, Long.MAX_VALUE);
      assertThat(memory.getChargedBytes() + memory.getCacheLimitBytes()).isLessThan(heapBytes);
    }
  }
}
