package io.nomadtree.integration.office;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.client.Bounds;
import io.nomadtree.client.Device;
import io.nomadtree.client.Fallback;
import io.nomadtree.client.NodeReference;
import io.nomadtree.client.Retry;
import io.nomadtree.client.ServerClient;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.RetryConflict;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which nodes a retry uses after redirects and skipped inserts. */
class RetryRedirectTest extends OfficeTestBase {
  private Device rep;
  private NodeId acme;
  private NodeId cole;

  @BeforeEach
  void openRep() {
    admin.commit(formatInsert("~/west", "cole", "{'stock':10}"));
    rep = openDevice(west);
    acme = NodeId.parse(admin.getId("~/west/acme"));
    cole = NodeId.parse(admin.getId("~/west/cole"));
  }

  @Test
  void rejectsSecondTargetForARedirectedNode() {
    TransactionId order = queueOrder();
    admin.commit(
        formatSet("~/west/acme", "stock", 0), formatInsert("~/west", "dale", "{'stock':10}"));
    NodeId dale = NodeId.parse(admin.getId("~/west/dale"));
    rep.sync(SYNC_TIMEOUT);
    rep.retry(createRetry(order).redirect(acme, cole));
    admin.commit(formatSet("~/west/cole", "stock", 0));
    rep.sync(SYNC_TIMEOUT);
    admin.commit(formatSet("~/west/cole", "stock", 10));
    rep.sync(SYNC_TIMEOUT);

    assertThat(rep.previewRetry(createRetry(order).redirect(acme, cole))).isEmpty();
    assertFails(() -> rep.retry(createRetry(order).redirect(acme, dale)), "its target " + cole);

    rep.retry(createRetry(order).redirect(cole, dale));
    rep.sync(SYNC_TIMEOUT);
    assertThat(readField("dale", "stock")).isEqualTo(5);
  }

  @Test
  void officeRetryInheritsRedirectOfACommittedDependency() {
    sendRetry(omitDependentFromRedirectedRetry(), "");

    assertThat(readField("cole", "refund")).isEqualTo(7);
  }

  @Test
  void deviceRetryInheritsRedirectOfACommittedDependency() {
    rep.retry(createRetry(omitDependentFromRedirectedRetry()));
    rep.sync(SYNC_TIMEOUT);

    assertThat(readField("cole", "refund")).isEqualTo(7);
  }

  @Test
  void deviceRetryInheritsRedirectOfAnOfficeRetry() {
    TransactionId order = queueOrder();
    TransactionId refund = queueRefund("order");
    refuseOrderAndRefund();
    sendRetry(order, ",'redirects':{'%s':'%s'}".formatted(acme, cole));
    restockCole();

    rep.retry(createRetry(refund));
    rep.sync(SYNC_TIMEOUT);

    assertThat(readField("cole", "refund")).isEqualTo(7);
  }

  @Test
  void deviceRetryInheritsRedirectOfAPendingRetry() {
    TransactionId order = queueOrder();
    TransactionId refund = queueRefund("order");
    refuseOrderAndRefund();

    rep.retry(createRetry(order).redirect(acme, cole));
    rep.retry(createRetry(refund).skipOperation(2));
    rep.sync(SYNC_TIMEOUT);

    assertThat(readField("cole", "refund")).isEqualTo(7);
  }

  @Test
  void deviceRetryInheritsRedirectThroughADismissedDependency() {
    TransactionId order = queueOrder();
    TransactionId parcel =
        queueTransaction(
            tx -> tx.insert(tx.resolve(topPath + "/west/acme/order"), "parcel", Map.of()));
    TransactionId refund = queueRefund("order/parcel");
    refuseOrderAndRefund();
    rep.dismiss(parcel);
    rep.sync(SYNC_TIMEOUT);
    rep.retry(createRetry(order).redirect(acme, cole));
    restockCole();

    rep.retry(createRetry(refund).skipOperation(0));
    rep.sync(SYNC_TIMEOUT);

    assertThat(readField("cole", "refund")).isEqualTo(7);
  }

