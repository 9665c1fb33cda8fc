package io.nomadtree.simulator.deterministic;

import io.nomadtree.client.sync.SyncSession;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.RegisterRequest;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.sync.NodeCore;
import io.nomadtree.server.sync.SyncInput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.SocketTimeoutException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Carries one request of a device and its reply, with delays and drops, as HTTP would. */
final class SimulatedLink {
  /** Stands for the delay if the session cannot continue, because the device is revoked. */
  static final long REVOKED = -1;

  private final Simulation simulation;
  private final SyncSession session;
  private final SyncSession.Request request;
  private final SyncMonitor monitor;
  private final double dropProbability;
  private final Runnable onEndFrame;
  private final LongConsumer onEnd;
  private long lastActivityMillis;
  private boolean isClosed;

  /**
   * Calls {@code onEnd} with the delay before the session's next request, unless it is closed, and
   * {@code onEndFrame} once the session has applied an end frame.
   */
  SimulatedLink(
      Simulation simulation,
      SyncSession session,
      SyncSession.Request request,
      SyncMonitor monitor,
      double dropProbability,
      Runnable onEndFrame,
      LongConsumer onEnd) {
    this.onEndFrame = onEndFrame;
    this.simulation = simulation;
    this.session = session;
    this.request = request;
    this.monitor = monitor;
    this.dropProbability = dropProbability;
    this.onEnd = onEnd;
  }

  /** {@code node} is null if nothing listens at the request's URL. */
  void open(NodeCore node, Principal principal, boolean mayReducePages) {
    if (node == null) {
      deliver(() -> end(() -> session.onFailure(new ConnectException("refused"))));
      return;
    }
    lastActivityMillis = simulation.getNowMillis();
    watchIdleTime();
    if (request.message() instanceof SyncRequest sync) {
      monitor.onRequest(sync);
      // Small pages reach the resume paths with a small tree.
      SyncRequest sent =
          simulation.getRandom().nextBoolean() || !mayReducePages
              ? sync
              : sync.toBuilder().setPageBytes(1).build();
      await(node.sync(principal, toInput(sent), this::sendFrame), _ -> {});
    } else {
      await(node.register(principal, (RegisterRequest) request.message()), session::onRegistered);
    }
  }

  void close() {
    isClosed = true;
  }

  static SyncInput toInput(SyncRequest request) {
    try {
      return SyncInput.parse(request.toByteString());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private <T> void await(CompletableFuture<T> reply, Consumer<T> onSuccess) {
    Futures.onComplete(
        reply,
        this::deliver,
        result -> {
          onSuccess.accept(result);
          end(session::onReplyEnd);
        },
        error -> {
          fail(error);
        });
  }

  private CompletableFuture<Void> sendFrame(SyncFrame frame) {
    if (isClosed) {
      return CompletableFuture.failedFuture(Futures.createUnavailable("the device is gone"));
    }
    CompletableFuture<Void> sent = new CompletableFuture<>();
    simulation.schedule(
        () -> {
          receive(() -> applyFrame(frame));

          sent.complete(null);
        },
        simulation.getRandom().nextInt(5));
    return sent;
  }

  private void applyFrame(SyncFrame frame) {
    monitor.onFrame(frame);
    try {
      session.onFrame(frame);
    } catch (NomadtreeException e) {
      fail(e);
      return;
    }
    if (frame.hasEnd()) {
      onEndFrame.run();
    }
  }

  private void fail(NomadtreeException error) {
    monitor.onError(error);
    end(() -> error.getCode() == ErrorCode.DEVICE_REVOKED ? REVOKED : session.onFailure(error));
  }

  private void deliver(Runnable event) {
    simulation.schedule(() -> receive(event), simulation.getRandom().nextInt(5));
  }

  private void receive(Runnable event) {
    if (isClosed) {
      return;
    }
    lastActivityMillis = simulation.getNowMillis();
    if (simulation.getRandom().nextDouble() < dropProbability) {
      end(() -> session.onFailure(new IOException("link dropped")));
    } else {
      event.run();
    }
  }

  private void watchIdleTime() {
    long remainingMillis =
        lastActivityMillis + request.call().idleTimeoutMillis() - simulation.getNowMillis();
    if (remainingMillis <= 0) {
      end(() -> session.onFailure(new SocketTimeoutException("idle timeout")));
    } else if (!isClosed) {
      simulation.schedule(this::watchIdleTime, remainingMillis);
    }
  }

  private void end(LongSupplier report) {
    if (!isClosed) {
      isClosed = true;
      onEnd.accept(report.getAsLong());
    }
  }
}
