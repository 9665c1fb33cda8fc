package io.nomadtree.simulator.deterministic;

import static io.nomadtree.simulator.deterministic.SimulatedCluster.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.store.DeviceState;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReadResponse;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.WatchRequest;
import io.nomadtree.server.archive.ArchiveSettings;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.inspection.FeedPoll;
import io.nomadtree.server.live.WatchService;
import io.nomadtree.server.proto.FeedPage;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.runtime.NodeMemory;
import io.nomadtree.server.simulation.MemoryObjectStore;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.sync.NodeCore;
import io.nomadtree.simulator.checker.CheckResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;

/**
 * A cluster with several shards on each node, in which a test chooses the shard of each tree node.
 */
abstract class ShardedTestBase {
  final Simulation simulation = new Simulation(1);
  SimulatedCluster cluster;
  SimulatedFleet fleet;
  SimulatedDevice office;

  /** The node /accounts/acme, on shard 3 below a directory on shard 2. */
  NodeId account;

  private long keyCount;

  final void startCluster(int nodeCount, int shardCount, boolean hasArchive) {
    cluster =
        new SimulatedCluster(
            simulation,
            nodeCount,
            shardCount,
            RetentionPolicy.DEFAULT,
            /* isRestoreTarget= */ false,
            hasArchive
                ? SimulatedCluster.archiveTo(new MemoryObjectStore(simulation))
                : _ -> ArchiveSettings.UNCONFIGURED);
    fleet = new SimulatedFleet(simulation, cluster);
    office = addDevice("office", 3);
    commit(office, tx -> account = insert(tx, insert(tx, NodeId.ROOT, "accounts", 2), "acme", 3));
    simulation.runFor(20_000);
  }

  @AfterEach
  void checkHistory() {
    cluster.setRaftFilter((_, _) -> true);
    simulation.getNetwork().dropMessages((_, _) -> false);
    CheckResult result = fleet.finish();
    assertThat(result.isPassed()).as(result::formatSummary).isTrue();
  }

  final SimulatedDevice addDevice(String subject, int homeShardId) {
    MemoryStore store = new MemoryStore();
    store.writeEntries(
        DeviceState.newBuilder().setHomeKey(createKey(homeShardId)).build(), List.of());
    SimulatedDevice device = fleet.addDevice(Principal.createAdministrator(subject), store);
    device.getDevice().subscribe("/accounts");
    fleet.drain(List.of(device));
    return device;
  }

  /** Returns the verdict's timestamp. */
  final long commit(SimulatedDevice device, Consumer<TransactionBuilder> body) {
    TransactionId id = device.getDevice().transact(body).id();
    fleet.drain(List.of(device));
    return device.getDevice().findVerdict(id).getTimestamp();
  }

  final long addOne() {
    return commit(office, tx -> tx.add(account, "total", 1));
  }

  final NodeCore getNode(int nodeId) {
    return cluster.findNode(cluster.getUrls().get(nodeId - 1));
  }

  final <T> T await(CompletableFuture<T> future) {
    return simulation.await(future, 60_000);
  }

  final ReadResponse readAccount(int nodeId) {
    ReadRequest.Builder request =
        ReadRequest.newBuilder().setPath("/accounts/acme").setCoversOnlyResult(true);
    return await(getNode(nodeId).read(OPERATOR, request.build()));
  }

  final FeedPoll createFeedPoll(int nodeId, int maxCount, long waitMillis) {
    NodeCore node = getNode(nodeId);
    return new FeedPoll(
        node.getReadServices(),
        node.getNotices(),
        node.getArchiveGate()::limitFeed,
        "",
        maxCount,
        waitMillis);
  }

  /** Opens a stream of /accounts, which passes the timestamp of each frame to {@code listener}. */
  final CompletableFuture<Void> watchAccounts(int nodeId, String subject, Consumer<Long> listener) {
    NodeCore node = getNode(nodeId);
    return new WatchService(
            node.getReadServices().router(),
            node.getNotices(),
            simulation.getNode(nodeId).getProcess(),
            NodeMemory.createUnlimited())
        .watch(
            Principal.createAdministrator(subject),
            WatchRequest.newBuilder()
                .addSubscriptions(Subscription.newBuilder().setPath("/accounts"))
                .build(),
            frame -> {
              if (frame.hasChanged()) {
                listener.accept(frame.getChanged().getTimestamp());
              }
            });
  }

  /** Drops the Raft messages of a shard until it has no leader. */
  final void stopShard(int shardId) {
    cluster.setRaftFilter((_, message) -> message.getGroupId() != shardId);
    simulation.runFor(20_000);
  }

  static List<Long> listTimestamps(FeedPage page) {
    return page.getTransactionsList().stream()
        .map(stored -> stored.getVerdict().getTimestamp())
        .toList();
  }

  final NodeId insert(TransactionBuilder tx, NodeId parent, String name, int shardId) {
    Insert.Builder insert =
        Insert.newBuilder()
            .setParent(parent.toBytes())
            .setName(name)
            .setPlacementKey(createKey(shardId));
    return tx.append(Operation.newBuilder().setInsert(insert).build());
  }

  private long createKey(int shardId) {
    return getNode(1).getReadServices().router().getShardMap().getShard(shardId).range().firstKey()
        + (++keyCount << 32);
  }
}
