package io.nomadtree.server.inspection;

import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.commit.Coordinator;
import io.nomadtree.server.proto.AttemptKey;
import io.nomadtree.server.proto.FeedPage;
import io.nomadtree.server.proto.FeedQuery;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ReadGate;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.shard.VerdictCursor;
import java.util.HashSet;
import java.util.Set;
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
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final long POLL_INTERVAL_MILLIS = 2;
  private static final long WAIT_TIMEOUT_MILLIS = 5000;

  private final Leadership leadership;
  private final ReadGate gate;
  private final Coordinator coordinator;

  FeedReader(Leadership leadership, ReadGate gate, Coordinator coordinator) {
    this.leadership = leadership;
    this.gate = gate;
    this.coordinator = coordinator;
  }

  CompletableFuture<FeedPage> readPage(FeedQuery query) {
    return gate.admit(query.getThrough())
        .thenComposeAsync(
            _ -> {
              CompletableFuture<Void> ended = new CompletableFuture<>();
              awaitAttempts(new HashSet<>(coordinator.getRunningAttempts()), 0, ended);
              return ended;
            },
            leadership.getExecutor())
        .thenApplyAsync(_ -> scanChunks(query), leadership.getEnvironment().getBulkPool());
  }

  /** Polls, so that the commit path has no waiters to look for. */
  private void awaitAttempts(
      Set<AttemptKey> attempts, long waitedMillis, CompletableFuture<Void> ended) {
    attempts.retainAll(coordinator.getRunningAttempts());
    if (attempts.isEmpty()) {
      ended.complete(null);
    } else if (waitedMillis >= WAIT_TIMEOUT_MILLIS) {
      ended.completeExceptionally(
          Futures.createUnavailable(
              "an earlier commit on shard " + leadership.getShardId() + " is still undecided"));
    } else {
      leadership.schedule(
          () -> awaitAttempts(attempts, waitedMillis + POLL_INTERVAL_MILLIS, ended),
          POLL_INTERVAL_MILLIS);
    }
  }

  private FeedPage scanChunks(FeedQuery query) {
    ShardState state = leadership.getState();
    long after = query.getAfter() == 0 ? state.getCounters().getHorizon() : query.getAfter();
    byte[] prefix = ShardKeys.TransactionIndex.ALL.getPrefix("");
    try (VerdictCursor cursor = new VerdictCursor(state.getStore(), prefix, after)) {
      // The horizon can have advanced before the cursor was opened.
      long horizon = state.getCounters().getHorizon();
      if (query.getAfter() != 0) {
        state.checkRetained(query.getAfter());
      }
      FeedPage.Builder page = FeedPage.newBuilder().setAfter(Math.max(query.getAfter(), horizon));
      long byteCount = 0;
      for (StoredTransaction stored; (stored = cursor.readNext()) != null; ) {
        Verdict verdict = stored.getVerdict();
        if (verdict.getTimestamp() > query.getThrough()) {
          break;
        }
        if (verdict.getTimestamp() > page.getAfter()
            && leadership.getRange().contains(verdict.getTransaction().getHomeKey())) {
          if (page.getTransactionsCount() == query.getMaxCount() || byteCount >= MAX_PAGE_BYTES) {
            return page.setThrough(verdict.getTimestamp() - 1).build();
          }
          page.addTransactions(stored);
          byteCount += stored.getSerializedSize();
        }
      }
      return page.setThrough(query.getThrough()).build();
    }
  }
}
