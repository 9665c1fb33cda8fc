package io.nomadtree.server.api;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.metrics.NodeMetrics;
import io.nomadtree.server.runtime.MemoryShare;
import io.nomadtree.server.runtime.NodeMemory;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Enforces the {@link ApiLimits} of a node. Each rejection is {@code OVERLOADED}. Thread-safe.
 *
 * <p>Only a few syncs work at a time, so that each finishes quickly at any load. The others wait in
 * a long queue, which can hold three eighths of the memory (journal/congestion-collapse.md).
 *
 * <p>A download lasts as long as its reader takes, so downloads have their own permits and can hold
 * only half of the memory. Back-office replies can hold three eighths. Slow and stalled readers
 * therefore never keep an upload out, and the back office keeps no download out. The readers of
 * attachments count as downloads, and can hold a quarter of the memory.
 */
final class Admission {
  /** The Retry-After of an attachment's upload, while syncs wait and while other uploads run. */
  private static final int SYNC_BACKLOG_DELAY_SECONDS = 20;

  private static final int ATTACHMENT_BACKLOG_DELAY_SECONDS = 2;

  /** Requests above this size leave an eighth of the memory to the usual syncs. */
  private static final long LARGE_REQUEST_BYTES = 1 << 20;

  /** Enough syncs to keep the cores busy while most of them wait for disks and peers. */
  private static final int MAX_WORKING_COUNT =
      Math.max(64, 16 * Runtime.getRuntime().availableProcessors());

  /** A reader can lose its buffer to another after the stall timeout divided by this. */
  private static final int EVICTION_TIMEOUT_DIVISOR = 12;

  /** An operation takes about as long as this many bytes of a request or reply. */
  private static final long COST_BYTES_PER_OPERATION = 2 << 10;

  /** With more subjects in the last seconds, devices are syncing, and a flood is paced. */
  private static final int MAX_QUIET_SUBJECT_COUNT = 8;

  /** Identifies the requests of one client across its reconnections. */
  private record ClientKey(String subject, long id) {}

  private final ApiLimits limits;
  private final NodeMemory memory;
  private final long configuredBytes;
  private final long capacityBytes;
  private final LongSupplier monotonicMillis;
  private final PermitQueue workQueue;
  private final PermitQueue downloadQueue;
  private final RetrySchedule retrySchedule;
  private final AtomicLong totalQueuedBytes = new AtomicLong();
  private final AtomicInteger streamCount = new AtomicInteger();
  private final AtomicLong totalReservedBytes = new AtomicLong();
  private final AtomicLong totalDownloadBytes = new AtomicLong();
  private final TransferBudget replyBudget;
  private final TransferBudget attachmentUploadBudget;
  private final ReplyBuffers replyBuffers;
  private final AttachmentBuffers attachmentBuffers;
  private final Map<String, SubjectQuota> quotasBySubject = new HashMap<>();

  /**
   * A slow reader looks like a stalled one, but only the slow one returns. It then keeps its
   * buffer, or slow readers would evict each other before any has received a large value.
   */
  private final Set<ClientKey> evictedClients =
      Collections.newSetFromMap(
          Caffeine.newBuilder()
              .expireAfterWrite(Duration.ofMinutes(10))
              .executor(Runnable::run)
              .<ClientKey, Boolean>build()
              .asMap());

  private volatile int connectionLimit;
  private volatile boolean isQuiet = true;

  Admission(ApiLimits limits, NodeMemory memory, LongSupplier monotonicMillis) {
    this.memory = memory;
    configuredBytes = (long) limits.maxRequestMemoryMegabytes() << 20;
    capacityBytes = Math.min(configuredBytes, memory.getShareBytes(MemoryShare.REQUESTS));
    connectionLimit = limits.maxConnections();
    this.limits = limits;
    this.monotonicMillis = monotonicMillis;
    int maxSyncCount = limits.maxConcurrentSyncs();
    workQueue = new PermitQueue(MAX_WORKING_COUNT, maxSyncCount, monotonicMillis);
    downloadQueue = new PermitQueue(maxSyncCount, maxSyncCount, monotonicMillis);
    retrySchedule = new RetrySchedule(monotonicMillis);
    long minStalledMillis = limits.stallTimeoutMillis() / EVICTION_TIMEOUT_DIVISOR;
    replyBuffers = new ReplyBuffers(minStalledMillis);
    attachmentBuffers = new AttachmentBuffers(capacityBytes / 4, minStalledMillis);
    replyBudget = new TransferBudget(capacityBytes / 8 * 3, minStalledMillis, monotonicMillis);
    attachmentUploadBudget =
        new TransferBudget(capacityBytes / 16, minStalledMillis, monotonicMillis);
  }

  /** Sets the number of connections of which streams and queued syncs can take a share. */
  void setConnectionLimit(int limit) {
    connectionLimit = limit;
  }

