package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Timestamps;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cached answers to what validation asks about some nodes of one partition. Any thread reads
 * without a lock. A method that adds or applies needs this object's monitor.
 *
 * <pre>
 * BLOCK  a {@link Block}. If the row is complete, each written field of its nodes has a row
 * FIELD  a version, linked to the previous one. If the last row of the chain is complete, no
 *        earlier version exists. An empty value is no version. It needs the row of its block
 * NAME   the child that has a name. An empty value says nothing
 * </pre>
 */
class Rows extends RowCache.Entry {
  /** The newest versions of a field, newest first, and whether it has no earlier ones. */
  record Versions(Cell cell, List<ByteString> versions, boolean isComplete) {}

  /** The versions behind a field's newest are kept up to this size. */
  static final int MAX_EARLIER_VERSION_BYTES = 256;

  /**
   * In the heap, a busy field keeps more: a download reads it at a watermark in the recent past.
   */
  private static final int MAX_RECENT_VERSION_BYTES = 8 << 10;

  private static final long RECENT_VERSION_AGE = Timestamps.fromDurationMillis(2000);

  /** A burst of writes makes a long chain, in which the index finds an early version sooner. */
  private static final int MAX_SKIPPED_VERSION_COUNT = 256;

  private static final int BLOCK = 0;
  private static final int FIELD = 1;
  private static final int NAME = 2;
  private static final byte[] NO_NAME = {};
  private static final int MAX_BLOCK_BYTES = 64 << 10;
  private static final int MAX_VERSION_BYTES = 4 << 10;
  private static final int MIN_SPARE_BYTES = 512;
  private static final int FIXED_HEAP_BYTES = 240;

  private final int maxBytes;
  private volatile RowTable table = RowTable.EMPTY;

