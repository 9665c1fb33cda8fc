package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.client.sync.SyncSession;
import io.nomadtree.core.Limits;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Delete;
import io.nomadtree.protocol.Ensure;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Expect;
import io.nomadtree.protocol.ExpectChildren;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Merge;
import io.nomadtree.protocol.Move;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Rename;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.backup.BackupFormat;
import io.nomadtree.server.proto.BackupRecord;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.tree.TreeBackup;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The tree lacks one partition's part of a commit, as after a forced rejoin by a release before
 * 0.4.0. A restore of a backup without those records produces it. The checker does not run.
 */
class PartlyLostTreeScriptTest {
  private static final Principal ADMINISTRATOR = Principal.createAdministrator("office");
  private static final Principal WRITER =
      new Principal("rep", false, List.of(), List.of("/west", "/east"), List.of());

  private final Map<String, NodeId> nodesByName = new LinkedHashMap<>(Map.of("", NodeId.ROOT));
  private Simulation simulation = new Simulation(1);
  private SimulatedCluster cluster =
      new SimulatedCluster(simulation, 1, 3, RetentionPolicy.DEFAULT);
  private SimulatedFleet fleet = new SimulatedFleet(simulation, cluster);
  private int epoch;

  @ParameterizedTest
  @CsvSource({
    "insert, west",
    "insert, acme",
    "move, west",
    "move, acme",
    "move, east",
    "delete, west",
    "delete, acme",
    "delete, contact",
    "merge, west",
    "merge, acme",
    "merge, contact",
    "merge, east",
    "swap, acme",
    "swap, contact"
  })
  void decidesEachOperationAndCommitsTheLaterOrder(String lostChange, String damagedNode) {
    createDamagedTree(lostChange, damagedNode);

    SimulatedDevice reader = addDevice(ADMINISTRATOR);
    reader.getDevice().subscribe(lostChange.equals("swap") ? "/east" : "/");
    fleet.drain(List.of(reader));
    for (Principal principal : List.of(ADMINISTRATOR, WRITER)) {
      for (String name : List.of("west", "acme", "contact", "note")) {
        NodeId node = nodesByName.get(name);
        NodeId east = nodesByName.get("east");
        for (Operation.Builder operation : listOperations(node.toBytes(), east.toBytes())) {
          List<Verdict> verdicts = uploadWithOrder(principal, operation, east.toBytes());

          assertThat(verdicts).hasSize(2);
          assertThat(verdicts.getLast().getStatus()).isEqualTo(VerdictStatus.COMMITTED);
        }
      }
    }
    fleet.drain(List.of(reader));
  }

  private static List<Operation.Builder> listOperations(ByteString node, ByteString other) {
    SetField.Builder set = SetField.newBuilder().setNode(node).setField("phone");
    Merge.Builder merge = Merge.newBuilder().setObservedHash(ByteString.copyFrom(new byte[16]));
    return List.of(
        Operation.newBuilder().setInsert(Insert.newBuilder().setParent(node).setName("acme")),
        Operation.newBuilder().setEnsure(Ensure.newBuilder().setParent(node).setName("contact")),
        Operation.newBuilder().setSet(set.setValue(Values.ofText("2"))),
        Operation.newBuilder()
            .setRepoint(set.setNode(other).setValue(Values.ofLiveReference(NodeId.of(node)))),
        Operation.newBuilder().setRename(Rename.newBuilder().setNode(node).setName("renamed")),
        Operation.newBuilder().setMove(Move.newBuilder().setNode(node).setParent(other)),
        Operation.newBuilder().setMove(Move.newBuilder().setNode(other).setParent(node)),
        Operation.newBuilder().setExpectChildren(ExpectChildren.newBuilder().setNode(node)),
        Operation.newBuilder().setMerge(merge.setNode(node).setInto(other)),
        Operation.newBuilder().setMerge(merge.setWithChildren(true)),
        Operation.newBuilder().setMerge(merge.setNode(other).setInto(node)),
        Operation.newBuilder().setDelete(Delete.newBuilder().setNode(node)));
  }

