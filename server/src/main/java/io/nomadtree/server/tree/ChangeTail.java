package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.runtime.NodeMemory;
import io.nomadtree.server.storage.RecordArena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The latest records of a leader's change index, in the heap, so that a download from a recent
 * watermark needs no seek. The records of one {@link ChangeFilter} slot form a chain from the
 * newest back. Each holds the slot's change bound from before it was added, which tells a reader
 * when it has seen every change above its watermark. One thread adds; any thread reads.
 */
final class ChangeTail {
  /** The segments of all trees on a node. The oldest is dropped first. Thread-safe. */
  static final class Memory {
    private static final int SEGMENT_COUNT = 64;

    private record Segment(long number, ByteBuffer bytes) {}

    private final AtomicReferenceArray<@Nullable Segment> segments;
    private final AtomicLong segmentCount = new AtomicLong();
    private final int segmentBytes;

    /** At most the length of {@code segments}. */
    private volatile int maxSegmentCount;

    Memory(NodeMemory memory, long maxBytes) {
      int size = Integer.highestOneBit(Math.clamp(maxBytes / SEGMENT_COUNT, 512, 4 << 20));
      segmentBytes = size - RecordArena.ARRAY_HEADER_BYTES;
      segments = new AtomicReferenceArray<>(Math.clamp(maxBytes / size, 2, 1 << 20));
      memory.addCache(maxBytes, limit -> setMaxSegmentCount(limit / size));
    }

    private void setMaxSegmentCount(long count) {
      maxSegmentCount = Math.clamp(count, 2, segments.length());
      long lastNumber = segmentCount.get();
      for (int age = maxSegmentCount; age < segments.length(); age++) {
        dropSegment(lastNumber - age);
      }
    }

    private void dropSegment(long number) {
      int index = Math.floorMod(number, segments.length());
      Segment segment = segments.get(index);
      if (segment != null && segment.number <= number) {
        segments.compareAndSet(index, segment, null);
      }
    }

    private Segment addSegment() {
      Segment segment =
          new Segment(segmentCount.incrementAndGet(), ByteBuffer.allocate(segmentBytes));
      segments.set((int) (segment.number % segments.length()), segment);
      dropSegment(segment.number - maxSegmentCount);
      return segment;
    }

    private @Nullable ByteBuffer findSegment(long number) {
      Segment segment = segments.get((int) (number % segments.length()));
      return segment != null && segment.number == number ? segment.bytes : null;
    }
  }

  /** {@code write} is a serialized {@link PartitionWrite}. */
  record Change(long timestamp, int partIndex, ByteString write) {}

  /** Records in commit order. Unless it {@code isComplete}, the tail has lost earlier arrivals. */
  record Listing(List<Change> changes, boolean isComplete) {}

  private static final Comparator<Change> ORDER =
      Comparator.comparingLong(Change::timestamp).thenComparingInt(Change::partIndex);

  /** A busier partition is summarized by {@link NetChanges}. */
  private static final int MAX_CHAIN_LENGTH = 128;

  // A record's header. An address is a segment number, from 1, and an offset.
  private static final int PREVIOUS_ADDRESS = 0;
  private static final int PREVIOUS_BOUND = 8;
  private static final int PLACEMENT_KEY = 16;
  private static final int TIMESTAMP = 24;
  private static final int PART_INDEX = 32;
  private static final int LENGTH = 36;
  private static final int HEADER_BYTES = 40;

  private final Memory memory;
  private final ChangeFilter filter;
  private volatile @Nullable AtomicLongArray heads;

  /** A reference would keep a dropped segment in the heap, for each tree. */
  private long segmentNumber;

  ChangeTail(Memory memory, ChangeFilter filter) {
    this.memory = memory;
    this.filter = filter;
  }

  /**
   * Adds a record before the filter learns of it. From the first call on, every change must be
   * added.
   */
  void add(EncodedWrite change) {
    long placementKey = change.getPlacementKey();
    ByteString write = change.getSerialized();
    AtomicLongArray slots = heads;
    if (slots == null) {
      slots = new AtomicLongArray(filter.getSlotCount());
      heads = slots;
    }
    int slot = filter.getSlot(placementKey);
    int size = HEADER_BYTES + write.size();
    if (size > memory.segmentBytes) {
      slots.set(slot, 0);
      return;
    }
    ByteBuffer bytes = memory.findSegment(segmentNumber);
    if (bytes == null || bytes.remaining() < size) {
      Memory.Segment segment = memory.addSegment();
      segmentNumber = segment.number;
      bytes = segment.bytes;
    }
    long address = (segmentNumber << Integer.SIZE) | bytes.position();
    bytes
        .putLong(slots.get(slot))
        .putLong(filter.getChangeBound(placementKey))
        .putLong(placementKey)
        .putLong(change.getTimestamp())
        .putInt(change.getPartIndex())
        .putInt(write.size());
    write.copyTo(bytes);
    slots.set(slot, address);
  }

  /** Makes the partition's records so far unreachable. For the thread that adds. */
  void removePartition(long placementKey) {
    AtomicLongArray slots = heads;
    if (slots != null) {
      slots.set(filter.getSlot(placementKey), 0);
    }
  }

  /** Returns those of a partition's records in {@code (from, to]} that it still has. */
  Listing list(long placementKey, long from, long to) {
    long bound = filter.getChangeBound(placementKey);
    AtomicLongArray slots = heads;
    long address = slots == null ? 0 : slots.get(filter.getSlot(placementKey));
    List<Change> changes = new ArrayList<>(4);
    for (int length = 0; bound > from; length++) {
      ByteBuffer bytes = memory.findSegment(address >>> Integer.SIZE);
      if (bytes == null || length == MAX_CHAIN_LENGTH) {
        break;
      }
      int offset = (int) address;
      long timestamp = bytes.getLong(offset + TIMESTAMP);
      if (bytes.getLong(offset + PLACEMENT_KEY) == placementKey
          && timestamp > from
          && timestamp <= to) {
        ByteString write =
            UnsafeByteOperations.unsafeWrap(
                bytes.array(),
                bytes.arrayOffset() + offset + HEADER_BYTES,
                bytes.getInt(offset + LENGTH));
        changes.add(new Change(timestamp, bytes.getInt(offset + PART_INDEX), write));
      }
      address = bytes.getLong(offset + PREVIOUS_ADDRESS);
      bound = bytes.getLong(offset + PREVIOUS_BOUND);
    }
    changes.sort(ORDER);
    return new Listing(changes, /* isComplete= */ bound <= from);
  }
}
