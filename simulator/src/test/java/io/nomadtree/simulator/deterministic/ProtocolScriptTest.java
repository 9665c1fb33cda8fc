package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Bounds;
import io.nomadtree.client.Fallback;
import io.nomadtree.client.NodeReference;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.proto.ClockMessage;
import io.nomadtree.server.runtime.Transport;
import io.nomadtree.server.simulation.SimulatedNode;
import io.nomadtree.server.simulation.SimulatedProcess;
import io.nomadtree.server.storage.Messages;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Interleavings of the commit protocol that random seeds rarely reach. Node {@code i} is the
 * preferred leader of shard {@code i}.
 */
class ProtocolScriptTest extends ScriptedTestBase {
  private static final long CLOCK_ERROR_MILLIS = 3_600_000;
  private static final int RACE_MILLIS = 200;

  @Test
  void commitsAboveTimestampThatEarlierLeaderServed() {
    setClockOffsets(CLOCK_ERROR_MILLIS);
    simulation.runFor(3000);
    long timestamp =
        office.getDevice().getWatermark() + Timestamps.fromDurationMillis(CLOCK_ERROR_MILLIS / 2);
    ReadRequest request = ReadRequest.newBuilder().setPath("/").setTimestamp(timestamp).build();
    cluster.call((node, operator) -> node.read(operator, request));
    simulation.getNodes().forEach(SimulatedNode::kill);
    setClockOffsets(0);
    simulation.getNodes().forEach(SimulatedNode::start);

    assertThat(getVerdict(queue(tx -> tx.set(acme, "phone", "2"))).getTimestamp())
        .isGreaterThan(timestamp);
  }

  @Test
  void acknowledgesOnlyAfterParticipantHasApplied() {
    NodeId remote = insertOnShard(3, NodeId.ROOT);
    rep = addDeviceOnShard(2);
    List<Integer> preparedAttemptCounts = new ArrayList<>();
    rep.getDevice()
        .addVerdictListener(
            _ ->
                cluster.getReplicas().stream()
                    .filter(replica -> replica.getServing() && replica.getShardId() > 0)
                    .forEach(
                        leader -> preparedAttemptCounts.add(leader.getPreparedAttemptCount())));
    simulation.getNodes().forEach(node -> node.setSchedulerDelay("raft-log", 50));

    assertCommitted(queue(tx -> tx.set(remote, "note", "a")));
    assertThat(preparedAttemptCounts).containsExactly(0, 0, 0);
  }

  @Test
  void newLeaderResolvesTheAttemptsThatItInheritsAtOnce() {
    NodeId remote = insertOnShard(3, NodeId.ROOT);
    rep = addDeviceOnShard(2);
    TransactionId id = queue(tx -> tx.set(remote, "note", "a"));
    rep.startSync(0);
    simulation.runUntil("shard 3 to prepare", 10_000, () -> getPreparedAttemptCount(3) > 0);
    simulation.getNodes().forEach(SimulatedNode::kill);
    simulation.getNodes().forEach(SimulatedNode::start);
    simulation.runUntil(
        "all leaders",
        10_000,
        () ->
            cluster.getReplicas().stream()
                    .filter(replica -> replica.getServing() && replica.getShardId() > 0)
                    .count()
                == 3);

    simulation.runUntil("the abort", 150, () -> getPreparedAttemptCount(3) == 0);
    assertCommitted(id);
  }

  @Test
  void commitsWriteAboveEarlierReadFromShardWithFastClock() {
    NodeId price = insertOnShard(3, NodeId.ROOT);
    SimulatedDevice writer = addDeviceOnShard(3);
    rep = addDeviceOnShard(2);
    advanceTimeOfNode(2);
    long readTimestamp =
        getVerdict(queue(tx -> tx.expectEquals(price, "amount", null))).getTimestamp();
    assertThat(readTimestamp)
        .isGreaterThan(
            writer.getDevice().getWatermark() + Timestamps.fromDurationMillis(CLOCK_ERROR_MILLIS));

    rep = writer;
    assertThat(getVerdict(queue(tx -> tx.set(price, "amount", 1))).getTimestamp())
        .isGreaterThan(readTimestamp);
  }

