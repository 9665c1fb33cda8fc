package io.nomadtree.client.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import okhttp3.EventListener;
import okhttp3.Response;
import org.jspecify.annotations.Nullable;

/**
 * Listens to one HTTP call. If its connection is late, it probes a second node, and cancels the
 * call if that answers first. The request has not been sent by then, so no node does its work
 * twice, and the probe leaves a connection in the pool for the retry. Thread-safe.
 */
final class ConnectionRace extends EventListener {
  private static final long MIN_DELAY_MILLIS = 50;
  private static final long MAX_DELAY_MILLIS = 250;

  /** The kernel accepts a TCP connection at once, but a busy node can delay the TLS handshake. */
  private static final long HANDSHAKE_DELAY_MILLIS = 500;

  private enum Stage {
    IDLE,
    CONNECTING,
    HANDSHAKING,
    LOST
  }

  private final Supplier<okhttp3.Call> probeFactory;
  private final AtomicLong roundTripMillis;
  private Stage stage = Stage.IDLE;
  private long connectStartNanos;
  private okhttp3.@Nullable Call probe;

  /**
   * Creates the listener of one call.
   *
   * @param roundTripMillis the duration of the client's last TCP handshake, which this updates
   */
  ConnectionRace(Supplier<okhttp3.Call> probeFactory, AtomicLong roundTripMillis) {
    this.probeFactory = probeFactory;
    this.roundTripMillis = roundTripMillis;
  }

  /** Returns whether the call was canceled because the second node answered first. */
  synchronized boolean isLost() {
    return stage == Stage.LOST;
  }

  @Override
  public synchronized void connectStart(okhttp3.Call call, InetSocketAddress address, Proxy proxy) {
    connectStartNanos = System.nanoTime();
    enterStage(Stage.CONNECTING, call, 0);
  }

  @Override
  public synchronized void secureConnectStart(okhttp3.Call call) {
    roundTripMillis.set(NANOSECONDS.toMillis(System.nanoTime() - connectStartNanos));
    enterStage(Stage.HANDSHAKING, call, HANDSHAKE_DELAY_MILLIS);
  }

  @Override
  public void connectionAcquired(okhttp3.Call call, okhttp3.Connection connection) {
    endRace();
  }

  @Override
  public void callFailed(okhttp3.Call call, IOException failure) {
    endRace();
  }

  private synchronized void endRace() {
    if (stage != Stage.LOST) {
      stage = Stage.IDLE;
      if (probe != null) {
        probe.cancel();
      }
    }
  }

  private void enterStage(Stage next, okhttp3.Call call, long extraDelayMillis) {
    if (stage != Stage.LOST) {
      stage = next;
      long delayMillis =
          Math.max(MIN_DELAY_MILLIS, Math.min(2 * roundTripMillis.get(), MAX_DELAY_MILLIS));
      ScheduledFuture<?> unused =
          ProbeThreads.TIMER.schedule(
              () -> startProbeIfLate(next, call), delayMillis + extraDelayMillis, MILLISECONDS);
    }
  }

  private synchronized void startProbeIfLate(Stage lateStage, okhttp3.Call call) {
    if (stage == lateStage && probe == null) {
      okhttp3.Call created = probeFactory.get();
      probe = created;
      ProbeThreads.POOL.execute(() -> runProbe(created, call));
    }
  }

  private void runProbe(okhttp3.Call created, okhttp3.Call call) {
    try (Response response = created.execute()) {
      response.body().bytes();
      if (!response.isSuccessful()) {
        return;
      }
    } catch (IOException e) {
      // The call goes on until its own timeout.
      return;
    }
    synchronized (this) {
      if (stage == Stage.IDLE) {
        return;
      }
      stage = Stage.LOST;
    }
    call.cancel();
  }
}
