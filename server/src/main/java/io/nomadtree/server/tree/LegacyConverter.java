package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.LayoutState;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.StoredHeader;
import io.nomadtree.server.storage.KeyBuilder;
import io.nomadtree.server.storage.KeySpace;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.RangeCursor;
import io.nomadtree.server.storage.SortedEntries;
import io.nomadtree.server.storage.WriteBatch;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Computes the log entries that convert a tree of data formats 1 to 5: packs and index keys become
 * records, and each partition becomes dirty, so that it gets a head. Each entry deletes what it has
 * converted, so a new leader starts from the beginning. For one thread at a time.
 */
public final class LegacyConverter {
  private static final int MAX_STEP_BYTES = 1 << 20;
  private static final int BYTES_PER_MARKER = 256;

  /** In the order of their conversion. */
  private static final List<KeySpace> SPACES =
      List.of(
          KeySpace.PACKS,
          KeySpace.NODES,
          KeySpace.CHECKPOINTS,
          KeySpace.INDEX_MARKERS,
          KeySpace.RECORDS);

  private final KeyValueStore store;
  private final long horizon;
  private int spaceIndex;
  private byte[] nextKey = createFirstKey(SPACES.getFirst());
  private ShardWrites.Builder writes = ShardWrites.newBuilder();
  private long byteCount;

  /** {@code store} has a {@link LayoutState}, and all records above {@code horizon}. */
  public LegacyConverter(KeyValueStore store, long horizon) {
    this.store = store;
    this.horizon = horizon;
  }

  /** Returns null if the log has had no entry of this layout. */
  public static @Nullable LayoutState readState(KeyValueStore store) {
    return Messages.load(LayoutState.parser(), store, KeySpace.LAYOUT.getPrefix());
  }

  /** Returns the writes that store the layout state. */
  public static ShardWrites.Builder encodeState(boolean isConverted) {
    return ShardWrites.newBuilder()
        .setLayoutState(LayoutState.newBuilder().setIsConverted(isConverted));
  }

  /** Returns whether {@code store} has no tree at all. */
  public static boolean isEmpty(KeyValueStore store) {
    try (RangeCursor cursor = new RangeCursor(store)) {
      return SPACES.stream()
          .noneMatch(
              space -> {
                cursor.seek(createFirstKey(space));
                return cursor.isWithin(space.getPrefix());
              });
    }
  }

  /**
   * Returns whether the root's partition has ever had index keys. Its marker outlasts the
   * conversion.
   */
  public static boolean wasRootIndexed(KeyValueStore store) {
    return store.get(createRootMarkerKey()) != null;
  }

  /** Returns whether {@code key}, which a restore puts, has to be converted. */
  static boolean recordRestoredKey(byte[] key, boolean needsMigration, WriteBatch batch) {
    if (!TreeKeys.isIndexKey(key) && !KeySpace.PACKS.contains(key)) {
      return false;
    }
    if (!needsMigration) {
      batch.put(KeySpace.LAYOUT.getPrefix(), LayoutState.getDefaultInstance().toByteString());
    }
    if (TreeKeys.isIndexKey(key) && TreeKeys.getPlacementKey(key) == NodeId.ROOT.placementKey()) {
      batch.put(createRootMarkerKey(), ByteString.EMPTY);
    }
    return true;
  }

  /** Returns the next entry's writes, or null after the last. The previous ones are applied. */
  public ShardWrites.@Nullable Builder convertNextKeys() {
    writes = ShardWrites.newBuilder();
    byteCount = 0;
    while (spaceIndex < SPACES.size()) {
      KeySpace space = SPACES.get(spaceIndex);
      try (RangeCursor cursor = new RangeCursor(store)) {
        cursor.seek(nextKey);
        while (cursor.isWithin(space.getPrefix()) && byteCount < MAX_STEP_BYTES) {
          convertKeys(space, cursor);
        }
        if (cursor.isWithin(space.getPrefix())) {
          nextKey = cursor.getKey();
        } else if (++spaceIndex < SPACES.size()) {
          nextKey = createFirstKey(SPACES.get(spaceIndex));
        }
      }
      if (byteCount > 0) {
        return writes;
      }
    }
    return null;
  }

