package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Principal;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two restores, of which the first begins an epoch whose timestamps are below the lost commits. */
class EpochOrderScriptTest extends ScriptedTestBase {
  private SimulatedDevice clerk;
  private BackupOperator.Backup backup;

  /** Each simulation starts at the same time, so the next epoch starts behind what follows. */
  @BeforeEach
  void backUpAndIdle() {
    clerk = addDevice(Principal.createAdministrator("clerk"));
    backup = createBackup();
    simulation.runFor(120_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resendWaitsForWorkThatHadSeenItsSecondCommit(boolean omitsClaims) {
    if (omitsClaims) {
      rep.omitClaims();
    }
    share(tx -> tx.set(west, "owner", "office"));
    TransactionId sale = commit(rep, tx -> tx.add(acme, "stock", -5));
    restoreAndSyncInOrder(backup, office, rep, clerk);
    TransactionId minimum = commit(clerk, tx -> tx.max(acme, "stock", 20));

    restoreAndSyncInOrder(backup, clerk, office, rep);

    assertThat(getNumber("/west/acme", "stock")).isEqualTo(20);
    assertWaitsFor(sale, minimum);
  }

  /** The rep only uploads in the second epoch, so it lists no origin of that. */
  @Test
  void resendWithAReceiptWaitsForWorkThatHadSeenItsSecondCommit() {
    rep.sendReceipts(/* listsFallbacks= */ false);
    share(tx -> tx.set(west, "owner", "office"));
    TransactionId sale = commit(rep, tx -> tx.add(acme, "stock", -5));
    restoreAndSyncInOrder(backup, office);
    upload(rep);
    sync(clerk);
    TransactionId minimum = commit(clerk, tx -> tx.max(acme, "stock", 20));

    restoreAndSyncInOrder(backup, clerk, office, rep);

    assertThat(getNumber("/west/acme", "stock")).isEqualTo(20);
    assertWaitsFor(sale, minimum);
  }

  @Test
  void resendWaitsForWorkThatHadSeenItAndFirstCommittedInTheNextEpoch() {
    TransactionId sale = commit(rep, tx -> tx.add(acme, "stock", -5));
    sync(clerk);
    TransactionId minimum = clerk.getDevice().transact(tx -> tx.max(acme, "stock", 20)).id();
    restoreAndSyncInOrder(backup, clerk);

    restoreAndSyncInOrder(backup, clerk, rep);

    assertThat(getNumber("/west/acme", "stock")).isEqualTo(20);
    assertWaitsFor(sale, minimum);
  }

  @Test
  void resendWaitsForALaterCommitThatWasRepeatedBelowIt() {
    TransactionId sale = commit(rep, tx -> tx.add(acme, "stock", -5));
    TransactionId minimum = commit(clerk, tx -> tx.max(acme, "stock", 20));
    restoreAndSyncInOrder(backup, clerk);

    restoreAndSyncInOrder(backup, clerk, rep);

    assertWaitsFor(sale, minimum);
  }

  @Test
  void workWithoutABaseWaitsForASuccessorInTheSecondBackup() {
    SimulatedDevice newcomer =
        fleet.addDevice(Principal.createAdministrator("newcomer"), new MemoryStore());
    TransactionId sale = newcomer.getDevice().transact(tx -> tx.add(acme, "stock", -5)).id();
    upload(newcomer);
    TransactionId minimum = commit(clerk, tx -> tx.max(acme, "stock", 20));
    restoreAndSyncInOrder(backup, clerk);

    restoreAndSyncInOrder(createBackup(), newcomer);

    assertWaitsFor(sale, minimum);
  }

  /** The third epoch has no backup, so only its devices know its cut. */
  @Test
  void serversRetryIgnoresAResendBelowTheCutOfALostEpoch() {
    commit(clerk, tx -> tx.max(acme, "stock", 20));
    restoreAndSyncInOrder(backup, clerk);
    BackupOperator.Backup secondBackup = createBackup();
    restoreAndSyncInOrder(secondBackup, office, rep);
    share(tx -> tx.insert(acme, "branch", Map.of()));
    commit(
        rep,
        tx -> {
          tx.insert(tx.resolve("/west/acme/branch"), "4711", Map.of());
          tx.add(acme, "stock", -5);
        });

    restoreAndSyncInOrder(secondBackup, rep, office);

    assertInboxIsEmpty();
    assertThat(getNumber("/west/acme", "stock")).isEqualTo(15);
  }
}
