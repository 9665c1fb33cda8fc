package io.nomadtree.server.tree;

import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.WireReader;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.server.proto.HeaderWrite;
import io.nomadtree.server.proto.LossResponse;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.proto.StoredWriter;
import io.nomadtree.server.proto.WriterQuery;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.RangeCursor;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Answers a {@link WriterQuery} from the records of the partitions. */
public final class WriterScanner {
  private static final int MAX_STEP_COUNT = 1024;
  private static final int RESOLUTION_BYTES_PER_STEP = 4096;

  private WriterScanner() {}

  /** Reads one page, which ends with the partition {@code lastKey} at the latest. It blocks. */
  public static LossResponse readPage(
      KeyValueStore store, TreeStore tree, WriterQuery query, long lastKey) {
    LossResponse.Builder page = LossResponse.newBuilder();
    Set<StoredWriter> visitedWriters = new HashSet<>();
    byte[] prefix = TreeKeys.createChangePrefix().build();
    try (RangeCursor cursor = new RangeCursor(store);
        TreeReader reader = tree.openReader()) {
      cursor.seek(ChangeLog.createKey(query.getPlacementKey(), query.getFirstTimestamp(), 0));
      for (int stepCount = 0; cursor.isWithin(prefix); stepCount++) {
        long placementKey = TreeKeys.getPlacementKey(cursor.getKey());
        long timestamp = ChangeLog.getTimestamp(cursor.getKey());
        if (Long.compareUnsigned(placementKey, lastKey) > 0) {
          break;
        }
        if (stepCount >= MAX_STEP_COUNT
            && (placementKey != query.getPlacementKey()
                || timestamp != query.getFirstTimestamp())) {
          return page.setNextQuery(
                  query.toBuilder().setPlacementKey(placementKey).setFirstTimestamp(timestamp))
              .build();
        }
        if (timestamp <= query.getAfter()) {
          cursor.advanceTo(ChangeLog.createKey(placementKey, query.getAfter() + 1, 0));
        } else {
          EncodedWrite record =
              new EncodedWrite(UnsafeByteOperations.unsafeWrap(cursor.getValue()));
          if (record.changesTree()) {
            StoredWriter writer = Messages.parse(StoredWriter.parser(), record.getWriter());
            if (isInRange(writer.getHomeKey(), query)) {
              page.addRecordsBuilder().setWriter(writer).setPart(SurvivingParts.createPart(record));
            }
            if (visitedWriters.add(writer)) {
              stepCount += addResolutions(store, writer, query, page) / RESOLUTION_BYTES_PER_STEP;
            }
          }
          addPositions(record, reader, query, page);
          cursor.next();
        }
      }
    }
    if (lastKey != -1) {
      page.setNextQuery(query.toBuilder().setPlacementKey(lastKey + 1).clearFirstTimestamp());
    }
    return page.build();
  }

  /** Returns the size of the resolutions that it has read. */
  private static int addResolutions(
      KeyValueStore store, StoredWriter writer, WriterQuery query, LossResponse.Builder page) {
    int byteCount = 0;
    for (Resolution resolution : CommitResolutions.loadResolutions(store, writer)) {
      byteCount += resolution.getSerializedSize();
      if (isInRange(resolution.getTransaction().getHomeKey(), query)) {
        page.addResolutionsBuilder().setResolution(resolution).setAuthor(writer.getAuthor());
      }
    }
    return byteCount;
  }

  private static void addPositions(
      EncodedWrite record, TreeReader reader, WriterQuery query, LossResponse.Builder page) {
    for (WireReader item = record.openItems();
        item.findField(PartitionWrite.MOVED_CHILDREN_FIELD_NUMBER); ) {
      HeaderWrite write = Messages.parse(HeaderWrite.parser(), item.getBytes());
      if (isInRange(NodeId.of(write.getNode()).placementKey(), query)) {
        page.addPositionsBuilder().setHeader(write);
      }
    }
    if (isInRange(record.getPlacementKey(), query)) {
      return;
    }
    record
        .parseHeaders()
        .forEach(write -> addPosition(NodeId.of(write.getNode()), reader, query, page));
    record.forEachBlock(
        block -> {
          List<NodeId> outerParents = new ArrayList<>();
          block.forEachOuterParent(outerParents::add);
          if (outerParents.stream().anyMatch(parent -> isInRange(parent.placementKey(), query))) {
            NodeId first = block.getFirstId();
            for (int offset = 0; offset < TreeKeys.BLOCK_SIZE; offset++) {
              addPosition(
                  new NodeId(first.placementKey(), first.group(), first.ordinal() + offset),
                  reader,
                  query,
                  page);
            }
          }
        });
  }

  /** Adds the latest header of {@code node} if any of its parents has been in the range. */
  private static void addPosition(
      NodeId node, TreeReader reader, WriterQuery query, LossResponse.Builder page) {
    NodeHistory history = reader.getHistory(node);
    List<Long> keys =
        history.headers().stream()
            .map(header -> header.parent().placementKey())
            .filter(key -> isInRange(key, query))
            .distinct()
            .toList();
    if (!keys.isEmpty()) {
      page.addPositionsBuilder()
          .setHeader(
              HeaderWrite.newBuilder()
                  .setNode(node.toBytes())
                  .setHeader(history.getLatest().toStored()))
          .addAllParentPlacementKeys(keys);
    }
  }

  private static boolean isInRange(long key, WriterQuery query) {
    return Long.compareUnsigned(key, query.getFirstKey()) >= 0
        && Long.compareUnsigned(key, query.getLastKey()) <= 0;
  }
}
