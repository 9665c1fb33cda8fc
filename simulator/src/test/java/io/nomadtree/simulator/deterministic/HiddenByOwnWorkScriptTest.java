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

/** Deletes and edits of unchanged data that only own work hid. */
class HiddenByOwnWorkScriptTest extends ScriptedTestBase {
  private NodeId note;

  @Test
  void deletesAnOwnNodeWhoseParentAFailedMoveAndAnOwnDeleteHid() {
    commit(rep, tx -> note = tx.insert(contact, "note", Map.of()));
    commit(office, tx -> tx.move(contact, east));
    queueRefused(tx -> tx.move(note, bolt));
    queue(tx -> tx.delete(acme));

    assertCommitted(queue(tx -> tx.delete(note)));
  }

  @Test
  void deleteDependsOnTheFailedDeleteThatHidItsNode() {
    TransactionId hidingDelete = queueRefused(tx -> tx.delete(acme));

    assertDepends(queue(tx -> tx.delete(contact)), hidingDelete);
    assertThat(findId("/west/acme/contact")).isEqualTo(contact);
  }

  @Test
  void deleteDependsOnTheFailedMergeThatShowedItsOrdersElsewhere() {
    NodeId orders = shareEnsured(acme, "orders");
    share(tx -> tx.insert(orders, "4711", Map.of()));
    TransactionId merge = queueRefused(tx -> tx.mergeWithChildren(acme, bolt));

    assertDepends(queue(tx -> tx.delete(orders)), merge);
  }

  @Test
  void deletesAnUncarriedChildThatAFailedDeleteWasToEnd() {
    rep = fleet.addDevice(Principal.createAdministrator("west-rep"), new MemoryStore());
    rep.getDevice()
        .subscribe(List.of(Subscription.newBuilder().setPath("/west").setDepth(1).build()));
    sync(rep);
    queue(tx -> tx.move(acme, bolt));
    queueRefused(tx -> tx.delete(east));

    assertCommitted(queue(tx -> tx.delete(acme)));
  }
}
