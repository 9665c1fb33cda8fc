package io.nomadtree.integration.office;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** {@code mergeWithChildren} and observed state in {@code /v1/transact}, and in the feed. */
class MergeWithChildrenTest extends OfficeTestBase {
  private static final String MERGE =
      "{'op':'merge','node':'~/east/bolt','into':'~/west/acme','withChildren':true}";

  private String base;

  @BeforeEach
  void createChildren() {
    base =
        admin.commit(
            "{'op':'ensure','parent':'~/west/acme','name':'orders'}",
            "{'op':'ensure','parent':'~/east/bolt','name':'orders'}",
            formatInsert("~/east/bolt/orders", "4711", "{}"),
            "{'op':'ensure','parent':'~/east/bolt','name':'totals'}",
            formatSet("~/east/bolt/totals", "count", 3));
  }

  @Test
  void showsEachStepInFeedAlsoWithPathFilter() {
    admin.commit(
        "{'op':'add','node':'~/east/bolt/totals','field':'count','delta':1}",
        MERGE,
        formatSet("~/west/acme/orders/4711", "note", "'moved'"));

    assertThat(listEffects(admin, "~"))
        .containsExactly(
            "0 add ~/east/bolt/totals",
            "1 ensure ~/west/acme/totals",
            "1 set ~/west/acme/totals 4",
            "1 move ~/west/acme/orders/4711  ~/east/bolt/orders/4711",
            "1 merge ~/east/bolt/totals",
            "1 merge ~/east/bolt/orders",
            "1 merge ~/east/bolt",
            "2 set ~/west/acme/orders/4711 moved");
    assertThat(listEffects(west, "~/west/acme/orders"))
        .containsExactly(
            "1 move ~/west/acme/orders/4711  null", "2 set ~/west/acme/orders/4711 moved");
    assertThat(listEffects(admin, "~/east/bolt/orders"))
        .containsExactly("1 move null  ~/east/bolt/orders/4711", "1 merge ~/east/bolt/orders");
    assertThat(admin.get("/v1/tree?node=~/west/acme/totals").at("/node/fields/count").intValue())
        .isEqualTo(4);
  }

  @Test
  void movesOrderThatCommittedAfterTheBase() {
    admin.commit(formatInsert("~/east/bolt/orders", "4712", "{}"));

    assertThat(transactOnBase(MERGE).get("status").textValue()).isEqualTo("committed");

    JsonNode orders = admin.get("/v1/tree?node=~/west/acme/orders").at("/node/children");
    assertThat(admin.summarize(orders, "/name")).containsExactly("4711", "4712");
  }

  @Test
  void commitsEditAndDeleteAfterChangesThatWereUndone() {
    admin.commit(formatSet("~/west/acme", "phone", "'2'"), formatSet("~/east/bolt", "secret", 1));
    admin.commit(
        formatSet("~/west/acme", "phone", "'1'"), formatSet("~/east/bolt", "secret", "'hidden'"));

    JsonNode verdict =
        transactOnBase(
            formatSet("~/west/acme", "phone", "'3'"),
            "{'op':'expectChildren','node':'~/east/bolt'}",
            formatMove("~/east/bolt/orders/4711", "~/west/acme"),
            "{'op':'delete','node':'~/east/bolt'}");

    assertThat(verdict.get("status").textValue()).isEqualTo("committed");
  }

  @Test
  void needsGrantsOnBothSidesAndRevealsNoNameOfTheUnreadableOne() {
    String bolt = admin.getId("~/east/bolt");
    String merge = "{'op':'merge','node':'%s','into':'%s','withChildren':true}";

    assertThat(west.transact("in", merge.formatted(bolt, "~/west/acme")).at("/error/code").asText())
        .isEqualTo("NOT_AUTHORIZED");
    assertThat(
            west.transact("out", merge.formatted("~/west/acme", bolt)).at("/error/code").asText())
        .isEqualTo("NOT_AUTHORIZED");
    assertFails(
        () ->
            west.transact(
                "probe",
                merge.formatted(bolt, "~/west/acme"),
                formatSet("~/west/acme/totals", "count", 0)),
        "NOT_FOUND");
  }

  @Test
  void rejectsOperationsThatCannotKnowTheirResult() {
    String orders = admin.getId("~/east/bolt/orders");
    assertFails(
        () -> admin.transact("ended", MERGE, formatInsert(orders, "4712", "{}")),
        "operation 1",
        "earlier merge");
    assertFails(
        () ->
            admin.transact(
                "fallback",
                "{'op':'insert','parent':'~/west/acme','as':'line'}",
                "{'op':'add','node':'~/west/acme','field':'stock','delta':-1,'min':0,'otherwise':[%s]}"
                    .formatted(formatSet("$line", "status", "'backorder'")),
                formatSet("$line", "status", "'confirmed'")),
        "MALFORMED",
        "operation 2");
  }

  private JsonNode transactOnBase(String... operations) {
    return admin.post(
        "/v1/transact",
        "{'idempotencyKey':'~','base':'%s','operations':[%s]}",
        base,
        String.join(",", operations));
  }

  private List<String> listEffects(ApiCaller reader, String path) {
    JsonNode effects = reader.get("/v1/feed?from=%s&path=%s", base, path).at("/events/0/effects");
    return reader.summarize(effects, "/operationIndex", "/op", "/path", "/value", "/previousPath");
  }
}
