package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.auth.Principal;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The known issues of work that returns before the resends which its view had shown. */
class PendingWorkGapScriptTest extends ScriptedTestBase {
  private NodeId account;

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void automaticRetryDoesNotOverwriteAnOwnLaterEdit() {
    BackupOperator.Backup backup = createBackup();
    share(tx -> account = tx.insert(acme, "branch", Map.of()));
    restoreBackup(backup);
    upload(rep);
    queueDuringSync(
        tx -> {
          tx.insert(account, "4711", Map.of());
          tx.set(acme, "stock", 7);
        });
    queue(tx -> tx.set(acme, "stock", 10));

    List.of(rep, office, rep, rep).forEach(this::sync);

    assertThat(findId("/west/acme/branch/4711")).isNotNull();
    assertThat(getNumber("/west/acme", "stock")).isEqualTo(10);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void orderStaysInAnEnsuredNodeThatWasReopenedAfterAMerge() {
    SimulatedDevice clerk = addDevice(Principal.createAdministrator("clerk"));
    NodeId orders = shareEnsured(acme, "orders");
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.merge(orders, bolt));
    sync(clerk);
    commit(clerk, tx -> tx.ensure(acme, "orders"));
    sync(rep);
    queue(tx -> tx.insert(orders, "4711", Map.of()));

    restoreAndSync(backup, office, rep, clerk);

    assertThat(findId("/west/acme/orders/4711")).isNotNull();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void pendingDeleteSurvivesAResentEnsure() {
    NodeId orders = shareEnsured(acme, "orders");
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.ensure(acme, "orders"));
    queue(tx -> tx.delete(orders));

    restoreAndSync(backup, rep, office);

    assertThat(findId("/west/acme/orders")).isNull();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void pendingEnsureSurvivesAResentDelete() {
    NodeId orders = shareEnsured(acme, "orders");
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.delete(orders));
    queue(tx -> tx.ensure(acme, "orders"));

    restoreAndSync(backup, rep, office);

    assertThat(findId("/west/acme/orders")).isNotNull();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void waitingOrderCommitsBehindAnOwnLaterAddition() {
    BackupOperator.Backup backup = createBackup();
    share(tx -> account = tx.insert(acme, "branch", Map.of()));
    queue(
        tx -> {
          tx.insert(account, "4711", Map.of());
          tx.set(acme, "stock", 7);
        });
    queue(tx -> tx.add(acme, "stock", 1));

    restoreAndSync(backup, rep, office);

    assertThat(findId("/west/acme/branch/4711")).isNotNull();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void orderKeepsItsGrantIfARenameIsResentAfterTheReassignment() {
    SimulatedDevice clerk = addDevice(Principal.createAdministrator("clerk"));
    restrictRepToWest();
    BackupOperator.Backup backup = createBackup();
    share(tx -> account = tx.insert(acme, "draft", Map.of()));
    sync(clerk);
    commit(clerk, tx -> tx.rename(account, "branch"));
    sync(rep);
    queue(tx -> tx.insert(account, "4711", Map.of()));
    commit(office, tx -> tx.move(account, east));

    restoreAndSync(backup, office, clerk, rep);

    assertThat(rep.getDevice().getRefusals()).isEmpty();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void waitingOrderFollowsAMergeIntoAnotherTerritory() {
    restrictRepToWest();
    BackupOperator.Backup backup = createBackup();
    share(tx -> account = tx.insert(acme, "branch", Map.of()));
    queue(tx -> tx.insert(account, "4711", Map.of()));
    commit(office, tx -> tx.mergeWithChildren(account, bolt));

    restoreAndSync(backup, rep, office);

    assertThat(rep.getDevice().getRefusals()).isEmpty();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void orderCommitsIfTheDeviceThatFirstUsedItsNameNeverReturns() {
    BackupOperator.Backup backup = createBackup();
    share(tx -> account = tx.insert(acme, "4711", Map.of()));
    share(tx -> tx.delete(account));
    commit(rep, tx -> tx.insert(acme, "4711", Map.of()));

    restoreAndSync(backup, rep);

    assertThat(findId("/west/acme/4711")).isNotNull();
  }

  private void restoreAndSync(BackupOperator.Backup backup, SimulatedDevice... devices) {
    restoreBackup(backup);
    for (int round = 0; round < 3; round++) {
      List.of(devices).forEach(this::sync);
    }
  }
}
