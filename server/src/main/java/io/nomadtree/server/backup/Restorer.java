package io.nomadtree.server.backup;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Timeline;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.TimeCorrections;
import io.nomadtree.server.proto.EpochState;
import io.nomadtree.server.proto.ShardCounters;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.StandbyStep;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.RangeCursor;
import io.nomadtree.server.tree.TreeBackup;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Writes a backup into a shard of a new cluster, through its log. The shard serves nothing else
 * from its creation until the restore has finished, so no device ever sees a part of the backup.
 * Confined to the shard's scheduler, except for {@link #awaitsRestore}.
 */
final class Restorer {
  /** A shard's ceiling is ahead of its clock by less. */
  private static final long MAX_CEILING_LEAD = Timestamps.fromDurationMillis(10_000);

  /** For how long a lost history can have continued after the last timestamp that is known. */
  private static final long LOST_HISTORY_MARGIN =
      Timestamps.fromDurationMillis(Duration.ofDays(1).toMillis());

  private final Leadership leadership;
  private final ShardState state;
  private final boolean isRestoreTarget;

  /** The last change of the epoch state that this leader appended. The next action follows it. */
  private CompletableFuture<Void> lastChange = CompletableFuture.completedFuture(null);

  Restorer(Leadership leadership, boolean isRestoreTarget) {
    this.leadership = leadership;
    this.isRestoreTarget = isRestoreTarget;
    state = leadership.getState();
    EpochState epochState = state.getEpochs().getState();
    if (isLoading() && !epochState.getIsRestoring()) {
      // Only the founding nodes have isRestoreTarget, and a node that joins later can come to lead.
      var _ = appendChange(epochState.toBuilder().setIsRestoring(true), ShardCounters.newBuilder());
    }
  }

  boolean awaitsRestore() {
    return isLoading() || getEpochState().getAwaitsTail();
  }

  /** Returns whether the shard accepts the pages of a backup or a log. */
  private boolean isLoading() {
    Epochs epochs = state.getEpochs();
    return epochs.getState().getIsRestoring() || (isRestoreTarget && !epochs.isRestored());
  }

  /** Has no effect if {@code epoch} is 0, or if the shard has a proposal or a restore. */
  CompletableFuture<Void> proposeEpoch(int epoch) {
    if (epoch == 0) {
      return CompletableFuture.completedFuture(null);
    }
    if (!lastChange.isDone()) {
      return retryAfterChange(() -> proposeEpoch(epoch));
    }
    return !isLoading() || state.getEpochs().isRestored() || getEpochState().getProposedEpoch() != 0
        ? lastChange
        : appendChange(
            getEpochState().toBuilder().setProposedEpoch(epoch), ShardCounters.newBuilder());
  }

  CompletableFuture<Void> beginRestore(EpochState proposed) {
    if (!lastChange.isDone()) {
      return retryAfterChange(() -> beginRestore(proposed));
    }
    if (proposed.getOriginsCount() == 0) {
      throw createError("begin_restore has no origins");
    }
    EpochOrigin origin = proposed.getOriginsList().getLast();
    if (state.getEpochs().isRestored()) {
      EpochOrigin existing = state.getEpochs().getState().getOriginsList().getLast();
      if (existing.getParentEpoch() != origin.getParentEpoch()
          || existing.getTimestamp() != origin.getTimestamp()) {
        throw createError(
            "the cluster already holds another backup, of timestamp "
                + Timestamps.format(existing.getTimestamp()));
      }
      if (isLoading() && getEpochState().getRestoredBase() != proposed.getRestoredBase()) {
        throw createError(
            "the cluster holds a part of another base backup; restore into a new cluster");
      }
      return lastChange;
    }
    if (!isLoading() || hasData()) {
      throw createError("a restore needs a new cluster that was created with --for-restore");
    }
    return appendChange(
        proposed.toBuilder().setIsRestoring(true),
        ShardCounters.newBuilder().setClock(origin.getTimestamp()));
  }

  CompletableFuture<Void> beginStandbyStep(StandbyStep step) {
    if (!lastChange.isDone()) {
      return retryAfterChange(() -> beginStandbyStep(step));
    }
    StandbyStep current = checkStandby();
    return current.getIsLast() || step.getNumber() != current.getNumber() + 1
        ? lastChange
        : appendChange(getEpochState().toBuilder().setStandby(step), ShardCounters.newBuilder());
  }

  CompletableFuture<Void> setStandbyCut(long timestamp) {
    if (!lastChange.isDone()) {
      return retryAfterChange(() -> setStandbyCut(timestamp));
    }
    checkStandby();
    if (!isLoading()) {
      return lastChange;
    }
    EpochState.Builder changed = getEpochState().toBuilder();
    changed
        .getOriginsBuilder(changed.getOriginsCount() - 1)
        .setTimestamp(timestamp)
        .setIsLatestCut(true);
    return appendChange(changed, ShardCounters.newBuilder().setClock(timestamp));
  }

  private StandbyStep checkStandby() {
    if (!getEpochState().hasStandby()) {
      throw createError("shard " + leadership.getShardId() + " is not one of a standby cluster");
    }
    return getEpochState().getStandby();
  }

  /** Has no effect after the restore, because devices may have changed the same records. */
  CompletableFuture<Void> restorePage(ByteString compressedPage, KeyRange range) {
    checkBegun();
    return encodePage(compressedPage, range)
        .thenApply(writes -> ShardEntry.newBuilder().setWrites(writes).build().toByteString())
        .thenComposeAsync(this::appendPage, leadership.getExecutor());
  }

