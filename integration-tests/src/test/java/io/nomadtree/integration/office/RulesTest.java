package io.nomadtree.integration.office;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.client.Bounds;
import io.nomadtree.client.Device;
import io.nomadtree.client.Fallback;
import io.nomadtree.client.NodeReference;
import io.nomadtree.client.Retry;
import io.nomadtree.core.Limits;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.integration.device.ClusterTestBase;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.auth.Principal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules on a running cluster. conformance/rules.json has the meaning of each kind of rule. */
class RulesTest extends OfficeTestBase {
  @TempDir Path directory;

  /** Other tests share the cluster. */
  @AfterEach
  void removeRules() {
    setRules("");
  }

  @ParameterizedTest
  @CsvSource({
    "2.5,-1,invalid",
    "-5,2,invalid",
    "500,-1,invalid",
    "-5,5,committed",
    "7,-1,committed"
  })
  void additionToAValueThatPredatesItsRuleIsJudgedByItsResult(
      String stored, int delta, String expectedStatus) {
    admin.commit(formatSet("~/west/acme", "stock", stored));
    setRules("{'path':'~/*/*','fields':{'stock':{'type':'integer','min':0,'max':100}}}");

    JsonNode verdict =
        west.transact(
            "add",
            "{'op':'add','node':'~/west/acme','field':'stock','delta':%d,%s}"
                .formatted(delta, delta < 0 ? "'min':0" : "'max':100"));

    assertThat(verdict.get("status").textValue()).isEqualTo(expectedStatus);
  }

  @Test
  void offlineWorkThatBreaksANewRuleKeepsItsPayloadInTheInbox() {
    Device rep = openDevice(west);
    TransactionId id =
        rep.transact(tx -> tx.add(tx.resolve(topPath + "/west/acme"), "stock", -1_000_003)).id();
    JsonNode rules =
        setRules("{'name':'no negative stock','path':'~/*/*','fields':{'stock':{'min':0}}}");

    Verdict verdict = rep.sync(SYNC_TIMEOUT).verdicts().getFirst();

    assertThat(verdict.getError().getCode()).isEqualTo(ErrorCode.RULE_VIOLATED);
    assertThat(verdict.getError().getMessage())
        .contains(
            "must be at least 0", "no negative stock", rules.at("/commit/transaction").textValue());
    assertThat(
            admin
                .get("/v1/inbox?limit=1000")
                .get("transactions")
                .valueStream()
                .map(JsonNode::toString))
        .anySatisfy(
            entry ->
                assertThat(entry).contains(TransactionIds.format(id), "-1000003", "RULE_VIOLATED"));
    assertThat(readField("stock")).isEqualTo("10");
    assertFails(
        () -> rep.transact(tx -> tx.add(tx.resolve(topPath + "/west/acme"), "stock", -11)),
        "no negative stock");
  }

