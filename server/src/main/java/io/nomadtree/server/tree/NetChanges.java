package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Scope;
import io.nomadtree.core.codec.WireWriter;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.NodeUpdate;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.tree.ChangeRange.LastWrite;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A summary of a range of a busy partition's change index: the last change of each field, and the
 * commits that changed structure. With it, a download of hot counters costs the counters, however
 * often they changed. For a scope that carries little of the partition, {@link #select} returns the
 * part that can concern it. Downloads extend the range, and only over snapshots that are final.
 * Thread-safe.
 */
public final class NetChanges {
  static final int HEAP_BYTES_PER_FIELD = 250;
  static final int HEAP_BYTES_PER_TIMESTAMP = 64;

  /** A selection of up to this many items is always worthwhile. */
  private static final int MIN_SELECTION_BUDGET = 16;

  /** Above the indexed items divided by this, reading everything costs little more. */
  private static final int SELECTION_BUDGET_DIVISOR = 16;

  /**
   * The last change of a field.
   *
   * @param header the node's, at that change. It costs a read of the node's block, so only an
   *     indexed summary has it
   * @param update a serialized {@link Changes} with the new value, which nobody modifies
   */
  @SuppressWarnings("ArrayRecordComponent") // A ByteString would cost a further cache miss.
  public record FieldChange(Cell cell, long timestamp, @Nullable Header header, byte[] update) {}

  /** {@code lastCell} is null unless the listing has ended there because of its size. */
  public record Listing(List<FieldChange> changes, @Nullable Cell lastCell) {}

  private final long placementKey;
  private final SortedFieldChanges fields = new SortedFieldChanges();
  private final NavigableSet<Long> structureTimestamps = new TreeSet<>();
  private final NavigableSet<Long> headerTimestamps = new TreeSet<>();
  private final @Nullable ChangedSubtrees subtrees;

  private final AtomicReference<@Nullable CompletableFuture<Void>> downwardExtension =
      new AtomicReference<>();

  /** Of all records in the range, in ascending order. */
  private long[] timestamps = {};

  private int timestampCount;
  private boolean isSelection;
  private volatile long coveredFrom;
  private long coveredTo;
  private volatile long heapBytes;

  /** A range that starts below it is assumed to be too large. */
  private volatile long lowestFrom;

  /** Only a summary that {@code isIndexed} can {@link #select}. */
  NetChanges(long placementKey, long timestamp, boolean isIndexed) {
    this.placementKey = placementKey;
    subtrees = isIndexed ? new ChangedSubtrees(placementKey) : null;
    coveredFrom = timestamp;
    coveredTo = timestamp;
  }

  /**
   * Appends to a serialized {@link Changes} the update of a field to a serialized {@link Value}.
   */
  public static void writeUpdate(WireWriter output, Cell cell, ByteString value) {
    byte[] name = cell.name().getBytes(StandardCharsets.UTF_8);
    beginUpdate(output, cell.node(), name, 0, name.length, value.size()).addContent(value);
  }

  /** As {@link #writeUpdate}, up to the value's {@code valueSize} bytes, which the caller adds. */
  static WireWriter beginUpdate(
      WireWriter output, NodeId node, byte[] name, int nameStart, int nameLength, int valueSize) {
    int fieldSize = WireWriter.computeSize(nameLength) + WireWriter.computeSize(valueSize);
    int updateSize = WireWriter.computeSize(NodeId.BYTE_COUNT) + WireWriter.computeSize(fieldSize);
    return output
        .beginField(Changes.UPDATES_FIELD_NUMBER, updateSize)
        .addField(NodeUpdate.ID_FIELD_NUMBER, node)
        .beginField(NodeUpdate.FIELDS_FIELD_NUMBER, fieldSize)
        .beginField(Field.NAME_FIELD_NUMBER, nameLength)
        .addContent(name, nameStart, nameLength)
        .beginField(Field.VALUE_FIELD_NUMBER, valueSize);
  }

  /** Returns an empty summary that refuses the ranges for which this one was too large. */
  NetChanges createSuccessor(long timestamp) {
    NetChanges successor = new NetChanges(placementKey, timestamp, isIndexed());
    successor.lowestFrom = lowestFrom;
    return successor;
  }

  /**
   * Returns whether it, or a predecessor, was too large for a range like that after {@code from}.
   */
  boolean refusesRange(long from) {
    return from < lowestFrom;
  }

  boolean isIndexed() {
    return subtrees != null;
  }

  /** Returns whether this is a result of {@link #select} that omits changes. */
  public synchronized boolean isSelection() {
    return isSelection;
  }

  long getHeapBytes() {
    return heapBytes;
  }

  /**
   * Extends the range to include {@code (from, to]}, unless the summary would pass {@code
   * maxBytes}, and returns whether it did. It throws {@link PendingSummaryException} while another
   * thread lowers the start of the range, and {@code from} is below that.
   */
  boolean cover(TreeReader reader, long from, long to, long maxBytes) {
    return (from >= coveredFrom || extendDownward(reader, from, maxBytes))
        && extendUpward(reader, to, maxBytes);
  }

  /** Those records can be many and cold, so it reads them without the monitor. */
  private boolean extendDownward(TreeReader reader, long from, long maxBytes) {
    CompletableFuture<Void> extension = new CompletableFuture<>();
    CompletableFuture<Void> running = downwardExtension.compareAndExchange(null, extension);
    if (running != null) {
      throw new PendingSummaryException(running);
    }
    // Another download can have started the range above the last commit that reader has.
    try (TreeReader current = reader.openNewReader()) {
      if (from < coveredFrom && add(current, from, coveredFrom, maxBytes)) {
        coveredFrom = from;
      }
      return from >= coveredFrom;
    } finally {
      downwardExtension.set(null);
      extension.complete(null);
    }
  }

  private synchronized boolean extendUpward(TreeReader reader, long to, long maxBytes) {
    if (to > coveredTo && add(reader, coveredTo, to, maxBytes)) {
      coveredTo = to;
    }
    return to <= coveredTo;
  }

  private boolean add(TreeReader reader, long from, long to, long maxBytes) {
    ChangeRange range = new ChangeRange(isIndexed());
    boolean isRead = range.readRecords(reader, placementKey, from, to, maxBytes);
    long[] added = range.timestamps.build().toArray();
    if (isRead && addRange(reader, range, added, maxBytes)) {
      return true;
    }
    raiseLowestFrom(added);
    return false;
  }

  /** The next attempt starts after half of the records, so that few attempts read each record. */
  private synchronized void raiseLowestFrom(long[] added) {
    if (added.length + timestampCount > 0) {
      long median =
          added.length > timestampCount ? added[added.length / 2] : timestamps[timestampCount / 2];
      lowestFrom = Math.max(lowestFrom, median);
    }
  }

  private synchronized boolean addRange(
      TreeReader reader, ChangeRange range, long[] addedTimestamps, long maxBytes) {
    int previousCount = structureTimestamps.size() + headerTimestamps.size();
    structureTimestamps.addAll(range.structureTimestamps);
    headerTimestamps.addAll(range.headerTimestamps);
    int addedCount = structureTimestamps.size() + headerTimestamps.size() - previousCount;
    addHeapBytes((long) HEAP_BYTES_PER_TIMESTAMP * addedCount);
    if (heapBytes > maxBytes || !addFields(reader, range.lastWrites.values(), maxBytes)) {
      return false;
    }
    if (subtrees != null && range.marks != null) {
      long previousBytes = subtrees.getHeapBytes();
      subtrees.addBatch(reader, range.marks);
      addHeapBytes(subtrees.getHeapBytes() - previousBytes);
    }
    // Last, because a range whose reads have failed is added again.
    addTimestamps(addedTimestamps);
    return true;
  }

  /** {@code added} is sorted, and lies entirely above or below the present timestamps. */
  private void addTimestamps(long[] added) {
    int count = timestampCount + added.length;
    if (count > timestamps.length) {
      addHeapBytes((2L * count - timestamps.length) * Long.BYTES);
      timestamps = Arrays.copyOf(timestamps, 2 * count);
    }
    boolean isBelow = added.length > 0 && timestampCount > 0 && added[0] < timestamps[0];
    if (isBelow) {
      System.arraycopy(timestamps, 0, timestamps, added.length, timestampCount);
    }
    System.arraycopy(added, 0, timestamps, isBelow ? 0 : timestampCount, added.length);
    timestampCount = count;
  }

  /** Returns the first commit above {@code from}, which is in the range, or else LATEST. */
  public synchronized long findFirstChange(long from) {
    int found = Arrays.binarySearch(timestamps, 0, timestampCount, from + 1);
    int index = found >= 0 ? found : -found - 1;
    return index < timestampCount ? timestamps[index] : NodeHistory.LATEST;
  }

  /**
   * Returns a summary of the changes in {@code (from, to]} to {@code top}, to the kept nodes below
   * it and to their children. It returns this one if that would omit little.
   *
   * @param keptScopes returns the scope of a node whose changes the caller takes one by one, or
   *     null
   */
  public synchronized NetChanges select(
      Ancestry ancestry,
      NodeId top,
      Function<NodeId, @Nullable Scope> keptScopes,
      long from,
      long to) {
    if (subtrees == null) {
      return this;
    }
    NetChanges selection = new NetChanges(placementKey, from, false);
    selection.isSelection = true;
    int budget = MIN_SELECTION_BUDGET + subtrees.getItemCount() / SELECTION_BUDGET_DIVISOR;
    List<FieldChange> selectedFields = new ArrayList<>();
    Set<NodeId> visited = new HashSet<>(List.of(top));
    Deque<NodeId> pending = new ArrayDeque<>(visited);
    while (!pending.isEmpty()) {
      NodeId node = pending.remove();
      selection.addHeaders(ancestry.getHistory(node), from, to);
      Scope scope = keptScopes.apply(node);
      if (scope != null && scope.carriesFields()) {
        listFieldsOf(node, from, selectedFields);
      }
      ChangedSubtrees.Parent parent = subtrees.findParent(node);
      if (parent == null || scope == null || !scope.carriesAnyChild()) {
        continue;
      }
      budget -= parent.getItemCount();
      if (budget < 0) {
        return this;
      }
      selection.structureTimestamps.addAll(parent.insertTimestamps.subSet(from, false, to, true));
      parent.lastChangesByChild.forEach(
          (child, timestamp) -> {
            if (timestamp > from && visited.add(child)) {
              pending.add(child);
            }
          });
    }
    selection.fields.insertAll(selectedFields);
    return selection;
  }

  private void addHeaders(NodeHistory history, long from, long to) {
    for (int i = 0; i < history.headers().size(); i++) {
      long timestamp = history.headers().get(i).writer().timestamp();
      if (timestamp > from && timestamp <= to) {
        structureTimestamps.add(timestamp);
        if (i > 0) {
          headerTimestamps.add(timestamp);
        }
      }
    }
  }

  private void listFieldsOf(NodeId node, long from, List<FieldChange> output) {
    int found = fields.search(new Cell(node, ""));
    for (int i = found >= 0 ? found : -found - 1;
        i < fields.getCount() && fields.get(i).cell.node().equals(node);
        i++) {
      if (fields.get(i).timestamp > from) {
        output.add(fields.get(i));
      }
    }
  }

  /**
   * Returns false once the results of relative writes, which the caller could not count, pass
   * {@code maxBytes}.
   */
  private boolean addFields(TreeReader reader, Collection<LastWrite> lastWrites, long maxBytes) {
    List<FieldChange> added = new ArrayList<>();
    WireWriter scratch = new WireWriter(0);
    long addedBytes = 0;
    long resultBytes = 0;
    for (LastWrite last : lastWrites) {
      Cell cell = last.cell();
      long timestamp = last.timestamp();
      int index = fields.search(cell);
      if (index >= 0 && fields.get(index).timestamp >= timestamp) {
        continue;
      }
      Header header = null;
      if (isIndexed()) {
        header =
            index >= 0 && headerTimestamps.higher(fields.get(index).timestamp) == null
                ? fields.get(index).header
                : reader.getHistory(cell.node()).getAt(timestamp);
      }
      scratch.truncate(0);
      writeUpdate(
          scratch,
          cell,
          last.value() != null ? last.value() : reader.readVersionValue(cell, timestamp));
      byte[] update = scratch.buildByteString().toByteArray();
      FieldChange change = new FieldChange(cell, timestamp, header, update);
      if (index >= 0) {
        addedBytes += update.length - fields.get(index).update.length;
        fields.set(index, change);
      } else {
        addedBytes += update.length + HEAP_BYTES_PER_FIELD;
        added.add(change);
      }
      resultBytes += last.value() == null ? update.length : 0;
      if (resultBytes > maxBytes) {
        break;
      }
    }
    fields.insertAll(added);
    addHeapBytes(addedBytes);
    return resultBytes <= maxBytes;
  }

  private synchronized void addHeapBytes(long byteCount) {
    heapBytes += byteCount;
  }

  public synchronized int getFieldCount() {
    return fields.getCount();
  }

  /** Returns whether a node was moved, renamed, ended or reopened in {@code (from, to]}. */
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
  public List<FieldChange> listFields(
      LongPredicate isNeeded, @Nullable Cell after, @Nullable Cell last, long maxBytes) {
    return copyFields(isNeeded, after, last, maxBytes, 0, new WireWriter(0)).changes;
  }

  /** As {@link #listFields}, but the updates up to {@code copiedThrough} go to {@code output}. */
  public synchronized Listing copyFields(
      LongPredicate isNeeded,
      @Nullable Cell after,
      @Nullable Cell last,
      long maxBytes,
      long copiedThrough,
      WireWriter output) {
    return fields.list(isNeeded, after, last, maxBytes, copiedThrough, output);
  }
}
