package io.nomadtree.server.sync;

import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.FindTransactionsResponse;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.rpc.ShardRouter;
import java.util.concurrent.CompletableFuture;

/**
 * Completes the records of failed retries from other stores, whose shard can lack the resolution.
 */
final class RetryResolutions {
  private RetryResolutions() {}

  /** Reads one first attempt at a time, because each can have megabytes. */
  static CompletableFuture<FindTransactionsResponse> addResolutions(
      ShardRouter router, FindTransactionsResponse page) {
    FindTransactionsResponse.Builder result = page.toBuilder();
    CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
    for (TransactionRecord.Builder record : result.getRecordsBuilderList()) {
      Transaction retry = record.getTransaction();
      if (retry.hasFirstAttempt()
          && retry.getFirstAttempt().getHomeKey() != retry.getId().getHomeKey()
          && record.getVerdict().getStatus() != VerdictStatus.COMMITTED
          && !record.hasResolution()) {
        done = done.thenCompose(_ -> addResolution(router, record));
      }
    }
    return done.thenApply(_ -> result.build());
  }

  private static CompletableFuture<Void> addResolution(
      ShardRouter router, TransactionRecord.Builder retry) {
    FindTransactionsRequest.Builder find =
        FindTransactionsRequest.newBuilder()
            .setTransaction(retry.getTransaction().getFirstAttempt())
            .setMaxRecordCount(1);
    return router
        .callOwner(find.getTransaction().getHomeKey(), ShardRequest.newBuilder().setFind(find))
        .thenAccept(
            response ->
                response.getFind().getRecordsList().stream()
                    .filter(TransactionRecord::hasResolution)
                    .forEach(first -> retry.setResolution(first.getResolution())));
  }
}
