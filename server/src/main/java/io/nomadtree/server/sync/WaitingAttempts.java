package io.nomadtree.server.sync;

import io.nomadtree.core.Resolutions;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.FindTransactionsResponse;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.server.commit.TransactionFinder;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.rpc.BudgetedCalls;
import io.nomadtree.server.rpc.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Completes the inbox entries whose latest attempt is a waiting retry from another store. The
 * entry's shard has only its verdict. It reads one attempt at a time, and ends the page early once
 * they have megabytes. Used once.
 */
final class WaitingAttempts {
  private final BudgetedCalls calls;
  private final FindTransactionsResponse page;
  private final FindTransactionsResponse.Builder result = FindTransactionsResponse.newBuilder();
  private long addedByteCount;

  private WaitingAttempts(BudgetedCalls calls, FindTransactionsResponse page) {
    this.calls = calls;
    this.page = page;
  }

  static CompletableFuture<FindTransactionsResponse> addTransactions(
      BudgetedCalls calls, FindTransactionsResponse page) {
    WaitingAttempts attempts = new WaitingAttempts(calls, page);
    return Futures.repeat(Runnable::run, attempts::completeNextEntry)
        .thenApply(_ -> attempts.buildPage());
  }

  private FindTransactionsResponse buildPage() {
    return result
        .setHasMore(page.getHasMore() || result.getRecordsCount() < page.getRecordsCount())
        .build();
  }

  /** Copies the entries up to the next incomplete one. Completes with false at the end. */
  private CompletableFuture<Boolean> completeNextEntry() {
    while (result.getRecordsCount() < page.getRecordsCount()
        && addedByteCount <= TransactionFinder.MAX_PAGE_BYTES) {
      TransactionRecord entry = page.getRecords(result.getRecordsCount());
      if (entry.hasLatestAttempt() && !entry.getLatestAttempt().hasTransaction()) {
        TransactionId id = entry.getLatestAttempt().getVerdict().getTransaction();
        FindTransactionsRequest.Builder find =
            FindTransactionsRequest.newBuilder().setTransaction(id).setMaxRecordCount(1);
        return calls
            .callOwner(
                id.getHomeKey(),
                ShardRequest.newBuilder().setFind(find),
                BudgetedCalls.USUAL_RESPONSE_BYTES)
            .thenAccept(response -> addEntry(entry, response.getFind().getRecordsList()))
            .thenApply(_ -> true);
      }
      result.addRecords(entry);
    }
    return CompletableFuture.completedFuture(false);
  }

  private void addEntry(TransactionRecord entry, List<TransactionRecord> matches) {
    TransactionRecord.Builder completed = entry.toBuilder().clearLatestAttempt();
    for (TransactionRecord attempt : matches) {
      addedByteCount += attempt.getSerializedSize();
      completed.setLatestAttempt(
          attempt.toBuilder()
              .addEarlierAttempts(Resolutions.summarizeAttempt(entry.getVerdict()))
              .setFirstAuthor(
                  attempt.getAuthor().equals(entry.getAuthor()) ? "" : entry.getAuthor()));
    }
    result.addRecords(completed);
  }
}
