package io.nomadtree.simulator.deterministic;

import io.nomadtree.client.NodeReference;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.TransactionId;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A refusal does not name a merge that only forwarded a node which the guard does not need. */
final class RefusalCauseScriptTest extends ScriptedTestBase {
  @Test
  void repointNamesTheWriteOfItsField() {
    TransactionId repoint = queue(tx -> tx.repoint(contact, "billTo", NodeReference.live(bolt)));
    TransactionId write =
        commit(office, tx -> tx.repoint(contact, "billTo", NodeReference.live(west)));
    mergeBolt();

    assertRefused(repoint, GuardFailure.VALUE_CHANGED, write);
  }

  @Test
  void repointNamesTheDeleteOfItsNode() {
    TransactionId repoint = queue(tx -> tx.repoint(contact, "billTo", NodeReference.live(bolt)));
    TransactionId delete = commit(office, tx -> tx.delete(contact));
    mergeBolt();

    assertRefused(repoint, GuardFailure.NODE_ENDED, delete);
  }

  @Test
  void moveNamesTheMoveOfItsNode() {
    TransactionId move = queue(tx -> tx.move(contact, bolt));
    TransactionId write = commit(office, tx -> tx.move(contact, west));
    mergeBolt();

    assertRefused(move, GuardFailure.POSITION_CHANGED, write);
  }

  @Test
  void insertWithAReferenceNamesTheHolderOfItsName() {
    TransactionId insert =
        queue(tx -> tx.insert(acme, "4711", Map.of("billTo", NodeReference.live(bolt))));
    TransactionId holder = commit(office, tx -> tx.insert(acme, "4711", Map.of()));
    mergeBolt();

    assertRefused(insert, GuardFailure.NAME_TAKEN, holder);
  }

  private void mergeBolt() {
    commit(office, tx -> tx.merge(bolt, tx.insert(east, "survivor", Map.of())));
  }
}
