package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Principal;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The verdict of a commit lists the operations that replaced data which they had not observed. */
final class UnobservedWriteScriptTest extends ScriptedTestBase {
  @Test
  void listsNoOperationThatReplacedItsObservation() {
    assertUnobserved(
        queue(
            tx -> {
              tx.set(acme, "stock", 0);
              tx.rename(bolt, "bolt-2");
              tx.move(contact, bolt);
              tx.delete(acme);
            }));
  }

  @Test
  void listsNoEditThatFoundItsNewValue() {
    TransactionId edit = queue(tx -> tx.set(acme, "stock", 0));
    commit(office, tx -> tx.set(acme, "stock", 0));

    assertUnobserved(edit);
  }

  @Test
  void listsAnEditOfAValueThatARefusedEditHid() {
    queueRefused(tx -> tx.set(acme, "stock", 5));

    assertUnobserved(
        queue(
            tx -> {
              tx.set(acme, "phone", "2");
              tx.set(acme, "stock", 0);
            }),
        1);
  }

  @Test
  void listsTheOperationsThatReplacedUncarriedData() {
    rep = fleet.addDevice(Principal.createAdministrator("west-rep"), new MemoryStore());
    rep.getDevice()
        .subscribe(List.of(Subscription.newBuilder().setPath("/west").setDepth(1).build()));
    sync(rep);

    assertUnobserved(
        queue(
            tx -> {
              tx.set(bolt, "note", "was absent");
              tx.set(bolt, "stock", 0);
              tx.delete(acme);
            }),
        1,
        2);
  }

  private void assertUnobserved(TransactionId id, Integer... expectedIndexes) {
    assertCommitted(id);
    assertThat(getVerdict(id).getUnobservedIndexesList()).containsExactly(expectedIndexes);
  }
}
