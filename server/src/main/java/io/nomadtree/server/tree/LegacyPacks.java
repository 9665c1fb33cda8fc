package io.nomadtree.server.tree;

import com.github.luben.zstd.Zstd;
import io.nomadtree.server.proto.StoredPack;
import io.nomadtree.server.storage.KeyBuilder;
import io.nomadtree.server.storage.KeySpace;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.RangeCursor;
import io.nomadtree.server.storage.SortedEntries;
import java.util.ArrayList;
import java.util.List;

/**
 * The index entries that replaced a partition's pruned records in data formats 4 and 5.
 *
 * @param through the timestamp of the last of those records, or 0
 * @param keys those of the {@link StoredPack}s
 */
record LegacyPacks(SortedEntries entries, long through, List<byte[]> keys) {
  static LegacyPacks read(KeyValueStore store, long placementKey) {
    List<SortedEntries.Entry> entries = new ArrayList<>();
    List<byte[]> keys = new ArrayList<>();
    long through = 0;
    byte[] prefix = KeySpace.PACKS.startKey().addLong(placementKey).build();
    try (RangeCursor cursor = RangeCursor.openWithinPrefix(store)) {
      for (cursor.seek(prefix); cursor.isWithin(prefix); cursor.next()) {
        StoredPack pack = Messages.parse(StoredPack.parser(), Zstd.decompress(cursor.getValue()));
        for (int i = 0; i < pack.getKeysCount(); i++) {
          KeyBuilder key = TreeKeys.createIndexPrefix().addLong(placementKey);
          entries.add(
              new SortedEntries.Entry(
                  key.addBytes(pack.getKeys(i).toByteArray()).build(), pack.getValues(i)));
        }
        through = Math.max(through, pack.getThrough());
        keys.add(cursor.getKey());
      }
    }
    return new LegacyPacks(SortedEntries.EMPTY.addAll(entries), through, keys);
  }
}
