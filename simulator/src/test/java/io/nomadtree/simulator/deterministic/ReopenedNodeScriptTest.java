package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Principal;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Orders for an ensured node that lost work had ended or reopened. */
class ReopenedNodeScriptTest extends ScriptedTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pendingOrderWaitsForTheReopeningOfItsMergedNode(boolean isMergeInBackup) {
    SimulatedDevice clerk = addDevice(Principal.createAdministrator("clerk"));
    NodeId orders = shareEnsured(acme, "orders");
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.merge(orders, bolt));
    if (isMergeInBackup) {
      backup = createBackup();
    }
    sync(clerk);
    commit(clerk, tx -> tx.ensure(acme, "orders"));
    sync(rep);
    TransactionId order = queue(tx -> tx.insert(orders, "4711", Map.of()));

    restoreAndSyncInOrder(backup, office, rep);
    assertWaits(order, GuardFailure.NODE_ENDED);
    syncInOrder(clerk, rep);

    assertThat(findId("/west/acme/orders/4711")).isNotNull();
    assertInboxIsEmpty();
  }

  @Test
  void pendingOrderIsNotForwardedByAMergeAboveItsLostBase() {
    BackupOperator.Backup backup = createBackup();
    NodeId orders = shareEnsured(acme, "orders");
    TransactionId order = queue(tx -> tx.insert(orders, "4711", Map.of()));
    commit(office, tx -> tx.merge(orders, bolt));

    restoreAndSyncInOrder(backup, rep, office);

    assertWaits(order, GuardFailure.NODE_ENDED);
    assertThat(findId("/east/bolt/4711")).isNull();
  }

  @Test
  void pendingEnsureDoesNotBlockAnOrderThatReopenedItsNode() {
    NodeId orders = shareEnsured(acme, "orders");
    BackupOperator.Backup backup = createBackup();
    TransactionId delete = commit(office, tx -> tx.delete(orders));
    share(tx -> tx.insert(tx.ensure(acme, "orders"), "4711", Map.of()));
    TransactionId ensure = queue(tx -> tx.ensure(acme, "orders"));

    restoreAndSyncInOrder(backup, rep, office);

    assertThat(findId("/west/acme/orders/4711")).isNotNull();
    assertWaitsFor(delete, ensure);
  }
}
