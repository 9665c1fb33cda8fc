package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.client.Retry;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.proto.ErasureDocument;
import io.nomadtree.server.proto.RpcMessage;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.StoredErasure;
import io.nomadtree.server.runtime.Transport.Channel;
import io.nomadtree.server.simulation.SimulatedNode;
import io.nomadtree.server.storage.Messages;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Requests that copy a value while it is erased. Each runs on every node, because a node that leads
 * the home shard sends no upload that could be delayed.
 */
class ErasureRaceScriptTest extends ErasureTestBase {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void revertThatHasReadAValueLeavesNoUnlistedCopy(int nodeId) {
    TransactionId delete = commit(rep, tx -> tx.delete(customer));

    StoredErasure erasure = eraseDuringUpload(nodeId, "POST /v1/revert", delete);

    assertThat(erasure.getExclusions().getMovedNodesCount())
        .isEqualTo(listCopies(store, PHONE).isEmpty() ? 0 : 1);
  }

  @Test
  void listsTheCopyOfARevertThatPrecedesTheRegistration() {
    TransactionId delete = commit(rep, tx -> tx.delete(customer));
    ErasureDocument document = operator.removeValues(customer, "phone");
    callOffice("POST /v1/revert", formatRequest(delete));

    StoredErasure erasure = complete(operator.register(document));

    assertThat(erasure.getExclusions().getMovedNodesList())
        .singleElement()
        .matches(copy -> getFields(office, NodeId.of(copy)).containsKey("phone"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void retryThatHasReadAValueDoesNotWriteItAfterTheRewrite(int nodeId) {
    TransactionId order = refuseOrder();

    eraseDuringUpload(nodeId, "POST /v1/inbox/retry", order);

    assertThat(listCopies(store, PHONE)).isEmpty();
  }

  @Test
  void officeRetryKeepsAValueThatTheDeviceEnteredAfterTheErasure() {
    TransactionId order = refuseOrder();
    StoredErasure erasure = operator.awaitRewrite(operator.erase(customer, "phone"));
    sync(rep);
    Retry amended =
        Retry.of(order, rep.getDevice().getRefusals())
            .replaceOperation(0, tx -> tx.set(customer, "phone", "new-phone"));
    TransactionId retry = rep.getDevice().retry(amended).getFirst().id();
    NodeId namesake = insertNamesake();
    assertThat(getVerdict(rep, retry).getStatus()).isEqualTo(VerdictStatus.REFUSED);
    commit(office, tx -> tx.delete(namesake));

    callOffice("POST /v1/inbox/retry", formatRequest(retry));

    complete(erasure);
    assertThat(getFields(office, customer).get("phone").getText()).isEqualTo("new-phone");
  }

  @Test
  void retryDoesNotRedirectAnEarlierValueToACompleteErasure() {
    TransactionId edit = rep.getDevice().transact(tx -> tx.set(bolt, "note", "old-note")).id();
    commit(office, tx -> tx.delete(bolt));
    sync(rep);
    complete(operator.erase(customer, "note"));

    JsonNode reply =
        callOffice(
            "POST /v1/inbox/retry",
            "{'transaction':'%s','redirects':{'%s':'%s'}}"
                .formatted(TransactionIds.format(edit), bolt, customer));

    assertThat(reply.at("/verdicts/0/status").asText()).isEqualTo("committed");
    sync(office);
    assertThat(getFields(office, customer)).doesNotContainKey("note");
  }

  @Test
  void reopensACompleteErasureAfterAllLeadersHaveFailed() {
    // No erasure waits for the copy of a store.
    SimulatedDevice late = fleet.addClone(rep);
    TransactionId visit =
        late.getDevice().transact(tx -> tx.insert(customer, "visit", Map.of("text", PHONE))).id();
    StoredErasure erasure = operator.awaitRewrite(operator.erase(customer));
    operator.awaitProgress(
        erasure,
        progress -> progress.getCompletedAt() != 0,
        () -> {
          operator.expireArchive(erasure);
          fleet.drain(List.of(office, rep));
        });

    dropRequests(request -> request.getErasure().hasReportKeptWork());
    sync(late);
    simulation.getNodes().forEach(SimulatedNode::kill);
    dropRequests(_ -> false);
    simulation.getNodes().forEach(SimulatedNode::start);

    operator.awaitProgress(
        erasure, progress -> progress.getKeptWorkList().contains(visit), () -> {});
  }

  @Test
  void listsTheCopyOfAMergeThatPrecedesTheRegistration() {
    NodeId terms = NodeId.ofEnsured(customer, "terms");
    commit(rep, tx -> tx.set(tx.ensure(customer, "terms"), "phone", PHONE));
    rep.getDevice().transact(tx -> tx.max(terms, "phone", PHONE + "-late"));
    ErasureDocument document = operator.removeValues(terms, "phone");
    sync(rep);
    commit(rep, tx -> tx.mergeWithChildren(customer, bolt));

    StoredErasure erasure = complete(operator.register(document));

    NodeId copy = NodeId.ofEnsured(bolt, "terms");
    assertThat(getFields(office, copy)).containsKey("phone");
    assertThat(erasure.getExclusions().getMovedNodesList()).containsExactly(copy.toBytes());
  }

  @Test
  void pagedSnapshotFailsIfAnErasureRenamesANodeBetweenTwoPages() {
    List<NodeId> sites = new ArrayList<>();
    commit(
        office,
        tx -> List.of("x", "y", "z").forEach(name -> sites.add(tx.insert(bolt, name, Map.of()))));
    JsonNode first = callOffice("GET /v1/nodes", "{'node':'/west/bolt','limit':2}");
    operator.awaitRewrite(operator.erase(sites.getLast()));

    assertThatThrownBy(() -> listNodes(first)).hasMessageContaining("start the read again");

    simulation.runFor(1000);
    String request = "{'node':'/west/bolt','limit':2,'at':%s}".formatted(first.get("timestamp"));
    assertThat(listNodes(callOffice("GET /v1/nodes", request))).hasSize(4).doesNotHaveDuplicates();
  }

  private List<String> listNodes(JsonNode page) {
    List<String> ids = new ArrayList<>(page.get("nodes").findValuesAsText("id"));
    if (page.hasNonNull("nextPageToken")) {
      ids.addAll(
          listNodes(
              callOffice(
                  "GET /v1/nodes", "{'pageToken':%s}".formatted(page.get("nextPageToken")))));
    }
    return ids;
  }

  /** The request reads after the removal, and its upload arrives after the rewrite. */
  private StoredErasure eraseDuringUpload(int nodeId, String route, TransactionId id) {
    ErasureDocument document = operator.removeValues(customer, "phone");
    dropRequests(
        request ->
            request.getUpload().getTransactionsList().stream()
                    .anyMatch(bytes -> bytes.toStringUtf8().contains(PHONE))
                && (!request.getUpload().hasTrial()
                    || request.getUpload().getTrial().getStoresCommit()));
    CompletableFuture<JsonNode> reply = sendRequest(nodeId, route, formatRequest(id));
    simulation.runFor(200);
    StoredErasure erasure = operator.awaitRewrite(operator.register(document));
    dropRequests(_ -> false);
    simulation.await(reply.exceptionally(_ -> null), 120_000);
    return complete(erasure);
  }

  /** Returns an order with a phone number, whose conflict is gone. */
  private TransactionId refuseOrder() {
    commit(rep, tx -> tx.set(customer, "phone", null));
    TransactionId order =
        rep.getDevice()
            .transact(
                tx -> {
                  tx.max(customer, "phone", PHONE + "-late");
                  tx.insert(bolt, "order", Map.of());
                })
            .id();
    NodeId namesake = insertNamesake();
    assertThat(getVerdict(rep, order).getStatus()).isEqualTo(VerdictStatus.REFUSED);
    commit(office, tx -> tx.delete(namesake));
    return order;
  }

  private NodeId insertNamesake() {
    NodeId[] namesake = new NodeId[1];
    commit(office, tx -> namesake[0] = tx.insert(bolt, "order", Map.of()));
    return namesake[0];
  }

  private static String formatRequest(TransactionId id) {
    return "{'transaction':'%s'}".formatted(TransactionIds.format(id));
  }

  private void dropRequests(Predicate<ShardRequest> filter) {
    simulation
        .getNetwork()
        .dropMessages(
            (channel, bytes) ->
                (channel == Channel.COMMIT || channel == Channel.BULK)
                    && filter.test(Messages.parse(RpcMessage.parser(), bytes).getRequest()));
  }
}
