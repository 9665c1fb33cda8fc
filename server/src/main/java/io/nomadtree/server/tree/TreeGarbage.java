package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.server.proto.LogUpdate;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.RangeCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One step of pruning. It finds what no read at or above a horizon needs: the records up to it, and
 * the field versions that their writes replaced.
 */
final class TreeGarbage {
  private static final int RECORD_BYTES_PER_STEP = 1 << 10;

  private final KeyValueStore store;
  private final RangeCursor cursor;
  private final LongPredicate isIndexed;
  private final LogLimits limits;
  private final long horizon;
  private final ShardWrites.Builder writes;
  private int stepCount;

  /** {@code cursor} is on all keys. The results are added to {@code writes}. */
  TreeGarbage(
      KeyValueStore store,
      RangeCursor cursor,
      LongPredicate isIndexed,
      LogLimits limits,
      long horizon,
      ShardWrites.Builder writes) {
    this.store = store;
    this.cursor = cursor;
    this.isIndexed = isIndexed;
    this.limits = limits;
    this.horizon = horizon;
    this.writes = writes;
  }

  /** See {@link TreeStore#collectGarbage}. */
  byte @Nullable [] collect(byte[] position, int maxSteps) {
    byte[] prefix = TreeKeys.createChangePrefix().build();
    List<EncodedWrite> indexedRecords = new ArrayList<>();
    cursor.seek(position.length == 0 ? prefix : position);
    for (; cursor.isWithin(prefix) && stepCount < maxSteps; stepCount++) {
      byte[] key = cursor.getKey();
      long placementKey = TreeKeys.getPlacementKey(key);
      byte[] endKey = ChangeLog.createKey(placementKey, NodeHistory.LATEST, 0);
      if (ChangeLog.getTimestamp(key) > horizon) {
        cursor.advanceTo(endKey);
      } else if (isIndexed.test(placementKey)) {
        EncodedWrite record = new EncodedWrite(UnsafeByteOperations.unsafeWrap(cursor.getValue()));
        indexedRecords.add(record);
        stepCount += record.getSerialized().size() / RECORD_BYTES_PER_STEP;
        record.forEachField(_ -> stepCount++);
        writes.addDeletedKeys(UnsafeByteOperations.unsafeWrap(key));
        cursor.next();
      } else {
        packLog(placementKey, endKey);
        cursor.advanceTo(endKey);
      }
    }
    byte[] nextPosition = cursor.isWithin(prefix) ? cursor.getKey() : null;
    indexedRecords.forEach(record -> record.forEachField(this::deletePreviousVersion));
    return nextPosition;
  }

  /** Each write removes its direct predecessor, so the newest version up to the horizon remains. */
  private void deletePreviousVersion(EncodedFieldWrite write) {
    byte[] prefix = TreeKeys.createVersionsPrefix(write.getCell());
    cursor.seek(write.createKey());
    if (cursor.isWithin(prefix)) {
      cursor.next();
      if (cursor.isWithin(prefix)) {
        writes.addDeletedKeys(UnsafeByteOperations.unsafeWrap(cursor.getKey()));
      }
    }
  }

  /**
   * Packing rewrites the last pack and the checkpoint, so it waits until the records up to the
   * horizon are many, or at least half of all.
   */
  private void packLog(long placementKey, byte[] endKey) {
    List<EncodedWrite> records = LogContent.readRecords(cursor, placementKey, 0, horizon);
    if (records.size() < limits.getRecentRecordCount()) {
      for (int laterCount = 1; cursor.isBefore(endKey); cursor.next()) {
        if (laterCount++ > records.size()) {
          return;
        }
      }
    }
    for (EncodedWrite record : records) {
      stepCount += 1 + record.getSerialized().size() / RECORD_BYTES_PER_STEP;
    }
    LogUpdate.Builder update = Packs.pack(store, placementKey, records, limits);
    ByteString checkpointKey =
        UnsafeByteOperations.unsafeWrap(TreeKeys.createCheckpointKey(placementKey));
    // A checkpoint, also one that is being logged, can need the records that are deleted.
    byte[] checkpoint = LogLoader.readCheckpoint(store, placementKey);
    ByteString replacement = ByteString.EMPTY;
    if (checkpoint != null && checkpoint.length > 0) {
      PartitionLog log =
          LogLoader.loadFromCheckpoint(store, cursor, placementKey, checkpoint, limits);
      log.recordPacking(update.getAddedBytes());
      replacement = log.createCheckpoint(horizon, horizon);
    }
    update.addPutKeys(checkpointKey).addPutValues(replacement);
    for (ByteString value : update.getPutValuesList()) {
      stepCount += value.size() / RECORD_BYTES_PER_STEP;
    }
    writes.addLogUpdates(update);
  }
}