  @Test
  void refusesOneOfThreeSimultaneousMovesThatFormCycle() {
    List<NodeId> tops = new ArrayList<>();
    List<NodeId> leaves = new ArrayList<>();
    List<SimulatedDevice> movers = new ArrayList<>();
    for (int shardId = 1; shardId <= 3; shardId++) {
      tops.add(insertOnShard(shardId, insertOnShard(shardId, NodeId.ROOT)));
      leaves.add(insertOnShard(shardId, tops.getLast()));
    }
    IntStream.rangeClosed(1, 3).forEach(shardId -> movers.add(addDeviceOnShard(shardId)));
    for (int i = 0; i < 3; i++) {
      NodeId node = tops.get(i);
      NodeId parent = leaves.get((i + 1) % 3);
      movers.get(i).getDevice().transact(tx -> tx.move(node, parent));
    }
    // The rounds of the three attempts overlap if each takes far longer than a message.
    simulation.getNodes().forEach(node -> node.setSchedulerDelay("raft-log", 20));
    fleet.drain(movers);

    assertThat(movers.stream().flatMap(mover -> mover.getDevice().getRefusals().stream()))
        .extracting(refusal -> refusal.getVerdict().getGuardFailure())
        .containsExactly(GuardFailure.CYCLE);
  }

  @Test
  void refusesRenameToNameThatUnappliedCommitTookUnderItsNewParent() {
    NodeId top = insertOnShard(3, NodeId.ROOT);
    NodeId moved = insertOnShard(1, NodeId.ROOT);
    SimulatedDevice mover = addDeviceOnShard(1);
    rep = addDeviceOnShard(2);
    TransactionId move =
        mover
            .getDevice()
            .transact(
                tx -> {
                  NodeId parent = tx.insert(top, "", Map.of());
                  tx.insert(parent, "taken", Map.of());
                  tx.move(moved, parent);
                })
            .id();
    TransactionId rename = queue(tx -> tx.rename(moved, "taken"));
    // Shard 1 applies the commit with its decision, and shard 3 does not hear of it.
    mover.startSync(0);
    simulation.runUntil("shard 3 to prepare", 10_000, () -> getPreparedAttemptCount(3) > 0);
    simulation.getNetwork().block(1, 3);
    simulation.runFor(50);
    rep.startSync(0);
    simulation.runFor(200);
    simulation.getNetwork().heal();

    assertRefused(rename, GuardFailure.NAME_TAKEN, move);
  }

  @Test
  void refusesReadOfChildrenWhoseNewChildAnotherOperationFoundAbsent() {
    NodeId parent = insertOnShard(1, NodeId.ROOT);
    commit(office, tx -> tx.rename(parent, "parent"));
    SimulatedDevice inserter = addDeviceOnShard(1);
    rep = addDeviceOnShard(2);
    rep.getDevice().subscribe("/parent");
    sync(rep);
    Insert child =
        Insert.newBuilder().setParent(parent.toBytes()).setPlacementKey(createKey(3)).build();
    TransactionId insert =
        inserter
            .getDevice()
            .transact(tx -> tx.append(Operation.newBuilder().setInsert(child).build()))
            .id();
    // It fails before its addition, whose node the upload still reads under a shared lock.
    queue(
        tx -> {
          tx.expectEquals(acme, "phone", "wrong");
          tx.add(NodeId.ofInserted(insert, 0, child), "count", 1);
        });
    TransactionId read = queue(tx -> tx.readValidatedChildren(parent));
    // Shard 1 applies the commit with its decision, and shard 3 does not hear of it.
    inserter.startSync(0);
    simulation.runUntil("shard 3 to prepare", 10_000, () -> getPreparedAttemptCount(3) > 0);
    simulation.getNetwork().block(1, 3);
    simulation.runFor(50);
    rep.startSync(0);
    simulation.runFor(200);
    simulation.getNetwork().heal();

    assertRefused(read, GuardFailure.CHILDREN_CHANGED, insert);
  }

  @Test
  void runsOtherwiseOfRangeExpectOnlyIfSimultaneousAddOfZeroCommitsLater() {
    NodeId counters = insertOnShard(3, NodeId.ROOT);
    SimulatedDevice adder = addDeviceOnShard(1);
    rep = addDeviceOnShard(2);
    Set<Boolean> outcomes = new HashSet<>();
    for (int leadMillis = -RACE_MILLIS; leadMillis <= RACE_MILLIS; leadMillis += 5) {
      String field = "count" + leadMillis;
      TransactionId add = adder.getDevice().transact(tx -> tx.add(counters, field, 0)).id();
      TransactionId read =
          queue(
              tx -> {
                NodeId line = tx.insert(acme, "", Map.of());
                tx.expectWithin(
                    counters, field, Bounds.atLeast(0), Fallback.set(line, "held", true));
              });
      race(adder, leadMillis);
      boolean isAddFirst = isDecidedFirst(adder, add, read);
      assertThat(getVerdict(read).getFallbackIndexesList()).hasSize(isAddFirst ? 0 : 1);
      outcomes.add(isAddFirst);
    }
    assertThat(outcomes).hasSize(2);
  }

