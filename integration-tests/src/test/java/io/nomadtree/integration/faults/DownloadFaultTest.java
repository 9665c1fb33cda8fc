package io.nomadtree.integration.faults;

import static io.nomadtree.integration.faults.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.api.ApiLimits;
import io.nomadtree.server.auth.Principal;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Downloads of many pages that meet failovers, weak links, long histories and stalled readers. */
final class DownloadFaultTest extends FaultTestBase {
  private static final int STALLED_READER_COUNT = 300;

  /** The stalled readers hold every download permit of their node. */
  @Override
  ApiLimits getLimits() {
    return new ApiLimits(STALLED_READER_COUNT, 0, 0, 0, 0, 0, 0, 0);
  }

  @Test
  void skipsNoChangeWhenLeaderFailsDuringDownload() throws Exception {
    RecordedDevice rep = openRep("rep", 1);
    rep.setUrls(List.of(cluster.getUrl(1)));
    office.commit(SalesTree.createCatalogUpdate(200));
    awaitPreferredLeaders();

    AtomicInteger pageCount = new AtomicInteger();
    Predicate<PeerMessage> isLaterPage =
        message ->
            message.senderNodeId() == SalesTree.PRICES_SHARD_ID
                && message.parseRpc().getResponse().hasScan()
                && pageCount.incrementAndGet() > 2;
    Future<List<Verdict>> sync;
    try (PeerProxy.DropRule rule = network.dropMessages(isLaterPage)) {
      sync = startTask(rep::sync);
      waitUntil("two pages have passed", () -> !rule.getDroppedMessages().isEmpty());
      office.transact(SalesTree.createCatalogUpdate(200));
      assertAllCommitted(office.upload(), 1);
      cluster.killNode(SalesTree.PRICES_SHARD_ID);
    }

    sync.get();
    assertThat(rep.hasNode("/prices/page-199")).isTrue();
    cluster.startMissingNodes();
  }

  @Test
  void finishesDownloadAlthoughLinkDropsAfterEveryPage() throws Exception {
    RecordedDevice rep = openRep("rep", 1);
    office.commit(SalesTree.createCatalogUpdate(200));
    startLoad();
    AtomicBoolean hasPage = new AtomicBoolean();
    AtomicInteger dropCount = new AtomicInteger();
    rep.setFrameListener(
        frame -> {
          if (hasPage.getAndSet(frame.hasResumeToken())) {
            dropCount.incrementAndGet();
            rep.recordReplica();
            throw new IOException("the link dropped");
          }
        });

    rep.sync();

    assertThat(dropCount).hasValueGreaterThan(3);
    assertThat(rep.hasNode("/prices/page-199")).isTrue();
  }

  @Test
  void firstSyncCostsOnlyTheLiveData() {
    int sizeWithoutHistory = measureFirstDownload("first");
    for (int i = 0; i < 500; i++) {
      office.transact(SalesTree.createEdit("/prices/sku-0", "price", 10 + (i % 90)));
      office.transact(
          transaction -> transaction.insert(transaction.resolve("/prices"), "draft", Map.of()));
      office.transact(transaction -> transaction.delete(transaction.resolve("/prices/draft")));
    }
    assertAllCommitted(office.sync(), 1500);

    assertThat(measureFirstDownload("second")).isEqualTo(sizeWithoutHistory);
  }

  /** Together the downloads are 3 GB, which exceeds the heap of the node that serves them. */
  @Test
  void stalledFirstSyncsBlockNoUploadAndExhaustNoMemory() throws Exception {

    office.commit(SalesTree.createCatalogUpdate(1000));
    RecordedDevice rep = openDevice("rep", SalesTree.createRep("rep", 1), new MemoryStore());
    rep.setUrls(List.of(cluster.getUrl(1)));
    rep.sync("/territory-1");
    RecordedDevice reader =
        openDevice("reader", Principal.createAdministrator("reader"), new MemoryStore());
    reader.sync("/stock");
    SyncRequest firstSync =
        reader.createUploadRequest(List.of()).toBuilder()
            .setSkipDownload(false)
            .addSubscriptions(Subscription.newBuilder().setPath("/prices"))
            .build();

    AtomicInteger stalledCount = new AtomicInteger();
    CountDownLatch release = new CountDownLatch(1);
    closeAfterTest(release::countDown);
    reader.setFrameListener(
        frame -> {
          if (frame.hasChunk()) {
            stalledCount.incrementAndGet();
            release.await();
            throw new IOException("the reader gave up");
          }
        });
    for (int i = 1; i <= STALLED_READER_COUNT; i++) {
      var _ = startTask(() -> reader.sendRequest(cluster.getUrl(1), firstSync));
      int startedCount = i;
      // One store may queue only 16 uploads.
      waitUntil("the readers have stalled", () -> stalledCount.get() >= startedCount - 8);
    }
    waitUntil("all readers have stalled", () -> stalledCount.get() == STALLED_READER_COUNT);

    for (int i = 0; i < 20; i++) {
      rep.transact(SalesTree.createEdit("/territory-1/account-0", "credit", i));
      assertAllCommitted(rep.upload(), 1);
    }
    assertThat(rep.getThrottledRequestCount()).isZero();
    reader.setFrameListener(_ -> {});
  }

  private int measureFirstDownload(String name) {
    RecordedDevice rep = openDevice(name, SalesTree.createRep(name, 1), new MemoryStore());
    rep.getSdk().subscribe("/prices");
    return rep.collectDownload().stream().mapToInt(Changes::getSerializedSize).sum();
  }
}
