package io.nomadtree.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.server.proto.BackupPage;
import io.nomadtree.server.proto.BackupRecord;
import io.nomadtree.server.proto.BackupResponse;
import io.nomadtree.server.proto.BackupSection;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.proto.ReadBackupPage;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.simulation.MemoryStore;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.TreeFixture;
import io.nomadtree.server.tree.TreeReader;
import java.util.HexFormat;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PageReaderTest {
  private static final int PARTITION_COUNT = 5;
  private static final int COMMIT_COUNT = 200;
  private static final int CACHE_BYTES = 64 << 20;

  private final MemoryStore store = new MemoryStore();
  private final TreeFixture tree = new TreeFixture(store, CACHE_BYTES);
  private final TreeFixture restored = new TreeFixture(new MemoryStore(), CACHE_BYTES);

  private static Cell getCounter(long timestamp) {
    long placementKey = 1 + timestamp % PARTITION_COUNT;
    return new Cell(new NodeId(placementKey, 1 + (timestamp - 1) % PARTITION_COUNT, 0), "count");
  }

  /** Each commit inserts a node with a large field, and counts it in its partition's first node. */
  private void commit(long timestamp, Random random) {
    Cell counter = getCounter(timestamp);
    PartitionWrite.Builder record =
        TreeFixture.createRecord(counter.node().placementKey(), timestamp);
    NodeId node = TreeFixture.addInsert(record, NodeId.ROOT, "");
    record.clearEdges();
    byte[] content = new byte[30_000];
    random.nextBytes(content);
    TreeFixture.addField(record, new Cell(node, "text"), OperationKind.SET, 0)
        .setOperand(Values.ofText(HexFormat.of().formatHex(content)));
    TreeFixture.addField(record, counter, OperationKind.ADD, 1);
    tree.apply(record);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void backupIsWholeAlthoughRecordsArePrunedBetweenItsPages(int seed) {
    Random random = new Random(seed);
    LongStream.rangeClosed(1, COMMIT_COUNT + 10).forEach(timestamp -> commit(timestamp, random));
    ReadBackupPage.Builder request =
        ReadBackupPage.newBuilder().setSection(BackupSection.TREE).setTimestamp(COMMIT_COUNT);
    long horizon = 0;
    do {
      horizon = Math.min(COMMIT_COUNT, horizon + random.nextInt(50));
      tree.prune(horizon);

      BackupResponse.Builder response = PageReader.readPage(store, KeyRange.ALL, request.build());
      restorePage(response.getPage());
      request.setPosition(response.getNextPosition());
    } while (!request.getPosition().isEmpty());

    restored.restart();
    assertRestoredContent();
    restored.prune(COMMIT_COUNT);
    restored.restart();
    assertRestoredContent();
  }

  private void restorePage(ByteString page) {
    if (!page.isEmpty()) {
      ShardWrites.Builder writes = ShardWrites.newBuilder();
      for (BackupRecord record :
          Messages.parse(BackupPage.parser(), Zstd.decompress(page.toByteArray()))
              .getRecordsList()) {
        writes.addPutKeys(record.getEntry().getKey()).addPutValues(record.getEntry().getValue());
      }
      restored.apply(writes);
    }
  }

  private void assertRestoredContent() {
    try (TreeReader reader = restored.openReader()) {
      for (long timestamp = 1; timestamp <= COMMIT_COUNT + 10; timestamp++) {
        Cell counter = getCounter(timestamp);
        Cell text = new Cell(new NodeId(counter.node().placementKey(), timestamp, 0), "text");
        assertThat(reader.readValue(text, NodeHistory.LATEST).hasText())
            .as("the node of commit %d", timestamp)
            .isEqualTo(timestamp <= COMMIT_COUNT);
        assertThat(reader.readValue(counter, NodeHistory.LATEST))
            .isEqualTo(TreeFixture.createNumber(COMMIT_COUNT / PARTITION_COUNT));
      }
    }
  }
}
