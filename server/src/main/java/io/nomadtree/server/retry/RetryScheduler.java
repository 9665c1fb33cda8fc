package io.nomadtree.server.retry;

import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.runtime.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when the root's leader runs a {@link RetryPass}, one at a time. Passes repeat while any
 * commits. After one that commits nothing they back off, until further recovered work is decided.
 * Confined to {@code scheduler}.
 */
final class RetryScheduler {
  private static final Logger LOGGER = LoggerFactory.getLogger(RetryScheduler.class);
  private static final long MIN_BACKOFF_MILLIS = 1000;
  private static final long MAX_BACKOFF_MILLIS = 55_000;

  /** Passes without a commit take at most a quarter of the time, since each retry takes locks. */
  private static final int PAUSE_FACTOR = 3;

  private final Scheduler scheduler;
  private final LongSupplier monotonicMillis;

  /** Completes with the number of commits. */
  private final Supplier<CompletableFuture<Integer>> pass;

  /** Whether a pass, or the pause after it, is in progress. */
  private boolean isBusy;

  private boolean hasNewVerdict;
  private long backoffMillis = MIN_BACKOFF_MILLIS;
  private long backoffEndMillis = Long.MIN_VALUE;

  RetryScheduler(
      Scheduler scheduler,
      LongSupplier monotonicMillis,
      Supplier<CompletableFuture<Integer>> pass) {
    this.scheduler = scheduler;
    this.monotonicMillis = monotonicMillis;
    this.pass = pass;
  }

  /** A request without a new verdict of recovered work is ignored during the backoff. */
  void requestPass(boolean isForNewVerdict) {
    hasNewVerdict |= isForNewVerdict;
    if (!isBusy && (hasNewVerdict || monotonicMillis.getAsLong() >= backoffEndMillis)) {
      startPass();
    }
  }

  private void startPass() {
    backoffMillis =
        hasNewVerdict ? MIN_BACKOFF_MILLIS : Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
    hasNewVerdict = false;
    isBusy = true;
    long startMillis = monotonicMillis.getAsLong();
    Futures.onComplete(
        pass.get(),
        scheduler,
        commitCount -> {
          if (commitCount > 0) {
            LOGGER.info("Committed {} transactions that had waited after a restore", commitCount);
            hasNewVerdict = true;
            startPass();
          } else {
            pausePasses(PAUSE_FACTOR * (monotonicMillis.getAsLong() - startMillis));
          }
        },
        error -> {
          LOGGER.warn("Postponing the retries of waiting work: {}", error.getMessage());
          backoffMillis = MIN_BACKOFF_MILLIS;
          pausePasses(MIN_BACKOFF_MILLIS);
        });
  }

  private void pausePasses(long pauseMillis) {
    backoffEndMillis = monotonicMillis.getAsLong() + backoffMillis;
    scheduler.schedule(
        () -> {
          isBusy = false;
          if (hasNewVerdict) {
            startPass();
          }
        },
        pauseMillis);
  }
}
