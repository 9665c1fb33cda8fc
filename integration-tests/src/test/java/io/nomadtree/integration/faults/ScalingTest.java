package io.nomadtree.integration.faults;

import static io.nomadtree.integration.faults.Conditions.waitUntil;

import io.nomadtree.protocol.ClusterNode;
import io.nomadtree.protocol.ClusterSettings;
import io.nomadtree.protocol.DrainNodeRequest;
import io.nomadtree.protocol.SplitShardRequest;
import io.nomadtree.server.cluster.AdminClient;
import io.nomadtree.server.cluster.ClusterStatus;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Grows, splits, repairs and shrinks one cluster under load. */
final class ScalingTest extends FaultTestBase {
  @Test
  void keepsEveryPromiseWhileAllFoundingNodesAreReplaced() throws Exception {
    DeviceLoad load = startLoad();
    AdminClient client = cluster.getClient();

    addNodes(3);
    cluster.awaitSettled();
    for (int shardId = 1; shardId <= 3; shardId++) {
      long splitKey = cluster.getShardMap().getShard(shardId).range().firstKey() + (1L << 31);
      client.splitShard(
          SplitShardRequest.newBuilder().setShardId(shardId).setSplitKey(splitKey).build());
      load.awaitProgress();
      cluster.awaitSettled();
    }
    waitUntil(
        "each node leads one shard",
        () ->
            cluster.getStatus().shards().stream()
                .map(ClusterStatus.Shard::leaderNodeId)
                .collect(Collectors.toSet())
                .containsAll(cluster.getNodeIds()));

    client.configureCluster(ClusterSettings.newBuilder().setReplaceAfterSeconds(3).build());
    cluster.killNode(1);
    waitUntil("node 1 is replaced", () -> listHosts().stream().noneMatch(nodeId -> nodeId == 1));
    client.configureCluster(ClusterSettings.newBuilder().setReplaceAfterSeconds(0).build());
    for (int nodeId : List.of(4, 5, 6)) {
      client.awaitStatus(status -> status.hasNodeIn(nodeId, ClusterNode.State.ACTIVE));
    }
    load.awaitProgress();

    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      client.drainNode(DrainNodeRequest.newBuilder().setNodeId(nodeId).build());
    }
    cluster.killNode(4);
    cluster.startNode(4);
    waitUntil("the founding nodes are drained", () -> listHosts().equals(Set.of(4, 5, 6)));
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      cluster.forgetNode(nodeId);
    }
    load.awaitProgress();

    cluster.awaitHealthy();
    killAllNodes();
    cluster.getNodeIds().forEach(this::clearSharedMemory);
    cluster.startMissingNodes();
    load.awaitProgress();
  }

  private Set<Integer> listHosts() throws IOException {
    return cluster.getStatus().checkHasMap().getShardsList().stream()
        .flatMap(shard -> shard.getHostNodeIdsList().stream())
        .collect(Collectors.toSet());
  }
}
