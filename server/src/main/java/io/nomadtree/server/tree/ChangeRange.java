package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.HeaderWrite;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What {@link NetChanges} needs of consecutive records of a partition. For one thread. */
final class ChangeRange {
  private static final int READ_BYTES = 1 << 20;

  /** It keeps no reference to its record. The {@code value} of a relative write is null. */
  record LastWrite(Cell cell, long timestamp, @Nullable ByteString value) {
    static LastWrite of(EncodedFieldWrite write) {
      return new LastWrite(
          write.getCell(),
          write.getTimestamp(),
          write.isRelative()
              ? null
              : ByteString.copyFrom(write.getOperand().asReadOnlyByteBuffer()));
    }

    long getHeapBytes() {
      return NetChanges.HEAP_BYTES_PER_FIELD + (value == null ? 0L : value.size());
    }
  }

  /** In the order of the records, which keeps the writes of one block together. */
  final Map<Cell, LastWrite> lastWrites = new LinkedHashMap<>();

  final LongStream.Builder timestamps = LongStream.builder();
  final List<Long> structureTimestamps = new ArrayList<>(0);
  final List<Long> headerTimestamps = new ArrayList<>(0);
  final ChangedSubtrees.@Nullable Batch marks;
  private long heapBytes;

  ChangeRange(boolean needsMarks) {
    marks = needsMarks ? new ChangedSubtrees.Batch() : null;
  }

  /** Reads the records in {@code (from, to]}. Returns false once they pass {@code maxBytes}. */
  boolean readRecords(TreeReader reader, long placementKey, long from, long to, long maxBytes) {
    ChangeLog.Position position = new ChangeLog.Position(from + 1, 0);
    while (position != null) {
      ChangeLog.Page page =
          reader.getChangeLog().read(placementKey, position, to, READ_BYTES, _ -> false);
      for (EncodedWrite write : page.writes()) {
        timestamps.add(write.getTimestamp());
        addStructure(reader, write);
        write.forEachField(this::addField);
      }
      if (heapBytes > maxBytes) {
        return false;
      }
      position = page.next();
    }
    if (marks != null) {
      for (LastWrite last : lastWrites.values()) {
        marks.addFieldWrite(last.cell.node(), last.timestamp);
      }
    }
    return true;
  }

  private void addField(EncodedFieldWrite field) {
    LastWrite last = LastWrite.of(field);
    LastWrite previous = lastWrites.put(field.getCell(), last);
    heapBytes += last.getHeapBytes() - (previous == null ? 0 : previous.getHeapBytes());
  }

  private void addStructure(TreeReader reader, EncodedWrite write) {
    long timestamp = write.getTimestamp();
    ChangedSubtrees.Batch batch = marks;
    if (write.hasBlocks() || write.hasHeaders()) {
      addTimestamp(structureTimestamps, timestamp);
    }
    for (HeaderWrite header : write.parseHeaders()) {
      NodeId node = NodeId.of(header.getNode());
      Header first = reader.getHistory(node).headers().getFirst();
      if (!first.writer().equals(Writer.of(header.getHeader().getWriter()))) {
        addTimestamp(headerTimestamps, timestamp);
      }
      if (batch != null) {
        batch.addHeaderWrite(node, timestamp);
      }
    }
    if (batch != null) {
      write.forEachBlock(
          block -> block.forEachOuterParent(parent -> batch.addInsert(parent, timestamp)));
    }
  }

  private void addTimestamp(List<Long> sorted, long timestamp) {
    if (sorted.isEmpty() || sorted.getLast() != timestamp) {
      sorted.add(timestamp);
      heapBytes += NetChanges.HEAP_BYTES_PER_TIMESTAMP;
    }
  }
}
