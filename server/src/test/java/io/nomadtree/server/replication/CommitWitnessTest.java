package io.nomadtree.server.replication;

import static io.nomadtree.server.replication.SimulatedCluster.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.server.replication.proto.LogPosition;
import io.nomadtree.server.replication.proto.ReplicaMessage;
import io.nomadtree.server.simulation.FaultInjector;
import io.nomadtree.server.simulation.MemoryStorageEngine;
import io.nomadtree.server.simulation.Seeds;
import io.nomadtree.server.simulation.SimulatedNode;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.storage.Messages;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** A follower proves the commit of an entry that the leader has offered to it. */
class CommitWitnessTest {
  private final Simulation simulation = new Simulation(1);

  private SimulatedCluster startCluster(int nodeCount) {
    SimulatedCluster cluster =
        new SimulatedCluster(simulation, nodeCount, 1, ReplicationOptions.DEFAULT);
    cluster.commitEntries(10);
    cluster.awaitConvergence();
    simulation.runFor(1000);
    return cluster;
  }

  @Test
  void eachFollowerProvesACommitWithoutTheLeader() {
    SimulatedCluster cluster = startCluster(3);
    simulation
        .getNetwork()
        .dropMessages((_, bytes) -> Messages.parse(ReplicaMessage.parser(), bytes).hasAppendAck());

    for (int nodeId : List.of(2, 3)) {
      CommitWitness witness = cluster.getReplica(nodeId).getWitness();
      long id = cluster.getChecker(1).createId();
      LogPosition offered = simulation.await(cluster.awaitLeader().appendAndOffer(id, nodeId), 10);

      assertThat(simulation.await(witness.awaitCommit(offered), 10)).isTrue();
      assertThat(cluster.getChecker(1).isCommitted(id)).isFalse();
    }
  }

  @Test
  void leaderOfFiveVotersMakesNoOffer() {
    SimulatedCluster cluster = startCluster(5);
    long id = cluster.getChecker(1).createId();

    CompletableFuture<LogPosition> offered = cluster.awaitLeader().appendAndOffer(id, 2);
    simulation.runFor(1000);

    assertThat(cluster.getChecker(1).isCommitted(id)).isTrue();
    assertThat(offered).isNotDone();
  }

  @Test
  void provesNothingOnceTheLeaderHasRejoinedWithAnEmptyDisk() {
    SimulatedCluster cluster = startCluster(3);
    CommitWitness witness = cluster.getReplica(2).getWitness();
    simulation.getNetwork().block(1, 2);
    simulation.getNetwork().block(1, 3);
    long id = cluster.getChecker(1).createId();
    CompletableFuture<Boolean> isCommitted =
        witness.awaitCommit(simulation.await(cluster.awaitLeader().appendAndOffer(id, 2), 10));
    // No election changes the term, so the entry could still arrive and be accepted.
    simulation
        .getNetwork()
        .dropMessages(
            (_, bytes) -> !Messages.parse(ReplicaMessage.parser(), bytes).hasRejoinRequest());

    SimulatedNode leader = simulation.getNode(1);
    leader.replaceDisk(new MemoryStorageEngine());
    simulation.getNetwork().heal();
    leader.start();

    assertThat(simulation.await(isCommitted, TIMEOUT_MILLIS)).isFalse();
  }

  @Test
  void eachProvedEntrySurvivesRandomFaults() {
    AtomicLong provedCount = new AtomicLong();

    Seeds.runEach(100, seed -> provedCount.addAndGet(runWithFaults(new Simulation(seed))));

    assertThat(provedCount).hasValueGreaterThan(100);
  }

  /** Returns the count of proved entries. */
  private static int runWithFaults(Simulation simulation) {
    SimulatedCluster cluster = new SimulatedCluster(simulation, 3, 1, ReplicationOptions.DEFAULT);
    FaultInjector injector =
        new FaultInjector(
            simulation,
            EnumSet.allOf(FaultInjector.Fault.class),
            () -> cluster.countUnrecoveredNodes() == 0);
    List<Long> provedIds = new ArrayList<>();
    while (simulation.getNowMillis() < 20_000) {
      List<CheckedReplica> replicas = cluster.getLiveReplicas(1);
      for (CheckedReplica leader : replicas) {
        CheckedReplica follower = replicas.get(simulation.getRandom().nextInt(replicas.size()));
        CommitWitness witness = follower.getWitness();
        if (leader.getLeaderTerm() != 0 && witness != null) {
          long id = cluster.getChecker(1).createId();
          var _ =
              leader
                  .appendAndOffer(id, follower.getNodeId())
                  .thenCompose(witness::awaitCommit)
                  .thenApply(isCommitted -> isCommitted && provedIds.add(id));
        }
      }
      simulation.runFor(simulation.getRandom().nextInt(20));
    }
    injector.stop();
    simulation.runFor(6000);
    cluster.awaitLeader();
    cluster.awaitConvergence();
    assertThat(provedIds).allMatch(cluster.getChecker(1)::isCommitted);
    return provedIds.size();
  }
}
