package io.nomadtree.client.sync;

import com.google.protobuf.Message;
import io.nomadtree.client.connection.Call;
import io.nomadtree.client.connection.Failover;
import io.nomadtree.client.state.SyncState;
import io.nomadtree.client.store.DeviceState;
import io.nomadtree.client.store.LinkEstimate;
import io.nomadtree.client.store.OutboxEntry;
import io.nomadtree.client.store.StoreException;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Placeholders;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.RegisterRequest;
import io.nomadtree.protocol.RegisterResponse;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One sync, as a state machine that does no network I/O and never sleeps. {@link SyncLoop} drives
 * it with blocking calls, and a simulation can drive it with events:
 *
 * <ol>
 *   <li>Take {@link #createNextRequest}, and stop if it is null.
 *   <li>Report the reply with {@link #onRegistered}, or {@link #onFrame} for each frame.
 *   <li>Call {@link #onReplyEnd}, or {@link #onFailure} if the request or {@code onFrame} failed.
 *   <li>Wait for the milliseconds that it returns, and repeat.
 * </ol>
 *
 * <p>A session can be abandoned at any point. One thread at a time may use it, and a device runs
 * one session at a time.
 */
public final class SyncSession {
  /** A {@link RegisterRequest} or a {@link SyncRequest}, and its destination. */
  public record Request(Call call, Message message) {}

  public enum Mode {
    UPLOAD_AND_DOWNLOAD,
    UPLOAD_ONLY
  }

  /** A limit below it is more probably a proxy's fault, so the transaction stays pending. */
  private static final int MIN_OMITTED_BYTES = 16 << 10;

  private final Mode mode;
  private final SyncState state;
  private final Failover failover;
  private final List<Verdict> verdicts = new ArrayList<>();
  private final ChunkAssembler assembler = new ChunkAssembler();
  private final ValueUploader values = new ValueUploader();
  private final ErasureExchange erasure;
  private LinkEstimator link = new LinkEstimator(LinkEstimate.getDefaultInstance());
  private @Nullable LinkEstimate storedEstimate;
  private @Nullable SyncStream stream;

  /** The last entry that was queued at the first request or uploaded since; -1 before that. */
  private long requiredSequence = -1;

  /** The transaction whose size was rejected. The session sends a placeholder for it. */
  private @Nullable TransactionId oversizedId;

  private boolean isLastUpload;
  private boolean hasStartedResend;
  private boolean hasSearchedLostEntries;
  private boolean isComplete;

  /**
   * @param attachmentEraser deletes the attachments whose erasure only the server knows of, and
   *     returns whether it has succeeded. It blocks only if the store has such an attachment
   */
  public SyncSession(
      SyncState state, Failover failover, Mode mode, BooleanSupplier attachmentEraser) {
    this.mode = mode;
    this.state = state;
    this.failover = failover;
    erasure = new ErasureExchange(state, attachmentEraser);
  }

  /** Returns the next request, or null if the sync is complete or its timeout has expired. */
  public @Nullable Request createNextRequest() {
    stream = null;
    synchronizeEstimate();
    long tokenNumber = state.drawTokenNumber();
    Call call = isComplete ? null : failover.createCall();
    if (call == null) {
      return null;
    }
    if (state.selectSubject(tokenNumber, call.token())) {
      requiredSequence = -1;
      erasure.stop();
    }
    if (erasure.isRunning()) {
      return createErasureRequest(call);
    }
    if (mode == Mode.UPLOAD_AND_DOWNLOAD) {
      state.verifyReplica();
    }
    DeviceState deviceState = state.getState();
    if (deviceState.getHomeKey() == 0) {
      return new Request(
          call,
          RegisterRequest.newBuilder()
              .addAllSubscriptions(
                  ValueUploader.selectForRegistration(deviceState.getSubscriptionsList()))
              .build());
    }
    if (requiredSequence < 0) {
      requiredSequence = state.getLastSequence();
    }
    SyncState.Upload upload = state.createUpload(link.getUploadBytes());
    List<OutboxEntry> entries = upload.entries();
    long lastSequence =
        entries.isEmpty() ? requiredSequence : entries.get(entries.size() - 1).sequence();
    isLastUpload = lastSequence >= requiredSequence;
    requiredSequence = Math.max(requiredSequence, lastSequence);
    // The server may have committed any required entry already. A download that contained the
    // effect of a pending transaction would show it twice.
    SyncRequest.Builder builder = upload.request().setPageBytes(link.getPageBytes());
    if (!entries.isEmpty() && Objects.equals(builder.getTransactions(0).getId(), oversizedId)) {
      builder.setTransactions(0, Placeholders.createTooLarge(builder.getTransactions(0)));
    }
    if (!isLastUpload
        || values.namesTransaction(builder, link)
        || mode == Mode.UPLOAD_ONLY
        || (!entries.isEmpty() && builder.getResumeToken().size() > link.getUploadBytes())) {
      builder.setSkipDownload(true).clearResumeToken();
    }
    if (link.hasSmallestPages()) {
      builder.setReceivedParts(assembler.beginRequest());
    }
    SyncRequest request = builder.build();
    SyncRequest sent = values.compactRequest(request, link);
    stream = new SyncStream(request, sent, entries, state, verdicts::addAll);
    return new Request(call.withUploadMillis(link.getUploadMillis(sent.getSerializedSize())), sent);
  }

  private @Nullable Request createErasureRequest(Call call) {
    SyncRequest request = erasure.createRequest(link.getUploadBytes());
    if (request == null) {
      isComplete = true;
      return null;
    }
    stream = new SyncStream(request, request, List.of(), state, verdicts::addAll);
    return new Request(
        call.withUploadMillis(link.getUploadMillis(request.getSerializedSize())), request);
  }

  public void onRegistered(RegisterResponse response) {
    if (response.getHomeKey() == 0) {
      throw new NomadtreeException(ErrorCode.INTERNAL, "the server proposed home key 0");
    }
    state.proposeHomeKey(response.getHomeKey());
    failover.recordProgress();
  }

  /** Throws {@link NomadtreeException} if the request must be aborted. */
  public void onFrame(SyncFrame frame) {
    SyncStream current = Objects.requireNonNull(stream, "no sync request is in flight");
    if (!current.hasFrame()) {
      link.recordReplyStart(current.sent.getSerializedSize(), failover.getCallMillis());
    }
    if (frame.hasMissingValue() && !current.hasEnded()) {
      current.endEarly();
      if (!values.tryContinueUpload(frame.getMissingValue(), current.request, state.getState())) {
        state.restartDownload(/* keepsCursor= */ false);
      }
      failover.recordProgress();
      link.recordProgress();
      return;
    }
    if (frame.hasEnd() && !current.hasAllVerdicts()) {
      values.stopNamingTransactions();
    }
    if (!frame.hasVerdicts() && !frame.hasError()) {
      values.endUpload();
    }
    SyncFrame assembled = assembler.processFrame(frame);
    if (assembled == null) {
      failover.recordProgress();
      return;
    }
    if (current.hasEnded() || !current.processFrame(assembled)) {
      return;
    }
    if (erasure.isRunning()) {
      erasure.processReply(assembled.getEnd());
      isComplete = !erasure.isRunning();
      failover.recordProgress();
      failover.recordReplyEnd();
      return;
    }
    failover.recordProgress();
    link.recordProgress();
    isComplete =
        current.hasEnded()
            && isLastUpload
            && (mode == Mode.UPLOAD_ONLY || isReplicaCurrent(current.request));
    if (isComplete && mode == Mode.UPLOAD_AND_DOWNLOAD && !hasSearchedLostEntries) {
      hasSearchedLostEntries = true;
      if (state.queueRecoveredEntries()) {
        requiredSequence = state.getLastSequence();
        isComplete = false;
      }
    }
    if (isComplete && erasure.tryBegin(current.request, assembled.getEnd())) {
      isComplete = false;
    }
    if (current.hasEnded()) {
      failover.recordReplyEnd();
      link.recordReplyEnd(isComplete);
    }
  }

  /** Returns the milliseconds to wait before the next request. */
  public long onReplyEnd() {
    return stream == null || stream.hasEnded()
        ? 0
        : onFailure(new EOFException("the reply has no end frame"));
  }

  /**
   * Returns the milliseconds to wait before the next request, or throws {@code failure} if no retry
   * can succeed.
   *
   * @param failure an {@link IOException} or a {@link NomadtreeException}
   */
  public long onFailure(Exception failure) {
    if (erasure.isRunning() && stream != null && !stream.hasEnded()) {
      erasure.stop();
      isComplete = true;
      return 0;
    }
    SyncStream current = stream;
    if (current != null && isRevocation(failure) && current.hasAllVerdicts()) {
      // The office reviews a revoked subject's work, so all of it is uploaded before the erasure.
      if (state.getPendingCount() > 0 || state.getState().getResendSequence() != 0) {
        return 0;
      }
      state.eraseReplica();
    }
    if (current != null) {
      if (current.hasEnded()
          || (failure instanceof NomadtreeException error
              && (tryRecover(error, current.request) || tryDivideUpload(error, current)))) {
        return 0;
      }
      if (failure instanceof IOException && !(failure instanceof ConnectException)) {
        recordDrop(failure, current);
      }
    }
    return failover.recordFailure(toRetryable(failure));
  }

  /** Reads the estimate at the first call, when no other sync runs, and later writes changes. */
  private void synchronizeEstimate() {
    if (storedEstimate == null) {
      storedEstimate = state.getState().getLink();
      link = new LinkEstimator(storedEstimate);
      failover.setTimeoutCount(storedEstimate.getTimeoutCount());
      return;
    }
    LinkEstimate estimate = link.toEstimate().setTimeoutCount(failover.getTimeoutCount()).build();
    if (!estimate.equals(storedEstimate)) {
      try {
        state.storeLinkEstimate(estimate);
        storedEstimate = estimate;
      } catch (StoreException e) {
        // The estimate can be learned again, so a full disk must not fail the sync here.
      }
    }
  }

  private void recordDrop(Exception failure, SyncStream current) {
    int sentBytes = current.sent.getSerializedSize();
    if (!current.hasFrame() && failure instanceof InterruptedIOException) {
      link.recordUploadTimeout(sentBytes, failover.getCallMillis());
    }
    if (current.isQueued()) {
      return;
    }
    if (!current.hasAllVerdicts() || (current.sent.hasPiece() && !current.hasFrame())) {
      link.recordUploadDrop(sentBytes);
    } else if (!current.request.getSkipDownload()
        && link.recordDownloadDrop(current.request.getResumeToken().size())) {
      state.restartDownload(/* keepsCursor= */ true);
    }
  }

  /** Returns whether {@code error} rejects the request's size, and the next one is smaller. */
  private boolean tryDivideUpload(NomadtreeException error, SyncStream current) {
    if (error.getCode() != ErrorCode.LIMIT_EXCEEDED || current.hasFrame()) {
      return false;
    }
    int requestBytes = current.sent.getSerializedSize();
    List<Transaction> sent = current.request.getTransactionsList();
    boolean isNamed = !current.sent.getTransactionDigest().isEmpty();
    if (sent.size() == 1
        && !isNamed
        && sent.get(0).getSerializedSize() > Math.max(MIN_OMITTED_BYTES, requestBytes / 2)) {
      oversizedId = sent.get(0).getId();
      return true;
    }
    return (sent.size() > 1 || isNamed) && link.tryHalveUpload(requestBytes);
  }

  /**
   * A download without a cursor meets pruned history only if the horizon passed its watermark while
   * it ran. The same request then gets a later watermark.
   */
  private static Exception toRetryable(Exception failure) {
    return failure instanceof NomadtreeException error
            && error.getCode() == ErrorCode.HISTORY_PRUNED
        ? new NomadtreeException(ErrorCode.UNAVAILABLE, String.valueOf(error.getMessage()), error)
        : failure;
  }

  public SyncResult getResult() {
    return new SyncResult(
        isComplete,
        state.getState().getWatermark(),
        state.getPendingCount(),
        List.copyOf(verdicts),
        isComplete ? null : failover.getLastFailure());
  }

  private static boolean isRevocation(Exception failure) {
    return failure instanceof NomadtreeException error
        && error.getCode() == ErrorCode.DEVICE_REVOKED;
  }

  /** A resumed download can have a watermark from before this session. */
  private boolean isReplicaCurrent(SyncRequest request) {
    return !request.getSkipDownload()
        && request.getResumeToken().isEmpty()
        && state.areVerdictsCovered();
  }

  /** Returns whether a different request can succeed, and prepares it. */
  private boolean tryRecover(NomadtreeException error, SyncRequest request) {
    int epoch = error.toDetail().getEpoch();
    if (error.getCode() == ErrorCode.EPOCH_CHANGED && epoch != request.getEpoch()) {
      state.enterEpoch(epoch, error.toDetail().getSharedThrough());
      return true;
    }
    if (error.getCode() == ErrorCode.PREDECESSOR_UNKNOWN && !hasStartedResend) {
      hasStartedResend = true;
      return state.startResend();
    }
    boolean isResumed = !request.getResumeToken().isEmpty();
    if ((error.getCode() == ErrorCode.CURSOR_INVALID || error.getCode() == ErrorCode.HISTORY_PRUNED)
        && (isResumed || !request.getCursor().isEmpty())) {
      state.restartDownload(/* keepsCursor= */ isResumed);
      return true;
    }
    return false;
  }
}
