package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.sync.SyncSession;
import io.nomadtree.client.view.TreeNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReadResponse;
import io.nomadtree.protocol.SplitShardRequest;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.inspection.NodePositions;
import io.nomadtree.server.proto.AttemptKey;
import io.nomadtree.server.proto.ClusterChange;
import io.nomadtree.server.proto.RpcMessage;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.runtime.Transport;
import io.nomadtree.server.storage.Messages;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A dead shard, and each commit that it leaves in doubt, stop only the requests that need them. */
class OutageScriptTest extends OutageTestBase {
  private static final String ACCOUNT_PATH = "/accounts/acme";

  /** Virtual time. It is far below the timeouts of the read gate and of a call. */
  private static final long REQUEST_MILLIS = 500;

  private NodeId account;
  private NodeId stock;
  private SimulatedDevice rep;

  @BeforeEach
  void populate() {
    startCluster(1);
    account = createNode(accounts, "acme", 2);
    stock = createNode(NodeId.ROOT, "stock", 2);
    rep = addRep(3, ACCOUNT_PATH);
  }

  @Test
  void syncsBesideInsertOfAnotherName() {
    leaveInDoubt(tx -> insert(tx, accounts, "other", 2));

    // The second upload has a base above the attempt, and needs the directory's position there.
    for (int orderCount = 1; orderCount <= 3; orderCount++) {
      rep.getDevice().transact(tx -> tx.add(account, "total", 1));
      assertThat(trySync(rep)).isTrue();
      simulation.runFor(6000);
    }
  }

  @Test
  void runsFirstSyncAndReadByPathBesideInsertOfAnotherName() {
    SimulatedDevice newcomer = addDevice(Principal.createAdministrator("newcomer"), 3);
    leaveInDoubt(tx -> insert(tx, accounts, "other", 2));
    commit(office, tx -> tx.add(account, "total", 1));

    newcomer.getDevice().subscribe(ACCOUNT_PATH);
    assertThat(trySync(newcomer)).isTrue();
    assertThat(findNode(newcomer, ACCOUNT_PATH).id()).isEqualTo(account);
    assertThat(startRead(ACCOUNT_PATH)).isCompleted();
  }

  @ParameterizedTest
  @ValueSource(strings = {"caf\u00e9", "cafe\u0301"})
  void waitsForInsertOfTheNameThatItReads(String name) {
    SimulatedDevice reader = addRep(3, ACCOUNT_PATH, "/accounts/caf\u00e9");
    leaveInDoubt(tx -> insert(tx, accounts, name, FAILING_SHARD_ID));
    commit(office, tx -> tx.add(account, "total", 1));

    assertThat(trySync(reader)).isFalse();
    assertThat(startRead("/accounts/caf\u00e9"))
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .withMessageContaining("in doubt");
  }

  @Test
  void waitsForRenameOfAnAncestor() {
    NodeId west = createNode(NodeId.ROOT, "west", 4);
    NodeId bolt = createNode(west, "bolt", 2);
    SimulatedDevice reader = addRep(3, "/west/bolt");
    leaveInDoubt(tx -> tx.rename(west, "east"));
    commit(office, tx -> tx.add(bolt, "total", 1));

    assertThat(trySync(reader)).isFalse();
    assertThat(trySync(rep)).isTrue();
  }

  @Test
  void waitsForTheHeaderOfANodeWhoseCreationIsInDoubt() {
    NodeId child = NodeId.ofEnsured(account, "2027");
    leaveInDoubt(tx -> tx.ensure(account, "2027"));
    TransactionId id = office.getDevice().transact(tx -> tx.add(stock, "total", 1)).id();
    sync(office);
    long timestamp = office.getDevice().findVerdict(id).getTimestamp();

    assertThat(loadPositions(account, timestamp)).isCompleted();
    assertThat(loadPositions(child, timestamp)).isCompletedExceptionally();
  }

