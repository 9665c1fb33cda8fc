package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.nomadtree.protocol.AddNodeRequest;
import io.nomadtree.protocol.ChangeClusterResponse;
import io.nomadtree.protocol.ClusterMap;
import io.nomadtree.protocol.ClusterNode;
import io.nomadtree.protocol.ClusterShard;
import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.server.archive.ArchiveSettings;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.proto.ClusterChange;
import io.nomadtree.server.recovery.Salvage;
import io.nomadtree.server.recovery.SalvageService;
import io.nomadtree.server.relay.RelayTransport;
import io.nomadtree.server.replication.RaftReplication;
import io.nomadtree.server.replication.ReplicationOptions;
import io.nomadtree.server.replication.proto.ReplicaMessage;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.runtime.NodeMemory;
import io.nomadtree.server.runtime.Transport;
import io.nomadtree.server.simulation.MemoryObjectStore;
import io.nomadtree.server.simulation.SimulatedNode;
import io.nomadtree.server.simulation.SimulatedProcess;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.sync.NodeCore;
import io.nomadtree.server.sync.NodeSettings;
import io.nomadtree.server.topology.ClusterMaps;
import io.nomadtree.server.topology.ClusterVersions;
import io.nomadtree.server.topology.NodeResources;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The production server classes, Raft included, on simulated machines. */
final class SimulatedCluster {
  /** So low that a short run reaches log truncation and chunked snapshots. */
  private static final ReplicationOptions SMALL_LOG =
      new ReplicationOptions(4000, 20_000, 32, 40_000, 2, 8000, 1 << 22);

  static final Principal OPERATOR = Principal.createAdministrator("operator");

  private record Program(SimulatedProcess process, NodeCore core, RaftReplication replication) {}

  private final Simulation simulation;
  private int maxClusterVersion = ClusterVersions.MAX_VERSION;
  private final ClusterMap foundingMap;
  private NodeSettings settings;
  private Function<SimulatedProcess, NodeMemory> memoryFactory = _ -> NodeMemory.createUnlimited();
  private Function<SimulatedProcess, ArchiveSettings> archive;
  private final ReplicationOptions options;
  private final Set<Integer> brokenNodeIds = new TreeSet<>();
  private final Set<String> revocableSubjects = new TreeSet<>();
  private final Coverage coverage = new Coverage();
  private final TrafficRecorder traffic = new TrafficRecorder();
  private final Map<Integer, Program> programsByNodeId = new TreeMap<>();
  private final byte[] clusterKey = new byte[32];
  private final Map<Integer, SimulatedOffice> officesByNodeId = new TreeMap<>();
  private boolean isFounded;
  private BiPredicate<Integer, ReplicaMessage> raftFilter = (_, _) -> true;
  private int raftIsolatedNodeId;

  SimulatedCluster(
      Simulation simulation, int nodeCount, int shardCount, RetentionPolicy retention) {
    this(simulation, nodeCount, shardCount, retention, false);
  }

  SimulatedCluster(
      Simulation simulation,
      int nodeCount,
      int shardCount,
      RetentionPolicy retention,
      boolean isRestoreTarget) {
    this(
        simulation,
        nodeCount,
        shardCount,
        retention,
        isRestoreTarget,
        _ -> ArchiveSettings.UNCONFIGURED);
  }

  /** {@code archive} supplies the settings of each process that starts. */
  SimulatedCluster(
      Simulation simulation,
      int nodeCount,
      int shardCount,
      RetentionPolicy retention,
      boolean isRestoreTarget,
      Function<SimulatedProcess, ArchiveSettings> archive) {
    this.simulation = simulation;
    this.archive = archive;
    foundingMap =
        ClusterMaps.createFoundingMap(
            IntStream.rangeClosed(1, nodeCount).mapToObj(SimulatedCluster::describeNode).toList(),
            shardCount,
            3);
    int memoryScale = simulation.getRandom().nextInt(12);
    // Caches have 1 KiB to 2 MiB, and evaluations 4 KiB to 16 GiB.
    settings =
        new NodeSettings(retention, 1L << (10 + memoryScale), 1L << (12 + 2 * memoryScale))
            .withRestoreTarget(isRestoreTarget);
    options = simulation.getRandom().nextBoolean() ? SMALL_LOG : ReplicationOptions.DEFAULT;
    IntStream.range(0, nodeCount).forEach(_ -> simulation.addNode(this::startProgram));
    simulation.getNodes().forEach(SimulatedNode::start);
  }

