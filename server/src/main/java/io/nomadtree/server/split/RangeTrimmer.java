package io.nomadtree.server.split;

import com.google.protobuf.ByteString;
import io.nomadtree.server.proto.DeletedRange;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.SplitRecord;
import io.nomadtree.server.proto.TransactionLocation;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.shard.TransactionStore;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.RangeCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Deletes, through the log, the records that a split has given to the other shard. Those whose keys
 * begin with a placement key go by range. Device records, chunks and index entries are found by a
 * scan, in small entries. Confined to the shard's scheduler, except for the scan.
 */
final class RangeTrimmer {
  private static final int MAX_KEYS_PER_STEP = 1000;
  private static final long RETRY_DELAY_MILLIS = 1000;

  /** The foreign keys of one step, and where the next begins; null after the last one. */
  private record Step(ShardWrites.Builder writes, @Nullable ByteString nextKey) {}

  /** The keys with {@code prefix}, and the test whether the cursor's record is foreign. */
  private record Pass(ByteString prefix, Predicate<RangeCursor> isForeign) {}

  private final Leadership leadership;
  private final KeyValueStore store;
  private boolean isRunning;

  RangeTrimmer(Leadership leadership) {
    this.leadership = leadership;
    store = leadership.getState().getStore();
  }

  /** Does nothing if the last split has been trimmed. */
  void start() {
    SplitRecord split = ShardRanges.readSplit(leadership.getShardId(), store);
    if (isRunning
        || split == null
        || Objects.equals(
            split, Messages.load(SplitRecord.parser(), store, ShardKeys.getTrimmedSplitKey()))) {
      return;
    }
    isRunning = true;
    KeyRange range = ShardRanges.getRange(leadership.getShardId(), split);
    append(createRangeDeletions(range), () -> runPasses(split, listPasses(range)));
  }

  private static ShardWrites.Builder createRangeDeletions(KeyRange range) {
    ShardWrites.Builder writes = ShardWrites.newBuilder();
    for (int prefix : ShardRanges.listPrefixes()) {
      addRange(
          writes,
          ShardRanges.getFirstStoreKey(prefix, KeyRange.ALL),
          ShardRanges.getFirstStoreKey(prefix, range));
      addRange(
          writes,
          ShardRanges.getEndStoreKey(prefix, range),
          ShardRanges.getEndStoreKey(prefix, KeyRange.ALL));
    }
    return writes;
  }

  private static void addRange(ShardWrites.Builder writes, byte[] firstKey, byte[] endKey) {
    if (!Arrays.equals(firstKey, endKey)) {
      writes.addDeletedRanges(
          DeletedRange.newBuilder()
              .setFirstKey(ByteString.copyFrom(firstKey))
              .setEndKey(ByteString.copyFrom(endKey)));
    }
  }

  /** An index entry does not name its home, so it goes once its chunk has gone. */
  private List<Pass> listPasses(KeyRange range) {
    List<Pass> passes = new ArrayList<>();
    passes.add(
        new Pass(
            ByteString.copyFrom(ShardKeys.getDevicePrefix()),
            cursor -> !range.contains(ShardKeys.getHomeKeyOfDevice(cursor.getKey()))));
    byte[] chunkPrefix = ShardKeys.TransactionIndex.ALL.getPrefix("");
    passes.add(
        new Pass(
            ByteString.copyFrom(chunkPrefix),
            cursor ->
                !range.contains(
                    TransactionStore.getHomeKey(TransactionStore.decodeChunk(cursor.getValue())))));
    passes.add(
        new Pass(
            ByteString.copyFrom(ShardKeys.getIndexesPrefix()),
            cursor ->
                !cursor.isWithin(chunkPrefix)
                    && lacksChunk(cursor.parseValue(TransactionLocation.parser()))));
    return passes;
  }

  private boolean lacksChunk(TransactionLocation location) {
    return store.get(ShardKeys.TransactionIndex.ALL.getKey("", location.getChunkTimestamp()))
        == null;
  }

  private void runPasses(SplitRecord split, List<Pass> passes) {
    if (passes.isEmpty()) {
      ShardWrites.Builder writes = ShardWrites.newBuilder();
      ShardState.addPut(writes, ShardKeys.getTrimmedSplitKey(), split);
      append(writes, this::restart);
    } else {
      continuePass(
          passes.getFirst(),
          passes.getFirst().prefix,
          () -> runPasses(split, passes.subList(1, passes.size())));
    }
  }

  private void continuePass(Pass pass, ByteString firstKey, Runnable onEnd) {
    Futures.onComplete(
        CompletableFuture.supplyAsync(
            () -> scan(pass, firstKey), leadership.getEnvironment().getBulkPool()),
        leadership.getExecutor(),
        step -> {
          ByteString nextKey = step.nextKey;
          Runnable next = nextKey == null ? onEnd : () -> continuePass(pass, nextKey, onEnd);
          if (step.writes.getDeletedKeysCount() == 0) {
            next.run();
          } else {
            append(step.writes, next);
          }
        },
        _ -> leadership.schedule(this::restart, RETRY_DELAY_MILLIS));
  }

  private Step scan(Pass pass, ByteString firstKey) {
    byte[] prefix = pass.prefix.toByteArray();
    ShardWrites.Builder writes = ShardWrites.newBuilder();
    try (RangeCursor cursor = new RangeCursor(store)) {
      int keyCount = 0;
      for (cursor.seek(firstKey.toByteArray()); cursor.isWithin(prefix); cursor.next()) {
        if (keyCount++ == MAX_KEYS_PER_STEP) {
          return new Step(writes, ByteString.copyFrom(cursor.getKey()));
        }
        if (pass.isForeign.test(cursor)) {
          ShardState.addDelete(writes, cursor.getKey());
        }
      }
    }
    return new Step(writes, null);
  }

  /** The shard can have split again meanwhile. */
  private void restart() {
    isRunning = false;
    start();
  }

  private void append(ShardWrites.Builder writes, Runnable onApplied) {
    leadership.whenDone(leadership.append(ShardEntry.newBuilder().setWrites(writes)), onApplied);
  }
}
