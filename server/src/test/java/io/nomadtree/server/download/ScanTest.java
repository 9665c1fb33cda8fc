package io.nomadtree.server.download;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Scope;
import io.nomadtree.core.Values;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.proto.ChangePosition;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.proto.ScanRequest;
import io.nomadtree.server.proto.ScanResponse;
import io.nomadtree.server.proto.ShardCounters;
import io.nomadtree.server.runtime.NodeMemory;
import io.nomadtree.server.shard.LeaderFixture;
import io.nomadtree.server.simulation.MemoryStore;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.TreeFixture;
import io.nomadtree.server.tree.TreeReader;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Pages of a download of one partition, whose only node has the price 1 at timestamp 1. */
class ScanTest {
  private static final long PLACEMENT_KEY = 1;
  private static final NodeId PRODUCT = new NodeId(PLACEMENT_KEY, 1, 0);
  private static final ScanTask FULL_WALK = ScanTask.createFullWalk(PRODUCT, Scope.ALL);
  private static final ScanTask DELTA = ScanTask.createDelta(PRODUCT, Scope.ALL, Scope.ALL);
  private static final int LARGE_VALUE_BYTES = 1_000_000;
  private static final Value LARGE_VALUE = Values.ofText("x".repeat(LARGE_VALUE_BYTES));

  private final MemoryStore store = new MemoryStore();
  private final TreeFixture tree = new TreeFixture(store, 1 << 20);
  private final StepCache cache =
      new StepCache(
          NodeMemory.createUnlimited(),
          1 << 20,
          new PageCache(NodeMemory.createUnlimited(), 1 << 20));
  private final PartitionLimiter limiter = new PartitionLimiter(2);
  private long clock = 1;

  @BeforeEach
  void insertProduct() {
    PartitionWrite.Builder record = TreeFixture.createRecord(PLACEMENT_KEY, clock);
    TreeFixture.addInsert(record, NodeId.ROOT, "product");
    TreeFixture.addField(record, new Cell(PRODUCT, "price"), OperationKind.SET, 1);
    tree.apply(record.clearEdges());
    tree.storeIndex(PLACEMENT_KEY);
  }

  @Test
  void revalidatesNoPageWhoseChangeIsPrunedDuringTheScan() {
    runScan(LeaderFixture.startLeader(store, clock), FULL_WALK, 100);
    writeField("price", OperationKind.SET, TreeFixture.createNumber(2));
    Queue<Runnable> readCallbacks = new ArrayDeque<>();
    LeaderFixture leader = LeaderFixture.startLeader(interceptStore(readCallbacks), clock);
    readCallbacks.add(
        () -> {
          LeaderFixture.raiseCounters(
              leader.leadership().getState(), ShardCounters.newBuilder().setHorizon(clock));
          tree.prune(clock);
        });

    Changes changes = decodeChanges(runScan(leader, FULL_WALK, 100));

    assertThat(readCallbacks).isEmpty();
    assertThat(changes.getNodes(0).getFields(0).getValue()).isEqualTo(TreeFixture.createNumber(2));
  }

  @Test
  void boundsAPageOfValuesThatCompressWell() {
    for (int i = 0; i < 20; i++) {
      writeField("photo-" + i, OperationKind.SET, LARGE_VALUE);
    }

    ScanResponse page = runScan(LeaderFixture.startLeader(store, clock), createLogTask(), 16 << 10);

    assertThat(decodeChanges(page).getSerializedSize())
        .isBetween(LARGE_VALUE_BYTES, 4 * LARGE_VALUE_BYTES);
    assertThat(page.getRemainingTasks()).isNotEmpty();
  }

  @Test
  void readsNoLaterValuesForAPageOfAdditions() {
    for (int i = 0; i < 20; i++) {
      writeField("field-" + i, OperationKind.ADD, TreeFixture.createNumber(1));
    }
    for (int i = 0; i < 20; i++) {
      writeField("field-" + i, OperationKind.SET, LARGE_VALUE);
    }
    // A read of this many records waits for the leader's compactor, which the fixture lacks.
    tree.compactAll(0);

    ScanResponse page = runScan(LeaderFixture.startLeader(store, clock), createLogTask(), 16 << 10);

    assertThat(Chunks.getContentBytes(page.getChunks(0))).isLessThan(2L * LARGE_VALUE_BYTES);
  }