  /** A third of the seeds have distant nodes, whose commits use the witnesses of the logs. */
  static Simulation createSimulation(long seed) {
    Simulation simulation = new Simulation(seed);
    simulation.getNetwork().setMinLatencyMillis(seed % 3 == 0 ? 10 : 0);
    return simulation;
  }

  private void startProgram(SimulatedProcess process) {
    int nodeId = process.getNodeId();
    if (brokenNodeIds.contains(nodeId)) {
      return;
    }
    // The operator repeats the founding until it has succeeded.
    isFounded |=
        programsByNodeId.values().stream()
            .anyMatch(program -> program.core.getTopology().getMap().getVersion() > 0);
    Transport transport = RelayTransport.start(nodeId, process, traffic.wrap(nodeId, process));
    NodeMemory memory = memoryFactory.apply(process);
    RaftReplication replication =
        new RaftReplication(
            nodeId,
            process,
            new FilteredTransport(process.getNodeId(), transport),
            process.getStorage(),
            process.getMarker(),
            options,
            memory);
    NodeCore core =
        new NodeCore(
            new NodeResources(
                describeNode(nodeId).toBuilder().setMaxClusterVersion(maxClusterVersion).build(),
                foundingMap,
                /* foundsCluster= */ !isFounded,
                process,
                memory,
                transport,
                process.getStorage(),
                new CountingReplication(replication, coverage),
                _ -> {}),
            clusterKey.clone(),
            settings.withArchive(archive.apply(process)));
    coverage.addPageCache(core.getReadServices().pages());
    officesByNodeId.remove(nodeId);
    programsByNodeId.put(nodeId, new Program(process, core, replication));
  }

  /** Returns the default settings for an archive in {@code store}. */
  static Function<SimulatedProcess, ArchiveSettings> archiveTo(MemoryObjectStore store) {
    return process -> ArchiveSettings.createDefault("memory", store.connect(process));
  }

  /** Applies to the processes that start from now on. */
  void setArchive(Function<SimulatedProcess, ArchiveSettings> value) {
    archive = value;
  }

  /** Applies to the processes that start afterwards. */
  void setEvaluationBytes(long value) {
    settings =
        new NodeSettings(settings.retention(), settings.cacheBytes(), value)
            .withRestoreTarget(settings.isRestoreTarget());
  }

  /** Restarts all nodes with the memory that {@code factory} creates for each process. */
  void restartWithMemory(Function<SimulatedProcess, NodeMemory> factory) {
    memoryFactory = factory;
    simulation.getNodes().forEach(SimulatedNode::kill);
    simulation.getNodes().forEach(SimulatedNode::start);
  }

  /** Applies to the processes that start afterwards. */
  void setCacheBytes(long value) {
    settings =
        new NodeSettings(settings.retention(), value, settings.evaluationBytes())
            .withRestoreTarget(settings.isRestoreTarget());
  }

  /** Applies to the processes that start afterwards. */
  void setRetention(RetentionPolicy value) {
    settings =
        new NodeSettings(value, settings.cacheBytes(), settings.evaluationBytes())
            .withRestoreTarget(settings.isRestoreTarget());
  }

  /** Founds the cluster at version 0, as release 0.4.0 did. Call it before the simulation runs. */
  void foundAtVersionZero() {
    maxClusterVersion = 0;
    simulation.getNodes().forEach(SimulatedNode::kill);
    simulation.getNodes().forEach(SimulatedNode::start);
  }

