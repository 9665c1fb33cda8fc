package io.nomadtree.simulator.deterministic;

import io.nomadtree.protocol.TransactionId;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Deletes of over 8 MiB of text, in more and in fewer UTF-16 code units than an SDK hashes inline.
 */
class DiscardedTextScriptTest extends ScriptedTestBase {
  @ParameterizedTest
  @CsvSource({"x, 1000000", "я, 500000", "中, 330000"})
  void deleteBehindAnUndoneRenameCommitsByItsHash(String letter, int length) {
    for (int i = 0; i < 9; i++) {
      commit(office, tx -> tx.insert(acme, "", Map.of("text", letter.repeat(length))));
    }
    sync(rep);
    TransactionId delete = queue(tx -> tx.delete(acme));
    commit(office, tx -> tx.rename(contact, "buyer"));
    commit(office, tx -> tx.rename(contact, "contact"));

    assertCommitted(delete);
  }
}
