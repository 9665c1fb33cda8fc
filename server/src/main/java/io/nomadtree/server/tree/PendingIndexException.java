package io.nomadtree.server.tree;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.runtime.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** A read has no memory to derive a partition's tail. It succeeds after the fold, which is due. */
public final class PendingIndexException extends NomadtreeException {
  private static final long serialVersionUID = 1L;
  private static final long FIRST_DELAY_MILLIS = 20;
  private static final long MAX_DELAY_MILLIS = 320;
  private static final long TIMEOUT_MILLIS = 60_000;

  PendingIndexException(long placementKey) {
    super(
        ErrorCode.UNAVAILABLE,
        "the index of partition %016x is being built".formatted(placementKey));
  }

  /** Runs {@code read}, and again on {@code scheduler} while it fails with this exception. */
  public static <T> CompletableFuture<T> retryRead(
      Scheduler scheduler, Supplier<CompletableFuture<T>> read) {
    return retryRead(scheduler, read, 0);
  }

  private static <T> CompletableFuture<T> retryRead(
      Scheduler scheduler, Supplier<CompletableFuture<T>> read, long waitedMillis) {
    return read.get()
        .exceptionallyCompose(
            error -> {
              Throwable cause = error instanceof CompletionException ? error.getCause() : error;
              if (!(cause instanceof PendingIndexException) || waitedMillis >= TIMEOUT_MILLIS) {
                return CompletableFuture.failedFuture(error);
              }
              long delayMillis = Math.clamp(waitedMillis, FIRST_DELAY_MILLIS, MAX_DELAY_MILLIS);
              return Futures.delay(scheduler, delayMillis)
                  .thenComposeAsync(
                      _ -> retryRead(scheduler, read, waitedMillis + delayMillis), scheduler);
            });
  }
}
