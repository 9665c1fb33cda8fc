package io.nomadtree.integration.office;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.core.Timestamps;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The requests of erasures. {@code ErasureFilesTest} follows one to its end. */
class ErasureApiTest extends OfficeTestBase {
  private static final String CREATE = "/v1/erasures/create";

  @Test
  void showsErasedValuesAsErased() throws Exception {
    String bolt = admin.getId("~/east/bolt");
    String fieldsId =
        admin
            .post(CREATE, "{'node':'~/west/acme','fields':['phone'],'reason':'T-1'}")
            .get("id")
            .textValue();
    JsonNode subtree = admin.post(CREATE, "{'node':'~/east/bolt','reason':'T-2'}");
    assertThat(subtree.get("archived").booleanValue()).isTrue();
    waitUntilRewritten(subtree);

    assertThat(
            west.summarize(
                west.get("/v1/nodes?node=~/west/acme&at=%s", start).get("nodes"),
                "/fields",
                "/erasedFields"))
        .containsExactly("{'stock':10} ['phone']");
    assertThat(
            admin.summarize(
                admin.get("/v1/nodes?node=%s&at=%s", bolt, start).get("nodes"),
                "/name",
                "/fields",
                "/erased"))
        .containsExactly(bolt + " {} true");
    JsonNode history = admin.get("/v1/history?node=%s", bolt);
    assertThat(history.get("erased").booleanValue()).isTrue();
    assertThat(history.toString()).doesNotContain("hidden", "bolt");
    String before = Timestamps.format(Timestamps.parse(start) - 1);
    JsonNode events = admin.get("/v1/feed?from=%s&path=~", before).get("events");
    assertThat(admin.summarize(events, "/metadata/label", "/metadata/redacted"))
        .containsExactly("null true", "erasure", "erasure");
    assertThat(events.toString()).doesNotContain("hidden", "bolt");
    assertThat(
            admin.summarize(admin.get("/v1/erasures").get("erasures"), "/id", "/state", "/reason"))
        .contains(fieldsId + " pending T-1");
    assertThat(admin.get("/v1/erasures/export?id=%s", fieldsId).get("document").textValue())
        .isNotEmpty();
  }

  @Test
  void erasesTheOriginalsOfARevertsCopy() throws Exception {
    String original = admin.getId("~/west/acme");
    String firstCopy = deleteAndRevert("~/west", "~/west/acme");
    deleteAndRevert("~/west/acme", "~/west/acme");

    JsonNode report =
        admin.post(CREATE, "{'node':'~/west/acme','fields':['phone'],'reason':'T-1'}");
    waitUntilRewritten(report);

    assertThat(
            admin.summarize(
                admin.get("/v1/nodes?node=%s&at=%s", original, start).get("nodes"),
                "/fields",
                "/erasedFields"))
        .containsExactly("{'stock':10} ['phone']");
    assertThat(admin.get("/v1/history?node=%s", firstCopy).get("erasedFields")).hasSize(1);
  }

  @Test
  void reportsTheCopyOfAnErasedOriginal() {
    String original = admin.getId("~/west/acme");
    // Their IDs exceed the limit of an application's metadata.
    for (int index = 0; index < 30; index++) {
      admin.commit("{'op':'insert','parent':'~/west'}");
    }
    String copy = deleteAndRevert("~/west", "~/west/acme");

    JsonNode plan = admin.post(CREATE, "{'node':'%s','reason':'T-1','dryRun':true}", original);

    assertThat(plan.at("/notCovered/movedNodes"))
        .extracting(JsonNode::textValue)
        .containsExactly(copy);
  }

  /** Returns the ID that {@code path} has afterwards. */
  private String deleteAndRevert(String deletedPath, String path) {
    commitAndRevert("{'op':'delete','node':'%s'}".formatted(deletedPath));
    return admin.getId(path);
  }

