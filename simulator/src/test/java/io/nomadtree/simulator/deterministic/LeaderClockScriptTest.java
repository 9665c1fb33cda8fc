package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.server.proto.ScanRequest;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.rpc.ShardRouter;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard's clock proves that a watermark is current, so only a confirmed leader reports it. */
class LeaderClockScriptTest extends ScriptedTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void isolatedLeaderReportsNoClock(boolean isScan) {
    ShardRequest.Builder request =
        isScan
            ? ShardRequest.newBuilder().setScan(ScanRequest.newBuilder().setNeedsClock(true))
            : ShardRequest.newBuilder().setProbe(true);
    ReplicaStatus leader =
        cluster.getReplicas().stream()
            .filter(ReplicaStatus::getServing)
            .filter(replica -> replica.getShardId() == 1)
            .findFirst()
            .orElseThrow();
    ShardRouter router =
        cluster
            .findNode(cluster.getUrls().get(leader.getLeaderNodeId() - 1))
            .getReadServices()
            .router();
    ShardMap.Shard shard = router.getShardMap().getShard(1);
    simulation.await(router.call(shard, request.clone()), 1000);

    simulation.getNetwork().isolate(leader.getLeaderNodeId());
    CompletableFuture<ShardResponse> response = router.call(shard, request);
    simulation.runFor(60_000);
    simulation.getNetwork().heal();

    assertThat(response).isCompletedExceptionally();
  }
}
