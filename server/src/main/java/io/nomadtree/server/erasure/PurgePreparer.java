package io.nomadtree.server.erasure;

import com.google.protobuf.ByteString;
import io.nomadtree.core.codec.BigEndian;
import io.nomadtree.server.proto.ArchiveState;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.storage.KeySpace;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.RangeCursor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Logs the mark of a purge once the shard has deleted each live key that can hold an erased value:
 * its transient entries from before the rewrite, and what a split has given away. Confined to the
 * shard's scheduler.
 */
final class PurgePreparer {
  private final Leadership leadership;
  private final KeyValueStore store;

  private long mark;
  private long queueEnd;
  private List<byte[]> attemptKeys = List.of();

  PurgePreparer(Leadership leadership) {
    this.leadership = leadership;
    store = leadership.getState().getStore();
  }

  /** Returns the highest mark that the store has applied, or 0. */
  static long readMark(KeyValueStore store) {
    byte[] value = store.get(KeySpace.PURGE_MARK.getPrefix());
    return value == null ? 0 : BigEndian.getLong(value, 0);
  }

  /** Yields whether the shard has logged {@code requested}. */
  CompletableFuture<Boolean> preparePurge(long requested) {
    if (readMark(store) >= requested) {
      return CompletableFuture.completedFuture(true);
    }
    ArchiveState queue = leadership.getState().getArchiveQueue().getState();
    if (requested > mark) {
      mark = requested;
      queueEnd = queue.getNextPosition();
      attemptKeys = listKeys(KeySpace.PREPARED_ROUNDS, KeySpace.DECISIONS);
    }
    if (requested < mark
        || queue.getQueuedPosition() < queueEnd
        || attemptKeys.stream().anyMatch(key -> store.get(key) != null)
        || !Arrays.equals(
            store.get(KeySpace.SPLIT.getPrefix()), store.get(KeySpace.TRIMMED_SPLIT.getPrefix()))) {
      return CompletableFuture.completedFuture(false);
    }
    ShardWrites.Builder writes = ShardWrites.newBuilder();
    ShardState.addPut(
        writes,
        KeySpace.PURGE_MARK.getPrefix(),
        ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(mark).array()));
    return leadership.append(ShardEntry.newBuilder().setWrites(writes)).thenApply(_ -> true);
  }

  private List<byte[]> listKeys(KeySpace... spaces) {
    List<byte[]> keys = new ArrayList<>();
    try (RangeCursor cursor = new RangeCursor(store)) {
      for (KeySpace space : spaces) {
        for (cursor.seek(space.getPrefix()); cursor.isWithin(space.getPrefix()); cursor.next()) {
          keys.add(cursor.getKey());
        }
      }
    }
    return keys;
  }
}
