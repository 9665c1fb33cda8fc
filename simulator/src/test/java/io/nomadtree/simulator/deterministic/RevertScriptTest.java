package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.server.archive.ArchiveSettings;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.proto.RpcMessage;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.runtime.Transport.Channel;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.storage.Messages;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class RevertScriptTest {
  private static final int TIMEOUT_MILLIS = 60_000;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          /* nodeCount= */ 3,
          /* shardCount= */ 3,
          RetentionPolicy.DEFAULT,
          /* isRestoreTarget= */ false,
          _ -> ArchiveSettings.UNCONFIGURED);
  private int commitCount;

  @Test
  void repeatedRequestWaitsUntilTheParticipantsHaveAppliedTheRevert() {
    simulation.runFor(20_000);
    commitOnAllShards("{'op':'insert','parent':'/','name':'p%d','placement':'spread'}");
    JsonNode id = commitOnAllShards("{'op':'set','node':'/p%d','field':'price','value':1}");
    String request = "{'transaction':%s}".formatted(id);
    simulation
        .getNetwork()
        .dropMessages(
            (channel, bytes) -> {
              ShardRequest call =
                  channel == Channel.COMMIT
                      ? Messages.parse(RpcMessage.parser(), bytes).getRequest()
                      : ShardRequest.getDefaultInstance();
              return call.hasFinish() || call.hasResolve();
            });
    var _ = send("POST /v1/revert", request);
    simulation.runFor(500);

    CompletableFuture<JsonNode> repeated = send("POST /v1/revert", request);
    simulation.runFor(500);

    assertThat(repeated).isNotDone();
    simulation.getNetwork().dropMessages((_, _) -> false);
    assertThat(simulation.await(repeated, TIMEOUT_MILLIS).at("/results/0/outcome").textValue())
        .isEqualTo("alreadyReverted");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {'op':'add','node':'/west/a/site/4711','field':'total','delta':50}   | /site/4711
          {'op':'set','node':'/west/a/site/4711','field':'total','value':50}   | /site
          {'op':'insert','parent':'/west/a/site/4711','fields':{'total':50}}   | /site/4711
          {'op':'insert','parent':'/west/a/site','fields':{'total':50}}        | /site
          """)
  void sparesAnAmountThatHasMovedToAnotherAccount(String change, String movedPath) {
    createAccounts();
    JsonNode id = commit(change, formatAdd("/west/a", 50));
    commit(
        formatMove("/west/a" + movedPath, "/west/b"),
        formatAdd("/west/a", -50),
        formatAdd("/west/b", 50));

    JsonNode result = revert(id);

    assertThat(result.get("outcome").textValue()).isEqualTo("unchanged");
    assertThat(result.at("/spared/0/path").textValue()).startsWith("/west/b/");
  }

  @Test
  void sparesAMovedAmountWhoseSumIsInAnotherSubtree() {
    createAccounts();
    JsonNode id = commit(formatAdd("/west/a/site/4711", 50), formatAdd("/ledger/a", 50));
    commit(
        formatMove("/west/a/site", "/west/b"),
        formatAdd("/ledger/a", -50),
        formatAdd("/ledger/b", 50));

    assertThat(revert(id).get("outcome").textValue()).isEqualTo("unchanged");
  }

  @Test
  void sparesAnAmountWhoseOrderRefersToAnotherAccount() {
    createAccounts();
    String setAccount = "{'op':'set','node':'/west/a/site','field':'account','value':{'ref':'%s'}}";
    commit(setAccount.formatted("/ledger/a"));
    JsonNode id = commit(formatAdd("/west/a/site/4711", 50), formatAdd("/ledger/a", 50));
    JsonNode transfer =
        commit(
            setAccount.formatted("/ledger/b"),
            formatAdd("/ledger/a", -50),
            formatAdd("/ledger/b", 50));

    assertThat(revert(id).at("/spared/0/field").textValue()).isEqualTo("account");
    assertThat(revert(transfer).get("outcome").textValue()).isEqualTo("reverted");
    assertThat(revert(id).get("outcome").textValue()).isEqualTo("reverted");
  }

  @Test
  void sparesACancellationWhoseEmptyContainerHasMovedToAnotherAccount() {
    createAccounts();
    JsonNode id = commit("{'op':'delete','node':'/west/a/site/4711'}", formatAdd("/west/a", -50));
    JsonNode move = commit(formatMove("/west/a/site", "/west/b"));

    assertThat(revert(id).get("outcome").textValue()).isEqualTo("unchanged");
    assertThat(revert(move).get("outcome").textValue()).isEqualTo("reverted");
    assertThat(revert(id).get("outcome").textValue()).isEqualTo("reverted");
  }

  @Test
  void revertsAnOrderWhoseWholeAccountHasBeenReassigned() {
    createAccounts();
    JsonNode id =
        commit(
            "{'op':'insert','parent':'/west/a/site'}",
            formatAdd("/west/a", 50),
            formatAdd("/ledger", 50));
    commit(formatMove("/west/a", "/east"));

    assertThat(revert(id).get("outcome").textValue()).isEqualTo("reverted");
  }

  @Test
  void laterPageOfADryRunIsPlannedOnTopOfTheEarlierOnes() {
    createAccounts();
    String set = "{'op':'set','node':'/west/a','field':'price','value':%d}";
    commit(set.formatted(1), "{'op':'insert','parent':'/west/a','name':'order'}");
    commit(set.formatted(2), formatMove("/west/a/order", "/west/b"));
    commit(set.formatted(3));

    assertPeriodIsRevertedAsPlanned(3);
  }

  @Test
  void periodReachesTheNodesThatItsOwnRevertsHaveCreatedAgain() {
    createAccounts();
    commit(formatSet("/west/a", "price", "1"), formatSet("/west/a", "balance", "0"));
    commit(formatSet("/west/a", "price", "2"), formatMove("/west/a/site/4711", "/west/b"));
    commit("{'op':'insert','parent':'/west/a/site','name':'order'}", formatAdd("/west/a", 50));
    commit(formatSet("/west/a/site/order", "note", "'urgent'"), formatSet("/west/a", "price", "3"));
    commit("{'op':'delete','node':'/west/a'}");

    assertPeriodIsRevertedAsPlanned(4);

    assertThat(readNode("/west/a").get("fields")).hasToString("{\"balance\":0,\"price\":1}");
    assertThat(readNode("/west/a/site").get("children").findValuesAsText("name"))
        .containsExactly("4711");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sparesAFieldThatHasChangedOnTheOriginalOrOnItsCopy(boolean isOnCopy) {
    createAccounts();
    JsonNode id = commit(formatSet("/west/a", "price", "1"), formatSet("/west/a", "tier", "1"));
    for (boolean isCopy : List.of(false, true)) {
      if (isCopy == isOnCopy) {
        commit(formatSet("/west/a", "price", "1"));
      }
      revert(commit("{'op':'delete','node':'/west/a'}"));
    }

    JsonNode result = revert(id);

    assertThat(result.get("spared").findValuesAsText("field")).containsExactly("price");
    assertThat(readNode("/west/a").get("fields")).hasToString("{\"price\":1}");
  }

  @Test
  void doesNotApplyTheErasedHistoryOfAnOriginalToItsCopy() {
    createAccounts();
    commit(formatSet("/west/a", "price", "1"));
    JsonNode id = commit(formatSet("/west/a", "price", "2"));
    NodeId original = findId("/west/a");
    revert(commit("{'op':'delete','node':'/west/a'}"));
    erase(original, "price");

    assertThat(revert(id).get("outcome").textValue()).isEqualTo("unchanged");
    assertThat(readNode("/west/a").at("/fields/price").intValue()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "balance"})
  void sparesATransferWhosePayerIsErased(String field) {
    createAccounts();
    JsonNode id = commit(formatAdd("/ledger/a", -50), formatAdd("/ledger/b", 50));
    erase(findId("/ledger/a"), field);

    JsonNode result = revert(id);

    assertThat(result.get("outcome").textValue()).isEqualTo("unchanged");
    assertThat(result.get("spared").findValuesAsText("reason"))
        .contains("an erasure has removed the value");
  }

  @ParameterizedTest
  @CsvSource({"'', unchanged", "balance, unchanged", "phone, reverted"})
  void sparesAMergeThatHasCarriedAnErasedValue(String field, String expectedOutcome) {
    createAccounts();
    commit(formatAdd("/west/a", 50), formatSet("/west/a", "phone", "110"));
    NodeId duplicate = findId("/west/a");
    JsonNode id =
        commit(
            formatAdd("/west/b", 50),
            "{'op':'merge','node':'/west/a','into':'/west/b','withChildren':true}");
    erase(duplicate, field);

    assertThat(revert(id).get("outcome").textValue()).isEqualTo(expectedOutcome);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void dryRunChecksTheRulesOfEachRevertOnTopOfTheEarlierOnes(int pageSize) {
    createAccounts();
    commit(formatAdd("/ledger/a", 10), formatAdd("/ledger/b", 10));
    commit(formatAdd("/ledger/a", 10));
    commit(formatAdd("/ledger/b", -10));
    commit(formatAdd("/west/a", 1));
    String rules =
        "{'idempotencyKey':'r','rules':[{'path':'/ledger/a','fields':{'balance':{'min':5}}},{'path':'/ledger/b','fields':{'balance':{'min':0}}}]}";
    simulation.await(send("POST /v1/rules/set", rules), TIMEOUT_MILLIS);

    for (boolean isDryRun : List.of(true, false)) {
      List<String> outcomes = new ArrayList<>();
      for (JsonNode page = Json.createObject(); outcomes.size() < 5; ) {
        page = revertPage(page, pageSize, isDryRun);
        page.get("results").forEach(result -> outcomes.add(result.get("outcome").textValue()));
      }
      // The newest commit is that of the rules.
      assertThat(outcomes.subList(1, 5))
          .containsExactly("reverted", "reverted", "reverted", "failed");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"insert", "move", "rename"})
  void dryRunChecksTheRulesOfARevertWhoseNameAnEarlierOneFrees(String kind) {
    createAccounts();
    commit(formatAdd("/ledger/a", -1));
    String rules =
        "{'idempotencyKey':'r','rules':[{'path':'/ledger/a','fields':{'balance':{'min':0}}}]}";
    commit(formatAdd("/ledger/a", 1), "{'op':'delete','node':'/west/b'}");
    String insert = "{'op':'insert','parent':'/west','name':'b'}";
    switch (kind) {
      case "insert" -> commit(insert);
      case "move" -> commit(formatMove("/ledger/b", "/west"));
      default -> commit("{'op':'rename','node':'/west/a','name':'b'}");
    }
    // Its revert creates a holder of the name that the snapshot does not have.
    commit("{'op':'delete','node':'/west/b'}");
    commit(insert);
    simulation.await(send("POST /v1/rules/set", rules), TIMEOUT_MILLIS);

    for (boolean isDryRun : List.of(true, false)) {
      JsonNode results = revertPage(Json.createObject(), 5, isDryRun).get("results");
      assertThat(results.valueStream().skip(1).map(result -> result.get("outcome").textValue()))
          .as("the outcomes with dryRun=%b", isDryRun)
          .containsExactly("reverted", "reverted", "reverted", "failed");
    }
  }

  private JsonNode revertPage(JsonNode previous, int pageSize, boolean isDryRun) {
    String body =
        "{'author':'operator','from':'%s','limit':%d,'dryRun':%b,'to':%s,'dryRunState':%s}"
            .formatted(
                "0".repeat(15) + "1",
                pageSize,
                isDryRun,
                previous.get("nextTo"),
                previous.get("dryRunState"));
    return simulation.await(send("POST /v1/revert", body), TIMEOUT_MILLIS);
  }

  /** An empty {@code field} stands for the subtree. */
  private void erase(NodeId node, String field) {
    ErasureOperator operator = new ErasureOperator(simulation, cluster);
    operator.awaitRewrite(field.isEmpty() ? operator.erase(node) : operator.erase(node, field));
    // A last check can begin another rewrite.
    simulation.runFor(20_000);
  }

  private NodeId findId(String path) {
    return NodeId.parse(readNode(path).get("id").asText());
  }

  /** Reverts the last {@code pageCount} commits, one on each page, after a dry run. */
  private void assertPeriodIsRevertedAsPlanned(int pageCount) {
    List<List<JsonNode>> plans = List.of(new ArrayList<>(), new ArrayList<>());
    for (boolean isDryRun : List.of(true, false)) {
      JsonNode page = Json.createObject();
      for (int count = 0; count < pageCount; count++) {
        page = revertPage(page, 1, isDryRun);
        assertThat(page.at("/results/0/outcome").textValue()).isEqualTo("reverted");
        assertThat(page.at("/results/0/sparedCount").intValue()).isZero();
        plans.get(isDryRun ? 0 : 1).add(page.at("/results/0/plan"));
      }
    }

    assertThat(plans.getFirst()).isEqualTo(plans.getLast());
  }

  private void createAccounts() {
    simulation.runFor(20_000);
    commit(
        Stream.of(
                "/west",
                "/east",
                "/ledger",
                "/ledger/a",
                "/ledger/b",
                "/west/a",
                "/west/b",
                "/west/a/site",
                "/west/a/site/4711")
            .map(
                path ->
                    "{'op':'insert','parent':'%s','name':'%s','placement':'spread'}"
                        .formatted(
                            path.substring(0, Math.max(1, path.lastIndexOf('/'))),
                            path.substring(path.lastIndexOf('/') + 1)))
            .toArray(String[]::new));
  }

  private JsonNode readNode(String path) {
    return simulation
        .await(send("GET /v1/tree", "{'node':'%s','depth':1}".formatted(path)), TIMEOUT_MILLIS)
        .get("node");
  }

  private static String formatSet(String path, String field, String value) {
    return "{'op':'set','node':'%s','field':'%s','value':%s}".formatted(path, field, value);
  }

  private static String formatAdd(String path, int delta) {
    return "{'op':'add','node':'%s','field':'balance','delta':%d}".formatted(path, delta);
  }

  private static String formatMove(String path, String parent) {
    return "{'op':'move','node':'%s','parent':'%s'}".formatted(path, parent);
  }

  private JsonNode revert(JsonNode id) {
    return simulation
        .await(send("POST /v1/revert", "{'transaction':%s}".formatted(id)), TIMEOUT_MILLIS)
        .at("/results/0");
  }

  /** Returns the transaction's ID. */
  private JsonNode commit(String... operations) {
    String request =
        "{'idempotencyKey':'%d','operations':[%s]}"
            .formatted(commitCount++, String.join(",", operations));
    JsonNode verdict = simulation.await(send("POST /v1/transact", request), TIMEOUT_MILLIS);
    assertThat(verdict.get("status").textValue()).isEqualTo("committed");
    return verdict.get("transaction");
  }

  /** Returns the transaction's ID. {@code template} takes the index of a node. */
  private JsonNode commitOnAllShards(String template) {
    return commit(IntStream.range(0, 12).mapToObj(template::formatted).toArray(String[]::new));
  }

  private CompletableFuture<JsonNode> send(String route, String request) {
    return cluster.getOffice(1).call(route, request.replace('\'', '"'));
  }
}
