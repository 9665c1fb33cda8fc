package io.nomadtree.simulator.deterministic;

import static io.nomadtree.simulator.deterministic.SimulatedCluster.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.Limits;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.WatchRequest;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.live.WatchService;
import io.nomadtree.server.runtime.NodeMemory;
import io.nomadtree.server.sync.NodeService;
import io.nomadtree.server.sync.SyncInput;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SubscriptionMemoryScriptTest extends ShardedTestBase {
  @Test
  void syncReservesHeapForEachNameOfItsScope() {
    startCluster(1, 3, /* hasArchive= */ false);
    SyncRequest request =
        SyncRequest.newBuilder()
            .setProtocolVersion(Limits.PROTOCOL_VERSION)
            .setHomeKey(1)
            .addAllSubscriptions(createSubscriptions("/a".repeat(99)))
            .build();
    AtomicLong reservedBytes = new AtomicLong();
    NodeService.FrameSink sink =
        new NodeService.FrameSink() {
          @Override
          public CompletableFuture<Void> send(SyncFrame frame) {
            return CompletableFuture.completedFuture(null);
          }

          @Override
          public void reserveMemory(long byteCount) {
            reservedBytes.addAndGet(byteCount);
          }
        };

    cluster.call((node, operator) -> node.sync(operator, new SyncInput(request, List.of()), sink));

    assertThat(reservedBytes.get()).isGreaterThan(100 * 100 * 200);
  }

  @Test
  void streamsStayWithinAnEighthOfTheHeapAndShareEqualSubscriptions() {
    startCluster(1, 3, /* hasArchive= */ false);
    NodeMemory memory = new NodeMemory(8 << 20, Runnable::run);
    WatchService service = createWatchService(memory);
    List<CompletableFuture<Void>> streams = new ArrayList<>();

    for (int index = 0; index < 40; index++) {
      WatchRequest request =
          WatchRequest.newBuilder()
              .addAllSubscriptions(createSubscriptions("/name-" + (index < 20 ? 0 : index)))
              .build();
      streams.add(service.watch(OPERATOR, request, _ -> {}));
    }
    simulation.runFor(100);

    assertThat(streams.subList(0, 21)).noneMatch(CompletableFuture::isDone);
    assertThat(streams.getLast().exceptionNow()).hasMessageContaining("1 MB for watched paths");
    assertThat(memory.getChargedBytes()).isBetween(512L << 10, 1L << 20);
    streams.forEach(stream -> stream.complete(null));
    simulation.runFor(100);
    assertThat(memory.getChargedBytes()).isZero();
  }

  @Test
  void streamsOfOneSubjectLeaveRoomForOthers() {
    startCluster(1, 3, /* hasArchive= */ false);
    WatchService service = createWatchService(new NodeMemory(8 << 20, Runnable::run));
    List<CompletableFuture<Void>> streams = new ArrayList<>();

    for (int index = 0; index < 22; index++) {
      Principal rep =
          new Principal("rep-" + Math.max(19, index), false, List.of("/"), List.of(), List.of());
      WatchRequest request =
          WatchRequest.newBuilder().addAllSubscriptions(createSubscriptions("/" + index)).build();
      streams.add(service.watch(rep, request, _ -> {}));
    }
    simulation.runFor(100);

    assertThat(streams.subList(20, 22)).noneMatch(CompletableFuture::isDone);
    assertThat(streams.get(19).exceptionNow()).hasMessageContaining("exceeds its share");
  }

  private WatchService createWatchService(NodeMemory memory) {
    return new WatchService(
        getNode(1).getReadServices().router(),
        getNode(1).getNotices(),
        simulation.getNode(1).getProcess(),
        memory);
  }

  private static List<Subscription> createSubscriptions(String suffix) {
    return IntStream.range(0, 100)
        .mapToObj(index -> Subscription.newBuilder().setPath("/" + index + suffix).build())
        .toList();
  }
}
