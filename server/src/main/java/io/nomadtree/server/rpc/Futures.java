package io.nomadtree.server.rpc;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.runtime.Failures;
import io.nomadtree.server.runtime.Scheduler;
import io.nomadtree.server.storage.StorageException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Helpers for asynchronous protocol code. */
public final class Futures {
  private static final Logger LOGGER = LoggerFactory.getLogger(Futures.class);

  private Futures() {}

  /**
   * Runs one of the callbacks as a task of {@code executor}. Unlike a dependent future, this does
   * not swallow an exception that the callback throws.
   */
  public static <T> void onComplete(
      CompletableFuture<T> future,
      Executor executor,
      Consumer<T> onSuccess,
      Consumer<NomadtreeException> onFailure) {
    var _ =
        future.whenComplete(
            (value, error) ->
                executor.execute(
                    error == null
                        ? () -> onSuccess.accept(value)
                        : () -> onFailure.accept(toError(error))));
  }

  /** Returns the coded form of a future's failure, and logs it if it is unexpected. */
  public static NomadtreeException toError(Throwable failure) {
    Throwable cause =
        failure instanceof CompletionException && failure.getCause() != null
            ? failure.getCause()
            : failure;
    if (cause instanceof NomadtreeException coded) {
      return coded;
    }
    if (cause instanceof StorageException) {
      LOGGER.warn("Read failed", cause);
      return new NomadtreeException(ErrorCode.UNAVAILABLE, "replica cannot read its store", cause);
    }
    Failures.escalateLinkageError(cause);
    LOGGER.error("Request failed", cause);
    return new NomadtreeException(ErrorCode.INTERNAL, "internal error: " + cause, cause);
  }

  /**
   * Yields {@code fallback} if {@code future} fails. For work whose errors reach nobody else: a
   * failure without an error code is a defect, and is logged.
   */
  public static <T> CompletableFuture<T> recover(CompletableFuture<T> future, T fallback) {
    return future.exceptionally(
        failure -> {
          var _ = toError(failure);
          return fallback;
        });
  }

  public static NomadtreeException createUnavailable(String message) {
    return new NomadtreeException(ErrorCode.UNAVAILABLE, message);
  }

  /** Returns whether a call has failed for a reason that a newer shard map does not remove. */
  public static boolean isShardUnavailable(NomadtreeException error) {
    return error.getCode() == ErrorCode.UNAVAILABLE && !(error instanceof StaleShardMapException);
  }

  static boolean isShardUnavailable(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof NomadtreeException error && isShardUnavailable(error);
  }

  /** Completes with all results in order, once all of {@code futures} have completed. */
  public static <T> CompletableFuture<List<T>> collect(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }

  public static CompletableFuture<Void> delay(Scheduler scheduler, long delayMillis) {
    CompletableFuture<Void> future = new CompletableFuture<>();
    scheduler.schedule(() -> future.complete(null), delayMillis);
    return future;
  }

  /** Runs {@code step} on {@code executor}, and fails {@code result} if it throws. */
  public static void runAsync(Runnable step, Executor executor, CompletableFuture<?> result) {
    onComplete(
        CompletableFuture.runAsync(step, executor),
        Runnable::run,
        _ -> {},
        result::completeExceptionally);
  }

  /** Starts an asynchronous {@code step} in a task of {@code executor}. */
  public static <T> CompletableFuture<T> composeOn(
      Executor executor, Supplier<CompletableFuture<T>> step) {
    return CompletableFuture.completedFuture(step).thenComposeAsync(Supplier::get, executor);
  }

  /** Runs {@code step} on {@code executor} until it yields false or fails. */
  public static CompletableFuture<Void> repeat(
      Executor executor, Supplier<CompletableFuture<Boolean>> step) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    continueRepeating(CompletableFuture.completedFuture(true), executor, step, result);
    return result;
  }

  private static void continueRepeating(
      CompletableFuture<Boolean> previous,
      Executor executor,
      Supplier<CompletableFuture<Boolean>> step,
      CompletableFuture<Void> result) {
    var _ =
        previous.whenComplete(
            (shouldContinue, error) -> {
              if (error != null) {
                result.completeExceptionally(error);
              } else if (shouldContinue) {
                continueRepeating(composeOn(executor, step), executor, step, result);
              } else {
                result.complete(null);
              }
            });
  }
}