  private void commitAndRevert(String operation) {
    JsonNode verdict = admin.transact(UUID.randomUUID().toString(), operation);
    JsonNode reply =
        admin.post("/v1/revert", "{'transaction':'%s'}", verdict.get("transaction").textValue());
    assertThat(reply.at("/results/0/outcome").textValue()).isEqualTo("reverted");
  }

  @Test
  void feedWithAnErasedNameInItsPathReportsTheErasure() throws Exception {
    admin.post("/v1/consumers/create", "{'name':'%s','from':'%s'}", testName, start);
    String feed = "/v1/feed?consumer=%s&path=~/%s";
    JsonNode erasure = admin.post(CREATE, "{'node':'~/east/bolt','reason':'T-1'}");
    waitUntilRewritten(erasure);
    admin.commit(formatInsert("~/east", "bolt", "{}"));

    assertThat(admin.get(feed, testName, "west/acme").get("events")).isEmpty();
    Throwable error = catchThrowable(() -> admin.get(feed, testName, "east/bolt"));
    assertThat(error).hasMessageContainingAll("HISTORY_PRUNED", "erasure");
    String cursor = error.getMessage().replaceAll("(?s).*\"cursor\": \"([^\"]+)\".*", "$1");
    admin.post("/v1/consumers/acknowledge", "{'name':'%s','cursor':'%s'}", testName, cursor);

    // Each of these pages begins before the erasure or the insert.
    List<String> operations = new ArrayList<>();
    for (boolean hasMore = true; hasMore; ) {
      JsonNode page = admin.get(feed + "&limit=1", testName, "east/bolt");
      operations.addAll(admin.summarize(page.get("events"), "/effects/0/op"));
      admin.post(
          "/v1/consumers/acknowledge",
          "{'name':'%s','cursor':'%s'}",
          testName,
          page.get("cursor").textValue());
      hasMore = page.get("hasMore").booleanValue();
    }
    assertThat(operations).containsExactly("insert");
    admin.deleteConsumer(testName);
  }

  @ParameterizedTest
  @ValueSource(strings = {"~/west/duplicate", "~/west/acme/orders/shared"})
  void feedKeepsTheStepsOfAMerge(String erasedPath) throws Exception {
    admin.commit(formatInsert("~/west", "duplicate", "{}"));
    for (String account : List.of("~/west/acme", "~/west/duplicate")) {
      admin.commit(formatInsert(account, "orders", "{}"));
      admin.commit(formatInsert(account + "/orders", "shared", "{}"));
    }
    admin.commit(formatInsert("~/west/duplicate/orders", "4712", "{}"));
    admin.commit("{'op':'ensure','parent':'~/west/duplicate','name':'credit'}");
    admin.commit(formatSet("~/west/duplicate/credit", "limit", "900"));
    admin.commit(formatSet("~/west/duplicate/credit", "used", "5"));
    String erased = admin.getId(erasedPath);
    admin.transact(
        testName,
        "{'op':'merge','node':'~/west/duplicate','into':'~/west/acme','withChildren':true},"
            + "{'op':'add','node':'~/west/acme/credit','field':'used','delta':1}");
    List<String> expected = listMergeEffects();
    String credit = admin.getId("~/west/acme/credit");
    assertThat(expected)
        .contains("move " + admin.getId("~/west/acme/orders/4712"), "set " + credit + " limit 900");

    waitUntilRewritten(admin.post(CREATE, "{'node':'%s','reason':'T-1'}", erased));

    if (erasedPath.endsWith("duplicate")) {
      // No snapshot has the copied value that the addition changed.
      assertThat(expected.remove("set " + credit + " used 5")).isTrue();
      expected.add("set " + credit + " used 6");
    }
    assertThat(listMergeEffects())
        .containsExactlyInAnyOrderElementsOf(expected)
        .endsWith(expected.getLast());
  }

