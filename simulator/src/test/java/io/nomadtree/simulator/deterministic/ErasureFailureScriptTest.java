package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.ErasureDocument;
import io.nomadtree.server.proto.RpcMessage;
import io.nomadtree.server.proto.StoredErasure;
import io.nomadtree.server.runtime.Transport.Channel;
import io.nomadtree.server.storage.Messages;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Erasures whose steps fail. */
class ErasureFailureScriptTest extends ErasureTestBase {
  /** One of the nodes leads the root's shard, and registers the erasure without a message. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void resendAfterACrashErasesTheRemovedNodeAndNotItsNamesake(int nodeId) {
    String request =
        "{'node':'/west/%s-name','reason':'T-1','idempotencyKey':'T-1'}".formatted(SECRET);
    boolean[] isRemoved = {false};
    simulation
        .getNetwork()
        .dropMessages(
            (channel, bytes) -> {
              boolean isRegistration =
                  (channel == Channel.COMMIT || channel == Channel.BULK)
                      && Messages.parse(RpcMessage.parser(), bytes)
                          .getRequest()
                          .getErasure()
                          .hasRegister();
              isRemoved[0] |= isRegistration;
              return isRegistration;
            });
    CompletableFuture<JsonNode> first = sendRequest(nodeId, "POST /v1/erasures/create", request);
    simulation.runUntil("the removal", 60_000, () -> isRemoved[0] || first.isDone());
    simulation.getNode(nodeId).kill();
    simulation.getNetwork().dropMessages((_, _) -> false);
    simulation.getNode(nodeId).start();
    simulation.runFor(10_000);
    sync(office);
    NodeId[] namesake = new NodeId[1];
    commit(office, tx -> namesake[0] = tx.insert(west, SECRET + "-name", Map.of("phone", "110")));

    assertThatThrownBy(
            () -> callOffice("POST /v1/erasures/create", request.replace(SECRET + "-name", "bolt")))
        .hasMessageContaining("was used before with another erasure");
    JsonNode report = callOffice("POST /v1/erasures/create", request);

    assertThat(report.get("node").asText()).isEqualTo(customer.toString());
    complete(operator.listErasures().getFirst());
    assertThat(listCopies(store, PHONE)).isEmpty();
    assertThat(getFields(office, namesake[0])).containsKey("phone");
  }

  @Test
  void rewritesOthersWhileTheLateRemovalOfOneFails() {
    ErasureDocument.Builder document = operator.removeValues(bolt, "phone").toBuilder();
    // It is the first in each pass, and its author has no grants.
    document.getErasureBuilder().setId(1).clearGrants();
    sync(office);
    commit(office, tx -> tx.set(bolt, "phone", "late-phone"));
    StoredErasure failing = operator.register(document.build());

    StoredErasure other = operator.awaitRewrite(operator.erase(customer, "phone"));

    assertThat(operator.readReport(failing).getError()).contains("no write grant");
    assertThat(operator.readReport(other).getError()).isEmpty();
  }
}
