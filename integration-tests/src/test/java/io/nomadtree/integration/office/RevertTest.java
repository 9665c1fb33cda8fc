package io.nomadtree.integration.office;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.integration.device.ClusterTestBase;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** {@code /v1/revert} and {@code nomadtree revert}. */
class RevertTest extends OfficeTestBase {
  private static final String ACME = "~/west/acme";

  @Test
  void reversesAnOrderBesideLaterOnesAndOnlyOnce() {
    String first = placeOrder("1", 3);
    placeOrder("2", 2);

    JsonNode dryRun =
        admin.post("/v1/revert", "{'transaction':'%s','dryRun':true}", first).at("/results/0");
    assertThat(admin.summarize(dryRun.get("operations"), "/op", "/path", "/delta"))
        .containsExactly("delete ~/west/acme/orders/1", "add ~/west/acme 3");
    assertThat(readField(ACME, "stock")).isEqualTo("5");
    List<JsonNode> results =
        IntStream.range(0, 4).parallel().mapToObj(_ -> revertTransaction(first)).toList();

    assertThat(results).map(result -> result.get("revert").textValue()).doesNotContainNull();
    assertThat(revertTransaction(first).get("outcome").textValue()).isEqualTo("alreadyReverted");
    assertThat(readField(ACME, "stock")).isEqualTo("8");
    assertThat(listNames(ACME + "/orders")).containsExactly("2");
    assertThat(admin.get("/v1/transactions?businessKey=%s", first).get("transactions")).hasSize(1);
  }

  @Test
  void keepsAnAmendedOrCancelledOrderWithItsAdditions() {
    String amended = placeOrder("1", 3);
    String cancelled = placeOrder("2", 2);
    admin.commit(formatSet(ACME + "/orders/1/line", "quantity", 1));
    admin.commit("{'op':'delete','node':'~/west/acme/orders/2'}", formatAddition(2));

    for (String order : List.of(amended, cancelled)) {
      JsonNode result = revertTransaction(order);
      assertThat(result.get("outcome").textValue()).isEqualTo("unchanged");
      assertThat(result.get("spared")).hasSize(2);
    }
    assertThat(readField(ACME, "stock")).isEqualTo("7");
  }

  @Test
  void sparesAnAdditionThatALaterCountHasOverwritten() {
    String delivery = transact(west, formatAddition(50));
    admin.commit(formatSet(ACME, "stock", 8), formatAddition(-1));
    admin.commit(formatAddition(-2));

    assertThat(revertTransaction(delivery).at("/spared/0/reason").textValue())
        .isEqualTo("the field has been overwritten since");
    assertThat(readField(ACME, "stock")).isEqualTo("5");
  }

  @Test
  void reversesAnAdditionOnceTheOverwriteIsReverted() {
    String from = admin.commit(formatSet(ACME, "stock", 10));
    west.commit(formatAddition(50));
    admin.commit(formatAddition(-1), formatAddition(-2));
    west.commit(formatSet(ACME, "stock", 30));
    west.commit(formatAddition(4));

    assertThat(runCommand("revert", "--author", testName + "west", "--from", from, "--dry-run"))
        .map(result -> result.get("operationCount").intValue())
        .containsExactly(1, 1, 1);
    runCommand("revert", "--author", testName + "west", "--from", from);

    assertThat(readField(ACME, "stock")).isEqualTo("7");
  }

  @Test
  void keepsAnInsertedNodeThatLaterWorkRefersTo() {
    String order = placeOrder("1", 3);
    admin.commit(formatSet("~/east/bolt", "source", "{'ref':'~/west/acme/orders/1/line'}"));

    assertThat(revertTransaction(order).at("/spared/0/reason").textValue())
        .endsWith("/east/bolt refers to it");
  }

  @Test
  void reversesAnAuthorsPeriodAndSparesOthers() {
    west.commit(formatSet(ACME, "city", "'earlier'"));
    String from = admin.commit(formatSet(ACME, "owner", "'ana'"));
    west.commit(formatSet(ACME, "phone", 2), formatSet(ACME, "owner", "'erp'"));
    west.commit(formatSet(ACME, "phone", 3), "{'op':'rename','node':'~/west/acme','name':'x'}");
    admin.commit(formatSet("~/west/x", "owner", "'ben'"));
    Object[] command = {"revert", "--author", testName + "west", "--from", from};

    List<JsonNode> dryRun =
        runCommand("revert", "--author", testName + "west", "--from", from, "--dry-run");
    assertThat(readField("~/west/x", "phone")).isEqualTo("3");
    JsonNode firstPage =
        admin.post("/v1/revert", "{'author':'%swest','from':'%s','limit':1}", testName, from);
    List<JsonNode> results = runCommand(command);

    assertThat(dryRun).map(result -> result.get("operationCount").intValue()).containsExactly(2, 1);
    assertThat(firstPage.get("nextTo").isTextual()).isTrue();
    assertThat(results)
        .map(result -> result.get("outcome").textValue())
        .containsExactly("alreadyReverted", "reverted");
    assertThat(admin.summarize(results.getLast().get("spared"), "/path", "/field"))
        .containsExactly("~/west/acme owner");
    assertThat(List.of("phone", "owner", "city"))
        .map(field -> readField(ACME, field))
        .containsExactly("1", "ben", "earlier");
  }