  private List<String> listMergeEffects() {
    JsonNode event =
        admin
            .get("/v1/feed?from=%s&path=~", start)
            .get("events")
            .valueStream()
            .filter(each -> each.findValuesAsText("op").contains("merge"))
            .findFirst()
            .orElseThrow();
    return new ArrayList<>(
        admin.summarize(event.get("effects"), "/op", "/node", "/field", "/value"));
  }

  private void waitUntilRewritten(JsonNode erasure) throws Exception {
    waitUntil(
        () ->
            !admin
                .get("/v1/erasures/report?id=%s", erasure.get("id").textValue())
                .get("pending")
                .toString()
                .contains("history"));
  }

  @Test
  void dryRunChangesNothing() {
    JsonNode plan = admin.post(CREATE, "{'node':'~/west','reason':'T-1','dryRun':true}");

    assertThat(plan.get("nodeCount").intValue()).isEqualTo(2);
    assertThat(plan.get("path").textValue()).endsWith("/west");
    assertThat(admin.get("/v1/tree?node=~/west/acme").at("/node/fields/phone").textValue())
        .isEqualTo("1");
  }

  @Test
  void resendErasesNoLaterValue() {
    String request = "{'node':'~/west/acme','fields':['%s'],'reason':'T-1','idempotencyKey':'~'}";
    JsonNode first = admin.post(CREATE, request, "phone");
    admin.commit(formatSet("~/west/acme", "phone", "'2'"));

    assertThat(admin.post(CREATE, request, "phone").get("id")).isEqualTo(first.get("id"));

    assertThat(admin.get("/v1/tree?node=~/west/acme").at("/node/fields/phone").textValue())
        .isEqualTo("2");
    assertFails(() -> admin.post(CREATE, request, "stock"), "ID_REUSED");
  }

  @Test
  void obeysTheRules() {
    admin.setRules("{'name':'has a phone','path':'~/west/*','fields':{'phone':{'required':true}}}");
    try {
      assertFails(
          () -> admin.post(CREATE, "{'node':'~/west/acme','fields':['phone'],'reason':'T-1'}"),
          "RULE_VIOLATED",
          "has a phone");
    } finally {
      admin.setRules("");
    }
    assertThat(admin.get("/v1/history?node=~/west/acme").has("erasedFields")).isFalse();
  }

  @Test
  void refusesAFieldThatNoMemberHasHad() {
    admin.commit(formatSet("~/west/acme", "fax", "'555-0100'"));
    admin.commit(formatSet("~/west/acme", "phone", "null"));
    String request = "{'node':'%s','fields':[%s],'reason':'T-1'}";

    for (String fields : List.of("'Fax'", "' fax'", "'fax phone'", "'fax','mail'")) {
      assertFails(
          () -> admin.post(CREATE, request, "~/west/acme", fields), "have never had the field");
    }
    assertFails(() -> admin.post(CREATE, request, "ab".repeat(20), "'fax'"), "has never existed");
    assertThat(admin.get("/v1/tree?node=~/west/acme").at("/node/fields").has("fax")).isTrue();
    admin.post(CREATE, request, "~/west/acme", "'phone','fax'");
    assertThat(admin.get("/v1/tree?node=~/west/acme").at("/node/fields").has("fax")).isFalse();
  }

  @Test
  void erasesAFieldUnderItsFormerName() throws Exception {
    admin.commit(formatSet("~/west/acme", "tel", "'former-number'"));
    admin.setRules("{'path':'~/west/*','fields':{'tel':{'renamedTo':'phone'}}}");
    try {
      waitUntilRewritten(
          admin.post(CREATE, "{'node':'~/west/acme','fields':['phone'],'reason':'T-1'}"));
    } finally {
      admin.setRules("");
    }

    assertThat(admin.get("/v1/history?node=~/west/acme").toString())
        .doesNotContain("former-number");
  }

