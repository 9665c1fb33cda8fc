package io.nomadtree.server.download;

import io.nomadtree.server.rpc.BudgetedCalls;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.runtime.MemoryBudget;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** What downloads and snapshot reads use on the node that accepted the request. */
public record ReadServices(
    ShardRouter router,
    ClusterClock clock,
    TokenSigner signer,
    ScanBatcher scans,
    LeasedScans leasedScans,
    PageCache pages,
    ValueCache values,
    Executor executor,
    MemoryBudget memory) {

  ReadServices withRouter(ShardRouter other) {
    return new ReadServices(
        other, clock, signer, scans, leasedScans, pages, values, executor, memory);
  }

  /** Runs {@code read} as in {@link MemoryBudget#runRestartable}. */
  public <T> CompletableFuture<T> runBudgeted(Function<BudgetedCalls, CompletableFuture<T>> read) {
    return memory.runRestartable(
        executor, account -> read.apply(new BudgetedCalls(router, account)));
  }
}
