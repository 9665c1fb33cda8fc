package io.nomadtree.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.connection.Call;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.connection.Failover;
import io.nomadtree.client.connection.HomeRouter;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailoverOrderTest {
  @Test
  void leavesANodeOnWhichConcurrentOperationsFail() {
    ClientOptions options = ClientOptions.of(DeviceTestBase.URLS, "token");
    AtomicInteger urlIndex = new AtomicInteger();
    List<Failover> operations =
        IntStream.range(0, 3)
            .mapToObj(i -> new Failover(options, urlIndex, Duration.ofHours(1)))
            .toList();
    List<String> urls = operations.stream().map(operation -> operation.createCall().url()).toList();

    operations.forEach(operation -> operation.recordFailure(new IOException("no reply")));

    assertThat(operations.get(0).createCall().url()).isNotIn(urls);
  }

  @Test
  void sendsTheClientsOfAFailedHomeNodeToTwoOthers() {
    List<String> urls = List.of("https://a:1", "https://b:1", "https://c:1");
    ClientOptions options = ClientOptions.of(urls, "token");
    List<String> nextUrls = new ArrayList<>();

    for (int initialIndex : List.of(7, -7)) {
      Failover failover =
          new Failover(options, new AtomicInteger(initialIndex), Duration.ofHours(1));
      new HomeRouter(options).selectNode("a:1", failover);
      assertThat(failover.createCall().url()).isEqualTo("https://a:1");
      failover.recordFailure(new IOException("no reply"));
      nextUrls.add(failover.createCall().url());
    }

    assertThat(nextUrls).containsExactly("https://b:1", "https://c:1");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 9, 12, 24, 48})
  void triesEveryNodeAndNeverTwoOfOneZoneInSuccession(int nodeCount) {
    List<String> urls = IntStream.range(0, nodeCount).mapToObj(i -> "https://node-" + i).toList();
    Failover failover =
        new Failover(ClientOptions.of(urls, "token"), new AtomicInteger(), Duration.ofHours(1));
    List<String> triedUrls = new ArrayList<>();
    Call call = Objects.requireNonNull(failover.createCall());
    for (int i = 0; i < nodeCount; i++) {
      triedUrls.add(call.url());
      failover.recordFailure(new IOException("no reply"));
      Call next = Objects.requireNonNull(failover.createCall());
      assertThat(next.url()).isEqualTo(call.nextUrl());

      int index = urls.indexOf(call.url());
      int nextIndex = urls.indexOf(next.url());
      assertThat(3 * nextIndex / nodeCount)
          .as("adjacent zones")
          .isNotEqualTo(3 * index / nodeCount);
      assertThat(nextIndex % 3).as("alternating zones").isNotEqualTo(index % 3);
      call = next;
    }
    assertThat(triedUrls).containsExactlyInAnyOrderElementsOf(urls);
  }
}
