package io.nomadtree.server.shard;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ErrorDetail;
import io.nomadtree.protocol.SyncEnd;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.server.proto.BackupUpdate;
import io.nomadtree.server.proto.CursorState;
import io.nomadtree.server.proto.EpochState;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How the cluster's history relates to that of other epochs. A restore begins a new epoch, which
 * shares the history of its parent up to the backup's timestamp. Epoch numbers are random, so that
 * two restores of one backup differ. Immutable.
 */
public final class Epochs {
  private static final int FIRST_EPOCH = 1;

  /** Of a cluster that was neither restored nor backed up. */
  public static final Epochs INITIAL = new Epochs(EpochState.getDefaultInstance());

  /** The value of {@link #getSharedThrough} for the current epoch. */
  public static final long UNLIMITED = Long.MAX_VALUE;

  /** By default, a device keeps a commit that no backup holds for this long. */
  public static final Duration RESEND_PERIOD = Duration.ofDays(30);

  private final EpochState state;

  /** The last shared timestamp of each epoch that this cluster descends from or was told about. */
  private final Map<Integer, Long> sharedThroughByEpoch = new HashMap<>();

  public Epochs(EpochState state) {
    this.state = state;
    long sharedThrough = UNLIMITED;
    sharedThroughByEpoch.put(getCurrent(), sharedThrough);
    for (EpochOrigin origin : state.getOriginsList().reversed()) {
      sharedThrough = Math.min(sharedThrough, origin.getTimestamp());
      sharedThroughByEpoch.put(origin.getParentEpoch(), sharedThrough);
    }
  }

  public static Epochs load(KeyValueStore store) {
    EpochState stored = Messages.load(EpochState.parser(), store, ShardKeys.getEpochKey());
    return stored == null ? INITIAL : new Epochs(stored);
  }

  public EpochState getState() {
    return state;
  }

  public int getCurrent() {
    return isRestored() ? state.getOriginsList().getLast().getEpoch() : FIRST_EPOCH;
  }

  /** Returns the state after {@code update}. */
  public EpochState applyUpdate(BackupUpdate update) {
    return state.toBuilder()
        .setLastBackup(Math.max(state.getLastBackup(), update.getLastBackup()))
        .setBackupHorizon(Math.max(state.getBackupHorizon(), update.getBackupHorizon()))
        .setAttachmentGap(Math.max(state.getAttachmentGap(), update.getAttachmentGap()))
        .build();
  }

  /** Returns the timestamp at which the current epoch continues the history of its parent, or 0. */
  public long getFirstTimestamp() {
    return isRestored() ? state.getOriginsList().getLast().getFirstTimestamp() : 0;
  }

  /**
   * Returns whether a restore after {@code timestamp} can have lost what no device resends. A
   * forced rejoin recorded no time, and a restore by a release before 0.3.0 counts as old.
   */
  public boolean canHaveLostImportsAfter(long timestamp) {
    return state.getOriginsList().reversed().stream()
        .dropWhile(EpochOrigin::getIsLatestCut)
        .limit(1)
        .anyMatch(origin -> origin.getIsForcedRejoin() || origin.getFirstTimestamp() > timestamp);
  }

  /** Returns the timestamp of the backup that the current epoch began with, or 0. */
  public long getRestoredTimestamp() {
    return isRestored() ? state.getOriginsList().getLast().getTimestamp() : 0;
  }

  /** Returns whether each restore since {@code epoch} went to the latest cut of an archive. */
  public boolean hasOnlyLatestCutsSince(int epoch) {
    return getSharedThrough(epoch) == UNLIMITED
        || state.getOriginsList().reversed().stream()
            .takeWhile(EpochOrigin::getIsLatestCut)
            .anyMatch(origin -> origin.getParentEpoch() == epoch);
  }

  /**
   * Returns the cut of the restore that has lost {@code timestamp}: the highest one below it, or
   * else the lowest. No stamp is at or below the lowest. Without a restore it returns 0.
   */
  public long findCutBelow(long timestamp) {
    long[] cuts = state.getOriginsList().stream().mapToLong(EpochOrigin::getTimestamp).toArray();
    return Arrays.stream(cuts)
        .filter(cut -> cut < timestamp)
        .max()
        .orElseGet(() -> Arrays.stream(cuts).min().orElse(0));
  }

  /** Returns whether {@code epoch} is the current one, or 0. */
  public boolean isCurrent(int epoch) {
    return getSharedThrough(epoch) == UNLIMITED;
  }

  /** Returns whether a restore or a forced rejoin has begun an epoch. */
  public boolean isRestored() {
    return state.getOriginsCount() > 0;
  }

  /**
   * Adds the epochs that a device has seen. The cluster cannot know those that were lost before
   * their first backup.
   *
   * @param origins each after that of its parent
   */
  public Epochs withOrigins(List<EpochOrigin> origins) {
    if (origins.isEmpty()) {
      return this;
    }
    Epochs result = new Epochs(state);
    for (EpochOrigin origin : origins) {
      result.sharedThroughByEpoch.putIfAbsent(
          origin.getEpoch(),
          Math.clamp(origin.getTimestamp(), 0, result.getSharedThrough(origin.getParentEpoch())));
    }
    return result;
  }

  /**
   * Returns the timestamp up to which the history of {@code epoch} is also the current one, or 0 if
   * the epoch is unknown. Epoch 0 stands for the current one.
   */
  public long getSharedThrough(int epoch) {
    return epoch == 0 || epoch == getCurrent()
        ? UNLIMITED
        : sharedThroughByEpoch.getOrDefault(epoch, 0L);
  }

  /** Returns the latest snapshot of the current history that the transaction's author has seen. */
  public long getBase(Transaction transaction) {
    return Math.min(transaction.getBase(), getSharedThrough(transaction.getEpoch()));
  }

  /** Throws {@code EPOCH_CHANGED} unless the {@code epoch} of a sync is 0 or the current one. */
  public void checkSyncEpoch(int epoch) {
    if (getSharedThrough(epoch) != UNLIMITED) {
      throw new NomadtreeException(
          ErrorDetail.newBuilder()
              .setCode(ErrorCode.EPOCH_CHANGED)
              .setMessage(formatMismatch("the sync", epoch) + "; resend the lost transactions")
              .setEpoch(getCurrent())
              .setSharedThrough(getSharedThrough(epoch))
              .build());
    }
  }

  /** Throws {@code CURSOR_INVALID} if a restore has lost the snapshot of a cursor or token. */
  public void checkCursor(CursorState cursor) {
    if (cursor.getWatermark() > getSharedThrough(cursor.getEpoch())) {
      throw new NomadtreeException(
          ErrorCode.CURSOR_INVALID, formatMismatch("the cursor", cursor.getEpoch()));
    }
  }

  /** Returns an end frame that has only what a device must know about epochs and backups. */
  public SyncEnd.Builder createSyncEnd() {
    return SyncEnd.newBuilder()
        .setEpoch(getCurrent())
        .addAllEpochOrigins(state.getOriginsList())
        .setBackupHorizon(state.getBackupHorizon())
        .setAttachmentGap(state.getAttachmentGap());
  }

  private String formatMismatch(String subject, int epoch) {
    return "%s has epoch %s, but after a restore the cluster has epoch %d"
        .formatted(subject, Integer.toUnsignedString(epoch), getCurrent());
  }
}
