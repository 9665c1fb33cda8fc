package io.nomadtree.server.rpc;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Hashes;
import io.nomadtree.server.proto.ReplicaSet;
import io.nomadtree.server.proto.ReplicaSets;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A quorum system over the shards of one map. A <em>read quorum</em> has two shards without a
 * common node, and a <em>write quorum</em> lacks no such two, so the two kinds intersect. The
 * shards that three failed nodes stop all have common nodes, so a write quorum remains. Immutable.
 */
public final class ShardQuorum {
  /** With fewer replicas, two failed nodes could stop a read quorum and so every write quorum. */
  private static final int MIN_REPLICA_COUNT = 3;

  private final ReplicaSets sets;
  private final ByteString digest;
  private final Map<Integer, List<Integer>> nodeIdsByShard = new LinkedHashMap<>();
  private final List<Integer> shardIds;
  private final boolean isUsable;

  public ShardQuorum(ReplicaSets sets) {
    this.sets = sets;
    digest = ByteString.copyFrom(Hashes.createSha256().digest(sets.toByteArray()));
    sets.getSetsList().forEach(set -> nodeIdsByShard.put(set.getShardId(), set.getNodeIdsList()));
    shardIds = List.copyOf(nodeIdsByShard.keySet());
    isUsable =
        nodeIdsByShard.values().stream().allMatch(ids -> ids.size() >= MIN_REPLICA_COUNT)
            && isReadQuorum(shardIds);
  }

  static ShardQuorum of(List<ShardMap.Shard> shards) {
    ReplicaSets.Builder sets = ReplicaSets.newBuilder();
    for (ShardMap.Shard shard : shards) {
      sets.addSets(
          ReplicaSet.newBuilder()
              .setShardId(shard.id())
              .addAllNodeIds(shard.nodeIds().stream().sorted().toList()));
    }
    return new ShardQuorum(sets.build());
  }

  public ReplicaSets toMessage() {
    return sets;
  }

  /** Quorums of two instances need not intersect unless their digests are equal. */
  public ByteString getDigest() {
    return digest;
  }

  public List<Integer> getShardIds() {
    return shardIds;
  }

  /** Returns whether a read quorum exists, and a write quorum survives any three failed nodes. */
  public boolean isUsable() {
    return isUsable;
  }

  /** An unknown shard does not count. */
  public boolean isReadQuorum(Collection<Integer> ids) {
    for (int first : ids) {
      List<Integer> firstNodeIds = nodeIdsByShard.get(first);
      for (int second : ids) {
        List<Integer> secondNodeIds = first < second ? nodeIdsByShard.get(second) : null;
        if (firstNodeIds != null
            && secondNodeIds != null
            && Collections.disjoint(firstNodeIds, secondNodeIds)) {
          return true;
        }
      }
    }
    return false;
  }
}
