package io.nomadtree.server.api;

import com.google.protobuf.ByteString;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.protocol.ErrorDetail;
import io.nomadtree.protocol.QueueStatus;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.VerdictBatch;
import io.nomadtree.server.metrics.ApiMetrics;
import io.nomadtree.server.runtime.HeapRegions;
import io.nomadtree.server.sync.NodeService.FrameSink;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** The reply of a sync. Frames are written in the order of the calls. Thread-safe. */
final class FrameStream implements FrameSink {
  private static final int JSON_BYTES_PER_BYTE = 2;

  private final BodyFormat format;
  private final ReplyWriter writer;
  private final Executor codecPool;
  private final SyncPermits permits;
  private final ApiMetrics.SyncMeter meter;
  private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);
  private boolean isStarted;
  private boolean isEnded;

  FrameStream(
      BodyFormat format,
      ReplyWriter writer,
      Executor codecPool,
      Function<Consumer<QueueStatus>, SyncPermits> permitsFactory,
      ApiMetrics.SyncMeter meter) {
    this.format = format;
    this.writer = writer;
    this.codecPool = codecPool;
    this.meter = meter;
    permits = permitsFactory.apply(this::sendQueueStatus);
  }

  SyncPermits getPermits() {
    return permits;
  }

  /** A resume token ends a page, so its future also waits for the permit for the next one. */
  @Override
  public CompletableFuture<Void> send(SyncFrame frame) {
    if (!frame.hasVerdicts()) {
      permits.releaseWorkPermit();
    }
    // A device uses chunks only with the resume token or the end that follows them.
    CompletableFuture<Void> written = writeFrame(frame, frame.hasChunk() || frame.hasEnd());
    return frame.hasResumeToken() ? written.thenCompose(_ -> permits.beginPage()) : written;
  }

  @Override
  public CompletableFuture<Void> sendWithNext(SyncFrame frame) {
    return writeFrame(frame, /* mayWait= */ true);
  }

  private void sendQueueStatus(QueueStatus status) {
    var _ =
        writeFrame(
            SyncFrame.newBuilder()
                .setVerdicts(VerdictBatch.getDefaultInstance())
                .setQueued(status)
                .build(),
            /* mayWait= */ false);
  }

  private synchronized CompletableFuture<Void> writeFrame(SyncFrame frame, boolean mayWait) {
    if (isEnded) {
      return CompletableFuture.failedFuture(new IllegalStateException("the sync has ended"));
    }
    isStarted = true;
    meter.recordFrame(frame);
    Supplier<CompletableFuture<Void>> write =
        () -> writer.writePart(format.encodeFrame(frame), mayWait);
    lastWrite =
        format == BodyFormat.BINARY
            ? lastWrite.thenCompose(_ -> write.get())
            : lastWrite.thenComposeAsync(_ -> write.get(), codecPool);
    return lastWrite;
  }

  @Override
  public CompletableFuture<Void> beginDownload() {
    return CompletableFuture.completedFuture(null).thenCompose(_ -> permits.beginDownload());
  }

  @Override
  public void reserveMemory(long byteCount) {
    permits.reserveMemory(byteCount);
  }

  /** In JSON, one chunk at a time is also held as text. */
  @Override
  public boolean tryReserveChunks(List<ByteString> chunks) {
    long byteCount = 0;
    long maxTextBytes = 0;
    for (ByteString chunk : chunks) {
      byteCount += HeapRegions.estimateArrayBytes(chunk.size());
      if (format == BodyFormat.JSON) {
        maxTextBytes = Math.max(maxTextBytes, JSON_BYTES_PER_BYTE * Chunks.getContentBytes(chunk));
      }
    }
    return permits.tryReserveBuffer(byteCount + maxTextBytes);
  }

  /** Ends the stream after the frames that were sent. */
  CompletableFuture<Void> endStream() {
    return endWith(ByteString.EMPTY);
  }

  CompletableFuture<Void> endStream(ErrorDetail error) {
    return endWith(format.encodeFrame(SyncFrame.newBuilder().setError(error).build()));
  }

  /** Ends the stream if it has no frame yet, so that the caller can send another status. */
  synchronized boolean cancelIfEmpty() {
    isEnded |= !isStarted;
    return !isStarted;
  }

  private synchronized CompletableFuture<Void> endWith(ByteString lastPart) {
    isEnded = true;
    return lastWrite.exceptionally(_ -> null).thenCompose(_ -> writer.writeLastPart(lastPart));
  }
}
