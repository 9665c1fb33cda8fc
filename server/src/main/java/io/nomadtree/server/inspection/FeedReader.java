package io.nomadtree.server.inspection;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.server.commit.VerdictFence;
import io.nomadtree.server.proto.FeedPage;
import io.nomadtree.server.proto.FeedQuery;
import io.nomadtree.server.proto.ShardCounters;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.runtime.MemoryAccount;
import io.nomadtree.server.runtime.MemoryBudget;
import io.nomadtree.server.shard.ChunkCache;
import io.nomadtree.server.shard.EncodedTransaction;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.shard.VerdictCursor;
import java.util.concurrent.CompletableFuture;

/**
 * Reads one home shard's part of the change feed from its stored decisions, so the feed adds no
 * write to a commit. A page must never gain a verdict afterwards, so its range is closed first.
 * Call it on the shard's scheduler.
 */
final class FeedReader {
  static final int MAX_PAGE_BYTES = 1 << 20;

  /**
   * The verdicts of an upload are adjacent, so a shard's part of a page varies by whole chunks. A
   * list of fewer chunks would end before the page on some of many shards, and cost further rounds.
   */
  private static final int FIRST_CHUNK_COUNT = 4;

  private final Leadership leadership;
  private final VerdictFence fence;
  private final MemoryBudget budget;
  private final ChunkCache chunks;

  FeedReader(Leadership leadership, VerdictFence fence, MemoryBudget budget, ChunkCache chunks) {
    this.chunks = chunks;
    this.budget = budget;
    this.leadership = leadership;
    this.fence = fence;
  }

  CompletableFuture<FeedPage> readPage(FeedQuery query) {
    return fence
        .closeThrough(query.getThrough())
        .thenCompose(
            _ ->
                hasNoVerdict(query)
                    ? CompletableFuture.completedFuture(
                        FeedPage.newBuilder()
                            .setAfter(query.getAfter())
                            .setThrough(query.getThrough())
                            .build())
                    : budget.supplyRestartable(
                        leadership.getEnvironment().getBulkPool(),
                        memory -> scanChunks(query, memory)));
  }

  /** An idle shard answers without reading its store. */
  private boolean hasNoVerdict(FeedQuery query) {
    ShardCounters counters = leadership.getState().getCounters();
    return query.getAfter() > 0
        && query.getAfter() >= Math.max(counters.getClock(), counters.getHorizon());
  }

  private FeedPage scanChunks(FeedQuery query, MemoryAccount memory) {
    ShardState state = leadership.getState();
    long after = query.getAfter() == 0 ? state.getCounters().getHorizon() : query.getAfter();
    byte[] prefix = ShardKeys.TransactionIndex.ALL.getPrefix("");
    try (VerdictCursor cursor =
        new VerdictCursor(
            state.getStore(), prefix, after, memory::reserveTemporary, state.getEpochs(), chunks)) {
      // The horizon can have advanced before the cursor was opened.
      long horizon = state.getCounters().getHorizon();
      if (query.getAfter() != 0) {
        state.checkRetained(query.getAfter());
      }
      FeedPage.Builder page = FeedPage.newBuilder().setAfter(Math.max(query.getAfter(), horizon));
      int maxBytes = query.getMaxBytes() == 0 ? MAX_PAGE_BYTES : query.getMaxBytes();
      long byteCount = 0;
      int count = 0;
      KeyRange range = leadership.getRange();
      for (EncodedTransaction next; (next = cursor.readNextEncoded()) != null; ) {
        if (next.timestamp() > query.getThrough()) {
          break;
        }
        if (next.timestamp() > page.getAfter() && range.contains(next.homeKey())) {
          boolean isInFirstChunks =
              count < query.getMaxFirstChunkKeyCount()
                  && cursor.getUsedEntryCount() <= FIRST_CHUNK_COUNT
                  && byteCount < ChunkCache.MAX_CHUNK_BYTES;
          if (!isInFirstChunks && (count >= query.getMaxCount() || byteCount >= maxBytes)) {
            page.getKeysBuilder().setHasMore(true);
            return page.setThrough(next.timestamp() - 1).build();
          }
          ByteString bytes = next.bytes();
          if (query.getListsKeys()) {
            page.getKeysBuilder().addTimestamps(next.timestamp()).addByteCounts(bytes.size());
          } else {
            memory.addBytes(bytes.size());
            // A range would keep a large chunk in memory.
            page.addEncodedTransactions(
                next.chunkBytes() <= ChunkCache.MAX_CHUNK_BYTES
                    ? bytes
                    : UnsafeByteOperations.unsafeWrap(bytes.toByteArray()));
          }
          count++;
          byteCount += bytes.size();
        }
      }
      return page.setThrough(query.getThrough()).build();
    }
  }
}
