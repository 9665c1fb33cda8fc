package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.NodeId;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.RangeCursor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the records that change the tree, from the {@link ChangeTail} as far as it has them. */
public final class ChangeLog {
  /** The key of a record within its partition. */
  public record Position(long timestamp, int partIndex) {
    static final Comparator<Position> ORDER =
        Comparator.comparingLong(Position::timestamp).thenComparingInt(Position::partIndex);
  }

  /**
   * Consecutive writes to one partition.
   *
   * @param next the record that follows them in the requested range, or null
   */
  public record Page(List<EncodedWrite> writes, long byteCount, @Nullable Position next) {}

  /** A seek is cheaper than more gets. */
  static final int MAX_GET_COUNT = 16;

  private final PartitionReader reader;
  private final ChangeTail changeTail;

  ChangeLog(PartitionReader reader) {
    this.reader = reader;
    changeTail = reader.getCache().changeTail;
  }

  /** Returns null if the store lacks the record. */
  public static @Nullable EncodedWrite loadRecord(
      KeyValueStore store, long placementKey, Position position) {
    byte[] value = store.get(createKey(placementKey, position.timestamp, position.partIndex));
    return value == null ? null : new EncodedWrite(UnsafeByteOperations.unsafeWrap(value));
  }

  static byte[] createKey(long placementKey, long timestamp, int partIndex) {
    return TreeKeys.createChangePrefix()
        .addLong(placementKey)
        .addLong(timestamp)
        .addInt(partIndex)
        .build();
  }

  static long getTimestamp(byte[] key) {
    return ByteBuffer.wrap(key).getLong(1 + Long.BYTES);
  }

  /** Returns the first commit timestamp in a partition above {@code from}, or LATEST. */
  public long findFirstChange(long placementKey, long from) {
    ChangeTail.Listing recent = changeTail.list(placementKey, from, NodeHistory.LATEST);
    if (recent.isComplete()) {
      return recent.changes().isEmpty()
          ? NodeHistory.LATEST
          : recent.changes().getFirst().timestamp();
    }
    List<Position> positions = listPositions(placementKey, from, NodeHistory.LATEST);
    if (positions != null) {
      return positions.isEmpty() ? NodeHistory.LATEST : positions.getFirst().timestamp;
    }
    EncodedWrite first =
        scanStored(placementKey, new Position(from + 1, 0), NodeHistory.LATEST).get();
    return first == null ? NodeHistory.LATEST : first.getTimestamp();
  }

  /**
   * Reads from {@code start} up to {@code to}. It stops after {@code maxBytes}, or before a later
   * record whose timestamp {@code isBoundary}.
   */
  public Page read(
      long placementKey, Position start, long to, int maxBytes, LongPredicate isBoundary) {
    Supplier<@Nullable EncodedWrite> records = scan(placementKey, start, to);
    List<EncodedWrite> writes = new ArrayList<>();
    long byteCount = 0;
    for (EncodedWrite record; (record = records.get()) != null; ) {
      if (record.getTimestamp() == start.timestamp && record.getPartIndex() < start.partIndex) {
        continue;
      }
      if (byteCount >= maxBytes || (byteCount > 0 && isBoundary.test(record.getTimestamp()))) {
        return new Page(writes, byteCount, record.getPosition());
      }
      writes.add(record);
      byteCount += record.getSerialized().size() + record.getUnpackingBytes();
    }
    return new Page(writes, byteCount, null);
  }

  /**
   * Returns the nodes whose fields changed in {@code (from, to]}, or null if anything else in the
   * partition changed or the records exceed {@code maxBytes}.
   */
  public @Nullable Set<NodeId> findNodesWithFieldChanges(
      long placementKey, long from, long to, int maxBytes) {
    Page page = read(placementKey, new Position(from + 1, 0), to, maxBytes, _ -> false);
    if (page.next != null || page.writes.stream().anyMatch(EncodedWrite::changesStructure)) {
      return null;
    }
    Set<NodeId> nodes = new HashSet<>();
    page.writes.forEach(write -> write.forEachField(field -> nodes.add(field.getCell().node())));
    return nodes;
  }

  /** Returns a source of the records from the commit of {@code start} on, which ends with null. */
  private Supplier<@Nullable EncodedWrite> scan(long placementKey, Position start, long to) {
    ChangeTail.Listing recent = changeTail.list(placementKey, start.timestamp - 1, to);
    if (recent.isComplete()) {
      Iterator<ChangeTail.Change> changes = recent.changes().iterator();
      return () -> changes.hasNext() ? new EncodedWrite(changes.next().write()) : null;
    }
    List<Position> listed = listPositions(placementKey, start.timestamp - 1, to);
    if (listed == null || listed.size() - recent.changes().size() > MAX_GET_COUNT) {
      return scanStored(placementKey, start, to);
    }
    Map<Position, ByteString> writesByPosition = new HashMap<>();
    for (ChangeTail.Change change : recent.changes()) {
      writesByPosition.put(new Position(change.timestamp(), change.partIndex()), change.write());
    }
    Iterator<Position> positions = listed.iterator();
    return () -> {
      EncodedWrite record = null;
      while (record == null && positions.hasNext()) {
        Position position = positions.next();
        ByteString write = writesByPosition.get(position);
        record =
            write != null ? new EncodedWrite(write) : reader.loadRecord(placementKey, position);
      }
      return record;
    };
  }

  private @Nullable List<Position> listPositions(long placementKey, long from, long to) {
    return reader.getPartition(placementKey).queryRecords(recent -> recent.listChanges(from, to));
  }

  private Supplier<@Nullable EncodedWrite> scanStored(long placementKey, Position start, long to) {
    byte[] prefix = TreeKeys.createChangePrefix().addLong(placementKey).build();
    RangeCursor cursor = reader.getStoreCursor();
    cursor.seek(createKey(placementKey, start.timestamp, start.partIndex));
    return () -> {
      while (cursor.isWithin(prefix) && getTimestamp(cursor.getKey()) <= to) {
        EncodedWrite record = new EncodedWrite(UnsafeByteOperations.unsafeWrap(cursor.getValue()));
        cursor.next();
        if (record.changesTree()) {
          return record;
        }
      }
      return null;
    };
  }
}
