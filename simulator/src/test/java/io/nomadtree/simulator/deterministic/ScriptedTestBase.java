package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Retry;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.store.DeviceState;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.client.sync.SyncSession;
import io.nomadtree.client.view.TreeNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.core.Resolutions;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.SplitShardRequest;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.proto.ClusterChange;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.topology.ClusterMaps;
import io.nomadtree.simulator.checker.CheckResult;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.assertj.core.api.ObjectAssert;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/**
 * Scripts on a simulated cluster without faults. The checker judges each one's history at its end.
 * Every device starts with this tree, in which each node has its own partition:
 *
 * <pre>
 * /west/acme {phone: "1", stock: 10}, with the child contact
 * /east/bolt {stock: 10}
 * </pre>
 */
abstract class ScriptedTestBase {
  private static final long SHARD_KEY_RANGE = Long.divideUnsigned(-1, 3);

  Simulation simulation = new Simulation(1);
  SimulatedCluster cluster = new SimulatedCluster(simulation, 3, 3, getRetention());
  final SimulatedFleet fleet = new SimulatedFleet(simulation, cluster);
  final SimulatedDevice office = addDevice(Principal.createAdministrator("office"));
  SimulatedDevice rep;
  NodeId west;
  NodeId east;
  NodeId acme;
  NodeId contact;
  NodeId bolt;
  private long keyCount;

  RetentionPolicy getRetention() {
    return RetentionPolicy.DEFAULT;
  }

  @BeforeEach
  void populate() {
    commit(
        office,
        tx -> {
          west = tx.insert(NodeId.ROOT, "west", Map.of(), Placement.SPREAD);
          east = tx.insert(NodeId.ROOT, "east", Map.of(), Placement.SPREAD);
          acme = tx.insert(west, "acme", Map.of("phone", "1", "stock", 10), Placement.SPREAD);
          contact = tx.insert(acme, "contact", Map.of(), Placement.SPREAD);
          bolt = tx.insert(east, "bolt", Map.of("stock", 10), Placement.SPREAD);
        });
    rep = addDevice(Principal.createAdministrator("rep"));
  }

  @AfterEach
  void checkHistory() {
    CheckResult result = fleet.finish();
    assertThat(result.isPassed())
        .as(() -> result.formatSummary() + "\n" + formatHistory())
        .isTrue();
  }

  final SimulatedDevice addDevice(Principal principal) {
    SimulatedDevice device = fleet.addDevice(principal, new MemoryStore());
    device.getDevice().subscribe("/");
    sync(device);
    return device;
  }

  /** Makes the rep one who may write /west and nothing else. */
  void restrictRepToWest() {
    rep = addDevice(new Principal("west-rep", false, List.of(), List.of("/west"), List.of()));
  }

  /** Has the office commit {@code body}, and syncs the rep. */
  void share(Consumer<TransactionBuilder> body) {
    commit(office, body);
    sync(rep);
  }

  NodeId shareEnsured(NodeId parent, String name) {
    share(tx -> tx.ensure(parent, name));
    return NodeId.ofEnsured(parent, name);
  }

  final void sync(SimulatedDevice device) {
    fleet.drain(List.of(device));
  }

  /** Gets the verdicts, and keeps the watermark. */
  final void upload(SimulatedDevice device) {
    device.startSync(SyncSession.Mode.UPLOAD_ONLY, 0);
    fleet.awaitSyncs(List.of(device));
  }

  final BackupOperator.Backup createBackup() {
    return new BackupOperator(simulation, cluster).createBackup();
  }

  /** Replaces the cluster with a new one that is restored from {@code backup}. */
  final void restoreBackup(BackupOperator.Backup backup) {
    simulation = new Simulation(simulation.getRandom().nextLong());
    cluster = new SimulatedCluster(simulation, 3, 3, getRetention(), /* isRestoreTarget= */ true);
    fleet.restoreBackup(backup, simulation, cluster);
  }

  final void restoreAndSyncInOrder(BackupOperator.Backup backup, SimulatedDevice... devices) {
    restoreBackup(backup);
    syncInOrder(devices);
  }

  /** Syncs {@code devices} in this order, and again once the server has retried waiting work. */
  final void syncInOrder(SimulatedDevice... devices) {
    List.of(devices).forEach(this::sync);
    fleet.awaitServerRetries();
    List.of(devices).forEach(this::sync);
  }

  final List<TransactionRecord> listInbox() {
    FindTransactionsRequest request =
        FindTransactionsRequest.newBuilder().setUnresolvedOnly(true).setMaxRecordCount(100).build();
    return cluster
        .call((node, operator) -> node.findTransactions(operator, request))
        .getRecordsList();
  }

  /** Asserts that neither the cluster nor the rep or the office has unresolved work. */
  final void assertInboxIsEmpty() {
    assertThat(listInbox()).as(this::formatHistory).isEmpty();
    assertThat(List.of(rep, office)).allMatch(device -> device.getDevice().getRefusals().isEmpty());
  }

  /**
   * Asserts that the work of {@code id} is in the inbox as waiting, and returns its last verdict.
   */
  final Verdict assertWaits(TransactionId id, GuardFailure guard) {
    List<Verdict> verdicts =
        listInbox().stream()
            .filter(entry -> entry.getTransaction().getId().equals(id))
            .map(entry -> Resolutions.getLatestAttempt(entry).getVerdict())
            .toList();
    assertThat(verdicts)
        .as(this::formatHistory)
        .singleElement()
        .returns(ErrorCode.BASE_LOST, verdict -> verdict.getError().getCode())
        .returns(guard, Verdict::getGuardFailure);
    return verdicts.getFirst();
  }