  /** For the nodes that start from now on. */
  void setMaxClusterVersion(int value) {
    maxClusterVersion = value;
  }

  private static ClusterNode describeNode(int nodeId) {
    return ClusterNode.newBuilder()
        .setId(nodeId)
        .setHost("node-" + nodeId)
        .setApiPort(1)
        .setPeerPort(2)
        .setZone("zone-" + nodeId % 3)
        .build();
  }

  static ClusterChange.Builder createAddition(int nodeId) {
    ClusterNode node = describeNode(nodeId);
    return ClusterChange.newBuilder()
        .setAddNode(
            AddNodeRequest.newBuilder()
                .setHost(node.getHost())
                .setApiPort(node.getApiPort())
                .setPeerPort(node.getPeerPort()));
  }

  /** As {@link #call}. */
  ChangeClusterResponse change(ClusterChange.Builder change) {
    return call((node, _) -> node.getTopology().changeCluster(change.build()));
  }

  /** Only the Raft messages for which {@code filter} accepts the target's ID are sent. */
  void setRaftFilter(BiPredicate<Integer, ReplicaMessage> filter) {
    raftFilter = filter;
  }

  /** Drops the Raft messages from and to one node, or of none if {@code nodeId} is 0. */
  void isolateRaftOfNode(int nodeId) {
    raftIsolatedNodeId = nodeId;
  }

  private final class FilteredTransport implements Transport {
    private final int nodeId;
    private final Transport delegate;

    FilteredTransport(int nodeId, Transport delegate) {
      this.nodeId = nodeId;
      this.delegate = delegate;
    }

    @Override
    public void send(int targetNodeId, Channel channel, ByteString message) {
      delegate.send(targetNodeId, channel, message);
    }

    @Override
    public void send(int targetNodeId, Channel channel, MessageLite message) {
      if (!(message instanceof ReplicaMessage raft)
          || (raftIsolatedNodeId != nodeId
              && raftIsolatedNodeId != targetNodeId
              && raftFilter.test(targetNodeId, raft))) {
        delegate.send(targetNodeId, channel, message);
      }
    }

    @Override
    public void setReceiver(Channel channel, Receiver receiver) {
      delegate.setReceiver(channel, receiver);
    }
  }

  /** Returns a salvage of the running nodes. */
  Salvage createSalvage() {
    return new Salvage(
        (nodeId, request) -> {
          Program program = programsByNodeId.get(nodeId);
          SalvageService service =
              new SalvageService(
                  nodeId,
                  program.replication,
                  program.core.getTopology(),
                  program.process.getBulkPool());
          return simulation.await(service.handle(request.build()), 10_000);
        },
        programsByNodeId.keySet().stream()
            .filter(nodeId -> programsByNodeId.get(nodeId).process.isAlive())
            .toList());
  }

  /** Restarts all nodes with another cluster key. */
  void replaceClusterKey() {
    simulation.getNodes().forEach(SimulatedNode::kill);
    clusterKey[0]++;
    simulation.getNodes().forEach(SimulatedNode::start);
    simulation.runFor(10_000);
  }

  /** Starts a machine with the next ID, which the map need not have yet. */
  int addMachine() {
    SimulatedNode node = simulation.addNode(this::startProgram);
    node.start();
    return node.getNodeId();
  }

  /** Begins what SIGTERM does: the node transfers its leaderships, and then ends. */
  void stopNode(int nodeId) {
    Program program = programsByNodeId.get(nodeId);
    var _ =
        program
            .core
            .getTopology()
            .stop()
            .thenCompose(_ -> program.replication.stop())
            .thenRun(() -> simulation.schedule(simulation.getNode(nodeId)::kill, 1));
  }

  /** Cuts the node's power, and keeps its program from starting until {@link #repairNodes}. */
  void breakNode(int nodeId) {
    brokenNodeIds.add(nodeId);
    simulation.getNode(nodeId).cutPower();
  }

