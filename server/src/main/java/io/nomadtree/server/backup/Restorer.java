package io.nomadtree.server.backup;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.nomadtree.core.Limits;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Timeline;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.TimeCorrections;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.proto.BackupChunk;
import io.nomadtree.server.proto.BackupPage;
import io.nomadtree.server.proto.BackupRecord;
import io.nomadtree.server.proto.EpochState;
import io.nomadtree.server.proto.ShardCounters;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.shard.TransactionIndexer;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.RangeCursor;
import io.nomadtree.server.tree.TreeBackup;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Writes a backup into a shard of a new cluster, through its log. The shard serves nothing else
 * from its creation until the restore has finished, so no device ever sees a part of the backup.
 * Confined to the shard's scheduler, except for {@link #awaitsRestore}.
 */
final class Restorer {
  /**
   * The transactions and verdicts of one upload are one record, which follows others on its page.
   */
  private static final int MAX_PAGE_BYTES = 4 * Limits.MAX_REQUEST_BYTES;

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
    if (awaitsRestore() && !epochState.getIsRestoring()) {
      // Only the founding nodes have isRestoreTarget, and a node that joins later can come to lead.
      var _ = appendChange(epochState.toBuilder().setIsRestoring(true), ShardCounters.newBuilder());
    }
  }

  boolean awaitsRestore() {
    Epochs epochs = state.getEpochs();
    return epochs.getState().getIsRestoring() || (isRestoreTarget && !epochs.isRestored());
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
      return lastChange;
    }
    if (!awaitsRestore() || hasData()) {
      throw createError("a restore needs a new cluster that was created with --for-restore");
    }
    return appendChange(
        proposed.toBuilder().setIsRestoring(true),
        ShardCounters.newBuilder().setClock(origin.getTimestamp()));
  }

  /** Has no effect after the restore, because devices may have changed the same records. */
  CompletableFuture<Void> restorePage(ByteString compressedPage, KeyRange range) {
    checkBegun();
    return CompletableFuture.supplyAsync(
            () -> createEntry(decodePage(compressedPage), range),
            leadership.getEnvironment().getBulkPool())
        .thenComposeAsync(this::appendPage, leadership.getExecutor());
  }

  /** The new epoch continues at {@code firstTimestamp}, or at the current time if that is 0. */
  CompletableFuture<Void> finishRestore(long horizon, long firstTimestamp) {
    if (!lastChange.isDone()) {
      return retryAfterChange(() -> finishRestore(horizon, firstTimestamp));
    }
    checkBegun();
    if (!awaitsRestore()) {
      return lastChange;
    }
    long timestamp = firstTimestamp != 0 ? firstTimestamp : issueFirstTimestamp();
    EpochState.Builder finished = state.getEpochs().getState().toBuilder().setIsRestoring(false);
    finished.getOriginsBuilder(finished.getOriginsCount() - 1).setFirstTimestamp(timestamp);
    return appendChange(
        finished, ShardCounters.newBuilder().setHorizon(horizon).setClock(timestamp));
  }

  /** Under the backup's timeline, the current time is above all timestamps of the lost history. */
  private long issueFirstTimestamp() {
    if (!leadership.getTime().isKnown()) {
      throw Futures.createUnavailable("the leader has not read a majority of the nodes' clocks");
    }
    TimeCorrections corrections =
        Messages.load(TimeCorrections.parser(), state.getStore(), ShardKeys.getTimelineKey());
    if (corrections != null) {
      leadership.getTime().updateTimeline(new Timeline(corrections));
    }
    return leadership.issueTimestamp();
  }

  private CompletableFuture<Void> appendPage(ByteString entry) {
    if (!lastChange.isDone()) {
      return retryAfterChange(() -> appendPage(entry));
    }
    return awaitsRestore() ? leadership.append(entry) : lastChange;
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

  private static BackupPage decodePage(ByteString compressedPage) {
    byte[] frame = compressedPage.toByteArray();
    long size = frame.length == 0 ? -1 : Zstd.getFrameContentSize(frame);
    if (size < 0 || size > MAX_PAGE_BYTES) {
      throw createError(
          "restore_page is not a zstd frame that declares at most " + MAX_PAGE_BYTES + " bytes");
    }
    try {
      return BackupPage.parseFrom(Zstd.decompress(frame, (int) size));
    } catch (InvalidProtocolBufferException | ZstdException e) {
      throw createError("restore_page is corrupt: " + e.getMessage());
    }
  }

  private static ByteString createEntry(BackupPage page, KeyRange range) {
    ShardWrites.Builder writes = ShardWrites.newBuilder();
    for (BackupRecord record : page.getRecordsList()) {
      if (record.hasPlacementKey() && !range.contains(record.getPlacementKey())) {
        continue;
      }
      switch (record.getKindCase()) {
        case ENTRY ->
            writes
                .addPutKeys(record.getEntry().getKey())
                .addPutValues(record.getEntry().getValue());
        case CHUNK -> addChunk(writes, record.getChunk());
        case KIND_NOT_SET ->
            throw new NomadtreeException(
                ErrorCode.UNSUPPORTED_VERSION,
                "the backup has a kind of record that this node does not know");
      }
    }
    return ShardEntry.newBuilder().setWrites(writes).build().toByteString();
  }

  private static void addChunk(ShardWrites.Builder writes, BackupChunk copy) {
    TransactionIndexer.addRestored(writes, copy.getChunk());
    Map<TransactionId, Resolution> resolutionsById =
        copy.getResolutionsList().stream()
            .collect(Collectors.toMap(Resolution::getTransaction, Function.identity()));
    for (StoredTransaction stored : copy.getChunk().getTransactionsList()) {
      Resolution resolution = resolutionsById.get(stored.getVerdict().getTransaction());
      if (resolution != null) {
        TransactionIndexer.addResolution(writes, resolution, stored.getVerdict().getTimestamp());
      }
    }
  }

  private static NomadtreeException createError(String message) {
    return new NomadtreeException(ErrorCode.MALFORMED, message);
  }
}
