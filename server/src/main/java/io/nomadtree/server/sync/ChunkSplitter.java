package io.nomadtree.server.sync;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Hashes;
import io.nomadtree.protocol.ChunkPart;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.server.rpc.Futures;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** Sends large chunks in parts, if the device asks for that, so that one can span connections. */
record ChunkSplitter(
    SyncRequest request, Function<SyncFrame, CompletableFuture<Void>> sink, Executor executor) {
  private static final int PART_BYTES = 4 << 10;
  private static final int MAX_WHOLE_CHUNK_BYTES = 2 * PART_BYTES;

  CompletableFuture<Void> sendFrame(SyncFrame frame) {
    ByteString chunk = frame.getChunk();
    if (!request.hasReceivedParts() || chunk.size() <= MAX_WHOLE_CHUNK_BYTES) {
      return sink.apply(frame);
    }
    MessageDigest hash = Hashes.createSha256();
    hash.update(chunk.asReadOnlyByteBuffer());
    long digest = ByteBuffer.wrap(hash.digest()).getLong();
    int receivedCount = request.getReceivedParts().getByteCountsOrDefault(digest, 0);
    AtomicInteger offset = new AtomicInteger(Math.clamp(receivedCount, 0, chunk.size()));
    return Futures.repeat(
        executor,
        () -> {
          int start = offset.getAndAdd(PART_BYTES);
          int end = Math.min(start + PART_BYTES, chunk.size());
          ChunkPart.Builder part =
              ChunkPart.newBuilder()
                  .setDigest(digest)
                  .setContent(chunk.substring(start, end))
                  .setIsLast(end == chunk.size());
          return sink.apply(SyncFrame.newBuilder().setChunkPart(part).build())
              .thenApply(_ -> end < chunk.size());
        });
  }
}
