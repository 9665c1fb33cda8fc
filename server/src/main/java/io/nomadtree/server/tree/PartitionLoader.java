package io.nomadtree.server.tree;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.PartitionHead;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Loads a {@link Partition}: with one get if it is clean, and otherwise also from the records after
 * its head. For one use.
 */
final class PartitionLoader {
  /** A larger record is bulk work, whose parents are seldom used again. */
  private static final int MAX_SMALL_RECORD_BYTES = 4 << 10;

  private final KeyValueStore store;
  private final Partition partition;
  private final long placementKey;
  private final TreeLimits limits;
  private final Map<ChangeLog.Position, EncodedWrite> replayedRecords = new HashMap<>();
  private long replayedBytes;

  PartitionLoader(KeyValueStore store, Partition partition, TreeLimits limits) {
    this.store = store;
    this.partition = partition;
    this.limits = limits;
    placementKey = partition.getPlacementKey();
  }

  static PartitionHead readHead(KeyValueStore store, long placementKey) {
    return Objects.requireNonNullElse(
        Messages.load(PartitionHead.parser(), store, TreeKeys.createHeadKey(placementKey)),
        PartitionHead.getDefaultInstance());
  }

  /** {@code laterRecords} is an earlier result of {@link DirtyPartitions#listRecords}. */
  LoadedHead load(long @Nullable [] laterRecords, boolean needsRows) {
    PartitionHead stored = readHead(store, placementKey);
    LoadedHead head = new LoadedHead(stored);
    if (needsRows) {
      partition.parseRows(stored.getSummary().getRows(), stored.getSummary().getRowKeyCount());
    }
    if (laterRecords == null || laterRecords.length > 0) {
      Set<ChangeLog.Position> listed =
          new HashSet<>(head.recentRecords.listAbove(head.getThrough()));
      Consumer<EncodedWrite> replayer =
          record -> {
            if (!listed.contains(record.getPosition())) {
              replayRecord(head, record, needsRows);
            }
          };
      if (laterRecords == null) {
        scanRecords(head.getThrough(), replayer);
      } else {
        getRecords(laterRecords, head.getThrough(), replayer);
      }
    }
    return head;
  }

  private void scanRecords(long afterTimestamp, Consumer<EncodedWrite> action) {
    try (RecordCursor records = new RecordCursor(store, placementKey, afterTimestamp)) {
      for (EncodedWrite record; (record = records.takeRecord()) != null; ) {
        action.accept(record);
      }
    }
  }

  /** A get reads one file, where a seek reads each that has the partition. */
  private void getRecords(long[] timestamps, long afterTimestamp, Consumer<EncodedWrite> action) {
    Arrays.stream(timestamps)
        .filter(timestamp -> timestamp > afterTimestamp)
        .sorted()
        .distinct()
        .mapToObj(
            timestamp ->
                ChangeLog.loadRecord(store, placementKey, new ChangeLog.Position(timestamp, 0)))
        .filter(Objects::nonNull)
        .forEachOrdered(action);
  }

  /** The blocks that the record uses get rows, as they did when it was validated. */
  private void replayRecord(LoadedHead head, EncodedWrite record, boolean needsRows) {
    boolean addsBlocks = needsRows && replayedBytes <= limits.getStepBytes();
    if (addsBlocks) {
      record.forEachField(field -> addBlock(head, field.getCell().node()));
      record.forEachHeader((node, _) -> addBlock(head, node));
      replayedRecords.put(record.getPosition(), record);
      replayedBytes += record.getSerialized().size();
    }
    partition.addRecords(head, List.of(record), needsRows);
    if (addsBlocks
        && record.getPartIndex() == 0
        && record.getSerialized().size() <= MAX_SMALL_RECORD_BYTES) {
      // The node whose parent is in another partition is the top of this one.
      record.forEachBlock(
          block ->
              block.forEachOuterParent(
                  parent ->
                      addBlock(
                          head,
                          parent.placementKey() == placementKey ? parent : block.getFirstId())));
    }
  }

  private void addBlock(LoadedHead head, NodeId node) {
    NodeId firstId = TreeKeys.getFirstIdOfBlock(node);
    if (partition.findBlock(firstId) != null
        || head.mayContainWithoutRead(Fingerprints.ofModifiedBlock(firstId))) {
      return;
    }
    for (ChangeLog.Position position : head.recentRecords.listOfGroup(firstId.group())) {
      EncodedWrite record =
          replayedRecords.computeIfAbsent(
              position, _ -> ChangeLog.loadRecord(store, placementKey, position));
      EncodedBlockWrite block = record == null ? null : record.findBlock(firstId);
      if (block != null) {
        partition.addBlock(block.toBlock(), List.of(), true);
        return;
      }
    }
  }
}
