package io.nomadtree.client.connection;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.math.BigInteger;
import java.net.ConnectException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The retry policy of one operation: which node to call, for how long, and how long to wait after a
 * failure. It does no I/O and never sleeps. Not thread-safe.
 *
 * <p>The backoff is a jittered fraction of the time since the last progress. It therefore grows
 * exponentially, yet adds at most a third to a short outage such as a leader election.
 */
public final class Failover {
  /** The server sends a frame at least every second while it works. */
  public static final long MIN_IDLE_TIMEOUT_MILLIS = 3000;

  private static final int MAX_IDLE_TIMEOUT_DOUBLINGS = 4;
  public static final long MAX_IDLE_TIMEOUT_MILLIS =
      MIN_IDLE_TIMEOUT_MILLIS << MAX_IDLE_TIMEOUT_DOUBLINGS;

  /** A lost machine answers nothing, and a slow link only costs this much more, once. */
  private static final long FIRST_CONNECT_TIMEOUT_MILLIS = 500;

  /** A token counts as rejected once this many nodes, or a majority, have rejected it. */
  private static final int MAX_REJECTING_NODE_COUNT = 3;

  private static final long MIN_BACKOFF_MILLIS = 40;
  private static final long MAX_BACKOFF_MILLIS = 5000;
  private static final int BACKOFF_DIVISOR = 3;
  private static final Duration MAX_TIMEOUT = Duration.ofDays(365);

  private final ClientOptions options;
  private final AtomicInteger urlIndex;
  private final long deadlineMillis;
  private final Set<String> rejectingUrls = new HashSet<>();
  private @Nullable Call call;
  private @Nullable String lastFailure;
  private int calledUrlIndex;
  private int urlCount = 1;
  private int distinctUrlCount = 1;
  private int failureCount;
  private int timeoutCount;
  private long firstFailureMillis;
  private boolean hasRenewedToken;

  /**
   * Starts the timeout.
   *
   * @param urlIndex shared by the operations of one client, so that they stay with a working node.
   *     A negative one moves down the list, so that a failed node's clients go to two others
   */
  public Failover(ClientOptions options, AtomicInteger urlIndex, Duration timeout) {
    this.options = options;
    this.urlIndex = urlIndex;
    long timeoutMillis = (timeout.compareTo(MAX_TIMEOUT) < 0 ? timeout : MAX_TIMEOUT).toMillis();
    deadlineMillis = options.clock().getMonotonicMillis() + timeoutMillis;
  }

  /**
   * Makes this and later operations use the URL at {@code index} of {@code count} until it fails.
   */
  void selectUrl(int index, int count) {
    urlIndex.updateAndGet(previous -> previous < 0 ? index - count : index);
  }

  public long getRemainingMillis() {
    return Math.max(0, deadlineMillis - options.clock().getMonotonicMillis());
  }

  /** Describes the most recent transient failure, or returns null. */
  public @Nullable String getLastFailure() {
    return lastFailure;
  }

  /** Returns the destination of the next request, or null if the timeout has expired. */
  public @Nullable Call createCall() {
    long remainingMillis = getRemainingMillis();
    if (remainingMillis == 0) {
      return null;
    }
    List<String> urls = options.urls().get();
    if (urls.isEmpty()) {
      throw new NomadtreeException(ErrorCode.MALFORMED, "the list of node URLs is empty");
    }
    urlCount = urls.size();
    distinctUrlCount = new HashSet<>(urls).size();
    // If every node seems silent, the link is more probably slow.
    int doublingCount = Math.min(timeoutCount / urlCount, MAX_IDLE_TIMEOUT_DOUBLINGS);
    long idleTimeoutMillis = MIN_IDLE_TIMEOUT_MILLIS << doublingCount;
    int index = urlIndex.get();
    calledUrlIndex = index;
    call =
        new Call(
            urls.get(Math.floorMod(index, urlCount)),
            options.getToken(),
            remainingMillis,
            idleTimeoutMillis,
            timeoutCount == 0 && urlCount > 1 ? FIRST_CONNECT_TIMEOUT_MILLIS : idleTimeoutMillis,
            0,
            urlCount > 1 ? urls.get(Math.floorMod(getNextIndex(index), urlCount)) : null);
    return call;
  }

