package io.nomadtree.server.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.simulation.MemoryStore;
import io.nomadtree.server.storage.KeySpace;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The heap has rows for about 30 of the dirty partitions here. */
class DirtyPartitionsTest {
  private static final int CACHE_BYTES = 64 << 10;
  private static final int PARTITION_COUNT = 400;

  private final MemoryStore store = new MemoryStore();
  private final TreeFixture tree = new TreeFixture(store, CACHE_BYTES);
  private final int[] expectedBalances = new int[PARTITION_COUNT];
  private final Cell[] cells = new Cell[PARTITION_COUNT];
  private long timestamp;

  @Test
  void boundsItsRowsAlsoAfterARestart() {
    IntStream.range(0, PARTITION_COUNT).forEach(index -> tree.apply(createWrite(index)));

    assertThat(estimateHeapBytes()).isBetween(1L, CACHE_BYTES / 16L);
    tree.restart();
    assertThat(estimateHeapBytes()).isBetween(1L, CACHE_BYTES / 16L);
    assertThat(tree.listKeys(KeySpace.DIRTY_MARKERS)).hasSize(PARTITION_COUNT);
    assertBalances();
  }

  @Test
  void boundsTheEvictedPartitionsThatWaitForAHead() {
    IntStream.range(0, PARTITION_COUNT).forEach(index -> tree.apply(createWrite(index)));
    tree.restart();
    long rowBytes = estimateHeapBytes();

    assertBalances();

    // The last partition can exceed the limit.
    assertThat(estimateHeapBytes() - rowBytes).isBetween(1L, CACHE_BYTES / 8L);
  }

  /** A follower or an earlier leader applies heads of partitions for which it has no row. */
  @Test
  void headClearsAnUncachedMarkerOnlyIfItHasTheLastRecord() {
    TreeFixture leader = new TreeFixture(new MemoryStore(), 64 << 20);
    for (int index = 0; index < PARTITION_COUNT; index++) {
      PartitionWrite.Builder record = createWrite(index);
      leader.apply(record);
      tree.apply(record);
    }
    // The first entry has the partitions that have rows in both trees, so it is applied last.
    ShardWrites.Builder firstHeads = leader.computeCompaction(timestamp, timestamp, 0);
    ShardWrites.Builder lastHeads = leader.computeCompaction(timestamp, timestamp, 0);

    tree.apply(createWrite(PARTITION_COUNT - 1));
    tree.apply(lastHeads);
    tree.apply(firstHeads);

    assertThat(tree.listKeys(KeySpace.DIRTY_MARKERS)).hasSize(1);
    assertBalances();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void readsEveryRecordAndStoresEveryHead(long seed) {
    Random random = new Random(seed);
    for (int step = 0; step < 300; step++) {
      ShardWrites.Builder heads = tree.computeCompaction(timestamp - 20, timestamp, 0);
      random
          .ints(random.nextInt(random.nextBoolean() ? 5 : 100), 0, PARTITION_COUNT)
          .forEach(index -> tree.apply(createWrite(index)));
      if (random.nextInt(20) == 0) {
        tree.restart();
      }
      tree.apply(heads);
      random.ints(20, 0, PARTITION_COUNT).forEach(this::assertBalance);
    }

    tree.compactAll(0);

    assertThat(tree.listKeys(KeySpace.DIRTY_MARKERS)).isEmpty();
    assertThat(tree.getTree().getDirtyPartitions().isEmpty()).isTrue();
    long lookupCount = store.getLookupCount();
    assertThat(tree.getTree().getDirtyPartitions().contains(0)).isFalse();
    assertThat(store.getLookupCount()).isEqualTo(lookupCount);
    tree.restart();
    assertBalances();
  }

  private long estimateHeapBytes() {
    return tree.getTree().getDirtyPartitions().estimateHeapBytes();
  }

  private PartitionWrite.Builder createWrite(int index) {
    // The placement keys have both signs, and another order than their indexes.
    PartitionWrite.Builder record =
        TreeFixture.createRecord(index * 0x9E3779B97F4A7C15L, ++timestamp);
    if (expectedBalances[index] == 0) {
      cells[index] = new Cell(TreeFixture.addInsert(record, NodeId.ROOT, ""), "balance");
    }
    TreeFixture.addField(record, cells[index], OperationKind.SET, ++expectedBalances[index]);
    return record;
  }

  private void assertBalances() {
    IntStream.range(0, PARTITION_COUNT).forEach(this::assertBalance);
  }

  private void assertBalance(int index) {
    if (expectedBalances[index] > 0) {
      try (TreeReader reader = tree.openReader()) {
        assertThat(reader.readValue(cells[index], timestamp).getDecimal())
            .as("partition %d", index)
            .isEqualTo(Integer.toString(expectedBalances[index]));
      }
    }
  }
}
