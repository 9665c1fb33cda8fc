package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.store.DeviceState;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.client.sync.SyncSession;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.inspection.TokenEndingSource;
import io.nomadtree.server.proto.HeadersRequest;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.RpcMessage;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardRequest.KindCase;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.simulation.SimulatedProcess;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.simulator.checker.CheckResult;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The calls between nodes that one sync needs. Node N leads shard N. The rep carries a territory on
 * its home shard, a key account, a warehouse and the price list. Those, their directories and the
 * root are on shards of their own, as far as the cluster has enough.
 */
class SyncMessageScriptTest {
  private static final int ROOT_INDEX = 0;
  private static final int TERRITORY_INDEX = 1;
  private static final int WAREHOUSE_INDEX = 2;
  private static final int PRICES_INDEX = 3;
  private static final int KEY_ACCOUNT_INDEX = 4;
  private static final int FIRST_DIRECTORY_INDEX = 5;
  private static final String[] PATHS = {
    "/territories/west", "/stock/north", "/prices", "/key-accounts/acme"
  };

  private static final Set<KindCase> SYNC_CALLS =
      EnumSet.of(
          KindCase.UPLOAD,
          KindCase.PREPARE,
          KindCase.FINISH,
          KindCase.PROBE,
          KindCase.SCAN,
          KindCase.HEADERS);

  private final Simulation simulation = new Simulation(1);
  private int nodeCount;
  private SimulatedCluster cluster;
  private SimulatedFleet fleet;
  private SimulatedDevice office;
  private SimulatedDevice rep;
  private NodeId territory;
  private NodeId warehouse;
  private NodeId prices;
  private long keyCount;

  private void populate(int count) {
    nodeCount = count;
    cluster = new SimulatedCluster(simulation, count, count, RetentionPolicy.DEFAULT);
    fleet = new SimulatedFleet(simulation, cluster);
    office = addDevice(Principal.createAdministrator("office"), PRICES_INDEX, "/");
    fleet.drain(List.of(office));
    commit(
        office,
        tx -> {
          int index = FIRST_DIRECTORY_INDEX;
          NodeId territories = insert(tx, NodeId.ROOT, "territories", index);
          NodeId stock = insert(tx, NodeId.ROOT, "stock", index + 1);
          NodeId keyAccounts = insert(tx, NodeId.ROOT, "key-accounts", index + 2);
          territory = insert(tx, territories, "west", TERRITORY_INDEX);
          warehouse = insert(tx, stock, "north", WAREHOUSE_INDEX);
          prices = insert(tx, NodeId.ROOT, "prices", PRICES_INDEX);
          insert(tx, keyAccounts, "acme", KEY_ACCOUNT_INDEX);
        });
    simulation.runFor(10_000);
    rep =
        addDevice(
            new Principal("rep", false, List.of(), List.of(PATHS), List.of()),
            TERRITORY_INDEX,
            PATHS);
  }

