package io.nomadtree.simulator.deterministic;

import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.TransactionId;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Promise 3 for deletes whose observed hash differs from that of the tree. */
class NeedlessRefusalScriptTest extends ScriptedTestBase {
  @Test
  void deleteCommitsIfItDiscardsOnlyDisplayedData() {
    TransactionId delete = queue(tx -> tx.delete(acme));
    commit(office, tx -> tx.delete(contact));
    commit(office, tx -> tx.set(acme, "phone", "2"));
    commit(office, tx -> tx.set(acme, "phone", "1"));

    assertCommitted(delete);
  }

  @Test
  void refusalNamesTheWriteThatTheViewLacked() {
    TransactionId edit = commit(office, tx -> tx.set(acme, "phone", "2"));
    commit(office, tx -> tx.set(acme, "stock", 20));
    queue(tx -> tx.max(acme, "stock", 20));

    assertRefused(queue(tx -> tx.delete(acme)), GuardFailure.UNSEEN_CHANGE, edit);
  }

  @Test
  void deleteIsRefusedIfAnotherWriteCancelsAnOwnAddition() {
    queue(tx -> tx.add(acme, "stock", -10));
    TransactionId restock = commit(office, tx -> tx.add(acme, "stock", 10));

    assertRefused(queue(tx -> tx.delete(acme)), GuardFailure.UNSEEN_CHANGE, restock);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void deleteCommitsIfAnotherWriteEqualsAnOwnMaximum() {
    commit(office, tx -> tx.delete(contact));
    commit(office, tx -> tx.set(acme, "stock", 20));
    queue(tx -> tx.max(acme, "stock", 20));

    assertCommitted(queue(tx -> tx.delete(acme)));
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void refusalNamesTheUndisplayedWriteAmongFieldsThatOwnWorkWrote() {
    TransactionId addition = commit(office, tx -> tx.add(acme, "visits", 1));
    commit(office, tx -> tx.set(acme, "stock", 20));
    queue(tx -> tx.add(acme, "visits", 1));
    queue(tx -> tx.max(acme, "stock", 20));

    assertRefused(queue(tx -> tx.delete(acme)), GuardFailure.UNSEEN_CHANGE, addition);
  }
}
