package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.Limits;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.restore.Cut;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Orders that stay in the inbox without a conflict. See docs/known-issues.md. */
class InboxKnownIssuesTest extends ErasureTestBase {
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void forwardedOrderCommitsIfARestoreHasLostASecondMergeAndItsNewSurvivor() {
    NodeId[] orders = new NodeId[1];
    commit(rep, tx -> orders[0] = tx.insert(customer, "orders", Map.of()));
    commit(rep, tx -> tx.insert(bolt, "orders", Map.of()));
    TransactionId order =
        rep.getDevice().transact(tx -> tx.insert(orders[0], "4711", Map.of())).id();
    transact("first", "{'op':'merge','node':'%s','into':'/west/bolt'}".formatted(customer));
    awaitBaseThrough(1);
    long cut = commitAndArchive(office).getTimestamp();
    transact(
        "group",
        "{'op':'insert','parent':'/','name':'group'},{'op':'insert','parent':'/group','name':'orders'}");
    transact("second", "{'op':'merge','node':'/west/bolt','into':'/group','withChildren':true}");
    assertThat(getVerdict(rep, order).getStatus()).isEqualTo(VerdictStatus.COMMITTED);

    Target target = createTarget();
    fleet.restoreCluster(
        () -> target.restore(Cut.Target.ofTimestamp(cut)), target.simulation, target.cluster);
    fleet.drainAll();
    fleet.awaitServerRetries();
    sync(rep);

    assertThat(rep.getDevice().getRefusals()).isEmpty();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void secondRetryOfTheInboxCommitsAnOrderWhoseNodeIdIsTaken() {
    Transaction order =
        rep.getDevice().transact(tx -> tx.insert(west, "order", Map.of())).transaction();
    commit(office, tx -> tx.insert(west, "order", Map.of()));
    assertThat(getVerdict(rep, order.getId()).getStatus()).isEqualTo(VerdictStatus.REFUSED);
    commit(office, tx -> tx.delete(tx.resolve("/west/order")));
    insertWithNonceOf(order);

    for (int i = 0; i < 2; i++) {
      callOffice(
          "POST /v1/inbox/retry",
          "{'transaction':'%s'}".formatted(TransactionIds.format(order.getId())));
    }

    sync(rep);
    assertThat(rep.getDevice().getRefusals()).isEmpty();
  }

  /** No device resends it after a restore. */
  private void transact(String key, String operations) {
    String request = "{'idempotencyKey':'%s','operations':[%s]}".formatted(key, operations);
    assertThat(callOffice("POST /v1/transact", request).get("status").asText())
        .isEqualTo("committed");
  }

  private void insertWithNonceOf(Transaction order) {
    Transaction.Builder transaction = order.toBuilder();
    transaction.getIdBuilder().setHomeKey(5);
    transaction.getOperationsBuilder(0).getInsertBuilder().setName("note");
    SyncRequest request =
        SyncRequest.newBuilder()
            .setProtocolVersion(Limits.PROTOCOL_VERSION)
            .setHomeKey(transaction.getId().getHomeKey())
            .setSkipDownload(true)
            .addTransactions(transaction)
            .build();
    Principal other = new Principal("other", false, List.of(), List.of("/"), List.of());
    cluster.call(
        (node, _) ->
            node.sync(
                other,
                SimulatedLink.toInput(request),
                _ -> CompletableFuture.completedFuture(null)));
  }
}
