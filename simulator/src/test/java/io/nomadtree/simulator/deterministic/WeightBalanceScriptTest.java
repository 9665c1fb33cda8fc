package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ClusterSettings;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Operation;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.proto.ClusterChange;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.simulator.checker.CheckResult;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Six nodes have six shards, and node 4 starts with all three large ones. */
class WeightBalanceScriptTest {
  private static final int NODE_COUNT = 6;
  private static final List<Integer> LARGE_SHARD_IDS = List.of(2, 3, 4);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, NODE_COUNT, NODE_COUNT, RetentionPolicy.DEFAULT);
  private final SimulatedFleet fleet = new SimulatedFleet(simulation, cluster);
  private final SimulatedDevice office =
      fleet.addDevice(Principal.createAdministrator("office"), new MemoryStore());
  private final Random random = new Random(1);

  @Test
  void separatesLargeShardsWhileCommitsContinue() {
    office.getDevice().subscribe("/");
    fleet.drain(List.of(office));
    cluster.change(
        ClusterChange.newBuilder()
            .setConfigure(ClusterSettings.newBuilder().setSplitBytes(800_000)));
    LARGE_SHARD_IDS.forEach(shardId -> insertText(shardId, 150_000));
    assertThat(countLargeShardsOfFullestNode()).isEqualTo(3);

    for (int index = 0; index < 15; index++) {
      insertText(1 + index % NODE_COUNT, 10);
      simulation.runFor(5000);
    }
    cluster.awaitSettled();

    assertThat(countLargeShardsOfFullestNode()).isEqualTo(2);
    CheckResult result = fleet.finish();
    assertThat(result.isPassed()).as(result.formatSummary()).isTrue();
  }

  private void insertText(int shardId, int length) {
    long key = (shardId - 1) * Long.divideUnsigned(-1, NODE_COUNT) + (1L << 40);
    String text = new String(random.ints(length, '!', '~').toArray(), 0, length);
    Insert.Builder insert =
        Insert.newBuilder().setParent(NodeId.ROOT.toBytes()).setPlacementKey(key);
    office
        .getDevice()
        .transact(
            tx ->
                tx.set(tx.append(Operation.newBuilder().setInsert(insert).build()), "text", text));
    fleet.drain(List.of(office));
  }

  private long countLargeShardsOfFullestNode() {
    return IntStream.rangeClosed(1, NODE_COUNT)
        .mapToLong(
            nodeId ->
                LARGE_SHARD_IDS.stream()
                    .filter(
                        id -> cluster.getMap().getShards(id).getVoterNodeIdsList().contains(nodeId))
                    .count())
        .max()
        .orElseThrow();
  }
}
