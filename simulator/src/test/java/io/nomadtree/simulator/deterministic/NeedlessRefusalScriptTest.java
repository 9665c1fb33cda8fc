package io.nomadtree.simulator.deterministic;

import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.TransactionId;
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
    TransactionId edit = commit(office, tx -> tx.set(acme, "phone", "2"));
    commit(office, tx -> tx.set(acme, "stock", 20));
    queue(tx -> tx.max(acme, "stock", 20));

    assertRefused(queue(tx -> tx.delete(acme)), GuardFailure.UNSEEN_CHANGE, edit);
  }
}
