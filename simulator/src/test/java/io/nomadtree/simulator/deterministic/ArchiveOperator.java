package io.nomadtree.simulator.deterministic;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.server.backup.BackupClient;
import io.nomadtree.server.proto.BackupRequest;
import io.nomadtree.server.proto.BackupResponse;
import io.nomadtree.server.restore.ArchiveReader;
import io.nomadtree.server.restore.ArchiveRestore;
import io.nomadtree.server.restore.Awaiter;
import io.nomadtree.server.restore.BackupLoader;
import io.nomadtree.server.restore.Cut;
import io.nomadtree.server.restore.RestorePlan;
import io.nomadtree.server.restore.RestoreRequest;
import io.nomadtree.server.restore.Standby;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.simulation.MemoryObjectStore;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.sync.NodeCore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Runs the production restore from an archive against a simulated cluster, which can have faults.
 */
final class ArchiveOperator {
  private static final long STEP_TIMEOUT_MILLIS = 600_000;
  private static final int MAX_RESEND_DELAY_MILLIS = 1000;
  private static final int MAX_ATTEMPTS_WITH_FAULTS = 100;

  /** Stands for the end of the command's process. */
  static final class InterruptedRestoreException extends RuntimeException {
    private static final long serialVersionUID = 1L;
  }

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final Runnable endFaults;
  private final Awaiter awaiter;
  private final ArchiveReader reader;
  private final List<String> warnings = new ArrayList<>();
  private final List<BackupRequest> sentPages = new ArrayList<>();
  private int pageBytes;
  private boolean repeatsPages;
  private int remainingRequestCount = Integer.MAX_VALUE;

  ArchiveOperator(
      Simulation simulation,
      SimulatedCluster cluster,
      MemoryObjectStore store,
      Runnable endFaults) {
    this.simulation = simulation;
    this.cluster = cluster;
    this.endFaults = endFaults;
    awaiter = createAwaiter(simulation);
    reader = new ArchiveReader(store.connect(), awaiter, 4, warnings::add);
    pageBytes = 1024 << simulation.getRandom().nextInt(8);
  }

  ArchiveOperator(Simulation simulation, SimulatedCluster cluster, MemoryObjectStore store) {
    this(simulation, cluster, store, () -> {});
  }

  /** Returns a reader of a copy of {@code objects}, which needs no cluster. */
  static ArchiveReader createReader(Map<String, ByteString> objects) {
    Simulation simulation = new Simulation(1);
    MemoryObjectStore store = new MemoryObjectStore(simulation);
    store.getObjects().putAll(objects);
    return new ArchiveReader(store.connect(), createAwaiter(simulation), 4, _ -> {});
  }

  private static Awaiter createAwaiter(Simulation simulation) {
    return future ->
        simulation.runUntil("a step of the restore", STEP_TIMEOUT_MILLIS, future::isDone);
  }

  ArchiveReader getReader() {
    return reader;
  }

  List<String> getWarnings() {
    return warnings;
  }

  /** Returns how many pages of a base have passed through the command. */
  long countRelayedPages() {
    return sentPages.stream()
        .filter(request -> request.hasRestorePage() && request.getLogPageNumber() == 0)
        .count();
  }

  /** The next restore throws an {@link InterruptedRestoreException} after this many requests. */
  void interruptAfter(int requestCount) {
    remainingRequestCount = requestCount;
  }

  /** Gives each record of the log its own page, and repeats all pages in reverse at the end. */
  void repeatPagesLate() {
    pageBytes = 1;
    repeatsPages = true;
  }

  RestorePlan verifyArchive(Cut.Target target) {
    return ArchiveRestore.verifyArchive(reader, RestoreRequest.ofCut(target));
  }

  BackupLoader createLoader() {
    return new BackupLoader(new BackupClient(this::sendRequest), awaiter);
  }

  Standby openStandby() {
    return Standby.open(reader, createLoader(), pageBytes, simulation.getRandom());
  }

  /** Returns the origin of the new epoch. */
  EpochOrigin promoteStandby() {
    BackupLoader loader = createLoader();
    RestorePlan plan =
        Standby.open(reader, loader, pageBytes, simulation.getRandom())
            .promote(/* acceptsLoss= */ false, () -> {});
    return loader
        .finishRestore(plan.base().getHorizon(), plan.lostCeiling())
        .getState()
        .getOriginsList()
        .getLast();
  }

  /** Returns the origin of the new epoch. */
  EpochOrigin restoreArchive(Cut.Target target, boolean isTest) {
    BackupLoader loader = createLoader();
    ArchiveRestore restore = new ArchiveRestore(reader, loader, RestoreRequest.ofCut(target));
    try {
      RestorePlan checked = restore.planRestore(simulation.getRandom());
      RestorePlan plan = isTest ? checked : restore.sealArchive(checked);
      restore.loadCut(plan, pageBytes);
      if (repeatsPages) {
        List.copyOf(sentPages).reversed().forEach(page -> awaiter.await(sendRequest(page)));
      }
      remainingRequestCount = Integer.MAX_VALUE;
      return loader
          .finishRestore(plan.base().getHorizon(), plan.lostCeiling())
          .getState()
          .getOriginsList()
          .getLast();
    } finally {
      remainingRequestCount = Integer.MAX_VALUE;
    }
  }

  private CompletableFuture<BackupResponse> sendRequest(BackupRequest request) {
    CompletableFuture<BackupResponse> result = new CompletableFuture<>();
    if (request.hasRestorePage() || request.hasRestoreArchivedPage()) {
      sentPages.add(request);
    }
    if (remainingRequestCount-- <= 0) {
      result.completeExceptionally(new InterruptedRestoreException());
    } else {
      sendAttempt(request, result, 0);
    }
    return result;
  }

  /** An attempt can still run after the next has been answered, or after the next request. */
  private void sendAttempt(
      BackupRequest request, CompletableFuture<BackupResponse> result, int attempt) {
    if (result.isDone()) {
      return;
    }
    if (attempt == MAX_ATTEMPTS_WITH_FAULTS) {
      endFaults.run();
    }
    List<String> urls = cluster.getUrls();
    NodeCore node = cluster.findNode(urls.get(simulation.getRandom().nextInt(urls.size())));
    if (node != null) {
      Futures.onComplete(
          node.runBackupStep(SimulatedCluster.OPERATOR, request),
          task -> simulation.schedule(task, 1),
          result::complete,
          error -> {
            if (!Futures.isShardUnavailable(error)) {
              result.completeExceptionally(error);
            }
          });
    }
    simulation.schedule(
        () -> sendAttempt(request, result, attempt + 1),
        simulation.getRandom().nextInt(MAX_RESEND_DELAY_MILLIS));
  }
}