  @Test
  void readsNoBlockOfARepricedProductAtANewLeader() {
    int productCount = 150;
    List<NodeId> products = new ArrayList<>();
    while (products.size() < productCount) {
      PartitionWrite.Builder record = TreeFixture.createRecord(PLACEMENT_KEY, ++clock);
      products.add(TreeFixture.addInsert(record, PRODUCT, "variant-" + clock));
      tree.apply(record);
    }
    long watermark = clock;
    for (NodeId product : products) {
      PartitionWrite.Builder record = TreeFixture.createRecord(PLACEMENT_KEY, ++clock);
      TreeFixture.addField(record, new Cell(product, "x".repeat(250)), OperationKind.SET, 2);
      tree.apply(record);
    }
    tree.compactAll(0);
    LeaderFixture leader = LeaderFixture.startLeader(store, clock);
    long initialStepCount = store.getCursorStepCount() + store.getLookupCount();
    Scan scan = createScan(leader, DELTA, watermark, 1 << 20);

    assertThat(runOnce(leader, scan)).isInstanceOf(Scan.Finished.class);
    assertThat(decodeChanges(scan.finish()).getUpdatesCount()).isEqualTo(productCount);
    // The summary reads each record, and the attempt to read them directly a part.
    assertThat(store.getCursorStepCount() + store.getLookupCount() - initialStepCount)
        .isLessThan(2L * productCount);
    assertThat(hasSummary(leader)).isTrue();
  }

  @Test
  void freesItsThreadAndPermitWhileAnotherScanReadsTheSummary() {
    for (int i = 0; i < 1000; i++) {
      writeField("field-" + i % 10, OperationKind.SET, TreeFixture.createNumber(i));
    }
    tree.compactAll(0);
    Queue<Runnable> readCallbacks = new ArrayDeque<>();
    LeaderFixture leader = LeaderFixture.startLeader(interceptStore(readCallbacks), clock);
    Scan second = createScan(leader, DELTA, 1, 1 << 20);
    List<Scan.Queued> outcomes = new ArrayList<>();
    readCallbacks.add(
        new Runnable() {
          @Override
          public void run() {
            if (!hasSummary(leader)) {
              readCallbacks.add(this);
              return;
            }
            outcomes.add((Scan.Queued) runOnce(leader, second));
            assertThat(outcomes.getFirst().ready()).isNotDone();
            assertThat(limiter.acquire(PLACEMENT_KEY)).isDone();
          }
        });

    assertThat(runOnce(leader, createScan(leader, DELTA, 1, 1 << 20)))
        .isInstanceOf(Scan.Finished.class);

    assertThat(outcomes.getFirst().ready()).isCompleted();
    assertThat(runOnce(leader, second)).isInstanceOf(Scan.Finished.class);
    assertThat(decodeChanges(second.finish()).getUpdatesCount()).isEqualTo(10);
  }

  private static boolean hasSummary(LeaderFixture leader) {
    try (TreeReader reader = leader.leadership().getState().getTree().openReader()) {
      return reader.hasNetChanges(PLACEMENT_KEY);
    }
  }

  private void writeField(String field, OperationKind kind, Value operand) {
    PartitionWrite.Builder record = TreeFixture.createRecord(PLACEMENT_KEY, ++clock);
    TreeFixture.addField(record, new Cell(PRODUCT, field), kind, 0).setOperand(operand);
    tree.apply(record);
  }

  /** Returns a view of the store that runs and removes one of {@code callbacks} before a call. */
  private KeyValueStore interceptStore(Queue<Runnable> callbacks) {
    return (KeyValueStore)
        Proxy.newProxyInstance(
            KeyValueStore.class.getClassLoader(),
            new Class<?>[] {KeyValueStore.class},
            (_, method, arguments) -> {
              if (!callbacks.isEmpty()) {
                callbacks.remove().run();
              }
              return method.invoke(store, arguments);
            });
  }

  /** Returns the task of a device whose watermark is 1. */
  private static ScanTask createLogTask() {
    return DELTA.continueAs(
        ScanTask.Kind.LOG,
        ChangePosition.newBuilder().setSince(1).setTimestamp(2).build().toByteString());
  }

  private ScanResponse runScan(LeaderFixture leader, ScanTask task, int pageBytes) {
    Scan scan = createScan(leader, task, task.previous() == null ? 0 : 1, pageBytes);
    assertThat(runOnce(leader, scan)).isInstanceOf(Scan.Finished.class);
    return scan.finish();
  }

  private Scan.Outcome runOnce(LeaderFixture leader, Scan scan) {
    return scan.run(leader.awaitResult(leader.gate().admit(clock, PLACEMENT_KEY)), true);
  }

  private Scan createScan(LeaderFixture leader, ScanTask task, long from, int pageBytes) {
    ScanRequest request =
        ScanRequest.newBuilder()
            .setFrom(from)
            .setTo(clock)
            .setTasks(ScanTask.encode(List.of(task)))
            .setPageBytes(pageBytes)
            .build();
    return new Scan(
        request,
        leader.leadership().getState(),
        cache,
        1,
        limiter,
        new ErasedNames(_ -> 0, _ -> 0),
        _ -> true);
  }

  private static Changes decodeChanges(ScanResponse response) {
    Changes.Builder changes = Changes.newBuilder();
    response.getChunksList().forEach(chunk -> changes.mergeFrom(Chunks.decode(chunk)));
    return changes.build();
  }
}
