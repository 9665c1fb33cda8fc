package io.nomadtree.server.sync;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.VerdictBatch;
import io.nomadtree.server.runtime.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends an empty frame while a sync waits, so that the device can tell a busy node from a silent
 * link. Thread-safe.
 */
final class KeepAliveSink implements NodeService.FrameSink {
  private static final long INTERVAL_MILLIS = 900;

  /** Nearly all downloads end by then, and share a packet with the verdicts. */
  private static final long MAX_HOLD_MILLIS = 100;

  private static final SyncFrame KEEP_ALIVE =
      SyncFrame.newBuilder().setVerdicts(VerdictBatch.getDefaultInstance()).build();

  private final NodeService.FrameSink sink;
  private final Scheduler scheduler;
  private CompletableFuture<Void> lastSend = CompletableFuture.completedFuture(null);
  private Scheduler.@Nullable Timer timer;
  private boolean isClosed;

  KeepAliveSink(NodeService.FrameSink sink, Scheduler scheduler) {
    this.sink = sink;
    this.scheduler = scheduler;
  }

  synchronized void start() {
    if (timer != null) {
      timer.cancel();
    }
    timer = scheduler.schedule(this::sendKeepAlive, INTERVAL_MILLIS);
  }

  synchronized void close() {
    isClosed = true;
    if (timer != null) {
      timer.cancel();
    }
  }

  @Override
  public synchronized CompletableFuture<Void> send(SyncFrame frame) {
    if (frame.hasEnd() || frame.hasMissingValue()) {
      close();
    }
    lastSend = lastSend.thenCompose(_ -> sink.send(frame));
    return lastSend;
  }

  /** If the download stalls, the next frame is an empty one. */
  @Override
  public synchronized CompletableFuture<Void> sendWithNext(SyncFrame frame) {
    if (timer != null && !isClosed) {
      timer.cancel();
      timer = scheduler.schedule(this::sendKeepAlive, MAX_HOLD_MILLIS);
    }
    lastSend = lastSend.thenCompose(_ -> sink.sendWithNext(frame));
    return lastSend;
  }

  /** Sends nothing during this wait, because the sink then reports the sync's queue position. */
  @Override
  public synchronized CompletableFuture<Void> beginDownload() {
    lastSend = lastSend.thenCompose(_ -> sink.beginDownload());
    return lastSend;
  }

  @Override
  public void reserveMemory(long byteCount) {
    sink.reserveMemory(byteCount);
  }

  @Override
  public boolean tryReserveChunks(List<ByteString> chunks) {
    return sink.tryReserveChunks(chunks);
  }

  private synchronized void sendKeepAlive() {
    if (!isClosed) {
      if (lastSend.isDone()) {
        var _ = send(KEEP_ALIVE);
      }
      start();
    }
  }
}