  /** Resets the backoff. */
  public void recordProgress() {
    failureCount = 0;
    hasRenewedToken = false;
    rejectingUrls.clear();
  }

  /** Returns the time since the last {@link #createCall}. */
  public long getCallMillis() {
    return call == null
        ? 0
        : options.clock().getMonotonicMillis() - (deadlineMillis - call.timeoutMillis());
  }

  /** Returns the number of timeouts that the idle timeout of the next call reflects. */
  public int getTimeoutCount() {
    return Math.min(timeoutCount, MAX_IDLE_TIMEOUT_DOUBLINGS * urlCount);
  }

  /** Continues from a {@link #getTimeoutCount} of an earlier operation. */
  public void setTimeoutCount(int value) {
    timeoutCount = value;
  }

  /** Lowers the idle timeout as far as it still exceeds the whole of the last call. */
  public void recordReplyEnd() {
    int doublingCount =
        Long.SIZE - Long.numberOfLeadingZeros(getCallMillis() / MIN_IDLE_TIMEOUT_MILLIS);
    timeoutCount = Math.min(timeoutCount, doublingCount * urlCount);
  }

  /**
   * Returns the milliseconds to wait before the next request, or throws {@code failure} if no retry
   * can succeed.
   *
   * @param failure an {@link IOException} or a {@link NomadtreeException}
   */
  public long recordFailure(Exception failure) {
    if (failure instanceof NomadtreeException error && !error.isTransient()) {
      if (error.getCode() != ErrorCode.UNAUTHENTICATED || call == null) {
        throw error;
      }
      if (tryRenewToken(call)) {
        return 0;
      }
      // One node can be wrong, because of its clock or its copy of the provider's keys.
      rejectingUrls.add(call.url());
      if (rejectingUrls.size() >= Math.min(distinctUrlCount / 2 + 1, MAX_REJECTING_NODE_COUNT)) {
        throw error;
      }
    }
    long nowMillis = options.clock().getMonotonicMillis();
    if (failureCount++ == 0) {
      firstFailureMillis = nowMillis;
    }
    if (failure instanceof InterruptedIOException || failure instanceof ConnectTimeoutException) {
      timeoutCount++;
    }
    if (lastFailure == null || nowMillis < deadlineMillis) {
      lastFailure = (call == null ? "" : call.url() + ": ") + failure.getMessage();
    }
    // Concurrent operations that fail on one node advance the shared index only once.
    urlIndex.compareAndSet(calledUrlIndex, getNextIndex(calledUrlIndex));
    boolean hasUntriedUrl = failure instanceof IOException && failureCount < urlCount;
    if (hasUntriedUrl && failureCount == 1 && failure instanceof ConnectException) {
      return 0;
    }
    long backoffMillis = hasUntriedUrl ? 0 : (nowMillis - firstFailureMillis) / BACKOFF_DIVISOR;
    long delayMillis =
        drawJitter(Math.max(MIN_BACKOFF_MILLIS, Math.min(backoffMillis, MAX_BACKOFF_MILLIS)));
    if (failure instanceof RetryAfterException throttled) {
      long requestedMillis = throttled.getDelayMillis();
      delayMillis = Math.max(delayMillis, requestedMillis / 2 + drawJitter(requestedMillis));
    }
    return Math.min(delayMillis, getRemainingMillis());
  }

  private int getNextIndex(int index) {
    return index + (index < 0 ? -1 : 1) * computeStride(urlCount);
  }

  /**
   * Returns the distance to the next URL. It spans a third of the list, because adjacent nodes
   * often fail together, and is coprime to {@code count}, so that every URL gets its turn.
   */
  private static int computeStride(int count) {
    int stride = (count + 2) / 3;
    while (BigInteger.valueOf(stride).gcd(BigInteger.valueOf(count)).intValue() != 1) {
      stride++;
    }
    return stride;
  }

  /** Returns between half of {@code millis} and all of it. */
  private long drawJitter(long millis) {
    return Math.round(millis * (1 + options.random().nextDouble()) / 2);
  }

  private boolean tryRenewToken(Call rejected) {
    boolean isRenewed = !hasRenewedToken && !options.getToken().equals(rejected.token());
    hasRenewedToken = true;
    return isRenewed;
  }
}
