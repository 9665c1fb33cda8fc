package io.nomadtree.server.api;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerRequest;
import java.util.concurrent.TimeUnit;

/**
 * Aborts a connection whose client neither sends nor reads. It runs on the event loop, except for
 * the methods of {@link ReplyBuffers.Reader}.
 */
final class StallTimer implements ReplyBuffers.Reader {
  private static final long NO_TIMER = -1;

  private final Vertx vertx;
  private final HttpServerRequest request;
  private final long timeoutMillis;
  private volatile long timerId = NO_TIMER;
  private volatile long lastProgressNanos;

  StallTimer(Vertx vertx, HttpServerRequest request, ApiLimits limits) {
    this.vertx = vertx;
    this.request = request;
    timeoutMillis = limits.stallTimeoutMillis();
  }

  /** Has no effect while the timer runs. */
  void start() {
    if (timerId == NO_TIMER) {
      recordProgress();
      timerId = vertx.setTimer(timeoutMillis, _ -> checkProgress());
    }
  }

  void recordProgress() {
    lastProgressNanos = System.nanoTime();
  }

  void stop() {
    if (timerId != NO_TIMER) {
      vertx.cancelTimer(timerId);
      timerId = NO_TIMER;
    }
  }

  @Override
  public long getStalledMillis() {
    return timerId == NO_TIMER
        ? 0
        : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastProgressNanos);
  }

  @Override
  public void abortConnection() {
    ConnectionTable.abortConnection(request.connection());
  }

  private void checkProgress() {
    long stalledMillis = getStalledMillis();
    if (stalledMillis < timeoutMillis) {
      timerId = vertx.setTimer(timeoutMillis - stalledMillis, _ -> checkProgress());
      return;
    }
    abortConnection();
  }
}
