package io.nomadtree.server.replication;

import com.google.protobuf.ByteString;
import io.nomadtree.server.replication.proto.GroupConfiguration;
import io.nomadtree.server.replication.proto.GroupPlacement;
import io.nomadtree.server.replication.proto.LogPosition;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a Raft group. Call its methods on the group's scheduler; the futures complete
 * there too. A future fails with the code {@code UNAVAILABLE} if the replica does not lead in
 * {@code term}, and always after {@link ReplicatedStateMachine#onLeadershipLost} has been called
 * for that term. No future fails for another reason.
 */
public interface ReplicatedLog {
  /** What a replica waits for while it opens its store and replays its log. */
  String RECOVERY_WAIT = "the recovery of its store";

  /**
   * Appends {@code entry}, and completes after it is durable on a majority and has been applied
   * here. The entry is applied only if it entered the log in {@code term}, and entries are applied
   * in the order of the calls. After a failure the outcome is unknown.
   */
  CompletableFuture<Void> append(long term, ByteString entry);

  /**
   * Sends the entries so far to {@code nodeId} at once, and passes the last one's position to
   * {@code onOffer} when they are durable here. That node's {@link CommitWitness} can then prove
   * their commit. There is no offer unless the two nodes are a majority.
   */
  default void offerToWitness(long term, int nodeId, Consumer<LogPosition> onOffer) {}

  /** Returns null unless the replica follows. Any thread can call it. */
  default @Nullable CommitWitness getWitness() {
    return null;
  }

  /**
   * Completes once a majority has confirmed, after this call began, that the replica leads in
   * {@code term}. It writes nothing and depends on no clock. Concurrent calls share a round.
   */
  CompletableFuture<Void> confirmLeadership(long term);

  /**
   * As {@link #append}. Each replica that applies the entry also copies its store, as the initial
   * state of the group {@code newGroupId}. That group must get the same voters, in a configuration
   * with a version above 0. Until it has a leader, this group must neither move nor fork again.
   */
  CompletableFuture<Void> appendFork(long term, ByteString entry, int newGroupId);

  /**
   * Supplies a later placement, which the leader then moves the group to. Any thread can call it.
   */
  void setPlacement(GroupPlacement placement);

  /** Returns the latest known status. Any thread can call it. */
  LogStatus getStatus();

  /**
   * A replica's view of its group.
   *
   * @param leaderNodeId 0 if unknown
   * @param waitingFor why the replica neither votes nor serves, or empty
   * @param configuration the latest that the replica knows to be committed, or null while it
   *     recovers its store
   */
  record LogStatus(
      int leaderNodeId,
      long term,
      long commitIndex,
      long appliedIndex,
      String waitingFor,
      @Nullable GroupConfiguration configuration) {}
}
