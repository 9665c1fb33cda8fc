package io.nomadtree.simulator.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets the compact stores of a process share the work and the result of large downloads. Chunks
 * with equal bytes are decoded once, and the same slices on the same version of a partition yield
 * the same next version. Bounded and thread-safe.
 */
public final class DownloadCache {
  private static final int MAX_CHUNK_BYTES = 16 << 20;
  private static final int MAX_CHANGE_COUNT = 500_000;

  private final Cache<ByteString, DecodedChunk> decodedChunks =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CHUNK_BYTES)
          .<ByteString, DecodedChunk>weigher((chunk, _) -> chunk.size())
          .build();
  private final LoadingCache<Transition, Partition> nextVersions =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CHANGE_COUNT)
          .<Transition, Partition>weigher((transition, _) -> transition.getChangeCount())
          .build(Transition::apply);

  private record Transition(Partition partition, List<Slice> slices) {
    int getChangeCount() {
      return slices.stream().mapToInt(Slice::getChangeCount).sum();
    }

    Partition apply() {
      return partition.applySlices(slices);
    }
  }

  DecodedChunk decodeChunk(ByteString chunk) {
    DecodedChunk cached = decodedChunks.getIfPresent(chunk);
    if (cached != null) {
      return cached;
    }
    DecodedChunk decoded = DecodedChunk.decode(chunk);
    return decoded.slices().values().stream().anyMatch(Slice::isShared)
        ? decodedChunks.get(chunk, _ -> decoded)
        : decoded;
  }

  /**
   * Applies the small slices last if that gives the same result, because the patches between the
   * server's shared pages differ from device to device.
   */
  Partition applySlices(Partition partition, List<Slice> slices) {
    List<Slice> shared = new ArrayList<>();
    List<Slice> deferred = new ArrayList<>();
    for (Slice slice : slices) {
      if (!slice.isShared()) {
        deferred.add(slice);
      } else if (deferred.stream().anyMatch(slice::overlaps)) {
        return partition.applySlices(slices);
      } else {
        shared.add(slice);
      }
    }
    Partition next =
        shared.isEmpty() ? partition : nextVersions.get(new Transition(partition, shared));
    return deferred.isEmpty() ? next : next.applySlices(deferred);
  }
}
