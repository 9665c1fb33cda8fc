package io.nomadtree.server.sync;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.archive.ArchiveGate;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Holds the verdicts and the watermark of a sync until the archive has reached them. */
record GatedSink(NodeService.FrameSink sink, ArchiveGate gate) implements NodeService.FrameSink {
  @Override
  public CompletableFuture<Void> send(SyncFrame frame) {
    return holdFrame(frame).thenCompose(_ -> sink.send(frame));
  }

  @Override
  public CompletableFuture<Void> sendWithNext(SyncFrame frame) {
    return holdFrame(frame).thenCompose(_ -> sink.sendWithNext(frame));
  }

  @Override
  public void reserveMemory(long byteCount) {
    sink.reserveMemory(byteCount);
  }

  @Override
  public boolean tryReserveChunks(List<ByteString> chunks) {
    return sink.tryReserveChunks(chunks);
  }

  @Override
  public CompletableFuture<Void> beginDownload() {
    return sink.beginDownload();
  }

  private CompletableFuture<Boolean> holdFrame(SyncFrame frame) {
    long timestamp = frame.getEnd().getWatermark();
    for (Verdict verdict : frame.getVerdicts().getVerdictsList()) {
      timestamp = Math.max(timestamp, verdict.getTimestamp());
    }
    return gate.holdReply(timestamp);
  }
}