  void exportGauges(NodeMetrics metrics) {
    metrics.addGauge(
        "nomadtree_connection_limit",
        "The HTTP connections that maxConnections, the heap and the free file descriptors allow.",
        () -> connectionLimit);
    metrics.addGauge(
        "nomadtree_admission_active_uploads",
        "Syncs that are in their upload.",
        () -> workQueue.countHolders(Predicate.not(SyncClass::isDownload)));
    metrics.addGauge(
        "nomadtree_admission_queued_uploads",
        "Syncs that wait to begin their upload.",
        () -> workQueue.countWaiters(Predicate.not(SyncClass::isDownload)));
    metrics.addGauge(
        "nomadtree_admission_active_downloads",
        "Syncs that are in their download.",
        () -> downloadQueue.countHolders(SyncClass::isDownload));
    metrics.addGauge(
        "nomadtree_admission_queued_downloads",
        "Syncs that wait to begin their download, or its next page.",
        () -> downloadQueue.getWaiterCount() + workQueue.countWaiters(SyncClass::isDownload));
    metrics.addGauge(
        "nomadtree_admission_memory_bytes",
        "The estimated heap of the requests in progress.",
        totalReservedBytes::get);
  }

  /** Returns a ticket, which the caller must release. */
  Ticket admitRequest(Principal principal) {
    if (principal.isAdministrator()) {
      return new Ticket(principal.subject(), null);
    }
    long nowMillis = monotonicMillis.getAsLong();
    synchronized (quotasBySubject) {
      SubjectQuota quota =
          quotasBySubject.computeIfAbsent(
              principal.subject(),
              subject -> new SubjectQuota(subject, limits, () -> isQuiet, nowMillis));
      isQuiet = quotasBySubject.size() <= MAX_QUIET_SUBJECT_COUNT;
      return new Ticket(principal.subject(), quota.admitRequest(nowMillis));
    }
  }

  /** Applies what changes with time. Call it several times a second. */
  void applyTimeouts() {
    workQueue.expirePermits();
    long nowMillis = monotonicMillis.getAsLong();
    List<SubjectQuota> quotas;
    synchronized (quotasBySubject) {
      quotasBySubject.values().removeIf(quota -> quota.isIdle(nowMillis));
      isQuiet = quotasBySubject.size() <= MAX_QUIET_SUBJECT_COUNT;
      quotas = List.copyOf(quotasBySubject.values());
    }
    quotas.forEach(quota -> quota.startWaitingRequests(nowMillis));
  }

  ApiLimits getLimits() {
    return limits;
  }

  PermitQueue getWorkQueue() {
    return workQueue;
  }

  PermitQueue getDownloadQueue() {
    return downloadQueue;
  }

  /** Rejects a sync that could neither start nor wait, before its body is read. */
  void checkSyncCapacity() {
    if (!workQueue.hasFreePermit()) {
      checkQueueLimits(1);
    }
  }

  /** Queued syncs and streams leave an eighth of the connections to the other requests. */
  private void checkQueueLimits(int addedCount) {
    int queuedCount = workQueue.getWaiterCount() + downloadQueue.getWaiterCount() + addedCount;
    if (queuedCount > limits.maxQueuedSyncs()
        || queuedCount + streamCount.get() > connectionLimit - connectionLimit / 8
        || totalQueuedBytes.get() > capacityBytes / 8 * 3) {
      throw new QueueFullException(queuedCount - 1, retrySchedule.reserveDelaySeconds());
    }
  }

  /** The resources of one request. The request's stages use it one after the other. */
  final class Ticket {
    private final String subject;
    private final SubjectQuota.@Nullable Request quota;
    private long costBytes;
    private long reservedBytes;
    private long downloadBytes;
    private long replyBytes;
    private long bufferBytes;
    private long backlogBytes;
    private boolean isStream;
    private long queuedBytes;
    private ReplyBuffers.@Nullable Reader reader;
    private AttachmentBuffers.@Nullable Buffer attachmentBuffer;
    private TransferBudget.@Nullable Charge attachmentCharge;
    private TransferBudget.@Nullable Charge replyCharge;

    private Ticket(String subject, SubjectQuota.@Nullable Request quota) {
      this.subject = subject;
      this.quota = quota;
    }

    /** Completes, on any thread, when the subject's quota lets the request read its body. */
    CompletableFuture<Void> getStart() {
      return quota == null ? CompletableFuture.completedFuture(null) : quota.getStart();
    }

    /**
     * Lets other requests evict this one's buffer if {@code connection} stalls, unless its client
     * was evicted recently. {@code clientId} is the same in each attempt of that client.
     */
    void allowEviction(ReplyBuffers.Reader connection, long clientId) {
      ClientKey client = new ClientKey(subject, clientId);
      if (evictedClients.contains(client)) {
        return;
      }
      reader =
          new ReplyBuffers.Reader() {
            @Override
            public long getStalledMillis() {
              return connection.getStalledMillis();
            }

            @Override
            public void abortConnection() {
              evictedClients.add(client);
              connection.abortConnection();
            }
          };
    }

