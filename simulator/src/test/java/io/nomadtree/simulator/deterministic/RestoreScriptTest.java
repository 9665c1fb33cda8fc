package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.NodeReference;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Principal;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Devices resend their work in another order than it had committed, and no person intervenes. */
class RestoreScriptTest extends ScriptedTestBase {
  private NodeId account;
  private NodeId order;

  @Test
  void deleteWaitsForTheMoveThatTookAnOrderOut() {
    share(tx -> order = tx.insert(acme, "4711", Map.of()));
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.move(order, bolt));
    TransactionId delete = commit(rep, tx -> tx.delete(acme));
    restoreBackup(backup);

    assertInvalid(delete, ErrorCode.BASE_LOST);
    assertThat(findId("/west/acme/4711")).isEqualTo(order);
    sync(office);
    sync(rep);

    assertThat(findId("/east/bolt/4711")).isEqualTo(order);
    assertThat(findId("/west/acme")).isNull();
    assertInboxIsEmpty();
  }

  @Test
  void laterEditWinsAlthoughItIsResentFirst() {
    share(tx -> tx.set(acme, "isActive", true));
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.set(acme, "isActive", false));
    TransactionId edit = commit(rep, tx -> tx.set(acme, "isActive", true));
    restoreBackup(backup);

    assertCommitted(edit);
    sync(office);
    sync(rep);

    assertThat(getNode("/west/acme").getBoolean("isActive")).isTrue();
    assertInboxIsEmpty();
  }

  @Test
  void orderThatPrecedesItsAccountCommitsOnceUnderItsFirstIds() {
    SimulatedDevice warehouse = addDevice(Principal.createAdministrator("warehouse"));
    BackupOperator.Backup backup = createBackup();
    share(tx -> account = tx.insert(west, "dora", Map.of()));
    TransactionId sale = commit(rep, tx -> order = tx.insert(account, "4711", Map.of()));
    sync(warehouse);
    commit(warehouse, tx -> tx.set(order, "status", "shipped"));
    restoreBackup(backup);

    for (int round = 0; round < 12; round++) {
      sync(warehouse);
      sync(rep);
    }
    assertThat(rep.getDevice().getRefusals()).hasSize(1);
    List.of(office, rep, warehouse, rep).forEach(this::sync);

    assertThat(findId("/west/dora/4711")).isEqualTo(order);
    assertThat(getNode("/west/dora/4711").getText("status")).isEqualTo("shipped");
    assertThat(findRecords(FindTransactionsRequest.newBuilder()))
        .filteredOn(record -> record.getVerdict().getStatus() == VerdictStatus.COMMITTED)
        .filteredOn(record -> record.getTransaction().getFirstAttempt().equals(sale))
        .hasSize(1);
    assertInboxIsEmpty();
  }

  @Test
  void orderOutsideTheSubscriptionsCommitsAfterItsAccount() {
    rep.getDevice().subscribe("/east");
    BackupOperator.Backup backup = createBackup();
    share(tx -> account = tx.insert(west, "dora", Map.of()));
    TransactionId sale = commit(rep, tx -> order = tx.insert(account, "4711", Map.of()));
    restoreBackup(backup);

    assertInvalid(sale, ErrorCode.BASE_LOST);
    List.of(office, rep, office).forEach(this::sync);

    assertThat(office.getDevice().read(view -> view.getNode(order)).parent()).isEqualTo(account);
    assertInboxIsEmpty();
  }

  @Test
  void automaticRetryOverwritesNoEditThatWasMadeAfterTheRestore() {
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.set(acme, "phone", "2"));
    TransactionId edit = commit(rep, tx -> tx.set(acme, "phone", "3"));
    restoreBackup(backup);

    commit(addDevice(Principal.createAdministrator("newcomer")), tx -> tx.set(acme, "phone", "4"));
    assertInvalid(edit, ErrorCode.BASE_LOST);
    sync(office);
    sync(rep);

    assertThat(getNode("/west/acme").getText("phone")).isEqualTo("4");
    assertThat(rep.getDevice().getRefusals()).hasSize(1);
  }

  @Test
  void automaticRetryOverwritesNoEditThatWasMadeWhileItWaited() {
    BackupOperator.Backup backup = createBackup();
    share(tx -> account = tx.insert(west, "dora", Map.of("phone", "2")));
    TransactionId edit = commit(rep, tx -> tx.set(account, "phone", "3"));
    restoreBackup(backup);

    assertInvalid(edit, ErrorCode.BASE_LOST);
    sync(office);
    share(tx -> tx.set(account, "phone", "4"));
    sync(rep);

    assertThat(getNode("/west/dora").getText("phone")).isEqualTo("4");
    assertThat(rep.getDevice().getRefusals()).hasSize(1);
  }

  @Test
  void lastOfThreeEditsWinsAlthoughItsValueRecurs() {
    SimulatedDevice warehouse = addDevice(Principal.createAdministrator("warehouse"));
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.set(acme, "phone", "2"));
    commit(rep, tx -> tx.set(acme, "phone", "1"));
    sync(warehouse);
    commit(warehouse, tx -> tx.set(acme, "phone", "2"));
    restoreBackup(backup);

    List.of(warehouse, office, rep).forEach(this::sync);

    assertThat(getNode("/west/acme").getText("phone")).isEqualTo("2");
    assertInboxIsEmpty();
  }

  @Test
  void editGoesBetweenTheRelativeWritesThatWereResentFirst() {
    BackupOperator.Backup backup = createBackup();
    commit(rep, tx -> tx.add(acme, "stock", 100));
    sync(office);
    share(tx -> tx.set(acme, "stock", 1));
    commit(rep, tx -> tx.max(acme, "stock", 5));
    IntStream.range(0, 20).forEach(_ -> commit(rep, tx -> tx.add(acme, "stock", 1)));
    restoreBackup(backup);

    List.of(rep, office, rep).forEach(this::sync);

    assertThat(getNumber("/west/acme", "stock")).isEqualTo(25);
    assertInboxIsEmpty();
  }

  @Test
  void editSupersedesEarlierAdditionsBehindManyLaterOnes() {
    List<SimulatedDevice> sellers = List.of(addDeviceOnShard(1), addDeviceOnShard(1));
    BackupOperator.Backup backup = createBackup();
    sellers.forEach(seller -> commit(seller, tx -> tx.add(acme, "stock", -1)));
    sync(office);
    commit(office, tx -> tx.set(acme, "stock", 100));
    IntStream.range(0, 20).forEach(_ -> commit(office, tx -> tx.add(acme, "stock", 1)));
    restoreBackup(backup);

    sync(office);
    sellers.forEach(this::sync);
    sync(rep);

    assertThat(getNumber("/west/acme", "stock")).isEqualTo(120);
  }

  @Test
  void expectationFailsBehindNewWorkThatManyResendsHaveFollowed() {
    SimulatedDevice seller = addDevice(Principal.createAdministrator("seller"));
    BackupOperator.Backup backup = createBackup();
    TransactionId counted = commit(rep, tx -> tx.expectEquals(bolt, "stock", 10));
    IntStream.range(0, 40).forEach(_ -> commit(seller, tx -> tx.add(bolt, "stock", 1)));
    restoreBackup(backup);
    sync(office);
    commit(office, tx -> tx.add(bolt, "stock", 1));
    sync(seller);

    assertInvalid(counted, ErrorCode.BASE_LOST);
  }

  @Test
  void equalEditsAndRepeatedDeletesCommitAgain() {
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.add(bolt, "stock", 1));
    for (SimulatedDevice device : List.of(office, rep)) {
      commit(
          device,
          tx -> {
            tx.set(acme, "phone", "2");
            tx.delete(contact);
          });
    }
    restoreBackup(backup);

    List.of(office, rep).forEach(this::sync);

    assertInboxIsEmpty();
  }

  @Test
  void expectationHoldsBehindALaterResendButNotBehindNewWork() {
    BackupOperator.Backup backup = createBackup();
    TransactionId quoted = commit(rep, tx -> tx.expectEquals(acme, "phone", "1"));
    TransactionId counted = commit(rep, tx -> tx.expectEquals(bolt, "stock", 10));
    commit(office, tx -> tx.set(acme, "phone", "2"));
    restoreBackup(backup);
    sync(office);
    commit(office, tx -> tx.add(bolt, "stock", 1));

    assertCommitted(quoted);
    assertInvalid(counted, ErrorCode.BASE_LOST);
  }

  @Test
  void editOfAnUncarriedFieldCommitsAgain() {
    rep.getDevice().subscribe("/east");
    BackupOperator.Backup backup = createBackup();
    commit(rep, tx -> tx.add(bolt, "stock", 1));
    TransactionId edit = commit(rep, tx -> tx.set(acme, "phone", "2"));
    restoreBackup(backup);

    assertCommitted(edit);
  }

  @Test
  void ensureWaitsForTheDeleteThatItHadFollowed() {
    NodeId notes = shareEnsured(acme, "notes");
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.delete(notes));
    commit(rep, tx -> tx.ensure(acme, "notes"));
    restoreBackup(backup);

    List.of(rep, office, rep).forEach(this::sync);

    assertThat(findId("/west/acme/notes")).isEqualTo(notes);
    assertInboxIsEmpty();
  }

  @Test
  void referencedNodeIsMergedAgain() {
    share(tx -> tx.set(east, "partner", NodeReference.live(acme)));
    BackupOperator.Backup backup = createBackup();
    commit(rep, tx -> order = tx.insert(acme, "4711", Map.of()));
    TransactionId merge = commit(rep, tx -> tx.mergeWithChildren(acme, bolt));
    restoreBackup(backup);

    assertCommitted(merge);
  }

  @Test
  void subtreeThatIsCarriedInPartIsDeletedAgain() {
    rep.getDevice().subscribe(List.of(Subscription.newBuilder().setPath("/").setDepth(2).build()));
    BackupOperator.Backup backup = createBackup();
    commit(rep, tx -> tx.add(bolt, "stock", 1));
    TransactionId delete = commit(rep, tx -> tx.delete(acme));
    restoreBackup(backup);

    assertCommitted(delete);
  }

  @Test
  void retryByTheOfficeWaitsForItsFirstAttempt() {
    BackupOperator.Backup backup = createBackup();
    TransactionId refused = queueRefused(tx -> order = tx.insert(acme, "4711", Map.of()));
    sync(rep);
    office.getDevice().retry(createRetry(refused));
    sync(office);
    restoreBackup(backup);

    List.of(office, rep, office, rep).forEach(this::sync);

    assertThat(findId("/west/acme/4711")).isEqualTo(order);
    assertInboxIsEmpty();
  }

  @Test
  void waitingOrderSurvivesASecondRestore() {
    BackupOperator.Backup backup = createBackup();
    share(tx -> account = tx.insert(west, "dora", Map.of()));
    TransactionId sale = commit(rep, tx -> order = tx.insert(account, "4711", Map.of()));
    restoreBackup(backup);
    assertInvalid(sale, ErrorCode.BASE_LOST);
    restoreBackup(backup);

    List.of(office, rep, rep).forEach(this::sync);

    assertThat(findId("/west/dora/4711")).isEqualTo(order);
    assertInboxIsEmpty();
  }

  @Test
  void retryEndsIfANewerBackupHoldsItsFirstAttempt() {
    BackupOperator.Backup older = createBackup();
    share(tx -> account = tx.insert(west, "dora", Map.of()));
    commit(rep, tx -> tx.add(account, "total", 10));
    BackupOperator.Backup newer = createBackup();
    restoreBackup(older);
    List.of(rep, office, rep).forEach(this::sync);
    restoreBackup(newer);

    List.of(office, rep).forEach(this::sync);

    assertThat(getNumber("/west/dora", "total")).isEqualTo(10);
    assertInboxIsEmpty();
  }

  @Test
  void mergeWaitsForTheRenameOfANamesake() {
    shareEnsured(acme, "orders");
    share(tx -> tx.insert(bolt, "orders", Map.of()));
    BackupOperator.Backup backup = createBackup();
    commit(rep, tx -> tx.rename(tx.resolve("/east/bolt/orders"), "archive"));
    sync(office);
    commit(office, tx -> tx.mergeWithChildren(acme, bolt));

    restoreBackup(backup);
    List.of(office, rep, office, rep).forEach(this::sync);

    assertThat(findId("/east/bolt/orders")).isNotNull();
  }

  @Test
  void resendCommitsAlthoughItsDeviceNeverDownloadedInTheLostEpoch() {
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.set(acme, "phone", "2"));
    restoreBackup(backup);
    sync(office);
    TransactionId edit = queue(tx -> tx.set(acme, "phone", "3"));
    upload(rep);
    restoreBackup(backup);

    assertCommitted(edit);
  }

  @Test
  void resendDoesNotOverwriteAPendingEditThatHadSeenIt() {
    SimulatedDevice warehouse = addDevice(Principal.createAdministrator("warehouse"));
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.set(acme, "phone", "2"));
    commit(rep, tx -> tx.set(acme, "phone", "1"));
    sync(warehouse);
    warehouse.getDevice().transact(tx -> tx.set(acme, "phone", "2"));

    restoreBackup(backup);
    List.of(warehouse, office, rep, office, rep).forEach(this::sync);

    assertThat(getNode("/west/acme").getText("phone")).isEqualTo("2");
  }

  private void assertInboxIsEmpty() {
    assertThat(fleet.getDevices()).allMatch(device -> device.getDevice().getRefusals().isEmpty());
    assertThat(findRecords(FindTransactionsRequest.newBuilder().setUnresolvedOnly(true))).isEmpty();
  }

  private List<TransactionRecord> findRecords(FindTransactionsRequest.Builder request) {
    return cluster
        .call((node, operator) -> node.findTransactions(operator, request.build()))
        .getRecordsList();
  }
}
