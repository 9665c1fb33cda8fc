package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.client.Bounds;
import io.nomadtree.client.Retry;
import io.nomadtree.core.Resolutions;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.backup.BackupFormat;
import io.nomadtree.server.proto.BackupRecord;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.shard.ShardKeys;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A resent retry or dismissal that waits, and whose first attempt belongs to another store. */
class WaitingRetryScriptTest extends ScriptedTestBase {
  private static final long MAX_BACKOFF_MILLIS = 70_000;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void backupKeepsARetryWhoseFirstAttemptHasNotReturned(int homeShardId) {
    SimulatedDevice clerk = addDeviceOnShard(homeShardId);
    clerk.getDevice().subscribe("/");
    BackupOperator.Backup backup = createBackup();
    TransactionId refused = queueRefused(tx -> tx.add(acme, "stock", 5));
    syncInOrder(rep, clerk);
    TransactionId retry = clerk.getDevice().retry(createRetry(refused)).getFirst().id();
    sync(clerk);
    rep.getDevice().dismiss(refused);
    restoreBackup(backup);
    sync(clerk);

    restoreAndSyncInOrder(createBackup(), rep, clerk);

    assertThat(listLatestAttempts()).containsExactly(retry);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void backupKeepsARetryThatIsResolvedWhileItRuns(int homeShardId) {
    SimulatedDevice clerk = addDeviceOnShard(homeShardId);
    SimulatedDevice depot = addDevice(Principal.createAdministrator("depot"));
    commit(office, tx -> tx.add(bolt, "stock", -10));
    TransactionId sale = queue(tx -> tx.add(bolt, "stock", -10, Bounds.atLeast(0)));
    sync(rep);
    BackupOperator.Backup withRefusal = createBackup();
    commit(depot, tx -> tx.add(bolt, "stock", 10));
    TransactionId retry = clerk.getDevice().retry(createRetry(sale)).getFirst().id();
    sync(clerk);
    restoreAndSyncInOrder(withRefusal, clerk);

    restoreBackup(
        new BackupOperator(simulation, cluster).createBackup(() -> {}, () -> syncInOrder(depot)));

    assertThat(listLatestAttempts()).containsExactly(retry);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serverStopsRetryingOnceTheFirstAttemptHasCommitted(boolean isDismissal) {
    BackupOperator.Backup backup = createBackup();
    TransactionId order = queueRefused(tx -> tx.add(acme, "stock", 5));
    // The copy gets the refusal, so the rep's own store still has the order as pending.
    sync(fleet.addClone(rep));
    SimulatedDevice clerk = addDevice(Principal.createAdministrator("clerk"));
    if (isDismissal) {
      clerk.getDevice().dismiss(order, listInbox());
    } else {
      clerk.getDevice().retry(Retry.of(order, listInbox()));
    }
    sync(clerk);
    restoreAndSyncInOrder(backup, clerk);
    assertThat(countRetryRequests()).isPositive();

    assertCommitted(order);
    simulation.runFor(2 * MAX_BACKOFF_MILLIS);

    assertThat(countRetryRequests()).isZero();
    syncInOrder(clerk, rep);
    assertThat(getNumber("/west/acme", "stock")).isEqualTo(15);
    assertThat(listInbox()).isEmpty();
    assertThat(clerk.getDevice().getRefusals()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void retryThatWaitedBeforeTheUpgradePassesOnItsClaim(int homeShardId) {
    WaitingSale sale = createWaitingSale(homeShardId, refuseSale());

    restoreBackup(convertToRelease3(createBackup()));
    simulation.runFor(MAX_BACKOFF_MILLIS);

    assertThat(listLatestAttempts()).containsExactly(sale.retry());
    assertRetryConflicts(sale);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void retryDirectlyAfterTheUpgradeInheritsTheClaim(int homeShardId) {
    WaitingSale sale = createWaitingSale(homeShardId, refuseSale());

    restoreBackup(convertToRelease3(createBackup()));

    assertRetryConflicts(sale);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void backupKeepsARetryThatAnotherReplacesWhileItRuns(int homeShardId) {
    SimulatedDevice auditor = addDevice(Principal.createAdministrator("auditor"));
    TransactionId refused = refuseSale();
    BackupOperator.Backup withRefusal = createBackup();
    TransactionId second = commitRetry(auditor, refused);
    restoreBackup(withRefusal);
    WaitingSale sale = createWaitingSale(homeShardId, refused);
    Runnable resendSecondRetry =
        () -> {
          sync(auditor);
          assertThat(listLatestAttempts()).containsExactly(second);
        };

    restoreBackup(
        new BackupOperator(simulation, cluster).createBackup(() -> {}, resendSecondRetry));

    assertThat(listLatestAttempts()).containsExactly(sale.retry());
    assertRetryConflicts(sale);
  }

  /** The resent {@code retry} of {@code firstAttempt} waits, and {@code restock} succeeded it. */
  private record WaitingSale(
      TransactionId firstAttempt, TransactionId retry, TransactionId restock) {}

  private TransactionId refuseSale() {
    commit(office, tx -> tx.add(bolt, "stock", -10));
    TransactionId sale = queue(tx -> tx.add(bolt, "stock", -10, Bounds.atLeast(0)));
    sync(rep);
    return sale;
  }

  /** The retry depends on the delivery of a device that never syncs again. */
  private TransactionId commitRetry(SimulatedDevice device, TransactionId sale) {
    commit(addDevice(Principal.createAdministrator("depot")), tx -> tx.add(bolt, "stock", 10));
    TransactionId retry = device.getDevice().retry(createRetry(sale)).getFirst().id();
    syncInOrder(device, office);
    return retry;
  }

  private WaitingSale createWaitingSale(int homeShardId, TransactionId sale) {
    SimulatedDevice clerk = addDeviceOnShard(homeShardId);
    BackupOperator.Backup withRefusal = createBackup();
    TransactionId retry = commitRetry(clerk, sale);
    TransactionId restock = commit(office, tx -> tx.max(bolt, "stock", 40));
    restoreAndSyncInOrder(withRefusal, clerk);
    return new WaitingSale(sale, retry, restock);
  }

  private void assertRetryConflicts(WaitingSale sale) {
    syncInOrder(office, rep);
    Verdict verdict = getVerdict(queueRetry(createRetry(sale.firstAttempt())));
    assertThat(verdict.getGuardFailure()).isEqualTo(GuardFailure.SUCCESSOR_CONFLICT);
    assertThat(verdict.getConflict().getTransaction()).isEqualTo(sale.restock());
  }

  /** Returns {@code backup} without markers, and with receipts in place of claims and stamps. */
  private static BackupOperator.Backup convertToRelease3(BackupOperator.Backup backup) {
    ByteString markerPrefix = ByteString.copyFrom(ShardKeys.getResolutionPrefix());
    List<ByteString> pages =
        backup.pages().stream()
            .map(
                page ->
                    BackupFormat.encodePage(
                        BackupFormat.decodePage(page).getRecordsList().stream()
                            .filter(record -> !record.getEntry().getKey().startsWith(markerPrefix))
                            .map(record -> record.hasChunk() ? replaceClaims(record) : record)
                            .toList()))
            .toList();
    return new BackupOperator.Backup(backup.timestamp(), backup.horizon(), backup.epochs(), pages);
  }

  private static BackupRecord replaceClaims(BackupRecord record) {
    BackupRecord.Builder converted = record.toBuilder();
    for (StoredTransaction.Builder stored :
        converted.getChunkBuilder().getChunkBuilder().getTransactionsBuilderList()) {
      Verdict.Builder verdict = stored.getVerdictBuilder();
      if (verdict.hasClaim()) {
        verdict.getReceiptBuilder().setTimestamp(verdict.getClaim().getTimestamp());
        verdict.clearClaim().clearStamp();
      }
    }
    return converted.build();
  }

  private List<TransactionId> listLatestAttempts() {
    return listInbox().stream()
        .map(entry -> Resolutions.getLatestAttempt(entry).getTransaction().getId())
        .toList();
  }

  private long countRetryRequests() {
    return cluster.getTraffic().record(() -> simulation.runFor(2 * MAX_BACKOFF_MILLIS)).stream()
        .filter(message -> message.rpc().getRequest().hasRetry())
        .count();
  }
}
