package io.nomadtree.client.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import okhttp3.Response;
import org.jspecify.annotations.Nullable;

/**
 * Watches one sync. If it is slow, this asks a second node whether the first has failed, and then
 * cancels the sync long before its idle timeout. It asks at most once. Thread-safe.
 */
final class FailureWatch implements AutoCloseable {
  /** With a handshake, the question arrives about when the nodes notice a failure. */
  static final long DELAY_MILLIS = 300;

  private static final long CONNECTION_POLL_MILLIS = 100;
  private static final String FAILED_REPLY = "failed\n";

  private final okhttp3.Call call;
  private final BooleanSupplier isConnected;
  private @Nullable Future<?> timer;
  private okhttp3.@Nullable Call probe;
  private boolean isClosed;
  private volatile boolean hasNodeFailed;

  FailureWatch(okhttp3.Call call, BooleanSupplier isConnected) {
    this.call = call;
    this.isConnected = isConnected;
  }

  synchronized void start(Supplier<okhttp3.Call> probeFactory, long delayMillis) {
    timer = ProbeThreads.TIMER.schedule(() -> startProbe(probeFactory), delayMillis, MILLISECONDS);
  }

  /** Returns whether this has canceled the call. */
  boolean hasNodeFailed() {
    return hasNodeFailed;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    if (timer != null) {
      timer.cancel(false);
    }
    if (probe != null) {
      probe.cancel();
    }
  }

  private synchronized void startProbe(Supplier<okhttp3.Call> probeFactory) {
    if (isClosed) {
      return;
    }
    if (!isConnected.getAsBoolean()) {
      // Until then, the ConnectionRace decides.
      start(probeFactory, CONNECTION_POLL_MILLIS);
      return;
    }
    okhttp3.Call created = probeFactory.get();
    probe = created;
    ProbeThreads.POOL.execute(() -> runProbe(created));
  }

  private void runProbe(okhttp3.Call created) {
    try (Response response = created.execute()) {
      if (response.peekBody(FAILED_REPLY.length() + 1).string().equals(FAILED_REPLY)) {
        cancelCall();
      }
    } catch (IOException e) {
      // The sync goes on until its own timeout.
    }
  }

  private synchronized void cancelCall() {
    if (!isClosed) {
      hasNodeFailed = true;
      call.cancel();
    }
  }
}
