package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Timestamps;
import io.nomadtree.core.codec.WireReader;
import io.nomadtree.server.proto.PartitionHead;
import io.nomadtree.server.storage.KeyValueStore;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The partitions that have received a record at or below a timestamp that a compaction took for
 * final. The locks exclude that, and no reader would find such a record. So each replica logs it as
 * an error, and the leader's next compaction builds the partition's index again. Thread-safe.
 */
final class LateRecords {
  private static final Logger LOGGER = LoggerFactory.getLogger(LateRecords.class);

  private final KeyValueStore store;
  private final Set<Long> placementKeys = ConcurrentHashMap.newKeySet();

  /** Of the last compaction, whose heads the store can still lack. */
  private final Map<Long, Long> finalTimestampsByKey = new ConcurrentHashMap<>();

  /** No stored head is verified above it, so few records need a get. For the applying thread. */
  private long highestVerifiedThrough;

  /** {@code clock} is at least every commit timestamp in {@code store}. */
  LateRecords(KeyValueStore store, long clock) {
    this.store = store;
    highestVerifiedThrough = clock;
  }

  boolean contains(long placementKey) {
    return placementKeys.contains(placementKey);
  }

  /** The entry of the previous compaction is applied. */
  void startCompaction() {
    finalTimestampsByKey.clear();
  }

  /** Call it before the compaction reads the partition. */
  void recordFinality(long placementKey, long finalThrough) {
    finalTimestampsByKey.put(placementKey, finalThrough);
  }

  /** Call it for each serialized {@link PartitionHead} that is stored. */
  void recordHead(long placementKey, ByteString head) {
    WireReader field = WireReader.of(head);
    if (field.findField(PartitionHead.VERIFIED_THROUGH_FIELD_NUMBER)) {
      highestVerifiedThrough = Math.max(highestVerifiedThrough, field.getScalar());
    } else if (head.isEmpty()) {
      placementKeys.remove(placementKey);
    }
  }

  /** Returns whether {@code record}, which is being applied, is late. */
  boolean addIfLate(EncodedWrite record) {
    long placementKey = record.getPlacementKey();
    long timestamp = record.getTimestamp();
    boolean isLate =
        timestamp <= finalTimestampsByKey.getOrDefault(placementKey, -1L)
            || (timestamp <= highestVerifiedThrough
                && timestamp <= PartitionLoader.readHead(store, placementKey).getVerifiedThrough());
    if (isLate) {
      placementKeys.add(placementKey);
      LOGGER.error(
          "The record at {} arrived after partition {} was final; its index will be rebuilt",
          Timestamps.format(timestamp),
          "%016x".formatted(placementKey));
    }
    return isLate;
  }
}
