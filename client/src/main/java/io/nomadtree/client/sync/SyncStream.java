package io.nomadtree.client.sync;

import com.google.protobuf.ByteString;
import io.nomadtree.client.connection.RetryAfterException;
import io.nomadtree.client.state.SyncState;
import io.nomadtree.client.store.OutboxEntry;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.codec.SubscriptionLists;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.SyncEnd;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictBatch;
import io.nomadtree.protocol.VerdictStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Consumes the reply to one sync request. Verdicts are stored as they arrive. Chunks are buffered
 * until a resume token makes them worth staging, so a short download is a single write.
 */
final class SyncStream {
  /** A node ends a queued sync this long before its timeout, which is too short to queue again. */
  private static final long QUEUE_TIMEOUT_DELAY_MILLIS = 2000;

  final SyncRequest request;

  /** {@link #request} with digests in place of its large values. */
  final SyncRequest sent;

  private final List<OutboxEntry> entries;
  private final SyncState state;
  private final Consumer<List<Verdict>> verdictConsumer;
  private List<ByteString> chunks = new ArrayList<>();
  private ByteString resumeToken;
  private int verdictCount;
  private boolean hasFrame;
  private boolean isQueued;
  private boolean hasEnded;

  SyncStream(
      SyncRequest request,
      SyncRequest sent,
      List<OutboxEntry> entries,
      SyncState state,
      Consumer<List<Verdict>> verdictConsumer) {
    this.request = request;
    this.sent = sent;
    this.entries = entries;
    this.state = state;
    this.verdictConsumer = verdictConsumer;
    resumeToken = request.getResumeToken();
  }

  boolean hasEnded() {
    return hasEnded;
  }

  /** Ends a reply that has no download, because the cluster lacks a value. */
  void endEarly() {
    hasEnded = true;
  }

  boolean hasFrame() {
    return hasFrame;
  }

  /** Returns whether the last frame reported that the sync waits in the node's queue. */
  boolean isQueued() {
    return isQueued;
  }

  boolean hasAllVerdicts() {
    return verdictCount == entries.size();
  }

  /** Returns whether the frame made durable progress. Throws if the stream must be abandoned. */
  boolean processFrame(SyncFrame frame) {
    hasFrame = true;
    if (isQueued && frame.getError().getCode() == ErrorCode.OVERLOADED) {
      throw new RetryAfterException(frame.getError(), QUEUE_TIMEOUT_DELAY_MILLIS);
    }
    isQueued = frame.hasQueued();
    switch (frame.getKindCase()) {
      case VERDICTS -> {
        storeVerdicts(frame.getVerdicts());
        if (frame.getVerdicts().hasRules()) {
          state.storeRules(frame.getVerdicts().getRules());
        }
        return frame.getVerdicts().getVerdictsCount() > 0;
      }
      case CHUNK -> {
        checkAllVerdicts();
        chunks.add(frame.getChunk());
        return false;
      }
      case RESUME_TOKEN -> {
        checkAllVerdicts();
        state.stageChunks(request.getCursor(), resumeToken, chunks, frame.getResumeToken());
        resumeToken = frame.getResumeToken();
        boolean hasStaged = !chunks.isEmpty();
        chunks = new ArrayList<>();
        return hasStaged;
      }
      case END -> {
        checkAllVerdicts();
        if (!request.getSkipDownload()) {
          applyDownload(frame.getEnd());
        }
        hasEnded = true;
        return true;
      }
      case ERROR -> throw new NomadtreeException(frame.getError());
      default ->
          // Skipping a frame could skip a change.
          throw new NomadtreeException(
              ErrorCode.UNSUPPORTED_VERSION,
              "the server sent a sync frame of kind " + frame.getKindCase() + "; update the SDK");
    }
  }

  private void storeVerdicts(VerdictBatch batch) {
    if (batch.getVerdictsCount() == 0 && batch.getResolutionsCount() == 0) {
      return;
    }
    int endIndex = verdictCount;
    for (Verdict verdict : batch.getVerdictsList()) {
      checkVerdict(verdict, endIndex++);
    }
    verdictConsumer.accept(
        state.storeVerdicts(
            entries.subList(verdictCount, endIndex),
            batch.getVerdictsList(),
            batch.getResolutionsList()));
    verdictCount = endIndex;
  }

  private void checkVerdict(Verdict verdict, int index) {
    String id = TransactionIds.format(verdict.getTransaction());
    if (index >= entries.size()
        || !entries.get(index).transaction().getId().equals(verdict.getTransaction())) {
      throw new NomadtreeException(
          ErrorCode.INTERNAL, "the verdict for transaction " + id + " is out of queue order");
    }
    if (verdict.getStatus() == VerdictStatus.UNRECOGNIZED
        || verdict.getStatus() == VerdictStatus.VERDICT_STATUS_UNSPECIFIED) {
      throw new NomadtreeException(
          ErrorCode.UNSUPPORTED_VERSION,
          "transaction "
              + id
              + " has the unknown status "
              + verdict.getStatusValue()
              + "; update the SDK");
    }
  }

  /** An uploaded transaction without a verdict may have committed below the watermark. */
  private void checkAllVerdicts() {
    if (!hasAllVerdicts()) {
      throw new NomadtreeException(
          ErrorCode.UNAVAILABLE,
          "the server decided "
              + verdictCount
              + " of "
              + entries.size()
              + " uploaded transactions");
    }
  }

  private SyncEnd expandScope(SyncEnd end) {
    if (sent.getSubscriptionsDigest().isEmpty()) {
      return end;
    }
    if (!end.hasOmittedSubscriptions()) {
      throw new NomadtreeException(
          ErrorCode.UNSUPPORTED_VERSION,
          "the node has ignored subscriptions_digest; upgrade the cluster to 0.4.0");
    }
    return end.toBuilder()
        .clearScope()
        .addAllScope(SubscriptionLists.decodeScope(request.getSubscriptionsList(), end))
        .build();
  }

  private void applyDownload(SyncEnd end) {
    try {
      state.applyDownload(request.getCursor(), resumeToken, chunks, expandScope(end));
    } catch (NomadtreeException e) {
      // Resuming would fail on the same staged chunks.
      state.restartDownload(true);
      throw e;
    }
  }
}
