package io.nomadtree.integration.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.client.Device;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.cluster.ClusterOrigin;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.server.json.Json;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Commit f144a83 wrote this device store and backup. Its operations have observed nothing, and each
 * transaction's business key says what it does.
 *
 * <p>"during-sync" was saved during the rep's last sync, and "inherited-base" has its base. The two
 * "retried" transactions are a queued retry and its dependent. The merges are expanded. Since that
 * sync the office has merged bolt into cole, moved an account to /east, put acme on hold, lowered
 * the stock to 50, and written what the "contested" transactions touch.
 */
class ReleasedOutboxTest extends RestoreTestBase {
  private static final Principal REP =
      new Principal("rep", false, List.of("/prices"), List.of("/west"), List.of("/stock"));

  @Test
  void uploadsWholeAndCommitsEveryOrder() throws Exception {
    Path files = FormatFixtures.extract("outbox-1", directory.resolve("files"));
    Map<String, String> ids = new LinkedHashMap<>();

    assertThat(uploadOutbox(files, ids))
        .containsExactly(
            entry("during-sync", "committed"),
            entry("inherited-base", "committed"),
            entry("retried", "committed"),
            entry("retried-note", "committed"),
            entry("corrected", "committed"),
            entry("forwarded", "committed"),
            entry("reassigned", "committed"),
            entry("backorder", "committed"),
            entry("line-removed", "UNSEEN_CHANGE"),
            entry("edit", "committed"),
            entry("contested-edit", "VALUE_CHANGED"),
            entry("delete", "UNSEEN_CHANGE"),
            entry("contested-delete", "UNSEEN_CHANGE"),
            entry("merge", "UNSEEN_CHANGE"),
            entry("merge-with-copy", "UNSEEN_CHANGE"),
            entry("after-merges", "committed"));
    JsonDevice office = openDevice("office");
    assertThat(office.getChildNames("/west/acme/orders")).containsExactly("corrected", "retried");
    assertThat(office.getChildNames("/west/dale/orders"))
        .containsExactly("after-merges", "backorder", "during-sync", "inherited-base");
    assertThat(office.getChildNames("/west/cole/orders")).containsExactly("forwarded");
    assertThat(office.getChildNames("/east/moved/orders")).containsExactly("reassigned");
    assertThat(office.getChildNames("/west/busy")).containsExactly("unseen");
    assertThat(office.getField("/stock/sku", "available")).isEqualTo("22");
    assertThat(office.getField("/west/acme/orders/retried", "status")).isEqualTo("\"hold\"");
    assertThat(office.getField("/west/dale/orders/backorder/line", "backorder")).isEqualTo("true");

    // What could not be proved safe commits with a person's consent.
    for (String key : List.of("line-removed", "delete", "merge", "merge-with-copy")) {
      retryWithConsent(ids.get(key));
    }
    office.sync();
    assertThat(office.getChildNames("/west/acme/orders")).contains("twin-old");
    assertThat(office.getChildNames("/west/acme/orders/corrected")).isEmpty();
    assertThat(office.getChildNames("/west/dale/orders")).contains("copy-old");
    assertThat(office.getField("/west/dale/totals", "count")).isEqualTo("3");
  }

  /**
   * Commit f144a83 has forwarded the ensure of bolt's "orders" in "first" to cole, and the reply
   * was lost. The later transactions name the ID that the rep derived, or one that derives from it.
   */
  @Test
  void forwardsTheIdOfAnEnsureThatTheReleasedServerForwarded() throws Exception {
    Path files = FormatFixtures.extract("forwarded-ensure-1", directory.resolve("files"));

    assertThat(uploadOutbox(files, new LinkedHashMap<>()))
        .containsExactly(
            entry("first", "committed"),
            entry("second", "committed"),
            entry("third", "committed"),
            entry("fourth", "committed"),
            entry("edit", "NODE_MISSING"));
    JsonDevice office = openDevice("office");
    assertThat(office.getChildNames("/west/cole/orders"))
        .containsExactly("first", "month", "second");
    assertThat(office.getChildNames("/west/cole/orders/month")).containsExactly("fourth", "third");
    assertThat(office.getField("/west/cole/orders", "count")).isEqualTo("1");
  }

  @Test
  void resendsWorkUnderTheIdOfAnEnsureThatTheReleasedServerForwarded() throws Exception {
    Path files = FormatFixtures.extract("forwarded-ensure-1", directory.resolve("files"));
    startCluster(createLayout(1, 3), new ClusterOrigin(true, null));
    runRestore(files.resolve("backup")).assertSuccess();
    JsonDevice office = openDevice("office");
    Path backup = createBackup("upgraded");

    try (JsonDevice rep =
        new JsonDevice(Device.open(files.resolve("store"), createOptions(REP)), "")) {
      rep.sync();
      restoreCluster(backup, createLayout(1, 3));
      List.of(rep, office).forEach(JsonDevice::sync);
    }

    String orders = "/west/cole/orders";
    assertThat(office.getChildNames(orders)).containsExactly("first", "month", "second");
    assertThat(office.getChildNames(orders + "/month")).containsExactly("fourth", "third");
    assertThat(office.getField(orders, "count")).isEqualTo("1");
  }

  /**
   * Restores the backup in {@code files}, and syncs its store. Returns the outcomes by business
   * key, and adds the transaction IDs to {@code ids}.
   */
  private Map<String, String> uploadOutbox(Path files, Map<String, String> ids) throws Exception {
    startCluster(createLayout(1, 3), new ClusterOrigin(true, null));
    runRestore(files.resolve("backup")).assertSuccess();
    Map<String, String> outcomes = new LinkedHashMap<>();

    try (JsonDevice rep =
        new JsonDevice(Device.open(files.resolve("store"), createOptions(REP)), "")) {
      rep.device()
          .getPendingTransactions()
          .forEach(
              pending ->
                  ids.put(
                      pending.getMetadata().getBusinessKey(),
                      TransactionIds.format(pending.getId())));
      rep.sync();
      ids.forEach((key, id) -> outcomes.put(key, describeOutcome(rep, id)));
    }
    return outcomes;
  }

  private void retryWithConsent(String id) throws Exception {
    JsonClient api = new JsonClient(cluster.getEndpoint());
    var request = Json.createObject().put("transaction", id);
    JsonNode trial = api.post("/v1/inbox/retry", request);
    assertThat(trial.get("conflicts")).isNotEmpty();
    request.set("base", trial.get("base"));
    request.putArray("consent").addAll(trial.get("conflicts").findValues("operationIndex"));
    JsonNode result = api.post("/v1/inbox/retry", request);
    assertThat(result.at("/verdicts/0/status").asText()).as("%s", result).isEqualTo("committed");
  }

  /** Returns "committed", or else the guard failure, or else the error code. */
  private static String describeOutcome(JsonDevice device, String id) {
    JsonNode verdict =
        device.execute("{'command':'verdict','transaction':'%s'}".formatted(id)).get("verdict");
    return verdict
        .path("guardFailure")
        .asText(verdict.at("/error/code").asText(verdict.get("status").asText()));
  }
}
