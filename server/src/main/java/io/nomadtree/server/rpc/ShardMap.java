package io.nomadtree.server.rpc;

import io.nomadtree.core.Timestamps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One node's belief about the assignment of placement keys to shards, and of shards to nodes. It
 * can be out of date. A range only ever shrinks, by giving its upper keys to a new shard.
 * Immutable.
 */
public final class ShardMap {
  public static final int MAX_SHARD_COUNT = (1 << Timestamps.SHARD_BITS) - 1;

  /**
   * One Raft group.
   *
   * @param id from 1
   * @param nodeIds the replicas; the first is the preferred leader
   * @param pendingSplit a split that the shard may or may not have executed yet
   */
  public record Shard(
      int id, KeyRange range, List<Integer> nodeIds, @Nullable PendingSplit pendingSplit) {}

  /** The keys from {@code splitKey} on go to the shard {@code newShardId}, on the same nodes. */
  public record PendingSplit(long splitKey, int newShardId) {}

  private final List<Shard> shards;
  private final long[] firstKeys;
  private final Map<Integer, Shard> shardsById = new HashMap<>();

  /** Derived at its first use. */
  private volatile @Nullable ShardQuorum quorum;

  /** The ranges of {@code shards} must cover all keys, in order. */
  public ShardMap(List<Shard> shards) {
    this.shards = List.copyOf(shards);
    firstKeys = shards.stream().mapToLong(shard -> shard.range.firstKey()).toArray();
    shards.forEach(shard -> shardsById.put(shard.id, shard));
  }

  /** Divides the keys into equal ranges, and assigns replicas and leaders round-robin. */
  public static ShardMap createUniform(List<Integer> nodeIds, int shardCount, int replicaCount) {
    return createInCopysets(List.of(nodeIds), shardCount, replicaCount);
  }

  /** As {@link #createUniform}, with all replicas of a shard in one of {@code copysets}. */
  public static ShardMap createInCopysets(
      List<List<Integer>> copysets, int shardCount, int replicaCount) {
    // One placement for each node as the leader, with the sets taking turns.
    List<List<Integer>> placements = new ArrayList<>();
    int maxSize = copysets.stream().mapToInt(List::size).max().orElseThrow();
    for (int leaderIndex = 0; leaderIndex < maxSize; leaderIndex++) {
      for (List<Integer> copyset : copysets) {
        if (leaderIndex < copyset.size()) {
          List<Integer> rotated = new ArrayList<>(copyset);
          Collections.rotate(rotated, -leaderIndex);
          placements.add(rotated.stream().limit(replicaCount).toList());
        }
      }
    }
    // A boundary has zero low bits, so that it never separates `near` partitions.
    IntToLongFunction getBoundary = index -> (((long) index << 32) / shardCount) << 32;
    List<Shard> shards = new ArrayList<>();
    for (int i = 0; i < shardCount; i++) {
      KeyRange range = new KeyRange(getBoundary.applyAsLong(i), getBoundary.applyAsLong(i + 1) - 1);
      shards.add(new Shard(i + 1, range, placements.get(i % placements.size()), null));
    }
    return new ShardMap(shards);
  }

  /** Returns the shards in the order of their ranges. */
  public List<Shard> shards() {
    return shards;
  }

  public ShardQuorum getQuorum() {
    ShardQuorum known = quorum;
    if (known == null) {
      known = ShardQuorum.of(shards);
      quorum = known;
    }
    return known;
  }

  public boolean containsShard(int shardId) {
    return shardsById.containsKey(shardId);
  }

  public Shard getShard(int shardId) {
    Shard shard = shardsById.get(shardId);
    if (shard == null) {
      throw new IllegalArgumentException("shardId=" + shardId + " is not in the shard map");
    }
    return shard;
  }

  public Shard getOwner(long placementKey) {
    int low = 0;
    int high = firstKeys.length - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (Long.compareUnsigned(firstKeys[middle], placementKey) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return shards.get(low);
  }

  public int getShardId(long placementKey) {
    return getOwner(placementKey).id;
  }

  /** Returns this map with the shard's pending split executed, if {@code lastKey} proves that. */
  ShardMap observeRange(int shardId, long lastKey) {
    Shard shard = shardsById.get(shardId);
    if (shard == null || shard.pendingSplit == null) {
      return this;
    }
    long splitKey = shard.pendingSplit.splitKey;
    if (Long.compareUnsigned(lastKey, splitKey) >= 0) {
      return this;
    }
    List<Shard> result = new ArrayList<>(shards);
    int index = result.indexOf(shard);
    result.set(index, new Shard(shardId, shard.range.getPartBelow(splitKey), shard.nodeIds, null));
    result.add(
        index + 1,
        new Shard(
            shard.pendingSplit.newShardId, shard.range.getPartFrom(splitKey), shard.nodeIds, null));
    return new ShardMap(result);
  }
}