  @Test
  void obeysASealOnValuesThatOnlyTheHistoryHas() {
    admin.commit(formatInsert("~/west/acme", "approval", "{'by':'kari'}"));
    String approval = admin.getId("~/west/acme/approval");
    admin.commit("{'op':'delete','node':'%s'}".formatted(approval));
    admin.commit(formatSet("~/west/acme", "phone", "null"));
    admin.setRules("{'name':'legal hold','path':'~/west/**','sealed':true}");
    try {
      for (String target :
          List.of(
              "'~/west/acme','fields':['phone']",
              "'" + approval + "'",
              "'" + approval + "','fields':['by']")) {
        assertFails(
            () -> admin.post(CREATE, "{'node':%s,'reason':'T-1'}", target),
            "RULE_VIOLATED",
            "legal hold");
      }
    } finally {
      admin.setRules("");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ensure", "insert"})
  void sparesADuplicateWhoseMergeIsReverted(String creation) throws Exception {
    admin.commit("{'op':'%s','parent':'~/west','name':'other'}".formatted(creation));
    admin.commit(formatSet("~/west/other", "phone", "'2'"));
    String duplicate = admin.getId("~/west/other");
    commitAndRevert("{'op':'merge','node':'~/west/other','into':'~/west/acme'}");

    JsonNode report = admin.post(CREATE, "{'node':'~/west/acme','reason':'T-1'}");
    waitUntilRewritten(report);

    assertThat(admin.get("/v1/tree?node=~/west/other").at("/node/fields/phone").textValue())
        .isEqualTo("2");
    assertThat(admin.get("/v1/history?node=%s", duplicate).has("erased")).isFalse();
    assertThat(report.at("/notCovered/movedNodes"))
        .extracting(JsonNode::textValue)
        .containsExactly(admin.getId("~/west/other"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "'fields':['phone'],"})
  void refusesAUsedKeyForAnotherPath(String fields) throws Exception {
    admin.commit(formatInsert("~/west", "other", "{'phone':'2'}"));
    String request = "{'node':'%s',%s'reason':'T-1','idempotencyKey':'~'}";
    JsonNode first = admin.post(CREATE, request, "~/west/acme", fields);
    waitUntilRewritten(first);

    assertFails(() -> admin.post(CREATE, request, "~/west/other", fields), "ID_REUSED");
    assertThat(admin.post(CREATE, request, "~/west/acme", fields).get("id"))
        .isEqualTo(first.get("id"));
  }

  @Test
  void refusesBadRequests() {
    String acme = admin.getId("~/west/acme");
    admin.commit("{'op':'rename','node':'~/west/acme','name':'other'}");

    assertFails(() -> west.post(CREATE, "{'node':'~/west','reason':'T-1'}"), "administrator");
    assertFails(() -> west.get("/v1/erasures"), "NOT_AUTHORIZED");
    assertFails(
        () -> admin.post(CREATE, "{'node':'~/west/acme','reason':'T-1'}"), "does not exist", acme);
    assertFails(() -> admin.post(CREATE, "{'node':'~/none','reason':'T-1'}"), "does not exist");
    assertFails(
        () -> admin.post(CREATE, "{'node':'%s','reason':'T-1'}", "ab".repeat(20)),
        "has never existed");
    assertFails(() -> admin.post(CREATE, "{'node':'/','reason':'T-1'}"), "the root");
    assertFails(() -> admin.post(CREATE, "{'node':'~/west','reason':' '}"), "reason");
    assertFails(() -> admin.post(CREATE, "{'node':'~/west','fields':[],'reason':'T-1'}"), "fields");
    assertFails(
        () -> admin.post(CREATE, "{'node':'~/west','fields':null,'reason':'T-1'}"), "fields");
    assertFails(() -> admin.get("/v1/erasures/report?id=12"), "16 hexadecimal digits");
    assertFails(
        () -> admin.post("/v1/erasures/expire-archive", "{'id':'%s'}", "ab".repeat(8)),
        "does not exist");
    assertThat(admin.get("/v1/tree?node=~/west").at("/node/children")).hasSize(1);
  }
}
