package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Principal;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The refusal of an order names no operation whose result its view displayed. */
class OrderCauseScriptTest extends ScriptedTestBase {

  @Test
  void changedChildrenNameNoWriteThatTheAuthorMadeToo() {
    TransactionId insert = commit(office, tx -> tx.insert(acme, "4711", Map.of()));
    commit(office, tx -> tx.delete(contact));
    commit(office, tx -> tx.ensure(acme, "visits"));
    queue(tx -> tx.delete(contact));
    queue(tx -> tx.ensure(acme, "visits"));

    assertRefused(queue(tx -> tx.expectChildren(acme)), GuardFailure.CHILDREN_CHANGED, insert);
  }

  @Test
  void takenNameNamesTheMergeThatForwardedAnOwnMoveAndNotAnUndoneRename() {
    TransactionId merge = commit(office, tx -> tx.merge(bolt, acme));
    renameAndRestore(contact, "contact");
    queue(tx -> tx.move(contact, bolt));

    assertRefused(
        queue(tx -> tx.insert(acme, "contact", Map.of())), GuardFailure.NAME_TAKEN, merge);
  }

  @Test
  void takenNameDoesNotNameARenameThatTheAuthorMadeToo() {
    TransactionId merge = commit(office, tx -> tx.merge(bolt, acme));
    commit(office, tx -> tx.rename(contact, "buyer"));
    queue(tx -> tx.rename(contact, "buyer"));
    queue(tx -> tx.move(contact, bolt));

    assertRefused(queue(tx -> tx.insert(acme, "buyer", Map.of())), GuardFailure.NAME_TAKEN, merge);
  }

  @Test
  void nameThatWasTakenAtTheBaseIsInvalidBehindUnrelatedForwardedWork() {
    rep = fleet.addDevice(Principal.createAdministrator("east-rep"), new MemoryStore());
    rep.getDevice().subscribe("/east");
    sync(rep);
    commit(office, tx -> tx.merge(bolt, east));
    queue(tx -> tx.insert(bolt, "", Map.of()));
    upload(rep);

    assertInvalid(
        queue(
            tx -> {
              tx.insert(bolt, "", Map.of());
              tx.insert(NodeId.ROOT, "west", Map.of());
            }),
        ErrorCode.GUARD_FALSE_AT_BASE);
  }

  @Test
  void sdkRejectsAnEnsureOfANameWhoseHolderAPendingEnsureHides() {
    TransactionId insert = commit(office, tx -> tx.insert(acme, "totals", Map.of()));
    TransactionId first = queueDuringSync(tx -> tx.ensure(acme, "totals"));

    assertThatThrownBy(() -> queue(tx -> tx.ensure(acme, "totals")))
        .hasMessageContaining("already has a child named \"totals\"");
    assertRefused(first, GuardFailure.NAME_TAKEN, insert);
  }

  @Test
  void renameDependsOnTheFailedDeleteThatHidTheHolderOfTheName() {
    NodeId orders = shareEnsured(acme, "orders");
    share(tx -> tx.insert(orders, "4711", Map.of()));
    TransactionId delete = queueRefused(tx -> tx.delete(orders));

    assertDepends(
        queue(tx -> tx.rename(tx.insert(tx.ensure(acme, "orders"), "draft", Map.of()), "4711")),
        delete);
  }

  private void renameAndRestore(NodeId node, String name) {
    commit(office, tx -> tx.rename(node, "temporary"));
    commit(office, tx -> tx.rename(node, name));
  }
}