  @Test
  void endsTheSyncOfAnAffectedRepAtOnceWithItsVerdict() {
    SimulatedDevice seller = addRep(3, "/stock");
    leaveInDoubt(tx -> tx.add(stock, "total", -1));
    TransactionId id = seller.getDevice().transact(tx -> tx.add(stock, "total", -1)).id();

    assertThat(trySync(seller)).isFalse();
    assertThat(seller.getDevice().findVerdict(id)).isNotNull();
    assertThat(startRead("/stock")).isCompletedExceptionally();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void holdsNoUploadForASplitThatCannotDrain(boolean isFailingShardCoordinator) {
    SimulatedDevice localRep = addRep(2, ACCOUNT_PATH);
    if (isFailingShardCoordinator) {
      leaveInDoubt(tx -> tx.add(stock, "total", -1));
    } else {
      NodeId remote = createNode(NodeId.ROOT, "remote", FAILING_SHARD_ID);
      SimulatedDevice clerk = addDevice(Principal.createAdministrator("clerk"), 2);
      clerk.getDevice().transact(tx -> tx.add(remote, "total", 1));
      stopFailingShardBeforeFinish(clerk);
    }
    cluster.change(
        ClusterChange.newBuilder()
            .setSplitShard(
                SplitShardRequest.newBuilder().setShardId(2).setSplitKey(stock.placementKey())));

    for (int i = 0; i < 40; i++) {
      localRep.getDevice().transact(tx -> tx.add(account, "total", 1));
      assertThat(trySync(localRep)).isTrue();
    }
    assertThat(cluster.getReplicas()).allMatch(replica -> replica.getShardId() <= SHARD_COUNT);

    endOutage();
    cluster.awaitSettled();
    assertThat(cluster.getReplicas()).anyMatch(replica -> replica.getShardId() > SHARD_COUNT);
  }

  @Test
  void splitsAShardWhoseCoordinatorsAreOnlySlow() {
    List<SimulatedDevice> sellers = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      sellers.add(addRep(3 + i % 3, "/stock"));
    }
    // Each attempt holds its lock for 2 s without a reply from its coordinator, and no call fails.
    Map<AttemptKey, Long> firstSendMillis = new HashMap<>();
    simulation
        .getNetwork()
        .dropMessages(
            (channel, bytes) -> {
              if (channel != Transport.Channel.COMMIT) {
                return false;
              }
              ShardRequest request = Messages.parse(RpcMessage.parser(), bytes).getRequest();
              if (!request.hasFinish() && !request.hasResolve()) {
                return false;
              }
              AttemptKey attempt =
                  request.hasFinish() ? request.getFinish().getAttempt() : request.getResolve();
              long nowMillis = simulation.getNowMillis();
              return nowMillis - firstSendMillis.computeIfAbsent(attempt, _ -> nowMillis) < 2000;
            });

    for (int step = 0; step < 80; step++) {
      SimulatedDevice seller = sellers.get(step % sellers.size());
      if (!seller.isSyncing()) {
        seller.getDevice().transact(tx -> tx.add(stock, "total", -1));
        seller.startSync(SyncSession.Mode.UPLOAD_ONLY, 0);
      }
      if (step == 10) {
        cluster.change(
            ClusterChange.newBuilder()
                .setSplitShard(
                    SplitShardRequest.newBuilder()
                        .setShardId(2)
                        .setSplitKey(stock.placementKey())));
      }
      simulation.runFor(REQUEST_MILLIS);
    }

    assertThat(cluster.getReplicas()).anyMatch(replica -> replica.getShardId() > SHARD_COUNT);
  }

  @Test
  void notifiesStreamsBesideOrderInDoubt() {
    List<Long> accountStream = openStream(1, ACCOUNT_PATH);
    List<Long> stockStream = openStream(2, "/stock");
    leaveInDoubt(tx -> tx.add(stock, "total", -1));

    long saleTimestamp = uploadAddition(stock);
    long timestamp = uploadAddition(account);

    assertThat(accountStream).containsExactly(timestamp);
    assertThat(stockStream).containsExactly(saleTimestamp);
  }

  @Test
  void notifiesStreamsWithoutTheShardOfAFormerParent() {
    NodeId moved = createNode(createNode(NodeId.ROOT, "former", FAILING_SHARD_ID), "bolt", 2);
    SimulatedDevice clerk = addDevice(Principal.createAdministrator("clerk"), 1, "/");
    commit(clerk, tx -> tx.move(moved, accounts));
    List<Long> stream = openStream(1, "/accounts");
    stopFailingShard();
    simulation.runFor(5000);

    long timestamp = uploadAddition(moved);

    assertThat(stream).containsExactly(timestamp);
  }

  @Test
  void reportsRareGapsForChangesBelowAnAncestorOnTheDeadShard() {
    NodeId bolt = createNode(createNode(NodeId.ROOT, "west", FAILING_SHARD_ID), "bolt", 2);
    List<Long> accountStream = openStream(1, ACCOUNT_PATH);
    List<Long> boltStream = openStream(3, "/west/bolt");
    stopFailingShard();
    simulation.runFor(5000);
    uploadAddition(bolt);
    simulation.runFor(5000);
    assertThat(boltStream).containsExactly(0L);

    List<Long> expected = new ArrayList<>(List.of(0L));
    for (int i = 0; i < 5; i++) {
      uploadAddition(bolt);
      expected.add(uploadAddition(account));
    }
    assertThat(accountStream).isEqualTo(expected);

    simulation.runFor(30_000);
    assertThat(boltStream).containsExactly(0L, 0L);
  }

  private boolean trySync(SimulatedDevice device) {
    device.startSync(0);
    simulation.runFor(REQUEST_MILLIS);
    return device.isUpToDate();
  }

  /** Returns the commit's timestamp, once the streams have had the time to report it. */
  private long uploadAddition(NodeId node) {
    TransactionId id = office.getDevice().transact(tx -> tx.add(node, "total", 1)).id();
    office.startSync(SyncSession.Mode.UPLOAD_ONLY, 0);
    fleet.awaitSyncs(List.of(office));
    simulation.runFor(2 * REQUEST_MILLIS);
    return office.getDevice().findVerdict(id).getTimestamp();
  }

  private CompletableFuture<ReadResponse> startRead(String path) {
    ReadRequest.Builder request = ReadRequest.newBuilder().setPath(path).setCoversOnlyResult(true);
    CompletableFuture<ReadResponse> response =
        getNode(1).read(SimulatedCluster.OPERATOR, request.build());
    simulation.runFor(REQUEST_MILLIS);
    return response;
  }

  private CompletableFuture<NodePositions> loadPositions(NodeId node, long timestamp) {
    CompletableFuture<NodePositions> positions =
        NodePositions.load(
            getNode(1).getReadServices().router(), List.of(node), timestamp, Runnable::run);
    simulation.runFor(REQUEST_MILLIS);
    return positions;
  }

  private static TreeNode findNode(SimulatedDevice device, String path) {
    return device.getDevice().read(view -> view.findNode(path));
  }
}
