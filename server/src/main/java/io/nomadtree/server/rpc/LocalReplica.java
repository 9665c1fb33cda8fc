package io.nomadtree.server.rpc;

import io.nomadtree.server.proto.LeaderHint;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.replication.CommitWitness;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What the router needs from a shard replica on its own node. All methods are thread-safe. */
public interface LocalReplica {
  /** Names this node only while the replica serves as leader. */
  LeaderHint getLeaderHint();

  /** Returns null unless the replica follows. */
  default @Nullable CommitWitness getWitness() {
    return null;
  }

  /** Fails with {@link NotLeaderException} if the replica does not lead or stops leading. */
  CompletableFuture<ShardResponse> handle(ShardRequest request);
}
