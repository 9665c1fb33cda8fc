package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Principal;
import java.util.List;
import java.util.Map;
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

  @Test
  void readsNoUnchangedSubtreeThatTheViewCarried() {
    TransactionId deletion = queue(tx -> tx.delete(acme));
    commit(office, tx -> tx.set(bolt, "stock", 0));

    assertThat(
            cluster.getTraffic().record(() -> assertUnobserved(deletion)).stream()
                .map(message -> message.rpc().getRequest().getPrepare().getQuery())
                .flatMap(query -> query.getSubtreesList().stream()))
        .isNotEmpty()
        .allMatch(query -> query.getSince() > 0);
  }

  @Test
  void listsADeleteOfACarriedSubtreeThatHasLostAChild() {
    TransactionId deletion = queue(tx -> tx.delete(acme));
    commit(office, tx -> tx.delete(contact));

    assertUnobserved(deletion, 0);
  }

  @Test
  void listsADeleteOfACarriedSubtreeFromWhichAChildHasMoved() {
    TransactionId deletion = queue(tx -> tx.delete(acme));
    commit(office, tx -> tx.move(contact, bolt));

    assertUnobserved(deletion, 0);
  }

  @Test
  void listsADeleteOfACarriedSubtreeWhoseChildCameAndWentAfterTheBase() {
    NodeId[] child = new NodeId[1];
    queue(tx -> child[0] = tx.insert(acme, "note", Map.of()));
    upload(rep);
    TransactionId deletion = queue(tx -> tx.delete(acme));
    sync(office);
    commit(office, tx -> tx.delete(child[0]));

    assertUnobserved(deletion, 0);
  }

  @Test
  void listsADeleteOfASubtreeThatOnlyItsViewHadMergedAChildInto() {
    NodeId duplicate = insertOnShard(1, NodeId.ROOT);
    NodeId[] note = new NodeId[1];
    NodeId[] survivor = new NodeId[1];
    share(
        tx -> {
          survivor[0] = tx.insert(acme, "notes", Map.of());
          note[0] = tx.insert(tx.insert(duplicate, "notes", Map.of()), "note", Map.of());
        });
    queue(tx -> tx.mergeWithChildren(duplicate, acme));
    TransactionId deletion = queue(tx -> tx.delete(survivor[0]));
    commit(office, tx -> tx.delete(note[0]));

    assertUnobserved(deletion, 0);
  }

  private void assertUnobserved(TransactionId id, Integer... expectedIndexes) {
    assertCommitted(id);
    assertThat(getVerdict(id).getUnobservedIndexesList()).containsExactly(expectedIndexes);
  }
}
