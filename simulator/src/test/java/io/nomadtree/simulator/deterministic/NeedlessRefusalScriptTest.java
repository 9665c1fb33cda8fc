package io.nomadtree.simulator.deterministic;

import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.TransactionId;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Refusals that follow the contract, and fall short of promise 3. */
class NeedlessRefusalScriptTest extends ScriptedTestBase {
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void deleteCommitsIfItDiscardsOnlyDisplayedData() {
    TransactionId delete = queue(tx -> tx.delete(acme));
    commit(office, tx -> tx.delete(contact));
    commit(office, tx -> tx.set(acme, "phone", "2"));
    commit(office, tx -> tx.set(acme, "phone", "1"));

    assertCommitted(delete);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void refusalNamesTheWriteThatTheViewLacked() {
    TransactionId insert = commit(office, tx -> tx.insert(acme, "4711", Map.of()));
    commit(office, tx -> tx.delete(contact));
    queue(tx -> tx.delete(contact));

    assertRefused(queue(tx -> tx.expectChildren(acme)), GuardFailure.CHILDREN_CHANGED, insert);
  }
}
