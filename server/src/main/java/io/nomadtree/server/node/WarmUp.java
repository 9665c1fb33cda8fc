package io.nomadtree.server.node;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.network.ListenException;
import io.nomadtree.server.runtime.DurableFiles;
import io.nomadtree.server.runtime.Failures;
import io.nomadtree.server.warmup.SampleFleet;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs sample syncs against a {@link ScratchCluster}, so that the JIT compiler has optimized the
 * node's code before the first devices arrive. No failure in it affects the node. See
 * journal/jvm-warm-up.md.
 */
final class WarmUp {
  /** The JVM optimizes a method after 5,000 calls, and many run once for each batch of syncs. */
  private static final int MIN_SYNC_COUNT = 20_000;

  /** Enough for uploads to form batches. */
  private static final int CLIENT_COUNT = 12;

  /** The scratch nodes restart in turn, early enough for the compiler to finish afterwards. */
  private static final List<Integer> RESTART_SYNC_COUNTS = List.of(500, 4000, 8000);

  /** A restarted scratch node has to catch up on so many syncs. */
  private static final int MISSED_SYNC_COUNT = 150;

  private static final long MIN_HEAP_BYTES = 1L << 30;
  private static final long MIN_FREE_DISK_BYTES = 2L << 30;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** The compiler counts as idle if it runs for less than a quarter of such an interval. */
  private static final Duration COMPILER_CHECK_INTERVAL = Duration.ofSeconds(2);

  private final Path directory;
  private final boolean usesTls;
  private final BooleanSupplier isPaused;
  private final BooleanSupplier isCancelled;
  private final AtomicInteger syncCount = new AtomicInteger();
  private final AtomicInteger commitCount = new AtomicInteger();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private volatile boolean isComplete;
  private volatile boolean hasStoppedNode;
  private final AtomicInteger restartCount = new AtomicInteger();

  /**
   * @param directory is deleted before and after the run; its parent must exist
   * @param isPaused is polled, and is true while the real node needs the cores
   * @param isCancelled is polled, and must become true at some time
   */
  WarmUp(Path directory, boolean usesTls, BooleanSupplier isPaused, BooleanSupplier isCancelled) {
    this.isPaused = isPaused;
    this.directory = directory;
    this.usesTls = usesTls;
    this.isCancelled = isCancelled;
  }

  int getSyncCount() {
    return syncCount.get();
  }

  int getCommitCount() {
    return commitCount.get();
  }

  int getRestartCount() {
    return restartCount.get();
  }

