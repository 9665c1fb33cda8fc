package io.nomadtree.server.retry;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Timestamps;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.commit.Trials;
import io.nomadtree.server.download.ClusterClock;
import io.nomadtree.server.proto.RetryRequest;
import io.nomadtree.server.proto.RetryResponse;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.proto.Trial;
import io.nomadtree.server.proto.WaitingEntry;
import io.nomadtree.server.proto.WaitingPage;
import io.nomadtree.server.proto.WaitingWork;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.WaitingIndex;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Retries the waiting work of all shards once, one transaction at a time, in the order of origins.
 * It holds one page of entries for each shard. A transient error ends it, because later work that
 * committed first could become the successor of the work that was passed over. Its steps run on the
 * scheduler of the root's leader, so they end with that term.
 *
 * <p>Each retry begins with a resolve, so it commits neither after a dismissal nor a second time.
 */
final class RetryPass {
  private static final Logger LOGGER = LoggerFactory.getLogger(RetryPass.class);

  /** The order of the index's keys. */
  private static final Comparator<WaitingEntry> ORIGIN_ORDER =
      Comparator.comparing(WaitingEntry::getOrigin, Long::compareUnsigned)
          .thenComparingLong(WaitingEntry::getSequence);

  private record ShardedEntry(ShardMap.Shard shard, WaitingEntry entry) {}

  private final Leadership leadership;
  private final ShardRouter router;
  private final ClusterClock clock;
  private final Deque<ShardedEntry> queue = new ArrayDeque<>();

  /** The entry after which the next listing begins, or null after the last listing. */
  private @Nullable WaitingEntry position = WaitingEntry.getDefaultInstance();

  private long knownPast;
  private int commitCount;

  RetryPass(Leadership leadership, ShardRouter router, ClusterClock clock) {
    this.leadership = leadership;
    this.router = router;
    this.clock = clock;
  }

  /** Completes with the number of retries that have committed. */
  CompletableFuture<Integer> run() {
    return Futures.repeat(leadership.getExecutor(), this::runStep).thenApply(_ -> commitCount);
  }

  private CompletableFuture<Boolean> runStep() {
    if (!queue.isEmpty()) {
      ShardedEntry next = queue.remove();
      return retryEntry(next)
          .exceptionally(error -> skipEntry(next, Futures.toError(error)))
          .thenApply(_ -> true);
    }
    return position == null
        ? CompletableFuture.completedFuture(false)
        : listEntries(position).thenApply(_ -> true);
  }

  /** Work that fails for good with an error must not stop the work behind it. */
  private static @Nullable Void skipEntry(ShardedEntry skipped, NomadtreeException error) {
    if (error.isTransient() && error.getCode() != ErrorCode.INTERNAL) {
      throw error;
    }
    LOGGER.warn(
        "Cannot retry the waiting work with the verdict timestamp {}: {}",
        Timestamps.format(skipped.entry.getSequence()),
        error.getMessage());
    return null;
  }

  private CompletableFuture<Void> listEntries(WaitingEntry after) {
    List<ShardMap.Shard> shards = router.getShardMap().shards();
    RetryRequest.Builder request = RetryRequest.newBuilder().setList(after);
    return Futures.collect(shards.stream().map(shard -> callShard(shard, request)).toList())
        .thenCompose(
            responses -> {
              queueEntries(shards, responses.stream().map(RetryResponse::getPage).toList());
              return queue.isEmpty()
                  ? CompletableFuture.completedFuture(knownPast)
                  : clock.probeAll();
            })
        .thenAccept(latest -> knownPast = latest);
  }

  /** Merges the pages up to the first entry at which one of them is cut off. */
  private void queueEntries(List<ShardMap.Shard> shards, List<WaitingPage> pages) {
    WaitingEntry last =
        pages.stream()
            .filter(WaitingPage::getHasMore)
            .map(page -> page.getEntriesList().getLast())
            .min(ORIGIN_ORDER)
            .orElse(null);
    List<ShardedEntry> entries = new ArrayList<>();
    for (int index = 0; index < shards.size(); index++) {
      for (WaitingEntry entry : pages.get(index).getEntriesList()) {
        if (last == null || ORIGIN_ORDER.compare(entry, last) <= 0) {
          entries.add(new ShardedEntry(shards.get(index), entry));
        }
      }
    }
    entries.sort(Comparator.comparing(ShardedEntry::entry, ORIGIN_ORDER));
    queue.addAll(entries);
    position = last;
  }

  private CompletableFuture<Void> retryEntry(ShardedEntry next) {
    return callShard(next.shard, RetryRequest.newBuilder().setLoad(next.entry))
        .thenComposeAsync(
            response ->
                response.hasWork()
                    ? uploadRetry(next.entry, response.getWork())
                        .thenApply(verdict -> recordVerdict(next.entry, verdict))
                    : CompletableFuture.completedFuture(false),
            leadership.getEnvironment().getBulkPool())
        .thenCompose(
            isWaiting ->
                isWaiting
                    ? CompletableFuture.completedFuture(null)
                    : callShard(next.shard, RetryRequest.newBuilder().setRemove(next.entry))
                        .thenAccept(_ -> {}));
  }

  private CompletableFuture<Verdict> uploadRetry(WaitingEntry entry, WaitingWork work) {
    long homeKey = work.getTransaction().getId().getHomeKey();
    long nonce = leadership.getEnvironment().nextRandomLong() | 1;
    // At this base the grants and rules are checked as they were at the attempt's upload.
    Epochs epochs = leadership.getState().getEpochs();
    long base = epochs.getBase(work.getTransaction());
    Transaction.Builder envelope =
        Transaction.newBuilder()
            .setId(TransactionIds.create(homeKey, nonce))
            .setBase(base)
            .setEpoch(base == 0 ? 0 : epochs.getCurrent());
    Trial.Builder trial =
        Trial.newBuilder().setStoresCommit(true).setStampSequence(entry.getSequence());
    if (work.hasLastCause()) {
      trial.setKnownCause(work.getLastCause());
    }
    return Trials.uploadTrial(
        router,
        work.getAuthor(),
        work.getGrants(),
        UnchangedRetry.create(work.getTransaction(), Set.of(), envelope).transaction(),
        knownPast,
        trial.build());
  }

  /** Returns whether a later retry can still commit. */
  private boolean recordVerdict(WaitingEntry entry, Verdict verdict) {
    if (verdict.getStamp().getSequence() != entry.getSequence()) {
      // The first attempt of a resent retry can belong to a store that has not returned yet.
      return verdict.getError().getCode() == ErrorCode.NOT_FOUND;
    }
    if (verdict.getStatus() == VerdictStatus.COMMITTED) {
      commitCount++;
      knownPast = Math.max(knownPast, verdict.getTimestamp());
    }
    return WaitingIndex.isRetryable(verdict);
  }

  private CompletableFuture<RetryResponse> callShard(
      ShardMap.Shard shard, RetryRequest.Builder request) {
    return router
        .call(shard, ShardRequest.newBuilder().setRetry(request))
        .thenApply(ShardResponse::getRetry);
  }
}
