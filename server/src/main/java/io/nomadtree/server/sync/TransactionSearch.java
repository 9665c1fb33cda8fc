package io.nomadtree.server.sync;

import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.FindTransactionsResponse;
import io.nomadtree.server.commit.TransactionFinder;
import io.nomadtree.server.inspection.PageSelection;
import io.nomadtree.server.proto.FindDetail;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.rpc.BudgetedCalls;
import io.nomadtree.server.rpc.MissingShards;
import io.nomadtree.server.rpc.ShardMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One page of a search for transactions, on the node that accepted it.
 *
 * @param request has a positive {@code max_record_count}
 */
record TransactionSearch(BudgetedCalls calls, FindTransactionsRequest request) {
  /** The transactions of one upload are adjacent, so a shard often has many more than its share. */
  private static final int SPARE_KEY_COUNT = 20;

  private static final int SHARE_FACTOR = 3;

  static CompletableFuture<FindTransactionsResponse> findPage(
      BudgetedCalls strictCalls, FindTransactionsRequest request) {
    MissingShards missing = new MissingShards(request.getAllowsMissingShards());
    BudgetedCalls calls = strictCalls.withMissingShards(missing);
    // An empty answer for one ID would say that the transaction has no verdict.
    return (request.hasTransaction()
            ? new TransactionSearch(strictCalls, request).findById()
            : calls.router().route(new TransactionSearch(calls, request)::findOnAllShards))
        .thenCompose(page -> WaitingAttempts.addTransactions(calls, page))
        .thenCompose(page -> RetryResolutions.addResolutions(calls.router(), missing, page))
        .thenApply(page -> page.toBuilder().addAllMissingShardIds(missing.listShardIds()).build());
  }

  private CompletableFuture<FindTransactionsResponse> findById() {
    return calls
        .callOwner(
            request.getTransaction().getHomeKey(),
            ShardRequest.newBuilder().setFind(request),
            BudgetedCalls.USUAL_RESPONSE_BYTES)
        .thenApply(ShardResponse::getFind);
  }

  /** A shard reads a transaction for each key, so at first it lists only about its share. */
  private CompletableFuture<FindTransactionsResponse> findOnAllShards(ShardMap map) {
    int maxKeyCount = PageSelection.limitKeyCount(request.getMaxRecordCount(), map);
    long shareCount =
        SPARE_KEY_COUNT + (long) SHARE_FACTOR * request.getMaxRecordCount() / map.shards().size();
    return selectPage(map, (int) Math.min(shareCount, maxKeyCount))
        .thenCompose(
            selection ->
                selection.needsMoreKeys() && shareCount < maxKeyCount
                    ? selectPage(map, maxKeyCount)
                    : CompletableFuture.completedFuture(selection))
        .thenCompose(selection -> loadPage(map, selection));
  }

  private CompletableFuture<PageSelection> selectPage(ShardMap map, int keyCount) {
    ShardRequest.Builder listing =
        ShardRequest.newBuilder()
            .setFind(request.toBuilder().setMaxRecordCount(keyCount))
            .setFindDetail(FindDetail.KEYS);
    return PageSelection.listKeys(calls, map.shards(), listing, keyCount)
        .thenApply(
            responses ->
                new PageSelection(
                    responses.stream().map(ShardResponse::getTransactionKeys).toList(),
                    request.getNewestFirst(),
                    request.getMaxRecordCount(),
                    TransactionFinder.MAX_PAGE_BYTES));
  }

  private CompletableFuture<FindTransactionsResponse> loadPage(
      ShardMap map, PageSelection selection) {
    FindTransactionsRequest.Builder find = request.toBuilder();
    if (request.getNewestFirst()) {
      find.setAfterTimestamp(selection.getLastTimestamp() - 1);
    } else {
      find.setBeforeTimestamp(selection.getLastTimestamp() + 1);
    }
    return selection
        .loadParts(calls, map, ShardRequest.newBuilder().setFind(find))
        .thenCompose(
            responses -> {
              List<FindTransactionsResponse> parts =
                  responses.stream().map(ShardResponse::getFind).toList();
              FindTransactionsResponse page = TransactionFinder.merge(parts, request);
              if (!selection.hasMore()) {
                return CompletableFuture.completedFuture(page);
              }
              // The selected entries of the inbox can have been resolved since they were listed.
              return page.getRecordsCount() == 0
                  ? findOnAllShards(map)
                  : CompletableFuture.completedFuture(page.toBuilder().setHasMore(true).build());
            });
  }
}
