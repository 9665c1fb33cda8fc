package io.nomadtree.server.commit;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.tree.EncodedWrite;
import java.util.Collection;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The copies of a commit's resolutions from which a forced rejoin of their home recovers them. */
final class ResolutionCopies {
  /** Of all copies with redirects, unless a single one is larger. */
  private static final int MAX_COMPLETE_BYTES = 4 << 20;

  /** The resolutions that every part carries, because splits can separate it from all others. */
  private static final int MAX_PREFIX_LENGTH = 16;

  /** Of the resolutions in all prefixes, unless the commit has more parts. */
  private static final int MAX_PREFIX_COPY_COUNT = 16_384;

  private ResolutionCopies() {}

  /** Returns the encoded {@code PartitionWrite.resolutions} for each of {@code parts}. */
  static Function<EffectWriter.Part, ByteString> planCopies(
      Collection<Resolution> resolutions, List<EffectWriter.Part> parts, ShardMap shardMap) {
    if (resolutions.isEmpty() || parts.isEmpty()) {
      return _ -> ByteString.EMPTY;
    }
    List<Resolution> stripped =
        resolutions.stream()
            .map(resolution -> resolution.toBuilder().clearRedirects().build())
            .toList();
    ByteString complete = encodeResolutions(resolutions);
    ByteString withoutRedirects = encodeResolutions(stripped);
    int prefixLength = Math.clamp(MAX_PREFIX_COPY_COUNT / parts.size(), 1, MAX_PREFIX_LENGTH);
    ByteString prefix = encodeResolutions(stripped.stream().limit(prefixLength).toList());

    // A copy on the home's shard is usually lost with the original, so it has the lowest priority.
    int homeShardId = shardMap.getShardId(stripped.getFirst().getTransaction().getHomeKey());
    List<EffectWriter.Part> carriers =
        findHighestParts(parts, shardMap).values().stream()
            .sorted(
                Comparator.comparing(
                    part -> shardMap.getShardId(part.placementKey()) == homeShardId))
            .toList();
    int completeCount = Math.max(1, MAX_COMPLETE_BYTES / complete.size());
    IdentityHashMap<EffectWriter.Part, ByteString> copies = new IdentityHashMap<>();
    for (EffectWriter.Part carrier : carriers) {
      copies.put(carrier, copies.size() < completeCount ? complete : withoutRedirects);
    }
    return part -> copies.getOrDefault(part, prefix);
  }

  /**
   * Returns each shard's part with the highest key, of those that change the tree. It survives the
   * loss of one split if any of them does, because a split copies the upper keys to the new shard.
   */
  private static Map<Integer, EffectWriter.Part> findHighestParts(
      List<EffectWriter.Part> parts, ShardMap shardMap) {
    return parts.stream()
        .filter(part -> new EncodedWrite(part.serialized()).changesTree())
        .collect(
            Collectors.toMap(
                part -> shardMap.getShardId(part.placementKey()),
                part -> part,
                (left, right) ->
                    Long.compareUnsigned(left.placementKey(), right.placementKey()) >= 0
                        ? left
                        : right));
  }

  private static ByteString encodeResolutions(Collection<Resolution> resolutions) {
    return PartitionWrite.newBuilder().addAllResolutions(resolutions).build().toByteString();
  }
}