  @Test
  void recreatesAMergedAccountWithItsChildrenAndPins() {
    admin.commit(formatSet(ACME, "price", "{'ref':'~/east/bolt','pinned':true}"));
    placeOrder("1", 3);
    String orderId = admin.getId(ACME + "/orders/1");
    JsonNode fields = admin.get("/v1/tree?node=%s", ACME).at("/node/fields");
    String merge =
        transact(
            admin, "{'op':'merge','node':'~/west/acme','into':'~/east/bolt','withChildren':true}");

    assertThat(revertTransaction(merge).get("spared")).isEmpty();

    assertThat(admin.get("/v1/tree?node=%s", ACME).at("/node/fields")).isEqualTo(fields);
    assertThat(admin.getId(ACME + "/orders/1")).isEqualTo(orderId);
    assertThat(listNames("~/east/bolt")).isEmpty();
  }

  @Test
  void sparesALaterWriteOfTheSameValue() {
    String sale = transact(west, formatAddition(-1));
    String edit = transact(west, formatSet(ACME, "phone", 2));
    admin.commit(formatSet(ACME, "stock", 9), formatSet(ACME, "phone", 3));
    admin.commit(formatSet(ACME, "phone", 2));

    assertThat(List.of(sale, edit))
        .map(id -> revertTransaction(id).get("outcome").textValue())
        .containsOnly("unchanged");
  }

  @Test
  void commitsOnlyTheConfirmedPlan() {
    String edit = transact(west, formatSet(ACME, "phone", 2), formatSet(ACME, "city", 2));
    String later = transact(admin, formatSet(ACME, "city", 3));
    JsonNode plan =
        admin.post("/v1/revert", "{'transaction':'%s','dryRun':true}", edit).at("/results/0/plan");
    revertTransaction(later);

    JsonNode changed =
        admin.post("/v1/revert", "{'transaction':'%s','plan':%s}", edit, plan).at("/results/0");

    assertThat(changed.get("outcome").textValue()).isEqualTo("planChanged");
    assertThat(readField(ACME, "phone")).isEqualTo("2");
    assertThat(runCommand("revert", edit, "--plan", changed.get("plan").textValue()))
        .map(result -> result.get("operationCount").intValue())
        .containsExactly(2);
  }

  @Test
  void keepsTheNewCounterNodeOfAnAmendedOrder() {
    String order =
        transact(
            west,
            formatInsert(ACME, "4711", "{}"),
            "{'op':'ensure','parent':'~/west/acme','name':'credit','as':'credit'}",
            "{'op':'add','node':'$credit','field':'balance','delta':900}");
    admin.commit(formatSet(ACME + "/4711", "status", "'shipped'"));

    assertThat(revertTransaction(order).get("outcome").textValue()).isEqualTo("unchanged");
    assertThat(readField(ACME + "/credit", "balance")).isEqualTo("900");
  }

  @Test
  void sparesAWholeMergeUntilItsDuplicateCanReturn() {
    String merge =
        transact(
            admin,
            "{'op':'add','node':'~/east/bolt','field':'carried','delta':10}",
            "{'op':'merge','node':'~/west/acme','into':'~/east/bolt','withChildren':true}");
    admin.commit(formatInsert("~/west", "acme", "{}"));

    assertThat(revertTransaction(merge).get("spared")).hasSize(2);
    assertThat(readField("~/east/bolt", "carried")).isEqualTo("10");
    admin.commit("{'op':'rename','node':'~/west/acme','name':'other'}");
    assertThat(revertTransaction(merge).get("spared")).isEmpty();
    assertThat(readField(ACME, "stock")).isEqualTo("10");
  }

  @Test
  void restoresANodeThatAnEnsuredOneHasReplaced() {
    admin.commit(formatInsert(ACME, "orders", "{}"), formatInsert(ACME + "/orders", "4711", "{}"));
    String replacement =
        transact(
            west,
            "{'op':'delete','node':'~/west/acme/orders'}",
            "{'op':'ensure','parent':'~/west/acme','name':'orders'}");

    revertTransaction(replacement);

    assertThat(listNames(ACME + "/orders")).containsExactly("4711");
  }

