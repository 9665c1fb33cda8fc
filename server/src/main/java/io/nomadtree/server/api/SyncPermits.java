package io.nomadtree.server.api;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.QueueStatus;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.server.api.PermitQueue.Permit;
import io.nomadtree.server.sync.NodeService;
import io.nomadtree.server.sync.SyncInput;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The permits of one sync. It holds a work permit from its upload to its first page, and again
 * while each later page is computed, but never while its reader receives a page. It holds a
 * download permit, which bounds the buffered pages, for the whole download.
 *
 * <p>While it waits for either, it reports its position to the device. The sync's stages call the
 * methods one after the other.
 */
final class SyncPermits {
  /** Before a device would ask another node whether this one has failed. */
  private static final long FIRST_STATUS_MILLIS = 150;

  private static final long MIN_STATUS_INTERVAL_MILLIS = 900;

  /** Keeps the frames of a whole queue at a few hundred a second, whatever its length. */
  private static final long STATUS_INTERVAL_MILLIS_PER_POSITION = 10;

  /** A queued sync starts only if its client waits for this long, or half of its timeout. */
  private static final long MIN_REMAINING_MILLIS = 2000;

  /** The download permit covers one page of the reduced size. */
  static final int MAX_UNCOUNTED_BUFFER_BYTES = 64 << 10;

  private final Admission admission;
  private final Admission.Ticket ticket;
  private final ScheduledExecutorService eventLoop;
  private final CompletableFuture<Void> replyCompletion;
  private final Consumer<QueueStatus> statusSender;
  private SyncClass pageClass = SyncClass.PAGE;
  private volatile @Nullable Permit workPermit;
  private volatile @Nullable Permit downloadPermit;

  /** {@code replyCompletion} fails when the connection closes, which ends any wait. */
  SyncPermits(
      Admission admission,
      Admission.Ticket ticket,
      ScheduledExecutorService eventLoop,
      CompletableFuture<Void> replyCompletion,
      Consumer<QueueStatus> statusSender) {
    this.admission = admission;
    this.ticket = ticket;
    this.eventLoop = eventLoop;
    this.replyCompletion = replyCompletion;
    this.statusSender = statusSender;
  }

  /**
   * Returns null if the upload can start now. Otherwise the caller must drop {@code input}, since
   * only {@code bodyBytes} stay reserved, and the future completes when the upload can start.
   */
  @Nullable CompletableFuture<Void> beginUpload(
      SyncInput input, NodeService service, int bodyBytes) {
    SyncRequest request = input.request();
    boolean isFirstSync =
        request.getCursor().isEmpty()
            && request.getCursorDigest().isEmpty()
            && !request.getSkipDownload();
    pageClass = isFirstSync ? SyncClass.FIRST_SYNC_PAGE : SyncClass.PAGE;
    int homeShardId = service.getShardId(request.getHomeKey());
    SyncClass.Kind kind =
        isFirstSync && input.transactions().isEmpty()
            ? SyncClass.Kind.FIRST_SYNC_PIN
            : service.leadsShard(homeShardId) ? SyncClass.Kind.LOCAL_UPLOAD : SyncClass.Kind.UPLOAD;
    Permit permit = requestWorkPermit(new SyncClass(kind, homeShardId));
    if (permit.getGrant().isDone()) {
      return null;
    }
    ticket.enterQueue(bodyBytes);
    long clientMillis = Integer.toUnsignedLong(request.getTimeoutMillis());
    long timeoutMillis =
        clientMillis == 0
            ? Long.MAX_VALUE
            : clientMillis - Math.min(MIN_REMAINING_MILLIS, clientMillis / 2);
    return waitForGrant(permit, timeoutMillis).thenRun(ticket::leaveQueue);
  }

