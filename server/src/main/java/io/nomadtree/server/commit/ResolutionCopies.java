package io.nomadtree.server.commit;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.StoredResolutions;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.tree.CommitResolutions;
import io.nomadtree.server.tree.EncodedWrite;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;

/** The copies of a commit's resolutions from which a forced rejoin of their home recovers them. */
final class ResolutionCopies {
  /** Of all copies with redirects, unless a single one is larger. */
  private static final int MAX_COMPLETE_BYTES = 4 << 20;

  private ResolutionCopies() {}

  /** Adds one copy to the writes of each shard whose tree {@code parts} change. */
  static void addCopies(
      Collection<Resolution> resolutions,
      List<EffectWriter.Part> parts,
      ShardMap shardMap,
      LongFunction<ShardWrites.Builder> writesByPlacementKey) {
    if (resolutions.isEmpty()) {
      return;
    }
    List<Resolution> stripped =
        resolutions.stream()
            .map(resolution -> resolution.toBuilder().clearRedirects().build())
            .toList();
    ByteString complete = encodeResolutions(resolutions);
    ByteString withoutRedirects = encodeResolutions(stripped);

    // A copy on the home's shard is usually lost with the original, so it has the lowest priority.
    int homeShardId = shardMap.getShardId(stripped.getFirst().getTransaction().getHomeKey());
    Map<Integer, EffectWriter.Part> partsByShardId =
        new TreeMap<>(
            Comparator.<Integer, Boolean>comparing(shardId -> shardId == homeShardId)
                .thenComparing(Comparator.naturalOrder()));
    for (EffectWriter.Part part : parts) {
      if (new EncodedWrite(part.serialized()).changesTree()) {
        partsByShardId.putIfAbsent(shardMap.getShardId(part.placementKey()), part);
      }
    }
    int remainingCompleteCount = Math.max(1, MAX_COMPLETE_BYTES / complete.size());
    for (EffectWriter.Part part : partsByShardId.values()) {
      ShardState.addPut(
          writesByPlacementKey.apply(part.placementKey()),
          CommitResolutions.createKey(new EncodedWrite(part.serialized())),
          remainingCompleteCount-- > 0 ? complete : withoutRedirects);
    }
  }

  private static ByteString encodeResolutions(Collection<Resolution> resolutions) {
    return StoredResolutions.newBuilder().addAllResolutions(resolutions).build().toByteString();
  }
}
