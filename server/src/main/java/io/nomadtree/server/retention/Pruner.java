package io.nomadtree.server.retention;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.proto.ShardCounters;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.StoredChunk;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.shard.TransactionStore;
import io.nomadtree.server.storage.KeyBuilder;
import io.nomadtree.server.storage.RangeCursor;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Removes a shard's history below the horizon: change records, replaced field versions, and the
 * operations of committed transactions. Headers, tombstones, each field's last version, verdicts
 * and failed transactions stay. The leader finds the garbage and deletes it through the log, in
 * small entries. Confined to the shard's scheduler.
 */
public final class Pruner {
  private static final int MAX_STEPS_PER_ENTRY = 2000;
  private static final int MAX_CHUNK_BYTES_PER_ENTRY = 1 << 20;

  /**
   * A pass visits every partition, so it waits for this fraction of the retained time to expire.
   */
  private static final int PASSES_PER_RETAINED_SPAN = 8;

  private final Leadership leadership;
  private final ShardState state;
  private long prunedHorizon;
  private long treeHorizon;
  private boolean isRunning;

  /** Where the pass over the records continues; null once it has ended. */
  private byte @Nullable [] position;

  public Pruner(Leadership leadership) {
    this.leadership = leadership;
    state = leadership.getState();
  }

  /** Completes once the horizon is durable. Pruning continues in the background. */
  public CompletableFuture<Void> setHorizon(long horizon) {
    CompletableFuture<Void> logged =
        horizon <= state.getCounters().getHorizon()
            ? CompletableFuture.completedFuture(null)
            : leadership.append(
                ShardEntry.newBuilder()
                    .setCounters(ShardCounters.newBuilder().setHorizon(horizon)));
    leadership.whenDone(logged, this::startPass);
    return logged;
  }

  private void startPass() {
    long horizon = state.getCounters().getHorizon();
    if (!isRunning && horizon > prunedHorizon) {
      isRunning = true;
      long retainedSpan = state.getCounters().getClock() - horizon;
      boolean visitsTree = horizon - treeHorizon >= retainedSpan / PASSES_PER_RETAINED_SPAN;
      position = visitsTree ? new byte[0] : null;
      continuePass(horizon, visitsTree);
    }
  }

  private void continuePass(long horizon, boolean visitsTree) {
    Futures.onComplete(
        CompletableFuture.supplyAsync(
            () -> collectGarbage(horizon), leadership.getEnvironment().getBulkPool()),
        leadership.getExecutor(),
        writes -> {
          if (writes.getDeletedKeysCount() + writes.getPutKeysCount() + writes.getLogUpdatesCount()
              > 0) {
            leadership.whenDone(
                leadership.append(ShardEntry.newBuilder().setWrites(writes)),
                () -> continuePass(horizon, visitsTree));
          } else if (position != null) {
            continuePass(horizon, visitsTree);
          } else {
            prunedHorizon = horizon;
            treeHorizon = visitsTree ? horizon : treeHorizon;
            isRunning = false;
          }
        },
        _ -> isRunning = false);
  }

  private ShardWrites.Builder collectGarbage(long horizon) {
    ShardWrites.Builder writes = ShardWrites.newBuilder();
    if (position != null) {
      position = state.getTree().collectGarbage(horizon, position, MAX_STEPS_PER_ENTRY, writes);
    }
    removePayloads(horizon, writes);
    return writes;
  }

  /** Continues after the last chunk that is pruned. No chunk is added below the horizon. */
  private void removePayloads(long horizon, ShardWrites.Builder writes) {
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
        StoredChunk chunk = TransactionStore.decodeChunk(cursor.getValue());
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
  }
}
