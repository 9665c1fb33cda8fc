package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Bounds;
import io.nomadtree.client.Fallback;
import io.nomadtree.client.sync.SyncSession;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.replication.proto.ReplicaMessage;
import io.nomadtree.server.storage.Messages;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Restores a backup that began during an upload. */
class FirstBackupScriptTest extends ScriptedTestBase {
  /** A backup begins on this shard last, shortly before it reads its timestamp. */
  private static final int LAST_SHARD_ID = 3;

  @Test
  void resendRepeatsFallbackOfUploadDuringFirstBackup() {
    assertThat(resendBackorderUploadedDuringBackup().getFallbackIndexesList()).containsExactly(1);
  }

  @Test
  void resendRepeatsFallbackOfUploadDuringSecondBackup() {
    createBackup();

    assertThat(resendBackorderUploadedDuringBackup().getFallbackIndexesList()).containsExactly(1);
  }

  @Test
  void backupCoversCommitThatIsLoggedBeforeTheSecretIsApplied() {
    NodeId account = insertOnShard(LAST_SHARD_ID, west);
    SimulatedDevice seller = addDeviceOnShard(LAST_SHARD_ID);
    TransactionId id = seller.getDevice().transact(tx -> tx.insert(account, "1", Map.of())).id();
    simulation.getNodes().forEach(node -> node.setSchedulerDelay("raft-log", 100));
    AtomicBoolean isSecretLogged = new AtomicBoolean();
    AtomicBoolean dropsDecision = new AtomicBoolean(true);
    // The decision is appended during the secret's fsync, and replicated 2 s later. Heartbeats
    // still confirm the leadership meanwhile, so the backup could read its timestamp.
    cluster.setRaftFilter(
        (targetNodeId, message) -> {
          if (hasEntry(message, ShardEntry::hasBackupUpdate) && !isSecretLogged.getAndSet(true)) {
            simulation.schedule(() -> seller.startSync(SyncSession.Mode.UPLOAD_ONLY, 0), 50);
            simulation.schedule(() -> dropsDecision.set(false), 2000);
          }
          return !dropsDecision.get() || !hasEntry(message, ShardEntry::hasDecision);
        });

    long backupTimestamp = createBackup().timestamp();

    fleet.awaitSyncs(List.of(seller));
    Verdict verdict = seller.getDevice().findVerdict(id);
    assertThat(verdict.getStatus()).isEqualTo(VerdictStatus.COMMITTED);
    assertThat(verdict.getReceipt().getSignature()).isEmpty();
    assertThat(verdict.getTimestamp()).isLessThanOrEqualTo(backupTimestamp);
  }

  private static boolean hasEntry(ReplicaMessage message, Predicate<ShardEntry> condition) {
    return message.getGroupId() == LAST_SHARD_ID
        && message.getAppend().getEntriesList().stream()
            .map(entry -> Messages.parse(ShardEntry.parser(), entry.getPayload()))
            .anyMatch(condition);
  }

  private Verdict resendBackorderUploadedDuringBackup() {
    // The delete reads each level from another shard, so the upload outlasts the backup's start.
    NodeId top = insertOnShard(1, bolt);
    NodeId parent = top;
    for (int depth = 1; depth < 55; depth++) {
      parent = insertOnShard(1 + depth % 3, parent);
    }
    sync(rep);
    queue(tx -> tx.delete(top));
    TransactionId id =
        queue(
            tx -> {
              NodeId order = tx.insert(acme, "4711", Map.of("status", "open"));
              tx.add(
                  acme,
                  "stock",
                  -20,
                  Bounds.atLeast(0),
                  Fallback.set(order, "status", "backorder"));
            });
    rep.startSync(0);
    simulation.runFor(8);
    BackupOperator.Backup backup = createBackup();
    Verdict first = getVerdict(id);
    if (first.getTimestamp() <= backup.timestamp() || first.getFallbackIndexesCount() != 1) {
      throw new IllegalStateException(
          "expected a fallback above timestamp=" + backup.timestamp() + ", but verdict=" + first);
    }

    restoreBackup(backup);
    sync(office);
    commit(office, tx -> tx.add(acme, "stock", 100));
    return getVerdict(id);
  }
}
