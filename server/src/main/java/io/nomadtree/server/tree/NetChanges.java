package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.WireWriter;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.NodeUpdate;
import io.nomadtree.protocol.Value;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A summary of a range of a busy partition's change index: the last change of each field, and the
 * commits that changed structure. With it, a download of hot counters costs the counters, however
 * often they changed. Downloads extend the range, and only over snapshots that are final.
 * Thread-safe.
 */
public final class NetChanges {
  private static final int READ_BYTES = 1 << 20;
  private static final int HEAP_BYTES_PER_FIELD = 250;
  private static final int HEAP_BYTES_PER_TIMESTAMP = 64;
  private static final Comparator<Cell> CELL_ORDER =
      Comparator.comparing(Cell::node).thenComparing(Cell::name);

  /**
   * The last change of a field.
   *
   * @param header the node's, at that change
   * @param update a serialized {@link Changes} with the new value
   */
  public record FieldChange(Cell cell, long timestamp, Header header, ByteString update) {}

  private final long placementKey;
  private final NavigableMap<Cell, FieldChange> fields = new TreeMap<>(CELL_ORDER);
  private final NavigableSet<Long> structureTimestamps = new TreeSet<>();
  private final NavigableSet<Long> headerTimestamps = new TreeSet<>();
  private long coveredFrom;
  private long coveredTo;
  private volatile long heapBytes;

  NetChanges(long placementKey, long timestamp) {
    this.placementKey = placementKey;
    coveredFrom = timestamp;
    coveredTo = timestamp;
  }

  /** Returns a serialized {@link Changes} that sets one field to a serialized {@link Value}. */
  public static ByteString encodeUpdate(Cell cell, ByteString value) {
    ByteString name = ByteString.copyFromUtf8(cell.name());
    int fieldSize = WireWriter.computeSize(name.size()) + WireWriter.computeSize(value.size());
    int updateSize = WireWriter.computeSize(NodeId.BYTE_COUNT) + WireWriter.computeSize(fieldSize);
    return UnsafeByteOperations.unsafeWrap(
        new WireWriter(WireWriter.computeSize(updateSize))
            .beginField(Changes.UPDATES_FIELD_NUMBER, updateSize)
            .addField(NodeUpdate.ID_FIELD_NUMBER, cell.node().toBytes())
            .beginField(NodeUpdate.FIELDS_FIELD_NUMBER, fieldSize)
            .addField(Field.NAME_FIELD_NUMBER, name)
            .addField(Field.VALUE_FIELD_NUMBER, value)
            .build());
  }

  long getHeapBytes() {
    return heapBytes;
  }

  /**
   * Extends the range to include {@code (from, to]}, unless the summary would pass {@code
   * maxBytes}, and returns whether it did.
   */
  synchronized boolean cover(TreeReader reader, long from, long to, long maxBytes) {
    if (from < coveredFrom && add(reader, from, coveredFrom, maxBytes)) {
      coveredFrom = from;
    }
    if (to > coveredTo && add(reader, coveredTo, to, maxBytes)) {
      coveredTo = to;
    }
    return coveredFrom <= from && to <= coveredTo;
  }

  private boolean add(TreeReader reader, long from, long to, long maxBytes) {
    Map<Cell, EncodedFieldWrite> lastWrites = new HashMap<>();
    ChangeLog.Position position = new ChangeLog.Position(from + 1, 0);
    AtomicLong addedBytes = new AtomicLong();
    while (position != null) {
      ChangeLog.Page page =
          reader.getChangeLog().read(placementKey, position, to, READ_BYTES, _ -> false);
      for (EncodedWrite write : page.writes()) {
        addStructure(write);
        write.forEachField(
            field -> {
              if (lastWrites.put(field.getCell(), field) == null) {
                addedBytes.addAndGet(HEAP_BYTES_PER_FIELD + field.getOperand().size());
              }
            });
      }
      if (Math.max(heapBytes, addedBytes.get()) > maxBytes) {
        return false;
      }
      position = page.next();
    }
    lastWrites.forEach((cell, last) -> addField(reader, cell, last));
    return true;
  }

  private void addStructure(EncodedWrite write) {
    long timestamp = write.getTimestamp();
    if ((write.hasBlocks() || write.hasHeaders()) && structureTimestamps.add(timestamp)) {
      addHeapBytes(HEAP_BYTES_PER_TIMESTAMP);
    }
    if (write.hasHeaders() && headerTimestamps.add(timestamp)) {
      addHeapBytes(HEAP_BYTES_PER_TIMESTAMP);
    }
  }

  private void addField(TreeReader reader, Cell cell, EncodedFieldWrite last) {
    FieldChange known = fields.get(cell);
    if (known == null || known.timestamp < last.getTimestamp()) {
      Header header =
          Objects.requireNonNull(reader.getHistory(cell.node()).getAt(last.getTimestamp()));
      ByteString update = encodeUpdate(cell, reader.readWrittenValue(last, last.getTimestamp()));
      fields.put(cell, new FieldChange(cell, last.getTimestamp(), header, update));
      addHeapBytes(update.size() + (known == null ? HEAP_BYTES_PER_FIELD : -known.update.size()));
    }
  }

  private synchronized void addHeapBytes(long byteCount) {
    heapBytes += byteCount;
  }

  public synchronized int getFieldCount() {
    return fields.size();
  }

  /** Returns whether a move, rename, delete, merge or ensure committed in {@code (from, to]}. */
  public synchronized boolean hasHeaderChanges(long from, long to) {
    Long next = headerTimestamps.higher(from);
    return next != null && next <= to;
  }

  /** Returns the first commit from {@code timestamp} on that wrote nodes or headers, or LATEST. */
  public synchronized long findStructureChange(long timestamp) {
    return Objects.requireNonNullElse(structureTimestamps.ceiling(timestamp), NodeHistory.LATEST);
  }

  /**
   * Returns, in cell order, the fields for whose last known change {@code isNeeded} holds, until
   * they pass {@code maxBytes}. That change can be above the caller's watermark.
   *
   * @param after the last cell of the previous call, or null
   * @param last the last cell to consider, or null
   */
  public synchronized List<FieldChange> listFields(
      LongPredicate isNeeded, @Nullable Cell after, @Nullable Cell last, long maxBytes) {
    NavigableMap<Cell, FieldChange> range = after == null ? fields : fields.tailMap(after, false);
    List<FieldChange> changes = new ArrayList<>();
    long byteCount = 0;
    for (FieldChange change : (last == null ? range : range.headMap(last, true)).values()) {
      if (isNeeded.test(change.timestamp)) {
        changes.add(change);
        byteCount += change.update.size();
        if (byteCount >= maxBytes) {
          break;
        }
      }
    }
    return changes;
  }
}
