package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.VerdictStatus;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The rep builds on a commit that a restore loses, and that is refused to a copy of its store. */
class RefusedCopyScriptTest extends ScriptedTestBase {
  @Test
  void deleteDoesNotDiscardAChildThatTheLostMoveTookOut() {
    TransactionId delete = queueBehind(tx -> tx.move(contact, bolt), tx -> tx.delete(acme));

    assertWaits(delete, GuardFailure.UNSEEN_CHANGE);
    assertThat(findId("/west/acme/contact")).isEqualTo(contact);
  }

  @Test
  void workOnTheNodeOfTheLostEnsureWaits() {
    TransactionId insert =
        queueBehind(
            tx -> tx.ensure(bolt, "contact"),
            tx -> tx.insert(NodeId.ofEnsured(bolt, "contact"), "4711", Map.of()));

    assertWaits(insert, GuardFailure.NODE_MISSING);
  }

  /** {@code first} gives a child of bolt the name "contact". Returns the ID of {@code second}. */
  private TransactionId queueBehind(
      Consumer<TransactionBuilder> first, Consumer<TransactionBuilder> second) {
    // The cut is then above the rep's base.
    commit(office, tx -> tx.add(west, "visits", 1));
    BackupOperator.Backup backup = createBackup();
    TransactionId firstId = queue(first);
    SimulatedDevice copy = fleet.addClone(rep);
    upload(rep);
    TransactionId secondId = queue(second);
    restoreAndSyncInOrder(backup, office);
    commit(office, tx -> tx.insert(bolt, "contact", Map.of()));
    syncInOrder(copy, rep);
    assertThat(copy.getDevice().findVerdict(firstId).getStatus()).isEqualTo(VerdictStatus.REFUSED);
    return secondId;
  }
}
