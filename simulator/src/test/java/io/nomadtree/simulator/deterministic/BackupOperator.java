package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Timeline;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReadResponse;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.backup.BackupFormat;
import io.nomadtree.server.backup.BackupService;
import io.nomadtree.server.proto.BackupRequest;
import io.nomadtree.server.proto.BackupResponse;
import io.nomadtree.server.proto.BackupSection;
import io.nomadtree.server.proto.EpochState;
import io.nomadtree.server.proto.ReadBackupPage;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.sync.NodeCore;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;

/** Takes a backup of a simulated cluster, which can suffer faults, or restores one into it. */
final class BackupOperator {
  private static final int MAX_ATTEMPTS_WITH_FAULTS = 100;
  private static final long CALL_TIMEOUT_MILLIS = 20_000;

  record Backup(long timestamp, long horizon, Epochs epochs, List<ByteString> pages) {}

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final Random random;
  private final Runnable endFaults;

  /** Operates a cluster without faults. */
  BackupOperator(Simulation simulation, SimulatedCluster cluster) {
    this(simulation, cluster, () -> {});
  }

  BackupOperator(Simulation simulation, SimulatedCluster cluster, Runnable endFaults) {
    this.simulation = simulation;
    this.cluster = cluster;
    this.endFaults = endFaults;
    random = simulation.getRandom();
  }

  Backup createBackup() {
    return createBackup(() -> {}, () -> {});
  }

  /** The backup is not reported as complete, so devices retain what an earlier one lacks. */
  Backup createBackup(Runnable beforeTimestamp, Runnable afterSection) {
    byte[] secret = new byte[BackupService.SECRET_BYTES];
    random.nextBytes(secret);
    runStep(
        BackupRequest.newBuilder()
            .setMaxStoredVersion(BackupFormat.STORED_VERSION)
            .setBeginBackup(ByteString.copyFrom(secret)));
    List<ByteString> pages = new ArrayList<>();
    readSection(ReadBackupPage.newBuilder().setSection(BackupSection.DEVICES), pages);
    beforeTimestamp.run();
    long timestamp = call(node -> node.getReadServices().clock().probeAll());
    EpochState state =
        runStep(BackupRequest.newBuilder().setSeal(timestamp)).getFirst().getEpochState();
    long horizon = 0;
    for (BackupSection section : List.of(BackupSection.TREE, BackupSection.TRANSACTIONS)) {
      horizon =
          readSection(
              ReadBackupPage.newBuilder().setSection(section).setTimestamp(timestamp), pages);
      afterSection.run();
    }
    // As in a real backup, only the root's shard gives them. A split leaves old copies on others.
    BackupRequest.Builder settings =
        BackupRequest.newBuilder()
            .setReadPage(ReadBackupPage.newBuilder().setSection(BackupSection.SETTINGS));
    BackupResponse response = runStep(settings).getFirst();
    assertThat(response.getNextPosition()).isEmpty();
    addPage(response, pages);
    return new Backup(timestamp, horizon, new Epochs(state), pages);
  }

  private static void addPage(BackupResponse response, List<ByteString> pages) {
    if (!response.getPage().isEmpty()) {
      pages.add(response.getPage());
    }
  }

  private long readSection(ReadBackupPage.Builder request, List<ByteString> pages) {
    return readPages(request.build(), 0, -1, pages);
  }

  /** Reads a key range from the position of {@code request}, and returns the highest horizon. */
  private long readPages(
      ReadBackupPage request, long firstKey, long lastKey, List<ByteString> pages) {
    long horizon = 0;
    long startKey = firstKey;
    for (BackupResponse response :
        runStep(BackupRequest.newBuilder().setReadPage(request), firstKey, lastKey)) {
      addPage(response, pages);
      horizon = Math.max(horizon, response.getHorizon());
      if (!response.getNextPosition().isEmpty()) {
        ReadBackupPage next = request.toBuilder().setPosition(response.getNextPosition()).build();
        horizon = Math.max(horizon, readPages(next, startKey, response.getLastKey(), pages));
      }
      startKey = response.getLastKey() + 1;
    }
    return horizon;
  }

  /** Returns the origin of the new epoch. */
  EpochOrigin restoreBackup(Backup backup) {
    return restoreBackup(backup, () -> {}, () -> {});
  }

