package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Principal;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A resend waits only for the work that it needs. */
class ReceiptScriptTest extends ScriptedTestBase {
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
  void forwardedEnsureListsTheEndedNodeThatHadItsName() {
    NodeId endedOrders = shareEnsured(bolt, "orders");
    createBackup();
    commit(office, tx -> tx.delete(endedOrders));
    commit(office, tx -> tx.insert(bolt, "orders", Map.of()));
    commit(office, tx -> tx.merge(acme, bolt));

    TransactionId order = queue(tx -> tx.insert(tx.ensure(acme, "orders"), "4711", Map.of()));

    assertCommitted(order);
    assertThat(getVerdict(order).getReceipt().getEndedNodesList())
        .containsExactlyInAnyOrder(acme.toBytes(), endedOrders.toBytes());
  }

  @Test
  void forwardedEnsureWaitsForTheDeleteOfTheNodeThatHadItsName() {
    SimulatedDevice warehouse = addDevice(Principal.createAdministrator("warehouse"));
    NodeId endedOrders = shareEnsured(bolt, "orders");
    BackupOperator.Backup backup = createBackup();
    commit(office, tx -> tx.delete(endedOrders));
    commit(office, tx -> tx.insert(bolt, "orders", Map.of()));
    sync(warehouse);
    commit(warehouse, tx -> tx.merge(acme, bolt));
    assertCommitted(queue(tx -> tx.insert(tx.ensure(acme, "orders"), "4711", Map.of())));

    restoreBackup(backup);
    SimulatedDevice clerk = addDevice(Principal.createAdministrator("clerk"));
    sync(clerk);
    commit(clerk, tx -> tx.merge(acme, bolt));
    List.of(rep, office, rep, rep).forEach(this::sync);

    assertThat(findId("/east/bolt/orders")).isNotEqualTo(endedOrders);
    assertThat(findId("/east/bolt/orders/4711")).isNotNull();
  }

  @Test
  void resendThatAlsoNamesAnEndedNodeCommitsOnceItsMissingNodeArrives() {
    SimulatedDevice warehouse = addDevice(Principal.createAdministrator("warehouse"));
    BackupOperator.Backup backup = createBackup();
    commit(warehouse, tx -> tx.insert(east, "cole", Map.of()));
    sync(rep);
    commit(
        rep,
        tx -> {
          tx.rename(contact, "buyer");
          tx.insert(tx.resolve("/east/cole"), "4711", Map.of());
        });
    sync(office);
    commit(office, tx -> tx.rename(contact, "former"));
    commit(office, tx -> tx.delete(contact));
    restoreBackup(backup);
    sync(office);
    exhaustUndelayedAttempts();

    List.of(warehouse, rep).forEach(this::sync);

    assertThat(findId("/east/cole/4711")).isNotNull();
  }

  @Test
  void supersededResendCommitsOnceItsMissingNodeArrives() {
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.insert(east, "draft", Map.of()));
    commit(rep, tx -> tx.rename(tx.resolve("/east/draft"), "coal"));
    sync(office);
    commit(office, tx -> tx.rename(tx.resolve("/east/coal"), "cole"));
    restoreBackup(backup);
    exhaustUndelayedAttempts();

    List.of(office, rep).forEach(this::sync);

    assertThat(rep.getDevice().getRefusals()).isEmpty();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void resendCommitsOnceItsMissingNodeHasArrivedAndEnded() {
    resendEditOfShortLivedNode(/* delayMillis= */ 0);

    assertThat(rep.getDevice().getRefusals()).isEmpty();
  }

  @Test
  void resendCommitsAfterItsIntervalIfItsMissingNodeHasArrivedAndEnded() {
    resendEditOfShortLivedNode(/* delayMillis= */ 60_000);

    assertThat(rep.getDevice().getRefusals()).isEmpty();
  }

  private void resendEditOfShortLivedNode(int delayMillis) {
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.insert(east, "draft", Map.of()));
    commit(rep, tx -> tx.set(tx.resolve("/east/draft"), "status", "open"));
    sync(office);
    commit(office, tx -> tx.set(tx.resolve("/east/draft"), "status", "void"));
    commit(office, tx -> tx.delete(tx.resolve("/east/draft")));
    restoreBackup(backup);
    exhaustUndelayedAttempts();
    sync(office);
    simulation.runFor(delayMillis);
    // Intervals are measured by watermarks, which only commits advance.
    commit(office, tx -> tx.add(bolt, "visits", 1));
    sync(rep);
  }

  private void exhaustUndelayedAttempts() {
    for (int syncCount = 0; syncCount < 8; syncCount++) {
      simulation.runFor(5000);
      sync(rep);
    }
    assertThat(rep.getDevice().getRefusals()).hasSize(1);
  }
}
