package io.nomadtree.integration.office;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.client.Device;
import io.nomadtree.client.Retry;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Timestamps;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.TransactionId;
import java.net.URLEncoder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class InboxTest extends OfficeTestBase {
  private Device rep;
  private String refusal;

  /** An order that also edits the phone number is refused, and its later line falls with it. */
  @BeforeEach
  void refuseOrder() {
    rep = openDevice(west);
    NodeId acme = NodeId.parse(admin.getId("~/west/acme"));
    refusal =
        TransactionIds.format(
            rep.transact(
                    order -> {
                      order.setMetadata("order", testName);
                      order.insert(acme, "order", Map.of());
                      order.set(acme, "phone", "rep");
                    })
                .id());
    rep.transact(line -> line.insert(line.resolve(topPath + "/west/acme/order"), "line", Map.of()));
    admin.commit(formatSet("~/west/acme", "phone", "'office'"));
    rep.sync(SYNC_TIMEOUT);
  }

  @Test
  void listsRefusalBesideConflictingOperation() {
    JsonNode page = admin.get("/v1/inbox?author=%swest&limit=1", testName);

    assertThat(
            admin.summarize(
                page.get("transactions"),
                "/transaction",
                "/verdict/guardFailure",
                "/conflictOperation/path",
                "/conflictOperation/value"))
        .containsExactly(refusal + " VALUE_CHANGED ~/west/acme office");
    assertThat(admin.summarize(page.at("/transactions/0/operations"), "/op", "/path"))
        .containsExactly("insert ~/west/acme/order", "set ~/west/acme");
    JsonNode next =
        admin.get("/v1/inbox?author=%swest&after=%s", testName, page.get("nextAfter").textValue());
    assertThat(admin.summarize(next.get("transactions"), "/verdict/dependsOn"))
        .containsExactly(refusal);
  }

  @Test
  void retriesOnceWithDependentsAndRefusesDevicesRetry() {
    rep.retry(Retry.of(TransactionIds.parse(refusal), rep.getRefusals()));
    String body = "{'transaction':'%s','skip':[1],'redirects':{'~/west/acme':'~/west'}}";

    JsonNode result = admin.post("/v1/inbox/retry", body, refusal);

    assertThat(admin.summarize(result.get("verdicts"), "/status"))
        .containsExactly("committed", "committed");
    assertThat(admin.get("/v1/tree?node=~/west/order/line").hasNonNull("node")).isTrue();
    assertThat(admin.get("/v1/inbox?author=%swest", testName).get("transactions")).isEmpty();
    JsonNode resent = admin.post("/v1/inbox/retry", body, refusal);
    assertThat(resent.get("verdicts")).isEmpty();
    assertThat(resent.at("/resolution/resolvedBy/transaction"))
        .isEqualTo(result.at("/verdicts/0/transaction"));
    assertThat(rep.sync(SYNC_TIMEOUT).verdicts().getFirst().getGuardFailure())
        .isEqualTo(GuardFailure.ALREADY_RESOLVED);
    JsonNode events = west.get("/v1/feed?from=%s&path=~/west&label=order", start).get("events");
    assertThat(west.summarize(events, "/status", "/resolves/0/transaction"))
        .containsExactly("refused", "committed " + refusal, "refused");
  }

  @Test
  void showsDismissalInFeedOfRefusalsSubtreeOnly() {
    admin.post("/v1/inbox/dismiss", "{'transaction':'%s'}", refusal);

    String query = "/v1/feed?from=%s&label=dismissal&path=%s";
    assertThat(
            west.summarize(
                west.get(query, start, "~/west").get("events"),
                "/resolves/0/transaction",
                "/resolves/0/dismissed"))
        .containsExactly(refusal + " true");
    assertThat(admin.get(query, start, "~/east").get("events")).isEmpty();
    assertThat(
            admin.summarize(
                admin.get("/v1/transactions?businessKey=%s", testName).get("transactions"),
                "/status",
                "/resolution/dismissed"))
        .containsExactly("refused true", "committed");
  }

  @Test
  void listsDevicesWithPinsInPages() {
    openDevice(west);
    admin.post("/v1/devices/update", "{'subject':'%seast','action':'REVOKE'}", testName);
    List<String> subjects = new ArrayList<>();

    for (String after = ""; after != null; ) {
      JsonNode page = admin.get("/v1/devices?limit=2&after=%s", URLEncoder.encode(after, UTF_8));
      subjects.addAll(admin.summarize(page.get("devices"), "/subject", "/revoked"));
      after = page.get("nextAfter").textValue();
    }

    assertThat(subjects)
        .doesNotHaveDuplicates()
        .containsSubsequence(testName + "east true", testName + "west false");
    JsonNode stores = admin.get("/v1/devices?subject=%swest", testName).at("/devices/0/stores");
    assertThat(admin.summarize(stores, "/pin"))
        .hasSize(2)
        .allMatch(pin -> pin.compareTo(Timestamps.format(rep.getWatermark())) <= 0);
  }

  @Test
  void reportsUploadThatDoesNotAdvanceThePin() {
    long previousTimestamp = 0;
    for (int i = 0; i < 3; i++) {
      TransactionId id =
          rep.transact(visit -> visit.add(visit.resolve(topPath + "/west/acme"), "visitCount", 1))
              .id();
      rep.upload(SYNC_TIMEOUT);
      JsonNode device = admin.get("/v1/devices?subject=%swest", testName).at("/devices/0");
      assertThat(Instant.parse(device.get("lastSyncTime").textValue()).toEpochMilli())
          .isGreaterThanOrEqualTo(Timestamps.toUnixMillis(previousTimestamp));
      previousTimestamp = rep.findVerdict(id).getTimestamp();
    }
  }

  @Test
  void needsAdministratorRole() {
    for (String path : List.of("inbox", "transactions", "devices", "consumers")) {
      assertFails(() -> west.get("/v1/" + path), "NOT_AUTHORIZED");
    }
    for (String path : List.of("inbox/retry", "inbox/dismiss")) {
      assertFails(
          () -> west.post("/v1/" + path, "{'transaction':'%s'}", refusal), "NOT_AUTHORIZED");
    }
    assertFails(() -> west.post("/v1/inbox/bulk", "{'action':'retry'}"), "NOT_AUTHORIZED");
    for (String path : List.of("consumers/create", "consumers/delete")) {
      assertFails(() -> west.post("/v1/" + path, "{'name':'erp','sequence':''}"), "NOT_AUTHORIZED");
    }
  }
}