  final void assertWaitsFor(TransactionId id, TransactionId successor) {
    assertThat(assertWaits(id, GuardFailure.SUCCESSOR_CONFLICT).getConflict().getTransaction())
        .isEqualTo(successor);
  }

  private String formatHistory() {
    return HistoryPrinter.formatHistory(fleet.getEvents());
  }

  /** Queues a transaction of the rep. */
  TransactionId queue(Consumer<TransactionBuilder> body) {
    return rep.getDevice().transact(body).id();
  }

  /** Queues a transaction of the rep that is refused after the operations of {@code body}. */
  TransactionId queueRefused(Consumer<TransactionBuilder> body) {
    commit(office, tx -> tx.set(west, "owner", "office"));
    return queue(body.andThen(tx -> tx.set(west, "owner", "rep")));
  }

  /**
   * Uploads the rep's outbox, and queues {@code body} meanwhile: on the old base, for a later
   * upload.
   */
  TransactionId queueDuringSync(Consumer<TransactionBuilder> body) {
    rep.startSync(0);
    TransactionId id = queue(body);
    simulation.runUntil("the sync to end", 60_000, () -> !rep.isSyncing());
    return id;
  }

  TransactionId commit(SimulatedDevice device, Consumer<TransactionBuilder> body) {
    TransactionId id = device.getDevice().transact(body).id();
    sync(device);
    assertThat(device.getDevice().findVerdict(id).getStatus()).isEqualTo(VerdictStatus.COMMITTED);
    return id;
  }

  /** Syncs the rep, and returns the verdict of its transaction {@code id}. */
  Verdict getVerdict(TransactionId id) {
    sync(rep);
    return rep.getDevice().findVerdict(id);
  }

  void assertCommitted(TransactionId id) {
    assertThatVerdict(id).returns(VerdictStatus.COMMITTED, Verdict::getStatus);
  }

  void assertRefused(TransactionId id, GuardFailure guard, TransactionId conflict) {
    assertThatVerdict(id)
        .returns(VerdictStatus.REFUSED, Verdict::getStatus)
        .returns(guard, Verdict::getGuardFailure)
        .returns(conflict, verdict -> verdict.getConflict().getTransaction())
        .returns(false, Verdict::hasDependsOn);
  }

  void assertDepends(TransactionId id, TransactionId predecessor) {
    assertThatVerdict(id).returns(predecessor, Verdict::getDependsOn);
  }

  void assertInvalid(TransactionId id, ErrorCode code) {
    assertThatVerdict(id)
        .returns(code, verdict -> verdict.getError().getCode())
        .returns(false, Verdict::hasDependsOn);
  }

  private ObjectAssert<Verdict> assertThatVerdict(TransactionId id) {
    return assertThat(getVerdict(id)).as(this::formatHistory);
  }

  /** Plans the retry of one of the rep's refusals. */
  final Retry createRetry(TransactionId id) {
    return Retry.of(id, rep.getDevice().getRefusals());
  }

  final TransactionId queueRetry(Retry retry) {
    return rep.getDevice().retry(retry).getFirst().id();
  }

  /** Reads the rep's view, like {@link #findId} and {@link #getNumber}. */
  final TreeNode getNode(String path) {
    return rep.getDevice().read(view -> view.getNode(path));
  }

  final NodeId findId(String path) {
    TreeNode node = rep.getDevice().read(view -> view.findNode(path));
    return node == null ? null : node.id();
  }

  final int getNumber(String path, String field) {
    return getNode(path).getDecimal(field).intValueExact();
  }

  final long createKey(int shardId) {
    return (shardId - 1) * SHARD_KEY_RANGE + (++keyCount << 32);
  }

  NodeId insertOnShard(int shardId, NodeId parent) {
    Insert insert =
        Insert.newBuilder().setParent(parent.toBytes()).setPlacementKey(createKey(shardId)).build();
    TransactionId id =
        commit(office, tx -> tx.append(Operation.newBuilder().setInsert(insert).build()));
    return NodeId.ofInserted(id, 0, insert);
  }

  /** Returns as soon as the new shard serves. */
  final void splitAt(long splitKey) {
    int shardId = ClusterMaps.toShardMap(cluster.getMap()).getShardId(splitKey);
    int newShardId =
        cluster
            .change(
                ClusterChange.newBuilder()
                    .setSplitShard(
                        SplitShardRequest.newBuilder().setShardId(shardId).setSplitKey(splitKey)))
            .getNewId();
    simulation.runUntil(
        "the new shard to serve",
        10_000,
        () ->
            cluster.getReplicas().stream()
                .anyMatch(replica -> replica.getShardId() == newShardId && replica.getServing()));
  }

  /** The device subscribes to nothing, so no download of its own advances a shard's clock. */
  SimulatedDevice addDeviceOnShard(int homeShardId) {
    MemoryStore store = new MemoryStore();
    store.writeEntries(
        DeviceState.newBuilder().setHomeKey(createKey(homeShardId)).build(), List.of());
    SimulatedDevice device =
        fleet.addDevice(Principal.createAdministrator("rep-" + keyCount), store);
    sync(device);
    return device;
  }
}
