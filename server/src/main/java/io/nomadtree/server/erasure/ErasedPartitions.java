package io.nomadtree.server.erasure;

import io.nomadtree.server.proto.StoredErasure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The erasures of each partition of the cluster. It is immutable, and the leaders on a node that
 * know the same erasures share one.
 */
final class ErasedPartitions {
  /** The parts of an erasure that the index depends on. */
  record Source(
      long id,
      long timestamp,
      long revision,
      boolean erasesNames,
      List<Long> placementKeys,
      List<Long> parentKeys) {
    static Source of(StoredErasure erasure) {
      return new Source(
          erasure.getId(),
          erasure.getTimestamp(),
          erasure.getRevision(),
          erasure.getFieldsCount() == 0,
          erasure.getPlacementKeysList(),
          erasure.getParentKeysList());
    }
  }

  private final Map<Long, List<Source>> sourcesByPartition = new HashMap<>();
  private final Map<Long, Long> lastNameErasuresByPartition = new HashMap<>();
  private final Map<Long, Long> lastNameRewritesByPartition = new HashMap<>();

  ErasedPartitions(List<Source> sources) {
    for (Source source : sources) {
      for (long key : source.placementKeys) {
        sourcesByPartition.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(source);
      }
      if (source.erasesNames) {
        Long erasedAt = source.timestamp;
        Long rewrittenAt = source.revision == 0 ? Long.MAX_VALUE : source.revision;
        Stream.concat(source.placementKeys.stream(), source.parentKeys.stream())
            .forEach(
                key -> {
                  lastNameErasuresByPartition.merge(key, erasedAt, Math::max);
                  lastNameRewritesByPartition.merge(key, rewrittenAt, Math::max);
                });
      }
    }
  }

  /** The result has the order of the constructor's {@code sources}. */
  List<Source> listSources(long placementKey) {
    return sourcesByPartition.getOrDefault(placementKey, List.of());
  }

  long findLastNameErasure(long placementKey) {
    return lastNameErasuresByPartition.getOrDefault(placementKey, 0L);
  }

  long findLastNameRewrite(long placementKey) {
    return lastNameRewritesByPartition.getOrDefault(placementKey, 0L);
  }
}