    /**
     * Admits the upload of an attachment before its body is read, unless it could delay a sync. The
     * bodies can have a sixteenth of the memory, and their copies take up to four times that. A
     * slow body has no copies yet, and counts half.
     */
    void beginAttachmentUpload(long bodyBytes, Runnable disconnector) {
      if (!workQueue.hasFreePermit() || workQueue.getWaiterCount() > 0) {
        throw new QueueFullException(
            "syncs are waiting, and they go first", SYNC_BACKLOG_DELAY_SECONDS);
      }
      TransferBudget.Charge charge = attachmentUploadBudget.new Charge(subject);
      if (!charge.tryGrow(bodyBytes, /* minFreeBytes= */ 1)) {
        throw new QueueFullException(
            "the node is receiving other attachments", ATTACHMENT_BACKLOG_DELAY_SECONDS);
      }
      charge.beginTransfer(bodyBytes / 2, quota == null ? null : disconnector);
      attachmentCharge = charge;
    }

    /** Call it once the request's body, of {@code bodyBytes}, has arrived. */
    void endBody(long bodyBytes) {
      if (attachmentCharge != null) {
        attachmentCharge.endTransfer();
        attachmentCharge.setSize(bodyBytes);
      }
    }

    /**
     * Makes the request's buffer count toward the attachments' memory and the share of its subject
     * in it. Call it after {@link #allowEviction}.
     */
    void beginAttachmentDownload(Runnable disconnector) {
      attachmentBuffer = attachmentBuffers.new Buffer(subject, quota == null, disconnector, reader);
    }

    /** Adds the operations of an upload to the request's cost. */
    void countOperations(long operationCount) {
      costBytes += COST_BYTES_PER_OPERATION * operationCount;
    }

    /** Accounts for {@code byteCount} more bytes of heap, which the caller then allocates. */
    void reserveMemory(long byteCount) {
      costBytes += byteCount;
      // The tasks that the request starts, and the rest of the node, need the other half.
      long minHeapBytes = 2 * (reservedBytes + byteCount);
      if (minHeapBytes > memory.getHeapBytes()) {
        throw new NomadtreeException(
            ErrorCode.OVERLOADED,
            "the request needs a heap of at least %d MB, and the node has %d MB"
                .formatted((minHeapBytes >> 20) + 1, memory.getHeapBytes() >> 20));
      }
      long totalBytes = setReservedBytes(reservedBytes + byteCount);
      long maxBytes = reservedBytes > LARGE_REQUEST_BYTES ? capacityBytes / 8 * 7 : capacityBytes;
      if (totalBytes > maxBytes || reservedBytes > configuredBytes / 8 * 7) {
        throw new NomadtreeException(
            ErrorCode.OVERLOADED,
            "the node is at its limit of %d MB for requests in progress"
                .formatted(capacityBytes >> 20));
      }
    }

    /**
     * Returns the new sum of all requests. Where the heap has lowered the capacity, one counts at
     * most three quarters of it, so that the largest is still admitted, alone. The caches make
     * room.
     */
    private long setReservedBytes(long byteCount) {
      long maxCountedBytes =
          capacityBytes < configuredBytes ? capacityBytes / 4 * 3 : Long.MAX_VALUE;
      long addedBytes =
          Math.min(byteCount, maxCountedBytes) - Math.min(reservedBytes, maxCountedBytes);
      memory.addBytes(byteCount - reservedBytes);
      reservedBytes = byteCount;
      return totalReservedBytes.addAndGet(addedBytes);
    }

    /**
     * Raises the heap that is reserved for a back-office reply to {@code byteCount}. That is capped
     * at a quarter of the memory, so that the largest reply is admitted beside small ones.
     */
    void reserveReplyMemory(long byteCount) {
      long addedBytes = Math.min(byteCount, capacityBytes / 4) - replyBytes;
      if (addedBytes <= 0) {
        return;
      }
      if (replyCharge == null) {
        replyCharge = replyBudget.new Charge(subject);
      }
      if (!replyCharge.tryGrow(addedBytes, addedBytes)) {
        throw new NomadtreeException(
            ErrorCode.OVERLOADED,
            "back-office replies hold three eighths of the node's %d MB for requests in progress"
                .formatted(capacityBytes >> 20));
      }
      replyBytes += addedBytes;
      reserveMemory(addedBytes);
    }

    /** Call it before the first byte of a back-office reply is written. */
    void beginReplyTransfer(Runnable disconnector) {
      if (replyCharge != null) {
        replyCharge.beginTransfer(Long.MAX_VALUE, quota == null ? null : disconnector);
      }
    }

