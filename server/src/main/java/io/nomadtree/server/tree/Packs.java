package io.nomadtree.server.tree;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.server.proto.LogUpdate;
import io.nomadtree.server.proto.StoredPack;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.SortedEntries;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Prunes a partition's log, by replacing its oldest records with their index entries in a {@link
 * StoredPack}. The <em>last pack</em> has each field's newest version, and collects the other
 * entries until they fill a pack of their own, which is never rewritten.
 */
final class Packs {
  private static final long LAST_PACK = -1;

  private Packs() {}

  /** Adds the entries of a stored pack to {@code entries}, and returns its last timestamp. */
  static long decode(long placementKey, byte[] value, List<SortedEntries.Entry> entries) {
    StoredPack pack = Messages.parse(StoredPack.parser(), Zstd.decompress(value));
    byte[] prefix = TreeKeys.createIndexPrefix().addLong(placementKey).build();
    for (int i = 0; i < pack.getKeysCount(); i++) {
      byte[] key = Arrays.copyOf(prefix, prefix.length + pack.getKeys(i).size());
      pack.getKeys(i).copyTo(key, prefix.length);
      entries.add(new SortedEntries.Entry(key, pack.getValues(i)));
    }
    return pack.getThrough();
  }

  /** Returns the update that packs {@code records}, the partition's oldest, in commit order. */
  static LogUpdate.Builder pack(
      KeyValueStore store, long placementKey, List<EncodedWrite> records, LogLimits limits) {
    List<SortedEntries.Entry> packed = new ArrayList<>();
    byte[] lastPack = store.get(createKey(placementKey, LAST_PACK));
    long packedThrough = lastPack == null ? 0 : decode(placementKey, lastPack, packed);
    List<EncodedWrite> unpacked =
        records.stream().filter(record -> record.getTimestamp() > packedThrough).toList();
    long through = Math.max(packedThrough, records.getLast().getTimestamp());

    List<SortedEntries.Entry> versions = new ArrayList<>();
    List<SortedEntries.Entry> structure = new ArrayList<>();
    for (SortedEntries.Entry entry :
        new LogContent(packed, packedThrough, unpacked).deriveIndex().getEntries()) {
      if (!TreeKeys.isFieldKey(entry.key())) {
        structure.add(entry);
      } else if (versions.isEmpty()
          || !TreeKeys.differOnlyInVersion(versions.getLast().key(), entry.key())) {
        versions.add(entry);
      }
    }

    LogUpdate.Builder update = LogUpdate.newBuilder().setPlacementKey(placementKey);
    long addedBytes = countBytes(structure) + countBytes(versions) - countBytes(packed);
    for (EncodedWrite record : records) {
      update.addDeletedKeys(UnsafeByteOperations.unsafeWrap(record.createKey()));
      addedBytes -= record.getTimestamp() > packedThrough ? record.getSerialized().size() : 0;
    }
    if (through > packedThrough && countBytes(structure) > limits.getPackBytes()) {
      addPack(update, through, through, structure);
    } else {
      versions.addAll(structure);
    }
    addPack(update, LAST_PACK, through, versions);
    return update.setAddedBytes(addedBytes);
  }

  static long countBytes(List<SortedEntries.Entry> entries) {
    return entries.stream().mapToLong(SortedEntries.Entry::getByteCount).sum();
  }

  private static void addPack(
      LogUpdate.Builder update, long number, long through, List<SortedEntries.Entry> entries) {
    StoredPack.Builder pack = StoredPack.newBuilder().setThrough(through);
    for (SortedEntries.Entry entry : entries) {
      int start = TreeKeys.PARTITION_PREFIX_BYTES;
      pack.addKeys(UnsafeByteOperations.unsafeWrap(entry.key(), start, entry.key().length - start))
          .addValues(entry.value());
    }
    update
        .addPutKeys(UnsafeByteOperations.unsafeWrap(createKey(update.getPlacementKey(), number)))
        .addPutValues(Chunks.compress(pack.build().toByteArray()));
  }

  private static byte[] createKey(long placementKey, long number) {
    return TreeKeys.createPackPrefix().addLong(placementKey).addLong(number).build();
  }
}
