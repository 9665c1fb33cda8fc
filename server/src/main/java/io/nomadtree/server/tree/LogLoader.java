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
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Builds a {@link PartitionLog} from the store. */
final class LogLoader {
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

  /** Each block that the records modify gets its rows, as it did when they were validated. */
  private static void replay(KeyValueStore store, PartitionLog log, List<EncodedWrite> records) {
    Map<ChangeLog.Position, EncodedWrite> replayed = new HashMap<>();
    Function<ChangeLog.Position, @Nullable EncodedWrite> findRecord =
        position ->
            replayed.computeIfAbsent(
                position, _ -> ChangeLog.loadRecord(store, log.getPlacementKey(), position));
    Consumer<NodeId> addBlock =
        node -> {
          Block block = log.findRecentBlock(TreeKeys.getFirstIdOfBlock(node), findRecord);
          if (block != null) {
            log.addBlock(block, List.of(), true);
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
      }
    }
  }
}
