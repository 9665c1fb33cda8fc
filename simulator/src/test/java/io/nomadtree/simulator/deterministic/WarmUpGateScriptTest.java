package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.Limits;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.rpc.Futures;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Syncs at node 1 while it warms up. */
class WarmUpGateScriptTest extends ScriptedTestBase {
  @Test
  void refusesEachSubjectOnceUntilTheWarmUpEnds() {
    restartCold();

    assertThat(syncAtFirstNode("ada")).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(syncAtFirstNode("ada")).isNull();
    assertThat(syncAtFirstNode("ben")).isEqualTo(ErrorCode.UNAVAILABLE);

    simulation.getNode(1).getProcess().setWarmingUp(false);
    assertThat(syncAtFirstNode("cy")).isNull();
  }

  @Test
  void servesADeviceThatKnowsNoOtherNode() {
    restartCold();
    rep.pinToNode(1);

    assertCommitted(queue(tx -> tx.add(acme, "stock", -1)));
  }

  @Test
  void servesAtOnceIfItLeads() {
    simulation.runFor(20_000);
    simulation.getNode(1).getProcess().setWarmingUp(true);

    assertThat(syncAtFirstNode("ada")).isNull();
  }

  private void restartCold() {
    simulation.getNode(1).kill();
    simulation.runFor(2000);
    simulation.getNode(1).start();
    simulation.getNode(1).getProcess().setWarmingUp(true);
    simulation.runFor(20_000);
  }

  /** Returns null if the sync succeeds. */
  private ErrorCode syncAtFirstNode(String subject) {
    SyncRequest request =
        SyncRequest.newBuilder()
            .setProtocolVersion(Limits.PROTOCOL_VERSION)
            .setHomeKey(createKey(2))
            .setSkipDownload(true)
            .build();
    return simulation.await(
        cluster
            .findNode(cluster.getUrls().getFirst())
            .sync(
                Principal.createAdministrator(subject),
                SimulatedLink.toInput(request),
                _ -> CompletableFuture.completedFuture(null))
            .handle((_, error) -> error == null ? null : Futures.toError(error).getCode()),
        10_000);
  }
}
