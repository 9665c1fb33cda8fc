package io.nomadtree.server.office;

import io.nomadtree.server.attachment.UploadName;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The running and recent checks of uploads' hashes. A check goes on after its request, so that a
 * slow store cannot make each attempt time out. Its success or failure stays until a request has
 * reported it. Thread-safe.
 */
final class HashChecks {
  /** Below the time for which an SDK waits for a reply. */
  private static final long MAX_WAIT_MILLIS = 1500;

  private static final long RETENTION_SECONDS = 30;

  private final Map<UploadName, CompletableFuture<Integer>> checks = new ConcurrentHashMap<>();

  /**
   * Starts {@code check} unless the upload has one, and returns the stored bytes that it has
   * counted, or throws its error. The result is empty while the check runs.
   */
  OptionalInt awaitCheck(UploadName name, int size, Supplier<Integer> check, Executor executor) {
    CompletableFuture<Integer> started = new CompletableFuture<>();
    CompletableFuture<Integer> running = checks.putIfAbsent(name, started);
    if (running == null) {
      running = started.completeAsync(() -> runCheck(name, size, check, started), executor);
    }
    boolean hasEnded =
        running
            .handle((_, _) -> true)
            .completeOnTimeout(false, MAX_WAIT_MILLIS, TimeUnit.MILLISECONDS)
            .join();
    if (!hasEnded) {
      return OptionalInt.empty();
    }
    checks.remove(name, running);
    return OptionalInt.of(ClusterAccess.await(running));
  }

  /** Call it for new content, to which the error of an earlier check does not apply. */
  void discardFailure(UploadName name) {
    checks.computeIfPresent(name, (_, check) -> check.isCompletedExceptionally() ? null : check);
  }

  private int runCheck(
      UploadName name, int size, Supplier<Integer> check, CompletableFuture<Integer> result) {
    Runnable removal = () -> checks.remove(name, result);
    try {
      int storedBytes = check.get();
      if (storedBytes < size) {
        // The next part outdates this count.
        removal.run();
      }
      return storedBytes;
    } finally {
      CompletableFuture.delayedExecutor(RETENTION_SECONDS, TimeUnit.SECONDS).execute(removal);
    }
  }
}
