package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.retention.RetentionPolicy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Offline orders that are pending at a restore, and need work that other devices resend. */
class PendingWorkScriptTest extends ScriptedTestBase {
  private NodeId account;
  private NodeId order;

  @Test
  void orderThatWaitedForItsParentCommitsAfterTheAccountWasReassigned() {
    restrictRepToWest();
    BackupOperator.Backup backup = createBackup();
    share(tx -> account = tx.insert(acme, "branch", Map.of()));
    queue(tx -> tx.insert(tx.ensure(account, "orders"), "4711", Map.of()));
    commit(office, tx -> tx.move(acme, east));

    restoreAndSync(backup, rep);

    assertOrderExists("/east/acme/branch/orders/4711");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void orderCommitsForAnAccountThatWasInTheTerritoryOnlyInTheLostHistory(boolean isRepFirst) {
    restrictRepToWest();
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.move(bolt, west));
    queue(tx -> tx.insert(bolt, "4711", Map.of()));
    commit(office, tx -> tx.move(bolt, east));

    restoreAndSync(backup, isRepFirst ? rep : office);

    assertOrderExists("/east/bolt/4711");
  }

  @Test
  void orderIsNotAuthorizedByAMoveAboveItsBase() {
    restrictRepToWest();
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.set(acme, "phone", "2"));
    TransactionId order = queue(tx -> tx.insert(bolt, "4711", Map.of()));
    commit(office, tx -> tx.move(bolt, west));
    commit(office, tx -> tx.move(bolt, east));

    restoreAndSync(backup, office);

    assertInvalid(order, ErrorCode.BASE_LOST);
    assertThat(rep.getDevice().getRefusals()).hasSize(1);
  }

  @Test
  void newWorkDoesNotUseTheGrantsOfWaitingWork() {
    restrictRepToWest();
    BackupOperator.Backup backup = createBackup();
    share(tx -> account = tx.insert(acme, "branch", Map.of()));
    queue(tx -> tx.insert(account, "4711", Map.of()));
    commit(office, tx -> tx.move(acme, east));
    restoreAndSync(backup, rep);

    assertInvalid(queue(tx -> tx.insert(account, "4712", Map.of())), ErrorCode.NOT_AUTHORIZED);
  }

  /** The amendment has the new epoch, and the order that it needs still has the lost one. */
  @Test
  void amendmentOfAWaitingOrderCommitsAlthoughOlderHistoryIsPruned() {
    commit(rep, tx -> tx.add(acme, "stock", 1));
    for (int second = 0; second < 40; second++) {
      share(tx -> tx.add(bolt, "stock", 1));
      simulation.runFor(1000);
    }
    BackupOperator.Backup backup = createBackup();
    share(tx -> account = tx.insert(acme, "branch", Map.of()));
    restoreBackup(backup);
    upload(rep);
    queueDuringSync(tx -> order = tx.insert(account, "4711", Map.of()));
    queue(tx -> tx.insert(order, "line", Map.of()));

    List.of(rep, office, rep, rep).forEach(this::sync);

    assertOrderExists("/west/acme/branch/4711/line");
  }

  @Override
  RetentionPolicy getRetention() {
    return new RetentionPolicy(Duration.ofSeconds(1), Duration.ofMinutes(10));
  }

  private void restoreAndSync(BackupOperator.Backup backup, SimulatedDevice firstDevice) {
    restoreBackup(backup);
    List.of(firstDevice, office, rep, rep).forEach(this::sync);
  }

  private void assertOrderExists(String path) {
    assertThat(rep.getDevice().getRefusals()).isEmpty();
    rep = addDevice(Principal.createAdministrator("reader"));
    assertThat(findId(path)).isNotNull();
  }
}
