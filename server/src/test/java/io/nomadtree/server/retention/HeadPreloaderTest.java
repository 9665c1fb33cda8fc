package io.nomadtree.server.retention;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.shard.LeaderFixture;
import io.nomadtree.server.simulation.MemoryStore;
import io.nomadtree.server.storage.WriteBatch;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.TreeFixture;
import org.junit.jupiter.api.Test;

class HeadPreloaderTest {
  private static final int PARTITION_COUNT = 640;

  private final MemoryStore store = new MemoryStore();

  @Test
  void loadsFewHeadsWhileTheShardIsWrittenAndTheRestAfterwards() {
    TreeFixture tree = new TreeFixture(store, 1 << 20);
    for (long placementKey = 1; placementKey <= PARTITION_COUNT; placementKey++) {
      tree.apply(createRecord(placementKey, 1));
    }
    tree.compactAll(0);
    LeaderFixture leader = LeaderFixture.startLeader(store, 1);
    long initialCount = store.getLookupCount();

    new HeadPreloader(leader.leadership()).start();
    for (long timestamp = 2; timestamp < 300; timestamp++) {
      ByteString record = createRecord(PARTITION_COUNT + 1, timestamp).build().toByteString();
      WriteBatch batch = new WriteBatch();
      leader
          .leadership()
          .getState()
          .getTree()
          .apply(ShardWrites.newBuilder().addPartitionWrites(record).build(), batch);
      store.write(batch);
      leader.simulation().runFor(1);
    }

    assertThat(store.getLookupCount() - initialCount).isLessThan(PARTITION_COUNT / 2);
    leader.simulation().runFor(500);
    assertThat(store.getLookupCount() - initialCount).isGreaterThanOrEqualTo(PARTITION_COUNT);
  }

  private static PartitionWrite.Builder createRecord(long placementKey, long timestamp) {
    PartitionWrite.Builder record = TreeFixture.createRecord(placementKey, timestamp);
    TreeFixture.addField(
        record, new Cell(new NodeId(placementKey, 1, 0), "balance"), OperationKind.SET, 1);
    return record;
  }
}
