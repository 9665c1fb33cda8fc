package io.nomadtree.simulator.deterministic;

import com.google.protobuf.ByteString;
import io.nomadtree.server.replication.ReplicatedLog;
import io.nomadtree.server.replication.ReplicatedStateMachine;
import io.nomadtree.server.replication.Replication;
import io.nomadtree.server.replication.proto.GroupPlacement;
import io.nomadtree.server.runtime.Scheduler;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.WriteBatch;
import io.nomadtree.server.topology.ClusterMaps;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;

/**
 * Counts the snapshot installations and the deletions of one node's replicas, and taps their
 * decisions.
 */
record CountingReplication(Replication delegate, Coverage coverage) implements Replication {
  @Override
  public ReplicatedLog startReplica(
      int groupId,
      GroupPlacement placement,
      Scheduler scheduler,
      ReplicatedStateMachine stateMachine) {
    return delegate.startReplica(
        groupId, placement, scheduler, new LoadCounter(groupId, stateMachine));
  }

  @Override
  public CompletableFuture<Void> stop() {
    return delegate.stop();
  }

  @Override
  public CompletableFuture<Void> deleteReplica(int groupId) {
    coverage.count("deletedReplicas");
    return delegate.deleteReplica(groupId);
  }

  @Override
  public void setPlacementSource(IntFunction<GroupPlacement> source) {
    delegate.setPlacementSource(source);
  }

  @Override
  public List<String> listStoreNames() {
    return delegate.listStoreNames();
  }

  @Override
  public CompletableFuture<Void> purgeFiles(BiPredicate<Integer, KeyValueStore> isReady) {
    return delegate.purgeFiles(isReady);
  }

  @Override
  public Set<Integer> listStoredGroupIds() {
    return delegate.listStoredGroupIds();
  }

  /** Counts every load of a store after the first. */
  private final class LoadCounter implements ReplicatedStateMachine {
    private final int groupId;
    private final ReplicatedStateMachine stateMachine;
    private boolean isLoaded;

    LoadCounter(int groupId, ReplicatedStateMachine stateMachine) {
      this.groupId = groupId;
      this.stateMachine = stateMachine;
    }

    @Override
    public void load(KeyValueStore store) {
      if (isLoaded) {
        coverage.count("snapshotInstalls");
      }
      isLoaded = true;
      stateMachine.load(store);
    }

    @Override
    public void apply(ByteString entry, WriteBatch batch) {
      if (groupId != ClusterMaps.METADATA_GROUP_ID) {
        coverage.getDecisions().addEntry(entry);
      }
      stateMachine.apply(entry, batch);
    }

    @Override
    public void onLeadershipGained(long term) {
      stateMachine.onLeadershipGained(term);
    }

    @Override
    public void onLeadershipLost() {
      stateMachine.onLeadershipLost();
    }

    @Override
    public void onForked(int newGroupId) {
      stateMachine.onForked(newGroupId);
    }
  }
}
