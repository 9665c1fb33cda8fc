package io.nomadtree.server.inspection;

import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.commit.Coordinator;
import io.nomadtree.server.proto.FeedPage;
import io.nomadtree.server.proto.FeedQuery;
import io.nomadtree.server.proto.ShardCounters;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.runtime.MemoryAccount;
import io.nomadtree.server.runtime.MemoryBudget;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ReadGate;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.shard.TransactionStore;
import io.nomadtree.server.shard.VerdictCursor;
import java.util.concurrent.CompletableFuture;

/**
 * Reads one home shard's part of the change feed from its stored decisions, so the feed adds no
 * write to a commit. Call it on the shard's scheduler.
 *
 * <p>A page must never gain a verdict afterwards. The read gate makes this leader and all later
 * ones issue only higher timestamps, and the reader then waits for the attempts that may have drawn
 * lower ones before. A deposed leader cannot log their decisions, so it never answers without them.
 */
final class FeedReader {
  static final int MAX_PAGE_BYTES = 1 << 20;

  private final Leadership leadership;
  private final ReadGate gate;
  private final Coordinator coordinator;
  private final MemoryBudget budget;

  FeedReader(Leadership leadership, ReadGate gate, Coordinator coordinator, MemoryBudget budget) {
    this.budget = budget;
    this.leadership = leadership;
    this.gate = gate;
    this.coordinator = coordinator;
  }

  CompletableFuture<FeedPage> readPage(FeedQuery query) {
    return gate.admit(query.getThrough())
        .thenComposeAsync(_ -> coordinator.awaitRunningAttempts(), leadership.getExecutor())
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
        new VerdictCursor(state.getStore(), prefix, after, memory::reserveTemporary)) {
      // The horizon can have advanced before the cursor was opened.
      long horizon = state.getCounters().getHorizon();
      if (query.getAfter() != 0) {
        state.checkRetained(query.getAfter());
      }
      FeedPage.Builder page = FeedPage.newBuilder().setAfter(Math.max(query.getAfter(), horizon));
      int maxBytes = query.getMaxBytes() == 0 ? MAX_PAGE_BYTES : query.getMaxBytes();
      long byteCount = 0;
      int count = 0;
      for (StoredTransaction stored; (stored = cursor.readNext()) != null; ) {
        Verdict verdict = stored.getVerdict();
        if (verdict.getTimestamp() > query.getThrough()) {
          break;
        }
        if (verdict.getTimestamp() > page.getAfter()
            && leadership.getRange().contains(verdict.getTransaction().getHomeKey())) {
          if (count++ == query.getMaxCount() || byteCount >= maxBytes) {
            page.getKeysBuilder().setHasMore(true);
            return page.setThrough(verdict.getTimestamp() - 1).build();
          }
          if (query.getListsKeys()) {
            page.getKeysBuilder()
                .addTimestamps(verdict.getTimestamp())
                .addByteCounts(stored.getSerializedSize());
          } else {
            memory.addBytes(stored.getSerializedSize());
            page.addTransactions(TransactionStore.copyTransaction(stored));
          }
          byteCount += stored.getSerializedSize();
        }
      }
      return page.setThrough(query.getThrough()).build();
    }
  }
}
