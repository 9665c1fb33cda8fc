package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.store.DeviceState;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.client.sync.SyncSession;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.simulation.SimulatedNode;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.simulator.checker.CheckResult;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One shard of five has no majority. The root is on shard 1, and the nodes of {@link #ACCOUNT_PATH}
 * are on the shards 2, 3 and 4. The reader's home is shard 5.
 */
class DeadShardScriptTest {
  private static final int SHARD_COUNT = 5;
  private static final int ACCOUNT_SHARD_ID = 4;
  private static final String ACCOUNT_PATH = "/territories/west/acme";

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, SHARD_COUNT, SHARD_COUNT, RetentionPolicy.DEFAULT);
  private final SimulatedFleet fleet = new SimulatedFleet(simulation, cluster);
  private SimulatedDevice office;
  private SimulatedDevice writer;
  private SimulatedDevice reader;
  private NodeId account;

  @BeforeEach
  void populate() {
    office = addDevice(Principal.createAdministrator("office"), 1, "/");
    commit(
        office,
        tx -> {
          NodeId territory = insert(tx, insert(tx, NodeId.ROOT, "territories", 2), "west", 3);
          account = insert(tx, territory, "acme", ACCOUNT_SHARD_ID);
        });
    writer = addDevice(createRep("writer"), ACCOUNT_SHARD_ID, ACCOUNT_PATH);
    reader = addDevice(createRep("reader"), 5, ACCOUNT_PATH);
  }

  @AfterEach
  void checkHistory() {
    cluster.setRaftFilter((_, _) -> true);
    simulation.getNodes().stream().filter(node -> !node.isRunning()).forEach(SimulatedNode::start);
    CheckResult result = fleet.finish();
    assertThat(result.isPassed()).as(result::formatSummary).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5})
  void syncsWithoutShardOutsideTheScope(int shardId) {
    removeMajority(shardId);
    for (int round = 1; round <= 4; round++) {
      int credit = round;
      commit(writer, tx -> tx.set(account, "credit", credit));
      fleet.drain(List.of(reader));
      assertThat(
              reader.getDevice().<Number>read(tree -> tree.getNode(account).getDecimal("credit")))
          .returns(credit, Number::intValue);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void refusesWithConflictWithoutShardOfAncestor(int shardId) {
    assertRefusesDuringOutage(() -> removeMajority(shardId));
  }

  @Test
  void refusesWithoutShardOfAncestorWhoseParentIsEnsured() {
    NodeId territory = office.getDevice().read(tree -> tree.getNode("/territories/west").id());
    commit(office, tx -> tx.rename(tx.resolve("/territories"), "former"));
    commit(office, tx -> tx.move(territory, tx.ensure(NodeId.ROOT, "territories")));
    fleet.drain(List.of(writer));

    assertRefusesDuringOutage(() -> removeMajority(3));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void rejectsUnauthorizedEditWithoutShardOfAncestor(int shardId) {
    commit(office, tx -> insert(tx, tx.resolve("/territories/west"), "bolt", ACCOUNT_SHARD_ID));
    NodeId other = office.getDevice().read(tree -> tree.getNode("/territories/west/bolt").id());
    Insert.Builder insert = Insert.newBuilder().setParent(other.toBytes());
    Operation operation =
        Operation.newBuilder().setInsert(insert.setPlacementKey(other.placementKey())).build();
    TransactionId id = writer.getDevice().transact(tx -> tx.append(operation)).id();
    writer.getMonitor().getRecorder().allowError(ErrorCode.NOT_AUTHORIZED, id);
    removeMajority(shardId);

    commit(writer, tx -> insert(tx, account, "order", ACCOUNT_SHARD_ID));

    assertThat(writer.getDevice().findVerdict(id).getError().getCode())
        .isEqualTo(ErrorCode.NOT_AUTHORIZED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void movesAndMergesWithoutShardOfAncestor(int shardId) {
    NodeId[] nodes = new NodeId[3];
    commit(writer, tx -> Arrays.setAll(nodes, i -> insert(tx, account, "n" + i, ACCOUNT_SHARD_ID)));
    removeMajority(shardId);

    commit(writer, tx -> tx.move(nodes[0], nodes[2]));
    commit(writer, tx -> tx.merge(nodes[1], nodes[2]));
  }

  @Test
  void refusesCycleThroughAncestorOnDeadShard() {
    NodeId[] branch = new NodeId[1];
    commit(office, tx -> branch[0] = insert(tx, NodeId.ROOT, "branch", 5));
    List<String> writePaths = List.of("/territories", ACCOUNT_PATH, "/branch");
    SimulatedDevice manager =
        addDevice(new Principal("manager", false, List.of("/"), writePaths, List.of()), 5, "/");
    TransactionId id =
        manager.getDevice().transact(tx -> tx.move(tx.resolve("/territories"), branch[0])).id();
    TransactionId conflict = office.getDevice().transact(tx -> tx.move(branch[0], account)).id();
    fleet.drain(List.of(office));
    removeMajority(3);

    manager.startSync(SyncSession.Mode.UPLOAD_ONLY, 0);
    simulation.runFor(20_000);

    assertThat(manager.getDevice().findVerdict(id))
        .isNotNull()
        .returns(GuardFailure.CYCLE, Verdict::getGuardFailure)
        .returns(conflict, verdict -> verdict.getConflict().getTransaction());
  }

  @Test
  void namesMoveOfAncestorOnDeadShardAsCauseOfCycle() {
    NodeId[] branch = new NodeId[1];
    commit(office, tx -> branch[0] = insert(tx, NodeId.ROOT, "branch", 5));
    List<String> writePaths = List.of("/", "/branch/west/acme");
    SimulatedDevice manager =
        addDevice(new Principal("manager", false, List.of("/"), writePaths, List.of()), 5, "/");
    TransactionId id = manager.getDevice().transact(tx -> tx.move(branch[0], account)).id();
    TransactionId conflict =
        office.getDevice().transact(tx -> tx.move(tx.resolve("/territories/west"), branch[0])).id();
    fleet.drain(List.of(office));
    removeMajority(3);

    manager.startSync(SyncSession.Mode.UPLOAD_ONLY, 0);
    simulation.runFor(20_000);
    simulation.getNodes().stream().filter(node -> !node.isRunning()).forEach(SimulatedNode::start);
    fleet.drain(List.of(manager));

    Verdict verdict = manager.getDevice().findVerdict(id);
    assertThat(verdict.getGuardFailure()).isEqualTo(GuardFailure.CYCLE);
    assertThat(verdict.getConflict().getTransaction()).isEqualTo(conflict);
  }

  @Test
  void moveWaitsWhileThePositionOfAnAncestorIsInDoubt() {
    NodeId[] nodes = new NodeId[2];
    commit(writer, tx -> Arrays.setAll(nodes, i -> insert(tx, account, "n" + i, ACCOUNT_SHARD_ID)));
    cacheAncestors();
    leaveInDoubt(tx -> tx.move(tx.resolve("/territories/west"), NodeId.ROOT));
    TransactionId id = writer.getDevice().transact(tx -> tx.move(nodes[0], nodes[1])).id();

    assertThat(uploadAddition(10_000)).isNull();
    assertThat(writer.getDevice().findVerdict(id)).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void downloadsWithoutShardOfExcludedNode(boolean changesScope) {
    commit(office, tx -> insert(tx, account, "archive", 5));
    excludeChildren("archive");
    fleet.drain(List.of(writer));
    if (changesScope) {
      excludeChildren("archive", "notes");
    }

    assertDownloadsWithoutShard(5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"insert", "move", "resetCache"})
  void downloadsWithoutShardOfExcludedNodeThatIsNewToTheDevice(String cause) {
    excludeChildren("archive");
    fleet.drain(List.of(writer));
    commit(office, tx -> insert(tx, cause.equals("move") ? NodeId.ROOT : account, "archive", 5));
    if (cause.equals("move")) {
      commit(office, tx -> tx.move(tx.resolve("/archive"), account));
    } else if (cause.equals("resetCache")) {
      writer.getDevice().resetCache();
    }

    assertDownloadsWithoutShard(5);
  }

  @Test
  void downloadsRenameOfExcludedNodeToAnotherExcludedName() {
    commit(office, tx -> insert(tx, account, "archive", 5));
    excludeChildren("archive", "notes");
    fleet.drain(List.of(writer));
    NodeId archive = office.getDevice().read(tree -> tree.getNode(ACCOUNT_PATH + "/archive").id());
    commit(office, tx -> tx.rename(archive, "notes"));

    fleet.drain(List.of(writer));

    assertThat(writer.getDevice().<String>read(tree -> tree.getNode(archive).name()))
        .isEqualTo("notes");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void refusesWithoutShardOfAncestorWhoseCachedPositionCoversTheBase(int shardId) {
    cacheAncestors();
    fleet.drain(List.of(office));

    assertRefusesDuringOutage(() -> stopReplication(shardId));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5})
  void enforcesRulesWithoutShardOutsideTheScope(int shardId) {
    TransactionId commit = office.getDevice().transact(tx -> tx.set(account, "credit", 0)).id();
    fleet.drain(List.of(office));
    RuleOperator.installRules(
        simulation,
        cluster,
        1,
        office.getDevice().findVerdict(commit),
        "{'path':'/territories/*/*','fields':{'credit':{'max':4}}}");
    TransactionId excess = writer.getDevice().transact(tx -> tx.add(account, "credit", 5)).id();
    writer.getMonitor().getRecorder().allowError(ErrorCode.RULE_VIOLATED, excess);
    removeMajority(shardId);

    fleet.drain(List.of(writer));
    for (int round = 0; round < 3; round++) {
      commit(writer, tx -> tx.add(account, "credit", 1));
    }

    assertThat(writer.getDevice().findVerdict(excess).getError().getCode())
        .isEqualTo(ErrorCode.RULE_VIOLATED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void enforcesRulesWithoutShardOfAncestorWhoseCachedPositionCoversTheBase(int shardId) {
    sealArchive();
    cacheAncestors();
    stopReplication(shardId);

    assertThat(uploadAddition(15_000))
        .isNotNull()
        .returns(VerdictStatus.COMMITTED, Verdict::getStatus);
  }

  @ParameterizedTest
  @CsvSource({
    "/, false",
    "/, true",
    "/territories, false",
    "/territories, true",
    "/territories/west, false",
    "/territories/west, true"
  })
  void commitsBelowAncestorWhosePartitionHasACommitInDoubt(String path, boolean hasRules) {
    NodeId ancestor = office.getDevice().read(tree -> tree.getNode(path).id());
    commit(office, tx -> tx.ensure(ancestor, "notes"));
    if (hasRules) {
      sealArchive();
    }
    cacheAncestors();
    leaveInDoubt(tx -> tx.delete(NodeId.ofEnsured(ancestor, "notes")));

    assertThat(uploadAddition(1000))
        .isNotNull()
        .returns(VerdictStatus.COMMITTED, Verdict::getStatus);
  }

  @Test
  void waitsUnderRulesWhileThePositionOfAnAncestorIsInDoubt() {
    sealArchive();
    cacheAncestors();
    leaveInDoubt(tx -> tx.rename(tx.resolve("/territories/west"), "former"));

    assertThat(uploadAddition(10_000)).isNull();
  }

  @ParameterizedTest
  @CsvSource({"1, /territories", "2, /territories/west", "3, /territories/west/acme"})
  void waitsForShardOfAncestorIfPathHasChanged(int shardId, String renamedPath) {
    commit(office, tx -> tx.rename(tx.resolve(renamedPath), "former"));
    removeMajority(shardId);
    assertDownloadStalls();
  }

  @ParameterizedTest
  @CsvSource({"2, /territories", "3, /territories/west", "4, /territories/west/acme"})
  void removesNodeWithoutItsShardIfItsParentReportsTheChange(int shardId, String renamedPath) {
    commit(office, tx -> tx.rename(tx.resolve(renamedPath), "former"));
    removeMajority(shardId);
    fleet.drain(List.of(reader));
    assertThat(reader.getDevice().<Boolean>read(tree -> tree.findNode(account) == null)).isTrue();
  }

  @Test
  void commitsOrderWhoseBaseWasDownloadedWithoutTheHomeAfterOtherGrantsWereRecorded() {
    Principal withdrawn =
        new Principal("reader", false, List.of(ACCOUNT_PATH), List.of(), List.of());
    SimulatedDevice clone = fleet.addClone(reader);
    clone.setPrincipal(withdrawn);
    fleet.drain(List.of(clone));
    removeMajority(5);
    commit(writer, tx -> tx.set(account, "credit", 1));
    fleet.drain(List.of(reader));
    simulation.getNodes().stream().filter(node -> !node.isRunning()).forEach(SimulatedNode::start);

    reader.setPrincipal(withdrawn);

    commit(reader, tx -> insert(tx, account, "order", ACCOUNT_SHARD_ID));
  }

  @Test
  void waitsForHomeShardIfGrantsAreNotRecorded() {
    reader.setPrincipal(
        new Principal("reader", false, List.of(), List.of("/territories"), List.of()));
    commit(writer, tx -> tx.set(account, "credit", 1));
    removeMajority(5);
    assertDownloadStalls();
  }

  @Test
  void authorizesNoWorkByPositionThatAncestorTookAfterItsBase() {
    commit(office, tx -> tx.rename(tx.resolve("/territories"), "former"));
    fleet.drain(List.of(writer));
    TransactionId id = writer.getDevice().transact(tx -> tx.set(account, "credit", 1)).id();
    commit(office, tx -> tx.rename(tx.resolve("/former"), "territories"));
    removeMajority(2);
    writer.startSync(0);
    simulation.runFor(15_000);
    assertThat(writer.getDevice().findVerdict(id)).isNull();
  }

  @Test
  void commitsOnWatermarkOfEmptyScopeAfterClocksStepBack() {
    SimulatedDevice device = addDevice(Principal.createAdministrator("clerk"), 5, "/");
    device.getDevice().subscribe(List.of());
    fleet.drain(List.of(device));
    long previousWatermark = device.getDevice().getWatermark();
    removeMajority(5);
    simulation.getNodes().forEach(node -> node.setClockOffset(Duration.ofDays(2).toMillis()));
    simulation.runFor(10_000);
    fleet.drain(List.of(device));
    assertThat(device.getDevice().getWatermark() - previousWatermark)
        .isGreaterThan(Timestamps.fromDurationMillis(Duration.ofHours(12).toMillis()));

    simulation.getNodes().stream().filter(SimulatedNode::isRunning).forEach(SimulatedNode::kill);
    simulation.getNodes().forEach(node -> node.setClockOffset(0));
    simulation.getNodes().forEach(SimulatedNode::start);
    simulation.runFor(10_000);
    TransactionId id = device.getDevice().transact(tx -> insert(tx, NodeId.ROOT, "logs", 5)).id();
    // A download would present the cursor, whose signature proves the watermark to be past.
    device.startSync(SyncSession.Mode.UPLOAD_ONLY, 0);
    fleet.awaitSyncs(List.of(device));
    assertThat(device.getDevice().findVerdict(id).getStatus()).isEqualTo(VerdictStatus.COMMITTED);
  }

  private void assertRefusesDuringOutage(Runnable outage) {
    TransactionId id = writer.getDevice().transact(tx -> tx.set(account, "credit", 1)).id();
    TransactionId conflict = office.getDevice().transact(tx -> tx.set(account, "credit", 2)).id();
    fleet.drain(List.of(office));
    outage.run();

    commit(writer, tx -> insert(tx, account, "order", ACCOUNT_SHARD_ID));

    Verdict verdict = writer.getDevice().findVerdict(id);
    assertThat(verdict.getStatus()).isEqualTo(VerdictStatus.REFUSED);
    assertThat(verdict.getConflict().getTransaction()).isEqualTo(conflict);
  }

  private void excludeChildren(String... names) {
    Subscription.Builder subscription = Subscription.newBuilder().setPath(ACCOUNT_PATH);
    for (String name : names) {
      subscription.addExcludedPaths(ACCOUNT_PATH + "/" + name);
    }
    writer.getDevice().subscribe(List.of(subscription.build()));
  }

  private void assertDownloadsWithoutShard(int shardId) {
    commit(office, tx -> tx.set(account, "credit", 7));
    removeMajority(shardId);
    writer.startSync(0);
    simulation.runFor(20_000);

    assertThat(writer.getDevice().<Number>read(tree -> tree.getNode(account).getDecimal("credit")))
        .isNotNull()
        .returns(7, Number::intValue);
  }

  private void sealArchive() {
    TransactionId id = office.getDevice().transact(tx -> tx.set(account, "credit", 0)).id();
    fleet.drain(List.of(office));
    RuleOperator.installRules(
        simulation,
        cluster,
        1,
        office.getDevice().findVerdict(id),
        "{'path':'/archive','exceptRoles':'admin','sealed':true}");
  }

  /** Waits until the leaders are balanced, so that the writer's coordinator keeps its cache. */
  private void cacheAncestors() {
    simulation.runFor(10_000);
    assertThat(uploadAddition(1000)).isNotNull();
  }

  /** Unlike {@link #removeMajority}, this changes the leader of no other shard. */
  private void stopReplication(int shardId) {
    cluster.setRaftFilter((_, message) -> message.getGroupId() != shardId);
  }

  /** Returns null if there is no verdict after {@code timeoutMillis}. Keeps the writer's base. */
  private Verdict uploadAddition(long timeoutMillis) {
    TransactionId id = writer.getDevice().transact(tx -> tx.add(account, "credit", 1)).id();
    writer.startSync(SyncSession.Mode.UPLOAD_ONLY, 0);
    simulation.runFor(timeoutMillis);
    return writer.getDevice().findVerdict(id);
  }

  /** Shard 5 prepares {@code body} on the other shards, and cannot log its decision. */
  private void leaveInDoubt(Consumer<TransactionBuilder> body) {
    SimulatedDevice clerk = addDevice(Principal.createAdministrator("clerk"), 5, "/");
    clerk.getDevice().transact(body);
    // A coordinator that gets no heartbeats through would abort the attempt instead.
    cluster.setRaftFilter(
        (_, message) -> message.getGroupId() != 5 || message.getAppend().getEntriesCount() == 0);
    clerk.startSync(SyncSession.Mode.UPLOAD_ONLY, 0);
    simulation.runFor(100);
    stopReplication(5);
    simulation.runFor(5000);
    assertThat(cluster.getReplicas()).anyMatch(replica -> replica.getPreparedAttemptCount() > 0);
  }

  private void assertDownloadStalls() {
    long watermark = reader.getDevice().getWatermark();
    reader.startSync(0);
    simulation.runFor(15_000);
    assertThat(reader.getDevice().getWatermark()).isEqualTo(watermark);
  }

  /** No other shard has replicas on both the first and the last node of this one. */
  private void removeMajority(int shardId) {
    simulation.getNode(shardId).kill();
    simulation.getNode(1 + ((shardId + 1) % SHARD_COUNT)).kill();
  }

  private void commit(SimulatedDevice device, Consumer<TransactionBuilder> body) {
    TransactionId id = device.getDevice().transact(body).id();
    fleet.drain(List.of(device));
    assertThat(device.getDevice().findVerdict(id).getStatus()).isEqualTo(VerdictStatus.COMMITTED);
  }

  private SimulatedDevice addDevice(Principal principal, int homeShardId, String path) {
    MemoryStore store = new MemoryStore();
    store.writeEntries(
        DeviceState.newBuilder().setHomeKey(createKey(homeShardId)).build(), List.of());
    SimulatedDevice device = fleet.addDevice(principal, store);
    device.getDevice().subscribe(path);
    fleet.drain(List.of(device));
    return device;
  }

  private static Principal createRep(String subject) {
    return new Principal(subject, false, List.of(), List.of(ACCOUNT_PATH), List.of());
  }

  private static NodeId insert(TransactionBuilder tx, NodeId parent, String name, int shardId) {
    Insert.Builder insert =
        Insert.newBuilder()
            .setParent(parent.toBytes())
            .setName(name)
            .setPlacementKey(createKey(shardId));
    return tx.append(Operation.newBuilder().setInsert(insert).build());
  }

  private static long createKey(int shardId) {
    return (shardId - 1) * Long.divideUnsigned(-1, SHARD_COUNT) + (1L << 40);
  }
}
