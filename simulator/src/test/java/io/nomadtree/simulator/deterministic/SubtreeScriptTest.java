package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.NodeReference;
import io.nomadtree.client.sync.SyncSession;
import io.nomadtree.client.view.TreeNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Principal;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The guards of expectChildren and delete against the author's own queue. */
class SubtreeScriptTest extends ScriptedTestBase {
  @Test
  void refusesDeleteInPartitionWhoseOnlyNewWriteIsReference() {
    TransactionId reference =
        commit(office, tx -> tx.set(bolt, "buyer", NodeReference.live(contact)));
    assertRefused(queue(tx -> tx.delete(contact)), GuardFailure.UNSEEN_CHANGE, reference);
  }

  @Test
  void commitsDeleteOfOwnMoveAfterUnseenDeleteOfSibling() {
    NodeId notes = shareEnsured(bolt, "notes");
    commit(office, tx -> tx.delete(notes));
    queue(tx -> tx.move(contact, bolt));

    assertCommitted(queue(tx -> tx.delete(bolt)));
  }

  @Test
  void downloadsOnlyLastIntervalOfNodeThatWasEnsuredTwice() {
    NodeId orders = NodeId.ofEnsured(acme, "orders");
    commit(office, tx -> tx.insert(tx.ensure(acme, "orders"), "old", Map.of()));
    commit(office, tx -> tx.delete(orders));
    share(tx -> tx.insert(tx.ensure(acme, "orders"), "new", Map.of()));

    List<TreeNode> children = rep.getDevice().read(reader -> reader.getChildren(orders));
    assertThat(children).extracting(TreeNode::name).containsExactly("new");
  }

  @Test
  void downloadsMovesBetweenCarriedParentsWithoutLosingDescendants() {
    share(
        tx -> {
          NodeId open = tx.insert(acme, "open", Map.of());
          tx.insert(acme, "closed", Map.of());
          tx.insert(tx.insert(open, "local", Map.of()), "line", Map.of("quantity", 1));
          tx.insert(tx.insert(open, "linked", Map.of(), Placement.SPREAD), "line", Map.of());
        });
    for (String[] move : new String[][] {{"open", "closed"}, {"closed", "open"}}) {
      share(
          tx -> {
            for (String name : List.of("/local", "/linked")) {
              NodeId node = tx.resolve("/west/acme/" + move[0] + name);
              tx.set(tx.resolve("/west/acme/" + move[0] + name + "/line"), "state", move[1]);
              tx.move(node, tx.resolve("/west/acme/" + move[1]));
            }
          });
    }
    // The old parent moves below its former child.
    share(
        tx -> {
          NodeId open = tx.resolve("/west/acme/open");
          NodeId local = tx.resolve("/west/acme/open/local");
          tx.move(local, acme);
          tx.move(tx.resolve("/west/acme/open/linked"), acme);
          tx.move(open, local);
        });
    share(
        tx -> {
          tx.move(tx.resolve("/west/acme/local/line"), acme);
          tx.delete(tx.resolve("/west/acme/local"));
        });

    assertThat(rep.getDevice().<Boolean>read(reader -> reader.findNode("/west/acme/line") != null))
        .isTrue();
  }

  @Test
  void refusesExpectChildrenAfterUnseenDeleteOfOwnChild() {
    queue(tx -> tx.insert(acme, "order", Map.of()));
    TransactionId read = queueDuringSync(tx -> tx.expectChildren(acme));
    sync(office);
    TransactionId delete = commit(office, tx -> tx.delete(tx.resolve("/west/acme/order")));
    assertRefused(read, GuardFailure.CHILDREN_CHANGED, delete);
  }

  @Test
  void decidesSuccessorOfFailedMoveUnderFailedEnsure() {
    TransactionId failed =
        queueRefused(tx -> tx.move(contact, tx.ensure(tx.ensure(bolt, "a"), "b")));
    TransactionId delete = queue(tx -> tx.delete(acme));
    assertDepends(delete, failed);
  }

