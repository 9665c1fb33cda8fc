package io.nomadtree.integration.office;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.client.Bounds;
import io.nomadtree.client.Device;
import io.nomadtree.client.NodeReference;
import io.nomadtree.client.Retry;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.store.DeviceState;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which work the office's retry includes, and whose grants and rules judge it. */
class InboxRetryTest extends OfficeTestBase {
  private Device rep;
  private NodeId acme;
  private NodeId bolt;

  @BeforeEach
  void openRep() {
    rep = openDevice(west);
    acme = NodeId.parse(admin.getId("~/west/acme"));
    bolt = NodeId.parse(admin.getId("~/east/bolt"));
  }

  @Test
  void judgesDependentsByTheGrantsAndRulesOfTheirAuthor() {
    String order = queueOrder();
    queueLine("1", tx -> tx.add(bolt, "credit", 1000));
    queueLine("2", tx -> tx.set(acme, "phone", "none"));
    queueLine("3", _ -> {});
    refuseOrderAndRestock();
    try {
      admin.post(
          "/v1/rules/set",
          "{'rules':[{'path':'~/west/*','exceptRoles':['admin'],'fields':{'phone':{'values':['1']}}}]}");

      assertThat(listOutcomes(retry(order)))
          .containsExactly(
              "committed", "invalid NOT_AUTHORIZED", "invalid RULE_VIOLATED", "committed");
    } finally {
      admin.post("/v1/rules/set", "{'rules':[]}");
    }
  }

  @Test
  void acceptsForbiddenOperationOnlyAfterAVerdictHasReportedIt() {
    String work =
        west.transact(
                "work",
                "{'op':'add','node':'~/west/acme','field':'stock','delta':-20,'min':0}",
                "{'op':'add','node':'%s','field':'credit','delta':1000}".formatted(bolt))
            .get("transaction")
            .textValue();
    admin.commit(formatSet("~/west/acme", "stock", 20));

    JsonNode failure = retry(work).get("verdicts");

    assertThat(admin.summarize(failure, "/error/code", "/operationIndex"))
        .containsExactly("NOT_AUTHORIZED 2");
    assertThat(listInbox().at("/0/verdict")).isEqualTo(failure.get(0));
    assertThat(listOutcomes(retry(failure.at("/0/transaction").textValue())))
        .containsExactly("committed");
  }

  @Test
  void acceptsNoForbiddenDependentWithForbiddenWork() {
    String order =
        queue(
            tx -> {
              tx.insert(acme, "order", Map.of());
              tx.add(bolt, "visits", 1);
            });
    queueLine("1", tx -> tx.add(bolt, "credit", 1000));
    queueLine("2", _ -> {});
    rep.sync(SYNC_TIMEOUT);

    assertThat(listOutcomes(retry(order)))
        .containsExactly("committed", "invalid NOT_AUTHORIZED", "committed");
  }

  @Test
  void dependentsNeedNoGrantOnTheNodesOfAnAcceptedOrder() {
    String order = queueOrder();
    queueLine("1", _ -> {});
    queue(tx -> tx.set(tx.resolve(topPath + "/west/acme/order/1"), "quantity", 2));
    queueLine("2", tx -> tx.set(acme, "phone", "none"));
    refuseOrderAndRestock();
    admin.commit(formatMove("~/west/acme", "~/east"));
    // Until its pin ends, the author's grants follow the account.
    admin.post("/v1/devices/update", "{'subject':'%swest','action':'RETIRE'}", testName);
    String forbidden = retry(order).at("/verdicts/0/transaction").textValue();

    assertThat(listOutcomes(retry(forbidden)))
        .containsExactly("committed", "committed", "committed", "invalid NOT_AUTHORIZED");
  }

  @Test
  void redirectsWorkOutOfTheGrantsOfItsAuthor() {
    String order = queue(tx -> tx.insert(acme, "order", Map.of()));
    queueLine("1", _ -> {});
    admin.commit("{'op':'delete','node':'~/west/acme'}");
    rep.sync(SYNC_TIMEOUT);

    JsonNode reply =
        admin.post(
            "/v1/inbox/retry", "{'transaction':'%s','redirects':{'%s':'%s'}}", order, acme, bolt);

    assertThat(listOutcomes(reply)).containsExactly("committed", "committed");
  }

