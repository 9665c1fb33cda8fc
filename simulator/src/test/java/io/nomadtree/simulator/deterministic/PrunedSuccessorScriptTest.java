package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.retention.RetentionPolicy;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Resends that return after the resend period, when their successors' versions are pruned. */
class PrunedSuccessorScriptTest extends ScriptedTestBase {
  @Test
  void additionDoesNotPassAStockCountThatIsPruned() {
    BackupOperator.Backup backup = createBackup();
    TransactionId sale = commit(rep, tx -> tx.add(acme, "stock", 0));
    sync(office);
    commit(office, tx -> tx.set(acme, "stock", 40));
    restoreAndSyncInOrder(backup, office);
    commit(office, tx -> tx.add(acme, "stock", 1));

    resendAfterPruning();

    assertWaitsForPrunedHistory(sale);
  }

  @Test
  void additionDoesNotPassAStockCountThatIsSwept() {
    NodeId totals = shareEnsured(acme, "totals");
    BackupOperator.Backup backup = createBackup();
    TransactionId sale = commit(rep, tx -> tx.add(totals, "stock", -1));
    sync(office);
    commit(office, tx -> tx.max(totals, "stock", 40));
    restoreAndSyncInOrder(backup, office);
    commit(office, tx -> tx.delete(totals));
    runUntilPruned();
    commit(office, tx -> tx.ensure(acme, "totals"));

    syncInOrder(rep);

    assertWaitsForPrunedHistory(sale);
  }

  /** An ensure of a live node changes nothing, so the server cannot rule out a pruned one. */
  @Test
  void deleteOfAnEnsuredNodeWaitsAlthoughItHasNoSuccessor() {
    NodeId orders = shareEnsured(acme, "orders");
    BackupOperator.Backup backup = createBackup();
    TransactionId delete = commit(rep, tx -> tx.delete(orders));
    restoreAndSyncInOrder(backup, office);

    resendAfterPruning();

    assertWaitsForPrunedHistory(delete);
    assertThat(findId("/west/acme/orders")).isEqualTo(orders);
  }

  @Test
  void orderCommitsIfNothingWroteItsFactsSinceTheRestore() {
    BackupOperator.Backup backup = createBackup();
    commit(
        rep,
        tx -> {
          tx.insert(acme, "4711", Map.of());
          tx.add(acme, "stock", -1);
        });
    restoreAndSyncInOrder(backup, office);

    resendAfterPruning();

    assertThat(getNumber("/west/acme", "stock")).isEqualTo(9);
    assertInboxIsEmpty();
  }

  @Override
  RetentionPolicy getRetention() {
    return new RetentionPolicy(Duration.ofSeconds(1), Duration.ofMinutes(1), Duration.ofMinutes(1));
  }

  private void assertWaitsForPrunedHistory(TransactionId id) {
    assertThat(assertWaits(id, GuardFailure.SUCCESSOR_CONFLICT).getError().getMessage())
        .contains("is pruned");
  }

  private void resendAfterPruning() {
    runUntilPruned();
    syncInOrder(rep);
  }

  private void runUntilPruned() {
    rep.getMonitor().allowPinLoss();
    for (int second = 0; second < 120; second++) {
      commit(office, tx -> tx.add(bolt, "stock", 1));
      simulation.runFor(1000);
    }
  }
}
