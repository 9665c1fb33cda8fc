package io.nomadtree.integration.office;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.client.Device;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.integration.device.ClusterTestBase;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the support role can find, and that it can change nothing. */
class OrderLookupTest extends OfficeTestBase {
  private final String supportSubject = testName + "support";
  private ApiCaller support;

  @BeforeEach
  void issueSupportToken() {
    String token =
        CommandResult.runCommand(
                "token",
                "issue",
                "--cluster",
                ClusterTestBase.getSharedDirectory(),
                "--subject",
                supportSubject,
                "--support")
            .assertSuccess();
    support = new ApiCaller(cluster.getUrls().getFirst(), token.strip(), topPath);
  }

  @Test
  void listsTheTransactionsOfSeveralStoresNewestFirstInPagesOfAnySize() {
    List<String> expectedIds = new ArrayList<>();
    List<Device> stores = List.of(openDevice(west), openDevice(west), openDevice(west));
    for (int round = 0; round < 7; round++) {
      Device store = stores.get(round % stores.size());
      for (int i = 0; i <= round; i++) {
        // The rep has no grant on the root, so every third transaction is invalid.
        String parent = i % 3 == 2 ? "/" : topPath + "/west";
        expectedIds.addFirst(
            TransactionIds.format(
                store.transact(order -> order.insert(order.resolve(parent), "", Map.of())).id()));
      }
      store.sync(SYNC_TIMEOUT);
    }

    for (int limit : List.of(1, 5, 100)) {
      List<String> ids = new ArrayList<>();
      String after = "latest";
      while (after != null) {
        JsonNode page =
            support.get(
                "/v1/transactions?author=%swest&order=newest&limit=%d&after=%s",
                testName, limit, after);
        ids.addAll(support.summarize(page.get("transactions"), "/transaction"));
        after = page.get("nextAfter").textValue();
      }
      assertThat(ids).as("limit=%d", limit).isEqualTo(expectedIds);
    }
    assertFails(() -> support.get("/v1/transactions?order=up"), "expected \"oldest\" or");
  }

  @Test
  void supportRoleReadsEverythingAndChangesNothing() {
    assertThat(support.get("/v1/tree?node=~/east/bolt").at("/node/fields/secret").asText())
        .isEqualTo("hidden");
    assertFails(
        () -> support.transact("write", formatSet("~/west/acme", "phone", "'2'")),
        "NOT_AUTHORIZED");
    assertThat(support.get("/v1/inbox?author=%s", supportSubject).get("transactions")).isEmpty();
    JsonNode write = west.transact("write", formatSet(admin.getId("~/east/bolt"), "phone", "'2'"));

    String id = write.get("transaction").asText();
    Map.of(
            "/v1/inbox/retry", "{'transaction':'" + id + "'}",
            "/v1/inbox/dismiss", "{'transaction':'" + id + "'}",
            "/v1/inbox/bulk", "{'action':'retry'}",
            "/v1/tokens/end", "{'subject':'" + testName + "west'}",
            "/v1/devices/update", "{'subject':'" + testName + "west','action':'REVOKE'}",
            "/v1/consumers/create", "{'name':'" + testName + "','subject':'erp'}",
            // Its records hold the store secrets.
            "/v1/transactions/find", "{}")
        .forEach((path, body) -> assertFails(() -> support.post(path, body), "NOT_AUTHORIZED"));
    assertFails(() -> west.get("/v1/transactions"), "NOT_AUTHORIZED");
    assertFails(() -> west.get("/v1/devices"), "NOT_AUTHORIZED");

    admin.post("/v1/devices/update", "{'subject':'%s','action':'REVOKE'}", supportSubject);
    for (String path : List.of("/v1/transactions", "/v1/inbox", "/v1/devices", "/v1/tree?node=~")) {
      assertFails(() -> support.get(path), "DEVICE_REVOKED");
    }
  }

  @Test
  void supportRoleDownloadsButUploadsNothing() {
    Device device = openDevice(support);
    device.transact(
        guard -> guard.expectEquals(guard.resolve(topPath + "/west/acme"), "phone", "1"));

    assertFails(() -> device.sync(SYNC_TIMEOUT), "the support role cannot send transactions");
    assertFails(
        () ->
            support.post(
                "/v1/sync", "{'protocolVersion':2,'homeKey':1,'transactionDigest':'AA=='}"),
        "the support role cannot send transactions");

    assertThat(admin.get("/v1/transactions?author=%s", supportSubject).get("transactions"))
        .isEmpty();
    assertFails(() -> support.post("/v1/attachments/upload", "{}"), "the support role cannot");
  }

  @Test
  void filtersHistoryByFieldAndAuthor() {
    west.commit(formatSet("~/west/acme", "phone", "'2'"));
    admin.commit(formatSet("~/west/acme", "phone", "'3'"));
    west.commit(formatSet("~/west/acme", "stock", 9));
    String path = topPath + "/west/acme";

    JsonNode page = support.get("/v1/history?node=%s&field=phone&limit=1", path);
    assertThat(support.summarize(page.get("versions"), "/fields/phone/after")).containsExactly("3");
    page = support.get("/v1/history?node=%s&field=phone&to=%s", path, page.get("nextTo").asText());
    assertThat(support.summarize(page.get("versions"), "/fields/phone/after"))
        .containsExactly("2", "1");
    assertThat(runCommand("history", path, "--field", "phone", "--author", testName + "west"))
        .extracting(version -> version.at("/fields/phone/after").asText())
        .containsExactly("2");
  }

  @Test
  void readsTheHistoryOfDeletedPathOnlyWithinTheGrants() {
    admin.commit(formatInsert("~/west/acme", "order", "{}"), formatInsert("~/west", "moved", "{}"));
    admin.commit("{'op':'delete','node':'~/west/acme'}", formatMove("~/west/moved", "~/east"));

    JsonNode history = west.get("/v1/history?node=~/west/acme/order");

    assertThat(history.get("path").asText()).isEqualTo(topPath + "/west/acme/order");
    assertThat(west.summarize(history.get("versions"), "/change"))
        .containsExactly("deleted", "created");
    assertThat(support.get("/v1/history?node=~/west/moved").get("path").asText())
        .isEqualTo(topPath + "/east/moved");
    assertFails(() -> west.get("/v1/history?node=~/west/moved"), "NOT_AUTHORIZED");
  }
}
