package io.nomadtree.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.NodeId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Base64;
import java.util.Deque;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SubjectSelectionTest {
  /** Each runs after the supplier has read the subject, and before it returns. */
  private final Deque<Runnable> concurrentActions = new ArrayDeque<>();

  private String subject = "ana";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTokenFromBeforeASignInDoesNotSelectItsSubjectAgain(boolean isSave) {
    ClientOptions options = ClientOptions.of(() -> DeviceTestBase.URLS, this::getToken);
    try (Device device = Device.open(new MemoryStore(), options)) {
      concurrentActions.add(() -> signIn(device, "ben"));

      if (isSave) {
        device.transact(tx -> tx.insert(NodeId.ROOT, "order", Map.of()));
      } else {
        assertThat(device.startSync(Duration.ofHours(1)).createNextRequest()).isNotNull();
      }

      assertThat(device.getSubject()).isEqualTo("ben");
      assertThat(device.getPendingTransactions()).isEmpty();
      signIn(device, "ana");
      assertThat(device.getPendingTransactions()).hasSize(isSave ? 1 : 0);
    }
  }

  private void signIn(Device device, String name) {
    subject = name;
    device.subscribe("/");
  }

  private String getToken() {
    byte[] claims = ("{\"sub\":\"" + subject + "\"}").getBytes(UTF_8);
    if (!concurrentActions.isEmpty()) {
      concurrentActions.remove().run();
    }
    return "." + Base64.getUrlEncoder().encodeToString(claims) + ".";
  }
}