  @Test
  void dependsOnFailedResetOfExpectedParent() {
    NodeId orders = shareEnsured(acme, "orders");
    share(tx -> tx.insert(orders, "order", Map.of()));
    TransactionId reset =
        queueRefused(
            tx -> {
              tx.delete(orders);
              tx.ensure(acme, "orders");
            });
    assertDepends(queue(tx -> tx.expectChildren(orders)), reset);
  }

  @Test
  void commitsExpectChildrenWhenUnseenEnsureReplacesFailedOne() {
    commit(office, tx -> tx.ensure(acme, "orders"));
    queueRefused(tx -> tx.ensure(acme, "orders"));
    assertCommitted(queue(tx -> tx.expectChildren(acme)));
  }

  @Test
  void commitsExpectChildrenOverOwnMoveOfNodeAboveInheritedBase() {
    commit(office, tx -> tx.insert(east, "cole", Map.of()));
    queueDuringSync(tx -> tx.insert(acme, "order", Map.of()));
    queue(tx -> tx.move(tx.resolve("/east/cole"), acme));
    assertCommitted(queue(tx -> tx.expectChildren(acme)));
  }

  @Test
  void knowsChildrenOfNodeThatLeftSubtreeBeforeOwnDelete() {
    commit(office, tx -> tx.move(acme, east));
    queue(tx -> tx.delete(west));
    queueDuringSync(tx -> tx.set(bolt, "phone", "1"));
    assertCommitted(
        queue(
            tx -> {
              tx.set(bolt, "phone", "2");
              tx.expectChildren(acme);
            }));
  }

  @Test
  void createsNodeOnceForSimultaneousEnsures() {
    List<SimulatedDevice> devices =
        IntStream.range(0, 6)
            .mapToObj(i -> addDevice(Principal.createAdministrator("rep-" + i)))
            .toList();
    for (SimulatedDevice device : devices) {
      device.getDevice().transact(tx -> tx.add(tx.ensure(acme, "totals"), "count", 1));
    }
    fleet.drain(devices);
    sync(rep);
    assertCommitted(queue(tx -> tx.expectEquals(NodeId.ofEnsured(acme, "totals"), "count", 6)));
  }

  @Test
  void refusesDeleteOfReopenedNodeWithUnseenReference() {
    NodeId orders = shareEnsured(acme, "orders");
    TransactionId reference =
        commit(office, tx -> tx.repoint(bolt, "see", NodeReference.live(orders)));
    commit(office, tx -> tx.delete(orders));
    assertRefused(
        queue(tx -> tx.delete(tx.ensure(acme, "orders"))), GuardFailure.UNSEEN_CHANGE, reference);
  }

  @Test
  void dependsOnFailedMoveOutToNodeThatHadEndedAtBase() {
    share(tx -> tx.delete(bolt));
    TransactionId move = queue(tx -> tx.move(contact, bolt));
    assertDepends(queue(tx -> tx.delete(acme)), move);
  }

  @Test
  void dependsOnFailedDeleteOfClaimantOfTakenName() {
    rep.getDevice().subscribe("/east");
    sync(rep);
    // The write in the rep's scope puts the insert into its base, wherever the nodes are placed.
    share(
        tx -> {
          tx.insert(acme, "note", Map.of());
          tx.set(bolt, "stock", 9);
        });
    TransactionId failed = queueRefused(tx -> tx.delete(contact));
    assertDepends(queue(tx -> tx.rename(contact, "note")), failed);
  }

  @Test
  void refusesExpectChildrenOfNodeThatSameUploadReopened() {
    NodeId orders = shareEnsured(acme, "orders");
    share(tx -> tx.insert(orders, "order", Map.of()));
    TransactionId delete = commit(office, tx -> tx.delete(orders));
    assertRefused(
        queue(tx -> tx.expectChildren(tx.ensure(acme, "orders"))),
        GuardFailure.CHILDREN_CHANGED,
        delete);
  }

