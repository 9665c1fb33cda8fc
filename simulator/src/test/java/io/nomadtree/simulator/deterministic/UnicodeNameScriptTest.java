package io.nomadtree.simulator.deterministic;

import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Ensure;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.TransactionId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No two siblings get names with the same NFC form, in whichever spellings. */
class UnicodeNameScriptTest extends ScriptedTestBase {
  private static final String NFC = "K\u00f6ln-S\u00fcd";
  private static final String MIXED = "K\u00f6ln-Su\u0308d";
  private static final String OTHER_MIXED = "Ko\u0308ln-S\u00fcd";

  @ParameterizedTest
  @CsvSource({
    MIXED + "," + NFC,
    NFC + "," + MIXED,
    MIXED + "," + OTHER_MIXED,
    "\u212Aiel,Kiel",
    "q\u0307\u0323,q\u0323\u0307",
    "\u1112\u1161\u11ab\uae00,\ud55c\uae00",
    "\ud87e\udc00,\u4e3d"
  })
  void refusesAnotherSpelling(String storedName, String newName) {
    for (String sibling :
        List.of("", "A", "K", "Ki", "Ko", "K\u00f6ln", NFC + "2", "q", "\uffee")) {
      share(tx -> insertExactName(tx, acme, sibling));
    }
    TransactionId first = commit(office, tx -> insertExactName(tx, acme, storedName));
    TransactionId insert = queue(tx -> insertExactName(tx, acme, newName));
    assertRefused(insert, GuardFailure.NAME_TAKEN, first);
  }

  @Test
  void refusesAnotherSpellingInOneTransaction() {
    TransactionId id =
        queue(
            tx -> {
              NodeId parent = tx.insert(acme, "cities", Map.of());
              ensureExactName(tx, parent, MIXED);
              ensureExactName(tx, parent, OTHER_MIXED);
            });
    assertInvalid(id, ErrorCode.GUARD_FALSE_AT_BASE);
  }

  @Test
  void findsASiblingThatWasInsertedWithItsParent() {
    share(tx -> insertExactName(tx, tx.insert(acme, "cities", Map.of()), MIXED));
    NodeId parent = findId("/west/acme/cities");
    assertInvalid(queue(tx -> tx.ensure(parent, NFC)), ErrorCode.GUARD_FALSE_AT_BASE);
  }

  @Test
  void acceptsASpellingOnceTheOtherIsFree() {
    share(tx -> insertExactName(tx, acme, MIXED));
    NodeId stored = findId("/west/acme/" + MIXED);
    assertCommitted(queue(tx -> tx.rename(stored, NFC)));
    queue(tx -> tx.delete(stored));
    assertCommitted(queue(tx -> ensureExactName(tx, acme, OTHER_MIXED)));
  }

  @Test
  void refusesAMergeThatMovesAnotherSpelling() {
    share(tx -> tx.insert(acme, NFC, Map.of()));
    TransactionId insert = commit(office, tx -> insertExactName(tx, bolt, MIXED));
    assertRefused(queue(tx -> tx.mergeWithChildren(acme, bolt)), GuardFailure.NAME_TAKEN, insert);
  }

  @Test
  void refusesAMergeThatCopiesAnotherSpelling() {
    share(tx -> ensureExactName(tx, acme, MIXED));
    TransactionId ensure = commit(office, tx -> tx.ensure(bolt, NFC));
    assertRefused(queue(tx -> tx.mergeWithChildren(acme, bolt)), GuardFailure.NAME_TAKEN, ensure);
  }

  private static void insertExactName(TransactionBuilder tx, NodeId parent, String name) {
    Insert.Builder insert =
        Insert.newBuilder()
            .setParent(parent.toBytes())
            .setName(name)
            .setPlacementKey(parent.placementKey());
    tx.append(Operation.newBuilder().setInsert(insert).build());
  }

  private static void ensureExactName(TransactionBuilder tx, NodeId parent, String name) {
    Ensure.Builder ensure = Ensure.newBuilder().setParent(parent.toBytes()).setName(name);
    tx.append(Operation.newBuilder().setEnsure(ensure).build());
  }
}
