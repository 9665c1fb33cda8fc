package io.nomadtree.simulator.deterministic;

import io.nomadtree.core.NodeId;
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
  void deleteCommitsIfAnotherWriteEqualsAnOwnMaximum() {
    commit(office, tx -> tx.delete(contact));
    commit(office, tx -> tx.set(acme, "stock", 20));
    queue(tx -> tx.max(acme, "stock", 20));

    assertCommitted(queue(tx -> tx.delete(acme)));
  }

  @Test
  void refusalNamesTheUndisplayedWriteAmongFieldsThatOwnWorkWrote() {
    TransactionId addition = commit(office, tx -> tx.add(acme, "visits", 1));
    commit(office, tx -> tx.set(acme, "stock", 20));
    queue(tx -> tx.add(acme, "visits", 1));
    queue(tx -> tx.max(acme, "stock", 20));

    assertRefused(queue(tx -> tx.delete(acme)), GuardFailure.UNSEEN_CHANGE, addition);
  }

  @Test
  void deleteCommitsAfterARevertedRenameAndMove() {
    commit(office, tx -> tx.set(acme, "phone", null));
    commit(office, tx -> tx.rename(contact, "former"));
    commit(office, tx -> tx.move(contact, bolt));
    commit(office, tx -> tx.move(contact, acme));
    commit(office, tx -> tx.rename(contact, "contact"));

    assertCommitted(queue(tx -> tx.delete(acme)));
  }

  @Test
  void deleteIsRefusedIfARevertedMoveHasKeptANodeFromAnOwnDelete() {
    NodeId visits = shareEnsured(acme, "visits");
    share(tx -> tx.move(contact, visits));
    queue(tx -> tx.delete(visits));
    commit(office, tx -> tx.move(contact, bolt));
    upload(rep);
    TransactionId move = commit(office, tx -> tx.move(contact, tx.ensure(acme, "visits")));
    queue(tx -> tx.ensure(acme, "visits"));

    assertRefused(queue(tx -> tx.delete(acme)), GuardFailure.UNSEEN_CHANGE, move);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void deleteCommitsIfAnotherWriteEqualsAnOwnMaximumOfTexts() {
    commit(office, tx -> tx.delete(contact));
    commit(office, tx -> tx.set(acme, "phone", "2"));
    queue(tx -> tx.max(acme, "phone", "2"));

    assertCommitted(queue(tx -> tx.delete(acme)));
  }
}