  @Test
  void replaysDependentsOfEveryFailedAttempt() {
    String order = queueOrder();
    queueLine("1", _ -> {});
    refuseOrderAndRestock();
    for (int i = 0; i < 2; i++) {
      String base = admin.commit(formatSet("~/west/acme", "stock", 10));
      admin.commit(formatSet("~/west/acme", "stock", 0));
      assertThat(
              listOutcomes(
                  admin.post("/v1/inbox/retry", "{'transaction':'%s','base':'%s'}", order, base)))
          .containsExactly("refused", "refused");
    }
    admin.commit(formatSet("~/west/acme", "stock", 10));

    assertThat(listOutcomes(retry(order))).containsExactly("committed", "committed");
    assertThat(listInbox()).isEmpty();
  }

  @Test
  void listsDependentThatARedirectMakesMalformed() {
    admin.commit("{'op':'ensure','parent':'~/west','name':'ensured'}");
    String order = queue(tx -> tx.insert(acme, "order", Map.of()));
    String line = queueLine("1", tx -> tx.rename(acme, "renamed"));
    admin.commit("{'op':'delete','node':'~/west/acme'}");
    rep.sync(SYNC_TIMEOUT);

    JsonNode reply =
        admin.post(
            "/v1/inbox/retry",
            "{'transaction':'%s','redirects':{'%s':'~/west/ensured'}}",
            order,
            acme);

    assertThat(listOutcomes(reply)).containsExactly("committed");
    assertThat(admin.summarize(reply.get("conflicts"), "/transaction", "/operationIndex", "/op"))
        .containsExactly(line + " 1 rename");
  }

  @Test
  void retriesOrdersInContainersThatAMergeHasForwarded() {
    queue(tx -> tx.ensure(acme, "orders"));
    String order =
        queue(
            tx -> {
              tx.insert(tx.resolve(topPath + "/west/acme/orders"), "4711", Map.of());
              tx.ensure(acme, "notes");
              tx.add(acme, "stock", -5, Bounds.atLeast(0));
            });
    queue(tx -> tx.insert(tx.resolve(topPath + "/west/acme/notes"), "visit", Map.of()));
    mergeAcmeIntoCole();
    rep.sync(SYNC_TIMEOUT);
    admin.commit(formatSet("~/west/cole", "stock", 10));

    assertThat(listOutcomes(retry(order))).containsExactly("committed", "committed");
    assertThat(admin.get("/v1/tree?node=~/west/cole").findValuesAsText("name"))
        .contains("4711", "visit");
  }

  @Test
  void listsConflictsAtTheTargetOfAMerge() {
    String order = queueOrder();
    mergeAcmeIntoCole();
    admin.commit(formatInsert("~/west/cole", "order", "{}"));
    rep.sync(SYNC_TIMEOUT);

    assertThat(admin.summarize(retry(order).get("conflicts"), "/guardFailure"))
        .containsExactly("NAME_TAKEN", "BOUND_BROKEN");
  }

  @Test
  void listsNoDismissalThatAnotherResolutionPreceded() {
    String order = queueOrder();
    refuseOrderAndRestock();
    retry(order);

    rep.dismiss(TransactionIds.parse(order));
    rep.sync(SYNC_TIMEOUT);

    assertThat(listInbox()).isEmpty();
    assertThat(rep.getRefusals()).isEmpty();
  }

  @Test
  void findsCommittedRetryByItsAuthor() {
    String order = queueOrder();
    refuseOrderAndRestock();
    retry(order);

    assertThat(
            admin.summarize(
                admin.get("/v1/transactions?author=%swest", testName).get("transactions"),
                "/status"))
        .containsExactly("refused", "committed");
  }

