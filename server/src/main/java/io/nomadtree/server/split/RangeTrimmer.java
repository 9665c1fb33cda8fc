package io.nomadtree.server.split;

import com.google.protobuf.ByteString;
import io.nomadtree.server.proto.DeletedRange;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.SplitRecord;
import io.nomadtree.server.proto.StoredChunk;
import io.nomadtree.server.proto.TransactionLocation;
import io.nomadtree.server.retention.Pruner;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.shard.ChunkCodec;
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
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Deletes, through the log, the records that a split has given to the other shard. Device records,
 * chunks and index entries are found by a scan, in small entries. Those whose keys begin with a
 * placement key then go by range, once no chunk shares fields with them. Confined to the shard's
 * scheduler, except for the scan.
 */
final class RangeTrimmer {
  private static final int MAX_KEYS_PER_STEP = 1000;
  private static final int MAX_PUT_BYTES_PER_STEP = 1 << 20;
  private static final long RETRY_DELAY_MILLIS = 1000;

  /** The foreign keys of one step, and where the next begins; null after the last one. */
  private record Step(ShardWrites.Builder writes, @Nullable ByteString nextKey) {}

  /** The keys with {@code prefix}, and what adds the writes for the cursor's record. */
  private record Pass(ByteString prefix, BiConsumer<RangeCursor, ShardWrites.Builder> trimmer) {
    static Pass ofForeignKeys(byte[] prefix, Predicate<RangeCursor> isForeign) {
      return new Pass(
          ByteString.copyFrom(prefix),
          (cursor, writes) -> {
            if (isForeign.test(cursor)) {
              ShardState.addDelete(writes, cursor.getKey());
            }
          });
    }
  }

  private final Leadership leadership;
  private final Pruner pruner;
  private final KeyValueStore store;
  private boolean isRunning;

  RangeTrimmer(Leadership leadership, Pruner pruner) {
    this.pruner = pruner;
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
    runPasses(split, listPasses(range));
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
        Pass.ofForeignKeys(
            ShardKeys.getDevicePrefix(),
            cursor -> !range.contains(ShardKeys.getHomeKeyOfDevice(cursor.getKey()))));
    byte[] chunkPrefix = ShardKeys.TransactionIndex.ALL.getPrefix("");
    passes.add(
        new Pass(
            ByteString.copyFrom(chunkPrefix),
            (cursor, writes) -> trimChunk(range, cursor, writes)));
    passes.add(
        Pass.ofForeignKeys(
            ShardKeys.getIndexesPrefix(),
            cursor ->
                !cursor.isWithin(chunkPrefix)
                    && lacksChunk(cursor.parseValue(TransactionLocation.parser()))));
    return passes;
  }

  private void trimChunk(KeyRange range, RangeCursor cursor, ShardWrites.Builder writes) {
    byte[] value = cursor.getValue();
    StoredChunk chunk = ChunkCodec.decodeWithoutSharedFields(value);
    if (!range.contains(TransactionStore.getHomeKey(chunk))) {
      ShardState.addDelete(writes, cursor.getKey());
    } else if (!chunk.getSharedRecordsList().stream()
        .allMatch(record -> range.contains(record.getPlacementKey()))) {
      ShardState.addPut(
          writes, cursor.getKey(), ChunkCodec.restrictSharing(store, value, range::contains));
    }
  }

  private boolean lacksChunk(TransactionLocation location) {
    return store.get(ShardKeys.TransactionIndex.ALL.getKey("", location.getChunkTimestamp()))
        == null;
  }

  private void runPasses(SplitRecord split, List<Pass> passes) {
    if (passes.isEmpty()) {
      ShardWrites.Builder writes =
          createRangeDeletions(ShardRanges.getRange(leadership.getShardId(), split));
      ShardState.addPut(writes, ShardKeys.getTrimmedSplitKey(), split);
      leadership.whenDone(append(writes), this::restart);
    } else {
      continuePass(
          passes.getFirst(),
          passes.getFirst().prefix,
          () -> runPasses(split, passes.subList(1, passes.size())));
    }
  }

  private void continuePass(Pass pass, ByteString firstKey, Runnable onEnd) {
    Futures.onComplete(
        leadership
            .getTasks()
            .monitorRun(
                "deleting what a split has moved",
                pruner.runChunkUpdate(() -> runStep(pass, firstKey))),
        leadership.getExecutor(),
        step -> {
          ByteString nextKey = step.nextKey;
          if (nextKey == null) {
            onEnd.run();
          } else {
            continuePass(pass, nextKey, onEnd);
          }
        },
        _ -> leadership.schedule(this::restart, RETRY_DELAY_MILLIS));
  }

  private CompletableFuture<Step> runStep(Pass pass, ByteString firstKey) {
    return CompletableFuture.supplyAsync(
            () -> scan(pass, firstKey), leadership.getEnvironment().getBulkPool())
        .thenComposeAsync(
            step ->
                step.writes.getPutKeysCount() + step.writes.getDeletedKeysCount() == 0
                    ? CompletableFuture.completedFuture(step)
                    : append(step.writes).thenApply(_ -> step),
            leadership);
  }

  private Step scan(Pass pass, ByteString firstKey) {
    byte[] prefix = pass.prefix.toByteArray();
    ShardWrites.Builder writes = ShardWrites.newBuilder();
    try (RangeCursor cursor = new RangeCursor(store)) {
      int keyCount = 0;
      long putBytes = 0;
      for (cursor.seek(firstKey.toByteArray()); cursor.isWithin(prefix); cursor.next()) {
        if (keyCount++ == MAX_KEYS_PER_STEP || putBytes >= MAX_PUT_BYTES_PER_STEP) {
          return new Step(writes, ByteString.copyFrom(cursor.getKey()));
        }
        int putCount = writes.getPutValuesCount();
        pass.trimmer.accept(cursor, writes);
        putBytes +=
            writes.getPutValuesCount() == putCount ? 0 : writes.getPutValues(putCount).size();
      }
    }
    return new Step(writes, null);
  }

  /** The shard can have split again meanwhile. */
  private void restart() {
    isRunning = false;
    start();
  }

  private CompletableFuture<Void> append(ShardWrites.Builder writes) {
    return leadership.append(ShardEntry.newBuilder().setWrites(writes));
  }
}
