package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.client.Retry;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.proto.ErasureDocument;
import io.nomadtree.server.proto.StoredErasure;
import io.nomadtree.server.redaction.Redaction;
import io.nomadtree.server.retention.RetentionPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies of an erased value in transactions that name none of the erased nodes. */
class ErasureLinkScriptTest extends ErasureTestBase {
  private static final String NOTE = SECRET + "-note";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removesTheBusinessKeyOfADismissal(boolean isPruned) {
    TransactionId visit =
        queue(
            tx -> {
              tx.setMetadata("visit", NOTE);
              tx.insert(customer, NOTE, Map.of());
            });
    commit(office, tx -> tx.delete(customer));
    sync(rep);
    FindTransactionsRequest dismissal =
        FindTransactionsRequest.newBuilder().setTransaction(dismiss(visit)).build();
    if (isPruned) {
      pruneHistory();
      assertThat(
              source
                  .call(node -> node.findTransactions(SimulatedCluster.OPERATOR, dismissal))
                  .getRecords(0)
                  .getTransaction()
                  .getOperationsList())
          .isEmpty();
    }

    complete(operator.erase(customer));

    assertThat(listCopies(store, NOTE)).isEmpty();
  }

  @Test
  void removesANameFromTheErrorsOfAMoveAndOfItsDependent() {
    NodeId[] east = new NodeId[1];
    commit(office, tx -> east[0] = tx.insert(NodeId.ROOT, "east", Map.of(), Placement.SPREAD));
    SimulatedDevice device =
        addSubscriber(new Principal("ana", false, List.of("/"), List.of("/west"), List.of()));
    device.getMonitor().getRecorder().allowError(ErrorCode.NOT_AUTHORIZED);
    NodeId[] visit = new NodeId[1];
    TransactionId move =
        device
            .getDevice()
            .transact(
                tx -> {
                  visit[0] = tx.insert(bolt, "visit", Map.of());
                  tx.move(customer, east[0]);
                })
            .id();
    TransactionId dependent = device.getDevice().transact(tx -> tx.set(visit[0], "n", 1)).id();
    assertThat(getVerdict(device, move).getError().getMessage()).contains(SECRET);
    assertThat(getVerdict(device, dependent).getDependsOn()).isEqualTo(move);

    complete(operator.erase(customer));

    assertThat(listCopies(store, SECRET)).isEmpty();
  }

