package io.nomadtree.client.sync;

import io.nomadtree.client.state.SyncState;
import io.nomadtree.client.store.StoreException;
import io.nomadtree.core.codec.PlacementKeyScanner;
import io.nomadtree.protocol.ErasureNotice;
import io.nomadtree.protocol.ErasureState;
import io.nomadtree.protocol.SyncEnd;
import io.nomadtree.protocol.SyncRequest;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The end of a sync whose download has brought an {@link ErasureNotice}: the server redacts the
 * store's transactions, the store rewrites its files, and a last request acknowledges that. After a
 * failure the sync still counts as complete, and the next one gets the notice again.
 */
final class ErasureExchange {
  private final SyncState state;
  private final BooleanSupplier attachmentEraser;

  /** Null unless the exchange is running. */
  private @Nullable ErasureNotice notice;

  private long nextSequence;
  private boolean isAcknowledging;

  /** See {@link SyncSession} for {@code attachmentEraser}. */
  ErasureExchange(SyncState state, BooleanSupplier attachmentEraser) {
    this.attachmentEraser = attachmentEraser;
    this.state = state;
  }

  boolean isRunning() {
    return notice != null;
  }

  void stop() {
    notice = null;
  }

  /**
   * Call it after a download that has made the replica current. Returns whether the sync goes on.
   */
  boolean tryBegin(SyncRequest request, SyncEnd end) {
    if (!end.hasErasures()
        || end.getWatermark() < end.getErasures().getRevision()
        || state.canRecoverLostWork()) {
      return false;
    }
    if (end.getErasures().getNeedsWholeDownload() && !request.getCursor().isEmpty()) {
      state.restartDownload(/* keepsCursor= */ false);
      return true;
    }
    notice = end.getErasures();
    nextSequence = 1;
    isAcknowledging = false;
    return true;
  }

  /** Returns null, and stops, if the store has failed or can still have an erased attachment. */
  @Nullable SyncRequest createRequest(int maxBytes) {
    ErasureNotice current = Objects.requireNonNull(notice);
    Set<Long> keys = new HashSet<>(current.getPlacementKeysList());
    ErasureState.Builder erasures = ErasureState.newBuilder().setKnowsErasedOperations(true);
    try {
      nextSequence =
          state.addErasureCandidates(
              nextSequence,
              maxBytes,
              transaction ->
                  keys.isEmpty()
                      || PlacementKeyScanner.containsKey(
                          transaction.toByteString(), keys::contains),
              erasures);
      if (erasures.getRecordsCount() == 0) {
        if (!attachmentEraser.getAsBoolean()) {
          stop();
          return null;
        }
        state.purgeFiles(current.getRevision());
        isAcknowledging = true;
      }
    } catch (StoreException e) {
      stop();
      return null;
    }
    return state.createErasureRequest(erasures);
  }

  /** Stores the reply to {@link #createRequest}, and stops after the last one. */
  void processReply(SyncEnd end) {
    if (isAcknowledging) {
      stop();
    } else {
      state.storeRedacted(end.getErasures().getRecordsList());
    }
  }
}
