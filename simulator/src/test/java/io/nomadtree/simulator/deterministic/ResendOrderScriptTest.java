package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Retry;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.server.auth.Principal;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Resends that arrive behind merges, or behind pending work, which had followed them. */
class ResendOrderScriptTest extends ScriptedTestBase {
  @Test
  void additionIsNotForwardedByALaterMerge() {
    BackupOperator.Backup backup = createBackup();
    commit(rep, tx -> tx.add(acme, "stock", 0));
    sync(office);
    commit(office, tx -> tx.merge(acme, east));

    restoreAndSync(backup);

    assertThat(getNode("/east").fields()).isEmpty();
  }

  @Test
  void resendDoesNotUndoAPendingMoveThatHadSeenIt() {
    restoreWithPendingRepetition(tx -> tx.move(acme, east), tx -> tx.move(acme, west));

    assertThat(findId("/east/acme")).isEqualTo(acme);
  }

  @Test
  void resendDoesNotUndoAPendingRenameThatHadSeenIt() {
    restoreWithPendingRepetition(tx -> tx.rename(acme, "apex"), tx -> tx.rename(acme, "acme"));

    assertThat(findId("/west/apex")).isEqualTo(acme);
  }

  @Test
  void resendDoesNotOverwriteTheRetryOfAPendingEditThatHadSeenIt() {
    SimulatedDevice clerk = addDevice(Principal.createAdministrator("clerk"));
    SimulatedDevice warehouse = addDevice(Principal.createAdministrator("warehouse"));
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.set(acme, "phone", "2"));
    commit(rep, tx -> tx.set(acme, "phone", "3"));
    sync(clerk);
    commit(clerk, tx -> tx.set(acme, "phone", "2"));
    sync(warehouse);
    warehouse.getDevice().transact(tx -> tx.set(acme, "phone", "3"));

    restoreBackup(backup);
    List.of(warehouse, office, warehouse, rep, clerk, rep).forEach(this::sync);

