package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The known issues of work that returns before the resends which its view had shown. */
class PendingWorkGapScriptTest extends ScriptedTestBase {
  private NodeId account;

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void pendingOrderFollowsADownloadedMergeOfItsEnsuredParent() {
    NodeId orders = shareEnsured(acme, "orders");
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.merge(orders, bolt));
    queue(tx -> tx.insert(orders, "4711", Map.of()));

    restoreAndSyncInOrder(backup, office, rep);

    assertThat(findId("/east/bolt/4711")).isNotNull();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void pendingDeleteSurvivesTheEnsureOfAResentOrder() {
    NodeId drafts = shareEnsured(acme, "drafts");
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.insert(tx.ensure(acme, "drafts"), "4711", Map.of()));
    share(tx -> tx.move(tx.resolve("/west/acme/drafts/4711"), bolt));
    queue(tx -> tx.delete(drafts));

    restoreAndSyncInOrder(backup, rep, office);

    assertThat(findId("/west/acme/drafts")).isNull();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void resentOrderCommitsBehindAPendingDeleteOfItsFormerParent() {
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.insert(contact, "4711", Map.of()));
    share(tx -> tx.move(tx.resolve("/west/acme/contact/4711"), bolt));
    queue(tx -> tx.delete(contact));

    restoreAndSyncInOrder(backup, rep, office);

    assertThat(findId("/east/bolt/4711")).isNotNull();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void resentOrderCommitsBehindAnEnsureThatAPendingDeleteSuperseded() {
    NodeId drafts = shareEnsured(acme, "drafts");
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.ensure(acme, "drafts"));
    share(tx -> tx.insert(drafts, "4711", Map.of()));
    share(tx -> tx.move(tx.resolve("/west/acme/drafts/4711"), bolt));
    queue(tx -> tx.delete(drafts));

    restoreAndSyncInOrder(backup, rep, office);

    assertThat(findId("/east/bolt/4711")).isNotNull();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void resentOrderWithAnIneffectiveMaximumCommitsBehindAPendingAddition() {
    BackupOperator.Backup backup = createBackup();
    share(
        tx -> {
          tx.insert(acme, "4711", Map.of());
          tx.max(acme, "stock", 0);
        });
    queue(tx -> tx.add(acme, "stock", -1));

    restoreAndSyncInOrder(backup, rep, office);

    assertThat(findId("/west/acme/4711")).isNotNull();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void orderThatNeedsAnEditCommitsIfEarlierWaitingWorkNeverDoes() {
    commit(rep, tx -> tx.set(acme, "stock", 20));
    BackupOperator.Backup backup = createBackup();
    share(tx -> account = tx.insert(acme, "branch", Map.of()));
    restoreBackup(backup);
    upload(rep);
    queueDuringSync(
        tx -> {
          tx.insert(account, "4711", Map.of());
          tx.add(acme, "stock", -1);
        });
    queue(tx -> tx.set(acme, "stock", 100));
    queue(
        tx -> {
          tx.expectEquals(acme, "stock", 100);
          tx.insert(acme, "4712", Map.of());
        });

    List.of(rep, rep, rep).forEach(this::sync);

    assertThat(findId("/west/acme/4712")).isNotNull();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void resentEnsureReopensANodeThatWasDeletedBetweenTwoRestores() {
    NodeId orders = shareEnsured(acme, "orders");
    BackupOperator.Backup backup = createBackup();
    commit(office, tx -> tx.move(contact, tx.ensure(acme, "orders")));
    restoreAndSyncInOrder(backup, rep);
    simulation.runFor(60_000);
    commit(rep, tx -> tx.set(acme, "note", "a"));
    queue(tx -> tx.delete(orders));

    restoreAndSyncInOrder(backup, rep, office);

    assertThat(findId("/west/acme/orders/contact")).isEqualTo(contact);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void pendingEnsureSurvivesAResentDelete() {
    NodeId orders = shareEnsured(acme, "orders");
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.delete(orders));
    queue(tx -> tx.ensure(acme, "orders"));

    restoreAndSyncInOrder(backup, rep, office);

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

    restoreAndSyncInOrder(backup, rep, office);

    assertThat(findId("/west/acme/branch/4711")).isNotNull();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void orderCommitsIfTheDeviceThatFirstUsedItsNameNeverReturns() {
    BackupOperator.Backup backup = createBackup();
    share(tx -> account = tx.insert(acme, "4711", Map.of()));
    share(tx -> tx.delete(account));
    commit(rep, tx -> tx.insert(acme, "4711", Map.of()));

    restoreAndSyncInOrder(backup, rep);

    assertThat(findId("/west/acme/4711")).isNotNull();
  }
}
