package io.nomadtree.integration.office;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.client.Device;
import io.nomadtree.server.auth.Principal;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a token could write or infer outside its grants through the JSON API. */
class HiddenDataTest extends OfficeTestBase {
  @Test
  void mergedIdOpensNoSurvivorAtAnyBase() {
    String acme = admin.getId("~/west/acme");
    String merged = admin.commit("{'op':'merge','node':'~/west/acme','into':'~/east/bolt'}");
    String write = "{'op':'add','node':'%s','field':'credit','delta':-1}".formatted(acme);
    String read =
        "{'op':'insert','parent':'~/west','as':'order'},{'op':'expect','node':'"
            + acme
            + "','field':'credit','max':5,'otherwise':["
            + formatSet("$order", "hold", true)
            + "]}";

    for (String base : List.of(start, merged)) {
      for (String operations : List.of(write, read)) {
        assertNotAuthorized(
            west.post(
                "/v1/transact",
                "{'idempotencyKey':'%s','base':'%s','operations':[%s]}",
                base + operations.length(),
                base,
                operations));
      }
    }
  }

  @Test
  void feedShowsARefusalWhereItsNodeWasDeleted() {
    admin.commit(formatInsert("~/east/bolt", "lawsuit", "{}"));
    Device device = openDevice(admin);
    device.transact(tx -> tx.set(tx.resolve(topPath + "/east/bolt/lawsuit"), "text", "settle"));
    admin.commit("{'op':'delete','node':'~/east/bolt/lawsuit'}");
    admin.commit(formatMove("~/east/bolt", "~/west"));
    device.sync(SYNC_TIMEOUT);

    assertThat(admin.get("/v1/feed?path=~/east&from=%s", start).toString()).contains("settle");
    assertThat(west.get("/v1/feed?path=~/west&from=%s", start).toString())
        .contains("bolt")
        .doesNotContain("settle", "lawsuit");
  }

  @Test
  void historyHidesNodesThatWereLiveOnlyOutsideTheGrants() {
    admin.commit(formatInsert("~/east/bolt", "lawsuit", "{}"));
    admin.commit(formatInsert("~/east/bolt", "draft", "{}"));
    admin.commit("{'op':'rename','node':'~/east/bolt/draft','name':'final'}");
    String lawsuit = admin.getId("~/east/bolt/lawsuit");
    admin.commit("{'op':'delete','node':'~/east/bolt/lawsuit'}");
    admin.commit(formatMove("~/east/bolt", "~/west"), formatMove("~/west/acme", "~/east"));
    admin.commit(formatInsert("~/east/acme", "takeover", "{}"));

    assertFails(() -> west.get("/v1/history?node=%s", lawsuit), "NOT_AUTHORIZED");
    for (String path :
        List.of(
            "/west/bolt/lawsuit", "/west/bolt/draft", "/west/acme/takeover", "/west/acme/absent")) {
      assertFails(
          () -> west.get("/v1/history?node=~%s", path), "NOT_FOUND", path + " does not exist");
    }
  }

  @Test
  void replyToAMergeDoesNotDependOnHiddenChildren() {
    for (String name : List.of(testName, "absent")) {
      assertNotAuthorized(
          west.transact(
              name,
              "{'op':'insert','parent':'~/west','as':'top'}",
              "{'op':'insert','parent':'$top','name':'%s','as':'child'}".formatted(name),
              "{'op':'merge','node':'$top','into':'/','withChildren':true}",
              formatSet("$child", "total", 1)));
    }
  }

  @Test
  void supportTokenStoresNoTransaction() {
    Principal principal =
        new Principal(
            testName + "support", false, true, List.of(), List.of(), List.of(), List.of());
    ApiCaller support =
        new ApiCaller(
            admin.url(),
            cluster.getTokenIssuer().issueToken(principal, Duration.ofHours(1)),
            topPath);

    assertFails(
        () -> support.transact("key", formatSet("~/west/acme", "phone", 2)), "NOT_AUTHORIZED");

    assertThat(admin.get("/v1/inbox?author=%s", principal.subject()).get("transactions")).isEmpty();
  }

  private static void assertNotAuthorized(JsonNode verdict) {
    assertThat(verdict.at("/error/code").asText()).as("%s", verdict).isEqualTo("NOT_AUTHORIZED");
  }
}
