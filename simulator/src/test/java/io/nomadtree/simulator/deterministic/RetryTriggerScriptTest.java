package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Principal;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When the server retries an order whose account is lost, and what that retry must not undo. */
class RetryTriggerScriptTest extends ScriptedTestBase {
  private static final long MAX_BACKOFF_MILLIS = 70_000;

  private NodeId account;

  @Test
  void retriesInAnIdleClusterAfterALongWait() {
    BackupOperator.Backup backup = createBackup();
    share(tx -> account = tx.insert(acme, "branch", Map.of()));
    TransactionId order = queue(tx -> tx.insert(account, "4711", Map.of()));
    commit(office, tx -> tx.mergeWithChildren(account, bolt));
    restoreAndSyncInOrder(backup, rep);
    simulation.runFor(5 * MAX_BACKOFF_MILLIS);
    assertWaits(order, GuardFailure.NODE_MISSING);
    sync(office);

    simulation.runFor(MAX_BACKOFF_MILLIS);

    assertThat(listInbox()).isEmpty();
    sync(rep);
    assertThat(findId("/east/bolt/4711")).isNotNull();
  }

  @Test
  void overwritesNoEditThatWasMadeWhileTheWorkWaited() {
    BackupOperator.Backup backup = createBackup();
    share(tx -> account = tx.insert(acme, "branch", Map.of()));
    TransactionId order = commit(rep, tx -> addOrder(tx, "set"));
    restoreAndSyncInOrder(backup, rep);
    assertWaits(order, GuardFailure.NODE_MISSING);
    commit(addDevice(Principal.createAdministrator("clerk")), tx -> tx.set(acme, "phone", "4"));

    syncInOrder(office, rep);

    assertWaits(order, GuardFailure.VALUE_CHANGED);
    assertThat(getNode("/west/acme").getText("phone")).isEqualTo("4");
  }

  /** The reversal sees the order's edit, so it must follow the order or stop it. */
  @ParameterizedTest
  @ValueSource(strings = {"set", "move", "rename"})
  void undoesNoLaterReversalByTheSameStore(String kind) {
    BackupOperator.Backup backup = createBackup();
    share(tx -> account = tx.insert(acme, "branch", Map.of()));
    restoreBackup(backup);
    upload(rep);
    queueDuringSync(tx -> addOrder(tx, kind));
    queue(tx -> addEdit(tx, kind, /* isReversal= */ true));

    syncInOrder(rep, office);

    assertThat(findId("/west/acme/branch/4711")).isNotNull();
    assertThat(findId("/west/acme/contact")).isEqualTo(contact);
    assertThat(getNode("/west/acme").getText("phone")).isEqualTo("1");
    assertInboxIsEmpty();
  }

  @Test
  void leavesAnOrderThatWaitedAtASecondRestoreToAPerson() {
    BackupOperator.Backup backup = createBackup();
    share(tx -> account = tx.insert(acme, "branch", Map.of()));
    TransactionId order = commit(rep, tx -> addOrder(tx, "set"));
    NodeId orderNode = findId("/west/acme/branch/4711");
    restoreAndSyncInOrder(backup, rep);

    restoreAndSyncInOrder(backup, office, rep);

    assertInvalid(order, ErrorCode.FAILED_BEFORE_RESTORE);
    assertThat(findId("/west/acme/branch/4711")).isNull();
    assertCommitted(queueRetry(createRetry(order)));
    assertThat(findId("/west/acme/branch/4711")).isEqualTo(orderNode);
    assertInboxIsEmpty();
  }

  private void addOrder(TransactionBuilder tx, String editKind) {
    tx.insert(account, "4711", Map.of());
    addEdit(tx, editKind, /* isReversal= */ false);
  }

  private void addEdit(TransactionBuilder tx, String kind, boolean isReversal) {
    switch (kind) {
      case "set" -> tx.set(acme, "phone", isReversal ? "1" : "2");
      case "move" -> tx.move(contact, isReversal ? acme : bolt);
      default -> tx.rename(contact, isReversal ? "contact" : "buyer");
    }
  }
}
