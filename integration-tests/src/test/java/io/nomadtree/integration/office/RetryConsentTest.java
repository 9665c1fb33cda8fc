package io.nomadtree.integration.office;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.client.Bounds;
import io.nomadtree.client.Device;
import io.nomadtree.client.Fallback;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.client.store.OutboxEntry;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.integration.device.ClusterTestBase;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A retry by the office overwrites or discards only what a person has seen. */
class RetryConsentTest extends OfficeTestBase {
  private static final String CONSENT = "{'transaction':'%s','consent':[%d],'base':'%s'}";

  private Device rep;
  private NodeId acme;
  private NodeId duplicate;

  @BeforeEach
  void openRep() {
    admin.commit(formatInsert("~/west", "duplicate", "{'balance':0}"));
    rep = openDevice(west);
    acme = NodeId.parse(admin.getId("~/west/acme"));
    duplicate = NodeId.parse(admin.getId("~/west/duplicate"));
  }

  @Test
  void keepsUnseenOrderOfRefusedMergeAndAsksBeforeDiscardingItsDebit() {
    String merge = queue(tx -> tx.mergeWithChildren(duplicate, acme));
    admin.commit(
        "{'op':'ensure','parent':'~/west/duplicate','name':'orders','as':'orders'}",
        formatInsert("$orders", "4711", "{'total':5}"),
        "{'op':'add','node':'~/west/duplicate','field':'balance','delta':5}");
    rep.sync(SYNC_TIMEOUT);

    JsonNode trial = retry(merge);

    assertThat(trial.get("verdicts")).isEmpty();
    assertThat(admin.summarize(trial.get("conflicts"), "/operationIndex", "/allowsConsent"))
        .containsExactly("0 true");
    assertThat(admin.summarize(trial.at("/conflicts/0/discards"), "/path", "/fields"))
        .containsExactly("~/west/duplicate {'balance':5}");
    assertThat(listInbox()).hasSize(1);

    admin.commit(formatInsert("~/west/duplicate/orders", "4712", "{}"));
    JsonNode result = admin.post("/v1/inbox/retry", CONSENT, merge, 0, getBase(trial));

    assertThat(admin.summarize(result.get("verdicts"), "/status")).containsExactly("committed");
    JsonNode orders = admin.get("/v1/tree?node=~/west/acme/orders").at("/node/children");
    assertThat(admin.summarize(orders, "/name")).containsExactly("4711", "4712");
    assertThat(listInbox()).isEmpty();
  }

  @Test
  void consentsToAnOverwriteThatAnEarlierSdkHasMadeBehindAFallback() {
    MemoryStore store = new MemoryStore();
    ClientOptions options = ClientOptions.of(cluster.getUrls(), west.token());
    try (Device device = Device.open(store, options)) {
      device.subscribe(topPath);
      device.sync(SYNC_TIMEOUT);
      device.transact(
          tx -> {
            NodeId order = tx.insert(acme, "4711", Map.of());
            tx.set(acme, "stock", 20);
            tx.add(acme, "stock", -1, Bounds.atLeast(0), Fallback.set(order, "hold", true));
          });
    }
    // Only SDK 0.1.0 accepts the set behind the addition.
    OutboxEntry entry = store.readEntries(0, 1).getFirst();
    Transaction queued = entry.transaction();
    Transaction reordered =
        queued.toBuilder().removeOperations(1).addOperations(queued.getOperations(1)).build();
    store.writeEntries(
        store.readState(), List.of(new OutboxEntry(entry.sequence(), reordered, null)));
    admin.commit(formatSet("~/west/acme", "stock", 4));
    try (Device device = Device.open(store, options)) {
      device.sync(SYNC_TIMEOUT);
    }
    admin.commit(formatSet("~/west/acme", "stock", 6));
    String edit = TransactionIds.format(queued.getId());
    JsonNode trial = retry(edit);

    JsonNode result = admin.post("/v1/inbox/retry", CONSENT, edit, 2, getBase(trial));

    assertThat(admin.summarize(trial.get("conflicts"), "/operationIndex")).containsExactly("2");
    assertThat(admin.summarize(result.get("verdicts"), "/status")).containsExactly("committed");
    assertThat(admin.get("/v1/tree?node=~/west/acme").at("/node/fields/stock").asInt())
        .isEqualTo(20);
  }

  @Test
  void listsUnseenOrderThatRetriedDeleteWouldDiscard() {
    String delete = queue(tx -> tx.delete(duplicate));
    admin.commit(formatInsert("~/west/duplicate", "4711", "{'total':5}"));
    rep.sync(SYNC_TIMEOUT);

    CommandResult result = runRetry(delete);

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output())
        .contains("Discards " + topPath + "/west/duplicate/4711 {\"total\":5}")
        .containsPattern("--consent 0 --base [0-9a-f]{16}");
    assertThat(admin.get("/v1/tree?node=~/west/duplicate/4711").hasNonNull("node")).isTrue();

