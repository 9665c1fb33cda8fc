package io.nomadtree.server.sync;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.server.archive.ClusterStopper;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.rpc.BudgetedCalls;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.rules.SourcePreloader;
import io.nomadtree.server.runtime.Environment;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.split.ShardRanges;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.WriteBatch;
import io.nomadtree.server.topology.GroupReplica;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One replica of one shard: it applies the log, and runs a {@link ShardLeader} while it leads. */
final class ShardReplica extends GroupReplica {
  private final Environment environment;
  private final ShardLeader.Shared shared;
  private final SourcePreloader preloader;
  private volatile @Nullable ShardState state;
  private volatile @Nullable ShardLeader leader;

  ShardReplica(
      Context context,
      Environment environment,
      ShardLeader.Shared shared,
      SourcePreloader preloader) {
    super(context);
    this.environment = environment;
    this.shared = shared;
    this.preloader = preloader;
  }

  @Override
  public void load(KeyValueStore store) {
    state = new ShardState(store, shared.treeCaches());
    shared.time().updateTimeline(TimelineKeeper.loadTimeline(store));
  }

  @Override
  public void apply(ByteString entry, WriteBatch batch) {
    Objects.requireNonNull(state).apply(entry, batch);
  }

  @Override
  protected void beginTerm(long term) {
    ShardState current = Objects.requireNonNull(state);
    int shardId = getContext().groupId();
    KeyRange range = ShardRanges.readRange(shardId, current.getStore(), shared.router());
    leader =
        new ShardLeader(
            new Leadership(
                shardId,
                range,
                term,
                current,
                getLog(),
                getContext().scheduler(),
                environment,
                shared.time()),
            shared);
  }

  @Override
  protected void endTerm() {
    Objects.requireNonNull(leader).close();
    leader = null;
  }

  @Override
  protected CompletableFuture<ShardResponse> serve(ShardRequest request) {
    CompletableFuture<ShardResponse> response = Objects.requireNonNull(leader).admit(request);
    return request.getMaxResponseBytes() == 0
        ? response
        : response.thenApply(whole -> BudgetedCalls.limitResponse(request, whole));
  }

  @Override
  protected void followMap() {
    ShardState currentState = state;
    if (currentState != null) {
      preloader.observeRules(currentState.getRules().getStored().getRules());
    }
    ShardLeader current = leader;
    if (current != null) {
      current.followMap();
    }
  }

  @Override
  protected void describeState(ReplicaStatus.Builder status) {
    ShardState current = state;
    if (current != null) {
      status
          .setPreparedAttemptCount(current.getPreparedAttemptCount())
          .setHasStopped(ClusterStopper.hasStopped(current, shared.archive().location()))
          .setHorizon(current.getCounters().getHorizon())
          .setLastBackup(current.getEpochs().getState().getLastBackup());
    }
    ShardLeader currentLeader = leader;
    if (currentLeader != null) {
      currentLeader.describe(status);
    }
  }
}
