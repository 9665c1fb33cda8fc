package io.nomadtree.server.tree;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.proto.FieldWrite;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.simulation.MemoryStore;
import io.nomadtree.server.storage.KeySpace;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.WriteBatch;
import java.lang.management.ManagementFactory;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
      record.getFieldsBuilder(0).setPreviousValue(reader.readValue(BALANCE, NodeHistory.LATEST));
    }
    tree.apply(record);
    tree.compactDuePartitions(timestamp, 0);
  }

  /** Each recomputed version is allocated, so the allocation counts that work. */
  @Test
  void recomputesLaterVersionsOnceForManyEarlierAdditions() {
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

  @Test
  void recomputesLaterVersionsWhenAnAdditionArrivesOutOfOrder() {
    tree.apply(createAddition(30, 100));
    tree.apply(createAddition(10, 1));
    tree.apply(createAddition(20, 10));
    assertThat(readBalances(9, 10, 20, 30)).containsExactly("", "1", "11", "111");
  }

  @Test
  void prunesReplacedVersionsAndKeepsTheOneAtTheHorizon() {
    LongStream.of(10, 20, 30, 40).forEach(timestamp -> tree.apply(createAddition(timestamp, 1)));
    tree.prune(35);
    tree.restart();

    assertThat(readBalances(35, 40)).containsExactly("3", "4");
    try (TreeReader reader = tree.openReader()) {
      assertThat(reader.readFieldVersions(BALANCE, NodeHistory.LATEST, 10)).hasSize(2);
      assertThat(tree.listKeys(KeySpace.RECORDS)).hasSize(2);
    }
  }

  @Test
  void summaryCountsResultsOfRelativeWrites() {
    for (long timestamp = 1; timestamp <= 40; timestamp++) {
      PartitionWrite.Builder record = TreeFixture.createRecord(0, timestamp);
      TreeFixture.addField(record, new Cell(NodeId.ROOT, "text" + timestamp), OperationKind.MAX, 0)
          .setOperand(Values.ofText("a"))
          .setPreviousValue(Values.ofText("x".repeat(1 << 20)));
      tree.apply(record);
    }
    tree.compactAll(0);
    try (TreeReader reader = tree.openReader()) {
      assertThat(reader.loadNetChanges(0, 0, 40, false)).isNull();
    }
  }

  @Test
  void extendsNoSummaryWithAnAdditionThatIsSwept() {
    PartitionWrite.Builder insert = TreeFixture.createRecord(0, 10);
    NodeId node = TreeFixture.addInsert(insert, NodeId.ROOT, "draft");
    tree.apply(insert);
    try (TreeReader reader = tree.openReader()) {
      reader.loadNetChanges(0, 0, 10, false);
    }
    PartitionWrite.Builder addition = TreeFixture.createRecord(0, 20);
    TreeFixture.addField(addition, new Cell(node, "total"), OperationKind.ADD, 1);
    tree.apply(addition);
    PartitionWrite.Builder delete = TreeFixture.createRecord(0, 30);
    TreeFixture.addDelete(delete, node, NodeId.ROOT, "draft");
    tree.apply(delete);
    tree.prune(30);
    tree.apply(createAddition(40, 1));

    try (TreeReader reader = tree.openReader()) {
      assertThat(reader.loadNetChanges(0, 30, 40, false).listFields(_ -> true, null, null, 1 << 20))
          .map(NetChanges.FieldChange::cell)
          .containsExactly(BALANCE);
    }
  }

  /** The segment points to the record of the long text, which pruning deletes during the read. */
  @Test
  void appliesAMaximumToALongTextThatIsPrunedDuringTheRead() {
    Deque<Runnable> interleavedSteps = new ArrayDeque<>();
    byte[] recordKey = ChangeLog.createKey(0, 10, 0);
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (!interleavedSteps.isEmpty()
              && method.getName().equals("get")
              && Arrays.equals((byte[]) arguments[0], recordKey)) {
            interleavedSteps.remove().run();
          }
          return method.invoke(store, arguments);
        };
    TreeFixture racing =
        new TreeFixture(
            (KeyValueStore)
                Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {KeyValueStore.class}, handler),
            1 << 20);
    Value text = Values.ofText("x".repeat(20_000));
    PartitionWrite.Builder edit = TreeFixture.createRecord(0, 10);
    TreeFixture.addField(edit, BALANCE, OperationKind.SET, 0).setOperand(text);
    racing.apply(edit);
    racing.prune(10);
    PartitionWrite.Builder maximum = TreeFixture.createRecord(0, 20);
    TreeFixture.addField(maximum, BALANCE, OperationKind.MAX, 0)
        .setOperand(Values.ofText("a"))
        .setPreviousValue(text);
    racing.apply(maximum);
    ShardWrites.Builder pruning = racing.computeCompaction(Long.MAX_VALUE / 2, 20, 20);
    racing.restart();
    interleavedSteps.add(() -> racing.apply(pruning));

    try (TreeReader reader = racing.openReader()) {
      assertThat(reader.readValue(BALANCE, 20).equals(text)).isTrue();
    }
    assertThat(store.get(recordKey)).isNull();
  }

  @Test
  void secondDownloadRereadsNoChangesOfACachedSummary() {
    assertThat(countStepsOfSecondSummaryLoad(64 << 20)).isLessThan(100);
  }

  @Test
  void secondDownloadRereadsNoChangesOfASummaryAboveATenthOfTheCache() {
    assertThat(countStepsOfSecondSummaryLoad(2 << 20)).isLessThan(100);
  }

  private long countStepsOfSecondSummaryLoad(int cacheBytes) {
    int changeCount = 5000;
    TreeFixture busyTree = new TreeFixture(store, cacheBytes);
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
  void pruningStepEndsAfterItsLimitOfBytes() {
    for (long timestamp = 1; timestamp <= 16; timestamp++) {
      PartitionWrite.Builder record = TreeFixture.createRecord(0, timestamp);
      TreeFixture.addField(record, BALANCE, OperationKind.SET, 0)
          .setOperand(Values.ofText("x".repeat(1 << 20)));
      tree.apply(record);
    }
    tree.compactAll(0);

    assertThat(tree.prune(16)).isGreaterThanOrEqualTo(4);
    assertThat(tree.listKeys(KeySpace.RECORDS)).hasSize(1);
  }

  @Test
  void orderWritesOneKeyAndIsValidatedWithoutASeek() {
    applyOrder(1);
    long stepCount = store.getCursorStepCount();
    LongStream.rangeClosed(2, 300).forEach(this::applyOrder);

    assertThat(store.getCursorStepCount()).isEqualTo(stepCount);
    assertThat(tree.listKeys(KeySpace.RECORDS)).hasSize(300);
    assertThat(tree.listKeys(KeySpace.DIRTY_MARKERS)).hasSize(1);
    assertThat(tree.listKeys(KeySpace.SEGMENTS)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 1000})
  void validationAfterARestartNeedsOneGetAndNoSeek(int orderCount) {
    LongStream.rangeClosed(1, orderCount).forEach(this::applyOrder);
    tree.compactAll(0);
    tree.restart();
    long stepCount = store.getCursorStepCount();
    long lookupCount = store.getLookupCount();

    applyOrder(orderCount + 1);

    assertThat(store.getCursorStepCount()).isEqualTo(stepCount);
    assertThat(store.getLookupCount() - lookupCount).isEqualTo(1);
    assertThat(readBalances(orderCount + 1)).containsExactly(String.valueOf(orderCount + 1));
  }

  @Test
  void newLeaderLoadsADirtyPartitionWithoutASeek() {
    LongStream.rangeClosed(1, 20).forEach(this::applyOrder);
    tree.compactAll(0);
    tree.restart();
    LongStream.of(21, 23, 22).forEach(timestamp -> tree.apply(createAddition(timestamp, 1)));
    long stepCount = store.getCursorStepCount();

    assertThat(readBalances(23)).containsExactly("23");
    assertThat(store.getCursorStepCount()).isEqualTo(stepCount);
  }

  @Test
  void foldOfABusyCounterReadsOnlyItsNewestSegment() {
    TreeFixture smallTree = new TreeFixture(store, 32 << 10);
    long[] lookupCounts = new long[4];
    for (long timestamp = 1; timestamp <= 4000; timestamp++) {
      smallTree.apply(createAddition(timestamp, 1));
      if (timestamp % 20 == 0) {
        long initialCount = store.getLookupCount();
        smallTree.compactAll(0);
        lookupCounts[(int) (timestamp - 1) / 1000] += store.getLookupCount() - initialCount;
      }
    }

    assertThat(lookupCounts[3]).isLessThan(lookupCounts[1] * 5 / 4);
  }

  @Test
  void storingAHeadFoldsATailOfManyKibibytes() {
    LongStream.rangeClosed(1, 200).forEach(this::applyOrder);
    assertThat(tree.listKeys(KeySpace.SEGMENTS)).isEmpty();

    tree.compactAll(0);

    assertThat(tree.listKeys(KeySpace.SEGMENTS)).isNotEmpty();
  }

  @Test
  void validationOfADirtyPartitionReadsOnlyTheRecordsBehindItsHead() {
    LongStream.rangeClosed(1, 300).forEach(this::applyOrder);
    tree.compactAll(0);
    LongStream.rangeClosed(301, 310).forEach(this::applyOrder);
    tree.restart();
    long stepCount = store.getCursorStepCount();

    applyOrder(311);

    assertThat(store.getCursorStepCount() - stepCount).isEqualTo(11);
    assertThat(readBalances(311)).containsExactly("311");
  }

  @Test
  void validationAfterAPreloadReadsNothing() {
    LongStream.rangeClosed(1, 100).forEach(this::applyOrder);
    tree.compactAll(0);
    tree.restart();
    tree.preloadHeads();
    long readCount = store.getCursorStepCount() + store.getLookupCount();

    applyOrder(101);

    assertThat(store.getCursorStepCount() + store.getLookupCount()).isEqualTo(readCount);
  }

  @Test
  void recordBetweenTheComputationOfAHeadAndItsEntryKeepsThePartitionDirty() {
    applyOrder(1);
    ShardWrites.Builder head = tree.computeCompaction(1, 1, 0);
    tree.apply(createAddition(2, 10));
    tree.apply(head);
    tree.restart();

    assertThat(head.getPartitionUpdatesCount()).isEqualTo(1);
    assertThat(readBalances(2)).containsExactly("11");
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

  @Test
  void largePartitionHasFewSegmentsAndNoSecondKeyForAnOrder() {
    LongStream.rangeClosed(1, 20_000).forEach(this::applyOrder);

    assertThat(tree.listKeys(KeySpace.RECORDS)).hasSize(20_000);
    assertThat(tree.listKeys(KeySpace.SEGMENTS)).hasSizeBetween(1, 400);
    assertThat(PartitionLoader.readHead(store, 0).getSegmentsCount()).isBetween(1, 9);
    assertThat(readBalances(7, 20_000)).containsExactly("7", "20000");
  }

  @Test
  void restoredPartitionIsIndexedInSteps() {
    TreeFixture restored = new TreeFixture(store, 64 << 10);
    for (long timestamp = 1; timestamp <= 3000; timestamp++) {
      restored.apply(createAddition(timestamp, 1));
    }

    assertThat(restored.compactAll(0)).isGreaterThan(5);

    assertThat(restored.listKeys(KeySpace.DIRTY_MARKERS)).isEmpty();
    tree.restart();
    assertThat(readBalances(7, 3000)).containsExactly("7", "3000");
  }

  @Test
  void partitionThatWasReadDuringARestoreDoesNotBecomeItsHead() {
    TreeFixture restored = new TreeFixture(store, 4 << 10);
    restored.openReader().getHistory(NodeId.ROOT);
    ByteString record = createAddition(10, 1).build().toByteString();
    restored.apply(
        ShardWrites.newBuilder()
            .addPutKeys(ByteString.copyFrom(new EncodedWrite(record).createKey()))
            .addPutValues(record));
    restored.apply(LegacyConverter.encodeState(true));
    // These evict the partition of the previous tree.
    for (long key = 1; key <= 20; key++) {
      restored.getTree().openReader().getHistory(new NodeId(key, 1, 0));
    }

    restored.compactAll(0);

    tree.restart();
    assertThat(readBalances(10)).containsExactly("1");
  }

  @Test
  void pruningReclaimsTheFieldsOfADeletedSubtree() {
    Field note =
        Field.newBuilder().setName("note").setValue(Values.ofText("x".repeat(1000))).build();
    PartitionWrite.Builder record = TreeFixture.createRecord(0, 1);
    NodeId account = TreeFixture.addInsert(record, NodeId.ROOT, "account");
    tree.apply(record);
    for (long timestamp = 2; timestamp <= 1001; timestamp++) {
      record = TreeFixture.createRecord(0, timestamp);
      NodeId visit =
          TreeFixture.addInsert(record, timestamp == 2 ? NodeId.ROOT : account, "", note);
      TreeFixture.addField(record, new Cell(visit, "text"), OperationKind.SET, 0)
          .setOperand(note.getValue());
      tree.apply(record);
    }
    record = TreeFixture.createRecord(0, 2000);
    TreeFixture.addDelete(record, account, NodeId.ROOT, "account");
    tree.apply(record);
    Cell deleted = new Cell(new NodeId(0, 3, 0), "note");

    tree.prune(1999);
    assertThat(tree.openReader().readValue(deleted, 1999)).isEqualTo(note.getValue());
    tree.prune(2000);

    assertThat(store.estimateBytes(KeySpace.RECORDS.getPrefix(), KeySpace.LAYOUT.getPrefix()))
        .isLessThan(300_000);
    try (TreeReader reader = tree.openReader()) {
      assertThat(reader.findEnd(deleted.node(), 2000).getEndedRoot()).isEqualTo(account);
      assertThat(reader.readValue(new Cell(new NodeId(0, 2, 0), "note"), 2000))
          .isEqualTo(note.getValue());
    }
  }

  @Test
  void listingReadsNoEdgeOfAChildThatWasDeletedBelowTheHorizon() {
    int childCount = 20_000;
    for (long timestamp = 1; timestamp <= 2L * childCount - 1; timestamp++) {
      PartitionWrite.Builder record = TreeFixture.createRecord(0, timestamp);
      if (timestamp <= childCount) {
        TreeFixture.addInsert(record, NodeId.ROOT, "");
      } else {
        TreeFixture.addDelete(record, new NodeId(0, timestamp - childCount, 0), NodeId.ROOT, "");
      }
      tree.apply(record);
    }
    tree.prune(2L * childCount);
    tree.restart();
    long lookupCount = store.getLookupCount();

    try (TreeReader reader = tree.openReader()) {
      EdgeReader edges = reader.getEdges();
      assertThat(edges.iterate(NodeId.ROOT, 2L * childCount, 2L * childCount, EdgeReader.START))
          .toIterable()
          .extracting(Edge::child)
          .containsExactly(new NodeId(0, childCount, 0));
      assertThat(store.getLookupCount() - lookupCount).isLessThan(10);
      assertThat(edges.iterateWithFormer(NodeId.ROOT, 0)).toIterable().hasSize(childCount);
    }
  }

  @Test
  void recentVersionOfABusyCounterIsReadFromTheRows() {
    applyOrder(1);
    assertThat(readBalances(1)).containsExactly("1");
    for (long timestamp = 2; timestamp <= 400; timestamp++) {
      tree.apply(createAddition(timestamp, 1));
      long readCount = store.getCursorStepCount() + store.getLookupCount();
      long watermark = Math.max(1, timestamp - 50);
      assertThat(readBalances(watermark)).containsExactly(String.valueOf(watermark));
      assertThat(store.getCursorStepCount() + store.getLookupCount()).isEqualTo(readCount);
    }
  }

  @Test
  void headKnowsWhetherASecondNodeHasHadAParentInAnotherPartition() {
    PartitionWrite.Builder record = TreeFixture.createRecord(7, 1);
    NodeId account = TreeFixture.addInsert(record, NodeId.ROOT, "account");
    tree.apply(record.clearEdges());
    record = TreeFixture.createRecord(7, 2);
    NodeId order = TreeFixture.addInsert(record, account, "order");
    tree.apply(record);
    tree.compactAll(0);
    tree.restart();
    assertThat(Stream.of(account, order, NodeId.ROOT).map(tree.openReader()::isOnlyTop))
        .containsExactly(true, false, true);

    record = TreeFixture.createRecord(7, 3);
    TreeFixture.addHeader(record, order, OperationKind.MOVE, NodeId.ROOT, "order");
    tree.apply(record.clearEdges());

    assertThat(Stream.of(account, order).map(tree.openReader()::isOnlyTop))
        .containsExactly(false, false);
  }

  @Test
  void largeValueIsStoredOnceAndItsRemovalIsPrunedInSteps() {
    Random random = new Random(1);
    List<Value> photos = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      PartitionWrite.Builder record = TreeFixture.createRecord(0, index + 1);
      FieldWrite.Builder write =
          TreeFixture.addField(
              record, new Cell(NodeId.ROOT, "photo" + index % 20), OperationKind.SET, 0);
      if (index < 20) {
        byte[] content = new byte[500_000];
        random.nextBytes(content);
        photos.add(Values.ofText(HexFormat.of().formatHex(content)));
        write.setOperand(photos.getLast());
      }
      tree.apply(record);
    }
    tree.prune(20);
    assertThat(store.estimateBytes(KeySpace.SEGMENTS.getPrefix(), KeySpace.LAYOUT.getPrefix()))
        .isLessThan(10_000);
    assertThat(tree.openReader().readValue(new Cell(NodeId.ROOT, "photo7"), 20))
        .isEqualTo(photos.get(7));

    assertThat(tree.prune(40)).isGreaterThanOrEqualTo(4);

    assertThat(tree.listKeys(KeySpace.RECORDS)).hasSize(20);
  }

  @Test
  void rewriteReplacesAValueInSegmentsRowsAndAPendingHead() {
    LongStream.rangeClosed(1, 600).forEach(this::applyOrder);
    ShardWrites.Builder pending = tree.computeCompaction(601, 600, 0);

    tree.rewriteRecords(
        0,
        record -> {
          PartitionWrite.Builder doubled = record.toBuilder();
          doubled.getFieldsBuilder(0).setOperand(TreeFixture.createNumber(2));
          return doubled.build();
        });
    tree.apply(pending);

    assertThat(pending.getPartitionUpdatesCount()).isEqualTo(1);
    assertThat(tree.listKeys(KeySpace.SEGMENTS)).isEmpty();
    assertThat(tree.listKeys(KeySpace.HEADS)).isEmpty();
    assertThat(readBalances(7, 600)).containsExactly("14", "1200");
  }

  @Test
  void partitionOfDataFormat3IsFoundByItsIndexKeys() {
    MemoryStore legacyStore = new MemoryStore();
    TreeFixture legacy = new TreeFixture(legacyStore, 64 << 20, true);
    legacy.apply(
        ShardWrites.newBuilder()
            .addIndexedPartitionWrites(createAddition(10, 1).build().toByteString()));
    legacy.apply(LegacyPruning.prunePartition(legacyStore, 0, 10));
    WriteBatch batch = new WriteBatch();
    legacy.listKeys(KeySpace.INDEX_MARKERS).forEach(batch::delete);
    legacyStore.write(batch);
    legacy.restart();
    legacy.apply(createAddition(20, 1));
    legacy.apply(LegacyPruning.prunePartition(legacyStore, 0, 20));

    legacy.migrate(20, () -> false);

    legacy.apply(createAddition(30, 1));
    assertThat(LegacyConverter.wasRootIndexed(legacyStore)).isTrue();
    try (TreeReader reader = legacy.openReader()) {
      assertThat(reader.readValue(BALANCE, 30).getDecimal()).isEqualTo("3");
    }
  }
}
