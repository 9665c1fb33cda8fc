package io.nomadtree.integration.office;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Device;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Timestamps;
import io.nomadtree.core.Values;
import io.nomadtree.server.auth.Principal;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LiveUpdateTest extends OfficeTestBase {
  @Test
  void notifiesOfChangesInScopeAndGrantsOnly() throws Exception {
    String acme = admin.getId("~/west/acme");
    admin.commit(formatInsert("~/west", "archive", "{}"));
    try (WatchReader all = new WatchReader(admin, "{'path':'~'}");
        WatchReader reader =
            new WatchReader(west, "{'path':'~','excludedPaths':['~/west/archive']}")) {
      String last = admin.commit(formatSet(acme, "phone", "'2'"));
      assertThat(awaitChange(reader, last)).isEqualTo(last);
      for (String visible :
          List.of(
              formatMove(acme, "~/east"),
              formatMove("~/east/bolt", "~/west"),
              "{'op':'insert','parent':'~/west/bolt'}",
              "{'op':'rename','node':'~','name':'%sx'}".formatted(testName))) {
        String hidden =
            admin.commit(
                formatSet("~", "a", 1),
                "{'op':'insert','parent':'~/east'}",
                "{'op':'insert','parent':'~/west/archive'}");
        // Both nodes have had the time to report it once this one has reported it twice.
        awaitChange(all, hidden);
        awaitChange(all, admin.commit("{'op':'insert','parent':'~/east'}"));
        String expected = admin.commit(visible);
        assertThat(reader.readChange(last)).isEqualTo(expected);
        last = expected;
      }
    }
  }

  @Test
  void grantThatGrowsPastNameLimitInNfcHaltsNoNode() throws Exception {
    // U+09DF has 3 bytes, and 6 in NFC.
    String name = "\u0995".repeat(84) + "\u09df";
    Principal rep =
        new Principal(testName, false, List.of(topPath + "/" + name), List.of(), List.of());
    ApiCaller caller =
        new ApiCaller(
            admin.url(), cluster.getTokenIssuer().issueToken(rep, Duration.ofHours(1)), topPath);
    String body = caller.expand("{'subscriptions':[{'path':'~'}]}");

    try (Stream<String> lines =
        ApiCaller.HTTP
            .send(
                caller
                    .createRequest("/v1/watch")
                    .POST(HttpRequest.BodyPublishers.ofString(body))
                    .build(),
                HttpResponse.BodyHandlers.ofLines())
            .body()) {
      assertThat(lines.findFirst()).isPresent();
    }
    admin.commit(formatSet("~", "a", 1));
  }

  @Test
  void endsStreamOfRevokedSubject() throws Exception {
    try (WatchReader reader = new WatchReader(west, "{'path':'~'}")) {
      admin.post("/v1/devices/update", "{'subject':'%swest','action':'REVOKE'}", testName);

      assertThat(reader.readChange(start)).isEqualTo("DEVICE_REVOKED");
    }
    assertFails(() -> west.post("/v1/watch", "{}"), "DEVICE_REVOKED");
    assertFails(() -> admin.post("/v1/watch", "{'subscriptions':[{'path':'west'}]}"), "MALFORMED");
  }

  @Test
  void sendsNoChangeAfterTokenExpiry() throws Exception {
    ApiCaller expiring =
        new ApiCaller(west.url(), issueToken("west", Duration.ofSeconds(5)), topPath);
    try (WatchReader reader = new WatchReader(expiring, "{'path':'~'}")) {
      awaitExpiry(expiring);
      admin.commit(formatSet("~/west", "a", 1));

      assertThat(reader.readChange(start)).isEqualTo("UNAUTHENTICATED");
    }
  }

  @Test
  void keepsDevicesInSyncUntilRevocation() throws Exception {
    Device writer = openDevice(admin);
    Device reader = openDevice(west);
    NodeId acme = NodeId.parse(admin.getId("~/west/acme"));
    CompletableFuture<RuntimeException> failure = new CompletableFuture<>();
    try (var _ = writer.startLiveSync(failure::complete);
        var _ = reader.startLiveSync(failure::complete)) {
      for (String phone : List.of("2", "3", "4")) {
        writer.transact(edit -> edit.set(acme, "phone", phone));
        awaitPhone(reader, acme, phone);
      }
      admin.post("/v1/devices/update", "{'subject':'%swest','action':'REVOKE'}", testName);

      assertThat(failure.get()).hasMessageContaining("revoked");
      waitUntil(() -> reader.read(tree -> tree.findNode(acme) == null));
    }
  }

  @Test
  void continuesLiveSyncWithRenewedToken() throws Exception {
    NodeId acme = NodeId.parse(admin.getId("~/west/acme"));
    CompletableFuture<RuntimeException> failure = new CompletableFuture<>();
    Supplier<String> tokenSupplier = () -> issueToken("west", Duration.ofSeconds(5));
    try (Device reader =
        Device.open(new MemoryStore(), ClientOptions.of(cluster::getUrls, tokenSupplier))) {
      reader.subscribe(topPath);
      assertThat(reader.sync(SYNC_TIMEOUT).isComplete()).isTrue();
      try (var _ = reader.startLiveSync(failure::complete)) {
        // The first sync of a LiveSync is unconditional, so only a second change proves a stream.
        for (String phone : List.of("2", "3")) {
          admin.commit(formatSet("~/west/acme", "phone", "'" + phone + "'"));
          awaitPhone(reader, acme, phone);
        }
        awaitExpiry(new ApiCaller(west.url(), tokenSupplier.get(), topPath));
        admin.commit(formatSet("~/west/acme", "phone", "'4'"));

        awaitPhone(reader, acme, "4");
        assertThat(failure).isNotDone();
      }
    }
  }

  private static void awaitExpiry(ApiCaller caller) throws Exception {
    waitUntil(
        () -> ApiCaller.exchange(caller.createRequest("/v1/inbox").build()).statusCode() == 401);
  }

  private static void awaitPhone(Device device, NodeId account, String phone) throws Exception {
    waitUntil(
        () ->
            Values.ofText(phone)
                .equals(device.read(tree -> tree.getNode(account).fields().get("phone"))));
  }

  private static String awaitChange(WatchReader reader, String timestamp) {
    return reader.readChange(Timestamps.format(Timestamps.parse(timestamp) - 1));
  }
}
