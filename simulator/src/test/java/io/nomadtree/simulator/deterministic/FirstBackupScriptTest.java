package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Bounds;
import io.nomadtree.client.Fallback;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Restores a backup that began during an upload. */
class FirstBackupScriptTest extends ScriptedTestBase {
  @Test
  void resendRepeatsFallbackOfUploadDuringFirstBackup() {
    assertThat(resendBackorderUploadedDuringBackup().getFallbackIndexesList()).containsExactly(1);
  }

  @Test
  void resendRepeatsFallbackOfUploadDuringSecondBackup() {
    createBackup();

    assertThat(resendBackorderUploadedDuringBackup().getFallbackIndexesList()).containsExactly(1);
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
