package io.nomadtree.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.AttemptKey;
import io.nomadtree.server.replication.ReplicatedLog;
import io.nomadtree.server.replication.proto.GroupPlacement;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.simulation.MemoryStore;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.time.ClusterTime;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.TreeCaches;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads of the root's partition while an attempt that writes to it is in doubt. */
final class ReadGateTest {
  private static final long TOKEN = 100;

  private final Simulation simulation = new Simulation(1);
  private Leadership leadership;
  private LockTable lockTable;
  private LockHolder holder;
  private ReadGate gate;

  @BeforeEach
  void prepareAttempt() {
    simulation
        .addNode(
            process -> {
              ShardState state = new ShardState(new MemoryStore(), new TreeCaches(1 << 20));
              leadership =
                  new Leadership(
                      1,
                      KeyRange.ALL,
                      1,
                      state,
                      new ImmediateLog(),
                      process.createScheduler("shard"),
                      process,
                      new ClusterTime(process));
              ShardMap shardMap = ShardMap.createUniform(List.of(1), 1, 1);
              ShardRouter router = new ShardRouter(1, shardMap, process, process);
              Participant participant = new Participant(leadership, router);
              lockTable = participant.getLockTable();
              gate = new ReadGate(leadership, participant, router);
            })
        .start();
    simulation.runFor(1);
    List<LockEntry> locks = List.of(new LockEntry(LockKey.ofPartition(NodeId.ROOT), Lock.WRITE));
    holder = lockTable.grant(AttemptKey.getDefaultInstance(), locks, () -> TOKEN);
    holder.lowestTimestamp = TOKEN;
  }

  @Test
  void passesUnansweredPrepareWhoseProposalThenExceedsTheRead() {
    holder.lowestTimestamp = NodeHistory.LATEST;
    long timestamp = leadership.issueTimestamp() + (100L << 22);

    CompletableFuture<ReadGate.Admission> read = startRead(timestamp);

    assertThat(holder.waitingReads).isEmpty();
    assertThat(leadership.issueTimestamp()).isGreaterThan(timestamp);
    simulation.runFor(100);
    assertThat(read).isCompleted();
  }

  @Test
  void admitsReadAboveTokenOnlyAfterRelease() {
    CompletableFuture<ReadGate.Admission> earlierRead = startRead(TOKEN - 1);
    CompletableFuture<ReadGate.Admission> read = startRead(TOKEN);
    simulation.runFor(100);
    assertThat(earlierRead).isCompleted();
    assertThat(read).isNotDone();

    lockTable.release(holder);
    simulation.runFor(100);
    assertThat(read.resultNow().allows(NodeId.ROOT.placementKey())).isTrue();
  }

  @Test
  void retainsNothingOfReadThatTimedOut() {
    CompletableFuture<ReadGate.Admission> read = startRead(TOKEN);
    assertThat(holder.waitingReads).hasSize(1);

    simulation.runFor(10_000);
    assertThat(read).isCompletedExceptionally();
    assertThat(holder.waitingReads).isEmpty();
  }

  private CompletableFuture<ReadGate.Admission> startRead(long timestamp) {
    return gate.admit(timestamp, NodeId.ROOT.placementKey());
  }

  /** Acknowledges every entry at once, and applies none. */
  static final class ImmediateLog implements ReplicatedLog {
    @Override
    public CompletableFuture<Void> append(long term, ByteString entry) {
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> confirmLeadership(long term) {
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public LogStatus getStatus() {
      return new LogStatus(1, 1, 0, 0, "", null);
    }

    @Override
    public CompletableFuture<Void> appendFork(long term, ByteString entry, int newGroupId) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void setPlacement(GroupPlacement placement) {
      throw new UnsupportedOperationException();
    }
  }
}
