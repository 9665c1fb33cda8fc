package io.nomadtree.integration.office;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.client.Bounds;
import io.nomadtree.client.Device;
import io.nomadtree.client.Retry;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.integration.device.ClusterTestBase;
import io.nomadtree.server.auth.Principal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BulkActionsTest extends OfficeTestBase {
  private final String author = testName + "west";
  private Device rep;
  private NodeId acme;

  /** Four transactions fail, each for another reason, and the office then restocks. */
  @BeforeEach
  void fillInbox() {
    rep = openDevice(west);
    acme = NodeId.parse(admin.getId("~/west/acme"));
    NodeId bolt = NodeId.parse(admin.getId("~/east/bolt"));
    queueOrder("edit", order -> order.set(acme, "phone", "rep"));
    queueOrder("sale", order -> order.add(acme, "stock", -8, Bounds.atLeast(0)));
    queueOrder("namesake", _ -> {});
    queueOrder("foreign", order -> order.add(bolt, "visitCount", 1));
    admin.commit(
        formatSet("~/west/acme", "phone", "'office'"),
        formatSet("~/west/acme", "stock", 1),
        formatInsert("~/west/acme", "namesake", "{}"));
    rep.sync(SYNC_TIMEOUT);
    admin.commit(formatSet("~/west/acme", "stock", 20));
  }

  @ParameterizedTest
  @CsvSource({"VALUE_CHANGED,edit", "bound-broken,sale", "NOT_AUTHORIZED,foreign"})
  void filtersByReason(String reason, String expectedKey) {
    JsonNode page = admin.get("/v1/inbox?author=%s&reason=%s&limit=1", author, reason);

    assertThat(admin.summarize(page.get("transactions"), "/metadata/businessKey"))
        .containsExactly(expectedKey);
    assertThat(page.get("nextAfter").isNull()).isTrue();
  }

  @Test
  void retryCommitsOnlyWorkWithoutAConflictAndStoresNoFailure() {
    JsonNode reply = runBulk("retry", "");

    assertThat(summarizeResults(reply))
        .containsExactly(
            "edit unresolved []",
            "sale committed []",
            "namesake unresolved []",
            "foreign unresolved []");
    assertThat(reply.at("/results/3/message").asText()).contains("NOT_AUTHORIZED");
    assertThat(readAccountFields()).isEqualTo("{'phone':'office','stock':12}");
    assertThat(listInboxKeys()).containsExactly("edit", "namesake", "foreign");
    assertThat(admin.get("/v1/feed?from=%s&path=~&label=order", start).get("events")).hasSize(5);
  }

  @Test
  void skipLeavesOutConflictingWritesButNoInsert() {
    JsonNode reply = runBulk("skip", "");

    assertThat(summarizeResults(reply))
        .containsExactly(
            "edit committed [1]",
            "sale committed []",
            "namesake unresolved []",
            "foreign unresolved []");
    assertThat(readAccountFields()).isEqualTo("{'phone':'office','stock':12}");
    assertThat(admin.getId("~/west/acme/edit")).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"retry", "skip", "dismiss"})
  void dryRunPredictsTheOutcomesAndStoresNothing(String action) {
    JsonNode dryRun = runBulk(action, ",'dryRun':true");

    String through = dryRun.get("through").asText();
    assertThat(admin.get("/v1/feed?from=%s&path=~", through).get("events")).isEmpty();
    assertThat(listInboxKeys()).hasSize(4);
    assertThat(runBulk(action, "").get("results")).isEqualTo(dryRun.get("results"));
  }

  @Test
  void pagedDismissalLeavesWorkThatFailedAfterItsDryRun() {
    String through = runBulk("dismiss", ",'dryRun':true").get("through").asText();
    queueOrder("late", _ -> {});
    admin.commit(formatInsert("~/west/acme", "late", "{}"));
    rep.sync(SYNC_TIMEOUT);

    JsonNode first = runBulk("dismiss", ",'limit':3,'through':'%s'".formatted(through));
    JsonNode second =
        runBulk("dismiss", ",'through':'%s','after':%s".formatted(through, first.get("nextAfter")));

    assertThat(first.get("results")).hasSize(3);
    assertThat(summarizeResults(second)).containsExactly("foreign dismissed []");
    assertThat(second.get("nextAfter").isNull()).isTrue();
    assertThat(listInboxKeys()).containsExactly("late");
  }

  @Test
  void dryRunJudgesEachEntryAfterTheEarlierOnes() {
    admin.commit(formatSet("~/west/acme", "stock", 20), formatSet("~/west/acme", "open", 1));
    rep.sync(SYNC_TIMEOUT);
    queueOrder("first", order -> order.add(acme, "stock", -8, Bounds.atLeast(0)));
    queueOrder(
        "dependent",
        order -> order.insert(order.resolve(topPath + "/west/acme/first"), "line", Map.of()));
    queueOrder("second", order -> order.add(acme, "stock", -8, Bounds.atLeast(0)));
    admin.commit(formatSet("~/west/acme", "stock", 0));
    rep.sync(SYNC_TIMEOUT);
    admin.commit(formatSet("~/west/acme", "stock", 20));

    JsonNode dryRun = runBulk("retry", ",'dryRun':true");

    assertThat(summarizeResults(dryRun))
        .contains("sale committed []")
        .endsWith("first committed []", "dependent committed []", "second unresolved []");
    assertThat(summarizeResults(runBulk("retry", ""))).isEqualTo(summarizeResults(dryRun));
  }

  @Test
  void dryRunGivesEachEntryTheGrantsOfItsAuthor() {
    String bolt = admin.getId("~/east/bolt");
    String guard = "{'op':'expect','node':'~/west/acme','field':'stock','equals':21}";
    String request =
        "{'idempotencyKey':'%1$s','metadata':{'businessKey':'%1$s'},'operations':[%2$s,%3$s]}";
    for (ApiCaller caller : List.of(admin, west)) {
      caller.post(
          "/v1/transact",
          request,
          testName,
          guard,
          "{'op':'add','node':'%s','field':'n','delta':1}".formatted(bolt));
    }
    admin.commit(formatSet("~/west/acme", "stock", 21));

    JsonNode dryRun =
        admin.post(
            "/v1/inbox/bulk", "{'action':'retry','businessKey':'%s','dryRun':true}", testName);

    assertThat(admin.summarize(dryRun.get("results"), "/outcome"))
        .containsExactly("committed", "unresolved");
    assertThat(dryRun.at("/results/1/message").asText()).contains("NOT_AUTHORIZED");
  }

  @Test
  void confirmationSkipsOnlyWhatItsDryRunListed(@TempDir Path directory) {
    String file = directory.resolve("plan.json").toString();
    queueOrder(
        "address",
        order -> {
          order.set(acme, "street", "rep");
          order.set(acme, "city", "rep");
        });
    admin.commit(formatSet("~/west/acme", "street", "'office'"));
    rep.sync(SYNC_TIMEOUT);
    runTransactionsCommand("bulk", "skip", "--dry-run", "--output", file);
    admin.commit(formatSet("~/west/acme", "city", "'office'"));

    CommandResult confirmation = runTransactionsCommand("bulk", "skip", "--confirm", file);

    assertThat(confirmation.output())
        .contains(
            "it would skip the operations [1, 2], and the dry run listed [1]",
            "Resolved: 2. Still in the inbox: 1.");
    assertThat(listInboxKeys()).containsExactly("namesake", "foreign", "address");
    assertThat(runTransactionsCommand("bulk", "skip", "--confirm", file).output())
        .contains("already resolved");
    runTransactionsCommand("bulk", "dismiss", "--confirm", file)
        .assertFailure(1, "is not the --output");
    assertFails(() -> runBulk("skip", ",'through':'latest'"), "confirm a skip with");
  }

  @Test
  void leavesAnEntryThatHasFailedAgainSinceTheDryRun() {
    JsonNode dryRun = runBulk("dismiss", ",'dryRun':true,'businessKey':'foreign'");
    JsonNode id = dryRun.at("/results/0/transaction");
    rep.retry(Retry.of(TransactionIds.parse(id.asText()), rep.getRefusals()));
    rep.sync(SYNC_TIMEOUT);

    for (JsonNode reply :
        List.of(
            runBulk("dismiss", ",'businessKey':'foreign','through':" + dryRun.get("through")),
            admin.post(
                "/v1/inbox/bulk", "{'action':'dismiss','entries':[{'transaction':%s}]}", id))) {
      assertThat(reply.at("/results/0/message").asText()).contains("a later attempt");
    }
    assertThat(listInboxKeys()).hasSize(4);
  }

  @Test
  void retriesNothingOfARevokedAuthor() {
    queueOrder("stolen", _ -> {});
    admin.post("/v1/devices/update", "{'subject':'%s','action':'REVOKE'}", author);
    assertFails(() -> rep.sync(SYNC_TIMEOUT), "revoked");

    assertThat(admin.summarize(runBulk("retry", "").get("results"), "/outcome"))
        .hasSize(5)
        .containsOnly("unresolved");
    CommandResult.runCommand(
            "devices", "reinstate", author, "--cluster", ClusterTestBase.getSharedDirectory())
        .assertSuccess();
    assertThat(summarizeResults(runBulk("retry", "")))
        .contains("sale committed []", "stolen unresolved []");
  }

  @Test
  void retriesNothingWithTheGrantsOfAnEndedToken() {
    admin.post("/v1/tokens/end", "{'subject':'%s'}", author);

    assertThat(runBulk("retry", ",'businessKey':'sale'").at("/results/0/message").asText())
        .contains("token is ended");
  }

  @Test
  void retriesNothingWithTheGrantsOfATokenThatWasEndedAlone() {
    admin.post("/v1/tokens/end", "{'token':'%s'}", west.token());

    assertThat(runBulk("retry", ",'businessKey':'sale'").at("/results/0/message").asText())
        .contains("token is ended");
  }

  @Test
  void retryHasTheGrantsOfTheLastSyncWithoutADownload() {
    MemoryStore store = new MemoryStore();
    try (Device device = Device.open(store, ClientOptions.of(cluster.getUrls(), west.token()))) {
      device.subscribe(topPath);
      device.sync(SYNC_TIMEOUT);
      device.transact(
          order -> {
            order.setMetadata("order", "reassigned");
            order.add(acme, "stock", -20, Bounds.atLeast(0));
          });
      admin.commit(formatSet("~/west/acme", "stock", 0));
      device.sync(SYNC_TIMEOUT);
    }
    admin.commit(formatSet("~/west/acme", "stock", 20));
    List<String> paths = List.of(topPath + "/east");
    String token =
        cluster
            .getTokenIssuer()
            .issueToken(
                new Principal(author, false, List.of(), paths, List.of()), Duration.ofHours(1));
    try (Device device = Device.open(store, ClientOptions.of(cluster.getUrls(), token))) {
      device.transact(order -> order.add(acme, "visitCount", 1));
      device.upload(SYNC_TIMEOUT);
    }

    assertThat(runBulk("retry", ",'businessKey':'reassigned'").at("/results/0/message").asText())
        .contains("NOT_AUTHORIZED");
    admin.post("/v1/devices/update", "{'subject':'%s','action':'RETIRE'}", author);
    assertThat(runBulk("retry", ",'businessKey':'reassigned'").at("/results/0/message").asText())
        .contains("NOT_AUTHORIZED");
  }

  @Test
  void retryFollowsAnAccountThatHasMovedOutOfTheAuthorsGrants() {
    rep.sync(SYNC_TIMEOUT);
    queueOrder("late", order -> order.add(acme, "stock", -9, Bounds.atLeast(0)));
    queueOrder("amended", order -> order.add(order.resolve(topPath + "/west/acme/late"), "n", 1));
    admin.commit(formatSet("~/west/acme", "stock", 0), formatMove("~/west/acme", "~/east"));
    rep.sync(SYNC_TIMEOUT);
    admin.commit(formatSet("~/east/acme", "stock", 20));

    JsonNode dryRun = runBulk("retry", ",'dryRun':true");

    assertThat(summarizeResults(runBulk("retry", "")))
        .contains("sale committed []", "late committed []", "amended committed []")
        .contains("foreign unresolved []")
        .isEqualTo(summarizeResults(dryRun));
  }

  @Test
  void retryOfARetiredStoreDoesNotFollowAMovedAccount() {
    admin.commit(formatMove("~/west/acme", "~/east"));
    admin.post("/v1/devices/update", "{'subject':'%s','action':'RETIRE'}", author);

    assertThat(runBulk("retry", ",'businessKey':'sale'").at("/results/0/message").asText())
        .contains("NOT_AUTHORIZED");
  }

  @Test
  void onlyARetryByIdHasTheWithdrawnGrantsOfTheBase() {
    MemoryStore store = new MemoryStore();
    try (Device device = Device.open(store, ClientOptions.of(cluster.getUrls(), west.token()))) {
      device.subscribe(topPath);
      device.sync(SYNC_TIMEOUT);
      device.transact(
          order -> {
            order.setMetadata("order", "reassigned");
            order.add(acme, "stock", -20, Bounds.atLeast(0));
          });
    }
    admin.commit(formatSet("~/west/acme", "stock", 0));
    Principal reassigned =
        new Principal(author, false, List.of(), List.of(topPath + "/east"), List.of());
    String token = cluster.getTokenIssuer().issueToken(reassigned, Duration.ofHours(1));
    try (Device device = Device.open(store, ClientOptions.of(cluster.getUrls(), token))) {
      device.sync(SYNC_TIMEOUT);
    }
    admin.commit(formatSet("~/west/acme", "stock", 20));

    JsonNode result = runBulk("retry", ",'businessKey':'reassigned'").at("/results/0");
    JsonNode reply = admin.post("/v1/inbox/retry", "{'transaction':%s}", result.get("transaction"));

    assertThat(result.get("message").asText()).contains("NOT_AUTHORIZED");
    assertThat(reply.at("/verdicts/0/status").asText()).isEqualTo("committed");
  }

  @Test
  void rejectsUnknownValuesAndAnUnfilteredDismissal() {
    assertFails(() -> admin.get("/v1/inbox?reason=LOST"), "MALFORMED", "BASE_LOST");
    assertFails(() -> runBulk("delete", ""), "MALFORMED");
    assertFails(() -> admin.post("/v1/inbox/bulk", "{'action':'dismiss'}"), "needs \"reason\"");
  }

  @Test
  void commandPrintsEachOutcomeAndFailsIfWorkRemains() {
    CommandResult dryRun = runTransactionsCommand("bulk", "skip", "--dry-run");
    CommandResult skip = runTransactionsCommand("bulk", "skip", "--reason", "VALUE_CHANGED");

    assertThat(dryRun.exitCode()).isEqualTo(1);
    assertThat(dryRun.output())
        .contains("would be committed without the operations [1]", "Would stay in the inbox: 2.");
    assertThat(skip.assertSuccess()).contains("Resolved: 1. Still in the inbox: 0.");
    assertThat(runTransactionsCommand("inbox", "--reason", "name_taken").assertSuccess())
        .contains("key \"namesake\"")
        .doesNotContain("key \"sale\"");
  }

  @Test
  void listsTheLaterWritesOfTheFieldsThatFailedWorkWrites() {
    String sale =
        admin
            .get("/v1/inbox?author=%s&businessKey=sale", author)
            .at("/transactions/0/transaction")
            .asText();
    admin.commit(formatSet("~/west/acme", "phone", "'unrelated'"));

    JsonNode reply = admin.get("/v1/inbox/later-writes?transaction=%s", sale);

    assertThat(admin.summarize(reply.get("writes"), "/path", "/author", "/fields"))
        .containsExactly(
            "~/west/acme admin {'stock':{'before':1,'after':20}}",
            "~/west/acme admin {'stock':{'before':10,'after':1}}");
    assertThat(reply.get("isComplete").asBoolean()).isTrue();
    assertThat(runCommand("transactions", "later-writes", sale)).hasSize(2);
    assertFails(() -> west.get("/v1/inbox/later-writes?transaction=%s", sale), "NOT_AUTHORIZED");
  }

  /** The order's node is named {@code key}. */
  private void queueOrder(String key, Consumer<TransactionBuilder> furtherOperations) {
    rep.transact(
        order -> {
          order.setMetadata("order", key);
          order.insert(acme, key, Map.of());
          furtherOperations.accept(order);
        });
  }

  private JsonNode runBulk(String action, String furtherKeys) {
    return admin.post(
        "/v1/inbox/bulk", "{'action':'%s','author':'%s'%s}", action, author, furtherKeys);
  }

  private CommandResult runTransactionsCommand(String... arguments) {
    List<Object> command = new ArrayList<>(List.of("transactions"));
    command.addAll(List.of(arguments));
    command.addAll(List.of("--device", author, "--cluster", ClusterTestBase.getSharedDirectory()));
    return CommandResult.runCommand(command.toArray());
  }

  private List<String> summarizeResults(JsonNode reply) {
    return admin.summarize(reply.get("results"), "/businessKey", "/outcome", "/skipped");
  }

  private List<String> listInboxKeys() {
    return admin.summarize(
        admin.get("/v1/inbox?author=%s", author).get("transactions"), "/metadata/businessKey");
  }

  private String readAccountFields() {
    return admin.get("/v1/tree?node=~/west/acme").at("/node/fields").toString().replace('"', '\'');
  }
}
