package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.server.proto.LogUpdate;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.StoredPack;
import io.nomadtree.server.storage.KeySpace;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.RangeCursor;
import io.nomadtree.server.storage.SortedEntries;
import java.util.List;

/** Prunes a partition as data format 5 did. */
final class LegacyPruning {
  private LegacyPruning() {}

  static ShardWrites.Builder prunePartition(KeyValueStore store, long placementKey, long horizon) {
    List<EncodedWrite> expired;
    try (RecordCursor cursor = new RecordCursor(store, placementKey, 0)) {
      expired = cursor.takeCommits(horizon, _ -> false);
    }
    ShardWrites.Builder writes = ShardWrites.newBuilder();
    if (store.get(TreeKeys.createIndexMarkerKey(placementKey)) != null) {
      for (EncodedWrite record : expired) {
        writes.addDeletedKeys(ByteString.copyFrom(record.createKey()));
        record.forEachField(write -> deletePreviousVersion(store, write, writes));
      }
    } else if (!expired.isEmpty()) {
      writes.addLogUpdates(packRecords(store, placementKey, expired));
    }
    return writes;
  }

  private static void deletePreviousVersion(
      KeyValueStore store, EncodedFieldWrite write, ShardWrites.Builder writes) {
    byte[] prefix = TreeKeys.createVersionsPrefix(write.getCell());
    try (RangeCursor cursor = new RangeCursor(store)) {
      cursor.seek(TreeKeys.getVersionBound(prefix, write.getTimestamp() - 1));
      if (cursor.isWithin(prefix)) {
        writes.addDeletedKeys(ByteString.copyFrom(cursor.getKey()));
      }
    }
  }

  private static LogUpdate.Builder packRecords(
      KeyValueStore store, long placementKey, List<EncodedWrite> records) {
    StoredPack.Builder pack = StoredPack.newBuilder().setThrough(records.getLast().getTimestamp());
    byte[] previousKey = null;
    SortedEntries packed = LegacyPacks.read(store, placementKey).entries();
    for (SortedEntries.Entry entry :
        IndexDeriver.extendTail(packed, records, _ -> SortedEntries.EMPTY.openCursor())
            .getEntries()) {
      byte[] key = entry.key();
      if (previousKey == null
          || !TreeKeys.isFieldKey(key)
          || !TreeKeys.differOnlyInVersion(previousKey, key)) {
        pack.addKeys(ByteString.copyFrom(key).substring(KeyValueStore.PREFIX_BYTES))
            .addValues(entry.value());
      }
      previousKey = key;
    }
    byte[] packKey = KeySpace.PACKS.startKey().addLong(placementKey).addLong(-1).build();
    LogUpdate.Builder update =
        LogUpdate.newBuilder()
            .setPlacementKey(placementKey)
            .addPutKeys(ByteString.copyFrom(packKey))
            .addPutValues(Chunks.compress(pack.build().toByteArray()));
    records.forEach(record -> update.addDeletedKeys(ByteString.copyFrom(record.createKey())));
    return update;
  }
}