  @Test
  void inboxRetriesAnAdditionUnderTheNewNameOfItsField() {
    Device rep = openDevice(west);
    TransactionId id =
        rep.transact(tx -> tx.add(tx.resolve(topPath + "/west/acme"), "stock", -3)).id();
    setRules("{'path':'~/*/*','fields':{'stock':{'renamedTo':'available'}}}");
    admin.commit(
        "{'op':'expect','node':'~/west/acme','field':'stock','equals':10}",
        "{'op':'add','node':'~/west/acme','field':'available','delta':10}",
        formatSet("~/west/acme", "stock", null));
    assertThat(rep.sync(SYNC_TIMEOUT).verdicts().getFirst().getError().getMessage())
        .contains("is renamed to \"available\"");

    admin.post("/v1/inbox/retry", "{'transaction':'%s'}", TransactionIds.format(id));

    assertThat(readField("available")).isEqualTo("7");
    assertThat(readField("stock")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void offlineRemovalOfARenamedFieldWaitsInTheInbox(boolean isAdministrator) {
    Device device = openDevice(isAdministrator ? admin : west);
    TransactionId id =
        device.transact(tx -> tx.set(tx.resolve(topPath + "/west/acme"), "phone", null)).id();
    setRules("{'path':'~/*/*','fields':{'phone':{'renamedTo':'mobile'}}}");
    admin.commit(
        formatSet("~/west/acme", "mobile", "'1'"), formatSet("~/west/acme", "phone", null));

    assertThat(device.sync(SYNC_TIMEOUT).verdicts().getFirst().getError().getCode())
        .isEqualTo(ErrorCode.RULE_VIOLATED);
    admin.post("/v1/inbox/retry", "{'transaction':'%s'}", TransactionIds.format(id));

    assertThat(readField("mobile")).isEmpty();
  }

  @Test
  void removalThatIsRetriedBeforeTheMigrationKeepsWaiting() {
    Device rep = openDevice(west);
    TransactionId id =
        rep.transact(tx -> tx.set(tx.resolve(topPath + "/west/acme"), "phone", null)).id();
    setRules("{'path':'~/*/*','fields':{'phone':{'renamedTo':'mobile'}}}");
    rep.sync(SYNC_TIMEOUT);
    Retry retry = Retry.of(id, rep.getRefusals());
    rep.previewRetry(retry).forEach(retry::consent);
    rep.retry(retry);
    rep.sync(SYNC_TIMEOUT);

    assertThat(rep.getRefusals()).isNotEmpty();
    admin.commit(
        formatSet("~/west/acme", "mobile", "'1'"), formatSet("~/west/acme", "phone", null));
    admin.post("/v1/inbox/retry", "{'transaction':'%s'}", TransactionIds.format(id));
    assertThat(readField("mobile")).isEmpty();
  }

  @Test
  void resetOfACounterThatIsRetriedBeforeTheMigrationKeepsWaiting() {
    Device rep = openDevice(west);
    TransactionId id =
        rep.transact(tx -> tx.set(tx.resolve(topPath + "/west/acme"), "stock", 0)).id();
    setRules("{'path':'~/*/*','fields':{'stock':{'renamedTo':'units'}}}");
    rep.sync(SYNC_TIMEOUT);
    Retry early = Retry.of(id, rep.getRefusals());
    rep.previewRetry(early).forEach(early::consent);
    rep.retry(early);
    rep.sync(SYNC_TIMEOUT);
    admin.commit(
        "{'op':'add','node':'~/west/acme','field':'units','delta':10}",
        formatSet("~/west/acme", "stock", null));
    rep.sync(SYNC_TIMEOUT);

    assertThat(rep.getRefusals()).hasSize(1);
    rep.retry(Retry.of(id, rep.getRefusals()));
    rep.sync(SYNC_TIMEOUT);
    assertThat(readField("units")).isEqualTo("0");
  }

  @Test
  void oneRetryRenamesTheFieldsOfMergedAndUncarriedNodes() {
    admin.commit(formatInsert("~/west", "duplicate", "{}"), formatInsert("~/west", "cole", "{}"));
    NodeId uncarried = NodeId.parse(admin.getId("~/west/cole"));
    Device rep = openDevice(west);
    rep.subscribe(topPath + "/west/duplicate");
    TransactionId id =
        rep.transact(
                tx -> {
                  NodeId duplicate = tx.resolve(topPath + "/west/duplicate");
                  tx.add(duplicate, "sales", 1);
                  tx.add(uncarried, "sales", 2);
                  tx.insert(
                      tx.insert(duplicate, "order", Map.of("sales", 3)), "1", Map.of("sales", 4));
                })
            .id();
    admin.commit("{'op':'merge','node':'~/west/duplicate','into':'~/west/acme'}");
    setRules("{'path':'~/west/**','fields':{'sales':{'renamedTo':'revenue'}}}");
    rep.sync(SYNC_TIMEOUT);

    rep.retry(Retry.of(id, rep.getRefusals()));
    rep.sync(SYNC_TIMEOUT);

    assertThat(admin.get("/v1/tree?node=~/west").findValuesAsText("revenue"))
        .containsExactlyInAnyOrder("1", "2", "3", "4");
  }

  @Test
  void orderWithARenamedFieldAndAFailedInsertGetsAVerdict() {
    admin.commit(formatInsert("~/west", "product", "{}"));
    Device rep = openDevice(west);
    for (int stockDelta : List.of(1, -5)) {
      rep.transact(
          tx -> {
            NodeId acme = tx.resolve(topPath + "/west/acme");
            tx.add(acme, "sales", 1);
            NodeReference product = NodeReference.live(tx.resolve(topPath + "/west/product"));
            NodeId line = tx.insert(acme, "line" + stockDelta, Map.of("product", product));
            tx.add(acme, "stock", stockDelta, Bounds.atLeast(0), Fallback.set(line, "late", true));
          });
    }
    admin.commit("{'op':'delete','node':'~/west/product'}");
    setRules("{'path':'~/west/**','fields':{'sales':{'renamedTo':'revenue'}}}");

    assertThat(rep.sync(SYNC_TIMEOUT).isComplete()).isTrue();
    assertThat(rep.getRefusals())
        .extracting(refusal -> refusal.getVerdict().getError().getCode())
        .containsExactly(ErrorCode.RULE_VIOLATED, ErrorCode.RULE_VIOLATED);
  }

  @Test
  void orderWithARenamedFieldAndAPartlyEvaluatedMergeGetsAVerdict() {
    Device rep = openDevice(west);
    rep.transact(
        tx -> {
          NodeId territory = tx.resolve(topPath + "/west");
          tx.insert(territory, "survivor", Map.of(), Placement.INHERIT);
          NodeId duplicate = tx.insert(territory, "duplicate", Map.of(), Placement.INHERIT);
          tx.insert(tx.ensure(duplicate, "orders"), "1", Map.of(), Placement.INHERIT);
        });
    assertThat(rep.sync(SYNC_TIMEOUT).isComplete()).isTrue();
    rep.transact(
        tx -> {
          NodeId survivor = tx.resolve(topPath + "/west/survivor");
          tx.add(survivor, "sales", 1);
          tx.mergeWithChildren(tx.resolve(topPath + "/west/duplicate"), survivor);
          tx.insert(tx.resolve(topPath + "/west/survivor/orders/1"), "line", Map.of());
        });
    // The merge ends the duplicate before it finds that the survivor is too deep for a child.
    int parentDepth = Limits.MAX_DEPTH - 2;
    for (int depth = 0; depth < parentDepth; depth++) {
      admin.commit(
          "{'op':'insert','parent':'~/west%s','name':'d','placement':'inherit'}"
              .formatted("/d".repeat(depth)));
    }
    admin.commit(
        "{'op':'move','node':'~/west/survivor','parent':'~/west%s'}"
            .formatted("/d".repeat(parentDepth)));
    setRules("{'path':'~/west/**','fields':{'sales':{'renamedTo':'revenue'}}}");

    assertThat(rep.sync(SYNC_TIMEOUT).isComplete()).isTrue();
    assertThat(rep.getRefusals())
        .extracting(refusal -> refusal.getVerdict().getError().getCode())
        .containsExactly(ErrorCode.RULE_VIOLATED);
  }

  @Test
  void retryDoesNotRenameAFieldToAnotherOfItsTransaction() {
    Device rep = openDevice(west);
    TransactionId id =
        rep.transact(
                tx -> {
                  tx.set(tx.resolve(topPath + "/west/acme"), "note", "first");
                  tx.set(tx.resolve(topPath + "/west/acme"), "comment", "second");
                })
            .id();
    setRules("{'path':'~/*/*','fields':{'note':{'renamedTo':'comment'}}}");
    rep.sync(SYNC_TIMEOUT);

    JsonNode reply =
        admin.post("/v1/inbox/retry", "{'transaction':'%s'}", TransactionIds.format(id));

    assertThat(admin.summarize(reply.get("verdicts"), "/error/code"))
        .containsExactly("RULE_VIOLATED");
  }

  @Test
  void eachVersionIsACommitInTheTree() {
    JsonNode first = setRules("{'path':'~/west','sealed':true}");
    JsonNode second = setRules("{'path':'~/east','sealed':true}");

    assertThat(second.get("version").intValue()).isEqualTo(first.get("version").intValue() + 1);
    assertThat(admin.get("/v1/rules")).isEqualTo(second);
    assertThat(
            admin
                .get("/v1/tree?node=/.rules&at=%s", first.at("/commit/timestamp").textValue())
                .at("/node/fields/document")
                .textValue())
        .contains(topPath + "/west");
    west.commit(formatSet("~/west/acme", "phone", "'2'"));
  }

  @Test
  void editedVersionDoesNotKeepNewRulesFromBeingInstalled() {
    setRules("");
    admin.commit(formatSet("/.rules", "version", String.valueOf(Integer.MAX_VALUE)));

    JsonNode rules = setRules("{'path':'~/west','sealed':true}");

    assertThat(admin.get("/v1/rules")).isEqualTo(rules);
  }

  @Test
  void insertedNodeWithTheNameOfTheRulesIsRenamed() {
    setRules("");
    admin.commit("{'op':'delete','node':'/.rules'}");
    admin.commit("{'op':'insert','parent':'/','name':'.rules','fields':{'note':'kept'}}");
    String id = admin.get("/v1/tree?node=/.rules").at("/node/id").textValue();
    admin.commit(formatInsert("/", ".rules-" + id, "{}"));

    JsonNode rules = setRules("{'path':'~/west','sealed':true}");

    assertThat(admin.get("/v1/rules")).isEqualTo(rules);
    String suffix = rules.at("/commit/transaction").textValue();
    assertThat(admin.get("/v1/tree?node=/.rules-%s", suffix).at("/node/fields/note").textValue())
        .isEqualTo("kept");
  }

  @Test
  void mergeOfTheRulesNodeDoesNotForwardTheNextVersion() {
    setRules("");
    admin.commit("{'op':'merge','node':'/.rules','into':'~/west/acme'}");

    setRules("{'path':'~/east','sealed':true}");

    assertThat(readField("document")).doesNotContain("sealed");
    assertThat(admin.get("/v1/tree?node=/.rules").at("/node/fields/document").textValue())
        .contains("sealed");
  }

  @Test
  void onlyAnAdministratorSetsRulesAndNoRuleStopsOne() {
    assertFails(() -> west.post("/v1/rules/set", "{'rules':[]}"), "NOT_AUTHORIZED");
    setRules("{'path':'/.rules','sealed':true}");
    setRules("");
    String token =
        cluster
            .getTokenIssuer()
            .issueToken(
                new Principal(testName, false, List.of(), List.of("/"), List.of())
                    .withRoles(List.of("admin")),
                Duration.ofHours(1));

    assertThat(
            new ApiCaller(admin.url(), token, topPath)
                .transact("edit", formatSet("/.rules", "document", "''"))
                .at("/error/message")
                .textValue())
        .contains("only administrators write the rules");
  }

  @Test
  void commandSetsWhatItShows() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("rules.json"),
            admin.expand(
                "{'rules':[{'path':'~/west/**','roles':'rep','allow':{'set':['phone']}}]}"));

    assertThat(runRules("set", file).assertSuccess()).contains("is in force on every shard");
    assertThat(ApiCaller.parse(runRules("show").output()))
        .isEqualTo(ApiCaller.parse(Files.readString(file)));

    Files.writeString(file, "{\n\"rules\": [,]}");
    assertThat(runRules("set", file).errorOutput()).contains("rules.json, line 2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      {'path':'/a','seal':true}                                  | rules[0]: unknown key "seal"
      {'path':'/a'}                                              | it needs "allow", "fields" or "sealed"
      {'path':'a','sealed':true}                                 | must start with /
      {'path':'/a/**/b','sealed':true}                           | ** only as the last one
      {'path':'/sku-*','sealed':true}                            | * only as a whole name
      {'path':'/a','allow':{'write':true}}                       | unknown key "write"
      {'path':'/a','fields':{'x':{'min':2,'max':1}}}             | field "x": "min" is above "max"
      {'path':'/a','fields':{'x':{'type':'text','min':2}}}       | bounds need the type decimal or integer
      {'path':'/a','fields':{'x':{'min':1e999999}}}              | has more than 100 characters
      {'path':'/a','roles':'rep','fields':{'x':{'retired':true}}} | so its rule takes no roles
      {'path':'/a','fields':{'x':{'renamedTo':'x'}}}             | which is retired too
      """)
  void rejectsAnInvalidRuleAndKeepsTheVersion(String rule, String problem) {
    JsonNode before = admin.get("/v1/rules");
    assertFails(() -> setRules(rule), problem);
    assertThat(admin.get("/v1/rules")).isEqualTo(before);
  }

  @Test
  void rejectsPathsThatOverlapInTooManyWays() {
    String rules =
        IntStream.range(0, 30)
            .mapToObj(
                i ->
                    "{'path':'%s/a%s','sealed':true}"
                        .formatted("/*".repeat(i), "/*".repeat(30 - i)))
            .collect(Collectors.joining(","));
    assertFails(() -> setRules(rules), "LIMIT_EXCEEDED", "overlap");
  }

  private JsonNode setRules(String rules) {
    return admin.setRules(rules);
  }

  private String readField(String field) {
    return admin.get("/v1/tree?node=~/west/acme").at("/node/fields/" + field).asText();
  }

  private static CommandResult runRules(Object... arguments) {
    return CommandResult.runCommand(
        Stream.of(
                Stream.of("rules"),
                Stream.of(arguments),
                Stream.of("--cluster", ClusterTestBase.getSharedDirectory()))
            .flatMap(Function.identity())
            .toArray());
  }
}
