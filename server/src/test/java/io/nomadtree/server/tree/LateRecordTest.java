package io.nomadtree.server.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.server.proto.PartitionHead;
import io.nomadtree.server.proto.PartitionUpdate;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.simulation.MemoryStore;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A record arrives after a head or a segment has passed its timestamp. */
class LateRecordTest {
  private static final Cell BALANCE = new Cell(NodeId.ROOT, "balance");

  private final MemoryStore store = new MemoryStore();
  private final TreeFixture tree = new TreeFixture(store, 1 << 20);

  /** The counts leave only a summary, one segment, and segments that need several steps. */
  @ParameterizedTest
  @ValueSource(ints = {2, 100, 20_000})
  void readsAndIndexesReferencesThatRelease040Omitted(int recordCount) {
    LongStream.rangeClosed(1, recordCount).forEach(index -> applyAddition(10 * index));
    compactAsRelease040(10L * recordCount);
    List<Long> lateTimestamps = List.of(10L * recordCount - 1, 5L);
    lateTimestamps.forEach(this::applyReference);
    tree.restart();
    compactAsRelease040(10L * recordCount);
    tree.restart();
    assertThat(LoadedHead.isVerified(readHead())).isFalse();

    assertThat(listReferenceTimestamps(0)).isEqualTo(lateTimestamps);
    assertThat(listReferenceTimestamps(5)).containsExactly(lateTimestamps.getFirst());

    tree.restart();
    tree.prune(0);
    tree.restart();
    assertThat(LoadedHead.isVerified(readHead())).isTrue();
    assertThat(listReferenceTimestamps(0)).isEqualTo(lateTimestamps);
    assertThat(readBalance()).isEqualTo(String.valueOf(recordCount));
  }

  @Test
  void verifiesNoFurtherThanAPreparedAttempt() {
    LongStream.rangeClosed(1, 100).forEach(index -> applyAddition(10 * index));
    compactAsRelease040(1000);
    tree.restart();
    assertThat(listReferenceTimestamps(0)).isEmpty();
    for (int i = 0; i < 10; i++) {
      tree.compactDuePartitions(/* finalThrough= */ 504, 0);
    }
    assertThat(readHead().getVerifiedThrough()).isEqualTo(504);

    applyReference(505);
    tree.compactAll(0);
    tree.restart();
    assertThat(LoadedHead.isVerified(readHead())).isTrue();
    assertThat(listReferenceTimestamps(0)).containsExactly(505L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebuildsTheIndexAfterARecordBelowAFinalTimestamp(boolean precedesTheFold) {
    LongStream.rangeClosed(1, 100).forEach(index -> applyAddition(10 * index));
    ShardWrites.Builder fold = tree.computeCompaction(NodeHistory.LATEST - 1, 1000, 0);
    if (!precedesTheFold) {
      tree.apply(fold);
      tree.restart();
    }
    applyAddition(505);
    if (precedesTheFold) {
      tree.apply(fold);
    }

    for (int i = 0; i < 10; i++) {
      tree.compactDuePartitions(1000, 0);
    }
    tree.restart();
    assertThat(readHead().getIndexedThrough()).isEqualTo(1000);
    assertThat(readBalance()).isEqualTo("101");
  }

  /** Compacts until the partition is clean, and stores heads that are not verified. */
  private void compactAsRelease040(long finalThrough) {
    PartitionHead stored = readHead();
    storeHead(stored.toBuilder().setVerifiedThrough(LoadedHead.getThrough(stored)));
    tree.restart();
    tree.compactAll(0);
    assertThat(LoadedHead.getThrough(readHead())).isEqualTo(finalThrough);
    storeHead(readHead().toBuilder().clearVerifiedThrough());
    tree.restart();
  }

  private void storeHead(PartitionHead.Builder head) {
    tree.apply(
        ShardWrites.newBuilder()
            .addPartitionUpdates(
                PartitionUpdate.newBuilder().setHead(head.build().toByteString())));
  }

  private PartitionHead readHead() {
    return PartitionLoader.readHead(store, 0);
  }

  private void applyAddition(long timestamp) {
    PartitionWrite.Builder record = TreeFixture.createRecord(0, timestamp);
    TreeFixture.addField(record, BALANCE, OperationKind.ADD, 1);
    tree.apply(record);
  }

  private void applyReference(long timestamp) {
    PartitionWrite.Builder record = TreeFixture.createRecord(0, timestamp);
    record
        .addReferencesBuilder()
        .setTarget(NodeId.ROOT.toBytes())
        .addSources(new NodeId(1, timestamp, 0).toBytes())
        .setWriter(record.getWriter());
    tree.apply(record);
  }

  private List<Long> listReferenceTimestamps(long since) {
    try (TreeReader reader = tree.openReader()) {
      List<Long> timestamps = new ArrayList<>();
      reader
          .iterateReferences(NodeId.ROOT, since)
          .forEachRemaining(reference -> timestamps.add(reference.getWriter().getTimestamp()));
      return timestamps;
    }
  }

  private String readBalance() {
    try (TreeReader reader = tree.openReader()) {
      return reader.readValue(BALANCE, NodeHistory.LATEST).getDecimal();
    }
  }
}
