package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.server.archive.ArchiveSettings;
import io.nomadtree.server.proto.RpcMessage;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.runtime.Transport.Channel;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.storage.Messages;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class RevertScriptTest {
  private static final int TIMEOUT_MILLIS = 60_000;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          /* nodeCount= */ 3,
          /* shardCount= */ 3,
          RetentionPolicy.DEFAULT,
          /* isRestoreTarget= */ false,
          _ -> ArchiveSettings.UNCONFIGURED);

  @Test
  void repeatedRequestWaitsUntilTheParticipantsHaveAppliedTheRevert() {
    simulation.runFor(20_000);
    commitOnAllShards("{'op':'insert','parent':'/','name':'p%d','placement':'spread'}");
    JsonNode id = commitOnAllShards("{'op':'set','node':'/p%d','field':'price','value':1}");
    String request = "{'transaction':%s}".formatted(id);
    simulation
        .getNetwork()
        .dropMessages(
            (channel, bytes) -> {
              ShardRequest call =
                  channel == Channel.COMMIT
                      ? Messages.parse(RpcMessage.parser(), bytes).getRequest()
                      : ShardRequest.getDefaultInstance();
              return call.hasFinish() || call.hasResolve();
            });
    var _ = send("POST /v1/revert", request);
    simulation.runFor(500);

    CompletableFuture<JsonNode> repeated = send("POST /v1/revert", request);
    simulation.runFor(500);

    assertThat(repeated).isNotDone();
    simulation.getNetwork().dropMessages((_, _) -> false);
    assertThat(simulation.await(repeated, TIMEOUT_MILLIS).at("/results/0/outcome").textValue())
        .isEqualTo("alreadyReverted");
  }

  /** Returns the transaction's ID. {@code template} takes the index of a node. */
  private JsonNode commitOnAllShards(String template) {
    String operations =
        IntStream.range(0, 12).mapToObj(template::formatted).collect(Collectors.joining(","));
    String request =
        "{'idempotencyKey':'%d','operations':[%s]}".formatted(template.length(), operations);
    return simulation.await(send("POST /v1/transact", request), TIMEOUT_MILLIS).get("transaction");
  }

  private CompletableFuture<JsonNode> send(String route, String request) {
    return cluster.getOffice(1).call(route, request.replace('\'', '"'));
  }
}