  /** Converts at least the cursor's key, and moves it behind the converted ones. */
  private void convertKeys(KeySpace space, RangeCursor cursor) {
    long placementKey = TreeKeys.getPlacementKey(cursor.getKey());
    byte[] prefix = space.startKey().addLong(placementKey).build();
    switch (space) {
      case NODES -> convertIndexKeys(placementKey, prefix, cursor);
      case PACKS -> {
        convertPacks(placementKey);
        skipPartition(prefix, cursor);
      }
      case RECORDS -> {
        writes
            .addPutKeys(ByteString.copyFrom(TreeKeys.createDirtyMarkerKey(placementKey)))
            .addPutValues(ByteString.EMPTY);
        byteCount += BYTES_PER_MARKER;
        skipPartition(prefix, cursor);
      }
      default -> {
        if (!Arrays.equals(cursor.getKey(), createRootMarkerKey())) {
          deleteKey(cursor.getKey());
        }
        cursor.next();
      }
    }
  }

  /** The target follows all records of the partition, and its last pack, whose number is -1. */
  private static void skipPartition(byte[] prefix, RangeCursor cursor) {
    cursor.advanceTo(new KeyBuilder(prefix).addLong(-1).addByte(0).build());
  }

  private void convertPacks(long placementKey) {
    LegacyPacks packs = LegacyPacks.read(store, placementKey);
    packs.keys().forEach(this::deleteKey);
    // A backup can hold packs together with the index keys that replaced them.
    try (RangeCursor cursor = RangeCursor.openWithinPrefix(store)) {
      byte[] prefix = TreeKeys.createIndexPrefix().addLong(placementKey).build();
      cursor.seek(prefix);
      if (cursor.isWithin(prefix)) {
        return;
      }
    }
    // It can also hold records together with the pack that replaced them.
    try (RecordCursor cursor = new RecordCursor(store, placementKey, 0)) {
      cursor
          .takeCommits(packs.through(), _ -> false)
          .forEach(record -> deleteKey(record.createKey()));
    }
    LegacyRecordBuilder records = new LegacyRecordBuilder(placementKey);
    for (SortedEntries.Entry entry : packs.entries().getEntries()) {
      records.addEntry(entry, getTimestamp(entry));
      byteCount += entry.getByteCount();
    }
    records.addRecords(store, writes);
  }

  private void convertIndexKeys(long placementKey, byte[] prefix, RangeCursor cursor) {
    LegacyRecordBuilder records = new LegacyRecordBuilder(placementKey);
    Map<Long, Boolean> hasRecordByTimestamp = new HashMap<>();
    for (; cursor.isWithin(prefix) && byteCount < MAX_STEP_BYTES; cursor.next()) {
      var entry =
          new SortedEntries.Entry(
              cursor.getKey(), UnsafeByteOperations.unsafeWrap(cursor.getValue()));
      long timestamp = getTimestamp(entry);
      if (timestamp <= horizon
          || mayLackRecord(entry)
          || !hasRecordByTimestamp.computeIfAbsent(
              timestamp, _ -> store.get(ChangeLog.createKey(placementKey, timestamp, 0)) != null)) {
        records.addEntry(entry, timestamp);
        byteCount += entry.value().size();
      }
      deleteKey(entry.key());
    }
    records.addRecords(store, writes);
  }

  /** A record with only references and forwardings was not stored beside index keys. */
  private static boolean mayLackRecord(SortedEntries.Entry entry) {
    return TreeKeys.isReferenceKey(entry.key())
        || (TreeKeys.isHeaderKey(entry.key())
            && !Messages.parse(StoredHeader.parser(), entry.value()).getMergedInto().isEmpty());
  }

  private static long getTimestamp(SortedEntries.Entry entry) {
    return TreeBackup.getCommitTimestamp(entry.key(), entry.value().toByteArray());
  }

  private void deleteKey(byte[] key) {
    writes.addDeletedKeys(UnsafeByteOperations.unsafeWrap(key));
    byteCount += key.length;
  }

  private static byte[] createFirstKey(KeySpace space) {
    return space.startKey().addLong(0).build();
  }

  private static byte[] createRootMarkerKey() {
    return TreeKeys.createIndexMarkerKey(NodeId.ROOT.placementKey());
  }
}