  EpochOrigin restoreBackup(Backup backup, Runnable beforePages, Runnable afterPages) {
    EpochOrigin.Builder origin =
        EpochOrigin.newBuilder()
            .setEpoch(random.nextInt(2, Integer.MAX_VALUE))
            .setParentEpoch(backup.epochs.getCurrent())
            .setTimestamp(backup.timestamp);
    runStep(
        BackupRequest.newBuilder()
            .setBeginRestore(backup.epochs.getState().toBuilder().addOrigins(origin)));
    beforePages.run();
    backup.pages.forEach(page -> runStep(BackupRequest.newBuilder().setRestorePage(page)));
    afterPages.run();
    BackupRequest.Builder finish = BackupRequest.newBuilder().setFinishRestore(backup.horizon);
    EpochOrigin finished =
        runStep(finish, 0, 0).getFirst().getEpochState().getOriginsList().getLast();
    runStep(finish.setFirstTimestamp(finished.getFirstTimestamp()));
    return finished;
  }

  /** Leaves out the end of each node, which can lie after a backup. */
  List<Node> readTree(ReadRequest request) {
    List<Node> nodes = new ArrayList<>();
    ReadRequest.Builder next = request.toBuilder();
    // Under faults, a page ends at its deadline however few nodes it has.
    do {
      ReadResponse page = call(node -> node.read(SimulatedCluster.OPERATOR, next.build()));
      page.getNodesList().forEach(node -> nodes.add(node.toBuilder().clearValidTo().build()));
      next.setPageToken(page.getNextPageToken());
    } while (!next.getPageToken().isEmpty());
    return nodes;
  }

  List<Verdict> listVerdicts(long lastTimestamp) {
    FindTransactionsRequest request =
        FindTransactionsRequest.newBuilder().setMaxRecordCount(10_000).build();
    return call(node -> node.findTransactions(SimulatedCluster.OPERATOR, request))
        .getRecordsList()
        .stream()
        .map(TransactionRecord::getVerdict)
        .filter(verdict -> verdict.getTimestamp() <= lastTimestamp)
        .toList();
  }

  /** Runs {@code action} on all keys. */
  private List<BackupResponse> runStep(BackupRequest.Builder action) {
    return runStep(action, 0, -1);
  }

  private List<BackupResponse> runStep(BackupRequest.Builder action, long firstKey, long lastKey) {
    List<BackupResponse> responses = new ArrayList<>();
    action.setFormatVersion(BackupFormat.VERSION);
    do {
      BackupRequest request =
          action
              .setFirstKey(responses.isEmpty() ? firstKey : responses.getLast().getLastKey() + 1)
              .setLastKey(lastKey)
              .build();
      responses.add(call(node -> node.runBackupStep(SimulatedCluster.OPERATOR, request)));
    } while (responses.getLast().getLastKey() != lastKey);
    return responses;
  }

  /**
   * Repeats {@code request} on random nodes, which can fail meanwhile, until one succeeds. Faults
   * can deny a shard its majority for good, so they end after many attempts.
   */
  Timeline readTimeline() {
    return call(node -> CompletableFuture.completedFuture(node.getTime().getTimeline()));
  }

  <T> T call(Function<NodeCore, CompletableFuture<T>> request) {
    for (int attempt = 0; attempt < 2 * MAX_ATTEMPTS_WITH_FAULTS; attempt++) {
      if (attempt == MAX_ATTEMPTS_WITH_FAULTS) {
        endFaults.run();
      }
      NodeCore node =
          cluster.findNode(cluster.getUrls().get(random.nextInt(cluster.getUrls().size())));
      CompletableFuture<T> reply =
          node == null
              ? CompletableFuture.failedFuture(Futures.createUnavailable("down"))
              : request.apply(node);
      for (int millis = 0; !reply.isDone() && millis < CALL_TIMEOUT_MILLIS; millis += 5) {
        simulation.runFor(5);
      }
      if (reply.state() == Future.State.SUCCESS) {
        return reply.resultNow();
      }
      if (reply.isDone()) {
        NomadtreeException error = Futures.toError(reply.exceptionNow());
        if (error.getCode() == ErrorCode.HISTORY_PRUNED) {
          throw error;
        }
        assertThat(error.getCode()).as(error.getMessage()).isEqualTo(ErrorCode.UNAVAILABLE);
      }
      simulation.runFor(200);
    }
    throw new AssertionError(
        "no node answered after the faults had ended: " + cluster.getReplicas());
  }
}
