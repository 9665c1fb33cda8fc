package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.protocol.UpdateDeviceRequest;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ConcurrentRevocationScriptTest extends ScriptedTestBase {
  @Test
  void leavesAllShardsInAgreementAfterConcurrentRevokeAndReinstate() {
    for (int index = 0; index < 30; index++) {
      String subject = "subject-" + index;
      simulation.await(
          CompletableFuture.allOf(
              startUpdate(index, subject, UpdateDeviceRequest.Action.REVOKE),
              startUpdate(index + 1, subject, UpdateDeviceRequest.Action.REINSTATE)),
          120_000);

      ShardRequest.Builder request =
          ShardRequest.newBuilder()
              .setInspection(InspectionRequest.newBuilder().setTokenEndings(0));
      List<ShardResponse> responses =
          cluster.call((node, _) -> node.getReadServices().router().callAll(request));
      assertThat(
              responses.stream()
                  .map(
                      response ->
                          response
                              .getInspection()
                              .getTokenEndings()
                              .getRevokedSubjectsList()
                              .contains(subject))
                  .distinct())
          .as(subject)
          .hasSize(1);
    }
  }

  private CompletableFuture<?> startUpdate(
      int nodeIndex, String subject, UpdateDeviceRequest.Action action) {
    return cluster
        .findNode(cluster.getUrls().get(nodeIndex % cluster.getUrls().size()))
        .updateDevice(
            Principal.createAdministrator("admin"),
            UpdateDeviceRequest.newBuilder().setSubject(subject).setAction(action).build());
  }
}
