package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.store.DeviceState;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.client.sync.SyncSession;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.WatchRequest;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.live.WatchService;
import io.nomadtree.server.proto.AttemptKey;
import io.nomadtree.server.proto.Finish;
import io.nomadtree.server.proto.RpcMessage;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.runtime.NodeMemory;
import io.nomadtree.server.runtime.Transport;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.sync.NodeCore;
import io.nomadtree.simulator.checker.CheckResult;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;

/** Five nodes with five shards, of which the last one fails. The root is on shard 1. */
abstract class OutageTestBase {
  static final int SHARD_COUNT = 5;
  static final int FAILING_SHARD_ID = 5;

  Simulation simulation;
  SimulatedCluster cluster;
  SimulatedFleet fleet;
  SimulatedDevice office;

  /** The ensured node /accounts, in the root's partition. */
  final NodeId accounts = NodeId.ofEnsured(NodeId.ROOT, "accounts");

  private long keyCount;

  final void startCluster(long seed) {
    startCluster(seed, _ -> {});
  }

  final void startCluster(long seed, Consumer<SimulatedCluster> configuration) {
    simulation = new Simulation(seed);
    cluster = new SimulatedCluster(simulation, SHARD_COUNT, SHARD_COUNT, RetentionPolicy.DEFAULT);
    configuration.accept(cluster);
    fleet = new SimulatedFleet(simulation, cluster);
    office = addDevice(Principal.createAdministrator("office"), 1);
    commit(office, tx -> tx.ensure(NodeId.ROOT, "accounts"));
    simulation.runFor(10_000);
  }

  @AfterEach
  void checkHistory() {
    endOutage();
    CheckResult result = fleet.finish();
    assertThat(result.isPassed()).as(result::formatSummary).isTrue();
  }

  final SimulatedDevice addDevice(Principal principal, int homeShardId, String... paths) {
    MemoryStore store = new MemoryStore();
    store.writeEntries(
        DeviceState.newBuilder().setHomeKey(createKey(homeShardId)).build(), List.of());
    SimulatedDevice device = fleet.addDevice(principal, store);
    device.getDevice().subscribe(paths);
    sync(device);
    return device;
  }

  /** Its grants are {@code paths}, so its uploads read the positions of ancestors. */
  final SimulatedDevice addRep(int homeShardId, String... paths) {
    return addDevice(
        new Principal("rep-" + keyCount, false, List.of(), List.of(paths), List.of()),
        homeShardId,
        paths);
  }

  final void sync(SimulatedDevice device) {
    fleet.drain(List.of(device));
  }

  final void commit(SimulatedDevice device, Consumer<TransactionBuilder> body) {
    device.getDevice().transact(body);
    sync(device);
    assertThat(device.getDevice().getRefusals()).isEmpty();
  }

  /** The office creates a node in a partition of its own. */
  final NodeId createNode(NodeId parent, String name, int shardId) {
    List<NodeId> created = new ArrayList<>();
    commit(office, tx -> created.add(insert(tx, parent, name, shardId)));
    return created.getFirst();
  }

  final NodeId insert(TransactionBuilder tx, NodeId parent, String name, int shardId) {
    Insert.Builder insert =
        Insert.newBuilder()
            .setParent(parent.toBytes())
            .setName(name)
            .setPlacementKey(createKey(shardId));
    return tx.append(Operation.newBuilder().setInsert(insert).build());
  }

  /** The failing shard prepares {@code body} on the others, and appends a decision to commit. */
  final SimulatedDevice leaveInDoubt(Consumer<TransactionBuilder> body) {
    SimulatedDevice clerk =
        addDevice(Principal.createAdministrator("clerk"), FAILING_SHARD_ID, "/");
    clerk.getDevice().transact(body);
    dropLogEntries();
    clerk.startSync(SyncSession.Mode.UPLOAD_ONLY, 0);
    simulation.runFor(100);
    stopFailingShard();
    simulation.runFor(10_000);
    assertThat(countPreparedAttempts()).isPositive();
    return clerk;
  }

  /** Uploads the outbox, whose commit is logged and reaches no participant during the outage. */
  final void stopFailingShardBeforeFinish(SimulatedDevice device) {
    List<AttemptKey> decided = new ArrayList<>();
    simulation
        .getNetwork()
        .dropMessages(
            (channel, bytes) -> {
              if (channel != Transport.Channel.COMMIT) {
                return false;
              }
              Finish finish = Messages.parse(RpcMessage.parser(), bytes).getRequest().getFinish();
              if (decided.isEmpty() && !finish.getWrites().isEmpty()) {
                decided.add(finish.getAttempt());
              }
              return decided.contains(finish.getAttempt());
            });
    device.startSync(SyncSession.Mode.UPLOAD_ONLY, 0);
    simulation.runUntil("the decision", 10_000, () -> !decided.isEmpty());
    stopFailingShard();
    simulation.runFor(10_000);
    device.restart();
    assertThat(countPreparedAttempts()).isPositive();
  }

  /** A coordinator that got no heartbeats through would abort its attempts instead. */
  final void dropLogEntries() {
    cluster.setRaftFilter(
        (_, message) ->
            message.getGroupId() != FAILING_SHARD_ID || message.getAppend().getEntriesCount() == 0);
  }

  final void stopFailingShard() {
    cluster.setRaftFilter((_, message) -> message.getGroupId() != FAILING_SHARD_ID);
  }

  final void endOutage() {
    cluster.setRaftFilter((_, _) -> true);
    simulation.getNetwork().dropMessages((_, _) -> false);
  }

  final long countPreparedAttempts() {
    return cluster.getReplicas().stream().mapToLong(r -> r.getPreparedAttemptCount()).sum();
  }

  final NodeCore getNode(int nodeId) {
    return cluster.findNode(cluster.getUrls().get(nodeId - 1));
  }

  /**
   * Returns a list that gets the timestamps of the notifications after the first, or 0 for gaps.
   */
  final List<Long> openStream(int nodeId, String path) {
    List<Long> timestamps = new ArrayList<>();
    NodeCore node = getNode(nodeId);
    var _ =
        new WatchService(
                node.getReadServices().router(),
                node.getNotices(),
                simulation.getNode(nodeId).getProcess(),
                NodeMemory.createUnlimited())
            .watch(
                SimulatedCluster.OPERATOR,
                WatchRequest.newBuilder()
                    .addSubscriptions(Subscription.newBuilder().setPath(path))
                    .build(),
                frame -> {
                  if (frame.hasChanged()) {
                    timestamps.add(frame.getChanged().getTimestamp());
                  }
                });
    simulation.runFor(3000);
    timestamps.clear();
    return timestamps;
  }

  private long createKey(int shardId) {
    return (shardId - 1) * Long.divideUnsigned(-1, SHARD_COUNT) + (++keyCount << 32);
  }
}