  @Test
  void failsPinnedReferenceWithOwnEnsureOnlyIfSimultaneousEnsureCommitsLater() {
    NodeId parent = insertOnShard(3, NodeId.ROOT);
    SimulatedDevice other = addDeviceOnShard(1);
    rep = addDeviceOnShard(2);
    Set<Boolean> outcomes = new HashSet<>();
    for (int leadMillis = -RACE_MILLIS; leadMillis <= RACE_MILLIS; leadMillis += 5) {
      String name = "child" + leadMillis;
      TransactionId ensure = other.getDevice().transact(tx -> tx.ensure(parent, name)).id();
      queue(
          tx -> {
            tx.expectEquals(acme, "phone", "wrong");
            tx.ensure(parent, name);
          });
      NodeReference reference = new NodeReference(NodeId.ofEnsured(parent, name), true);
      TransactionId insert = queueDuringSync(tx -> tx.insert(acme, "", Map.of("see", reference)));
      race(other, leadMillis);
      boolean isEnsureFirst = isDecidedFirst(other, ensure, insert);
      assertThat(getVerdict(insert).hasDependsOn()).isNotEqualTo(isEnsureFirst);
      outcomes.add(isEnsureFirst);
    }
    assertThat(outcomes).hasSize(2);
  }

  @Test
  void refusesAddToDeletedNodeOnlyIfSimultaneousEnsureReopensItLater() {
    NodeId parent = insertOnShard(3, NodeId.ROOT);
    SimulatedDevice other = addDeviceOnShard(1);
    rep = addDeviceOnShard(2);
    Set<Boolean> outcomes = new HashSet<>();
    for (int leadMillis = -RACE_MILLIS; leadMillis <= RACE_MILLIS; leadMillis += 5) {
      String name = "child" + leadMillis;
      NodeId child = shareEnsured(parent, name);
      commit(office, tx -> tx.delete(child));
      TransactionId ensure = other.getDevice().transact(tx -> tx.ensure(parent, name)).id();
      TransactionId add = queue(tx -> tx.add(child, "count", 1));
      race(other, leadMillis);
      boolean isEnsureFirst = isDecidedFirst(other, ensure, add);
      assertThat(getVerdict(add).hasConflict()).isNotEqualTo(isEnsureFirst);
      outcomes.add(isEnsureFirst);
    }
    assertThat(outcomes).hasSize(2);
  }

  /** Syncs {@code rival} and, {@code leadMillis} later, the rep, on slow disks. */
  private void race(SimulatedDevice rival, int leadMillis) {
    simulation.getNodes().forEach(node -> node.setSchedulerDelay("raft-log", 20));
    (leadMillis < 0 ? rep : rival).startSync(0);
    simulation.runFor(Math.abs(leadMillis));
    fleet.drain(List.of(rep, rival));
  }

  private boolean isDecidedFirst(
      SimulatedDevice rival, TransactionId rivalId, TransactionId repId) {
    return rival.getDevice().findVerdict(rivalId).getTimestamp() < getVerdict(repId).getTimestamp();
  }

  private int getPreparedAttemptCount(int shardId) {
    return cluster.getReplicas().stream()
        .filter(replica -> replica.getShardId() == shardId && replica.getServing())
        .mapToInt(ReplicaStatus::getPreparedAttemptCount)
        .sum();
  }

  /** Sets all clocks ahead, and lets only one node read those of the others. */
  private void advanceTimeOfNode(int nodeId) {
    SimulatedProcess process = simulation.getNode(nodeId).getProcess();
    simulation
        .getNetwork()
        .dropMessages(
            (channel, bytes) -> {
              if (channel != Transport.Channel.CLOCK) {
                return false;
              }
              ClockMessage message = Messages.parse(ClockMessage.parser(), bytes);
              return message.hasRequest()
                  && message.getRequest().getMonotonicMillis() != process.getMonotonicMillis();
            });
    setClockOffsets(CLOCK_ERROR_MILLIS);
    simulation.runFor(3000);
  }

  private void setClockOffsets(long offsetMillis) {
    simulation.getNodes().forEach(node -> node.setClockOffset(offsetMillis));
  }
}