  /** A false guard follows {@code operation}, so the damage stays for the next one. */
  private List<Verdict> uploadWithOrder(
      Principal principal, Operation.Builder operation, ByteString account) {
    long homeKey = simulation.getRandom().nextLong();
    long nonce = simulation.getRandom().nextLong();
    SyncRequest.Builder request =
        SyncRequest.newBuilder()
            .setProtocolVersion(Limits.PROTOCOL_VERSION)
            .setHomeKey(homeKey)
            .setEpoch(epoch)
            .setSkipDownload(true);
    long base = cluster.call((node, _) -> node.getReadServices().clock().probeAll());
    Expect.Builder guard =
        Expect.newBuilder().setNode(account).setField("missing").setEquals(Values.ofText("1"));
    request
        .addTransactionsBuilder()
        .setId(TransactionIds.create(homeKey, nonce))
        .setEpoch(epoch)
        .setBase(base)
        .addOperations(operation)
        .addOperations(Operation.newBuilder().setExpect(guard));
    request
        .addTransactionsBuilder()
        .setId(TransactionIds.create(homeKey, nonce + 1))
        .setEpoch(epoch)
        .setBase(base)
        .setPredecessorNonce(nonce)
        .setPendingPredecessorCount(1)
        .addOperations(Operation.newBuilder().setInsert(Insert.newBuilder().setParent(account)));
    List<Verdict> verdicts = new ArrayList<>();
    cluster.call(
        (node, _) ->
            node.sync(
                principal,
                SimulatedLink.toInput(request.build()),
                frame -> {
                  verdicts.addAll(frame.getVerdicts().getVerdictsList());
                  return CompletableFuture.completedFuture(null);
                }));
    return verdicts;
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void downloadEndsIfTheEdgesFormACycle() {
    createDamagedTree("swap", "acme");
    SimulatedDevice reader = addDevice(ADMINISTRATOR);
    reader.getDevice().subscribe("/");

    reader.startSync(0);
    simulation.runFor(500);

    assertThat(reader.isSyncing()).isFalse();
  }

  @Test
  void namesTheNodeThatIsLost() {
    createDamagedTree("insert", "acme");

    Verdict verdict =
        upload(addDevice(WRITER), tx -> tx.insert(nodesByName.get("contact"), "", Map.of()));

    assertThat(verdict.getError().getCode()).isEqualTo(ErrorCode.PARTLY_LOST);
    assertThat(verdict.getError().getMessage()).contains(nodesByName.get("acme").toString());
  }

  @Test
  void reusesTheNameOfALostChildAndDeletesItsParent() {
    createDamagedTree("insert", "acme");
    NodeId west = nodesByName.get("west");

    assertThat(upload(addDevice(WRITER), tx -> tx.insert(west, "acme", Map.of())).getStatus())
        .isEqualTo(VerdictStatus.COMMITTED);
    SimulatedDevice office = addDevice(ADMINISTRATOR);
    office.getDevice().subscribe("/");
    fleet.drain(List.of(office));
    assertThat(upload(office, tx -> tx.delete(tx.resolve("/west/acme"))).getStatus())
        .isEqualTo(VerdictStatus.COMMITTED);
    assertThat(upload(office, tx -> tx.delete(west)).getStatus())
        .isEqualTo(VerdictStatus.COMMITTED);
  }

  /** Creates /east and /west/acme/contact/note, of which only the last has no partition. */
  private void createDamagedTree(String lostChange, String damagedNode) {
    SimulatedDevice office = addDevice(ADMINISTRATOR);
    office.getDevice().subscribe("/");
    fleet.drain(List.of(office));
    insertNode(office, "", "west");
    insertNode(office, "", "east");
    long insertion = insertNode(office, "west", "acme");
    insertNode(office, "acme", "contact");
    NodeId east = nodesByName.get("east");
    NodeId acme = nodesByName.get("acme");
    NodeId contact = nodesByName.get("contact");
    upload(office, tx -> nodesByName.put("note", tx.insert(contact, "note", Map.of())));
    long timestamp =
        switch (lostChange) {
          case "move" -> upload(office, tx -> tx.move(acme, east)).getTimestamp();
          case "delete" -> upload(office, tx -> tx.delete(acme)).getTimestamp();
          case "merge" -> upload(office, tx -> tx.mergeWithChildren(acme, east)).getTimestamp();
          case "swap" ->
              upload(
                      office,
                      tx -> {
                        tx.move(contact, nodesByName.get("west"));
                        tx.move(acme, contact);
                      })
                  .getTimestamp();
          default -> insertion;
        };
    long placementKey = nodesByName.get(damagedNode).placementKey();
    BackupOperator.Backup backup = new BackupOperator(simulation, cluster).createBackup();
    backup.pages().replaceAll(page -> removeRecords(page, placementKey, timestamp));
    simulation = new Simulation(2);
    cluster =
        new SimulatedCluster(
            simulation, 1, 3, RetentionPolicy.DEFAULT, /* isRestoreTarget= */ true);
    epoch = new BackupOperator(simulation, cluster).restoreBackup(backup).getEpoch();
    fleet = new SimulatedFleet(simulation, cluster);
  }

  private static ByteString removeRecords(ByteString page, long placementKey, long timestamp) {
    return BackupFormat.encodePage(
        BackupFormat.decodePage(page).getRecordsList().stream()
            .filter(
                record -> record.getPlacementKey() != placementKey || !isFrom(record, timestamp))
            .toList());
  }

  private static boolean isFrom(BackupRecord record, long timestamp) {
    byte[] key = record.getEntry().getKey().toByteArray();
    return key.length > 0
        && TreeBackup.getPrefixes().stream().anyMatch(prefix -> prefix[0] == key[0])
        && TreeBackup.getCommitTimestamp(key, record.getEntry().getValue().toByteArray())
            == timestamp;
  }

  private long insertNode(SimulatedDevice device, String parent, String name) {
    return upload(
            device,
            tx ->
                nodesByName.put(
                    name, tx.insert(nodesByName.get(parent), name, Map.of(), Placement.SPREAD)))
        .getTimestamp();
  }

  /** The device carries nothing, so it rejects no operation. */
  private SimulatedDevice addDevice(Principal principal) {
    SimulatedDevice device = fleet.addDevice(principal, new MemoryStore());
    fleet.drain(List.of(device));
    return device;
  }

  private Verdict upload(SimulatedDevice device, Consumer<TransactionBuilder> body) {
    TransactionId id = device.getDevice().transact(body).id();
    device.startSync(SyncSession.Mode.UPLOAD_ONLY, 0);
    fleet.awaitSyncs(List.of(device));
    Verdict verdict = device.getDevice().findVerdict(id);
    assertThat(verdict).isNotNull();
    return verdict;
  }
}
