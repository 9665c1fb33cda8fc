package io.nomadtree.integration.device;

import static io.nomadtree.integration.faults.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.nomadtree.client.Device;
import io.nomadtree.client.LiveSync;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.view.TreeNode;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class LiveSyncScopeTest extends TabletTestBase {
  @Test
  void followsNewSubscriptionsACacheResetAndWiderGrants() {
    signIn("ana", "~/west");
    openTablet(directory.resolve("tablet"));
    tablet.execute("{'command':'subscribe','paths':['~/west/acme']}");
    try (var _ = tablet.device().startLiveSync(_ -> {})) {
      assertLiveUpdates("/west/acme");

      tablet.execute("{'command':'subscribe','paths':['~']}");
      assertLiveUpdates("/west/bolt");

      tablet.device().resetCache();
      waitForPhone("/west/bolt", "4");

      signIn("ana", "~");
      tablet.sync();
      assertLiveUpdates("/east");
    }
  }

  @Test
  void reportsWhyItIsOfflineUntilItReconnects() throws Exception {
    signIn("ana", "~");
    HttpServer proxy =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    proxy.start();
    var urls = new AtomicReference<>(List.of("http://127.0.0.1:" + proxy.getAddress().getPort()));
    try (Device device =
            Device.open(directory.resolve("tablet"), ClientOptions.of(urls::get, () -> token));
        LiveSync live = device.startLiveSync(_ -> {})) {
      waitUntil(
          "a failure",
          () -> String.valueOf(live.getConnectionFailure()).contains("HTTP status 404"));

      urls.set(shared.cluster().getUrls());

      waitUntil("an open stream", () -> live.getConnectionFailure() == null);
    } finally {
      proxy.stop(0);
    }
  }

  /** A sync that was due can bring the first change, so only the later ones prove a stream. */
  private void assertLiveUpdates(String path) {
    for (String phone : List.of("2", "3", "4")) {
      office.commit(
          "{'op':'set','node':'~%s','field':'phone','value':'%s'}".formatted(path, phone));
      waitForPhone(path, phone);
    }
  }

  private void waitForPhone(String path, String expected) {
    CompletableFuture<TreeNode> arrival = new CompletableFuture<>();
    Runnable stopQuery =
        tablet
            .device()
            .watch(
                reader -> reader.findNode("/" + testName + path),
                node -> {
                  if (node != null && expected.equals(node.getText("phone"))) {
                    arrival.complete(node);
                  }
                },
                arrival::completeExceptionally);
    assertThat(arrival).succeedsWithin(Duration.ofSeconds(60));
    stopQuery.run();
  }
}