    /**
     * Sets the size of the reply's text that is serialized ahead of its reader. Returns false if
     * that exceeds half of the reply's reservation, and the caller then waits for the reader.
     */
    boolean setReplyBacklog(long byteCount) {
      memory.addBytes(byteCount - backlogBytes);
      backlogBytes = byteCount;
      return byteCount <= replyBytes / 2;
    }

    /** Frees the reservation of a serialized reply, but for {@code textBytes} of unsent text. */
    void shrinkReply(long textBytes) {
      setReplyBacklog(0);
      if (replyCharge != null && textBytes < replyBytes) {
        replyCharge.setSize(textBytes);
        setReservedBytes(reservedBytes - replyBytes + textBytes);
        replyBytes = textBytes;
      }
    }

    /** Frees all memory but {@code bodyBytes}, or rejects a sync that has joined a full queue. */
    void enterQueue(long bodyBytes) {
      setReservedBytes(bodyBytes);
      queuedBytes = bodyBytes;
      totalQueuedBytes.addAndGet(bodyBytes);
      checkQueueLimits(0);
    }

    void leaveQueue() {
      totalQueuedBytes.addAndGet(-queuedBytes);
      queuedBytes = 0;
      retrySchedule.recordDequeue();
    }

    /**
     * The request's memory then counts as a download's. One that could never fit in the downloads'
     * half counts as a quarter, and the capacity admits no second one.
     */
    void beginDownload() {
      downloadBytes = reservedBytes <= capacityBytes / 2 ? reservedBytes : capacityBytes / 4;
      if (totalDownloadBytes.addAndGet(downloadBytes) > capacityBytes / 2) {
        throw new NomadtreeException(
            ErrorCode.OVERLOADED,
            "downloads hold half of the node's %d MB for requests in progress"
                .formatted(capacityBytes >> 20));
      }
      if (!downloadQueue.hasFreePermit()) {
        checkQueueLimits(1);
      }
    }

    /**
     * Sets the size of the data that waits for the request's reader, which counts as a download's
     * memory. Returns false, and changes nothing, if there is no room for it even without the
     * stalled readers. Some memory remains for the requests of further downloads.
     */
    boolean tryReserveBuffer(long byteCount, int maxUncountedBytes) {
      costBytes += byteCount;
      long addedBytes =
          (byteCount <= maxUncountedBytes ? 0 : Math.min(byteCount, capacityBytes / 4))
              - bufferBytes;
      if (addedBytes == 0) {
        return true;
      }
      if (!tryResizeAttachmentBuffer(bufferBytes + addedBytes)) {
        return false;
      }
      // The slow readers of other subjects cannot stop a backup or an export.
      long maxBytes = capacityBytes / 16 * (quota == null ? 7 : 6);
      long excessBytes = totalDownloadBytes.addAndGet(addedBytes) - maxBytes;
      if (addedBytes > 0 && excessBytes > 0 && !replyBuffers.tryEvictStalled(excessBytes)) {
        totalDownloadBytes.addAndGet(-addedBytes);
        tryResizeAttachmentBuffer(bufferBytes);
        return false;
      }
      setReservedBytes(reservedBytes + addedBytes);
      downloadBytes += addedBytes;
      bufferBytes += addedBytes;
      if (reader != null) {
        replyBuffers.setSize(reader, bufferBytes);
      }
      return true;
    }

    private boolean tryResizeAttachmentBuffer(long byteCount) {
      return attachmentBuffer == null || attachmentBuffer.trySetSize(byteCount);
    }

    /** Frees the memory of a request that stays open. A quarter of the connections is for syncs. */
    void beginStream() {
      setReservedBytes(0);
      isStream = true;
      endWork();
      int maxStreamCount = connectionLimit - connectionLimit / 4;
      if (streamCount.incrementAndGet() > maxStreamCount) {
        throw new NomadtreeException(
            ErrorCode.OVERLOADED,
            "the node is at its limit of %d live-update streams".formatted(maxStreamCount));
      }
    }

    void release() {
      if (isStream) {
        streamCount.decrementAndGet();
      }
      if (reader != null && bufferBytes > 0) {
        replyBuffers.setSize(reader, 0);
      }
      tryResizeAttachmentBuffer(0);
      setReservedBytes(0);
      totalDownloadBytes.addAndGet(-downloadBytes);
      setReplyBacklog(0);
      if (replyCharge != null) {
        replyCharge.close();
      }
      totalQueuedBytes.addAndGet(-queuedBytes);
      if (attachmentCharge != null) {
        attachmentCharge.close();
      }
      endWork();
      if (quota != null) {
        quota.release();
      }
    }

    private void endWork() {
      if (quota != null) {
        quota.endWork(costBytes, monotonicMillis.getAsLong());
      }
    }
  }
}
