package io.nomadtree.server.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.storage.FileStorageEngine;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Downloads on different threads, with readers of different ages, share one summary. */
class ConcurrentSummaryTest {
  private static final long PLACEMENT_KEY = 1;
  private static final NodeId TOP = new NodeId(PLACEMENT_KEY, 1, 0);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slowDownloadLeavesNoGapBelowALaterDownloadsRange(boolean needsIndex, @TempDir Path directory)
      throws Exception {
    try (var engine = new FileStorageEngine(directory, 64 << 20, TreeKeys::isBlockKey);
        ExecutorService threads = Executors.newSingleThreadExecutor()) {
      TreeFixture tree = new TreeFixture(engine.openStore("tree"), 64 << 20);
      commitRange(tree, 1, 300);
      tree.storeIndex(PLACEMENT_KEY);
      CompletableFuture<Void> cursorOpened = new CompletableFuture<>();
      CompletableFuture<Void> summaryStarted = new CompletableFuture<>();
      Future<?> slowDownload =
          threads.submit(
              () -> {
                try (TreeReader reader = tree.openReader()) {
                  reader.getChangeLog().findFirstChange(PLACEMENT_KEY, 1);
                  cursorOpened.complete(null);
                  summaryStarted.join();
                  reader.loadNetChanges(PLACEMENT_KEY, 1, 300, needsIndex);
                } finally {
                  cursorOpened.complete(null);
                }
              });
      cursorOpened.join();
      try {
        commitRange(tree, 301, 600);
        assertSummaryIsComplete(tree, 500, 600, needsIndex);
      } finally {
        summaryStarted.complete(null);
      }
      slowDownload.get();

      assertSummaryIsComplete(tree, 300, 600, needsIndex);
    }
  }

  /** Each commit sets a field of its own. */
  private static void commitRange(TreeFixture tree, long firstTimestamp, long lastTimestamp) {
    for (long timestamp = firstTimestamp; timestamp <= lastTimestamp; timestamp++) {
      PartitionWrite.Builder record = TreeFixture.createRecord(PLACEMENT_KEY, timestamp);
      if (timestamp == 1) {
        TreeFixture.addInsert(record, NodeId.ROOT, "prices");
        record.clearEdges();
      }
      TreeFixture.addField(
          record, new Cell(TOP, "price-" + timestamp), OperationKind.SET, timestamp);
      tree.apply(record);
    }
  }

  private static void assertSummaryIsComplete(
      TreeFixture tree, long from, long to, boolean needsIndex) {
    try (TreeReader reader = tree.openReader()) {
      NetChanges summary = reader.loadNetChanges(PLACEMENT_KEY, from, to, needsIndex);
      assertThat(summary.listFields(timestamp -> timestamp > from, null, null, Long.MAX_VALUE))
          .extracting(NetChanges.FieldChange::timestamp)
          .containsExactlyElementsOf(LongStream.rangeClosed(from + 1, to).boxed().toList());
    }
  }
}
