package io.nomadtree.server.tree;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.Checkpoint;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.RangeCursor;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Builds a {@link PartitionLog} from the store. */
final class LogLoader {
  /** A larger record is bulk work, whose parents are seldom used again. */
  private static final int MAX_SMALL_RECORD_BYTES = 4 << 10;

  private LogLoader() {}

  /**
   * Returns a serialized {@link Checkpoint}; or an empty array if the log has none but may have
   * packs; or null if it has neither. Call it after opening the cursor that reads the records, so
   * that pruning has removed none that follows the checkpoint.
   */
  static byte @Nullable [] readCheckpoint(KeyValueStore store, long placementKey) {
    return store.get(TreeKeys.createCheckpointKey(placementKey));
  }

  static PartitionLog loadFromCheckpoint(
      KeyValueStore store,
      RangeCursor cursor,
      long placementKey,
      byte[] serialized,
      LogLimits limits) {
    Checkpoint checkpoint = Messages.parse(Checkpoint.parser(), serialized);
    PartitionLog log = new PartitionLog(placementKey, checkpoint, limits);
    long through = checkpoint.getThrough();
    Set<ChangeLog.Position> included =
        new HashSet<>(log.queryRecords(recent -> recent.listAbove(through)));
    List<EncodedWrite> records =
        LogContent.readRecords(cursor, placementKey, through, NodeHistory.LATEST);
    records.removeIf(record -> included.contains(record.getPosition()));
    replay(store, log, records);
    return log;
  }

  static PartitionLog load(
      KeyValueStore store, long placementKey, LogContent content, LogLimits limits) {
    Checkpoint empty =
        Checkpoint.newBuilder()
            .setThrough(content.packedThrough())
            .setRecentBound(content.packedThrough())
            .build();
    PartitionLog log = new PartitionLog(placementKey, empty, limits);
    content.packedEntries().forEach(log::addPackedEntry);
    replay(store, log, content.records());
    return log;
  }

  /** The blocks that the records use get rows, as they did when those were validated. */
  private static void replay(KeyValueStore store, PartitionLog log, List<EncodedWrite> records) {
    Map<ChangeLog.Position, EncodedWrite> replayed = new HashMap<>();
    Function<ChangeLog.Position, @Nullable EncodedWrite> findRecord =
        position ->
            replayed.computeIfAbsent(
                position, _ -> ChangeLog.loadRecord(store, log.getPlacementKey(), position));
    Consumer<NodeId> addBlock =
        node -> {
          NodeId firstId = TreeKeys.getFirstIdOfBlock(node);
          EncodedWrite insert =
              log.findBlock(firstId) != null || log.mayHaveModified(firstId)
                  ? null
                  : log.findInsert(firstId, findRecord);
          if (insert != null) {
            log.addBlock(
                Objects.requireNonNull(insert.findBlock(firstId)).toBlock(), List.of(), true);
          }
        };
    synchronized (log) {
      for (EncodedWrite record : records) {
        record.forEachModification(
            field -> addBlock.accept(field.getCell().node()),
            (node, _) -> addBlock.accept(node),
            _ -> {});
        log.apply(record, 0, log::applyHeader);
        replayed.put(record.getPosition(), record);
        if (record.getPartIndex() == 0 && record.getSerialized().size() <= MAX_SMALL_RECORD_BYTES) {
          // The node whose parent is in another partition is the top of this one.
          record.forEachBlock(
              block ->
                  block.forEachOuterParent(
                      parent ->
                          addBlock.accept(
                              parent.placementKey() == log.getPlacementKey()
                                  ? parent
                                  : block.getFirstId())));
        }
      }
    }
  }
}