  /** All rows are dropped when they pass {@code maxBytes}. */
  Rows(int maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Replaces the rows with a serialized result of {@link #copyRows}. */
  final void parseRows(ByteString rows, int keyCount) {
    table = rows.isEmpty() ? RowTable.EMPTY : RowTable.parse(rows, keyCount);
  }

  @Override
  int estimateHeapBytes() {
    return FIXED_HEAP_BYTES + table.getHeapBytes();
  }

  final int getRowBytes() {
    return table.getRowBytes();
  }

  final @Nullable Block findBlock(NodeId firstId) {
    RowTable rows = table;
    int row = useBlock(rows, firstId);
    return row == RowTable.NONE
        ? null
        : new Block(firstId, rows.getBytes(), rows.getValueStart(row), rows.getValueLength(row));
  }

  /** Returns the versions of {@link TreeReader#forEachVersion}, or null if the rows do not tell. */
  final @Nullable List<ByteString> findVersions(Cell cell, long timestamp, int limit, long base) {
    RowTable rows = table;
    // A block is published after its fields, so it is read first.
    int block = useBlock(rows, cell.node());
    int row = block == RowTable.NONE ? RowTable.NONE : find(rows, FIELD, cell, encodeName(cell));
    if (row == RowTable.NONE) {
      return block != RowTable.NONE && rows.isComplete(block) ? List.of() : null;
    }
    if (limit == 1 && timestamp == NodeHistory.LATEST && rows.getValueLength(row) > 0) {
      return List.of(rows.getValue(row));
    }
    List<ByteString> versions = new ArrayList<>(1);
    for (int skippedCount = 0; ; row = rows.getPrevious(row)) {
      ByteString version = rows.getValue(row);
      long written = version.isEmpty() ? 0 : FieldVersion.readTimestamp(version);
      if (!version.isEmpty() && written <= timestamp) {
        versions.add(version);
        if (versions.size() == limit || written <= base) {
          return versions;
        }
      } else if (++skippedCount > MAX_SKIPPED_VERSION_COUNT) {
        return null;
      }
      if (rows.getPrevious(row) == RowTable.NONE) {
        return rows.isComplete(row) ? versions : null;
      }
    }
  }

  final @Nullable Edge findHolder(Cell slot) {
    RowTable rows = table;
    int row = find(rows, NAME, slot, encodeName(slot));
    if (row == RowTable.NONE || rows.getValueLength(row) == 0) {
      return null;
    }
    rows.markUsed(row);
    ByteBuffer value =
        ByteBuffer.wrap(rows.getBytes(), rows.getValueStart(row), rows.getValueLength(row));
    return new Edge(slot.name(), NodeId.read(value), true, true, value.getLong(), value.getInt());
  }

  /** {@code hasAllFields} says whether {@code fields} are all that were written in the block. */
  final void addBlock(Block block, List<Versions> fields, boolean hasAllFields) {
    ByteString encoded = block.getEncoded();
    if (encoded.size() > MAX_BLOCK_BYTES || useBlock(table, block.getFirstId()) != RowTable.NONE) {
      return;
    }
    int byteCount = RowTable.HEADER_BYTES + encoded.size();
    for (Versions field : fields) {
      byteCount += computeSize(encodeName(field.cell), field.versions);
    }
    reserve(1 + fields.size(), byteCount);
    for (Versions field : fields) {
      putVersions(field.cell, field.versions.reversed(), RowTable.NONE, field.isComplete);
    }
    put(BLOCK, block.getFirstId(), NO_NAME, encoded, hasAllFields);
  }

  final void addVersions(Versions field) {
    useBlock(table, field.cell.node());
    reserve(1, computeSize(encodeName(field.cell), field.versions));
    if (useBlock(table, field.cell.node()) != RowTable.NONE) {
      putVersions(field.cell, field.versions.reversed(), RowTable.NONE, field.isComplete);
    }
  }

  final void addHolder(Cell slot, Edge holder) {
    ByteBuffer value =
        ByteBuffer.allocate(NodeId.BYTE_COUNT + Long.BYTES + Integer.BYTES)
            .put(holder.child().toByteArray())
            .putLong(holder.timestamp())
            .putInt(holder.operationIndex());
    putHolder(slot, UnsafeByteOperations.unsafeWrap(value.array()));
  }

  final void applyName(Cell slot) {
    if (!slot.name().isEmpty() && find(table, NAME, slot, encodeName(slot)) != RowTable.NONE) {
      putHolder(slot, ByteString.EMPTY);
    }
  }

  final void applyHeader(NodeId node, ByteString header) {
    Block block = findBlock(TreeKeys.getFirstIdOfBlock(node));
    if (block != null) {
      ByteString encoded = block.encodeWithHeader(node, header);
      if (encoded.size() > MAX_BLOCK_BYTES) {
        // Each further header would copy the block again.
        table = RowTable.EMPTY;
        updateWeight();
        return;
      }
      reserve(1, RowTable.HEADER_BYTES + encoded.size());
      int row = useBlock(table, node);
      if (row != RowTable.NONE) {
        put(BLOCK, block.getFirstId(), NO_NAME, encoded, table.isComplete(row));
      }
    }
  }

  final void applyField(EncodedFieldWrite write) {
    RowTable rows = table;
    Cell cell = write.getCell();
    int block = useBlock(rows, cell.node());
    if (block == RowTable.NONE) {
      return;
    }
    byte[] name = encodeName(cell);
    List<ByteString> stored = new ArrayList<>(1);
    int previous = find(rows, FIELD, cell, name);
    boolean isComplete = rows.isComplete(block);
    for (; previous != RowTable.NONE; previous = rows.getPrevious(previous)) {
      isComplete = rows.isComplete(previous);
      if (rows.getValueLength(previous) > 0) {
        stored.add(rows.getValue(previous));
        if (new EncodedVersion(stored.getLast()).compareTo(write) < 0) {
          break;
        }
      }
    }
    boolean isKnown = previous != RowTable.NONE || isComplete || !write.needsPreviousValue();
    List<ByteString> versions =
        isKnown ? VersionMerger.merge(stored.reversed(), List.of(write)) : List.of();
    if (isKnown && versions.isEmpty()) {
      return;
    }
    if (reserve(1, computeSize(name, versions))) {
      putVersions(cell, versions, previous, previous == RowTable.NONE && isComplete);
    } else {
      applyField(write);
    }
  }

  /** Drops the blocks and names that were not used since the last call. */
  final void dropUnusedRows() {
    RowTable rows = copy(true, 0, 0, 0, MIN_SPARE_BYTES);
    for (int row : rows.listRows()) {
      rows.markUnused(row);
    }
    table = rows;
    updateWeight();
  }

  /** Returns a copy of the rows, without the versions that were replaced up to {@code horizon}. */
  final RowTable copyRows(long horizon) {
    return copy(false, horizon, 0, 0, 0);
  }

  /** {@code versions} are ordered oldest first, and follow the row {@code previous}. */
  private void putVersions(Cell cell, List<ByteString> versions, int previous, boolean isComplete) {
    RowTable rows = table;
    byte[] name = encodeName(cell);
    int row = previous;
    for (ByteString version : versions) {
      boolean fits = version.size() <= MAX_VERSION_BYTES;
      isComplete &= fits;
      row = fits ? rows.append(FIELD, cell.node(), name, version, row, isComplete) : RowTable.NONE;
      isComplete = false;
    }
    if (row == RowTable.NONE) {
      row = rows.append(FIELD, cell.node(), name, ByteString.EMPTY, row, isComplete);
    }
    rows.publish(row);
  }

  private void putHolder(Cell slot, ByteString value) {
    byte[] name = encodeName(slot);
    reserve(1, RowTable.HEADER_BYTES + name.length + value.size());
    put(NAME, slot.node(), name, value, false);
  }

  private void put(int kind, NodeId node, byte[] name, ByteString value, boolean isComplete) {
    RowTable rows = table;
    rows.publish(rows.append(kind, node, name, value, RowTable.NONE, isComplete));
  }

  /**
   * Makes room for more rows. Returns false if that has replaced the table, and so dropped rows.
   */
  private boolean reserve(int keyCount, int byteCount) {
    if (table.hasRoom(keyCount, byteCount)) {
      return true;
    }
    RowTable compacted = copy(false, 0, keyCount, byteCount, MIN_SPARE_BYTES);
    table =
        compacted.getRowBytes() > maxBytes
            ? new RowTable(keyCount, byteCount + MIN_SPARE_BYTES)
            : compacted;
    updateWeight();
    return false;
  }

  private RowTable copy(
      boolean dropsUnused, long horizon, int addedKeyCount, int addedBytes, int spareBytes) {
    RowTable rows = table;
    int[] keptRows = rows.listRows();
    int[] keptCounts = new int[keptRows.length];
    // Readers can mark a row as used meanwhile, so each block is judged once.
    BitSet droppedRows = new BitSet();
    for (int row : keptRows) {
      if (dropsUnused && rows.getKind(row) != FIELD && !rows.isUsed(row)) {
        droppedRows.set(row);
      }
    }
    int keyCount = 0;
    int byteCount = 0;
    for (int row : keptRows) {
      boolean isKept =
          switch (rows.getKind(row)) {
            case FIELD ->
                droppedRows.isEmpty()
                    || !droppedRows.get(findBlock(rows, rows.getGroup(row), rows.getOrdinal(row)));
            default -> !droppedRows.get(row) && rows.getValueLength(row) > 0;
          };
      if (isKept) {
        keptRows[keyCount++] = row;
        keptCounts[keyCount - 1] = countKeptRows(rows, row, horizon, spareBytes > 0);
        for (int i = 0, kept = row;
            i < keptCounts[keyCount - 1];
            i++, kept = rows.getPrevious(kept)) {
          byteCount += rows.getSize(kept);
        }
      }
    }
    RowTable copy =
        new RowTable(
            keyCount + keyCount / 2 + addedKeyCount + spareBytes / MAX_EARLIER_VERSION_BYTES,
            byteCount + addedBytes + (spareBytes == 0 ? 0 : Math.max(spareBytes, byteCount / 2)));
    for (int i = 0; i < keyCount; i++) {
      copy.publish(copyChain(rows, keptRows[i], keptCounts[i], copy));
    }
    return copy;
  }

  /** Returns how many rows of the chain from {@code newest} on a copy keeps. */
  private static int countKeptRows(RowTable rows, int newest, long horizon, boolean keepsRecent) {
    int count = 1;
    int earlierBytes = 0;
    long recentFrom = 0;
    for (int row = newest, previous;
        (previous = rows.getPrevious(row)) != RowTable.NONE;
        row = previous) {
      earlierBytes += rows.getSize(previous);
      if (earlierBytes > MAX_EARLIER_VERSION_BYTES) {
        if (!keepsRecent || earlierBytes > MAX_RECENT_VERSION_BYTES) {
          break;
        }
        recentFrom =
            recentFrom != 0 ? recentFrom : readTimestamp(rows, newest) - RECENT_VERSION_AGE;
        if (readTimestamp(rows, row) <= recentFrom) {
          break;
        }
      } else if (horizon != 0 && readTimestamp(rows, row) <= horizon) {
        break;
      }
      count++;
    }
    return count;
  }

  private static long readTimestamp(RowTable rows, int versionRow) {
    return FieldVersion.readTimestamp(rows.getValue(versionRow));
  }

  /** Copies {@code count} rows of the chain from {@code row} on, and returns the copy of that. */
  private static int copyChain(RowTable rows, int row, int count, RowTable target) {
    int earlier =
        count == 1 ? RowTable.NONE : copyChain(rows, rows.getPrevious(row), count - 1, target);
    return target.appendCopy(rows, row, earlier);
  }

  /** Returns an upper bound for the size of a field's rows. */
  private static int computeSize(byte[] name, List<ByteString> versions) {
    int byteCount = (RowTable.HEADER_BYTES + name.length) * Math.max(1, versions.size());
    for (int i = 0; i < versions.size(); i++) {
      byteCount += Math.min(versions.get(i).size(), MAX_VERSION_BYTES);
    }
    return byteCount;
  }

  private static int useBlock(RowTable rows, NodeId node) {
    int row = findBlock(rows, node.group(), node.ordinal());
    if (row != RowTable.NONE) {
      rows.markUsed(row);
    }
    return row;
  }

  private static int findBlock(RowTable rows, long group, int ordinal) {
    return rows.find(BLOCK, group, ordinal & -TreeKeys.BLOCK_SIZE, NO_NAME);
  }

  private static int find(RowTable rows, int kind, Cell cell, byte[] name) {
    return rows.find(kind, cell.node().group(), cell.node().ordinal(), name);
  }

  private static byte[] encodeName(Cell cell) {
    return cell.name().getBytes(StandardCharsets.UTF_8);
  }
}
