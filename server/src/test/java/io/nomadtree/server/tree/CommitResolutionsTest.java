package io.nomadtree.server.tree;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.simulation.MemoryStorageEngine;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.WriteBatch;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CommitResolutionsTest {
  @Test
  void deletesOnlyTheCopiesBelowTheHorizon() {
    KeyValueStore store = new MemoryStorageEngine().openStore("shard");
    List<ByteString> keys = LongStream.of(10, 20, 30).mapToObj(this::createKey).toList();
    WriteBatch batch = new WriteBatch();
    keys.forEach(key -> batch.put(key.toByteArray(), ByteString.EMPTY));
    batch.put(ShardKeys.getLossKey(), ByteString.EMPTY);
    store.write(batch);
    ShardWrites.Builder writes = ShardWrites.newBuilder();

    CommitResolutions.collectGarbage(store, /* horizon= */ 25, writes);

    assertThat(writes.getDeletedKeysList()).isEqualTo(keys.subList(0, 2));
  }

  private ByteString createKey(long timestamp) {
    PartitionWrite.Builder record = PartitionWrite.newBuilder();
    record.getWriterBuilder().setTimestamp(timestamp).setHomeKey(-timestamp).setNonce(1);
    return ByteString.copyFrom(
        CommitResolutions.createKey(new EncodedWrite(record.build().toByteString())));
  }
}
