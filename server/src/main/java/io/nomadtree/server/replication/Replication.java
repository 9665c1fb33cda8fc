package io.nomadtree.server.replication;

import io.nomadtree.server.replication.proto.GroupConfiguration;
import io.nomadtree.server.replication.proto.GroupPlacement;
import io.nomadtree.server.runtime.Scheduler;
import io.nomadtree.server.storage.KeyValueStore;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;

/** The Raft replicas of one node. All methods are thread-safe. */
public interface Replication {
  /** Returns the placement of a group that starts empty. The first node is the preferred leader. */
  static GroupPlacement createPlacement(List<Integer> nodeIds) {
    return GroupPlacement.newBuilder()
        .setConfiguration(GroupConfiguration.newBuilder().addAllVoterNodeIds(nodeIds))
        .addAllTargetNodeIds(nodeIds)
        .build();
  }

  /**
   * Starts this node's replica of a group, from its disk if it has one. {@code stateMachine} is
   * first called in a task on {@code scheduler}.
   */
  ReplicatedLog startReplica(
      int groupId,
      GroupPlacement placement,
      Scheduler scheduler,
      ReplicatedStateMachine stateMachine);

  /**
   * Stops a running replica that no current or future configuration includes, and deletes its data.
   * After that, the group can be started again.
   */
  CompletableFuture<Void> deleteReplica(int groupId);

  /**
   * Transfers each leadership to another member, and stops all replicas. It needs running
   * schedulers and a running transport, and completes when the storage engine can be closed.
   */
  CompletableFuture<Void> stop();

  /**
   * Lets the node answer for the groups that it has no replica of. Call it after the replicas on
   * its disk have been started.
   *
   * @param source returns a group's latest placement, or the default instance for an unknown group.
   *     Any thread calls it
   */
  void setPlacementSource(IntFunction<GroupPlacement> source);

  /** Returns the groups that have data on this node's disk. It blocks. */
  Set<Integer> listStoredGroupIds();

  /** Returns the names of all state stores on this node's disk. It blocks. */
  List<String> listStoreNames();

  /**
   * Removes from this node's files all that the applied entries have replaced or deleted, and those
   * entries. It fails with {@code UNAVAILABLE} and the reason if it cannot do that now.
   *
   * @param isReady gets each group's ID and store, on the group's scheduler
   */
  CompletableFuture<Void> purgeFiles(BiPredicate<Integer, KeyValueStore> isReady);
}