  @Test
  void administratorDeviceInheritsRedirectOfACommittedDependency() {
    TransactionId refund = omitDependentFromRedirectedRetry();
    Device office = openDevice(admin);
    var request =
        FindTransactionsRequest.newBuilder().setAuthor(testName + "west").setUnresolvedOnly(true);

    try (var client = new ServerClient(ClientOptions.of(cluster.getUrls(), admin.token()))) {
      office.retry(Retry.of(refund, client.findTransactions(request.build())));
    }
    office.sync(SYNC_TIMEOUT);

    assertThat(readField("cole", "refund")).isEqualTo(7);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void retryInheritsRedirectOfADependencyThatItsVerdictOmits(boolean isOfficeRetry) {
    TransactionId order = queueOrder();
    TransactionId refund =
        queueTransaction(
            tx -> {
              tx.set(cole, "note", "rep");
              tx.set(cole, "last", NodeReference.pinned(tx.resolve(topPath + "/west/acme/order")));
              tx.add(acme, "refund", 7);
            });
    admin.commit(formatSet("~/west/cole", "note", 1));
    refuseOrderAndRefund();

    retryWork(isOfficeRetry, order, Map.of(acme, cole));
    retryWork(isOfficeRetry, refund, Map.of());

    assertThat(readField("cole", "refund")).isEqualTo(7);
  }

  @ParameterizedTest
  @CsvSource({"true,true", "false,false"})
  void retryInheritsRedirectOfAnUnreportedDependencyThroughAField(
      boolean isOfficeRetry, boolean hasExpect) {
    TransactionId order =
        queueTransaction(
            tx -> {
              tx.add(acme, "ordered", 5);
              tx.add(acme, "stock", -5, Bounds.atLeast(0));
            });
    TransactionId refund =
        queueTransaction(
            tx -> {
              tx.set(cole, "note", "rep");
              if (hasExpect) {
                tx.expectEquals(acme, "ordered", 5);
              } else {
                tx.add(acme, "ordered", -5, Bounds.atLeast(0));
              }
              tx.add(acme, "refund", 7);
            });
    admin.commit(formatSet("~/west/cole", "note", 1));
    refuseOrderAndRefund();
    retryWork(isOfficeRetry, order, Map.of(acme, cole));
    admin.commit(formatSet("~/west/acme", "ordered", 5));
    rep.sync(SYNC_TIMEOUT);

    retryWork(isOfficeRetry, refund, Map.of());

    assertThat(List.of(readField("acme", "refund"), readField("cole", "refund")))
        .containsExactly(0, 7);
  }

  @Test
  void orderDoesNotInheritTheRedirectOfAnOrderWithTheSameParentAndCounter() {
    Consumer<TransactionBuilder> body =
        tx -> {
          tx.insert(tx.ensure(acme, "orders"), "", Map.of());
          tx.add(acme, "stock", -5, Bounds.atLeast(0));
        };
    TransactionId first = queueTransaction(body);
    TransactionId second = queueTransaction(body);
    refuseOrderAndRefund();
    admin.commit(formatSet("~/west/acme", "stock", 6));

    retryWork(false, first, Map.of(acme, cole));
    retryWork(false, second, Map.of());

    assertThat(List.of(readField("acme", "stock"), readField("cole", "stock")))
        .containsExactly(1, 5);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void retryInheritsRedirectOfAnUnreportedDependencyThroughAnEnsuredNode(boolean isOfficeRetry) {
    TransactionId order =
        queueTransaction(
            tx -> {
              tx.ensure(acme, "order");
              tx.add(acme, "stock", -5, Bounds.atLeast(0));
            });
    TransactionId refund =
        queueTransaction(
            tx -> {
              tx.set(cole, "note", "rep");
              tx.set(tx.resolve(topPath + "/west/acme/order"), "status", "void");
              tx.add(acme, "refund", 7);
            });
    admin.commit(formatSet("~/west/cole", "note", 1));
    refuseOrderAndRefund();
    retryWork(isOfficeRetry, order, Map.of(acme, cole));
    queueTransaction(tx -> tx.ensure(acme, "order"));
    rep.sync(SYNC_TIMEOUT);

    retryWork(isOfficeRetry, refund, Map.of());

    assertThat(List.of(readField("acme", "refund"), readField("cole", "refund")))
        .containsExactly(0, 7);
  }

  /** The refund's verdict names the order, so only the order's retry replays it. */
  @ParameterizedTest
  @CsvSource({"true,dale", "false,dale", "true,cole", "false,cole"})
  void dependentOfTwoRetriesGetsTheRedirectsOfBoth(boolean isOfficeRetry, String parcelAccount) {
    admin.commit(formatInsert("~/west", "dale", "{'stock':10}"));
    NodeId target = NodeId.parse(admin.getId("~/west/" + parcelAccount));
    TransactionId order = queueOrder();
    TransactionId parcel =
        queueTransaction(
            tx -> {
              tx.insert(acme, "parcel", Map.of());
              tx.add(acme, "stock", -1, Bounds.atLeast(0));
            });
    TransactionId refund =
        queueTransaction(
            tx -> {
              tx.insert(tx.resolve(topPath + "/west/acme/order"), "line", Map.of());
              tx.insert(tx.resolve(topPath + "/west/acme/parcel"), "line", Map.of());
              tx.add(acme, "refund", 7);
            });
    refuseOrderAndRefund();
    retryWork(isOfficeRetry, parcel, Map.of(acme, target));
    admin.commit(formatSet("~/west/acme", "stock", 10));
    rep.sync(SYNC_TIMEOUT);

    // With the same redirect the refund is replayed, and otherwise it is left out.
    retryWork(isOfficeRetry, order, target.equals(cole) ? Map.of(acme, cole) : Map.of());
    if (!target.equals(cole)) {
      assertThat(readField("acme", "refund")).isZero();
      retryWork(isOfficeRetry, refund, Map.of());
    }

    assertThat(readField(parcelAccount, "refund")).isEqualTo(7);
  }

  private void retryWork(boolean isOfficeRetry, TransactionId id, Map<NodeId, NodeId> redirects) {
    if (isOfficeRetry) {
      StringJoiner keys = new StringJoiner(",", ",'redirects':{", "}");
      redirects.forEach((from, to) -> keys.add("'%s':'%s'".formatted(from, to)));
      sendRetry(id, keys.toString());
    } else {
      Retry retry = createRetry(id);
      redirects.forEach(retry::redirect);
      rep.retry(retry);
    }
    rep.sync(SYNC_TIMEOUT);
  }

  /** The inherited redirects include that of the ensured node, which has to follow its parent. */
  @ParameterizedTest
  @CsvSource({"acme,dale,true", "cole,dale,true", "acme,acme,true", "acme,dale,false"})
  void requestedRedirectOverridesInheritedOneOfAnEnsuredNode(
      String from, String to, boolean isOfficeRetry) {
    admin.commit(formatInsert("~/west", "dale", "{}"), formatSet("~/west/cole", "samples", 1));
    rep.sync(SYNC_TIMEOUT);
    TransactionId order =
        queueTransaction(
            tx -> {
              tx.insert(tx.ensure(acme, "orders"), "order", Map.of());
              tx.add(acme, "stock", -5, Bounds.atLeast(0));
            });
    TransactionId refund =
        queueTransaction(
            tx -> {
              NodeId orderNode = tx.resolve(topPath + "/west/acme/orders/order");
              tx.insert(
                  tx.ensure(acme, "orders"),
                  "refund",
                  Map.of("order", NodeReference.live(orderNode)));
              tx.add(cole, "samples", -1, Bounds.atLeast(0));
            });
    admin.commit(formatSet("~/west/acme", "stock", 0), formatSet("~/west/cole", "samples", 0));
    rep.sync(SYNC_TIMEOUT);
    rep.retry(createRetry(order).redirect(acme, cole));
    restockCole();
    NodeId source = NodeId.parse(admin.getId("~/west/" + from));
    NodeId target = NodeId.parse(admin.getId("~/west/" + to));

    if (isOfficeRetry) {
      sendRetry(refund, ",'skip':[2],'redirects':{'%s':'%s'}".formatted(source, target));
    } else {
      rep.retry(createRetry(refund).redirect(source, target));
      rep.sync(SYNC_TIMEOUT);
    }

    JsonNode orders = admin.get("/v1/tree?node=~/west/%s/orders", to).at("/node/children");
    assertThat(admin.summarize(orders, "/name")).containsExactly("refund");
  }

  @Test
  void retryOfADependentFailsOnAPinOfASkippedInsert() {
    TransactionId order = queueOrder();
    NodeId orderNode = rep.read(reader -> reader.getNode(topPath + "/west/acme/order").id());
    TransactionId invoice =
        queueTransaction(
            tx -> tx.insert(cole, "invoice", Map.of("order", NodeReference.pinned(orderNode))));
    admin.commit(formatSet("~/west/acme", "stock", 0));
    rep.sync(SYNC_TIMEOUT);
    rep.retry(createRetry(order).skipOperation(0).skipOperation(1));
    rep.sync(SYNC_TIMEOUT);

    rep.retry(createRetry(invoice));

    assertThat(rep.sync(SYNC_TIMEOUT).verdicts())
        .map(Verdict::getGuardFailure)
        .containsExactly(GuardFailure.NODE_MISSING);
    assertThat(admin.summarize(sendRetry(invoice, "").get("conflicts"), "/guardFailure"))
        .containsExactly("NODE_MISSING");
  }

  @Test
  void grantOnAnUnnamedTargetDoesNotCoverItsSibling() {
    admin.commit(
        "{'op':'insert','parent':'~/east/bolt'}", "{'op':'insert','parent':'~/east/bolt'}");
    JsonNode accounts = admin.get("/v1/tree?node=~/east/bolt").at("/node/children");
    NodeId sibling = NodeId.parse(accounts.at("/1/id").asText());
    TransactionId order =
        queueTransaction(
            tx -> {
              tx.insert(acme, "order", Map.of());
              tx.add(sibling, "stock", 1);
            });
    admin.commit("{'op':'delete','node':'~/west/acme'}");
    rep.sync(SYNC_TIMEOUT);

    JsonNode reply =
        sendRetry(order, ",'redirects':{'%s':'%s'}".formatted(acme, accounts.at("/0/id").asText()));

    assertThat(admin.summarize(reply.get("verdicts"), "/operationIndex", "/error/code"))
        .containsExactly("2 NOT_AUTHORIZED");
  }

  @Test
  void viewShowsTheFallbackThatRunsOnTheNewTarget() {
    TransactionId order =
        queueTransaction(
            tx -> {
              Fallback hold = Fallback.set(tx.insert(acme, "order", Map.of()), "hold", true);
              tx.add(acme, "stock", -5, Bounds.atLeast(0), hold);
            });
    admin.commit("{'op':'delete','node':'~/west/acme'}", formatSet("~/west/cole", "stock", 4));
    rep.sync(SYNC_TIMEOUT);

    assertThat(rep.retry(createRetry(order).redirect(acme, cole)).getFirst().fallbackIndexes())
        .containsExactly(2);
  }

  @Test
  void listsPinnedReferenceToASkippedInsert() {
    TransactionId order =
        queueTransaction(
            tx -> {
              NodeId terms = tx.insert(acme, "terms", Map.of());
              tx.insert(acme, "order", Map.of("terms", NodeReference.pinned(terms)));
            });
    admin.commit(formatInsert("~/west/acme", "terms", "{}"));
    rep.sync(SYNC_TIMEOUT);

    assertThat(rep.previewRetry(createRetry(order).skipOperation(0)))
        .map(RetryConflict::operationIndex)
        .containsExactly(1);
    assertThat(rep.previewRetry(createRetry(order).skipOperation(0).skipOperation(1))).isEmpty();
    assertThat(admin.summarize(sendRetry(order, ",'skip':[0]").get("conflicts"), "/guardFailure"))
        .containsExactly("NODE_MISSING");
  }

  @Test
  void officeRetryHasAGrantOnAnUnnamedTarget() {
    TransactionId order = queueTransaction(tx -> tx.insert(acme, "order", Map.of()));
    admin.commit(
        formatInsert("~/east", "accounts", "{}"),
        "{'op':'insert','parent':'~/east/accounts'}",
        "{'op':'delete','node':'~/west/acme'}");
    String target = admin.get("/v1/tree?node=~/east/accounts").at("/node/children/0/id").asText();
    rep.sync(SYNC_TIMEOUT);

    JsonNode reply = sendRetry(order, ",'redirects':{'%s':'%s'}".formatted(acme, target));

    assertThat(admin.summarize(reply.get("verdicts"), "/status", "/error/code"))
        .containsExactly("committed");
  }

  /** Commits an order with a redirect to cole, and returns its refused dependent. */
  private TransactionId omitDependentFromRedirectedRetry() {
    admin.commit(formatSet("~/west/cole", "samples", 1));
    rep.sync(SYNC_TIMEOUT);
    TransactionId order = queueOrder();
    TransactionId refund =
        queueTransaction(
            tx -> {
              tx.insert(tx.resolve(topPath + "/west/acme/order"), "line", Map.of());
              tx.add(acme, "refund", 7);
              tx.add(cole, "samples", -1, Bounds.atLeast(0));
            });
    admin.commit(formatSet("~/west/acme", "stock", 0), formatSet("~/west/cole", "samples", 0));
    rep.sync(SYNC_TIMEOUT);
    rep.retry(createRetry(order).redirect(acme, cole));
    admin.commit(formatSet("~/west/cole", "samples", 1));
    rep.sync(SYNC_TIMEOUT);
    return refund;
  }

  /** Queues a dependent of the work that inserts {@code parentPath}, which is relative to acme. */
  private TransactionId queueRefund(String parentPath) {
    return queueTransaction(
        tx -> {
          tx.insert(tx.resolve(topPath + "/west/acme/" + parentPath), "line", Map.of());
          tx.add(acme, "refund", 7);
          tx.add(cole, "stock", -6, Bounds.atLeast(0));
        });
  }

  /** After the order, the stock of cole is too low for the refund, so a retry leaves that out. */
  private void refuseOrderAndRefund() {
    admin.commit(formatSet("~/west/acme", "stock", 0));
    rep.sync(SYNC_TIMEOUT);
  }

  private void restockCole() {
    admin.commit(formatSet("~/west/cole", "samples", 1), formatSet("~/west/cole", "stock", 20));
    rep.sync(SYNC_TIMEOUT);
  }

  private TransactionId queueOrder() {
    return queueTransaction(
        tx -> {
          tx.insert(acme, "order", Map.of());
          tx.add(acme, "stock", -5, Bounds.atLeast(0));
        });
  }

  private TransactionId queueTransaction(Consumer<TransactionBuilder> body) {
    return rep.transact(body).id();
  }

  private Retry createRetry(TransactionId id) {
    return Retry.of(id, rep.getRefusals());
  }

  private JsonNode sendRetry(TransactionId id, String extraKeys) {
    return admin.post(
        "/v1/inbox/retry", "{'transaction':'%s'" + extraKeys + "}", TransactionIds.format(id));
  }

  private int readField(String account, String field) {
    return admin.get("/v1/tree?node=~/west/%s", account).at("/node/fields/" + field).asInt();
  }
}