  /** Blocks until the compiler is idle or the run is cancelled. Returns the cause of a failure. */
  Optional<String> run() {
    Logging.setThreadMuted(true);
    try {
      DurableFiles.deleteRecursively(directory);
      checkResources();
      if (!awaitTurn()) {
        return Optional.empty();
      }
      try (ScratchCluster cluster = new ScratchCluster(directory, usesTls)) {
        cluster.startNodes(this::recordFailure);
        while (!cluster.isServing() && !shouldStop()) {
          Thread.sleep(POLL_INTERVAL);
        }
        if (awaitTurn()) {
          runFleet(cluster);
        }
      } finally {
        DurableFiles.deleteRecursively(directory);
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      recordFailure(e);
    } finally {
      Logging.setThreadMuted(false);
    }
    return Optional.ofNullable(failure.get()).map(Failures::describe);
  }

  private void checkResources() throws IOException {
    if (Runtime.getRuntime().maxMemory() < MIN_HEAP_BYTES) {
      throw new IOException("it needs a heap of " + (MIN_HEAP_BYTES >> 20) + " MiB");
    }
    if (Files.getFileStore(directory.resolve("..").normalize()).getUsableSpace()
        < MIN_FREE_DISK_BYTES) {
      throw new IOException("it needs " + (MIN_FREE_DISK_BYTES >> 20) + " MiB of free disk space");
    }
  }

  private void runFleet(ScratchCluster cluster) throws IOException, InterruptedException {
    SampleFleet fleet = new SampleFleet(cluster.openConnection(), cluster.createTokenIssuer());
    loadTree(fleet);
    List<Thread> clients = new ArrayList<>();
    for (int i = CLIENT_COUNT; i > 0; i--) {
      clients.add(Thread.ofPlatform().daemon().name("warm-up-", i).start(() -> runClient(fleet)));
    }
    try {
      restartNodes(cluster);
      awaitIdleCompiler();
    } finally {
      isComplete = true;
      for (Thread client : clients) {
        client.join();
      }
    }
  }

  /** A busy machine can cause an election in the scratch cluster. */
  private void loadTree(SampleFleet fleet) throws IOException, InterruptedException {
    while (!shouldStop()) {
      try {
        fleet.loadTree();
        return;
      } catch (NomadtreeException e) {
        if (e.getCode() != ErrorCode.UNAVAILABLE) {
          throw e;
        }
      }
    }
  }

  /**
   * Compiled code is discarded at the first branch that its profile lacks. Without these failovers,
   * that would happen during the first real one.
   */
  private void restartNodes(ScratchCluster cluster) throws IOException, InterruptedException {
    for (int firstSyncCount : RESTART_SYNC_COUNTS) {
      int nodeId = 1 + restartCount.get();
      if (!awaitSyncCount(firstSyncCount)) {
        return;
      }
      hasStoppedNode = true;
      cluster.stopNode(nodeId);
      if (!awaitSyncCount(syncCount.get() + MISSED_SYNC_COUNT)) {
        return;
      }
      try {
        cluster.startNode(nodeId, this::recordFailure);
      } catch (ListenException e) {
        // Another socket has taken its ephemeral port, and two nodes are enough.
        return;
      }
      restartCount.incrementAndGet();
    }
  }

  /** Returns whether the run goes on. */
  private boolean awaitSyncCount(int count) throws InterruptedException {
    while (syncCount.get() < count && !shouldStop()) {
      Thread.sleep(POLL_INTERVAL);
    }
    return !shouldStop();
  }

  /** The syncs go on meanwhile, because the JVM drops queued methods that are no longer called. */
  private void awaitIdleCompiler() throws InterruptedException {
    CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
    long busyMillis;
    do {
      long startMillis = compiler.getTotalCompilationTime();
      for (long i = COMPILER_CHECK_INTERVAL.dividedBy(POLL_INTERVAL); i > 0 && !shouldStop(); i--) {
        Thread.sleep(POLL_INTERVAL);
      }
      busyMillis = compiler.getTotalCompilationTime() - startMillis;
    } while (!shouldStop()
        && (syncCount.get() < MIN_SYNC_COUNT
            || 4 * busyMillis > COMPILER_CHECK_INTERVAL.toMillis()));
  }

  private void runClient(SampleFleet fleet) {
    while (!isComplete) {
      try {
        if (!awaitTurn()) {
          return;
        }
        for (var verdict : fleet.syncNextDevice()) {
          if (verdict.getStatus() == VerdictStatus.COMMITTED) {
            commitCount.incrementAndGet();
          }
        }
        syncCount.incrementAndGet();
      } catch (IOException | InterruptedException | RuntimeException e) {
        if (!isTransient(e)) {
          recordFailure(e);
          return;
        }
      }
    }
  }

  private boolean isTransient(Exception failure) {
    return failure instanceof NomadtreeException error
        ? error.getCode() == ErrorCode.UNAVAILABLE
        : failure instanceof IOException && hasStoppedNode;
  }

  /** Waits while the run is paused, and returns whether it goes on. */
  private boolean awaitTurn() throws InterruptedException {
    while (!shouldStop()) {
      if (!isPaused.getAsBoolean()) {
        return true;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return false;
  }

  private boolean shouldStop() {
    return failure.get() != null || isCancelled.getAsBoolean();
  }

  private void recordFailure(Throwable cause) {
    failure.compareAndSet(null, cause);
  }
}
