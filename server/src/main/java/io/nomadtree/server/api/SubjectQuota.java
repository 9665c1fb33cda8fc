package io.nomadtree.server.api;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * The request rate, concurrency and cost of one subject. Thread-safe.
 *
 * <p>A request's cost is the bytes that it reserves, and an equivalent for its operations. It is
 * known only at the end, so a request starts with the cost of the subject's recent ones as a
 * deposit. Once the balance is used up, concurrent requests wait before their bodies are read. A
 * client that sends one request at a time never waits.
 */
final class SubjectQuota {
  /** Also the highest balance. It is about a quarter of what a core can decode or encode. */
  static final long COST_BYTES_PER_SECOND = 16 << 20;

  private static final long MAX_DEBT_BYTES = 2 * COST_BYTES_PER_SECOND;

  /** A new subject can start four requests before the first has ended. */
  private static final long INITIAL_DEPOSIT_BYTES = COST_BYTES_PER_SECOND / 4;

  private static final int MAX_QUIET_RUNNING_COUNT = 4;

  /** Both token buckets are full by then. */
  private static final long IDLE_TIMEOUT_MILLIS = 10_000;

  /** One request of the subject, from its admission to its release. */
  final class Request {
    private final CompletableFuture<Void> start = new CompletableFuture<>();
    private long depositBytes;
    private boolean isRunning;

    /** Completes when the request may read its body. */
    CompletableFuture<Void> getStart() {
      return start;
    }

    /** Replaces the deposit with {@code costBytes}. Further calls have no effect. */
    void endWork(long costBytes, long nowMillis) {
      synchronized (SubjectQuota.this) {
        if (isRunning) {
          isRunning = false;
          runningCount--;
          refill(nowMillis);
          addToBalance(depositBytes - costBytes);
          nextDepositBytes =
              costBytes == 0 ? nextDepositBytes : Math.max(costBytes, nextDepositBytes / 2);
        } else {
          waitingRequests.remove(this);
        }
      }
      startWaitingRequests(nowMillis);
    }

    /** Call it once, after {@link #endWork}. */
    void release() {
      synchronized (SubjectQuota.this) {
        admittedCount--;
      }
    }
  }

  private final String subject;
  private final ApiLimits limits;
  private final BooleanSupplier isQuiet;
  private final Deque<Request> waitingRequests = new ArrayDeque<>(0);
  private double availableRequestCount;
  private long balanceBytes = COST_BYTES_PER_SECOND;
  private long nextDepositBytes = INITIAL_DEPOSIT_BYTES;
  private long lastRefillMillis;
  private int admittedCount;
  private int runningCount;

  /** While {@code isQuiet}, few subjects need the node, so some requests run past the budget. */
  SubjectQuota(String subject, ApiLimits limits, BooleanSupplier isQuiet, long nowMillis) {
    this.isQuiet = isQuiet;
    this.subject = subject;
    this.limits = limits;
    availableRequestCount = limits.maxRequestsPerSecondPerSubject();
    lastRefillMillis = nowMillis;
  }

  /** Counts a request, or throws {@code OVERLOADED}. */
  synchronized Request admitRequest(long nowMillis) {
    refill(nowMillis);
    if (availableRequestCount < 1) {
      throw createError(limits.maxRequestsPerSecondPerSubject() + " requests per second");
    }
    if (admittedCount >= limits.maxConcurrentRequestsPerSubject()) {
      throw createError(admittedCount + " concurrent requests");
    }
    availableRequestCount--;
    admittedCount++;
    Request request = new Request();
    if (waitingRequests.isEmpty() && (runningCount == 0 || canStartRequest())) {
      takeDeposit(request);
      request.start.complete(null);
    } else {
      waitingRequests.add(request);
    }
    return request;
  }

  /** Call it periodically, because the balance grows with time. */
  void startWaitingRequests(long nowMillis) {
    List<Request> started = new ArrayList<>(0);
    synchronized (this) {
      while (!waitingRequests.isEmpty()) {
        refill(nowMillis);
        if (!canStartRequest()) {
          break;
        }
        started.add(waitingRequests.remove());
        takeDeposit(started.getLast());
      }
    }
    started.forEach(request -> request.start.complete(null));
  }

  /** Returns whether a new quota can replace this one. */
  synchronized boolean isIdle(long nowMillis) {
    return admittedCount == 0 && nowMillis - lastRefillMillis > IDLE_TIMEOUT_MILLIS;
  }

  private boolean canStartRequest() {
    return balanceBytes > 0 || (runningCount < MAX_QUIET_RUNNING_COUNT && isQuiet.getAsBoolean());
  }

  private void takeDeposit(Request request) {
    request.isRunning = true;
    request.depositBytes = Math.min(nextDepositBytes, balanceBytes + MAX_DEBT_BYTES);
    balanceBytes -= request.depositBytes;
    runningCount++;
  }

  private void refill(long nowMillis) {
    long elapsedMillis = nowMillis - lastRefillMillis;
    if (elapsedMillis > 0) {
      int rate = limits.maxRequestsPerSecondPerSubject();
      availableRequestCount = Math.min(rate, availableRequestCount + elapsedMillis / 1000.0 * rate);
      addToBalance(elapsedMillis * COST_BYTES_PER_SECOND / 1000);
      lastRefillMillis = nowMillis;
    }
  }

  private void addToBalance(long byteCount) {
    balanceBytes = Math.clamp(balanceBytes + byteCount, -MAX_DEBT_BYTES, COST_BYTES_PER_SECOND);
  }

  private NomadtreeException createError(String limit) {
    return new NomadtreeException(
        ErrorCode.OVERLOADED, "subject \"" + subject + "\" exceeds the limit of " + limit);
  }
}
