package io.nomadtree.server.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.proto.ShardCounters;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.shard.LeaderFixture;
import io.nomadtree.server.simulation.MemoryStore;
import io.nomadtree.server.storage.WriteBatch;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.TreeFixture;
import io.nomadtree.server.tree.TreeStore;
import org.junit.jupiter.api.Test;

class PartitionMaintainerTest {
  private static final int RECORDS_PER_SECOND = 100;

  private final MemoryStore store = new MemoryStore();
  private long placementKey;

  @Test
  void storesHeadsOnlyOnceTheShardIsQuiet() {
    var _ = new TreeFixture(store, 1 << 20);
    LeaderFixture leader = LeaderFixture.startLeader(store, 0);
    TreeStore tree = leader.leadership().getState().getTree();
    var _ = new PartitionMaintainer(leader.leadership(), leader.gate(), leader.router());

    long firstTimestamp =
        Timestamps.fromUnixMillis(leader.leadership().getTime().estimateUnixMillis());
    for (int second = 0; second < 90; second++) {
      long timestamp = firstTimestamp + Timestamps.fromDurationMillis(1000L * second);
      LeaderFixture.raiseCounters(
          leader.leadership().getState(), ShardCounters.newBuilder().setClock(timestamp));
      writeRecords(tree, timestamp);
      leader.simulation().runFor(1000);
    }

    assertThat(tree.getDirtyPartitions().hasTask(firstTimestamp)).isTrue();

    leader.simulation().runFor(15_000);
    assertThat(tree.getDirtyPartitions().hasTask(firstTimestamp)).isFalse();
  }

  private void writeRecords(TreeStore tree, long timestamp) {
    ShardWrites.Builder writes = ShardWrites.newBuilder();
    for (int index = 0; index < RECORDS_PER_SECOND; index++) {
      PartitionWrite.Builder record = TreeFixture.createRecord(++placementKey, timestamp);
      TreeFixture.addField(
          record, new Cell(new NodeId(placementKey, 1, 0), "balance"), OperationKind.SET, 1);
      writes.addPartitionWrites(record.build().toByteString());
    }
    WriteBatch batch = new WriteBatch();
    tree.apply(writes.build(), batch);
    store.write(batch);
  }
}