  @AfterEach
  void checkHistory() {
    CheckResult result = fleet.finish();
    assertThat(result.isPassed()).as(result::formatSummary).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 12, 48})
  void callsOnlyShardsInScopeAndOneWitness(int count) {
    populate(count);
    List<RpcMessage> first = recordSync("first sync");
    rep.getDevice().subscribe("/territories/west", "/stock/north", "/prices");
    List<RpcMessage> changed = recordSync("changed scope");
    rep.getDevice().subscribe(PATHS);
    fleet.drain(List.of(rep));
    List<RpcMessage> idle = recordSync("no upload");
    // As in a storm, an earlier upload has cached the ancestors that authorize work at this base.
    rep.getDevice().transact(this::addOrder);
    rep.startSync(SyncSession.Mode.UPLOAD_ONLY, 0);
    fleet.awaitSyncs(List.of(rep));
    rep.getDevice().transact(this::addOrder);
    List<RpcMessage> usual = recordSync("usual sync");

    assertThat(Stream.concat(first.stream(), changed.stream()))
        .allMatch(call -> call.getShardId() <= getShardId(FIRST_DIRECTORY_INDEX + 2) || count == 3);
    assertThat(Stream.concat(idle.stream(), usual.stream()))
        .allMatch(call -> call.getShardId() <= KEY_ACCOUNT_INDEX + 1);
    assertThat(usual)
        .noneMatch(call -> call.getRequest().hasProbe() || call.getRequest().hasUpload());
    assertThat(
            usual.stream().filter(call -> call.getRequest().hasScan()).map(RpcMessage::getShardId))
        .containsExactlyInAnyOrderElementsOf(
            Stream.of(ROOT_INDEX, WAREHOUSE_INDEX, PRICES_INDEX, KEY_ACCOUNT_INDEX)
                .map(this::getShardId)
                .filter(shardId -> shardId != getShardId(TERRITORY_INDEX))
                .distinct()
                .toList());
  }

  @Test
  void authorizesWorkInNearPartitionWithoutAskingItsShardAgain() {
    populate(12);
    commit(office, tx -> insert(tx, warehouse, "shelf", WAREHOUSE_INDEX));
    fleet.drain(List.of(rep));
    rep.getDevice().transact(tx -> tx.add(tx.resolve("/stock/north/shelf"), "stock", 1));

    assertThat(recordSync("near partition"))
        .filteredOn(call -> call.getShardId() == getShardId(WAREHOUSE_INDEX))
        .map(call -> call.getRequest().getKindCase())
        .containsOnlyOnce(KindCase.PREPARE)
        .doesNotContain(KindCase.HEADERS);
  }

  @Test
  void refusesInOneRoundOnceAnEarlierRefusalHasRefreshedTheAncestors() {
    populate(12);
    commit(office, tx -> insert(tx, warehouse, "shelf", WAREHOUSE_INDEX));
    fleet.drain(List.of(rep));
    NodeId shelf = rep.getDevice().read(view -> view.getNode("/stock/north/shelf").id());
    simulation.runFor(1000);
    rep.getDevice().transact(tx -> tx.add(shelf, "stock", 1));
    rep.startSync(SyncSession.Mode.UPLOAD_ONLY, 0);
    fleet.awaitSyncs(List.of(rep));
    commit(office, tx -> tx.set(shelf, "label", "office"));
    commit(office, tx -> tx.set(shelf, "owner", "office"));
    rep.getDevice().transact(tx -> tx.set(shelf, "label", "rep"));
    rep.startSync(SyncSession.Mode.UPLOAD_ONLY, 0);
    fleet.awaitSyncs(List.of(rep));
    TransactionId edit = rep.getDevice().transact(tx -> tx.set(shelf, "owner", "rep")).id();

    assertThat(recordSync("refusal")).filteredOn(call -> call.getRequest().hasPrepare()).hasSize(1);
    assertThat(rep.getDevice().findVerdict(edit).getConflict().getAuthor()).isEqualTo("office");
  }

  @Test
  void readsTokenEndingsWithoutTheShardOfTheRoot() {
    populate(12);
    var source =
        new TokenEndingSource(
            cluster.findNode(cluster.getUrls().getLast()).getReadServices().router());

    assertThat(cluster.getTraffic().record(() -> simulation.await(source.readEndings(0), 1000)))
        .filteredOn(message -> message.rpc().getRequest().getInspection().hasTokenEndings())
        .noneMatch(message -> message.rpc().getShardId() == getShardId(ROOT_INDEX));
  }

  @Test
  void sendsScansBeforeParticipantHasApplied() {
    populate(12);
    fleet.drain(List.of(rep));
    commit(rep, this::addOrder);
    rep.getDevice().transact(this::addOrder);
    List<RpcMessage> messages =
        cluster.getTraffic().record(() -> fleet.drain(List.of(rep))).stream()
            .map(TrafficRecorder.Message::rpc)
            .filter(rpc -> rpc.getShardId() == getShardId(WAREHOUSE_INDEX))
            .dropWhile(rpc -> !rpc.getRequest().hasFinish())
            .toList();

    assertThat(messages.get(1).getRequest().hasScan()).isTrue();
    assertThat(rep.getDevice().<Number>read(view -> view.getNode(warehouse).getDecimal("stock")))
        .returns(-2, Number::intValue);
  }

  /** Its timestamp exceeds those of the rep's upload, as after a change of leader. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void coversEarlierCommitOfShardWhoseClockIsAhead(boolean isAcknowledged) {
    populate(12);
    fleet.drain(List.of(rep));
    commit(rep, this::addOrder);
    SimulatedDevice clerk =
        addDevice(Principal.createAdministrator("clerk"), PRICES_INDEX, "/prices");
    clerk.pinToNode(12);
    fleet.drain(List.of(clerk));
    // A new leader starts at the logged ceiling. This one outlasts the election, however long.
    HeadersRequest.Builder read =
        HeadersRequest.newBuilder()
            .setMinimumTimestamp(
                clerk.getDevice().getWatermark() + Timestamps.fromDurationMillis(1000));
    cluster.call(
        (node, _) ->
            node.getReadServices()
                .router()
                .callOwner(prices.placementKey(), ShardRequest.newBuilder().setHeaders(read)));
    simulation.getNode(getShardId(PRICES_INDEX)).kill();
    TransactionId repricing = clerk.getDevice().transact(tx -> tx.set(prices, "price", 7)).id();
    clerk.startSync(SyncSession.Mode.UPLOAD_ONLY, 0);
    if (isAcknowledged) {
      fleet.awaitSyncs(List.of(clerk));
    }
    ShardRequest.Builder lookup =
        ShardRequest.newBuilder()
            .setInspection(InspectionRequest.newBuilder().setTransaction(repricing));
    while (!cluster
        .call(
            (node, _) -> node.getReadServices().router().callOwner(repricing.getHomeKey(), lookup))
        .getInspection()
        .hasTransaction()) {
      assertThat(clerk.isSyncing()).isTrue();
    }
    rep.getDevice().transact(this::addOrder);
    List<TrafficRecorder.Message> messages =
        cluster.getTraffic().record(() -> fleet.drain(List.of(rep)));
    fleet.awaitSyncs(List.of(clerk));

    // The acknowledgement waits until the time has passed the commit, which is then not later.
    if (!isAcknowledged) {
      assertThat(messages)
          .anyMatch(message -> message.rpc().getResponse().getScan().getHasLaterCommit());
    }
    assertThat(rep.getDevice().getWatermark())
        .isGreaterThanOrEqualTo(clerk.getDevice().findVerdict(repricing).getTimestamp());
    simulation.getNode(getShardId(PRICES_INDEX)).start();
  }

  @Test
  void confirmsDistantLeadersDuringTheUpload() {
    populate(12);
    fleet.drain(List.of(rep));
    separateNodes();
    rep.getDevice().transact(this::addOrder);
    List<ShardRequest> calls =
        recordSync("distant nodes").stream()
            .filter(call -> call.getShardId() == getShardId(PRICES_INDEX))
            .map(RpcMessage::getRequest)
            .toList();

    assertThat(calls)
        .map(call -> call.getScan().getSkipsConfirmation())
        .containsExactly(false, true);
    assertThat(calls.getFirst().getScan().getTasks()).isEmpty();
  }

  /** Puts 40 ms between any two nodes, and syncs until the leaders have measured that. */
  private void separateNodes() {
    simulation.getNetwork().setMinLatencyMillis(20);
    for (int i = 0; i < 20; i++) {
      commit(rep, this::addOrder);
    }
  }

  /** Its logged ceiling lets the leader serve the watermark, but a successor could exist. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsUntilShardOutsideTheCommitConfirmsItsLeader(boolean areNodesDistant) {
    populate(12);
    fleet.drain(List.of(rep));
    if (areNodesDistant) {
      separateNodes();
    }
    commit(rep, this::addOrder);
    long watermark = rep.getDevice().getWatermark();
    int leaderNodeId = getShardId(PRICES_INDEX);
    // The shard has five replicas, and the rep's home alone gives it no majority.
    IntStream.rangeClosed(1, nodeCount)
        .filter(nodeId -> nodeId != leaderNodeId && nodeId != getShardId(TERRITORY_INDEX))
        .forEach(nodeId -> simulation.getNetwork().block(leaderNodeId, nodeId));
    TransactionId order = rep.getDevice().transact(this::addOrder).id();
    rep.startSync(0);
    simulation.runFor(areNodesDistant ? 300 : 200);

    assertThat(rep.getDevice().findVerdict(order)).isNotNull();
    assertThat(rep.getDevice().getWatermark()).isEqualTo(watermark);
    simulation.getNetwork().heal();
  }

  @Test
  void combinesScansOfTheSlowPriceListIntoFewMessages() {
    populate(12);
    List<SimulatedDevice> reps = new ArrayList<>();
    while (reps.size() < 20) {
      reps.add(addDevice(Principal.createAdministrator("rep-" + keyCount), TERRITORY_INDEX, PATHS));
      fleet.drain(List.of(reps.getLast()));
      commit(office, tx -> tx.set(prices, "price-" + reps.size(), 7));
    }
    simulation.runFor(1000);
    int shardId = getShardId(PRICES_INDEX);
    simulation.getNode(shardId).getProcess().setBulkDelay(200);
    reps.forEach(device -> device.getDevice().transact(this::addOrder));

    assertThat(cluster.getTraffic().record(() -> fleet.drain(reps)))
        .filteredOn(message -> message.rpc().getShardId() == shardId)
        .filteredOn(message -> message.rpc().getRequest().hasScan())
        .hasSize(reps.size())
        .filteredOn(message -> !message.sharesMessage())
        .hasSize(3);
    simulation.getNode(shardId).getProcess().setBulkDelay(0);
  }

  @Test
  void servesCachedRepricingWithoutBulkPool() {
    populate(12);
    List<NodeId> products = new ArrayList<>();
    commit(
        office,
        tx -> IntStream.range(0, 600).forEach(_ -> products.add(tx.insert(prices, "", Map.of()))));
    List<SimulatedDevice> readers = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      readers.add(
          addDevice(Principal.createAdministrator("reader-" + i), TERRITORY_INDEX, "/prices"));
      fleet.drain(List.of(readers.getLast()));
    }
    commit(office, tx -> products.forEach(product -> tx.set(product, "price", 7)));
    SimulatedDevice last = readers.removeLast();
    readers.forEach(reader -> fleet.drain(List.of(reader)));
    SimulatedProcess leader = simulation.getNode(getShardId(PRICES_INDEX)).getProcess();
    leader.setBulkDelay(10_000);
    last.startSync(0);
    simulation.runFor(500);

    assertThat(
            last.getDevice()
                .<Number>read(view -> view.getNode(products.getLast()).getDecimal("price")))
        .returns(7, Number::intValue);
    leader.setBulkDelay(0);
  }

  private void addOrder(TransactionBuilder tx) {
    tx.insert(territory, "", Map.of("total", 1));
    tx.add(warehouse, "stock", -1);
  }

  /** Syncs the rep, prints the counts of messages, and returns the calls. */
  private List<RpcMessage> recordSync(String label) {
    List<TrafficRecorder.Message> messages =
        cluster.getTraffic().record(() -> fleet.drain(List.of(rep)));
    List<RpcMessage> calls =
        messages.stream()
            .map(TrafficRecorder.Message::rpc)
            .filter(rpc -> SYNC_CALLS.contains(rpc.getRequest().getKindCase()))
            .toList();
    System.out.printf(
        "%d nodes, %s: %d calls to %d shards %s%n",
        nodeCount,
        label,
        calls.size(),
        calls.stream().map(RpcMessage::getShardId).distinct().count(),
        calls.stream()
            .collect(
                Collectors.groupingBy(
                    call -> call.getRequest().getKindCase(), TreeMap::new, Collectors.counting())));
    return calls;
  }

  private void commit(SimulatedDevice device, Consumer<TransactionBuilder> body) {
    TransactionId id = device.getDevice().transact(body).id();
    fleet.drain(List.of(device));
    assertThat(device.getDevice().findVerdict(id).getStatus()).isEqualTo(VerdictStatus.COMMITTED);
  }

  private SimulatedDevice addDevice(Principal principal, int homeIndex, String... paths) {
    MemoryStore store = new MemoryStore();
    store.writeEntries(
        DeviceState.newBuilder().setHomeKey(createKey(homeIndex)).build(), List.of());
    SimulatedDevice device = fleet.addDevice(principal, store);
    device.getDevice().subscribe(paths);
    device.pinToNode(getShardId(homeIndex));
    return device;
  }

  private NodeId insert(TransactionBuilder tx, NodeId parent, String name, int index) {
    Insert.Builder insert =
        Insert.newBuilder()
            .setParent(parent.toBytes())
            .setName(name)
            .setPlacementKey(createKey(index));
    return tx.append(Operation.newBuilder().setInsert(insert).build());
  }

  private int getShardId(int index) {
    return 1 + index % nodeCount;
  }

  private long createKey(int index) {
    return (getShardId(index) - 1) * Long.divideUnsigned(-1, nodeCount) + (++keyCount << 40);
  }
}
