package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.UpdateDeviceRequest;
import io.nomadtree.server.auth.Principal;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The known issues of restores. */
class RestoreGapScriptTest extends ScriptedTestBase {
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void additionCommitsBehindALaterMaximum() {
    BackupOperator.Backup backup = createBackup();
    commit(rep, tx -> tx.add(acme, "stock", 5));
    commit(office, tx -> tx.max(acme, "stock", 12));

    restoreAndSync(backup);

    assertThat(getNumber("/west/acme", "stock")).isEqualTo(15);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void revocationAfterTheBackupSurvives() {
    Principal reader = new Principal("reader", false, List.of("/"), List.of(), List.of());
    BackupOperator.Backup backup = createBackup();
    UpdateDeviceRequest revocation =
        UpdateDeviceRequest.newBuilder()
            .setSubject(reader.subject())
            .setAction(UpdateDeviceRequest.Action.REVOKE)
            .build();
    cluster.call((node, operator) -> node.updateDevice(operator, revocation));

    restoreAndSync(backup);

    assertThatThrownBy(
            () ->
                cluster.call(
                    (node, _) -> node.read(reader, ReadRequest.newBuilder().setPath("/").build())))
        .hasMessageContaining("revoked");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void ruleAfterTheBackupSurvives() {
    BackupOperator.Backup backup = createBackup();
    TransactionId rulesId = commit(office, tx -> tx.set(NodeId.ROOT, "rulesVersion", 1));
    RuleOperator.installRules(
        simulation,
        cluster,
        1,
        office.getDevice().findVerdict(rulesId),
        "{'path':'/west/acme','fields':{'stock':{'min':0}}}");
    rep.getMonitor().getRecorder().allowError(ErrorCode.RULE_VIOLATED);

    restoreAndSync(backup);

    assertInvalid(queue(tx -> tx.add(acme, "stock", -11)), ErrorCode.RULE_VIOLATED);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void resendCommitsBehindAPendingEditThatHadSeenIt() {
    SimulatedDevice warehouse = addDevice(Principal.createAdministrator("warehouse"));
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.set(acme, "phone", "2"));
    commit(rep, tx -> tx.set(acme, "phone", "1"));
    sync(warehouse);
    warehouse.getDevice().transact(tx -> tx.set(acme, "phone", "2"));

    restoreBackup(backup);
    List.of(warehouse, office, rep, office, rep).forEach(this::sync);

    assertThat(rep.getDevice().getRefusals()).isEmpty();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void insertCommitsBehindALaterDeleteOfALargeSubtree() {
    share(tx -> IntStream.range(0, 300).forEach(_ -> tx.insert(contact, "", Map.of())));
    BackupOperator.Backup backup = createBackup();
    commit(rep, tx -> tx.insert(acme, "4711", Map.of()));
    commit(rep, tx -> tx.move(tx.resolve("/west/acme/4711"), bolt));
    sync(office);
    commit(office, tx -> tx.delete(acme));

    restoreAndSync(backup);

    assertThat(findId("/east/bolt/4711")).isNotNull();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void editCommitsBehindALaterMergeThatCopiedItsNode() {
    NodeId totals = shareEnsured(acme, "totals");
    BackupOperator.Backup backup = createBackup();
    commit(rep, tx -> tx.set(totals, "count", 1));
    sync(office);
    commit(office, tx -> tx.mergeWithChildren(acme, bolt));

    restoreAndSync(backup);

    assertThat(rep.getDevice().getRefusals()).isEmpty();
  }

  /** The clocks of the restored cluster start a minute behind the lost commit. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void rejectsALostTimestampAboveTheDateOfTheRestore() {
    BackupOperator.Backup backup = createBackup();
    simulation.runFor(60_000);
    long lostTimestamp = getVerdict(queue(tx -> tx.add(acme, "stock", 5))).getTimestamp();
    ReadRequest request = ReadRequest.newBuilder().setPath("/").setTimestamp(lostTimestamp).build();

    restoreBackup(backup);
    simulation.runFor(120_000);

    assertThatThrownBy(() -> cluster.call((node, operator) -> node.read(operator, request)))
        .hasMessageContaining("a restore has lost");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void deleteCommitsWithoutALostChildThatItHadDiscarded() {
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.insert(acme, "4711", Map.of()));
    commit(rep, tx -> tx.delete(acme));

    restoreAndSyncInOrder(backup, rep);

    assertThat(rep.getDevice().getRefusals()).isEmpty();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void insertCommitsBehindAReuseOfItsNameDuringAnOutageOfItsShard() {
    NodeId account = insertOnShard(2, NodeId.ROOT);
    rep = addDeviceOnShard(2);
    rep.getDevice().subscribe("/");
    BackupOperator.Backup backup = createBackup();
    commit(office, tx -> insertDraft(tx, account, 3));
    NodeId draft = office.getDevice().read(view -> view.getChildren(account).getFirst().id());
    share(tx -> tx.rename(draft, "4711"));
    cluster.setRaftFilter((_, message) -> message.getGroupId() != 3);
    TransactionId reuse = queue(tx -> insertDraft(tx, account, 2));
    IntStream.range(0, 3).forEach(_ -> upload(rep));
    assertThat(rep.getDevice().findVerdict(reuse).hasReceipt()).isTrue();

    restoreAndSyncInOrder(backup, rep, office);

    assertThat(office.getDevice().getRefusals()).isEmpty();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void resendsCommitIfEachNeedsTheNameThatTheOtherFrees() {
    share(
        tx -> {
          tx.insert(acme, "main", Map.of());
          tx.insert(acme, "former", Map.of());
          tx.insert(bolt, "deputy", Map.of());
        });
    NodeId main = findId("/west/acme/main");
    NodeId deputy = findId("/east/bolt/deputy");
    BackupOperator.Backup backup = createBackup();
    commit(rep, tx -> tx.move(main, bolt));
    sync(office);
    commit(
        office,
        tx -> {
          tx.move(deputy, east);
          tx.rename(main, "former");
        });
    commit(office, tx -> tx.rename(deputy, "main"));

    restoreAndSync(backup);

    assertThat(rep.getDevice().getRefusals()).isEmpty();
  }

  private void insertDraft(TransactionBuilder tx, NodeId parent, int shardId) {
    Insert.Builder insert =
        Insert.newBuilder()
            .setParent(parent.toBytes())
            .setName("draft")
            .setPlacementKey(createKey(shardId));
    tx.append(Operation.newBuilder().setInsert(insert).build());
  }

  private void restoreAndSync(BackupOperator.Backup backup) {
    restoreBackup(backup);
    List.of(office, rep, office, rep).forEach(this::sync);
  }
}
