package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Retry;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.retention.RetentionPolicy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Recovered work has the grants of any other work: those of its token, and those at its base. */
class RecoveredGrantScriptTest extends ScriptedTestBase {
  private NodeId account;
  private NodeId order;

  @Test
  void resendKeepsTheGrantThatTheRestoredPinRecords() {
    restrictRepToWest();
    BackupOperator.Backup backup = createBackup();
    TransactionId sale = commit(rep, tx -> tx.insert(acme, "4711", Map.of()));
    assignTerritory("/east");

    restoreBackup(backup);

    assertCommitted(sale);
  }

  @Test
  void orderCommitsBehindALaterReassignmentOfItsAccount() {
    restrictRepToWest();
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.set(bolt, "phone", "2"));
    TransactionId sale = commit(rep, tx -> tx.insert(acme, "4711", Map.of()));
    commit(office, tx -> tx.move(acme, east));

    restoreAndSyncInOrder(backup, office);

    assertCommitted(sale);
  }

  @Test
  void claimDoesNotReviveAGrantThatOnlyTheLostHistoryHad() {
    restrictRepToWest();
    BackupOperator.Backup backup = createBackup();
    assignTerritory("/east");
    TransactionId edit = commit(rep, tx -> tx.set(bolt, "stock", 2));
    assignTerritory("/west");

    restoreAndSyncInOrder(backup, rep);

    assertWaits(edit, GuardFailure.GUARD_FAILURE_UNSPECIFIED);
  }

  @Test
  void orderWaitsIfItsLostAccountReturnsOutsideTheTerritory() {
    restrictRepToWest();
    BackupOperator.Backup backup = createBackup();
    share(tx -> account = tx.insert(acme, "branch", Map.of()));
    TransactionId sale = queue(tx -> order = tx.insert(account, "4711", Map.of()));
    commit(office, tx -> tx.move(acme, east));

    restoreAndSyncInOrder(backup, rep, office);

    assertWaits(sale, GuardFailure.GUARD_FAILURE_UNSPECIFIED);
    office.getDevice().retry(Retry.of(sale, listInbox()));
    sync(office);
    assertThat(office.getDevice().read(view -> view.getNode(order)).parent()).isEqualTo(account);
  }

  /** The amendment has the new epoch, and the order that it needs still has the lost one. */
  @Test
  void newWorkBehindAWaitingOrderCommitsAlthoughOlderHistoryIsPruned() {
    commit(rep, tx -> tx.add(acme, "stock", 1));
    for (int second = 0; second < 40; second++) {
      share(tx -> tx.add(bolt, "stock", 1));
      simulation.runFor(1000);
    }
    BackupOperator.Backup backup = createBackup();
    share(tx -> account = tx.insert(acme, "branch", Map.of()));
    restoreBackup(backup);
    upload(rep);
    queueDuringSync(tx -> order = tx.insert(account, "4711", Map.of()));
    queue(tx -> tx.insert(order, "line", Map.of()));

    syncInOrder(rep, office);

    assertOrderExists("/west/acme/branch/4711/line");
  }

  @Override
  RetentionPolicy getRetention() {
    return new RetentionPolicy(Duration.ofSeconds(1), Duration.ofMinutes(10));
  }

  private void assignTerritory(String path) {
    rep.setPrincipal(new Principal("west-rep", false, List.of(), List.of(path), List.of()));
    sync(rep);
  }

  private void assertOrderExists(String path) {
    assertThat(rep.getDevice().getRefusals()).isEmpty();
    rep = addDevice(Principal.createAdministrator("reader"));
    assertThat(findId(path)).isNotNull();
  }
}
