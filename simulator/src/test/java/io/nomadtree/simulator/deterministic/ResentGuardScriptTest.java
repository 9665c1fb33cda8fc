package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.NodeReference;
import io.nomadtree.client.Retry;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Resends of work whose guards compare with partial scopes, equal values and expectations. */
class ResentGuardScriptTest extends ScriptedTestBase {
  private static final long RETRY_PASS_MILLIS = 3000;

  private NodeId account;
  private NodeId order;

  @Test
  void orderOutsideTheSubscriptionsCommitsAfterItsAccount() {
    rep.getDevice().subscribe("/east");
    BackupOperator.Backup backup = createBackup();
    share(tx -> account = tx.insert(west, "dora", Map.of()));
    TransactionId sale = commit(rep, tx -> order = tx.insert(account, "4711", Map.of()));
    restoreBackup(backup);

    assertInvalid(sale, ErrorCode.BASE_LOST);
    sync(office);
    simulation.runFor(RETRY_PASS_MILLIS);
    List.of(rep, office).forEach(this::sync);

    assertThat(office.getDevice().read(view -> view.getNode(order)).parent()).isEqualTo(account);
    assertInboxIsEmpty();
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
  void secondOfTwoEqualDeletesWaits() {
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.add(bolt, "stock", 1));
    List<TransactionId> edits = new ArrayList<>();
    for (SimulatedDevice device : List.of(office, rep)) {
      edits.add(
          commit(
              device,
              tx -> {
                tx.set(acme, "phone", "2");
                tx.delete(contact);
              }));
    }
    restoreBackup(backup);

    List.of(office, rep).forEach(this::sync);

    assertThat(assertWaits(edits.getLast(), GuardFailure.NODE_ENDED).getOperationIndex()).isOne();
    assertThat(getNode("/west/acme").getText("phone")).isEqualTo("2");
    assertThat(findId("/west/acme/contact")).isNull();
    assertCommitted(queueRetry(createRetry(edits.getLast()).skipOperation(0).skipOperation(1)));
    assertInboxIsEmpty();
  }

  @Test
  void expectationWaitsBehindALaterResendAndBehindNewWork() {
    BackupOperator.Backup backup = createBackup();
    TransactionId quoted = commit(rep, tx -> tx.expectEquals(acme, "phone", "1"));
    TransactionId counted = commit(rep, tx -> tx.expectEquals(bolt, "stock", 10));
    commit(office, tx -> tx.set(acme, "phone", "2"));
    restoreBackup(backup);
    sync(office);
    commit(office, tx -> tx.add(bolt, "stock", 1));

    sync(rep);

    assertWaits(quoted, GuardFailure.PREDICATE_FALSE);
    assertWaits(counted, GuardFailure.PREDICATE_FALSE);
    assertCommitted(queueRetry(createRetry(quoted).skipOperation(0)));
  }

  @Test
  void editOfAnUncarriedFieldWaitsIfItsViewIsLost() {
    rep.getDevice().subscribe("/east");
    BackupOperator.Backup backup = createBackup();
    commit(rep, tx -> tx.add(bolt, "stock", 1));
    TransactionId edit = commit(rep, tx -> tx.set(acme, "phone", "2"));
    restoreBackup(backup);

    sync(rep);

    assertWaits(edit, GuardFailure.VALUE_CHANGED);
    retryWithConsent(edit);
    assertThat(getNode("/west/acme").getText("phone")).isEqualTo("2");
  }

  @Test
  void mergeOfAReferencedNodeWaitsIfItsViewIsLost() {
    share(tx -> tx.set(east, "partner", NodeReference.live(acme)));
    BackupOperator.Backup backup = createBackup();
    commit(rep, tx -> order = tx.insert(acme, "4711", Map.of()));
    TransactionId merge = commit(rep, tx -> tx.mergeWithChildren(acme, bolt));
    restoreBackup(backup);

    sync(rep);

    assertWaits(merge, GuardFailure.UNSEEN_CHANGE);
    assertThat(findId("/west/acme/4711")).isEqualTo(order);
    retryWithConsent(merge);
    assertThat(findId("/east/bolt/4711")).isEqualTo(order);
  }

  @Test
  void deleteOfAPartlyCarriedSubtreeWaitsIfItsViewIsLost() {
    rep.getDevice().subscribe(List.of(Subscription.newBuilder().setPath("/").setDepth(2).build()));
    BackupOperator.Backup backup = createBackup();
    commit(rep, tx -> tx.add(bolt, "stock", 1));
    TransactionId delete = commit(rep, tx -> tx.delete(acme));
    restoreBackup(backup);

    sync(rep);

    assertWaits(delete, GuardFailure.UNSEEN_CHANGE);
    assertThat(findId("/west/acme")).isEqualTo(acme);
    retryWithConsent(delete);
    assertThat(findId("/west/acme")).isNull();
  }

  @Test
  void deleteSparesAnUncarriedChildWhoseMoveIsLost() {
    share(tx -> order = tx.insert(acme, "4711", Map.of()));
    rep.getDevice().subscribe(List.of(Subscription.newBuilder().setPath("/").setDepth(2).build()));
    sync(rep);
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.move(order, bolt));
    TransactionId delete = commit(rep, tx -> tx.delete(acme));

    restoreAndSyncInOrder(backup, rep, office);

    assertWaits(delete, GuardFailure.UNSEEN_CHANGE);
    retryWithConsent(delete);
    assertThat(findId("/west/acme")).isNull();
    assertThat(findId("/east/bolt/4711")).isEqualTo(order);
  }

  /** Widens the rep's scope, so that it can list what its retry overwrites. */
  private void retryWithConsent(TransactionId id) {
    rep.getDevice().subscribe("/");
    sync(rep);
    Retry retry = createRetry(id);
    rep.getDevice().previewRetry(retry).forEach(retry::consent);
    assertCommitted(queueRetry(retry));
    assertInboxIsEmpty();
  }
}
