package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Bounds;
import io.nomadtree.client.Retry;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Principal;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Dismissals that compete with a retry whose commit a restore has lost. */
class DismissalScriptTest extends ScriptedTestBase {
  @Test
  void acknowledgedRetryUndoesAPendingDismissalAndAPersonCommitsIt() {
    TransactionId refused = queueRefused(tx -> tx.insert(acme, "4711", Map.of()));
    sync(rep);
    BackupOperator.Backup backup = createBackup();
    office.getDevice().retry(createRetry(refused));
    sync(office);
    rep.getDevice().dismiss(refused);

    restoreAndSyncInOrder(backup, rep, office);

    assertWaits(refused, GuardFailure.ALREADY_RESOLVED);
    assertCommitted(queueRetry(Retry.of(refused, listInbox())));
    assertThat(findId("/west/acme/4711")).isNotNull();
  }

  @Test
  void retryNamesTheCommitOfItsFirstAttemptInTheSameUpload() {
    commit(office, tx -> tx.set(bolt, "phone", "1"));
    BackupOperator.Backup backup = createBackup();
    TransactionId order = queue(tx -> tx.add(acme, "stock", 1));
    commit(office, tx -> tx.delete(acme));
    SimulatedDevice copy = fleet.addClone(rep);
    sync(copy);
    TransactionId retry = queueRetry(Retry.of(order, copy.getDevice().getRefusals()));

    restoreBackup(backup);

    assertRefused(retry, GuardFailure.ALREADY_RESOLVED, order);
    assertThat(rep.getDevice().getRefusals()).isEmpty();
  }

  @Test
  void acknowledgedRetryUndoesADismissalMadeAfterTheRestore() {
    TransactionId refused = createRefusal();
    BackupOperator.Backup backup = createBackup();
    office.getDevice().retry(createRetry(refused));
    sync(office);

    restoreBackup(backup);
    sync(rep);
    rep.getDevice().dismiss(refused);
    syncInOrder(rep, office);

    assertWaits(refused, GuardFailure.ALREADY_RESOLVED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void acknowledgedRetryThatPrecedesItsRefusalCommitsOrIsInTheInbox(int homeShardId) {
    SimulatedDevice clerk = addDeviceOnShard(homeShardId);
    clerk.getDevice().subscribe("/");
    BackupOperator.Backup backup = createBackup();
    TransactionId refused = createRefusal();
    sync(clerk);
    clerk.getDevice().retry(createRetry(refused));
    sync(clerk);
    rep.getDevice().dismiss(refused);

    restoreBackup(backup);
    syncInOrder(clerk, rep);

    assertThat(getNumber("/west/acme", "stock") == 15 || listInbox().size() == 1).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dismissalThatHasNotSeenTheResendDoesNotEndIt(boolean isDismissalFirst) {
    SimulatedDevice warehouse = addDevice(Principal.createAdministrator("warehouse"));
    restoreWithWaitingRetry(warehouse, rep, /* hasPendingDismissal= */ true);

    (isDismissalFirst ? List.of(office, rep) : List.of(rep, office)).forEach(this::sync);

    assertThat(listInbox()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void failedResendOfAnotherStoreReopensTheWorkUntilTheNextDismissal(int homeShardId) {
    SimulatedDevice warehouse = addDevice(Principal.createAdministrator("warehouse"));
    SimulatedDevice clerk = addDeviceOnShard(homeShardId);
    clerk.getDevice().subscribe("/");
    TransactionId refused =
        restoreWithWaitingRetry(warehouse, clerk, /* hasPendingDismissal= */ true);
    List.of(office, clerk, office).forEach(this::sync);
    assertThat(listInbox()).hasSize(1);

    office.getDevice().dismiss(refused, listInbox());
    syncInOrder(office, warehouse, clerk, rep);

    assertThat(getNumber("/west/acme", "stock")).isEqualTo(10);
    assertThat(clerk.getDevice().getRefusals()).isEmpty();
    assertThat(listInbox()).isEmpty();
  }

  @Test
  void dismissalOfAFailedResendIsFinal() {
    SimulatedDevice warehouse = addDevice(Principal.createAdministrator("warehouse"));
    TransactionId refused =
        restoreWithWaitingRetry(warehouse, rep, /* hasPendingDismissal= */ false);
    List.of(rep, office).forEach(this::sync);

    office.getDevice().dismiss(refused, listInbox());
    syncInOrder(office, warehouse, rep);

    assertThat(getNumber("/west/acme", "stock")).isEqualTo(10);
    assertThat(rep.getDevice().getRefusals()).isEmpty();
  }

  @Test
  void dismissalOfAFailedFirstAttemptThatHadCommittedIsFinal() {
    SimulatedDevice warehouse = addDevice(Principal.createAdministrator("warehouse"));
    BackupOperator.Backup backup = createBackup();
    commit(warehouse, tx -> tx.insert(acme, "4711", Map.of("count", 0)));
    sync(rep);
    TransactionId order = commit(rep, tx -> tx.add(tx.resolve("/west/acme/4711"), "count", 1));
    restoreBackup(backup);
    List.of(rep, office).forEach(this::sync);

    office.getDevice().dismiss(order, listInbox());
    syncInOrder(office, warehouse, rep);

    assertThat(getNumber("/west/acme/4711", "count")).isZero();
    assertThat(rep.getDevice().getRefusals()).isEmpty();
  }

  @Test
  void pendingRetryReplacesNoDismissal() {
    TransactionId refused = createRefusal();
    BackupOperator.Backup backup = createBackup();
    TransactionId dismissal = office.getDevice().dismiss(refused, listInbox()).id();
    TransactionId retry = queueRetry(createRetry(refused));

    restoreBackup(backup);
    sync(office);

    assertRefused(retry, GuardFailure.ALREADY_RESOLVED, dismissal);
  }

  /** Restores a backup that lacks a retry by {@code retrier}, and the delivery that it needs. */
  private TransactionId restoreWithWaitingRetry(
      SimulatedDevice warehouse, SimulatedDevice retrier, boolean hasPendingDismissal) {
    commit(office, tx -> tx.add(bolt, "stock", -10));
    TransactionId refused =
        queue(
            tx -> {
              tx.add(acme, "stock", 5);
              tx.add(bolt, "stock", -10, Bounds.atLeast(0));
            });
    sync(rep);
    BackupOperator.Backup backup = createBackup();
    if (hasPendingDismissal) {
      office.getDevice().dismiss(refused, listInbox());
    }
    commit(warehouse, tx -> tx.add(bolt, "stock", 10));
    sync(retrier);
    retrier.getDevice().retry(createRetry(refused));
    List.of(retrier, rep).forEach(this::sync);
    assertThat(getNumber("/west/acme", "stock")).isEqualTo(15);
    restoreBackup(backup);
    return refused;
  }

  private TransactionId createRefusal() {
    TransactionId refused = queueRefused(tx -> tx.add(acme, "stock", 5));
    sync(rep);
    return refused;
  }
}
