package io.nomadtree.server.tree;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.rpc.ClusterVersion;
import io.nomadtree.server.runtime.MemoryBudget;
import io.nomadtree.server.shard.LeaderFixture;
import io.nomadtree.server.simulation.MemoryStore;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Derived tails and folds stay within their budgets, whose pools have 8 MiB here. */
class TreeMemoryTest {
  private static final int POOL_BYTES = 8 << 20;
  private static final String TEXT = "x".repeat(100_000);

  private final TreeFixture tree = new TreeFixture(new MemoryStore(), 64 << 20);
  private long timestamp;

  @BeforeEach
  void limitMemory() {
    tree.restart(POOL_BYTES);
  }

  @Test
  void refusesASecondTailUntilTheReadersOfTheFirstHaveClosed() {
    writeTexts(1, 20);
    writeTexts(2, 20);

    try (TreeReader first = tree.openReader()) {
      assertThat(readText(first, 1)).isEqualTo(TEXT);
      assertThat(readText(1)).isEqualTo(TEXT);
      assertThatThrownBy(() -> readText(2)).hasMessageContaining("is being built");
    }

    assertThat(readText(2)).isEqualTo(TEXT);
  }

  @Test
  void readsATailThatExceedsThePoolOnlyAfterItsFold() {
    writeTexts(1, 40);

    assertThatThrownBy(() -> readText(1)).hasMessageContaining("is being built");
    tree.compactDuePartitions(timestamp, 0);

    assertThat(readText(1)).isEqualTo(TEXT);
  }

  @Test
  void leaderRepeatsAReadUntilTheFoldHasEnded() {
    writeTexts(1, 40);
    LeaderFixture leader = LeaderFixture.startLeader(new MemoryStore(), 0);

    CompletableFuture<String> text =
        PendingIndexException.retryRead(
            leader.leadership(),
            () -> CompletableFuture.supplyAsync(() -> readText(1), Runnable::run));
    leader.simulation().runFor(5000);
    assertThat(text).isNotDone();
    tree.compactDuePartitions(timestamp, 0);

    assertThat(leader.awaitResult(text)).isEqualTo(TEXT);
  }

  @Test
  void postponesAFoldUntilItsMemoryIsFree() {
    writeTexts(1, 20);
    tree.getTree().getDirtyPartitions().markDue(1);
    MemoryBudget budget = tree.getTree().getCompactionBudget();
    MemoryBudget.Reservation otherFold = budget.new Reservation(Runnable::run);
    assertThat(otherFold.tryGrow(POOL_BYTES / 2)).isTrue();

    CompletableFuture<ShardWrites> entry =
        budget.supplyRestartable(
            Runnable::run,
            memory -> {
              PartitionCompactor compactor =
                  tree.getTree()
                      .createCompactor(
                          _ -> true, _ -> timestamp, 0, new ClusterVersion(1, 1), memory);
              compactor.compactDirtyPartitions(-1, timestamp);
              return compactor.finish();
            });
    assertThat(entry).isNotDone();
    otherFold.close();

    assertThat(entry.resultNow().getPartitionUpdatesList())
        .singleElement()
        .matches(update -> update.getChangesIndex());
  }

  private void writeTexts(long placementKey, int count) {
    for (int index = 0; index < count; index++) {
      PartitionWrite.Builder record = TreeFixture.createRecord(placementKey, ++timestamp);
      TreeFixture.addField(record, createCell(placementKey), OperationKind.SET, 0)
          .setOperand(Value.newBuilder().setText(TEXT));
      tree.apply(record);
    }
  }

  private String readText(long placementKey) {
    try (TreeReader reader = tree.openReader()) {
      return readText(reader, placementKey);
    }
  }

  private String readText(TreeReader reader, long placementKey) {
    return reader
        .readFieldVersions(createCell(placementKey), timestamp, 1)
        .getFirst()
        .getValue()
        .getText();
  }

  private static Cell createCell(long placementKey) {
    return new Cell(new NodeId(placementKey, 1, 0), "note");
  }
}
