package io.nomadtree.integration.device;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.view.TreeNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