    assertThat(getNode("/west/acme").getText("phone")).isEqualTo("3");
  }

  @Test
  void resentMaximumDoesNotHideAPendingAdditionThatHadSeenIt() {
    SimulatedDevice warehouse = addDevice(Principal.createAdministrator("warehouse"));
    BackupOperator.Backup backup = createBackup();
    commit(rep, tx -> tx.max(acme, "stock", 20));
    sync(warehouse);
    warehouse.getDevice().transact(tx -> tx.add(acme, "stock", 5));

    restoreBackup(backup);
    List.of(warehouse, rep, rep).forEach(this::sync);

    assertThat(getNumber("/west/acme", "stock")).isEqualTo(15);
    assertThat(rep.getDevice().getRefusals()).isNotEmpty();
  }

  @Test
  void resendDoesNotUndoAPendingEditOfItsOwnStore() {
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.insert(east, "cask", Map.of()));
    queue(
        tx -> {
          tx.set(tx.resolve("/east/cask"), "phone", "9");
          tx.max(acme, "stock", 20);
        });
    upload(rep);
    queue(tx -> tx.min(acme, "stock", 15));

    restoreBackup(backup);
    List.of(rep, office, rep, rep).forEach(this::sync);

    assertThat(getNumber("/west/acme", "stock")).isLessThanOrEqualTo(15);
  }

  @Test
  void orderFollowsALaterMergeWithChildren() {
    BackupOperator.Backup backup = createBackup();
    commit(rep, tx -> tx.insert(tx.ensure(acme, "orders"), "4711", Map.of()));
    sync(office);
    commit(office, tx -> tx.mergeWithChildren(acme, bolt));

    restoreAndSync(backup);

    assertThat(findId("/east/bolt/orders/4711")).isNotNull();
  }

  @Test
  void additionWaitsForTheEnsureThatHadReopenedItsNode() {
    NodeId orders = shareEnsured(acme, "orders");
    share(tx -> tx.merge(orders, bolt));
    BackupOperator.Backup backup = createBackup();
    commit(rep, tx -> tx.ensure(acme, "orders"));
    sync(office);
    commit(office, tx -> tx.add(orders, "stock", 1));

    restoreAndSync(backup);

    assertThat(getNumber("/east/bolt", "stock")).isEqualTo(10);
    assertThat(getNumber("/west/acme/orders", "stock")).isEqualTo(1);
  }

  @Test
  void ensureDoesNotReopenWhatALaterMergeEnded() {
    NodeId orders = shareEnsured(acme, "orders");
    BackupOperator.Backup backup = createBackup();
    commit(rep, tx -> tx.ensure(acme, "orders"));
    sync(office);
    commit(office, tx -> tx.merge(orders, bolt));

    restoreAndSync(backup);

    assertThat(findId("/west/acme/orders")).isNull();
  }

  @Test
  void mergeDoesNotReopenANamesakeThatWasDeletedLater() {
    shareEnsured(acme, "orders");
    NodeId namesake = shareEnsured(bolt, "orders");
    BackupOperator.Backup backup = createBackup();
    commit(rep, tx -> tx.mergeWithChildren(acme, bolt));
    sync(office);
    commit(office, tx -> tx.delete(namesake));

    restoreAndSync(backup);

    assertThat(findId("/east/bolt/orders")).isNull();
  }

  @Test
  void mergeWaitsForTheDeleteOfWhatItHadReopened() {
    shareEnsured(acme, "orders");
    NodeId copy = shareEnsured(bolt, "orders");
    BackupOperator.Backup backup = createBackup();
    commit(rep, tx -> tx.delete(copy));
    sync(office);
    commit(office, tx -> tx.mergeWithChildren(acme, bolt));

    restoreAndSync(backup);

    assertThat(findId("/east/bolt/orders")).isEqualTo(copy);
  }

  @Test
  void deleteWaitsForTheMoveOfAChildThatItsDeviceDoesNotCarry() {
    share(tx -> tx.insert(acme, "4711", Map.of()));
    rep.getDevice().subscribe(List.of(Subscription.newBuilder().setPath("/").setDepth(2).build()));
    sync(rep);
    BackupOperator.Backup backup = createBackup();
    commit(office, tx -> tx.move(tx.resolve("/west/acme/4711"), bolt));
    queue(tx -> tx.delete(acme));
    sync(rep);

    restoreBackup(backup);
    List.of(rep, office, rep, rep).forEach(this::sync);

    rep = addDevice(Principal.createAdministrator("reader"));
    assertThat(findId("/east/bolt/4711")).isNotNull();
    assertThat(findId("/west/acme")).isNull();
  }

  @Test
  void automaticRetryRepeatsTheAttemptThatHadCommitted() {
    BackupOperator.Backup backup = createBackup();
    TransactionId refused = queueRefused(tx -> tx.add(acme, "stock", 5));
    sync(rep);
    List<TransactionRecord> refusals = rep.getDevice().getRefusals();
    Retry retry = Retry.of(refused, refusals);
    retry.skipOperation(1);
    office.getDevice().retry(retry);
    sync(office);
    retry.skipOperation(0);
    office.getDevice().retry(retry);
    sync(office);

    restoreAndSync(backup);

    assertThat(getNumber("/west/acme", "stock")).isEqualTo(15);
  }

  @Test
  void insertCommitsBehindALaterDeleteOfItsParent() {
    BackupOperator.Backup backup = createBackup();
    commit(rep, tx -> tx.insert(acme, "4711", Map.of()));
    commit(rep, tx -> tx.move(tx.resolve("/west/acme/4711"), bolt));
    sync(office);
    commit(office, tx -> tx.delete(acme));

    restoreAndSync(backup);

    assertThat(findId("/east/bolt/4711")).isNotNull();
  }

  @Test
  void dismissalWaitsForItsRefusal() {
    BackupOperator.Backup backup = createBackup();
    TransactionId refused = queueRefused(_ -> {});
    sync(rep);
    office.getDevice().dismiss(refused, rep.getDevice().getRefusals());
    sync(office);

    restoreAndSync(backup);

    assertThat(rep.getDevice().getRefusals()).isEmpty();
  }

  @Test
  void insertCommitsBehindALaterInsertOfItsName() {
    BackupOperator.Backup backup = createBackup();
    commit(rep, tx -> tx.insert(acme, "draft", Map.of()));
    commit(rep, tx -> tx.rename(tx.resolve("/west/acme/draft"), "4711"));
    sync(office);
    commit(office, tx -> tx.insert(acme, "draft", Map.of()));

    restoreAndSync(backup);

    assertThat(findId("/west/acme/4711")).isNotNull();
    assertThat(findId("/west/acme/draft")).isNotNull();
  }

  /**
   * A change and its reversal are lost. A device that saw both repeats the change, and returns
   * first.
   */
  private void restoreWithPendingRepetition(
      Consumer<TransactionBuilder> change, Consumer<TransactionBuilder> reversal) {
    SimulatedDevice warehouse = addDevice(Principal.createAdministrator("warehouse"));
    BackupOperator.Backup backup = createBackup();
    share(change);
    commit(rep, reversal);
    sync(warehouse);
    warehouse.getDevice().transact(change);
    restoreBackup(backup);
    List.of(warehouse, office, rep, office, rep).forEach(this::sync);
  }

  private void restoreAndSync(BackupOperator.Backup backup) {
    restoreBackup(backup);
    List.of(office, rep, office, rep).forEach(this::sync);
  }
}
