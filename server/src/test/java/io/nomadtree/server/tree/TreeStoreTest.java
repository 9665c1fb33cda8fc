package io.nomadtree.server.tree;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.simulation.MemoryStore;
import io.nomadtree.server.storage.WriteBatch;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class TreeStoreTest {
  private static final Cell BALANCE = new Cell(NodeId.ROOT, "balance");

  private final MemoryStore store = new MemoryStore();
  private final TreeFixture tree = new TreeFixture(store, 64 << 20);

  private static PartitionWrite.Builder createAddition(long timestamp, int delta) {
    PartitionWrite.Builder record = TreeFixture.createRecord(0, timestamp);
    TreeFixture.addField(record, BALANCE, OperationKind.ADD, delta);
    return record;
  }

  private List<String> readBalances(long... timestamps) {
    try (TreeReader reader = tree.openReader()) {
      return LongStream.of(timestamps)
          .mapToObj(timestamp -> reader.readValue(BALANCE, timestamp).getDecimal())
          .toList();
    }
  }

  /** Validates and applies an order, as a leader does. */
  private void applyOrder(long timestamp) {
    PartitionWrite.Builder record = createAddition(timestamp, 1);
    NodeId order = TreeFixture.addInsert(record, NodeId.ROOT, "order-" + timestamp);
    try (TreeReader reader = tree.openReader()) {
      assertThat(reader.hasBlock(order)).isFalse();
      assertThat(reader.getEdges().findLastHolder(NodeId.ROOT, "order-" + timestamp)).isNull();
      record
          .getFieldsBuilder(0)
          .setPreviousValue(reader.readValue(BALANCE, NodeHistory.LATEST))
          .setBatchNumber(reader.getBatchNumber());
    }
    tree.apply(record);
    tree.applyDueUpdates(timestamp, 0);
  }

  /** Each recomputed version is allocated, so the allocation counts that work. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recomputesLaterVersionsOnceForManyEarlierAdditions(boolean isIndexed) {
    if (isIndexed) {
      tree.storeIndex(0);
    }
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long initialBytes = threads.getCurrentThreadAllocatedBytes();

    for (long timestamp : new long[] {20, 10}) {
      PartitionWrite.Builder record = TreeFixture.createRecord(0, timestamp);
      for (int i = 0; i < 2000; i++) {
        TreeFixture.addField(record, BALANCE, OperationKind.ADD, 1)
            .setPreviousValue(TreeFixture.createNumber(i));
      }
      tree.apply(record);
      assertThat(readBalances(timestamp)).containsExactly("2000");
    }

    assertThat(readBalances(20)).containsExactly("4000");
    assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes).isLessThan(256L << 20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recomputesLaterVersionsWhenAnAdditionArrivesOutOfOrder(boolean isIndexed) {
    if (isIndexed) {
      tree.storeIndex(0);
    }
    tree.apply(createAddition(30, 100));
    tree.apply(createAddition(10, 1));
    tree.apply(createAddition(20, 10));
    assertThat(readBalances(9, 10, 20, 30)).containsExactly("", "1", "11", "111");
  }

  @Test
  void additionThatWasReadFromALogBuildsOnTheWritesBeforeItsIndexWasStored() {
    tree.apply(createAddition(10, 1));
    tree.storeIndex(0);
    tree.apply(createAddition(20, 10));
    tree.restart();
    assertThat(readBalances(10, 20)).containsExactly("1", "11");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void prunesReplacedVersionsAndKeepsTheOneAtTheHorizon(boolean isIndexed) {
    if (isIndexed) {
      tree.storeIndex(0);
    }
    LongStream.of(10, 20, 30, 40).forEach(timestamp -> tree.apply(createAddition(timestamp, 1)));
    tree.prune(35);
    tree.restart();

    assertThat(readBalances(35, 40)).containsExactly("3", "4");
    try (TreeReader reader = tree.openReader()) {
      assertThat(reader.readFieldVersions(BALANCE, NodeHistory.LATEST, 10)).hasSize(2);
      assertThat(reader.getChangeLog().findFirstChange(0, 0)).isEqualTo(40);
    }
  }

  @Test
  void summaryCountsResultsOfRelativeWrites() {
    tree.storeIndex(0);
    for (long timestamp = 1; timestamp <= 40; timestamp++) {
      PartitionWrite.Builder record = TreeFixture.createRecord(0, timestamp);
      TreeFixture.addField(record, new Cell(NodeId.ROOT, "text" + timestamp), OperationKind.MAX, 0)
          .setOperand(Values.ofText("a"))
          .setPreviousValue(Values.ofText("x".repeat(1 << 20)));
      tree.apply(record);
    }

    try (TreeReader reader = tree.openReader()) {
      assertThat(reader.loadNetChanges(0, 0, 40, false)).isNull();
    }
  }

  @Test
  void secondDownloadRereadsNoChangesOfACachedSummary() {
    assertThat(countStepsOfSecondSummaryLoad(64 << 20)).isLessThan(100);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void secondDownloadRereadsNoChangesOfASummaryAboveATenthOfTheCache() {
    assertThat(countStepsOfSecondSummaryLoad(2 << 20)).isLessThan(100);
  }

  private long countStepsOfSecondSummaryLoad(int cacheBytes) {
    int changeCount = 5000;
    TreeFixture busyTree = new TreeFixture(store, cacheBytes);
    busyTree.storeIndex(0);
    for (long timestamp = 1; timestamp <= changeCount; timestamp++) {
      PartitionWrite.Builder record = TreeFixture.createRecord(0, timestamp);
      TreeFixture.addField(
          record, new Cell(NodeId.ROOT, "price" + timestamp), OperationKind.SET, 1);
      busyTree.apply(record);
    }
    try (TreeReader reader = busyTree.openReader()) {
      reader.loadNetChanges(0, 0, changeCount, false);
      long stepCount = store.getCursorStepCount();
      reader.loadNetChanges(0, 0, changeCount, false);
      return store.getCursorStepCount() - stepCount;
    }
  }

  @Test
  void pruningStepEndsAfterLargeRecord() {
    tree.storeIndex(0);
    for (long timestamp = 1; timestamp <= 8; timestamp++) {
      PartitionWrite.Builder record = TreeFixture.createRecord(0, timestamp);
      TreeFixture.addField(record, BALANCE, OperationKind.SET, 0)
          .setOperand(Values.ofText("x".repeat(1 << 20)));
      tree.apply(record);
    }

    assertThat(tree.prune(8)).isEqualTo(8);
  }

  @Test
  void orderInASmallPartitionWritesOneKeyAndIsValidatedWithoutASeek() {
    applyOrder(1);
    long stepCount = store.getCursorStepCount();
    LongStream.rangeClosed(2, 300).forEach(this::applyOrder);

    assertThat(store.getCursorStepCount()).isEqualTo(stepCount);
    assertThat(tree.listKeys(TreeKeys.createChangePrefix())).hasSize(300);
    assertThat(tree.listKeys(TreeKeys.createIndexPrefix())).isEmpty();
  }

  @Test
  void validationAfterARestartReadsOnlyTheRecordsBehindTheCheckpoint() {
    LongStream.rangeClosed(1, 300).forEach(this::applyOrder);
    tree.restart();
    long stepCount = store.getCursorStepCount();
    applyOrder(301);

    assertThat(store.getCursorStepCount() - stepCount).isLessThanOrEqualTo(33);
    assertThat(readBalances(301)).containsExactly("301");
  }

  @Test
  void validationAfterAPreloadNeedsNoSeek() {
    LongStream.rangeClosed(1, 100).forEach(this::applyOrder);
    tree.restart();
    tree.preloadLogs();
    long stepCount = store.getCursorStepCount();
    applyOrder(101);

    assertThat(store.getCursorStepCount()).isEqualTo(stepCount);
  }

  @Test
  void recentNodeThatItsOwnCommitModifiedIsReadWithoutASeek() {
    LongStream.rangeClosed(1, 100).forEach(this::applyOrder);
    PartitionWrite.Builder record = TreeFixture.createRecord(0, 101);
    Cell total = new Cell(TreeFixture.addInsert(record, NodeId.ROOT, ""), "total");
    TreeFixture.addField(record, total, OperationKind.ADD, 7);
    tree.apply(record);
    applyOrder(102);
    long stepCount = store.getCursorStepCount();

    try (TreeReader reader = tree.openReader()) {
      assertThat(reader.readValue(total, 101).getDecimal()).isEqualTo("7");
    }
    assertThat(store.getCursorStepCount()).isEqualTo(stepCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void entryThatOverfillsALogIndexesItAtOnceUnlessItHasARelativeWrite(boolean hasAddition) {
    applyOrder(1);
    PartitionWrite.Builder record =
        hasAddition ? createAddition(2, 10) : TreeFixture.createRecord(0, 2);
    Cell text = new Cell(NodeId.ROOT, "text");
    TreeFixture.addField(record, text, OperationKind.SET, 0)
        .setOperand(Values.ofText("x".repeat(600_000)));
    tree.apply(record);
    tree.apply(createAddition(3, 100));

    assertThat(tree.listKeys(TreeKeys.createMarkerPrefix())).hasSize(hasAddition ? 0 : 1);
    assertThat(readBalances(1, 3)).containsExactly("1", hasAddition ? "111" : "101");
    try (TreeReader reader = tree.openReader()) {
      assertThat(reader.readValue(text, 2).getText()).hasSize(600_000);
    }
  }

  @Test
  void largePartitionGetsAStoredIndex() {
    LongStream.rangeClosed(1, 4000).forEach(this::applyOrder);

    assertThat(tree.listKeys(TreeKeys.createMarkerPrefix())).hasSize(1);
    assertThat(tree.listKeys(TreeKeys.createIndexPrefix())).hasSize(3 * 4000);
    assertThat(store.get(TreeKeys.createCheckpointKey(0))).isNull();
    assertThat(readBalances(7, 4000)).containsExactly("7", "4000");
  }

  @Test
  void partitionOfAnEarlierFormatIsFoundByItsIndexKeys() {
    tree.apply(
        ShardWrites.newBuilder()
            .addIndexedPartitionWrites(createAddition(10, 1).build().toByteString()));
    tree.prune(10);
    WriteBatch batch = new WriteBatch();
    tree.listKeys(TreeKeys.createMarkerPrefix()).forEach(batch::delete);
    store.write(batch);

    for (int count = 2; count <= 3; count++) {
      tree.restart();
      tree.apply(createAddition(10L * count, 1));
      assertThat(readBalances(10L * count)).containsExactly(String.valueOf(count));
    }
  }
}