  @Test
  void reversesAPeriodThroughItsOwnLaterWritesAndWhateverItsLabels() {
    String from = admin.commit(formatSet(ACME, "phone", 1));
    placeOrder("1", 3);
    west.commit("{'op':'add','node':'~/west/acme/orders/1','field':'discount','delta':5}");
    for (String label : List.of("revert", "erasure", "edit", "edit", "edit", "edit")) {
      west.post(
          "/v1/transact",
          "{'idempotencyKey':'%s','metadata':{'label':'%s'},'operations':[%s]}",
          UUID.randomUUID(),
          label,
          formatSet(ACME, "phone", 2));
    }

    runCommand("revert", "--author", testName + "west", "--from", from);

    assertThat(listNames(ACME)).isEmpty();
    assertThat(List.of("phone", "stock"))
        .map(field -> readField(ACME, field))
        .containsExactly("1", "10");
  }

  @Test
  void leavesTheWorkOfOthersThatTheAuthorHasRetried() {
    String order =
        transact(
            west,
            "{'op':'expect','node':'~/west/acme','field':'stock','equals':20}",
            formatAddition(-1));
    String from = admin.commit(formatSet(ACME, "stock", 20));
    admin.post("/v1/inbox/retry", "{'transaction':'%s'}", order);
    String request = "{'author':'%s','from':'%s','dryRun':true}";

    JsonNode retry = admin.post("/v1/revert", request, testName + "west", from).at("/results/0");

    assertThat(retry.get("outcome").textValue()).isEqualTo("reverted");
    assertThat(admin.post("/v1/revert", request, "admin", from).findValues("transaction"))
        .doesNotContain(retry.get("transaction"));
  }

  @Test
  void findsAReferenceAmongMoreThanOnePageOfFormerOnes() {
    String insertion = transact(west, formatInsert(ACME, "terms", "{}"));
    String reference = "{'ref':'%s'}".formatted(admin.getId(ACME + "/terms"));
    admin.commit(formatInsert("~/east", "list", "{}"));
    String[] sources = new String[10_001];
    Arrays.setAll(
        sources, index -> formatInsert("~/east/list", "s" + index, "{'terms':" + reference + "}"));
    admin.commit(sources[0].replace("~/east/list", "~/east"));
    admin.commit(Arrays.copyOfRange(sources, 1, sources.length));
    admin.commit("{'op':'delete','node':'~/east/list'}");

    assertThat(revertTransaction(insertion).at("/spared/0/reason").textValue())
        .endsWith("/east/s0 refers to it");
  }

  @Test
  void rejectsBadRequests() {
    String order = placeOrder("1", 3);
    String refused =
        transact(admin, "{'op':'expect','node':'~/west/acme','field':'stock','equals':0}");

    assertFails(() -> west.post("/v1/revert", "{'transaction':'%s'}", order), "NOT_AUTHORIZED");
    assertFails(() -> revertTransaction(refused), "has not committed");
    assertFails(() -> admin.post("/v1/revert", "{'author':'erp'}"), "\"author\" and \"from\"");
    assertFails(
        () -> admin.post("/v1/revert", "{'transaction':'%s','author':'a'}", order), "excludes");
    CommandResult.runCommand(
            "revert",
            "--author",
            "nobody",
            "--from",
            start,
            "--cluster",
            ClusterTestBase.getSharedDirectory())
        .assertFailure(1, "no commit of \"nobody\"");
    admin.post("/v1/inbox/dismiss", "{'transaction':'%s'}", refused);
  }

  private String placeOrder(String number, int quantity) {
    return transact(
        west,
        "{'op':'ensure','parent':'~/west/acme','name':'orders','as':'orders'}",
        "{'op':'insert','parent':'$orders','name':'%s','as':'order'}".formatted(number),
        "{'op':'insert','parent':'$order','name':'line','fields':{'quantity':%d}}"
            .formatted(quantity),
        formatAddition(-quantity));
  }

  private static String formatAddition(int delta) {
    return "{'op':'add','node':'~/west/acme','field':'stock','delta':%d}".formatted(delta);
  }

  /** Returns the transaction's ID. */
  private static String transact(ApiCaller caller, String... operations) {
    return caller.transact(UUID.randomUUID().toString(), operations).get("transaction").textValue();
  }

  private JsonNode revertTransaction(String id) {
    return admin.post("/v1/revert", "{'transaction':'%s'}", id).at("/results/0");
  }

  private String readField(String path, String field) {
    return admin.get("/v1/tree?node=%s&depth=0", path).at("/node/fields/" + field).asText();
  }

  private List<String> listNames(String path) {
    return admin.summarize(
        admin.get("/v1/tree?node=%s&depth=1", path).at("/node/children"), "/name");
  }
}
