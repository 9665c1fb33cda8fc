package io.nomadtree.server.sync;

import io.nomadtree.core.Resolutions;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.FindTransactionsResponse;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.proto.FindDetail;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.MissingShards;
import io.nomadtree.server.rpc.ShardRouter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Finds the resolutions for failed retries from other stores, whose own shard can lack them. */
final class RetryResolutions {
  private static final int MAX_LOOKUPS_PER_SYNC = 100;

  private RetryResolutions() {}

  /** Reads one first attempt at a time, because its shard decompresses a chunk for each. */
  static CompletableFuture<FindTransactionsResponse> addResolutions(
      ShardRouter router, MissingShards missingShards, FindTransactionsResponse page) {
    FindTransactionsResponse.Builder result = page.toBuilder();
    CompletableFuture<?> done = CompletableFuture.completedFuture(null);
    for (TransactionRecord.Builder record : result.getRecordsBuilderList()) {
      Transaction retry = record.getTransaction();
      if (retry.hasFirstAttempt()
          && retry.getFirstAttempt().getHomeKey() != retry.getId().getHomeKey()
          && record.getVerdict().getStatus() != VerdictStatus.COMMITTED
          && !record.hasResolution()) {
        done =
            done.thenCompose(
                _ ->
                    missingShards.recover(
                        forResolved(
                                router,
                                retry.getFirstAttempt(),
                                first -> record.setResolution(first.getResolution()))
                            .thenApply(_ -> true),
                        () -> router.getShardMap().getShardId(retry.getFirstAttempt().getHomeKey()),
                        false));
      }
    }
    return done.thenApply(_ -> result.build());
  }

  /**
   * Returns the resolutions of {@code firstAttempts} for a device of {@code subject}. The search
   * ends at a shard that fails, since the device asks again in its next sync.
   */
  static CompletableFuture<List<Resolution>> listResolutions(
      ShardRouter router, List<TransactionId> firstAttempts, String subject) {
    List<Resolution> resolutions = new ArrayList<>();
    CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
    for (TransactionId id : firstAttempts.stream().limit(MAX_LOOKUPS_PER_SYNC).toList()) {
      done =
          done.thenCompose(
              _ ->
                  forResolved(
                      router,
                      id,
                      first ->
                          resolutions.add(
                              first.getAuthor().equals(subject)
                                  ? first.getResolution()
                                  : Resolutions.hideResolver(first.getResolution()))));
    }
    return Futures.recover(done.thenApply(_ -> resolutions), resolutions);
  }

  /** Passes the record of {@code firstAttempt} to {@code consumer} if it has a resolution. */
  private static CompletableFuture<Void> forResolved(
      ShardRouter router, TransactionId firstAttempt, Consumer<TransactionRecord> consumer) {
    FindTransactionsRequest.Builder find =
        FindTransactionsRequest.newBuilder().setTransaction(firstAttempt).setMaxRecordCount(1);
    return router
        .callOwner(
            firstAttempt.getHomeKey(),
            ShardRequest.newBuilder().setFind(find).setFindDetail(FindDetail.HEADS))
        .thenAccept(
            response ->
                response.getFind().getRecordsList().stream()
                    .map(RetryResolutions::resolveIfCommitted)
                    .filter(TransactionRecord::hasResolution)
                    .forEach(consumer));
  }

  /** A first attempt that had failed only in a lost history resolves its retries itself. */
  private static TransactionRecord resolveIfCommitted(TransactionRecord first) {
    Verdict verdict = first.getVerdict();
    if (verdict.getStatus() != VerdictStatus.COMMITTED) {
      return first;
    }
    TransactionRecord.Builder resolved = first.toBuilder();
    resolved
        .getResolutionBuilder()
        .setTransaction(verdict.getTransaction())
        .getResolvedByBuilder()
        .setTransaction(verdict.getTransaction())
        .setCommitTimestamp(verdict.getTimestamp());
    return resolved.build();
  }
}
