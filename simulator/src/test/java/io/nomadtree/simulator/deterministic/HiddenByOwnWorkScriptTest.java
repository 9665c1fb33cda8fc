package io.nomadtree.simulator.deterministic;

import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.server.auth.Principal;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A delete commits over unchanged data that only own work hid, and the checker reports no loss. */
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