    String base = result.output().strip().replaceFirst("(?s).*--base ", "");
    runRetry(delete, "--consent", "0", "--base", base).assertSuccess();
    assertThat(admin.get("/v1/tree?node=~/west/duplicate").hasNonNull("node")).isFalse();
  }

  @Test
  void voidsConsentIfAnOperationIsSkippedAfterTheListing() {
    admin.commit(formatInsert("~/west/duplicate", "contact", "{}"));
    rep.sync(SYNC_TIMEOUT);
    String work =
        queue(
            tx -> {
              tx.move(tx.resolve(topPath + "/west/duplicate/contact"), acme);
              tx.delete(duplicate);
            });
    admin.commit(
        formatInsert("~/west/duplicate/contact", "4711", "{}"),
        formatInsert("~/west/acme", "contact", "{}"),
        formatSet("~/west/duplicate", "balance", 1));
    rep.sync(SYNC_TIMEOUT);
    assertThat(runRetry(work).output()).contains("--skip 0").doesNotContain("--consent");
    String request = "{'transaction':'%s','skip':[0],'consent':[1],'base':'%s'}";

    JsonNode relisted = admin.post("/v1/inbox/retry", request, work, getBase(retry(work)));

    assertThat(relisted.get("verdicts")).isEmpty();
    assertThat(admin.summarize(relisted.at("/conflicts/0/discards"), "/path"))
        .contains("~/west/duplicate/contact/4711");
    JsonNode result = admin.post("/v1/inbox/retry", request, work, getBase(relisted));
    assertThat(admin.summarize(result.get("verdicts"), "/status")).containsExactly("committed");
  }

  @Test
  void voidsConsentIfARedirectIsAddedAfterTheListing() {
    String delete = queue(tx -> tx.delete(duplicate));
    admin.commit(formatSet("~/west/duplicate", "balance", 1));
    rep.sync(SYNC_TIMEOUT);

    JsonNode relisted =
        admin.post(
            "/v1/inbox/retry",
            "{'transaction':'%s','redirects':{'%s':'%s'},'consent':[0],'base':'%s'}",
            delete,
            duplicate,
            acme,
            getBase(retry(delete)));

    assertThat(relisted.get("verdicts")).isEmpty();
    assertThat(admin.summarize(relisted.at("/conflicts/0/discards"), "/path"))
        .containsExactly("~/west/acme");
  }

  @Test
  void listsTheSumThatARetryOverwrites() {
    String edit = queue(tx -> tx.set(acme, "stock", 5000));
    admin.commit("{'op':'add','node':'~/west/acme','field':'stock','delta':-2}");
    admin.commit("{'op':'add','node':'~/west/acme','field':'stock','delta':-0.5}");
    rep.sync(SYNC_TIMEOUT);

    assertThat(admin.summarize(listInbox(), "/verdict/foundValue")).containsExactly("7.5");
    assertThat(
            CommandResult.runCommand(
                    "transactions",
                    "inbox",
                    "--key",
                    testName,
                    "--cluster",
                    ClusterTestBase.getSharedDirectory())
                .assertSuccess())
        .contains("A retry overwrites 7.5 with 5000.");
    runRetry(edit).assertSuccess();
  }

  @Test
  void reportsAFoundTextUpToItsLimit() {
    queue(tx -> tx.set(acme, "note", "rep"));
    queue(tx -> tx.set(acme, "photo", "rep"));
    String text = "x".repeat(1000);
    admin.commit(
        formatSet("~/west/acme", "note", "'" + text + "'"),
        formatSet("~/west/acme", "photo", "'" + text + text + "'"));
    rep.sync(SYNC_TIMEOUT);

    assertThat(admin.summarize(listInbox(), "/verdict/foundValue")).containsExactly(text, "");
  }

  @Test
  void reportsNoFoundValueToATokenThatMayNoLongerReadIt() {
    queue(tx -> tx.set(acme, "phone", "rep"));
    admin.commit(formatMove("~/west/acme", "~/east"));
    admin.commit(formatSet("~/east/acme", "phone", "'secret'"));

    Verdict verdict = rep.sync(SYNC_TIMEOUT).verdicts().getFirst();

    assertThat(verdict.getGuardFailure()).isEqualTo(GuardFailure.VALUE_CHANGED);
    assertThat(verdict.toString()).doesNotContain("secret");
  }

  @Test
  void overwritesOnlyTheValueThatRefusedTheEdit() {
    String edit = refuseEdit();
    JsonNode preview = admin.post("/v1/inbox/retry", "{'transaction':'%s','dryRun':true}", edit);
    assertThat(admin.summarize(preview.get("conflicts"), "/value")).containsExactly("office");
    admin.commit(formatSet("~/west/acme", "phone", "'newer'"));

    assertThat(admin.summarize(retry(edit).get("conflicts"), "/path", "/value"))
        .containsExactly("~/west/acme newer");
    assertThat(getPhone()).isEqualTo("newer");

    admin.commit(formatSet("~/west/acme", "phone", "'office'"));
    assertThat(admin.summarize(retry(edit).get("verdicts"), "/status"))
        .containsExactly("committed");
    assertThat(getPhone()).isEqualTo("rep");
  }

  @Test
  void keepsOneInboxEntryForAllAttemptsUntilOneCommits() {
    String edit = refuseEdit();
    String latest = edit;
    for (String value : List.of("second", "third")) {
      String base =
          getBase(admin.post("/v1/inbox/retry", "{'transaction':'%s','dryRun':true}", latest));
      admin.commit(formatSet("~/west/acme", "phone", "'" + value + "'"));
      int index = latest.equals(edit) ? 0 : 1;

      // The consent covers its base, and no later change.
      JsonNode verdict =
          admin.post("/v1/inbox/retry", CONSENT, latest, index, base).at("/verdicts/0");

      assertThat(verdict.get("status").textValue()).isEqualTo("refused");
      latest = verdict.get("transaction").textValue();
      assertThat(
              admin.summarize(
                  listInbox(),
                  "/transaction",
                  "/firstAttempt",
                  "/author",
                  "/conflictOperation/value"))
          .containsExactly(String.join(" ", latest, edit, testName + "west", value));
    }

    assertThat(admin.summarize(retry(latest).get("verdicts"), "/status"))
        .containsExactly("committed");
    assertThat(listInbox()).isEmpty();
    assertThat(admin.get("/v1/inbox?businessKey=%s", testName).get("transactions")).isEmpty();
  }

  @Test
  void dismissesAllAttemptsThroughAnyOfThem() {
    String edit = refuseEdit();
    String base =
        getBase(admin.post("/v1/inbox/retry", "{'transaction':'%s','dryRun':true}", edit));
    admin.commit(formatSet("~/west/acme", "phone", "'newer'"));
    String failedRetry =
        admin
            .post("/v1/inbox/retry", CONSENT, edit, 0, base)
            .at("/verdicts/0/transaction")
            .textValue();

    admin.post("/v1/inbox/dismiss", "{'transaction':'%s'}", failedRetry);

    assertThat(admin.get("/v1/inbox?businessKey=%s", testName).get("transactions")).isEmpty();
    assertThat(retry(edit).at("/resolution/dismissed").booleanValue()).isTrue();
  }

  @Test
  void keepsNodeIdsAuthorAndFirstAttemptOfRetriedOrder() {
    String order =
        queue(
            tx -> {
              tx.insert(acme, "4711", Map.of());
              tx.expectEquals(acme, "stock", 10);
            });
    admin.commit(formatSet("~/west/acme", "stock", 9));
    rep.sync(SYNC_TIMEOUT);
    String orderNode = listInbox().at("/0/operations/0/id").textValue();
    assertThat(admin.summarize(retry(order).get("conflicts"), "/guardFailure", "/allowsConsent"))
        .containsExactly("PREDICATE_FALSE false");

    String commit =
        admin
            .post("/v1/inbox/retry", "{'transaction':'%s','skip':[1]}", order)
            .at("/verdicts/0/transaction")
            .textValue();

    assertThat(admin.getId("~/west/acme/4711")).isEqualTo(orderNode);
    String expected = String.join(" ", commit, order, testName + "west");
    JsonNode events = west.get("/v1/feed?from=%s&path=~/west&label=work", start).get("events");
    assertThat(admin.summarize(events, "/transaction", "/firstAttempt", "/author", "/uploader"))
        .last()
        .isEqualTo(expected + " admin");
    JsonNode versions = west.get("/v1/history?node=~/west/acme/4711").get("versions");
    assertThat(admin.summarize(versions, "/transaction", "/firstAttempt", "/author"))
        .containsExactly(expected);
  }

  @Test
  void rejectsConsentWithoutBase() {
    String edit = refuseEdit();

    assertFails(
        () -> admin.post("/v1/inbox/retry", "{'transaction':'%s','consent':[0]}", edit),
        "MALFORMED",
        "base");
    assertFails(() -> admin.post("/v1/inbox/retry", CONSENT, edit, 0, "latest"), "MALFORMED");
    assertFails(() -> admin.post("/v1/inbox/retry", CONSENT, edit, 0, start), "MALFORMED");
  }

  private String queue(Consumer<TransactionBuilder> body) {
    return TransactionIds.format(
        rep.transact(body.andThen(tx -> tx.setMetadata("work", testName))).id());
  }

  private String refuseEdit() {
    String edit = queue(tx -> tx.set(acme, "phone", "rep"));
    admin.commit(formatSet("~/west/acme", "phone", "'office'"));
    rep.sync(SYNC_TIMEOUT);
    return edit;
  }

  private JsonNode retry(String transaction) {
    return admin.post("/v1/inbox/retry", "{'transaction':'%s'}", transaction);
  }

  private JsonNode listInbox() {
    return admin.get("/v1/inbox?author=%swest", testName).get("transactions");
  }

  private String getPhone() {
    return admin.get("/v1/tree?node=~/west/acme").at("/node/fields/phone").textValue();
  }

  private static String getBase(JsonNode reply) {
    return reply.get("base").textValue();
  }

  private static CommandResult runRetry(String transaction, String... options) {
    return CommandResult.runCommand(
        Stream.concat(
                Stream.of(
                    "transactions",
                    "retry",
                    transaction,
                    "--cluster",
                    ClusterTestBase.getSharedDirectory()),
                Stream.of(options))
            .toArray());
  }
}
