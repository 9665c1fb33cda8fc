package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.NodeId;
import io.nomadtree.server.storage.RangeCursor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Reads the change index, from {@link ChangeTail} where those are complete. */
public final class ChangeLog {
  /** The key of a record within its partition. */
  public record Position(long timestamp, int partIndex) {}

  /**
   * Consecutive writes to one partition.
   *
   * @param next the record that follows them in the requested range, or null
   */
  public record Page(List<EncodedWrite> writes, long byteCount, @Nullable Position next) {}

  private final RangeCursor cursor;
  private final ChangeTail changeTail;

  ChangeLog(RangeCursor cursor, ChangeTail changeTail) {
    this.changeTail = changeTail;
    this.cursor = cursor;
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
    List<ChangeTail.Change> recent = changeTail.list(placementKey, from, NodeHistory.LATEST);
    if (recent != null) {
      return recent.isEmpty() ? NodeHistory.LATEST : recent.getFirst().timestamp();
    }
    cursor.seek(createKey(placementKey, from + 1, 0));
    return cursor.isWithin(getPrefix(placementKey))
        ? getTimestamp(cursor.getKey())
        : NodeHistory.LATEST;
  }

  /**
   * Reads from {@code start} up to {@code to}. It stops after {@code maxBytes}, or before a later
   * record whose timestamp {@code isBoundary}.
   */
  public Page read(
      long placementKey, Position start, long to, int maxBytes, LongPredicate isBoundary) {
    List<ChangeTail.Change> recent = changeTail.list(placementKey, start.timestamp - 1, to);
    Iterator<ChangeTail.Change> changes =
        recent != null ? recent.iterator() : iterateStored(placementKey, start, to);
    List<EncodedWrite> writes = new ArrayList<>();
    long byteCount = 0;
    while (changes.hasNext()) {
      ChangeTail.Change change = changes.next();
      if (change.timestamp() == start.timestamp && change.partIndex() < start.partIndex) {
        continue;
      }
      if (byteCount >= maxBytes || (byteCount > 0 && isBoundary.test(change.timestamp()))) {
        return new Page(writes, byteCount, new Position(change.timestamp(), change.partIndex()));
      }
      writes.add(new EncodedWrite(change.write()));
      byteCount += change.write().size() + writes.getLast().getUnpackingBytes();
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

  private Iterator<ChangeTail.Change> iterateStored(long placementKey, Position start, long to) {
    byte[] prefix = getPrefix(placementKey);
    cursor.seek(createKey(placementKey, start.timestamp, start.partIndex));
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return cursor.isWithin(prefix) && getTimestamp(cursor.getKey()) <= to;
      }

      @Override
      public ChangeTail.Change next() {
        byte[] key = cursor.getKey();
        ByteString write = UnsafeByteOperations.unsafeWrap(cursor.getValue());
        cursor.next();
        int partIndex = ByteBuffer.wrap(key).getInt(key.length - Integer.BYTES);
        return new ChangeTail.Change(getTimestamp(key), partIndex, write);
      }
    };
  }

  private static byte[] getPrefix(long placementKey) {
    return TreeKeys.createChangePrefix().addLong(placementKey).build();
  }
}
