package io.nomadtree.server.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.protocol.ClusterMap;
import io.nomadtree.protocol.ClusterNode;
import io.nomadtree.protocol.ClusterShard;
import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.server.proto.LeaderReport;
import io.nomadtree.server.proto.NodeReport;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Twelve nodes in four copysets have 48 shards. */
class WeightBalancerTest {
  private static final int NODE_COUNT = 12;
  private static final int SHARD_COUNT = 48;
  private static final long GIBIBYTE = 1 << 30;

  private final WeightBalancer balancer = new WeightBalancer();
  private final ClusterMap.Builder map = createMap();
  private final long[] bytesByShardId = new long[SHARD_COUNT + 1];
  private final int[] ratesByShardId = new int[SHARD_COUNT + 1];
  private int silentNodeId;
  private long tick;

  @Test
  void evensOutBytesAndKeepsThePlacements() {
    Arrays.setAll(bytesByShardId, id -> isOnFirstNode(id) ? 8 * GIBIBYTE : GIBIBYTE);
    List<String> placements = listPlacements();

    assertThat(countExchanges(30)).isBetween(1, 9);

    assertThat(computePeakWeight(id -> bytesByShardId[id])).isLessThanOrEqualTo(1.25);
    assertThat(listPlacements()).isEqualTo(placements);
  }

  @Test
  void evensOutRequestsOnlyAfterAnHour() {
    Arrays.setAll(ratesByShardId, id -> isOnFirstNode(id) ? 100 : 10);

    assertThat(countExchanges(59)).isZero();
    assertThat(countExchanges(30)).isPositive();

    assertThat(computePeakWeight(id -> ratesByShardId[id])).isLessThanOrEqualTo(1.25);
  }

  @Test
  void comesToRestWithRandomWeightsAndOneHugeShard() {
    Random random = new Random(1);
    Arrays.setAll(bytesByShardId, _ -> (long) (random.nextExponential() * GIBIBYTE));
    Arrays.setAll(ratesByShardId, _ -> (int) (random.nextExponential() * 50));
    bytesByShardId[7] = 40 * GIBIBYTE;

    assertThat(countExchanges(120)).isPositive();
    assertThat(countExchanges(120)).isZero();
  }

  @Test
  void movesNothingInASmallCluster() {
    Arrays.setAll(bytesByShardId, id -> isOnFirstNode(id) ? GIBIBYTE / 20 : 0);

    assertThat(countExchanges(10)).isZero();
  }

  @Test
  void movesNothingWhileANodeIsSilent() {
    Arrays.setAll(bytesByShardId, id -> isOnFirstNode(id) ? 8 * GIBIBYTE : GIBIBYTE);
    silentNodeId = NODE_COUNT;

    assertThat(countExchanges(10)).isZero();
  }

  /** Runs the balancer once a minute, and completes each move at once. */
  private int countExchanges(int minuteCount) {
    int exchangeCount = 0;
    for (int minute = 0; minute < minuteCount; minute++) {
      ClusterMap before = map.build();
      tick += WeightBalancer.INTERVAL_TICKS;
      balancer.balance(map, createReports(), tick);
      exchangeCount += map.build().equals(before) ? 0 : 1;
      for (ClusterShard.Builder shard : map.getShardsBuilderList()) {
        shard.clearVoterNodeIds().addAllVoterNodeIds(shard.getTargetNodeIdsList());
        shard.setConfiguredTargetVersion(shard.getTargetVersion());
        shard.clearHostNodeIds().addAllHostNodeIds(shard.getTargetNodeIdsList());
      }
    }
    return exchangeCount;
  }

  private Map<Integer, NodeReport> createReports() {
    Map<Integer, NodeReport> reports = new TreeMap<>();
    for (ClusterNode node : map.getNodesList()) {
      NodeReport.Builder report = NodeReport.newBuilder().setNode(node);
      for (int shardId = 1; shardId <= SHARD_COUNT; shardId++) {
        if (map.getShards(shardId).getTargetNodeIds(0) == node.getId()) {
          report.addLeaders(
              LeaderReport.newBuilder()
                  .setStatus(
                      ReplicaStatus.newBuilder()
                          .setShardId(shardId)
                          .setStoredBytes(bytesByShardId[shardId]))
                  .setRequestsPerSecond(ratesByShardId[shardId]));
        }
      }
      reports.put(node.getId(), report.build());
    }
    reports.remove(silentNodeId);
    return reports;
  }

  private boolean isOnFirstNode(int shardId) {
    return shardId > 0 && map.getShards(shardId).getTargetNodeIdsList().contains(1);
  }

  /** Returns the highest sum of a node, divided by the mean. */
  private double computePeakWeight(IntToLongFunction getAmount) {
    long[] sums = new long[NODE_COUNT + 1];
    for (int shardId = 1; shardId <= SHARD_COUNT; shardId++) {
      for (int nodeId : map.getShards(shardId).getTargetNodeIdsList()) {
        sums[nodeId] += getAmount.applyAsLong(shardId);
      }
    }
    return (double) Arrays.stream(sums).max().orElseThrow()
        * NODE_COUNT
        / Arrays.stream(sums).sum();
  }

  private List<String> listPlacements() {
    return map.getShardsList().stream()
        .map(shard -> shard.getTargetNodeIdsList().toString())
        .sorted()
        .toList();
  }

  private static ClusterMap.Builder createMap() {
    List<ClusterNode> nodes =
        IntStream.rangeClosed(1, NODE_COUNT)
            .mapToObj(
                id -> ClusterNode.newBuilder().setId(id).setState(ClusterNode.State.ACTIVE).build())
            .toList();
    return ClusterMaps.createFoundingMap(nodes, Copysets.divideNodes(nodes, 3), SHARD_COUNT, 3)
        .toBuilder()
        .clearNodes()
        .addAllNodes(nodes);
  }
}
