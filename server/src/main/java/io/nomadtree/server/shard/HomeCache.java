package io.nomadtree.server.shard;

import com.github.benmanes.caffeine.cache.Cache;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.codec.BigEndian;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.proto.DeviceRecord;
import io.nomadtree.server.proto.TransactionLocation;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.SortedEntries;
import io.nomadtree.server.storage.WriteBatch;
import io.nomadtree.server.tree.TreeCaches;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What the next upload of a store reads: its device record, and the location of its last
 * transaction. Only applied writes fill the cache, so it is never older than the store. One thread
 * applies; any thread reads.
 */
public final class HomeCache {

  /** The owner keeps the shards of a node apart. */
  private record Slot(Object owner, long homeKey, boolean isDevice) {}

  private final KeyValueStore store;
  private final Cache<Object, SortedEntries.Entry> entries;
  private final Object owner = new Object();

  /** A replica that has never led caches nothing. */
  private volatile boolean hasReaders;

  HomeCache(KeyValueStore store, TreeCaches caches) {
    this.store = store;
    entries = caches.getHomeEntries();
  }

  public @Nullable DeviceRecord loadDevice(String subject, long homeKey) {
    byte[] key = ShardKeys.getDeviceKey(subject, homeKey);
    ByteString value = find(new Slot(owner, homeKey, true), key);
    return value != null
        ? Messages.parse(DeviceRecord.parser(), value)
        : Messages.load(DeviceRecord.parser(), store, key);
  }

  /** Returns null if the transaction has no verdict. No upload of its store may be applied now. */
  public @Nullable TransactionLocation loadLocation(TransactionId id) {
    byte[] key = ShardKeys.getTransactionKey(id);
    ByteString value = find(new Slot(owner, id.getHomeKey(), false), key);
    return value != null
        ? Messages.parse(TransactionLocation.parser(), value)
        : Messages.load(TransactionLocation.parser(), store, key);
  }

  private @Nullable ByteString find(Slot slot, byte[] key) {
    if (!hasReaders) {
      hasReaders = true;
    }
    SortedEntries.Entry entry = entries.getIfPresent(slot);
    return entry != null && Arrays.equals(entry.key(), key) ? entry.value() : null;
  }

  /** Takes note of the writes in {@code batch} from {@code firstIndex} on. */
  void recordWrites(WriteBatch batch, int firstIndex) {
    if (!hasReaders) {
      return;
    }
    for (int i = firstIndex; i < batch.size(); i++) {
      byte[] key = batch.getKey(i);
      if (ShardKeys.isDeviceKey(key)) {
        put(new Slot(owner, ShardKeys.getHomeKeyOfDevice(key), true), batch, i);
      }
    }
    // A location never changes, so the earlier ones can be skipped.
    for (int i = batch.size() - 1; i >= firstIndex; i--) {
      if (ShardKeys.isTransactionKey(batch.getKey(i))) {
        put(new Slot(owner, BigEndian.getLong(batch.getKey(i), 1), false), batch, i);
        return;
      }
    }
  }

  private void put(Slot slot, WriteBatch batch, int index) {
    ByteString value = batch.getValue(index);
    if (value == null) {
      entries.invalidate(slot);
    } else {
      // The value is a part of its log entry.
      ByteString copy = UnsafeByteOperations.unsafeWrap(value.toByteArray());
      entries.put(slot, new SortedEntries.Entry(batch.getKey(index), copy));
    }
  }
}