  void repairNodes() {
    List<Integer> nodeIds = List.copyOf(brokenNodeIds);
    brokenNodeIds.clear();
    for (int nodeId : nodeIds) {
      simulation.getNode(nodeId).kill();
      simulation.getNode(nodeId).start();
    }
  }

  /** Returns the latest map that a running node has. */
  ClusterMap getMap() {
    return streamRunningNodes()
        .map(node -> node.getTopology().getMap())
        .max(Comparator.comparingLong(ClusterMap::getVersion))
        .orElse(foundingMap);
  }

  /** Waits until nothing moves or splits, and the running nodes have exactly their replicas. */
  void awaitSettled() {
    long deadlineMillis = simulation.getNowMillis() + 120_000;
    while (!ClusterMaps.isSettled(getMap()) || !hasReplicasOf(getMap())) {
      assertThat(simulation.getNowMillis())
          .as(() -> "time to settle; " + getMap() + getReplicas())
          .isLessThan(deadlineMillis);
      simulation.runFor(100);
    }
  }

  private boolean hasReplicasOf(ClusterMap map) {
    return programsByNodeId.values().stream()
        .filter(program -> program.process.isAlive())
        .allMatch(
            program ->
                program.core.getTopology().describeReplicas().stream()
                    .map(ReplicaStatus::getShardId)
                    .toList()
                    .equals(
                        map.getShardsList().stream()
                            .filter(
                                shard ->
                                    shard
                                        .getHostNodeIdsList()
                                        .contains(program.process.getNodeId()))
                            .map(ClusterShard::getId)
                            .toList()));
  }

  private Stream<NodeCore> streamRunningNodes() {
    return programsByNodeId.values().stream()
        .filter(program -> program.process.isAlive())
        .map(Program::core);
  }

  /** Declares that an administrator has asked to revoke {@code subject}. */
  void allowRevocation(String subject) {
    revocableSubjects.add(subject);
  }

  boolean canBeRevoked(String subject) {
    return revocableSubjects.contains(subject);
  }

  Coverage getCoverage() {
    return coverage;
  }

  TrafficRecorder getTraffic() {
    return traffic;
  }

  List<String> getUrls() {
    return simulation.getNodes().stream().map(node -> "http://node-" + node.getNodeId()).toList();
  }

  /** Returns the running program at {@code url}, or null. */
  NodeCore findNode(String url) {
    Program program = programsByNodeId.get(getUrls().indexOf(url) + 1);
    return program != null && program.process.isAlive() ? program.core : null;
  }

  /** Returns the back office of the node's latest process, which can have ended. */
  SimulatedOffice getOffice(int nodeId) {
    Program program = programsByNodeId.get(nodeId);
    return officesByNodeId.computeIfAbsent(
        nodeId, _ -> new SimulatedOffice(program.process, program.core));
  }

  /** Returns the status of every replica on a running node. */
  List<ReplicaStatus> getReplicas() {
    return streamRunningNodes()
        .flatMap(node -> node.getTopology().describeReplicas().stream())
        .toList();
  }

  /** Returns whether every node runs, and every shard has several replicas that all may vote. */
  boolean canLoseDisk() {
    ClusterMap map = getMap();
    return map.getShardsList().stream()
            .allMatch(
                shard -> shard.getVoterNodeIdsCount() > 1 && shard.getTargetNodeIdsCount() > 1)
        && hasReplicasOf(map)
        && getUrls().stream().allMatch(url -> findNode(url) != null)
        && getReplicas().stream().allMatch(replica -> replica.getWaitingFor().isEmpty());
  }

  /** Repeats an administrator's request until it succeeds. The cluster has no faults. */
  <T> T call(BiFunction<NodeCore, Principal, CompletableFuture<T>> request) {
    for (int attempt = 0; ; attempt++) {
      try {
        return simulation.await(request.apply(findNode(getUrls().getFirst()), OPERATOR), 120_000);
      } catch (CompletionException e) {
        if (attempt == 10 || !Futures.toError(e).isTransient()) {
          throw e;
        }
        simulation.runFor(1000);
      }
    }
  }
}
