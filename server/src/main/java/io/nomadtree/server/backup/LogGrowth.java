package io.nomadtree.server.backup;

import com.google.protobuf.ByteString;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.tree.EncodedWrite;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the partitions that outgrow a log while a restore replays their records. A serving shard
 * notices that when it reads them, but the first read after a restore would load a day's records.
 */
final class LogGrowth {
  /** After a reset, a busy partition soon reaches the limit again. */
  private static final int MAX_PARTITION_COUNT = 200_000;

  private final Map<Long, Integer> addedBytesByKey = new HashMap<>();

  /** Returns the updates that store the indexes which are due after {@code writes}. */
  ShardWrites addWrites(ShardWrites writes, int maxLogBytes) {
    if (addedBytesByKey.size() > MAX_PARTITION_COUNT) {
      addedBytesByKey.clear();
    }
    ShardWrites.Builder updates = ShardWrites.newBuilder();
    for (ByteString record : writes.getPartitionWritesList()) {
      long placementKey = new EncodedWrite(record).getPlacementKey();
      if (addedBytesByKey.merge(placementKey, record.size(), Integer::sum) > maxLogBytes) {
        addedBytesByKey.remove(placementKey);
        updates.addLogUpdatesBuilder().setPlacementKey(placementKey).setStoresIndex(true);
      }
    }
    return updates.build();
  }
}