  @Test
  void listsPathOfConflictWhoseTransactionCreatedTheParent() {
    queue(tx -> tx.insert(tx.ensure(acme, "orders"), "4711", Map.of()));
    admin.commit(
        "{'op':'ensure','parent':'~/west/acme','name':'orders','as':'orders'}",
        formatInsert("$orders", "4711", "{}"));
    rep.sync(SYNC_TIMEOUT);

    assertThat(admin.summarize(listInbox(), "/conflictOperation/path"))
        .containsExactly("~/west/acme/orders/4711");
  }

  @Test
  void showsResolutionOnFailedRetriesOfStoresOnOtherShards() {
    String order = queueOrder();
    refuseOrderAndRestock();
    TransactionId id = TransactionIds.parse(order);
    MemoryStore store = new MemoryStore();
    store.writeEntries(DeviceState.newBuilder().setHomeKey(~id.getHomeKey()).build(), List.of());
    try (Device office = Device.open(store, ClientOptions.of(cluster.getUrls(), admin.token()))) {
      admin.commit(formatSet("~/west/acme", "stock", 0));
      TransactionId failed = office.retry(Retry.of(id, rep.getRefusals())).getFirst().id();
      office.sync(SYNC_TIMEOUT);

      admin.post("/v1/inbox/dismiss", "{'transaction':'%s'}", order);

      JsonNode records =
          admin.get("/v1/transactions?id=%s", TransactionIds.format(failed)).get("transactions");
      assertThat(admin.summarize(records, "/resolution/dismissed")).containsExactly("true");
    }
  }

  @Test
  void feedReportsFirstAttemptOfARetryThatOnlyResolvesIt() {
    String order = commitRetryWithoutFirstAttempt();

    assertThat(
            admin.summarize(
                west.get("/v1/feed?from=%s&path=~/west", start).get("events"),
                "/status",
                "/firstAttempt"))
        .endsWith("committed " + order);
  }

  @Test
  void historyReportsFirstAttemptOfARetryThatOnlyResolvesIt() {
    String order = commitRetryWithoutFirstAttempt();

    assertThat(admin.get("/v1/history?node=~/west/acme/order").findValuesAsText("firstAttempt"))
        .containsExactly(order);
  }