  /** Applies one page of a log at a time, and skips those that the shard already has. */
  CompletableFuture<Void> replayPage(ByteString compressedPage, long number, KeyRange range) {
    if (!lastChange.isDone()) {
      return retryAfterChange(() -> replayPage(compressedPage, number, range));
    }
    checkBegun();
    if (!isLoading() || number <= getEpochState().getLastLogPage()) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> result =
        encodePage(compressedPage, range)
            .thenComposeAsync(writes -> appendLogPage(writes, number), leadership.getExecutor());
    lastChange = result.exceptionally(_ -> null);
    return result;
  }

  /**
   * The new epoch continues at {@code firstTimestamp}. If that is 0, it continues at the current
   * time, and above {@code lostCeiling}.
   */
  CompletableFuture<Void> finishRestore(
      long horizon, long firstTimestamp, long lostCeiling, boolean awaitsTail) {
    if (!lastChange.isDone()) {
      return retryAfterChange(
          () -> finishRestore(horizon, firstTimestamp, lostCeiling, awaitsTail));
    }
    checkBegun();
    if (!isLoading()) {
      return lastChange;
    }
    if (getEpochState().hasStandby()
        && !getEpochState().getOriginsList().getLast().getIsLatestCut()) {
      // The shard has records above the cut of its origin.
      throw createError("the cluster is a standby; finish it with 'cluster promote'");
    }
    long timestamp = firstTimestamp != 0 ? firstTimestamp : issueFirstTimestamp(lostCeiling);
    EpochState.Builder finished =
        getEpochState().toBuilder()
            .setIsRestoring(false)
            .setAwaitsTail(awaitsTail)
            .clearRestoredBase()
            .clearLastLogPage();
    finished.getOriginsBuilder(finished.getOriginsCount() - 1).setFirstTimestamp(timestamp);
    return appendChange(
        finished, ShardCounters.newBuilder().setHorizon(horizon).setClock(timestamp));
  }

  /** Lets the shard serve, once the tail has been replayed. */
  CompletableFuture<Void> openShard() {
    if (!lastChange.isDone()) {
      return retryAfterChange(this::openShard);
    }
    if (isLoading()) {
      throw createError("shard " + leadership.getShardId() + " has not loaded the cut");
    }
    return getEpochState().getAwaitsTail()
        ? appendChange(getEpochState().toBuilder().setAwaitsTail(false), ShardCounters.newBuilder())
        : lastChange;
  }

  /**
   * Under the backup's timeline, the current time is above all timestamps of the lost history,
   * unless the former cluster's clocks were ahead of this one's.
   */
  private long issueFirstTimestamp(long lostCeiling) {
    if (!leadership.getTime().isKnown()) {
      throw Futures.createUnavailable("the leader has not read a majority of the nodes' clocks");
    }
    TimeCorrections corrections =
        Messages.load(TimeCorrections.parser(), state.getStore(), ShardKeys.getTimelineKey());
    if (corrections != null) {
      leadership.getTime().updateTimeline(new Timeline(corrections));
    }
    boolean wasAhead = lostCeiling - leadership.getTime().getCurrentTimestamp() > MAX_CEILING_LEAD;
    leadership.observe(wasAhead ? lostCeiling + LOST_HISTORY_MARGIN : lostCeiling);
    return leadership.issueTimestamp();
  }

  private CompletableFuture<ShardWrites> encodePage(ByteString compressedPage, KeyRange range) {
    return CompletableFuture.supplyAsync(
        () -> PageEncoder.encodePage(state, range, BackupFormat.decodePage(compressedPage)),
        leadership.getEnvironment().getBulkPool());
  }

  private CompletableFuture<Void> appendLogPage(ShardWrites writes, long number) {
    return leadership.append(
        ShardEntry.newBuilder()
            .setWrites(writes)
            .setEpochState(getEpochState().toBuilder().setLastLogPage(number)));
  }

  private CompletableFuture<Void> appendPage(ByteString entry) {
    if (!lastChange.isDone()) {
      return retryAfterChange(() -> appendPage(entry));
    }
    // A late or repeated page of the backup would undo the log's changes.
    return isLoading() && getEpochState().getLastLogPage() == 0
        ? leadership.append(entry)
        : lastChange;
  }

  private EpochState getEpochState() {
    return state.getEpochs().getState();
  }

  private CompletableFuture<Void> appendChange(
      EpochState.Builder epochState, ShardCounters.Builder counters) {
    lastChange =
        leadership.append(ShardEntry.newBuilder().setEpochState(epochState).setCounters(counters));
    return lastChange;
  }

  private CompletableFuture<Void> retryAfterChange(Supplier<CompletableFuture<Void>> action) {
    return lastChange.thenComposeAsync(_ -> action.get(), leadership.getExecutor());
  }

  private boolean hasData() {
    try (RangeCursor cursor = new RangeCursor(state.getStore())) {
      return Stream.concat(
              TreeBackup.getPrefixes().stream(),
              Stream.of(ShardKeys.TransactionIndex.ALL.getPrefix("")))
          .anyMatch(
              prefix -> {
                cursor.seek(prefix);
                return cursor.isWithin(prefix);
              });
    }
  }

  private void checkBegun() {
    if (!state.getEpochs().isRestored()) {
      throw createError("no restore has begun on shard " + leadership.getShardId());
    }
  }

  private static NomadtreeException createError(String message) {
    return new NomadtreeException(ErrorCode.MALFORMED, message);
  }
}
