package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.nomadtree.client.Retry;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.proto.RpcMessage;
import io.nomadtree.server.proto.StoredErasure;
import io.nomadtree.server.restore.Cut;
import io.nomadtree.server.runtime.Transport.Channel;
import io.nomadtree.server.simulation.SimulatedNode;
import io.nomadtree.server.storage.Messages;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The open bugs of erasures in restores and retries. See docs/known-issues.md. */
class ErasureKnownIssuesTest extends ErasureTestBase {
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void survivorKeepsAValueThatTheDuplicatesChildGotAfterTheCut() {
    NodeId terms = NodeId.ofEnsured(customer, "terms");
    NodeId copy = NodeId.ofEnsured(bolt, "terms");
    commit(rep, tx -> tx.ensure(customer, "terms"));
    long cut = archiveCut();
    commit(rep, tx -> tx.set(terms, "discount", "twelve"));
    mergeCustomerIntoBolt();
    operator.awaitRewrite(operator.erase(customer));
    fleet.drainAll();
    assertThat(getFields(office, copy)).containsKey("discount");

    restoreToCut(cut);
    fleet.drainAll();
    mergeCustomerIntoBolt();

    sync(office);
    assertThat(getFields(office, copy)).containsKey("discount");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void replayedMergeCombinesTwoChildrenOfWhichOneIsErased() {
    NodeId[] orders = new NodeId[3];
    commit(
        office,
        tx -> {
          orders[0] = tx.insert(customer, "orders", Map.of());
          orders[1] = tx.insert(bolt, "orders", Map.of());
          orders[2] = tx.insert(orders[0], "order", Map.of());
        });
    long cut = archiveCut();
    mergeCustomerIntoBolt();
    operator.awaitRewrite(operator.erase(orders[0]));
    sync(office);
    assertThat(getParent(orders[2])).isEqualTo(orders[1]);

    replayTail(cut);

    assertThat(getParent(orders[2])).isEqualTo(orders[1]);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void replayCommitsTheDeleteOfASubtreeErasure() {
    long cut = archiveCut();
    commit(office, tx -> tx.insert(customer, "visit", Map.of()));
    operator.awaitRewrite(operator.erase(customer));

    replayTail(cut);

    assertThat(callCurrentOffice("GET /v1/inbox", "{}").findValuesAsText("code")).isEmpty();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void secondRetryKeepsANewValueForTheErasedTargetOfItsRedirect() {
    TransactionId edit =
        rep.getDevice()
            .transact(
                tx -> {
                  tx.set(bolt, "tier", "former-tier");
                  tx.insert(west, "order", Map.of());
                })
            .id();
    commit(office, tx -> tx.delete(bolt));
    sync(rep);
    complete(operator.erase(customer, "tier"));
    TransactionId first = queueRetry(createRetry(edit).redirect(bolt, customer));
    commit(office, tx -> tx.insert(west, "order", Map.of()));
    assertThat(getVerdict(rep, first).getStatus()).isEqualTo(VerdictStatus.REFUSED);

    TransactionId second =
        queueRetry(
            createRetry(first)
                .redirect(bolt, customer)
                .replaceOperation(1, tx -> tx.set(customer, "tier", "new-tier"))
                .skipOperation(2));

    assertThat(getVerdict(rep, second).getStatus()).isEqualTo(VerdictStatus.COMMITTED);
    assertThat(getFields(rep, customer)).containsKey("tier");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void lateAdditionOnAnErasedDuplicateReachesTheSurvivorAfterARestore() {
    rep.getDevice().transact(tx -> tx.add(customer, "balance", 5));
    commit(office, tx -> tx.set(bolt, "balance", 0));
    long cut = archiveCut();
    commit(office, tx -> tx.mergeWithChildren(customer, bolt));
    operator.awaitRewrite(operator.erase(customer));

    restoreToCut(cut);
    sync(office);
    sync(rep);

    assertThat(getFields(rep, bolt).get("balance").getDecimal()).isEqualTo("5");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void restoreKeepsTheTimeAtWhichAnErasureWasComplete() {
    StoredErasure erasure = complete(operator.erase(customer, "phone"));
    String completedTime = operator.readJsonReport(erasure).get("completedTime").asText();

    restoreToCut(commitAndArchive(office).getTimestamp());
    complete(erasure);

    assertThat(operator.readJsonReport(erasure).get("completedTime").asText())
        .isEqualTo(completedTime);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void erasesTheBasesThatReturnWithAnEarlierCopyOfTheArchive() {
    archiveCut();
    Map<String, ByteString> copy = Map.copyOf(store.getObjects());
    StoredErasure erasure = complete(operator.erase(customer, "phone"));
    assertThat(listCopies(store, PHONE)).isEmpty();

    replaceObjects(store, copy);
    commit(office);
    assertThat(holdReply()).isTrue();
    simulation.runFor(300_000);
    complete(erasure);

    assertThat(listCopies(store, PHONE)).isEmpty();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void completesAnErasureWhoseNodeDiesAfterTheDelete() {
    boolean[] isRemoved = {false};
    simulation
        .getNetwork()
        .dropMessages(
            (channel, bytes) -> {
              isRemoved[0] |=
                  (channel == Channel.COMMIT || channel == Channel.BULK)
                      && Messages.parse(RpcMessage.parser(), bytes)
                          .getRequest()
                          .getErasure()
                          .hasRegister();
              return isRemoved[0];
            });
    int nodeId = findFollowerOfRoot();
    var _ =
        sendRequest(
            nodeId,
            "POST /v1/erasures/create",
            "{'node':'%s','reason':'T-1','idempotencyKey':'T-1'}".formatted(customer));
    simulation.runUntil("the removal", 60_000, () -> isRemoved[0]);

    simulation.getNode(nodeId).kill();
    simulation.getNetwork().dropMessages((_, _) -> false);
    simulation.getNode(nodeId).start();
    simulation.runFor(300_000);

    assertThat(operator.listErasures()).hasSize(1);
  }

  private int findFollowerOfRoot() {
    return simulation.getNodes().stream()
        .map(SimulatedNode::getNodeId)
        .filter(
            nodeId ->
                !cluster
                    .findNode(cluster.getUrls().get(nodeId - 1))
                    .describeNode()
                    .getReplicas(0)
                    .getServing())
        .findFirst()
        .orElseThrow();
  }

  private long archiveCut() {
    awaitBaseThrough(1);
    return commitAndArchive(office).getTimestamp();
  }

  /** No device resends it after a restore. */
  private void mergeCustomerIntoBolt() {
    callCurrentOffice(
        "POST /v1/transact",
        "{'idempotencyKey':'merge','operations':[{'op':'merge','node':'%s','into':'%s','withChildren':true}]}"
            .formatted(customer, bolt));
  }

  /** Calls the cluster that is current, which a restore replaces. */
  private JsonNode callCurrentOffice(String route, String request) {
    return operator
        .simulation()
        .await(operator.cluster().getOffice(1).call(route, request.replace('\'', '"')), 120_000);
  }

  private void restoreToCut(long cut) {
    Target target = createTarget();
    fleet.restoreCluster(
        () -> target.restore(Cut.Target.ofTimestamp(cut)), target.simulation, target.cluster);
    operator = new ErasureOperator(target.simulation, target.cluster);
  }

  private void replayTail(long cut) {
    commitAndArchive(office);
    Target target = createTarget();
    TailOperator tail = new TailOperator(target.simulation, target.cluster, target.store);
    fleet.restoreCluster(
        () -> tail.restoreArchive(Cut.Target.ofTimestamp(cut), Set.of()),
        target.simulation,
        target.cluster);
    operator = new ErasureOperator(target.simulation, target.cluster);
    fleet.drainAll();
  }

  private NodeId getParent(NodeId node) {
    return office.getDevice().read(view -> view.getNode(node)).parent();
  }

  private Retry createRetry(TransactionId id) {
    return Retry.of(id, rep.getDevice().getRefusals());
  }

  private TransactionId queueRetry(Retry retry) {
    rep.getDevice().previewRetry(retry).forEach(retry::consent);
    return rep.getDevice().retry(retry).getFirst().id();
  }
}