  @Test
  void retryWhoseLeadingResolvesAreOfDifferentWorkIsInvalid() {
    String order = queueOrder();
    TransactionId other = queueForbiddenWork();
    refuseOrderAndRestock();

    TransactionId retry =
        rep.transact(
                tx -> {
                  tx.append(Resolutions.createResolve(TransactionIds.parse(order), false));
                  insertOrderAndResolve(tx, other);
                })
            .id();
    rep.sync(SYNC_TIMEOUT);

    assertThat(rep.findVerdict(retry).getError().getCode())
        .isEqualTo(ErrorCode.UNSUPPORTED_VERSION);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void feedReportsFirstAttemptOfARepeatedRetryThatAlsoResolvesOtherWork(boolean usesInbox) {
    String order = queueOrder();
    TransactionId id = TransactionIds.parse(order);
    TransactionId other = queueForbiddenWork();
    refuseOrderAndRestock();
    rep.sync(SYNC_TIMEOUT);
    admin.commit(formatSet("~/west/acme", "stock", 0));
    rep.retry(
        Retry.of(id, rep.getRefusals())
            .replaceOperation(0, tx -> insertOrderAndResolve(tx, other)));
    refuseOrderAndRestock();
    rep.sync(SYNC_TIMEOUT);

    if (usesInbox) {
      admin.post("/v1/inbox/retry", "{'transaction':'%s'}", order);
    } else {
      rep.retry(Retry.of(id, rep.getRefusals()));
    }
    rep.sync(SYNC_TIMEOUT);

    assertLastCommitHasFirstAttempt(order);
  }

  private TransactionId queueForbiddenWork() {
    return rep.transact(tx -> tx.add(bolt, "credit", 1)).id();
  }

  private void insertOrderAndResolve(TransactionBuilder tx, TransactionId failedId) {
    tx.append(Resolutions.createResolve(failedId, false));
    tx.insert(acme, "order", Map.of());
  }

  private void assertLastCommitHasFirstAttempt(String expectedId) {
    JsonNode events = admin.get("/v1/feed?from=%s&path=~/west", start).get("events");
    assertThat(admin.summarize(events, "/status", "/firstAttempt"))
        .endsWith("committed " + expectedId);
  }

  /** Retries a refused order as SDK 0.1.0 does, and returns the ID of the refused attempt. */
  private String commitRetryWithoutFirstAttempt() {
    String order = queueOrder();
    refuseOrderAndRestock();

    queue(
        tx -> {
          tx.append(Resolutions.createResolve(TransactionIds.parse(order), false));
          tx.insert(acme, "order", Map.of());
        });
    rep.sync(SYNC_TIMEOUT);
    return order;
  }

  @Test
  void deviceDoesNotResolveRefusalsOfItsFormerSubject() {
    AtomicReference<String> token = new AtomicReference<>(west.token());
    try (Device shared =
        Device.open(new MemoryStore(), ClientOptions.of(cluster::getUrls, token::get))) {
      TransactionId id = shared.transact(tx -> tx.add(bolt, "credit", 1)).id();
      shared.sync(SYNC_TIMEOUT);
      List<TransactionRecord> refusals = shared.getRefusals();
      token.set(issueToken("east", Duration.ofHours(1)));

      assertFails(() -> shared.retry(Retry.of(id, refusals)), "another subject");
      assertFails(() -> shared.dismiss(id, refusals), "another subject");
    }
  }

  @Test
  void dependentsDoNotKeepTheRedirectOfAnotherAttemptThanTheNamedOne() {
    String order = queueOrder();
    queueLine("1", tx -> tx.add(acme, "refund", 7));
    refuseOrderAndRestock();
    String base = admin.commit(formatSet("~/east/bolt", "stock", 10));
    admin.commit(formatSet("~/east/bolt", "stock", 0));
    admin.post(
        "/v1/inbox/retry",
        "{'transaction':'%s','base':'%s','redirects':{'%s':'%s'}}",
        order,
        base,
        acme,
        bolt);

    assertThat(listOutcomes(retry(order))).containsExactly("committed", "committed");
    assertThat(admin.get("/v1/tree?node=~/west/acme").at("/node/fields/refund").asInt())
        .isEqualTo(7);
  }

  @Test
  void commitsNoRetryThatPinsANodeOfUnresolvedWork() {
    queueOrder();
    String pin =
        queue(
            tx ->
                tx.set(
                    acme,
                    "lastOrder",
                    NodeReference.pinned(tx.resolve(topPath + "/west/acme/order"))));
    refuseOrderAndRestock();

    assertThat(listOutcomes(retry(pin))).doesNotContain("committed");
  }

  private void mergeAcmeIntoCole() {
    admin.commit(
        formatInsert("~/west", "cole", "{'stock':0}"),
        "{'op':'merge','node':'~/west/acme','into':'~/west/cole','withChildren':true}");
  }

  private String queue(Consumer<TransactionBuilder> body) {
    return TransactionIds.format(rep.transact(body).id());
  }

  private String queueOrder() {
    return queue(
        tx -> {
          tx.insert(acme, "order", Map.of());
          tx.add(acme, "stock", -5, Bounds.atLeast(0));
        });
  }

  private String queueLine(String name, Consumer<TransactionBuilder> laterOperations) {
    return queue(
        tx -> {
          tx.insert(tx.resolve(topPath + "/west/acme/order"), name, Map.of());
          laterOperations.accept(tx);
        });
  }

  private void refuseOrderAndRestock() {
    admin.commit(formatSet("~/west/acme", "stock", 0));
    rep.sync(SYNC_TIMEOUT);
    admin.commit(formatSet("~/west/acme", "stock", 10));
  }

  private JsonNode retry(String transaction) {
    return admin.post("/v1/inbox/retry", "{'transaction':'%s'}", transaction);
  }

  private List<String> listOutcomes(JsonNode reply) {
    return admin.summarize(reply.get("verdicts"), "/status", "/error/code");
  }

  private JsonNode listInbox() {
    return admin.get("/v1/inbox?author=%swest", testName).get("transactions");
  }
}
