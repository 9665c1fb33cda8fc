package io.nomadtree.server.replication;

import com.google.protobuf.ByteString;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.WriteBatch;

/**
 * The state of one Raft group, all of it in one {@link KeyValueStore}. Keys that begin with the
 * byte 0 belong to the replication layer. All methods run on the group's scheduler.
 */
public interface ReplicatedStateMachine {
  /**
   * Replaces all state with that in {@code store}. It is called before any other method, and again
   * after a snapshot from another replica is installed, never while this replica leads. The
   * previous store is closed afterwards.
   */
  void load(KeyValueStore store);

  /**
   * Adds the deterministic effects of a committed entry to {@code batch}. The caller adds the
   * applied index and writes the batch before it calls any other method, so each entry takes effect
   * exactly once, also across restarts. The append's future completes after that write.
   */
  void apply(ByteString entry, WriteBatch batch);

  /** This replica leads in {@code term} and has applied all entries of earlier terms. */
  void onLeadershipGained(long term);

  /** Ends the last {@link #onLeadershipGained}, before any entry of a later term is applied. */
  void onLeadershipLost();

  /**
   * This node can start its replica of a group that this one has forked: either it has the copy, or
   * it never will and needs a snapshot. The call is repeated after each {@link #load}.
   */
  default void onForked(int newGroupId) {}
}
