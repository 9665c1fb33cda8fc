package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.FieldRules;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.proto.FieldWrite;
import io.nomadtree.server.proto.PartitionUpdate;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.RangeCursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Removes the field writes that later ones have replaced from a range of a partition's records, and
 * from the earlier records. The last write of a field stays, and gets its result if it is relative.
 * A record without other items is deleted. For one use.
 */
final class RecordPruner {
  /** Each field can have its previous write in another record, which is rewritten too. */
  private static final int MAX_CELL_COUNT = 256;

  private final KeyValueStore store;
  private final PartitionUpdate.Builder update;
  private final TreeLimits limits;
  private final Function<Cell, RangeCursor> indexOpener;
  private final long from;
  private final List<EncodedWrite> records = new ArrayList<>();

  /** The records before the range that have replaced writes. They can be large. */
  private final Set<ChangeLog.Position> earlierPositions = new LinkedHashSet<>();

  private final Set<Cell> cells = new LinkedHashSet<>();
  private final Map<Cell, EncodedVersion> lastVersions = new HashMap<>();
  private long byteCount;
  private boolean hasEnding;

  /**
   * Prunes a range that begins after the commit at {@code from}.
   *
   * @param indexOpener opens the versions of a field. By the call of {@link #prune}, it has those
   *     of the range too
   */
  RecordPruner(
      KeyValueStore store,
      PartitionUpdate.Builder update,
      TreeLimits limits,
      Function<Cell, RangeCursor> indexOpener,
      long from) {
    this.indexOpener = indexOpener;
    this.from = from;
    this.store = store;
    this.update = update;
    this.limits = limits;
  }

  /**
   * Adds the next record of the range, and returns whether the range should end with its commit.
   */
  boolean addRecord(EncodedWrite record) {
    if (record.hasFields()) {
      records.add(record);
      record.forEachField(write -> addCell(write.getCell()));
    }
    hasEnding |= record.hasEnding();
    byteCount += record.getSerialized().size();
    return byteCount >= limits.getStepBytes() || cells.size() >= MAX_CELL_COUNT;
  }

  /** Returns whether the range has a tombstone or removes an edge. */
  boolean hasEnding() {
    return hasEnding;
  }

  /** Adds the changed records of the range, which ends with {@code through}, to the update. */
  void prune(long through) {
    cells.forEach(
        cell -> lastVersions.put(cell, Objects.requireNonNull(findVersion(cell, through))));
    for (ChangeLog.Position position : earlierPositions) {
      rewriteRecord(Objects.requireNonNull(loadRecord(position)));
    }
    records.forEach(this::rewriteRecord);
  }

  private void addCell(Cell cell) {
    EncodedVersion previous = cells.add(cell) && from > 0 ? findVersion(cell, from) : null;
    if (previous != null && !earlierPositions.contains(previous.getRecordPosition())) {
      EncodedWrite record = loadRecord(previous.getRecordPosition());
      if (record != null) {
        earlierPositions.add(record.getPosition());
        byteCount += record.getSerialized().size();
      }
    }
  }

  private @Nullable EncodedWrite loadRecord(ChangeLog.Position position) {
    return ChangeLog.loadRecord(store, update.getPlacementKey(), position);
  }

  private @Nullable EncodedVersion findVersion(Cell cell, long timestamp) {
    RangeCursor index = indexOpener.apply(cell);
    byte[] prefix = TreeKeys.createVersionsPrefix(cell);
    index.seek(TreeKeys.getVersionBound(prefix, timestamp));
    return index.isWithin(prefix)
        ? new EncodedVersion(UnsafeByteOperations.unsafeWrap(index.getValue()))
        : null;
  }

  private void rewriteRecord(EncodedWrite record) {
    PartitionWrite original = record.parse();
    PartitionWrite.Builder pruned = original.toBuilder().clearFields();
    for (FieldWrite write : original.getFieldsList()) {
      EncodedVersion last =
          lastVersions.get(new Cell(NodeId.of(write.getNode()), write.getField()));
      if (last == null) {
        pruned.addFields(write);
      } else if (last.compareTo(record.getTimestamp(), write.getOperationIndex()) == 0
          && last.getRecordPosition().equals(record.getPosition())) {
        pruned.addFields(
            FieldRules.isRelative(write.getKind())
                ? write.toBuilder()
                    .clearPreviousValue()
                    .setResult(Messages.parse(Value.parser(), last.getValue()))
                    .build()
                : write);
      }
    }
    replaceRecord(record, original, pruned.build(), update);
  }

  /** Adds {@code pruned} to {@code update} in place of {@code record}, unless it is the same. */
  static void replaceRecord(
      EncodedWrite record,
      PartitionWrite original,
      PartitionWrite pruned,
      PartitionUpdate.Builder update) {
    if (pruned.equals(original)) {
      return;
    }
    ByteString key = UnsafeByteOperations.unsafeWrap(record.createKey());
    if (pruned.getFieldsCount() == 0 && record.hasOnlyFields()) {
      update.addDeletedKeys(key);
    } else {
      update.addPutKeys(key).addPutValues(pruned.toByteString());
    }
  }
}
