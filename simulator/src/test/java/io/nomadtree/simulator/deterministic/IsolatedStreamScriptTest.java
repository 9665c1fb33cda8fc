package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.WatchRequest;
import io.nomadtree.server.live.WatchService;
import io.nomadtree.server.runtime.NodeMemory;
import io.nomadtree.server.sync.NodeCore;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A live-update stream must not stay open on a node that learns of no change. */
class IsolatedStreamScriptTest extends ScriptedTestBase {
  @Test
  void endsAStreamOnlyOnceItsNodeReachesNoShard() {
    NodeCore node = cluster.findNode(cluster.getUrls().getFirst());
    WatchRequest request =
        WatchRequest.newBuilder().addSubscriptions(Subscription.newBuilder().setPath("/")).build();
    CompletableFuture<Void> stream =
        new WatchService(
                node.getReadServices().router(),
                node.getNotices(),
                simulation.getNode(1).getProcess(),
                NodeMemory.createUnlimited())
            .watch(SimulatedCluster.OPERATOR, request, _ -> {});

    simulation.getNode(2).pause();
    simulation.runFor(20_000);
    assertThat(stream).isNotDone();

    simulation.getNode(3).pause();
    simulation.runFor(10_000);
    assertThat(stream).isCompletedExceptionally();
    simulation.getNode(2).resume();
    simulation.getNode(3).resume();
  }
}
