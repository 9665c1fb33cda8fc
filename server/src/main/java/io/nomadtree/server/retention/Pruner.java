package io.nomadtree.server.retention;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.StoredChunk;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.shard.ChunkCodec;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.shard.TransactionStore;
import io.nomadtree.server.storage.KeyBuilder;
import io.nomadtree.server.storage.RangeCursor;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Removes a shard's history below the horizon: the operations of committed transactions, and
 * through a {@link TreePruner} that of the tree. Headers, tombstones, each field's last version,
 * verdicts and failed transactions stay. The leader finds the garbage and deletes it through the
 * log, in small entries. Confined to the shard's scheduler.
 */
public final class Pruner {
  private static final int MAX_CHUNK_BYTES_PER_ENTRY = 1 << 20;

  private final Leadership leadership;
  private final ShardState state;
  private final TreePruner treePruner;
  private final PartitionMaintainer maintainer;
  private boolean isRunning;
  private CompletableFuture<?> lastChunkUpdate = CompletableFuture.completedFuture(null);

  public Pruner(Leadership leadership, PartitionMaintainer maintainer) {
    this.leadership = leadership;
    state = leadership.getState();
    this.maintainer = maintainer;
    treePruner = new TreePruner(leadership, maintainer);
  }

  /** Completes once the horizon is durable. Pruning continues in the background. */
  public CompletableFuture<Void> setHorizon(long horizon) {
    CompletableFuture<Void> logged = leadership.advanceHorizon(horizon);
    leadership.whenDone(logged, this::startPass);
    return logged;
  }

  private void startPass() {
    treePruner.startIfDue();
    long horizon = state.getCounters().getHorizon();
    if (!isRunning && horizon > maintainer.getHorizon()) {
      isRunning = true;
      continuePass(horizon);
    }
  }

  /** Runs {@code update}, which reads and replaces stored chunks, while no other one runs. */
  public <T> CompletableFuture<T> runChunkUpdate(Supplier<CompletableFuture<T>> update) {
    CompletableFuture<T> result = lastChunkUpdate.thenComposeAsync(_ -> update.get(), leadership);
    lastChunkUpdate = result.handle((_, _) -> null);
    return result;
  }

  private void continuePass(long horizon) {
    Futures.onComplete(
        leadership
            .getTasks()
            .monitorRun("pruning transactions", runChunkUpdate(() -> pruneChunks(horizon))),
        leadership.getExecutor(),
        hasMore -> {
          if (hasMore) {
            continuePass(horizon);
          } else {
            // An unpruned chunk can share fields with the records, so those follow.
            maintainer.setHorizon(horizon);
            isRunning = false;
            startPass();
          }
        },
        _ -> isRunning = false);
  }

  /** Yields false if nothing was left. */
  private CompletableFuture<Boolean> pruneChunks(long horizon) {
    return CompletableFuture.supplyAsync(
            () -> removePayloads(horizon), leadership.getEnvironment().getBulkPool())
        .thenComposeAsync(
            writes ->
                writes.getPutKeysCount() + writes.getDeletedKeysCount() == 0
                    ? CompletableFuture.completedFuture(false)
                    : leadership
                        .append(ShardEntry.newBuilder().setWrites(writes))
                        .thenApply(_ -> true),
            leadership);
  }

  /** Continues after the last chunk that is pruned. No chunk is added below the horizon. */
  private ShardWrites.Builder removePayloads(long horizon) {
    ShardWrites.Builder writes = ShardWrites.newBuilder();
    byte[] prefix = ShardKeys.TransactionIndex.ALL.getPrefix("");
    byte[] lastKey = ShardKeys.TransactionIndex.ALL.getKey("", horizon);
    byte[] prunedKey = state.getStore().get(ShardKeys.getPrunedChunkKey());
    byte[] visitedKey = null;
    long byteCount = 0;
    try (RangeCursor cursor = new RangeCursor(state.getStore())) {
      for (cursor.seek(prunedKey == null ? prefix : new KeyBuilder(prunedKey).addByte(0).build());
          byteCount < MAX_CHUNK_BYTES_PER_ENTRY
              && cursor.isWithin(prefix)
              && Arrays.compareUnsigned(cursor.getKey(), lastKey) <= 0;
          cursor.next()) {
        StoredChunk chunk = ChunkCodec.decodeStored(state.getStore(), cursor.getValue());
        StoredChunk.Builder pruned = StoredChunk.newBuilder();
        for (StoredTransaction stored : chunk.getTransactionsList()) {
          boolean isCommitted = stored.getVerdict().getStatus() == VerdictStatus.COMMITTED;
          pruned.addTransactions(isCommitted ? TransactionStore.removeOperations(stored) : stored);
        }
        TransactionStore.addChunk(writes, pruned.build());
        byteCount += chunk.getSerializedSize();
        visitedKey = cursor.getKey();
      }
    }
    if (visitedKey != null) {
      ShardState.addPut(writes, ShardKeys.getPrunedChunkKey(), ByteString.copyFrom(visitedKey));
    }
    return writes;
  }
}
