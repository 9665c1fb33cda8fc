package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.NodeReference;
import io.nomadtree.core.NodeId;
import io.nomadtree.server.auth.Principal;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The pinned references in the automatic retries of work that was pending at a restore. */
class PendingPinScriptTest extends ScriptedTestBase {
  @Test
  void orderCommitsAlthoughTheCreatorOfItsPinnedNodeDoesNotReturn() {
    SimulatedDevice warehouse = addDevice(Principal.createAdministrator("warehouse"));
    BackupOperator.Backup backup = createBackup();
    commit(warehouse, tx -> tx.insert(bolt, "terms", Map.of()));
    share(tx -> tx.insert(west, "cole", Map.of()));
    NodeReference terms = NodeReference.pinned(findId("/east/bolt/terms"));
    queue(tx -> tx.insert(tx.resolve("/west/cole"), "4711", Map.of("terms", terms)));

    restoreBackup(backup);
    List.of(rep, office, rep, rep).forEach(this::sync);

    assertThat(findId("/west/cole/4711")).isNotNull();
  }

  @Test
  void orderWaitsForTheOwnWorkThatInsertsItsPinnedNode() {
    SimulatedDevice warehouse = addDevice(Principal.createAdministrator("warehouse"));
    BackupOperator.Backup backup = createBackup();
    commit(warehouse, tx -> tx.insert(west, "dale", Map.of()));
    share(tx -> tx.insert(west, "cole", Map.of()));
    queue(tx -> tx.insert(tx.resolve("/west/dale"), "terms", Map.of()));
    queue(
        tx -> {
          NodeId terms = tx.resolve("/west/dale/terms");
          tx.insert(tx.resolve("/west/cole"), "4711", Map.of("terms", NodeReference.pinned(terms)));
        });

    restoreBackup(backup);
    List.of(rep, office, rep, rep).forEach(this::sync);
    assertThat(findId("/west/cole/4711")).isNull();

    List.of(warehouse, rep, rep).forEach(this::sync);
    assertThat(findId("/west/cole/4711")).isNotNull();
  }
}
