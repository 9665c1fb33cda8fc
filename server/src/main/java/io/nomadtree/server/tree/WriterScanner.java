package io.nomadtree.server.tree;

import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.HeaderWrite;
import io.nomadtree.server.proto.LossResponse;
import io.nomadtree.server.proto.StoredWriter;
import io.nomadtree.server.proto.WriterQuery;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.RangeCursor;

/** Answers a {@link WriterQuery} from the records of the partitions. */
public final class WriterScanner {
  private static final int MAX_STEP_COUNT = 1024;

  private WriterScanner() {}

  /** Reads one page, which ends with the partition {@code lastKey} at the latest. It blocks. */
  public static LossResponse readPage(
      KeyValueStore store, TreeStore tree, WriterQuery query, long lastKey) {
    LossResponse.Builder page = LossResponse.newBuilder();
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
          addWriter(record, query, page);
          addHeaders(record, reader, query, page);
          cursor.next();
        }
      }
    }
    if (lastKey != -1) {
      page.setNextQuery(query.toBuilder().setPlacementKey(lastKey + 1).clearFirstTimestamp());
    }
    return page.build();
  }

  private static void addWriter(EncodedWrite record, WriterQuery query, LossResponse.Builder page) {
    StoredWriter writer = Messages.parse(StoredWriter.parser(), record.getWriter());
    if (record.changesTree() && isInRange(writer.getHomeKey(), query)) {
      page.addWriters(writer);
    }
  }

  private static void addHeaders(
      EncodedWrite record, TreeReader reader, WriterQuery query, LossResponse.Builder page) {
    for (HeaderWrite write : record.parseHeaders()) {
      NodeId node = NodeId.of(write.getNode());
      Header latest = reader.getHistory(node).getLatest();
      if (!latest.isTombstone()
          && isInRange(latest.parent().placementKey(), query)
          && !isInRange(node.placementKey(), query)) {
        page.addHeaders(write.toBuilder().setHeader(latest.toStored()));
      }
    }
  }

  private static boolean isInRange(long key, WriterQuery query) {
    return Long.compareUnsigned(key, query.getFirstKey()) >= 0
        && Long.compareUnsigned(key, query.getLastKey()) <= 0;
  }
}
