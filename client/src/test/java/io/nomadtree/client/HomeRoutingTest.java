package io.nomadtree.client;

import static io.nomadtree.client.TestFrames.createEnd;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.protocol.SyncFrame;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HomeRoutingTest extends DeviceTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"node1", "node2", "node3"})
  void syncsAtHomeAfterRestart(String host) {
    syncWithHint(host + ":80");
    restartDevice();

    assertThat(syncWithHint(host + ":80")).isEqualTo("http://" + host);
  }

  @Test
  void followsNewLeader() {
    syncWithHint("node1:80");
    syncWithHint("node2:80");

    assertThat(syncWithHint("node2:80")).isEqualTo("http://node2");
  }

  @Test
  void ignoresAddressThatIsNotAmongItsUrls() {
    String url = syncWithHint("node2:7400");

    assertThat(syncWithHint("internal:80")).isEqualTo(url);
    assertThat(syncWithHint("")).isEqualTo(url);
  }

  @Test
  void staysWithWorkingNodeForTenMinutesAfterHomeFailed() {
    syncWithHint("node2:80");
    server.addReply();

    // With this seed, the device moves down its list.
    assertThat(syncWithHint("node2:80")).isEqualTo("http://node1");
    assertThat(syncWithHint("node2:80")).isEqualTo("http://node1");
    server.nowMillis += Duration.ofMinutes(10).toMillis();
    assertThat(syncWithHint("node2:80")).isEqualTo("http://node2");
  }

  /** Returns the URL that answered. */
  private String syncWithHint(String homeAddress) {
    SyncFrame.Builder end = createEnd(BASE).toBuilder();
    end.getEndBuilder().setHomeAddress(homeAddress);
    assertThat(syncWith(end.build()).isComplete()).isTrue();
    return server.getLastCall().url();
  }
}
