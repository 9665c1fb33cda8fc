package io.nomadtree.integration.faults;

import static io.nomadtree.integration.faults.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.sync.SyncResult;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.api.ApiLimits;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Syncs that wait in a node's queue for longer than the SDK's idle timeout. */
final class BacklogTest extends FaultTestBase {
  @Override
  ApiLimits getLimits() {
    return new ApiLimits(1, 0, 0, 0, 0, 0, 0, 0);
  }

  @Test
  void queuedDeviceWaitsWithOneRequestAndAbandonedSyncNeverRuns() throws Exception {
    RecordedDevice blocking = openRep("blocking", 2);
    RecordedDevice waiting = openRep("waiting", 1);
    RecordedDevice leaving = openRep("leaving", 3);
    blocking.transact(SalesTree.createOrder(2));
    waiting.transact(SalesTree.createOrder(1));
    leaving.transact(SalesTree.createOrder(3));
    List.of(blocking, waiting, leaving).forEach(rep -> rep.setUrls(List.of(cluster.getUrl(1))));
    AtomicInteger frameCount = new AtomicInteger();
    waiting.setFrameListener(_ -> frameCount.incrementAndGet());
    int expectedRequestCount = waiting.getRequestCount() + 1;
    int expectedAbandonedCount = leaving.getRequestCount() + 1;
    awaitPreferredLeaders();

    Future<List<Verdict>> blockingSync;
    Future<List<Verdict>> waitingSync;
    SyncResult abandoned;
    try (PeerProxy.DropRule rule =
        network.dropMessages(message -> message.parseRpc().getRequest().hasUpload())) {
      blockingSync = startTask(blocking::sync);
      waitUntil("an upload holds the only permit", () -> !rule.getDroppedMessages().isEmpty());
      waitingSync = startTask(waiting::sync);
      abandoned = leaving.attemptSync(Duration.ofSeconds(5));
      waitUntil(
          "the queued device has waited for 4 s, or has timed out",
          () -> frameCount.get() >= 5 || waiting.getRequestCount() > expectedRequestCount);
      assertThat(waiting.getRequestCount()).isEqualTo(expectedRequestCount);
    }

    assertAllCommitted(blockingSync.get(), 1);
    assertAllCommitted(waitingSync.get(), 1);
    assertThat(abandoned.lastFailure()).contains("the sync was queued");
    assertThat(leaving.getRequestCount()).isEqualTo(expectedAbandonedCount);
    office.sync();
    assertThat(office.readDecimal("/territory-3/account-0", "balance")).isZero();
  }
}
