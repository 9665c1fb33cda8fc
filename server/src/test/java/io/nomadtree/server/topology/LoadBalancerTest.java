package io.nomadtree.server.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.protocol.ClusterMap;
import io.nomadtree.protocol.ClusterNode;
import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.server.proto.LeaderReport;
import io.nomadtree.server.proto.NodeReport;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Three nodes with six shards. Node N first leads the shards N and N + 3. */
class LoadBalancerTest {
  private static final List<Integer> FIRST_LEADERS = List.of(1, 2, 3, 1, 2, 3);

  private final LoadBalancer balancer = new LoadBalancer();
  private final int[] ratesByShardId = {0, 100, 100, 100, 100, 100, 100};
  private ClusterMap.Builder map = createMap(nodeId -> "host-" + nodeId);

  @Test
  void movesTheLeadershipThatLowersThePeakMostToTheLeastBusyFollower() {
    ratesByShardId[1] = 300;

    balance(0, FIRST_LEADERS, 95, 70, 60);

    assertThat(listPreferredLeaders()).containsExactly(1, 2, 3, 3, 2, 3);
    assertThat(balancer.holdsLeaders(LoadBalancer.HOLD_TICKS - 1)).isTrue();
    assertThat(balancer.holdsLeaders(LoadBalancer.HOLD_TICKS)).isFalse();
  }

  @Test
  void movesNothingWhileEveryNodeHasCapacity() {
    balance(0, FIRST_LEADERS, 89, 5, 5);

    assertThat(listPreferredLeaders()).isEqualTo(FIRST_LEADERS);
    assertThat(balancer.holdsLeaders(0)).isFalse();
  }

  @Test
  void movesNothingThatWouldOverloadTheReceiver() {
    balance(0, FIRST_LEADERS, 95, 80, 80);

    assertThat(listPreferredLeaders()).isEqualTo(FIRST_LEADERS);
  }

  @Test
  void movesNoSmallShardBetweenNodesWithSimilarLoad() {
    ratesByShardId[1] = 1000;

    balance(0, FIRST_LEADERS, 92, 75, 72);

    assertThat(listPreferredLeaders()).isEqualTo(FIRST_LEADERS);
  }

  @Test
  void movesNothingIfRequestsAreNotTheCause() {
    ratesByShardId[1] = 1;
    ratesByShardId[4] = 1;

    balance(0, FIRST_LEADERS, 100, 5, 5);

    assertThat(listPreferredLeaders()).isEqualTo(FIRST_LEADERS);
  }

  @Test
  void movesNothingWithinOneHost() {
    map = createMap(_ -> "localhost");

    balance(0, FIRST_LEADERS, 100, 5, 5);

    assertThat(listPreferredLeaders()).isEqualTo(FIRST_LEADERS);
  }

  @Test
  void waitsForATransferAndItsCooldownBeforeTheNext() {
    balance(0, FIRST_LEADERS, 100, 5, 10);
    List<Integer> secondLeaders = listPreferredLeaders();

    balance(1000, FIRST_LEADERS, 100, 5, 10);
    balance(1000 + LoadBalancer.NODE_COOLDOWN_TICKS - 1, secondLeaders, 100, 30, 10);
    assertThat(listPreferredLeaders()).containsExactly(2, 2, 3, 1, 2, 3);

    balance(1000 + LoadBalancer.NODE_COOLDOWN_TICKS, secondLeaders, 100, 30, 10);
    assertThat(listPreferredLeaders()).containsExactly(2, 2, 3, 3, 2, 3);
  }

  private void balance(long tick, List<Integer> leaders, int... cpuPercents) {
    Map<Integer, NodeReport> reports = new TreeMap<>();
    for (ClusterNode node : map.getNodesList()) {
      NodeReport.Builder report =
          NodeReport.newBuilder()
              .setNode(node)
              .setMinCpuPercent(cpuPercents[node.getId() - 1])
              .setMaxCpuPercent(cpuPercents[node.getId() - 1]);
      for (int shardId = 1; shardId <= leaders.size(); shardId++) {
        if (leaders.get(shardId - 1) == node.getId()) {
          report.addLeaders(
              LeaderReport.newBuilder()
                  .setStatus(ReplicaStatus.newBuilder().setShardId(shardId))
                  .setRequestsPerSecond(ratesByShardId[shardId]));
        }
      }
      reports.put(node.getId(), report.build());
    }
    balancer.balance(map, reports, tick);
  }

  private List<Integer> listPreferredLeaders() {
    return ClusterMaps.listDataShards(map).stream()
        .map(shard -> shard.getTargetNodeIds(0))
        .toList();
  }

  private static ClusterMap.Builder createMap(IntFunction<String> getHost) {
    List<ClusterNode> nodes =
        IntStream.rangeClosed(1, 3)
            .mapToObj(
                id ->
                    ClusterNode.newBuilder()
                        .setId(id)
                        .setHost(getHost.apply(id))
                        .setState(ClusterNode.State.ACTIVE)
                        .build())
            .toList();
    return ClusterMaps.createFoundingMap(nodes, 6, 3).toBuilder().clearNodes().addAllNodes(nodes);
  }
}
