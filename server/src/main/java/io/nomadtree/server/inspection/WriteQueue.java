package io.nomadtree.server.inspection;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.HistoryQuery;
import io.nomadtree.server.proto.StoredFieldVersion;
import io.nomadtree.server.proto.StoredWriter;
import io.nomadtree.server.runtime.MemoryAccount;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.TreeReader;
import io.nomadtree.server.tree.Writer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The writes to one node, newest first, for one page of its history. It holds only the fields that
 * the page can reach. Not thread-safe.
 */
final class WriteQueue {
  /** Past this, the queue drops the fields of the oldest commit, unless that is the only one. */
  private static final int MAX_FIELD_COUNT = 50_000;

  private static final int HEAP_BYTES_PER_FIELD = 400;

  /** One commit, and the names of the fields that it wrote. */
  record Version(StoredWriter writer, List<String> fields) {}

  /** A write to the node's existence and position, which has a {@code writer}, or to a field. */
  private record Write(long timestamp, @Nullable Writer writer, @Nullable FieldWriters field) {}

  /** Reads the writers of one field backward in time, in growing batches. */
  private static final class FieldWriters {
    private static final int MAX_BATCH_SIZE = 256;

    private final TreeReader reader;
    private final Cell cell;
    private final Deque<StoredWriter> batch = new ArrayDeque<>(1);
    private int batchSize = 1;

    FieldWriters(TreeReader reader, Cell cell) {
      this.reader = reader;
      this.cell = cell;
    }

    /** Returns the last writer up to {@code timestamp}, which must not exceed the previous one. */
    @Nullable StoredWriter findWriter(long timestamp) {
      while (!batch.isEmpty() && batch.getFirst().getTimestamp() > timestamp) {
        batch.removeFirst();
      }
      if (batch.isEmpty()) {
        reader.forEachVersion(
            cell,
            timestamp,
            batchSize,
            0,
            stored -> batch.add(Messages.parse(StoredFieldVersion.parser(), stored).getWriter()));
        batchSize = Math.min(2 * batchSize, MAX_BATCH_SIZE);
      }
      return batch.peekFirst();
    }
  }

  private final PriorityQueue<Write> writes =
      new PriorityQueue<>(Comparator.comparingLong(write -> -write.timestamp));

  private final NavigableMap<Long, List<String>> fieldsByLastWrite = new TreeMap<>();
  private int fieldCount;

  /** The newest commit whose fields were dropped, or 0. */
  private long droppedTimestamp;

  /** Lists the structural writes up to the end of {@code query}, and each field's last one. */
  WriteQueue(TreeReader reader, MemoryAccount memory, HistoryQuery query) {
    NodeId node = NodeId.of(query.getNode());
    List<Header> headers = reader.getHistory(node).headers();
    for (Header header : headers) {
      addStructuralWrite(header.writer(), query.getTo());
      // The delete of an ancestor leaves no tombstone on this node.
      Header end = header.isCreation() ? reader.findEndOfInterval(node, header) : null;
      if (end != null) {
        addStructuralWrite(end.writer(), query.getTo());
      }
    }
    if (!headers.isEmpty()) {
      reader
          .getNodes()
          .forEachLastWrite(
              node,
              headers.getFirst(),
              query.getTo(),
              (field, timestamp) -> addLastWrite(field, timestamp, query.getMaxCount()));
    }
    memory.addBytes((long) HEAP_BYTES_PER_FIELD * fieldCount);
    for (Map.Entry<Long, List<String>> entry : fieldsByLastWrite.entrySet()) {
      for (String field : entry.getValue()) {
        writes.add(
            new Write(entry.getKey(), null, new FieldWriters(reader, new Cell(node, field))));
      }
    }
  }

  /** Returns the timestamp of the next commit, or 0. */
  long getNextTimestamp() {
    return Math.max(droppedTimestamp, writes.isEmpty() ? 0 : writes.element().timestamp);
  }

  /** Returns whether the queue has all writes of the next commit. It has those of the first. */
  boolean isNextComplete() {
    return getNextTimestamp() > droppedTimestamp;
  }

  /** Removes the next commit. Returns null if it has been pruned. */
  @Nullable Version removeNext() {
    long timestamp = getNextTimestamp();
    Write first = writes.element();
    StoredWriter writer =
        first.field != null
            ? first.field.findWriter(timestamp)
            : Objects.requireNonNull(first.writer).toStored();
    List<String> fields = new ArrayList<>();
    while (!writes.isEmpty() && writes.element().timestamp == timestamp) {
      FieldWriters field = writes.remove().field;
      if (field != null) {
        fields.add(field.cell.name());
        StoredWriter previous = field.findWriter(timestamp - 1);
        if (previous != null) {
          writes.add(new Write(previous.getTimestamp(), null, field));
        }
      }
    }
    return writer == null ? null : new Version(writer, fields);
  }

  private void addStructuralWrite(Writer writer, long maxTimestamp) {
    if (writer.timestamp() <= maxTimestamp) {
      writes.add(new Write(writer.timestamp(), writer, null));
    }
  }

  private void addLastWrite(String field, long timestamp, int maxCommitCount) {
    if (timestamp <= droppedTimestamp) {
      return;
    }
    fieldsByLastWrite.computeIfAbsent(timestamp, _ -> new ArrayList<>()).add(field);
    fieldCount++;
    while (fieldsByLastWrite.size() > 1
        && (fieldsByLastWrite.size() > maxCommitCount || fieldCount > MAX_FIELD_COUNT)) {
      Map.Entry<Long, List<String>> oldest = fieldsByLastWrite.pollFirstEntry();
      droppedTimestamp = oldest.getKey();
      fieldCount -= oldest.getValue().size();
    }
  }
}
