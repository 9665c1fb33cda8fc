package io.nomadtree.server.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.proto.StoredFieldVersion;
import io.nomadtree.server.storage.FileStorageEngine;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads a real store from several threads while it is written, folded, merged and pruned. */
class ConcurrentTreeTest {
  private static final int COMMIT_COUNT = 12_000;
  private static final int COMMITS_PER_PARTITION = 400;

  private final AtomicLong appliedTimestamp = new AtomicLong();

  private static long getPlacementKey(long timestamp) {
    return 1 + (timestamp - 1) / COMMITS_PER_PARTITION;
  }

  private static NodeId getTop(long timestamp) {
    long first = timestamp - (timestamp - 1) % COMMITS_PER_PARTITION;
    return new NodeId(getPlacementKey(timestamp), first, 0);
  }

  private static NodeId getChild(long timestamp) {
    return NodeId.ofEnsured(getTop(timestamp), "child-" + timestamp);
  }

  @ParameterizedTest
  @ValueSource(longs = {64 << 10, 1 << 20, 64 << 20})
  void readersSeeEachAppliedCommitAndNoNodeWithoutItsFields(
      long cacheBytes, @TempDir Path directory) throws Exception {
    try (var engine = new FileStorageEngine(directory, 64 << 20, _ -> false);
        ExecutorService threads = Executors.newCachedThreadPool()) {
      TreeFixture tree = new TreeFixture(engine.openStore("tree"), cacheBytes);
      List<Future<?>> readers =
          IntStream.range(0, 3).<Future<?>>mapToObj(_ -> threads.submit(() -> read(tree))).toList();
      try {
        LongStream.rangeClosed(1, COMMIT_COUNT).forEach(timestamp -> write(tree, timestamp));
      } finally {
        appliedTimestamp.set(COMMIT_COUNT);
      }
      for (Future<?> reader : readers) {
        reader.get();
      }
    }
  }

  /** Each commit ensures a child with a field, and counts it in the top node of its partition. */
  private void write(TreeFixture tree, long timestamp) {
    NodeId top = getTop(timestamp);
    PartitionWrite.Builder record = TreeFixture.createRecord(top.placementKey(), timestamp);
    if (timestamp == top.group()) {
      TreeFixture.addInsert(record, top, "");
      record.clearEdges();
    }
    NodeId child = getChild(timestamp);
    TreeFixture.addHeader(record, child, OperationKind.ENSURE, top, "child-" + timestamp);
    TreeFixture.addField(record, new Cell(child, "value"), OperationKind.SET, timestamp);
    TreeFixture.addField(record, new Cell(top, "count"), OperationKind.ADD, 1);
    tree.apply(record);
    appliedTimestamp.set(timestamp);
    if (timestamp % 10 == 0) {
      tree.compactDuePartitions(timestamp, 0);
    }
    if (timestamp % 70 == 0) {
      tree.prune(timestamp - 20);
    }
  }

  private void read(TreeFixture tree) {
    for (long applied; (applied = appliedTimestamp.get()) < COMMIT_COUNT; ) {
      long timestamp = Math.max(1, applied + ThreadLocalRandom.current().nextInt(-20, 4));
      NodeId top = getTop(timestamp);
      NodeId child = getChild(timestamp);
      try (TreeReader reader = tree.openReader()) {
        if (reader.getHistory(child).isEmpty()) {
          assertThat(timestamp).isGreaterThan(applied);
          continue;
        }
        assertThat(reader.readFieldVersions(new Cell(child, "value"), NodeHistory.LATEST, 1))
            .extracting(StoredFieldVersion::getValue)
            .containsExactly(TreeFixture.createNumber(timestamp));
        assertThat(reader.getEdges().findLastHolder(top, "child-" + timestamp).child())
            .isEqualTo(child);
        if (timestamp <= applied) {
          Value count = reader.readValue(new Cell(top, "count"), NodeHistory.LATEST);
          assertThat(Long.parseLong(count.getDecimal())).isGreaterThan(timestamp - top.group());
        }
      }
    }
  }
}