  @Test
  void dependsOnFailedMoveUnderUncarriedDescendant() {
    rep.getDevice()
        .subscribe(List.of(Subscription.newBuilder().setPath("/west").setDepth(1).build()));
    sync(rep);
    TransactionId move = queue(tx -> tx.move(acme, contact));
    assertDepends(queue(tx -> tx.delete(west)), move);
  }

  @Test
  void namesNoFailedInserterFromAnotherCopyOfTheStore() {
    SimulatedDevice clone = fleet.addClone(rep);
    TransactionId failed = queueRefused(tx -> tx.insert(acme, "order", Map.of()));
    sync(rep);
    rep = clone;
    NodeId order = new NodeId(acme.placementKey(), failed.getNonce(), 0);
    assertInvalid(queue(tx -> tx.set(order, "note", "a")), ErrorCode.GUARD_FALSE_AT_BASE);
  }

  @Test
  void namesOwnRenameThatTookUncarriedName() {
    NodeId cole = insertOnShard(1, west);
    rep.getDevice().subscribe("/east");
    sync(rep);
    commit(office, tx -> tx.rename(acme, "north"));
    queueRefused(tx -> tx.delete(acme));
    TransactionId rename = queue(tx -> tx.rename(cole, "acme"));

    assertRefused(queue(tx -> tx.insert(west, "acme", Map.of())), GuardFailure.NAME_TAKEN, rename);
  }

  @Test
  void dependsOnFailedEnsureThatHidHolderOfName() {
    rep.getDevice().subscribe("/east");
    sync(rep);
    TransactionId hiding = queue(tx -> tx.ensure(acme, "contact"));

    assertDepends(queue(tx -> tx.ensure(acme, "contact")), hiding);
  }

  @Test
  void namesOwnMoveOfHolderThatFailedDeleteHid() {
    queueRefused(tx -> tx.move(contact, east));
    rep.startSync(SyncSession.Mode.UPLOAD_ONLY, 0);
    queue(tx -> tx.delete(acme));
    TransactionId move = queue(tx -> tx.move(contact, bolt));
    fleet.awaitSyncs(List.of(rep));
    commit(office, tx -> tx.set(acme, "phone", "2"));
    assertRefused(queue(tx -> tx.insert(bolt, "contact", Map.of())), GuardFailure.NAME_TAKEN, move);
  }

  @Test
  void failsDeleteWithMoveOutToNodeThatAuthorHadDeletedBefore() {
    queue(tx -> tx.delete(bolt));
    NodeId[] order = new NodeId[1];
    queueDuringSync(tx -> order[0] = tx.insert(acme, "4711", Map.of()));
    TransactionId move = queue(tx -> tx.move(order[0], bolt));
    assertDepends(queue(tx -> tx.delete(acme)), move);
  }

  @Test
  void failsDeleteWithMoveOutBelowNodeThatMergeForwardedIntoFailedDelete() {
    NodeId archive = shareEnsured(bolt, "archive");
    NodeId[] nodes = new NodeId[2];
    share(tx -> nodes[0] = tx.insert(east, "duplicate", Map.of()));
    commit(office, tx -> tx.merge(nodes[0], archive));
    queue(tx -> nodes[1] = tx.insert(nodes[0], "", Map.of()));
    queueRefused(tx -> tx.delete(archive));
    TransactionId move =
        queue(
            tx -> {
              tx.move(contact, nodes[1]);
              tx.set(west, "owner", "successor");
            });
    assertDepends(queue(tx -> tx.delete(acme)), move);
  }

  @Test
  void renamesNodeAboveInheritedBaseWhoseNameItsAuthorHasSet() {
    NodeId[] nodes = new NodeId[1];
    commit(office, tx -> nodes[0] = tx.insert(bolt, "order", Map.of()));
    queueDuringSync(tx -> tx.set(acme, "phone", "2"));
    queue(tx -> tx.rename(nodes[0], "order"));
    queue(tx -> tx.move(nodes[0], east));
    assertCommitted(
        queue(
            tx -> {
              tx.set(acme, "phone", "3");
              tx.rename(nodes[0], "4711");
            }));
  }
}
