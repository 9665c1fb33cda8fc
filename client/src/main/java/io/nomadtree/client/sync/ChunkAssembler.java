package io.nomadtree.client.sync;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.ChunkPart;
import io.nomadtree.protocol.ReceivedParts;
import io.nomadtree.protocol.SyncFrame;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Keeps the parts of the current page's large chunks across the requests of one sync. */
final class ChunkAssembler {
  private final Map<Long, ByteString> prefixesByDigest = new HashMap<>();

  /** The prefixes that the current request lists. Its reply omits them on every page. */
  private Map<Long, ByteString> listedPrefixes = Map.of();

  /** Returns the {@code received_parts} of the next request. */
  ReceivedParts beginRequest() {
    listedPrefixes = new HashMap<>(prefixesByDigest);
    ReceivedParts.Builder parts = ReceivedParts.newBuilder();
    prefixesByDigest.forEach((digest, prefix) -> parts.putByteCounts(digest, prefix.size()));
    return parts.build();
  }

  /** Returns a chunk for its last part, null for its other parts, and any other frame itself. */
  @Nullable SyncFrame processFrame(SyncFrame frame) {
    if (frame.hasResumeToken() || frame.hasEnd()) {
      prefixesByDigest.clear();
    }
    if (!frame.hasChunkPart()) {
      return frame;
    }
    ChunkPart part = frame.getChunkPart();
    ByteString listed = listedPrefixes.getOrDefault(part.getDigest(), ByteString.EMPTY);
    ByteString prefix =
        prefixesByDigest.getOrDefault(part.getDigest(), listed).concat(part.getContent());
    prefixesByDigest.put(part.getDigest(), prefix);
    return part.getIsLast() ? SyncFrame.newBuilder().setChunk(prefix).build() : null;
  }
}