  @Test
  void keepsTheBusinessKeyOfAnotherDismissal() {
    TransactionId visit =
        queue(
            tx -> {
              tx.setMetadata("visit", "visit-1");
              tx.set(customer, "phone", PHONE + "-late");
              tx.insert(bolt, "visit", Map.of());
            });
    commit(office, tx -> tx.delete(bolt));
    sync(rep);
    dismiss(visit);

    complete(operator.erase(customer, "phone"));

    assertThat(listEvents())
        .filteredOn(event -> event.at("/metadata/label").asText().equals("dismissal"))
        .extracting(event -> event.at("/metadata/businessKey").asText())
        .containsExactly("visit-1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void erasesTheFirstAttemptOfARedirectedRetry(boolean isWhole) {
    TransactionId edit = queue(tx -> tx.set(bolt, "note", NOTE));
    commit(office, tx -> tx.delete(bolt));
    sync(rep);
    assertThat(getVerdict(rep, retry(edit, bolt, customer)).getStatus())
        .isEqualTo(VerdictStatus.COMMITTED);

    complete(isWhole ? operator.erase(customer) : operator.erase(customer, "note"));

    assertThat(listCopies(store, NOTE)).isEmpty();
  }

  @Test
  void erasesTheFirstAttemptOfARedirectedRetryThatArrivesAfterTheRewrite() {
    TransactionId edit = queue(tx -> tx.set(bolt, "note", NOTE));
    commit(office, tx -> tx.delete(bolt));
    sync(rep);
    retry(edit, bolt, customer);

    complete(operator.erase(customer, "note"));

    assertThat(listCopies(store, NOTE)).isEmpty();
  }

  @Test
  void erasesTheFirstAttemptOfARedirectedRetryThatHasFailed() {
    TransactionId visit = queue(tx -> tx.insert(bolt, "visit", Map.of("text", NOTE)));
    commit(office, tx -> tx.delete(bolt));
    sync(rep);
    TransactionId retry = retry(visit, bolt, customer);
    StoredErasure erasure = operator.awaitRewrite(operator.erase(customer));
    assertThat(getVerdict(rep, retry).getStatus()).isEqualTo(VerdictStatus.REFUSED);
    dismiss(visit);

    complete(erasure);

    assertThat(listCopies(store, NOTE)).isEmpty();
  }

  @Test
  void erasesADependentInThePartitionThatFailedWorkWasToCreate() {
    NodeId[] order = new NodeId[1];
    TransactionId first =
        queue(tx -> order[0] = tx.insert(customer, "order", Map.of(), Placement.SPREAD));
    TransactionId second = queue(tx -> tx.insert(order[0], "line", Map.of("text", NOTE)));
    StoredErasure erasure = operator.awaitRewrite(operator.erase(customer));
    sync(rep);
    dismiss(first);
    dismiss(second);

    complete(erasure);

    assertThat(listCopies(store, NOTE)).isEmpty();
  }

  @Test
  void keepsACommittedRemovalInTheFeed() {
    TransactionId removal = commit(rep, tx -> tx.set(customer, "phone", null));

    complete(operator.erase(customer, "phone"));

    assertThat(listEvents())
        .filteredOn(
            event -> event.get("transaction").asText().equals(TransactionIds.format(removal)))
        .extracting(event -> event.at("/effects/0/field").asText())
        .containsExactly("phone");
    assertThat(listCopies(store, PHONE)).isEmpty();
  }

  @Test
  void listsADuplicateThatTheSearchFromTheSurvivorHasMissed() {
    // The duplicate follows the nodes of the scan's first step.
    List<NodeId> nodes = new ArrayList<>();
    commit(
        office,
        tx ->
            IntStream.rangeClosed(0, 10_100)
                .forEach(_ -> nodes.add(tx.insert(customer, "", Map.of()))));
    commit(office, tx -> tx.merge(nodes.getLast(), bolt));
    // The releases before 0.3.0 left no mark on the survivor.
    ErasureDocument document =
        operator.removeValues(bolt, "phone").toBuilder()
            .setNodes(Redaction.encodeNodes(List.of(bolt)))
            .build();

    JsonNode report = operator.readJsonReport(complete(operator.register(document)));

    assertThat(report.at("/notCovered/duplicates"))
        .extracting(JsonNode::asText)
        .containsExactly(nodes.getLast().toString());
  }

  @Test
  void listsNoDescendantThatAMergeHasDiscarded() {
    commit(office, tx -> tx.merge(customer, bolt));

    JsonNode report = operator.readJsonReport(complete(operator.erase(bolt, "phone")));

    assertThat(report.at("/notCovered/duplicates")).isEmpty();
  }

  @Test
  void listsNoDuplicateWhoseMergeIsReverted() {
    TransactionId merge = commit(office, tx -> tx.merge(contact, bolt));
    callOffice("POST /v1/revert", "{'transaction':'%s'}".formatted(TransactionIds.format(merge)));
    callOffice(
        "POST /v1/erasures/create",
        "{'node':'%s','reason':'ticket','idempotencyKey':'1'}".formatted(bolt));

    JsonNode report = operator.readJsonReport(complete(operator.listErasures().getFirst()));

    assertThat(report.at("/nodeCount").asInt()).isEqualTo(1);
    assertThat(report.at("/notCovered/duplicates")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsTheVersionsOfABucket(boolean hasVersioning) {
    if (hasVersioning) {
      store.enableVersioning();
    }

    JsonNode report = operator.readJsonReport(complete(operator.erase(customer)));

    assertThat(report.at("/notCovered/bucketVersions").booleanValue()).isEqualTo(hasVersioning);
  }

  @Test
  void acceptsAFieldThatAnEarlierErasureHasRemovedWithoutACommit() {
    commit(office, tx -> tx.delete(customer));
    operator.awaitRewrite(operator.erase(customer, "phone"));

    JsonNode report =
        callOffice(
            "POST /v1/erasures/create",
            "{'node':'%s','fields':['phone','tier'],'reason':'ticket','idempotencyKey':'1'}"
                .formatted(customer));

    assertThat(report.get("fields")).hasSize(2);
  }

  @Test
  void erasesTheRedirectedValueThatALaterEditHasObserved() {
    TransactionId first = queue(tx -> tx.set(bolt, "note", NOTE));
    queue(tx -> tx.add(west, "visitCount", 1));
    queue(tx -> tx.set(bolt, "note", "public-note"));
    commit(office, tx -> tx.delete(bolt));
    sync(rep);
    retry(first, bolt, customer);
    sync(rep);

    complete(operator.erase(customer, "note"));

    assertThat(listCopies(store, NOTE)).isEmpty();
    assertThat(rep.getDevice().getRefusals().toString()).contains("public-note");
  }

  @Test
  void erasesAFormerNameOfAFieldOutsideThePathOfItsRule() {
    commit(office, tx -> tx.set(customer, "tel", NOTE));
    TransactionId migration = commit(office, tx -> tx.set(customer, "tel", null));
    RuleOperator.installRules(
        simulation,
        cluster,
        1,
        office.getDevice().findVerdict(migration),
        "{'path':'/west/*','fields':{'tel':{'renamedTo':'phone'}}},"
            + "{'path':'/east/*','fields':{'tier':{'renamedTo':'phone'},'fax':{'renamedTo':'phone'}}}");
    commit(office, tx -> tx.move(customer, NodeId.ROOT));
    String request =
        "{'node':'%s','fields':['phone'],'reason':'T-1','idempotencyKey':'1'}".formatted(customer);

    JsonNode report = callOffice("POST /v1/erasures/create", request);

    assertThat(report.get("fields")).hasToString("[\"phone\",\"tel\"]");
    assertThat(callOffice("POST /v1/erasures/create", request).get("id"))
        .isEqualTo(report.get("id"));
    complete(operator.listErasures().getFirst());
    assertThat(listCopies(store, NOTE)).isEmpty();
  }

  @Test
  void erasesAFailedAttemptThatAnotherStoreHasMadeOfRedirectedWork() {
    NodeId[] wrong = new NodeId[1];
    commit(office, tx -> wrong[0] = tx.insert(west, "wrong", Map.of(), Placement.SPREAD));
    TransactionId edit = queue(tx -> tx.set(bolt, "note", NOTE));
    commit(office, tx -> tx.delete(bolt));
    sync(rep);
    SimulatedDevice clerk = addSubscriber();
    Retry attempt = Retry.of(edit, rep.getDevice().getRefusals()).redirect(bolt, wrong[0]);
    TransactionId failed = clerk.getDevice().retry(attempt).getFirst().id();
    commit(office, tx -> tx.delete(wrong[0]));
    assertThat(getVerdict(clerk, failed).getStatus()).isEqualTo(VerdictStatus.REFUSED);
    retry(edit, bolt, customer);
    sync(rep);

    complete(operator.erase(customer, "note"));

    assertThat(listCopies(store, NOTE)).isEmpty();
  }

  @Test
  void erasesTheRedirectedValueThatACommittedEditHasObserved() {
    TransactionId first =
        queue(
            tx -> {
              tx.set(bolt, "note", NOTE);
              tx.insert(west, "taken", Map.of());
            });
    TransactionId correction = queue(tx -> tx.set(bolt, "note", "public-note"));
    NodeId[] namesake = new NodeId[1];
    commit(office, tx -> namesake[0] = tx.insert(west, "taken", Map.of()));
    assertThat(getVerdict(rep, correction).getStatus()).isEqualTo(VerdictStatus.COMMITTED);
    commit(office, tx -> tx.delete(namesake[0]));
    sync(rep);
    retry(first, bolt, customer);
    sync(rep);

    complete(operator.erase(customer, "note"));

    assertThat(listCopies(store, NOTE)).isEmpty();
    assertThat(getFields(rep, bolt).get("note").getText()).isEqualTo("public-note");
  }

  @Test
  void completesAfterLateWorkIfOnlyTheLastScanFindsARedirect() {
    NodeId[] site = new NodeId[1];
    commit(rep, tx -> site[0] = tx.insert(west, "site", Map.of()));
    SimulatedDevice clerk = addSubscriber();
    TransactionId edit = queue(tx -> tx.set(bolt, "note", NOTE));
    // It has no value to erase.
    TransactionId move = clerk.getDevice().transact(tx -> tx.move(site[0], bolt)).id();
    commit(office, tx -> tx.delete(bolt));
    sync(rep);
    sync(clerk);
    retry(edit, bolt, customer);
    // No erasure waits for the copy of a store.
    SimulatedDevice lateClerk = fleet.addClone(clerk);
    lateClerk
        .getDevice()
        .retry(Retry.of(move, lateClerk.getDevice().getRefusals()).redirect(bolt, customer));
    SimulatedDevice lateOffice = fleet.addClone(office);
    TransactionId visit =
        lateOffice.getDevice().transact(tx -> tx.insert(customer, NOTE, Map.of())).id();
    StoredErasure erasure = operator.awaitRewrite(operator.erase(customer));
    sync(lateOffice);
    dismiss(visit);
    fleet.drain(List.of(office, rep, clerk));
    // This rewrite finds the edit's redirect, so the next scan begins before the move. The visit
    // reopens the erasure until a scan has passed it.
    operator.awaitProgress(
        erasure, progress -> progress.getRewrittenAt() > erasure.getRevision(), () -> {});
    sync(lateClerk);

    complete(erasure);

    assertThat(listCopies(store, NOTE)).isEmpty();
  }

  private void pruneHistory() {
    cluster.setRetention(new RetentionPolicy(Duration.ofSeconds(1), Duration.ofMinutes(1)));
    restartNodes();
    for (int round = 0; round < 10; round++) {
      commit(office);
      sync(rep);
      simulation.runFor(5000);
    }
  }

  private List<JsonNode> listEvents() {
    return callOffice("GET /v1/feed", "{}").get("events").valueStream().toList();
  }

  private TransactionId queue(Consumer<TransactionBuilder> body) {
    return rep.getDevice().transact(body).id();
  }

  private TransactionId retry(TransactionId id, NodeId from, NodeId to) {
    Retry retry = Retry.of(id, rep.getDevice().getRefusals()).redirect(from, to);
    return rep.getDevice().retry(retry).getFirst().id();
  }

  private TransactionId dismiss(TransactionId id) {
    JsonNode reply =
        callOffice(
            "POST /v1/inbox/dismiss", "{'transaction':'%s'}".formatted(TransactionIds.format(id)));
    return TransactionIds.parse(reply.at("/verdicts/0/transaction").asText());
  }
}