  /** Completes when the first page can be computed. */
  CompletableFuture<Void> beginDownload() {
    if (replyCompletion.isCompletedExceptionally()) {
      return replyCompletion;
    }
    ticket.beginDownload();
    Permit permit = admission.getDownloadQueue().requestPermit(SyncClass.PAGE);
    downloadPermit = permit;
    Permit uploadPermit = workPermit;
    if (permit.getGrant().isDone() && uploadPermit != null && pageClass.hasPriority()) {
      uploadPermit.changeClass(pageClass);
      return permit.getGrant();
    }
    releaseWorkPermit();
    return waitForGrant(permit, Long.MAX_VALUE).thenCompose(_ -> beginPage());
  }

  /** Completes when the next page can be computed. */
  CompletableFuture<Void> beginPage() {
    return waitForGrant(requestWorkPermit(pageClass), Long.MAX_VALUE);
  }

  void reserveMemory(long byteCount) {
    ticket.reserveMemory(byteCount);
  }

  boolean tryReserveBuffer(long byteCount) {
    return ticket.tryReserveBuffer(byteCount, MAX_UNCOUNTED_BUFFER_BYTES);
  }

  void releaseWorkPermit() {
    Permit permit = workPermit;
    if (permit != null) {
      workPermit = null;
      permit.release();
    }
  }

  void releaseAll() {
    releaseWorkPermit();
    Permit permit = downloadPermit;
    if (permit != null) {
      permit.release();
    }
  }

  private Permit requestWorkPermit(SyncClass syncClass) {
    Permit permit = admission.getWorkQueue().requestPermit(syncClass);
    workPermit = permit;
    return permit;
  }

  /** After a wait, the result completes on the event loop, not inside another sync's release. */
  private CompletableFuture<Void> waitForGrant(Permit permit, long timeoutMillis) {
    if (permit.getGrant().isDone()) {
      return permit.getGrant();
    }
    Wait wait =
        new Wait(permit, Math.min(timeoutMillis, admission.getLimits().queueTimeoutMillis()));
    eventLoop.execute(wait::start);
    return wait.result;
  }

  /** One wait in a queue. It runs on the event loop. */
  private final class Wait {
    private final CompletableFuture<Void> result = new CompletableFuture<>();
    private final Permit permit;
    private final long timeoutMillis;
    private long elapsedMillis;
    private @Nullable Future<?> timer;

    Wait(Permit permit, long timeoutMillis) {
      this.permit = permit;
      this.timeoutMillis = timeoutMillis;
    }

    void start() {
      scheduleStatus(FIRST_STATUS_MILLIS);
      var _ = permit.getGrant().thenRunAsync(() -> end(null), eventLoop);
      var _ = replyCompletion.whenComplete((_, failure) -> end(failure));
    }

    private void scheduleStatus(long intervalMillis) {
      long delayMillis = Math.min(intervalMillis, timeoutMillis - elapsedMillis);
      elapsedMillis += delayMillis;
      timer = eventLoop.schedule(this::sendStatus, delayMillis, TimeUnit.MILLISECONDS);
    }

    private void sendStatus() {
      int position = permit.getPosition();
      if (elapsedMillis >= timeoutMillis) {
        end(
            new NomadtreeException(
                ErrorCode.OVERLOADED,
                "the sync was queued for %d ms, and %d syncs were still ahead of it"
                    .formatted(timeoutMillis, position)));
        return;
      }
      long intervalMillis =
          Math.clamp(
              position * STATUS_INTERVAL_MILLIS_PER_POSITION,
              MIN_STATUS_INTERVAL_MILLIS,
              ApiLimits.MAX_SILENCE_MILLIS);
      statusSender.accept(
          QueueStatus.newBuilder()
              .setPosition(position)
              .setNextFrameMillis((int) intervalMillis)
              .build());
      scheduleStatus(intervalMillis);
    }

    private void end(@Nullable Throwable failure) {
      if (result.isDone()) {
        return;
      }
      if (timer != null) {
        timer.cancel(false);
      }
      if (failure == null) {
        result.complete(null);
      } else {
        permit.release();
        result.completeExceptionally(failure);
      }
    }
  }
}
