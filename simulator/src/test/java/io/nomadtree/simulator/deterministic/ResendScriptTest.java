package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Bounds;
import io.nomadtree.client.Fallback;
import io.nomadtree.client.NodeReference;
import io.nomadtree.client.Retry;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Principal;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/** Lost work returns in another order than it had committed, and commits without a person. */
class ResendScriptTest extends ScriptedTestBase {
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
    syncInOrder(office, rep);

    assertThat(findId("/east/bolt/4711")).isEqualTo(order);
    assertThat(findId("/west/acme")).isNull();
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

    syncInOrder(warehouse, rep);
    assertWaits(sale, GuardFailure.NODE_MISSING);
    assertThat(rep.getDevice().getRefusals()).hasSize(1);
    syncInOrder(office, rep, warehouse);

    assertThat(findId("/west/dora/4711")).isEqualTo(order);
    assertThat(getNode("/west/dora/4711").getText("status")).isEqualTo("shipped");
    assertThat(cluster.getCoverage().getDecisions().listRetries())
        .filteredOn(record -> record.getVerdict().getStatus() == VerdictStatus.COMMITTED)
        .filteredOn(record -> record.getTransaction().getFirstAttempt().equals(sale))
        .hasSize(1);
    assertInboxIsEmpty();
  }

  @Test
  void waitingOrderCommitsAlthoughItsDeviceDoesNotSyncAgain() {
    BackupOperator.Backup backup = createBackup();
    share(tx -> account = tx.insert(west, "dora", Map.of()));
    TransactionId sale = commit(rep, tx -> order = tx.insert(account, "4711", Map.of()));
    restoreBackup(backup);
    assertInvalid(sale, ErrorCode.BASE_LOST);

    syncInOrder(office);

    assertThat(office.getDevice().read(view -> view.getNode(order)).parent()).isEqualTo(account);
    assertThat(listInbox()).isEmpty();
  }

  @Test
  void additionsOfSeveralDevicesCommitInAnyOrder() {
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.add(tx.ensure(acme, "totals"), "count", 1));
    commit(rep, tx -> tx.add(tx.ensure(acme, "totals"), "count", 2));
    queue(tx -> tx.add(tx.ensure(acme, "totals"), "count", 4));

    restoreAndSyncInOrder(backup, rep, office);

    assertThat(getNumber("/west/acme/totals", "count")).isEqualTo(7);
    assertInboxIsEmpty();
  }

  @Test
  void editsOfOneFieldCommitInTheirOriginalOrder() {
    SimulatedDevice clerk = addDevice(Principal.createAdministrator("clerk"));
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.set(acme, "phone", "2"));
    commit(rep, tx -> tx.set(acme, "phone", "3"));
    sync(clerk);
    commit(clerk, tx -> tx.set(acme, "phone", "4"));

    restoreAndSyncInOrder(backup, clerk, rep, office);

    assertThat(getNode("/west/acme").getText("phone")).isEqualTo("4");
    assertInboxIsEmpty();
  }

  @Test
  void backorderStaysOneAlthoughTheStockWouldSuffice() {
    BackupOperator.Backup backup = createBackup();
    commit(office, tx -> tx.add(acme, "stock", -10));
    TransactionId sale = commit(rep, tx -> addOrder(tx, 5));

    restoreAndSyncInOrder(backup, rep, office);

    assertThat(getVerdict(sale).getFallbackIndexesList()).containsExactly(1);
    assertThat(getVerdict(sale).getNewFallbackIndexesList()).isEmpty();
    assertThat(getNumber("/west/acme", "stock")).isZero();
    assertInboxIsEmpty();
  }

  @Test
  void orderWhoseRestockIsMissingReportsItsNewFallback() {
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.add(acme, "stock", 10));
    TransactionId sale = commit(rep, tx -> addOrder(tx, 15));

    restoreAndSyncInOrder(backup, rep, office);

    assertThat(getVerdict(sale).getNewFallbackIndexesList()).containsExactly(1);
    assertThat(getNode("/west/acme/4711").getText("status")).isEqualTo("backorder");
    assertThat(getNumber("/west/acme", "stock")).isEqualTo(20);
  }

  @CartesianTest
  void equalEditsCommitInAnyOrder(
      @CartesianTest.Values(strings = {"set", "move", "rename"}) String kind,
      @CartesianTest.Values(booleans = {false, true}) boolean isReversed) {
    BackupOperator.Backup backup = createBackup();
    Consumer<TransactionBuilder> edit =
        tx -> {
          switch (kind) {
            case "set" -> tx.set(acme, "phone", "2");
            case "move" -> tx.move(acme, east);
            default -> tx.rename(acme, "acme-ltd");
          }
        };
    commit(rep, tx -> tx.add(bolt, "visits", 1));
    commit(office, edit);
    commit(rep, edit);

    restoreAndSyncInOrder(backup, isReversed ? rep : office, isReversed ? office : rep);

    assertInboxIsEmpty();
  }

  @Test
  void editThatHadSeenAnEqualOneWaitsForTheEditBetweenThem() {
    SimulatedDevice clerk = addDevice(Principal.createAdministrator("clerk"));
    BackupOperator.Backup backup = createBackup();
    commit(office, tx -> tx.set(acme, "phone", "2"));
    sync(clerk);
    commit(clerk, tx -> tx.set(acme, "phone", "3"));
    sync(rep);
    commit(rep, tx -> tx.set(acme, "phone", "2"));

    restoreAndSyncInOrder(backup, office, rep, clerk);

    assertThat(getNode("/west/acme").getText("phone")).isEqualTo("2");
    assertInboxIsEmpty();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void editBetweenTwoConcurrentEqualOnesCommits() {
    SimulatedDevice clerk = addDevice(Principal.createAdministrator("clerk"));
    BackupOperator.Backup backup = createBackup();
    commit(office, tx -> tx.set(acme, "phone", "2"));
    sync(clerk);
    commit(clerk, tx -> tx.set(acme, "phone", "1"));
    commit(rep, tx -> tx.set(acme, "phone", "2"));

    restoreAndSyncInOrder(backup, office, rep, clerk);

    assertInboxIsEmpty();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void editOfAnUncarriedFieldCommitsIfNothingElseHasWrittenIt() {
    rep.getDevice().subscribe(List.of(Subscription.newBuilder().setPath("/").setDepth(1).build()));
    BackupOperator.Backup backup = createBackup();
    commit(rep, tx -> tx.add(west, "visits", 1));
    commit(rep, tx -> tx.set(acme, "phone", "2"));

    restoreAndSyncInOrder(backup, rep);

    assertInboxIsEmpty();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void skipOrConsentRestoresASetThatReturnsBehindALaterMaximum() {
    BackupOperator.Backup backup = createBackup();
    TransactionId correction = commit(rep, tx -> tx.set(acme, "stock", 5));
    commit(office, tx -> tx.max(acme, "stock", 8));
    restoreAndSyncInOrder(backup, office, rep);
    int afterSkip = getNumber("/west/acme", "stock");

    Retry retry = createRetry(correction);
    rep.getDevice().previewRetry(retry).forEach(retry::consent);
    var _ = getVerdict(queueRetry(retry));

    assertThat(List.of(afterSkip, getNumber("/west/acme", "stock"))).contains(8);
  }

  @CartesianTest
  void workThatReliesOnHistoryWaitsOnlyIfItsViewIsLost(
      @CartesianTest.Values(strings = {"uncarriedField", "uncarriedChild", "referencedNode"})
          String kind,
      @CartesianTest.Values(booleans = {false, true}) boolean isViewLost) {
    rep.getDevice()
        .subscribe(
            List.of(
                Subscription.newBuilder()
                    .setPath("/")
                    .setDepth(kind.equals("uncarriedField") ? 1 : 2)
                    .build()));
    share(tx -> tx.set(east, "partner", NodeReference.live(bolt)));
    BackupOperator.Backup backup = createBackup();
    if (isViewLost) {
      commit(rep, tx -> tx.add(west, "visits", 1));
    }
    TransactionId id =
        commit(
            rep,
            tx -> {
              switch (kind) {
                case "uncarriedField" -> tx.set(acme, "phone", "2");
                case "uncarriedChild" -> tx.delete(acme);
                default -> tx.delete(bolt);
              }
            });

    restoreAndSyncInOrder(backup, rep);

    assertThat(listInbox())
        .extracting(entry -> entry.getTransaction().getId())
        .isEqualTo(isViewLost ? List.of(id) : List.of());
  }

  @Test
  void retryByTheOfficeWaitsForItsFirstAttempt() {
    BackupOperator.Backup backup = createBackup();
    TransactionId refused = queueRefused(tx -> order = tx.insert(acme, "4711", Map.of()));
    sync(rep);
    office.getDevice().retry(createRetry(refused));
    sync(office);
    restoreAndSyncInOrder(backup, office, rep);

    assertThat(findId("/west/acme/4711")).isEqualTo(order);
    assertInboxIsEmpty();
  }

  @Test
  void serverRepeatsTheAttemptThatHadCommitted() {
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

    restoreAndSyncInOrder(backup, office, rep);

    assertThat(getNumber("/west/acme", "stock")).isEqualTo(15);
  }

  @Test
  void dismissalWaitsForItsRefusal() {
    BackupOperator.Backup backup = createBackup();
    TransactionId refused = queueRefused(_ -> {});
    sync(rep);
    office.getDevice().dismiss(refused, rep.getDevice().getRefusals());
    sync(office);

    restoreAndSyncInOrder(backup, office, rep);

    assertThat(rep.getDevice().getRefusals()).isEmpty();
  }

  @Test
  void retryEndsIfANewerBackupHoldsItsFirstAttempt() {
    BackupOperator.Backup older = createBackup();
    share(tx -> account = tx.insert(west, "dora", Map.of()));
    commit(rep, tx -> tx.add(account, "total", 10));
    BackupOperator.Backup newer = createBackup();
    restoreBackup(older);
    syncInOrder(rep, office);
    restoreBackup(newer);

    syncInOrder(office, rep);

    assertThat(getNumber("/west/dora", "total")).isEqualTo(10);
    assertInboxIsEmpty();
  }

  @Test
  void resendCommitsAlthoughItsDeviceNeverDownloadedInTheLostEpoch() {
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.set(acme, "phone", "2"));
    restoreBackup(backup);
    sync(office);
    TransactionId edit = queue(tx -> tx.set(acme, "phone", "3"));
    upload(rep);

    restoreAndSyncInOrder(backup, office);

    assertCommitted(edit);
  }

  @Test
  void deleteDoesNotWaitForANodeThatOnlyAFailedMovePutInItsSubtree() {
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.insert(east, "cole", Map.of()));
    NodeId cole = findId("/east/cole");
    queueRefused(
        tx -> {
          tx.move(cole, contact);
          tx.expectChildren(contact);
          tx.move(cole, east);
        });
    TransactionId deletion = queue(tx -> tx.delete(contact));
    assertCommitted(deletion);

    restoreBackup(backup);
    sync(rep);

    assertThat(findId("/west/acme/contact")).isNull();
  }

  @Test
  void pendingOrderFollowsAMergeOfItsLostAccount() {
    BackupOperator.Backup backup = createBackup();
    share(tx -> account = tx.insert(west, "dora", Map.of()));
    queue(tx -> tx.insert(tx.ensure(account, "orders"), "4711", Map.of()));
    commit(office, tx -> tx.mergeWithChildren(account, bolt));

    restoreAndSyncInOrder(backup, rep, office);

    assertThat(findId("/east/bolt/orders/4711")).isNotNull();
  }

  @Test
  void orderCommitsIfTheDeviceThatFirstUsedItsNameNeverReturns() {
    BackupOperator.Backup backup = createBackup();
    share(tx -> account = tx.insert(acme, "4711", Map.of()));
    share(tx -> tx.delete(account));
    commit(rep, tx -> tx.insert(acme, "4711", Map.of()));

    restoreAndSyncInOrder(backup, rep);

    assertThat(findId("/west/acme/4711")).isNotNull();
  }

  @Test
  void orderCommitsAlthoughTheCreatorOfItsPinnedNodeDoesNotReturn() {
    SimulatedDevice warehouse = addDevice(Principal.createAdministrator("warehouse"));
    BackupOperator.Backup backup = createBackup();
    commit(warehouse, tx -> tx.insert(bolt, "terms", Map.of()));
    share(tx -> tx.insert(west, "cole", Map.of()));
    NodeReference terms = NodeReference.pinned(findId("/east/bolt/terms"));
    queue(tx -> tx.insert(tx.resolve("/west/cole"), "4711", Map.of("terms", terms)));

    restoreAndSyncInOrder(backup, rep, office);

    assertThat(findId("/west/cole/4711")).isNotNull();
  }

  @Test
  void orderWaitsForTheOwnWorkThatInsertsItsPinnedNode() {
    SimulatedDevice warehouse = addDevice(Principal.createAdministrator("warehouse"));
    BackupOperator.Backup backup = createBackup();
    commit(warehouse, tx -> tx.insert(west, "dale", Map.of()));
    share(tx -> tx.insert(west, "cole", Map.of()));
    queue(tx -> tx.insert(tx.resolve("/west/dale"), "terms", Map.of()));
    queue(
        tx -> {
          NodeId terms = tx.resolve("/west/dale/terms");
          tx.insert(tx.resolve("/west/cole"), "4711", Map.of("terms", NodeReference.pinned(terms)));
        });

    restoreAndSyncInOrder(backup, rep, office);
    assertThat(findId("/west/cole/4711")).isNull();

    syncInOrder(warehouse, rep);
    assertThat(findId("/west/cole/4711")).isNotNull();
  }

  private void addOrder(TransactionBuilder tx, int quantity) {
    NodeId line = tx.insert(acme, "4711", Map.of());
    tx.add(acme, "stock", -quantity, Bounds.atLeast(0), Fallback.set(line, "status", "backorder"));
  }
}
