package io.nomadtree.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.server.replication.proto.GroupPlacement;
import io.nomadtree.server.runtime.NodeMemory;
import io.nomadtree.server.runtime.Transport;
import io.nomadtree.server.simulation.SimulatedNode;
import io.nomadtree.server.simulation.SimulatedProcess;
import io.nomadtree.server.simulation.Simulation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Groups of {@link CheckedReplica}s on every node of a simulation. Group N prefers node N. */
final class SimulatedCluster {
  /** Limits so low that a few dozen entries cause eviction, truncation and chunked snapshots. */
  static final ReplicationOptions TINY_OPTIONS =
      new ReplicationOptions(600, 1000, 50, 8000, 2, 1000, 1 << 20);

  static final long TIMEOUT_MILLIS = 60_000;

  private record Program(
      SimulatedProcess process, RaftReplication replication, List<CheckedReplica> replicas) {}

  private final Simulation simulation;
  private final ReplicationOptions options;
  private final Function<SimulatedProcess, Transport> transportFactory;
  private final List<HistoryChecker> checkers = new ArrayList<>();
  private final Map<Integer, Program> programsByNodeId = new TreeMap<>();

  /** Starts all nodes. */
  SimulatedCluster(
      Simulation simulation, int nodeCount, int groupCount, ReplicationOptions options) {
    this(simulation, nodeCount, groupCount, options, process -> process);
  }

  SimulatedCluster(
      Simulation simulation,
      int nodeCount,
      int groupCount,
      ReplicationOptions options,
      Function<SimulatedProcess, Transport> transportFactory) {
    this.transportFactory = transportFactory;
    this.simulation = simulation;
    this.options = options;
    IntStream.range(0, groupCount).forEach(_ -> checkers.add(new HistoryChecker()));
    IntStream.range(0, nodeCount).forEach(_ -> simulation.addNode(this::startProgram));
    simulation.getNodes().forEach(SimulatedNode::start);
  }

  private void startProgram(SimulatedProcess process) {
    int nodeId = process.getNodeId();
    RaftReplication replication =
        new RaftReplication(
            nodeId,
            process,
            transportFactory.apply(process),
            process.getStorage(),
            process.getMarker(),
            options,
            NodeMemory.createUnlimited());
    process.setShutdownHook(replication::stop);
    List<CheckedReplica> replicas = new ArrayList<>();
    for (int groupId = 1; groupId <= checkers.size(); groupId++) {
      List<Integer> members =
          new ArrayList<>(simulation.getNodes().stream().map(SimulatedNode::getNodeId).toList());
      Collections.rotate(members, 1 - groupId);
      replicas.add(
          new CheckedReplica(
              nodeId,
              groupId,
              Replication.createPlacement(members),
              process.createScheduler("group"),
              replication,
              getChecker(groupId)));
    }
    programsByNodeId.put(nodeId, new Program(process, replication, replicas));
  }

  /** Starts a replica of a further group, which lasts until the node's process ends. */
  CheckedReplica startReplica(
      int nodeId, int groupId, GroupPlacement placement, HistoryChecker checker) {
    Program program = programsByNodeId.get(nodeId);
    return new CheckedReplica(
        nodeId,
        groupId,
        placement,
        program.process.createScheduler("group"),
        program.replication,
        checker);
  }

  HistoryChecker getChecker(int groupId) {
    return checkers.get(groupId - 1);
  }

  RaftReplication getReplication(int nodeId) {
    return programsByNodeId.get(nodeId).replication;
  }

  /** Returns the replica of group 1. */
  CheckedReplica getReplica(int nodeId) {
    return programsByNodeId.get(nodeId).replicas.getFirst();
  }

  List<CheckedReplica> getLiveReplicas(int groupId) {
    return programsByNodeId.values().stream()
        .filter(program -> program.process.isAlive())
        .map(program -> program.replicas.get(groupId - 1))
        .toList();
  }

  /** Returns the live replica that believes to lead in the highest term. */
  Optional<CheckedReplica> findLeader(int groupId) {
    return getLiveReplicas(groupId).stream()
        .filter(replica -> replica.getLeaderTerm() != 0)
        .max(Comparator.comparingLong(CheckedReplica::getLeaderTerm));
  }

  /** Waits for a leader of group 1 in a term above {@code previousTerm}. */
  CheckedReplica awaitLeaderAfter(long previousTerm) {
    simulation.runUntil(
        "a leader after term=" + previousTerm,
        TIMEOUT_MILLIS,
        () -> findLeader(1).filter(leader -> leader.getLeaderTerm() > previousTerm).isPresent());
    return findLeader(1).orElseThrow();
  }

  CheckedReplica awaitLeader() {
    return awaitLeaderAfter(0);
  }

  /** Commits entries in group 1, one after the other. */
  void commitEntries(int entryCount) {
    CheckedReplica leader = awaitLeader();
    for (int i = 0; i < entryCount; i++) {
      assertThat(simulation.await(leader.append(100), TIMEOUT_MILLIS)).isTrue();
    }
  }

  String describeReplicas(int groupId) {
    return getLiveReplicas(groupId).stream().map(CheckedReplica::getStatus).toList().toString();
  }

  /** Returns how many nodes are down or have a replica that waits. */
  long countUnrecoveredNodes() {
    return simulation.getNodes().size()
        - programsByNodeId.values().stream()
            .filter(program -> program.process.isAlive())
            .filter(
                program ->
                    program.replicas.stream()
                        .allMatch(replica -> replica.getStatus().waitingFor().isEmpty()))
            .count();
  }

  /** Waits until every node runs, may vote, and has applied all committed entries. */
  void awaitConvergence() {
    simulation.runUntil(
        "all replicas to converge",
        TIMEOUT_MILLIS,
        () ->
            countUnrecoveredNodes() == 0
                && IntStream.rangeClosed(1, checkers.size()).allMatch(this::hasConverged));
  }

  private boolean hasConverged(int groupId) {
    return findLeader(groupId).isPresent()
        && getLiveReplicas(groupId).stream()
            .allMatch(
                replica -> replica.getEntryCount() == getChecker(groupId).getCommittedCount());
  }
}
