package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.core.NodeId;
import io.nomadtree.server.auth.Principal;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Work that returns after a restore before the work which its view had shown. */
class SuccessorScriptTest extends ScriptedTestBase {
  private NodeId account;

  @Test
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
  void orderStaysInAnEnsuredNodeThatWasReopenedAfterAMerge() {
    SimulatedDevice clerk = addDevice(Principal.createAdministrator("clerk"));
    NodeId orders = shareEnsured(acme, "orders");
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.merge(orders, bolt));
    sync(clerk);
    commit(clerk, tx -> tx.ensure(acme, "orders"));
    sync(rep);
    queue(tx -> tx.insert(orders, "4711", Map.of()));

    restoreAndSyncInOrder(backup, office, rep, clerk);

    assertThat(findId("/west/acme/orders/4711")).isNotNull();
  }

  @Test
  void pendingDeleteSurvivesAResentEnsure() {
    NodeId orders = shareEnsured(acme, "orders");
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.ensure(acme, "orders"));
    queue(tx -> tx.delete(orders));

    restoreAndSyncInOrder(backup, rep, office);

    assertThat(findId("/west/acme/orders")).isNull();
  }

  @Test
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

    restoreAndSyncInOrder(backup, office, clerk, rep);

    assertThat(rep.getDevice().getRefusals()).isEmpty();
  }

  @Test
  void waitingOrderFollowsAMergeIntoAnotherTerritory() {
    restrictRepToWest();
    BackupOperator.Backup backup = createBackup();
    share(tx -> account = tx.insert(acme, "branch", Map.of()));
    queue(tx -> tx.insert(account, "4711", Map.of()));
    commit(office, tx -> tx.mergeWithChildren(account, bolt));

    restoreAndSyncInOrder(backup, rep, office);

    assertThat(rep.getDevice().getRefusals()).isEmpty();
  }

  @Test
  void editsThatReturnToTheFirstValueFollowTheWaitingOrder() {
    queueWaitingOrder(tx -> tx.set(acme, "note", "a"));
    queue(tx -> tx.set(acme, "note", "b"));
    queue(tx -> tx.set(acme, "note", null));

    syncWaitingOrder();

    assertThat(getNode("/west/acme").getText("note")).isNull();
  }

  @Test
  void waitingAdditionIsNotAppliedToAnOwnLaterEdit() {
    commit(rep, tx -> tx.set(acme, "stock", 20));
    queueWaitingOrder(tx -> tx.add(acme, "stock", -5));
    queue(tx -> tx.set(acme, "stock", 100));

    syncWaitingOrder();

    assertThat(getNumber("/west/acme", "stock")).isEqualTo(100);
  }

  @Test
  void automaticRetryDoesNotUndoAnOwnLaterMoveOrRename() {
    queueWaitingOrder(
        tx -> {
          tx.move(contact, bolt);
          tx.rename(contact, "buyer");
        });
    queue(tx -> tx.move(contact, acme));
    queue(tx -> tx.rename(contact, "contact"));

    syncWaitingOrder();

    assertThat(findId("/west/acme/contact")).isEqualTo(contact);
  }

  @Test
  void automaticRetryDoesNotOverwriteTheEditOfAnOwnLaterOrder() {
    queueWaitingOrder(tx -> tx.set(acme, "stock", 7));
    queue(
        tx -> {
          tx.insert(acme, "4712", Map.of());
          tx.set(acme, "stock", 10);
        });

    syncWaitingOrder();

    assertThat(getNumber("/west/acme", "stock")).isEqualTo(10);
  }

  @Test
  void orderThatSetsAnotherValueDoesNotWait() {
    queueWaitingOrder(tx -> tx.set(acme, "lastOrder", "4711"));

    assertCommitted(
        queue(
            tx -> {
              tx.insert(acme, "4712", Map.of());
              tx.set(acme, "lastOrder", "4712");
            }));
  }

  @Test
  void orderWaitsForTheReopeningOfANodeWhoseMergeIsInTheBackup() {
    NodeId orders = shareEnsured(acme, "orders");
    share(tx -> tx.merge(orders, bolt));
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.ensure(acme, "orders"));
    queue(tx -> tx.insert(orders, "4711", Map.of()));

    restoreAndSyncInOrder(backup, rep, rep, rep, office);

    assertThat(findId("/west/acme/orders/4711")).isNotNull();
  }

  @Test
  void orderFollowsAMergeOfItsEnsuredParentAboveItsLostBase() {
    BackupOperator.Backup backup = createBackup();
    NodeId orders = shareEnsured(acme, "orders");
    queue(tx -> tx.insert(orders, "4711", Map.of()));
    commit(office, tx -> tx.merge(orders, bolt));

    restoreAndSyncInOrder(backup, rep, office);

    assertThat(findId("/east/bolt/4711")).isNotNull();
  }

  @Test
  void resentOrderCommitsAlthoughAPendingDeleteHasEndedItsFormerParent() {
    NodeId drafts = shareEnsured(acme, "drafts");
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.insert(tx.ensure(acme, "drafts"), "4711", Map.of()));
    share(tx -> tx.move(tx.resolve("/west/acme/drafts/4711"), bolt));
    queue(tx -> tx.delete(drafts));

    restoreAndSyncInOrder(backup, rep, office);

    assertThat(findId("/east/bolt/4711")).isNotNull();
  }

  @Test
  void pendingEnsureDoesNotBlockAnOrderThatReopenedItsNode() {
    NodeId orders = shareEnsured(acme, "orders");
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.delete(orders));
    share(tx -> tx.insert(tx.ensure(acme, "orders"), "4711", Map.of()));
    queue(tx -> tx.ensure(acme, "orders"));

    restoreAndSyncInOrder(backup, rep, office);

    assertThat(findId("/west/acme/orders/4711")).isNotNull();
  }

  @Test
  void resentMaximumIsNotDroppedBehindAPendingAddition() {
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.max(acme, "stock", 12));
    queue(tx -> tx.add(acme, "stock", 5));

    restoreAndSyncInOrder(backup, rep, office);

    assertThat(getNumber("/west/acme", "stock")).isEqualTo(15);
    assertThat(office.getDevice().getRefusals()).hasSize(1);
  }

  @Test
  void automaticRetryDoesNotOverwriteAValueThatWasChangedBackAfterAnOrder() {
    BackupOperator.Backup backup = createBackup();
    share(tx -> account = tx.insert(acme, "branch", Map.of()));
    restoreBackup(backup);
    upload(rep);
    queueDuringSync(
        tx -> {
          tx.insert(account, "4711", Map.of());
          tx.set(acme, "note", "a");
        });
    queue(
        tx -> {
          tx.insert(acme, "4712", Map.of());
          tx.set(acme, "note", "b");
        });
    queue(tx -> tx.set(acme, "note", null));

    List.of(rep, office, rep, rep).forEach(this::sync);

    assertThat(getNode("/west/acme").getText("note")).isNull();
    assertThat(rep.getDevice().getRefusals()).isEmpty();
  }

  @Test
  void maximumFollowsAnOwnWaitingAddition() {
    BackupOperator.Backup backup = createBackup();
    share(tx -> account = tx.insert(acme, "branch", Map.of()));
    queue(
        tx -> {
          tx.insert(account, "4711", Map.of());
          tx.add(acme, "stock", -2);
        });
    queue(tx -> tx.max(acme, "stock", 20));

    restoreAndSyncInOrder(backup, rep, office);

    assertThat(getNumber("/west/acme", "stock")).isEqualTo(20);
    assertThat(rep.getDevice().getRefusals()).hasSize(1);
  }

  @Test
  void retryIntervalElapsesInAnIdleCluster() {
    BackupOperator.Backup backup = createBackup();
    share(tx -> account = tx.insert(acme, "branch", Map.of()));
    queue(tx -> tx.insert(account, "4711", Map.of()));
    commit(office, tx -> tx.mergeWithChildren(account, bolt));
    restoreBackup(backup);
    for (int syncCount = 0; syncCount < 8; syncCount++) {
      simulation.runFor(2000);
      sync(rep);
    }
    sync(office);

    simulation.runFor(60_000);
    List.of(rep, rep).forEach(this::sync);

    assertThat(findId("/east/bolt/4711")).isNotNull();
  }

  @Test
  void waitingOrderHasNoEffectOnWhatALaterOrderOverwroteAlsoAfterASecondRestore() {
    BackupOperator.Backup backup =
        queueWaitingOrder(
            tx -> {
              tx.set(acme, "note", "a");
              tx.add(acme, "visits", 1);
            });
    queue(
        tx -> {
          tx.insert(acme, "4712", Map.of());
          tx.set(acme, "note", "b");
          tx.set(acme, "visits", 100);
        });
    queue(tx -> tx.set(acme, "note", null));

    syncWaitingOrder();
    assertThat(getNumber("/west/acme", "visits")).isEqualTo(100);
    restoreAndSyncInOrder(backup, office, rep);

    assertThat(rep.getDevice().getRefusals()).isEmpty();
    assertThat(getNode("/west/acme").getText("note")).isNull();
    assertThat(getNumber("/west/acme", "visits")).isEqualTo(100);
  }

  @Test
  void editThatHasNotSeenAWaitingAdditionDoesNotSupersedeIt() {
    queueWaitingOrder(tx -> tx.add(acme, "stock", -5));
    sync(rep);
    queue(tx -> tx.set(acme, "stock", 100));

    syncWaitingOrder();

    assertThat(getNumber("/west/acme", "stock")).isEqualTo(95);
  }

  @Test
  void dependentOfAWaitingOrderHasNoEffectOnWhatALaterOrderOverwrote() {
    queueWaitingOrder(tx -> tx.insert(acme, "visit", Map.of()));
    queue(
        tx -> {
          tx.insert(tx.resolve("/west/acme/visit"), "line", Map.of());
          tx.add(acme, "visits", 1);
        });
    queue(
        tx -> {
          tx.insert(acme, "4712", Map.of());
          tx.set(acme, "visits", 100);
        });

    syncWaitingOrder();

    assertThat(rep.getDevice().getRefusals()).isEmpty();
    assertThat(getNumber("/west/acme", "visits")).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitingMoveOrRenameHasNoEffectBehindAFollowerThatUndidIt(boolean isMove) {
    Consumer<TransactionBuilder> edit =
        isMove ? tx -> tx.move(contact, bolt) : tx -> tx.rename(contact, "buyer");
    BackupOperator.Backup backup = queueWaitingOrder(edit);
    queue(isMove ? tx -> tx.move(contact, acme) : tx -> tx.rename(contact, "contact"));
    // The follower then finds the position that it has observed, and does not wait.
    SimulatedDevice clerk = addDevice(Principal.createAdministrator("clerk"));
    commit(clerk, edit);

    syncWaitingOrder();
    assertThat(findId("/west/acme/contact")).isEqualTo(contact);
    restoreAndSyncInOrder(backup, office, clerk, rep);

    assertThat(findId("/west/acme/contact")).isEqualTo(contact);
    assertThat(findId("/west/acme/branch/4711")).isNotNull();
  }

  /** Queues an order for a lost account, with {@code edit}. Later work has the new epoch. */
  private BackupOperator.Backup queueWaitingOrder(Consumer<TransactionBuilder> edit) {
    BackupOperator.Backup backup = createBackup();
    share(tx -> account = tx.insert(acme, "branch", Map.of()));
    restoreBackup(backup);
    upload(rep);
    queueDuringSync(edit.andThen(tx -> tx.insert(account, "4711", Map.of())));
    return backup;
  }

  private void syncWaitingOrder() {
    List.of(rep, rep, office, rep, rep).forEach(this::sync);
    assertThat(findId("/west/acme/branch/4711")).isNotNull();
    assertThat(rep.getDevice().getRefusals()).isEmpty();
  }
}
