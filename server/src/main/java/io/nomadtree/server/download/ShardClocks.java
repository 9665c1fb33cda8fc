package io.nomadtree.server.download;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.server.rpc.Futures;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What one sync has learned about shards: for each, a timestamp that covers the commits that it had
 * acknowledged when the sync began, or that it is unavailable. Thread-safe.
 */
final class ShardClocks {
  private final ClusterClock clock;
  private final Map<Integer, Long> timestampsByShard = new ConcurrentHashMap<>();
  private final Map<Integer, NomadtreeException> errorsByShard = new ConcurrentHashMap<>();

  ShardClocks(ClusterClock clock) {
    this.clock = clock;
  }

  void addTimestamp(int shardId, long timestamp) {
    timestampsByShard.merge(shardId, timestamp, Math::min);
  }

  /** Returns whether {@code watermark} is known to cover the shard. */
  boolean isCovered(int shardId, long watermark) {
    Long timestamp = timestampsByShard.get(shardId);
    return timestamp != null && timestamp <= watermark;
  }

  /** Returns the lowest watermark that covers all shards that have answered. */
  long getHighestTimestamp() {
    long highest = 0;
    for (long timestamp : timestampsByShard.values()) {
      highest = Math.max(highest, timestamp);
    }
    return highest;
  }

  void addError(int shardId, NomadtreeException error) {
    errorsByShard.put(shardId, error);
  }

  Set<Integer> getUnavailableShardIds() {
    return errorsByShard.keySet();
  }

  /** Throws the error of the shard, if it is unavailable. */
  void checkAvailable(int shardId) {
    NomadtreeException error = errorsByShard.get(shardId);
    if (error != null) {
      throw error;
    }
  }

  /** Asks those of {@code shardIds} about which nothing is known. It does not fail. */
  CompletableFuture<?> probe(Collection<Integer> shardIds) {
    List<CompletableFuture<?>> probes = new ArrayList<>();
    for (int id : shardIds) {
      if (!timestampsByShard.containsKey(id) && !errorsByShard.containsKey(id)) {
        probes.add(
            clock
                .probe(id)
                .handle(
                    (timestamp, error) -> {
                      if (error == null) {
                        addTimestamp(id, timestamp);
                      } else if (Futures.isShardUnavailable(Futures.toError(error))) {
                        addError(id, Futures.toError(error));
                      }
                      return null;
                    }));
      }
    }
    return CompletableFuture.allOf(probes.toArray(CompletableFuture<?>[]::new));
  }
}
