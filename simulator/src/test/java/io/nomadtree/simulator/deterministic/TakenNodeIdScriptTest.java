package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Retry;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.client.sync.SyncSession;
import io.nomadtree.client.view.TreeNode;
import io.nomadtree.core.Limits;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.simulation.Simulation;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Another subject inserts a node between the refusal of an order and its retry. */
class TakenNodeIdScriptTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, 3, 3, RetentionPolicy.DEFAULT);
  private final SimulatedFleet fleet = new SimulatedFleet(simulation, cluster);

  @Test
  void retryCommitsAfterInsertWithAnotherNonce() {
    assertRetryCommits(/* nonceOffset= */ 1, /* retryCount= */ 1);
  }

  @Test
  void secondRetryCommitsAfterInsertWithTheNonceOfTheRefusedOrder() {
    assertRetryCommits(/* nonceOffset= */ 0, /* retryCount= */ 2);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void retryCommitsAfterInsertWithTheNonceOfTheRefusedOrder() {
    assertRetryCommits(/* nonceOffset= */ 0, /* retryCount= */ 1);
  }

  @Test
  void lineOfTheRefusedOrderDoesNotCommitBelowTheOtherNode() {
    SimulatedDevice office = addDevice("office");
    SimulatedDevice rep = addDevice("rep");
    var order = rep.getDevice().transact(tx -> tx.insert(NodeId.ROOT, "order", Map.of()));
    office.getDevice().transact(tx -> tx.insert(NodeId.ROOT, "order", Map.of()));
    fleet.drain(List.of(office));
    rep.startSync(SyncSession.Mode.UPLOAD_ONLY, 0);
    NodeId node = order.insertedNodes().getFirst();
    TransactionId line = rep.getDevice().transact(tx -> tx.insert(node, "line", Map.of())).id();
    fleet.awaitSyncs(List.of(rep));

    insertAsOtherSubject(order.transaction(), /* nonceOffset= */ 0);
    fleet.drain(List.of(rep));

    assertThat(rep.getDevice().findVerdict(line).getStatus()).isEqualTo(VerdictStatus.REFUSED);
    assertThat(rep.getDevice().findVerdict(line).getDependsOn()).isEqualTo(order.id());

    Retry retry = Retry.of(line, rep.getDevice().getRefusals());
    TransactionId retryId = rep.getDevice().retry(retry).getFirst().id();
    fleet.drain(List.of(rep));

    assertThat(rep.getDevice().findVerdict(retryId).getGuardFailure())
        .isEqualTo(GuardFailure.NODE_MISSING);
  }

  private void assertRetryCommits(long nonceOffset, int retryCount) {
    SimulatedDevice office = addDevice("office");
    SimulatedDevice rep = addDevice("rep");
    Transaction order =
        rep.getDevice().transact(tx -> tx.insert(NodeId.ROOT, "order", Map.of())).transaction();
    rep.getDevice().transact(tx -> tx.insert(tx.resolve("/order"), "line", Map.of()));
    office.getDevice().transact(tx -> tx.insert(NodeId.ROOT, "order", Map.of()));
    fleet.drain(List.of(office));
    fleet.drain(List.of(rep));
    office.getDevice().transact(tx -> tx.delete(tx.resolve("/order")));
    fleet.drain(List.of(office));

    insertAsOtherSubject(order, nonceOffset);
    fleet.drain(List.of(rep));
    TransactionId id = order.getId();
    for (int i = 0; i < retryCount; i++) {
      id = rep.getDevice().retry(Retry.of(id, rep.getDevice().getRefusals())).getFirst().id();
      fleet.drain(List.of(rep));
    }

    Verdict verdict = rep.getDevice().findVerdict(id);
    assertThat(verdict.getStatus()).as("%s", verdict).isEqualTo(VerdictStatus.COMMITTED);
    assertThat(rep.getDevice().getRefusals()).isEmpty();
    assertThat(rep.getDevice().<TreeNode>read(tree -> tree.findNode("/order/line"))).isNotNull();
    assertThat(rep.getDevice().<TreeNode>read(tree -> tree.findNode("/note/line"))).isNull();
  }

  private void insertAsOtherSubject(Transaction order, long nonceOffset) {
    Transaction.Builder transaction = order.toBuilder();
    transaction.getIdBuilder().setHomeKey(5).setNonce(order.getId().getNonce() + nonceOffset);
    transaction.getOperationsBuilder(0).getInsertBuilder().setName("note");
    SyncRequest request =
        SyncRequest.newBuilder()
            .setProtocolVersion(Limits.PROTOCOL_VERSION)
            .setHomeKey(transaction.getId().getHomeKey())
            .setSkipDownload(true)
            .addTransactions(transaction)
            .build();
    cluster.call(
        (_, _) ->
            cluster
                .findNode(cluster.getUrls().getFirst())
                .sync(
                    createWriter("other"),
                    SimulatedLink.toInput(request),
                    _ -> CompletableFuture.completedFuture(null)));
  }

  private SimulatedDevice addDevice(String subject) {
    SimulatedDevice device = fleet.addDevice(createWriter(subject), new MemoryStore());
    device.getDevice().subscribe("/");
    fleet.drain(List.of(device));
    return device;
  }

  private static Principal createWriter(String subject) {
    return new Principal(subject, false, List.of(), List.of("/"), List.of());
  }
}
