package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Principal;
import java.util.List;
import java.util.Map;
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

    assertInvalid(edit, ErrorCode.BASE_LOST);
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

    assertInvalid(edit, ErrorCode.BASE_LOST);
    sync(office);
    share(tx -> tx.set(acme, "phone", "4"));
    sync(rep);

    assertThat(getNode("/west/acme").getText("phone")).isEqualTo("4");
    assertThat(rep.getDevice().getRefusals()).hasSize(1);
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
