package io.nomadtree.server.backup;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.download.ClusterClock;
import io.nomadtree.server.download.ReadServices;
import io.nomadtree.server.proto.BackupRequest;
import io.nomadtree.server.proto.BackupResponse;
import io.nomadtree.server.proto.EpochState;
import io.nomadtree.server.proto.ReadBackupPage;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ReadGate;
import io.nomadtree.server.shard.ShardState;
import java.util.concurrent.CompletableFuture;

/**
 * A shard leader's part in backups and restores. It keeps no state between requests, so either
 * continues across leader changes and splits. Call it on the shard's scheduler.
 */
public final class BackupService {
  private final Leadership leadership;
  private final ShardState state;
  private final ReadGate gate;
  private final Restorer restorer;

  /** {@code isRestoreTarget} is whether the cluster was created for a restore. */
  public BackupService(Leadership leadership, ReadGate gate, boolean isRestoreTarget) {
    this.leadership = leadership;
    this.gate = gate;
    state = leadership.getState();
    restorer = new Restorer(leadership, isRestoreTarget);
  }

  /** Sends an administrator's request to its shard. Thread-safe. */
  public static CompletableFuture<BackupResponse> routeRequest(
      ReadServices services, BackupRequest request) {
    BackupFormat.checkVersions(request.getFormatVersion(), BackupFormat.VERSION);
    if (Long.compareUnsigned(request.getFirstKey(), request.getLastKey()) > 0) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED,
          "first_key=%016x exceeds last_key=%016x"
              .formatted(request.getFirstKey(), request.getLastKey()));
    }
    long timestamp = request.hasSeal() ? request.getSeal() : request.getComplete();
    return services
        .clock()
        .confirmPast(timestamp)
        .thenCompose(
            past -> {
              ClusterClock.checkPast(timestamp, past);
              return services
                  .router()
                  .callOwner(request.getFirstKey(), ShardRequest.newBuilder().setBackup(request));
            })
        .thenApply(ShardResponse::getBackup);
  }

  /** Returns whether the shard must refuse all other requests. Thread-safe. */
  public boolean awaitsRestore() {
    return restorer.awaitsRestore();
  }

  public CompletableFuture<BackupResponse> handle(BackupRequest request) {
    long ownLastKey = leadership.getRange().lastKey();
    KeyRange range =
        new KeyRange(
            request.getFirstKey(),
            Long.compareUnsigned(request.getLastKey(), ownLastKey) < 0
                ? request.getLastKey()
                : ownLastKey);
    // A deposed leader can lack commits below the backup's timestamp.
    return leadership
        .confirm()
        .thenComposeAsync(_ -> runAction(request, range), leadership.getExecutor())
        .thenApply(
            response ->
                response
                    .setFormatVersion(BackupFormat.VERSION)
                    .setLastKey(range.lastKey())
                    .setEpochState(state.getEpochs().getState())
                    .setHorizon(state.getCounters().getHorizon())
                    .build());
  }

  private CompletableFuture<BackupResponse.Builder> runAction(
      BackupRequest request, KeyRange range) {
    return switch (request.getActionCase()) {
      case READ_PAGE -> readPage(request.getReadPage(), range);
      case SEAL -> acknowledge(seal(request.getSeal()));
      case COMPLETE -> acknowledge(recordBackup(request.getComplete()));
      case BEGIN_RESTORE -> acknowledge(restorer.beginRestore(request.getBeginRestore()));
      case RESTORE_PAGE -> acknowledge(restorer.restorePage(request.getRestorePage(), range));
      case FINISH_RESTORE -> acknowledge(restorer.finishRestore(request.getFinishRestore()));
      case ACTION_NOT_SET ->
          throw new NomadtreeException(ErrorCode.MALFORMED, "the backup request has no action");
    };
  }

  private CompletableFuture<?> seal(long timestamp) {
    checkRestored();
    holdHistory(timestamp);
    return gate.admitAll(timestamp);
  }

  private CompletableFuture<BackupResponse.Builder> readPage(
      ReadBackupPage request, KeyRange range) {
    checkRestored();
    if (request.hasTimestamp()) {
      holdHistory(request.getTimestamp());
    }
    return CompletableFuture.supplyAsync(
        () -> {
          BackupResponse.Builder response = PageReader.readPage(state.getStore(), range, request);
          if (request.hasTimestamp()) {
            state.checkRetained(request.getTimestamp());
          }
          return response;
        },
        leadership.getEnvironment().getBulkPool());
  }

  /**
   * The backup horizon becomes the previous backup's timestamp, so that devices can complete either
   * of the last two backups.
   */
  private CompletableFuture<Void> recordBackup(long timestamp) {
    checkRestored();
    EpochState current = state.getEpochs().getState();
    return timestamp <= current.getLastBackup()
        ? CompletableFuture.completedFuture(null)
        : leadership.append(
            ShardEntry.newBuilder()
                .setEpochState(
                    current.toBuilder()
                        .setLastBackup(timestamp)
                        .setBackupHorizon(current.getLastBackup())));
  }

  private void holdHistory(long timestamp) {
    state.checkRetained(timestamp);
    gate.renewLease(timestamp);
  }

  private void checkRestored() {
    if (awaitsRestore()) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED, "the cluster has nothing to back up until its restore has finished");
    }
  }

  private static CompletableFuture<BackupResponse.Builder> acknowledge(
      CompletableFuture<?> action) {
    return action.thenApply(_ -> BackupResponse.newBuilder());
  }
}
