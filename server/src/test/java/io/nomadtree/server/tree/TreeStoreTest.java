package io.nomadtree.server.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.server.proto.FieldWrite;
import io.nomadtree.server.proto.HeaderWrite;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.proto.StoredWriter;
import io.nomadtree.server.simulation.MemoryStore;
import io.nomadtree.server.storage.RangeCursor;
import io.nomadtree.server.storage.WriteBatch;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TreeStoreTest {
  private static final Cell BALANCE = new Cell(NodeId.ROOT, "balance");

  private final MemoryStore store = new MemoryStore();
  private final TreeStore tree = new TreeStore(store, 0, new TreeCaches(1 << 20));

  private void applyAddition(long timestamp, int delta) {
    applyAddition(timestamp, delta, 0);
  }

  /** The coordinator has read the field after {@code readCount} additions of 1. */
  private void applyAddition(long timestamp, int delta, long readCount) {
    PartitionWrite write =
        PartitionWrite.newBuilder()
            .setWriter(StoredWriter.newBuilder().setTimestamp(timestamp))
            .addFields(
                FieldWrite.newBuilder()
                    .setNode(BALANCE.node().toBytes())
                    .setField(BALANCE.name())
                    .setKind(OperationKind.ADD)
                    .setBatchNumber(readCount)
                    .setPreviousValue(Values.ofDecimal(BigDecimal.valueOf(readCount)))
                    .setOperand(Values.ofDecimal(BigDecimal.valueOf(delta))))
            .build();
    applyWrite(write);
  }

  private void applyWrite(PartitionWrite write) {
    WriteBatch batch = new WriteBatch();
    tree.apply(List.of(write.toByteString()), batch);
    store.write(batch);
  }

  private List<String> readBalances(long... timestamps) {
    try (TreeReader reader = tree.openReader()) {
      return LongStream.of(timestamps)
          .mapToObj(timestamp -> reader.readValue(BALANCE, timestamp).getDecimal())
          .toList();
    }
  }

  @Test
  void recomputesLaterVersionsWhenAnAdditionArrivesOutOfOrder() {
    applyAddition(30, 100);
    applyAddition(10, 1);
    applyAddition(20, 10);
    assertThat(readBalances(9, 10, 20, 30)).containsExactly("", "1", "11", "111");
  }

  @Test
  void sumsAdditionsInAnyOrderWithinAndBeyondTheRecentVersions() {
    Random random = new Random(1);
    List<Long> timestamps = new ArrayList<>();
    for (int round = 0; round < 50; round++) {
      // Each addition of a round has read the sum of the earlier rounds.
      long sum = timestamps.size();
      List<Long> concurrent =
          new ArrayList<>(
              LongStream.rangeClosed(sum + 1, sum + random.nextInt(1, 20)).boxed().toList());
      Collections.shuffle(concurrent, random);
      concurrent.forEach(timestamp -> applyAddition(timestamp, 1, sum));
      timestamps.addAll(concurrent);
    }

    assertThat(readBalances(timestamps.stream().mapToLong(Long::longValue).toArray()))
        .isEqualTo(timestamps.stream().map(String::valueOf).toList());
  }

  @Test
  void readerIgnoresABlockThatWasCachedAfterItsCursorWasOpened() {
    NodeId node = NodeId.ofEnsured(NodeId.ROOT, "stock");
    Writer creator = new Writer(1, 2, 10, 0, OperationKind.ENSURE, "rep");
    PartitionWrite write =
        PartitionWrite.newBuilder()
            .setWriter(StoredWriter.newBuilder().setTimestamp(10))
            .addHeaders(
                HeaderWrite.newBuilder()
                    .setNode(node.toBytes())
                    .setHeader(Header.createLive(creator, NodeId.ROOT, "stock").toStored()))
            .build();
    try (TreeReader earlier = tree.openReader()) {
      applyWrite(write);
      // Until the next entry is applied, a reader cannot prove that its block is current.
      applyAddition(20, 1);
      try (TreeReader later = tree.openReader()) {
        assertThat(later.getHistory(node).isEmpty()).isFalse();
      }
      assertThat(earlier.getHistory(node).isEmpty()).isTrue();
    }
  }

  @Test
  void prunesReplacedVersionsAndKeepsTheOneAtTheHorizon() {
    LongStream.of(10, 20, 30, 40).forEach(timestamp -> applyAddition(timestamp, 1));
    List<byte[]> garbage = new ArrayList<>();
    try (RangeCursor cursor = new RangeCursor(store)) {
      assertThat(TreeGarbage.collectGarbage(cursor, 35, new byte[0], 100, garbage)).isNull();
    }
    WriteBatch batch = new WriteBatch();
    garbage.forEach(batch::delete);
    store.write(batch);

    assertThat(readBalances(35, 40)).containsExactly("3", "4");
    try (TreeReader reader = tree.openReader()) {
      assertThat(reader.readFieldVersions(BALANCE, NodeHistory.LATEST, 10)).hasSize(2);
      assertThat(reader.getChangeLog().findFirstChange(0, 0)).isEqualTo(40);
    }
  }
}
