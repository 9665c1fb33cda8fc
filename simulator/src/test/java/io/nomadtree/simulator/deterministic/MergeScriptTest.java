package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Bounds;
import io.nomadtree.client.Fallback;
import io.nomadtree.client.NodeReference;
import io.nomadtree.client.sync.SyncSession;
import io.nomadtree.client.view.TreeNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.TransactionId;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Work that an unseen merge forwards, and the later work that builds on it. */
class MergeScriptTest extends ScriptedTestBase {
  @Test
  void refusesDeleteOfTargetOfReferenceThatOwnMergeCopiedInSameUpload() {
    NodeId archive = shareEnsured(east, "archive");
    NodeId target = shareEnsured(archive, "old");
    NodeId terms = shareEnsured(acme, "terms");
    share(tx -> tx.repoint(terms, "old", NodeReference.live(target)));
    TransactionId merge = queue(tx -> tx.mergeWithChildren(acme, bolt));
    assertRefused(queue(tx -> tx.delete(archive)), GuardFailure.UNSEEN_CHANGE, merge);
  }

  @Test
  void namesMergeWhoseRepeatedForwardedEnsureTookName() {
    TransactionId merge = commit(office, tx -> tx.merge(acme, bolt));
    queue(tx -> tx.ensure(acme, "orders"));
    queue(tx -> tx.ensure(acme, "orders"));
    assertRefused(queue(tx -> tx.insert(bolt, "orders", Map.of())), GuardFailure.NAME_TAKEN, merge);
  }

  @Test
  void dependsOnFailedEnsureWithoutWhichInsertWasForwardedIntoCycle() {
    NodeId orders = shareEnsured(acme, "orders");
    share(tx -> tx.merge(orders, bolt));
    TransactionId reopening = queueRefused(tx -> tx.ensure(acme, "orders"));
    assertDepends(queue(tx -> tx.move(bolt, tx.insert(orders, "", Map.of()))), reopening);
  }

  @Test
  void mergeWithChildrenCommitsAfterUnseenDeleteOfCopiedTarget() {
    NodeId terms = shareEnsured(acme, "terms");
    NodeId target = shareEnsured(bolt, "old");
    share(tx -> tx.repoint(terms, "old", NodeReference.live(target)));
    commit(office, tx -> tx.delete(target));
    assertCommitted(queue(tx -> tx.mergeWithChildren(acme, bolt)));
  }

  @Test
  void mergeWithChildrenCopiesReferenceWhoseTargetHasEnded() {
    NodeId terms = shareEnsured(acme, "terms");
    share(tx -> tx.repoint(terms, "old", NodeReference.live(tx.insert(bolt, "old", Map.of()))));
    NodeId target = rep.getDevice().read(view -> view.getNode(terms).getReference("old"));
    share(tx -> tx.delete(target));
    commit(rep, tx -> tx.mergeWithChildren(acme, bolt));
    NodeId copy = NodeId.ofEnsured(bolt, "terms");
    NodeId copiedTarget = rep.getDevice().read(view -> view.getNode(copy).getReference("old"));
    assertThat(copiedTarget).isEqualTo(target);
  }

  @Test
  void forwardedEnsureTakesTheInsertedHolderOfItsName() {
    share(tx -> tx.insert(bolt, "orders", Map.of()));
    share(tx -> tx.merge(acme, bolt));
    rep.getDevice().subscribe("/west");
    sync(rep);
    queue(tx -> tx.ensure(bolt, "orders"));
    assertCommitted(queue(tx -> tx.ensure(acme, "orders")));
  }

  @Test
  void dependsOnFailedReopeningBehindMergeOfEnsuredAncestor() {
    NodeId orders = shareEnsured(acme, "orders");
    NodeId open = NodeId.ofEnsured(orders, "open");
    commit(office, tx -> tx.merge(orders, bolt));
    queue(tx -> tx.ensure(orders, "open"));
    queue(tx -> tx.ensure(tx.ensure(acme, "orders"), "open"));
    queue(tx -> tx.delete(open));
    TransactionId reopening = queueRefused(tx -> tx.ensure(orders, "open"));
    assertDepends(queue(tx -> tx.ensure(open, "today")), reopening);
  }

  @Test
  void addsToNodeOfForwardedEnsure() {
    commit(office, tx -> tx.merge(acme, bolt));
    assertCommitted(queue(tx -> tx.add(tx.ensure(acme, "totals"), "count", 1)));
  }

  @Test
  void forwardsReferenceToRoot() {
    commit(office, tx -> tx.merge(contact, NodeId.ROOT));
    assertCommitted(queue(tx -> tx.repoint(bolt, "latest", NodeReference.live(contact))));
  }

  @Test
  void followsForwardedEnsureAfterItsParentIsReopened() {
    NodeId orders = shareEnsured(acme, "orders");
    NodeId year = NodeId.ofEnsured(orders, "year");
    TransactionId merge = commit(office, tx -> tx.merge(orders, bolt));
    queue(tx -> tx.ensure(orders, "year"));
    queue(tx -> tx.ensure(acme, "orders"));
    TransactionId edit = queue(tx -> tx.set(year, "note", "a"));
    TransactionId reference = queue(tx -> tx.repoint(acme, "latest", NodeReference.live(year)));
    assertRefused(edit, GuardFailure.NODE_ENDED, merge);
    assertThat(getVerdict(reference).getRedirectsList())
        .extracting(Redirect::getTo)
        .containsExactly(NodeId.ofEnsured(bolt, "year").toBytes());
  }

  @Test
  void namesMergeAfterForwardedEnsureReopensItsOwnParent() {
    NodeId orders = shareEnsured(acme, "orders");
    TransactionId merge = commit(office, tx -> tx.merge(orders, acme));
    assertRefused(
        queue(tx -> tx.set(tx.ensure(orders, "orders"), "note", "a")),
        GuardFailure.NODE_ENDED,
        merge);
  }

  @Test
  void appliesOneMergeTwiceOnOnePath() {
    NodeId inner = shareEnsured(shareEnsured(acme, "a"), "a");
    NodeId counterpart = shareEnsured(bolt, "a");
    commit(office, tx -> tx.merge(acme, bolt));
    commit(office, tx -> tx.merge(counterpart, bolt));
    assertCommitted(queue(tx -> tx.insert(inner, "order", Map.of())));
    assertThat(rep.getDevice().<TreeNode>read(view -> view.findNode("/east/bolt/order")))
        .isNotNull();
  }

  @Test
  void namesDeleteOfTargetOfSeenMerge() {
    share(tx -> tx.merge(contact, bolt));
    TransactionId delete = commit(office, tx -> tx.delete(bolt));
    assertRefused(queue(tx -> tx.insert(contact, "", Map.of())), GuardFailure.NODE_ENDED, delete);
  }

  @Test
  void namesMergeThatMadeOwnInsertTakeName() {
    TransactionId merge = commit(office, tx -> tx.merge(acme, bolt));
    queue(tx -> tx.insert(acme, "orders", Map.of()));
    assertRefused(queue(tx -> tx.ensure(bolt, "orders")), GuardFailure.NAME_TAKEN, merge);
  }

  @Test
  void refusesDeleteOfOwnOrderThatWasForwardedIntoSubtree() {
    TransactionId merge = commit(office, tx -> tx.merge(acme, bolt));
    queue(tx -> tx.insert(acme, "order", Map.of()));
    assertRefused(queue(tx -> tx.delete(bolt)), GuardFailure.UNSEEN_CHANGE, merge);
  }

  @Test
  void refusesMergeOfDeletedNode() {
    TransactionId delete = commit(office, tx -> tx.delete(acme));
    assertRefused(queue(tx -> tx.merge(acme, bolt)), GuardFailure.NODE_ENDED, delete);
  }

  @Test
  void commitsSameMergeAndRefusesOther() {
    TransactionId merge =
        commit(
            office,
            tx -> {
              tx.merge(contact, bolt);
              tx.merge(acme, bolt);
            });
    TransactionId same = queue(tx -> tx.merge(contact, bolt));
    TransactionId other = queue(tx -> tx.merge(acme, east));
    assertCommitted(same);
    assertRefused(other, GuardFailure.NODE_ENDED, merge);
  }

  @Test
  void ignoresRedirectsOfFailedPredecessor() {
    commit(office, tx -> tx.merge(acme, bolt));
    queueRefused(tx -> tx.insert(acme, "", Map.of()));
    assertCommitted(queue(tx -> tx.expectChildren(bolt)));
  }

  @Test
  void namesCreatorOfNodeThatForwardedEnsureFound() {
    commit(office, tx -> tx.merge(acme, bolt));
    TransactionId creation = commit(office, tx -> tx.ensure(bolt, "orders"));
    queue(tx -> tx.ensure(acme, "orders"));
    assertRefused(
        queue(tx -> tx.insert(bolt, "orders", Map.of())), GuardFailure.NAME_TAKEN, creation);
  }

  @Test
  void locksRootWhenReferenceIsForwardedToIt() {
    NodeId target = insertOnShard(2, NodeId.ROOT);
    NodeId source = insertOnShard(3, NodeId.ROOT);
    rep = addDeviceOnShard(3);
    commit(office, tx -> tx.merge(target, NodeId.ROOT));
    assertCommitted(queue(tx -> tx.repoint(source, "see", NodeReference.live(target))));
  }

  @Test
  void namesMergeThatForwardedAddToUncarriedCounter() {
    rep.getDevice().subscribe("/west");
    sync(rep);
    TransactionId merge = commit(office, tx -> tx.merge(acme, bolt));
    queue(tx -> tx.add(acme, "stock", 2));
    assertRefused(
        queue(tx -> tx.add(bolt, "stock", -20, Bounds.atLeast(0))),
        GuardFailure.BOUND_BROKEN,
        merge);
  }

  @Test
  void namesMergeThatForwardedReferenceOfClaimant() {
    rep.getDevice().subscribe("/west");
    sync(rep);
    TransactionId merge = commit(office, tx -> tx.merge(contact, bolt));
    TransactionId id =
        queue(
            tx ->
                tx.rename(tx.insert(east, "", Map.of("see", NodeReference.live(contact))), "bolt"));
    assertRefused(id, GuardFailure.NAME_TAKEN, merge);
  }

  @Test
  void refusesMoveOfOwnInsertThatWasForwarded() {
    rep.getDevice().subscribe("/west");
    sync(rep);
    TransactionId merge = commit(office, tx -> tx.merge(contact, acme));
    TransactionId id =
        queue(
            tx -> {
              NodeId order = tx.insert(contact, "", Map.of());
              tx.move(order, east);
              tx.rename(order, "bolt");
            });
    assertRefused(id, GuardFailure.POSITION_CHANGED, merge);
  }

  @Test
  void namesOwnMergeThatForwardedEnsureAfterFailedReopening() {
    NodeId orders = shareEnsured(acme, "orders");
    TransactionId merge = queue(tx -> tx.merge(orders, bolt));
    queueRefused(tx -> tx.ensure(acme, "orders"));
    assertRefused(
        queue(tx -> tx.set(tx.ensure(orders, "year"), "note", "a")),
        GuardFailure.NODE_ENDED,
        merge);
  }

  @Test
  void refusesMergeOfDuplicatesWhoseAncestorWasDeleted() {
    share(tx -> tx.move(bolt, west));
    TransactionId delete = commit(office, tx -> tx.delete(west));

    assertRefused(queue(tx -> tx.merge(acme, bolt)), GuardFailure.NODE_ENDED, delete);
  }

  @Test
  void commitsRepeatedMergeWhoseTargetWasMergedAgain() {
    commit(office, tx -> tx.merge(acme, bolt));
    commit(office, tx -> tx.merge(bolt, west));

    assertCommitted(queue(tx -> tx.merge(acme, bolt)));
  }

  @Test
  void refusesAtTargetBehindLastHolderOfName() {
    commit(
        office,
        tx -> tx.merge(tx.insert(east, "acme", Map.of()), tx.insert(east, "cole", Map.of())));
    commit(office, tx -> tx.merge(west, bolt));
    commit(office, tx -> tx.rename(bolt, "acme"));
    commit(office, tx -> tx.merge(bolt, east));
    TransactionId holder = commit(office, tx -> tx.insert(east, "order", Map.of()));

    assertRefused(queue(tx -> tx.insert(acme, "order", Map.of())), GuardFailure.NAME_TAKEN, holder);
  }

  @Test
  void refusesMergeOfDeletedNodeWhoseEnsureWasForwarded() {
    NodeId orders = shareEnsured(acme, "orders");
    commit(office, tx -> tx.delete(orders));
    TransactionId merge = commit(office, tx -> tx.merge(acme, bolt));

    assertRefused(
        queue(tx -> tx.merge(tx.ensure(acme, "orders"), east)), GuardFailure.NODE_ENDED, merge);
  }

  @Test
  void namesMergeThatForwardedReferenceOfOwnInsert() {
    TransactionId merge = commit(office, tx -> tx.merge(acme, bolt));
    queue(tx -> tx.insert(west, "note", Map.of("about", NodeReference.live(acme))));

    assertRefused(
        queue(tx -> tx.readValidated(tx.resolve("/west/note"), "about")),
        GuardFailure.PREDICATE_FALSE,
        merge);
  }

  @Test
  void dependsOnFailedAddThatIsNewerThanForwardedOne() {
    commit(office, tx -> tx.merge(acme, bolt));
    queue(tx -> tx.add(acme, "stock", -9));
    TransactionId failed = queueRefused(tx -> tx.add(bolt, "stock", -2));

    assertDepends(queue(tx -> tx.readValidated(bolt, "stock")), failed);
  }

  @Test
  void dependsOnFailedReopeningIfSeenMergeForwardsToTakenName() {
    NodeId orders = shareEnsured(east, "orders");
    share(tx -> tx.merge(orders, acme));
    TransactionId reopening = queueRefused(tx -> tx.ensure(east, "orders"));

    assertDepends(queue(tx -> tx.insert(orders, "contact", Map.of())), reopening);
  }

  @Test
  void namesMergeThatForwardedOwnAddAwayFromNodeThatExistsAgain() {
    NodeId orders = shareEnsured(acme, "orders");
    NodeId open = NodeId.ofEnsured(orders, "open");
    TransactionId merge = commit(office, tx -> tx.merge(orders, bolt));
    queue(tx -> tx.add(tx.ensure(orders, "open"), "count", 1));
    queue(tx -> tx.add(tx.ensure(tx.ensure(acme, "orders"), "open"), "count", 1));

    assertRefused(
        queue(tx -> tx.readValidated(open, "count")), GuardFailure.PREDICATE_FALSE, merge);
  }

  @Test
  void dependsOnFailedReopeningIfLastHolderOfNameWasDeleted() {
    NodeId orders = shareEnsured(acme, "orders");
    NodeId open = shareEnsured(orders, "open");
    commit(office, tx -> tx.merge(tx.insert(bolt, "open", Map.of()), east));
    commit(office, tx -> tx.delete(tx.insert(bolt, "open", Map.of())));
    share(tx -> tx.merge(orders, bolt));
    TransactionId reopening = queueRefused(tx -> tx.ensure(tx.ensure(acme, "orders"), "open"));

    assertDepends(queue(tx -> tx.ensure(open, "today")), reopening);
  }

  @Test
  void rejectsMergeOfReopenedNodeIntoTargetThatEndedBeforeBase() {
    NodeId orders = shareEnsured(acme, "orders");
    share(
        tx -> {
          tx.delete(orders);
          tx.delete(bolt);
        });
    commit(office, tx -> tx.ensure(acme, "orders"));

    assertInvalid(queue(tx -> tx.merge(orders, bolt)), ErrorCode.GUARD_FALSE_AT_BASE);
  }

  @Test
  void refusesMoveOfUncarriedNodeAfterForwardedMove() {
    share(tx -> tx.insert(west, "contact", Map.of()));
    rep.getDevice().subscribe("/east");
    sync(rep);
    TransactionId merge = commit(office, tx -> tx.merge(bolt, east));
    queue(tx -> tx.move(contact, bolt));

    assertRefused(queue(tx -> tx.move(contact, west)), GuardFailure.POSITION_CHANGED, merge);
  }

  @Test
  void namesMergeThatForwardedOwnAddAwayFromNodeThatOthersReopened() {
    NodeId totals = shareEnsured(acme, "totals");
    TransactionId merge = commit(office, tx -> tx.merge(totals, bolt));
    TransactionId add = queue(tx -> tx.add(totals, "count", 3));
    rep.startSync(SyncSession.Mode.UPLOAD_ONLY, 0);
    TransactionId bounded = queue(tx -> tx.add(totals, "count", -1, Bounds.atLeast(0)));
    simulation.runUntil("the upload to end", 60_000, () -> !rep.isSyncing());
    commit(office, tx -> tx.ensure(acme, "totals"));

    assertCommitted(add);
    assertRefused(bounded, GuardFailure.BOUND_BROKEN, merge);
  }

  @Test
  void failsFieldGuardWithEnsureThatWasToReopenMergedGrandparent() {
    NodeId orders = shareEnsured(acme, "orders");
    share(tx -> tx.set(tx.ensure(bolt, "year"), "count", "text"));
    share(tx -> tx.merge(orders, bolt));
    TransactionId failed = queueRefused(tx -> tx.ensure(acme, "orders"));
    assertDepends(queue(tx -> tx.add(tx.ensure(orders, "year"), "count", 1)), failed);
  }

  @Test
  void namesMergeOfForwardedAddThatMadeOwnSaleRunItsOtherwise() {
    TransactionId merge = commit(office, tx -> tx.merge(acme, bolt));
    queue(tx -> tx.add(acme, "stock", -9));
    queue(
        tx -> {
          NodeId line = tx.insert(east, "", Map.of());
          tx.add(bolt, "stock", -2, Bounds.atLeast(0), Fallback.set(line, "backorder", true));
        });
    assertRefused(
        queue(tx -> tx.readValidated(bolt, "stock")), GuardFailure.PREDICATE_FALSE, merge);
  }

  @Test
  void leavesForwardedAddThatRanItsOtherwiseOutOfView() {
    TransactionId count = commit(office, tx -> tx.set(bolt, "stock", 1));
    commit(office, tx -> tx.merge(acme, bolt));
    queue(
        tx -> {
          NodeId line = tx.insert(east, "", Map.of());
          tx.add(acme, "stock", -3, Bounds.atLeast(0), Fallback.set(line, "backorder", true));
        });
    queue(
        tx -> {
          NodeId line = tx.insert(east, "", Map.of());
          tx.add(bolt, "stock", -2, Bounds.atLeast(0), Fallback.set(line, "backorder", true));
        });
    assertRefused(
        queue(tx -> tx.readValidated(bolt, "stock")), GuardFailure.PREDICATE_FALSE, count);
  }

  @Test
  void namesMergeOfPendingAddAfterDeviceHasVerdictOfEarlierOne() {
    TransactionId merge = commit(office, tx -> tx.merge(acme, bolt));
    queue(tx -> tx.add(acme, "stock", -4));
    upload(rep);
    queue(tx -> tx.add(acme, "stock", 3));
    assertRefused(
        queue(tx -> tx.readValidated(bolt, "stock")), GuardFailure.PREDICATE_FALSE, merge);
  }

  @Test
  void refusesRepointOverOwnForwardedAdd() {
    TransactionId merge = commit(office, tx -> tx.merge(west, east));
    commit(office, tx -> tx.merge(bolt, NodeId.ROOT));
    queue(tx -> tx.add(west, "count", 3));
    TransactionId read =
        queue(
            tx -> {
              tx.add(east, "count", 0);
              tx.repoint(east, "count", new NodeReference(bolt, false));
              tx.readValidated(east, "count");
            });
    assertRefused(read, GuardFailure.VALUE_CHANGED, merge);
  }

  @Test
  void failsNameWithEnsureWithoutWhichEarlierInsertWasForwarded() {
    NodeId orders = shareEnsured(acme, "orders");
    share(tx -> tx.merge(orders, bolt));
    TransactionId failed = queueRefused(tx -> tx.ensure(acme, "orders"));
    TransactionId inserts =
        queue(
            tx -> {
              tx.insert(orders, "4711", Map.of());
              tx.insert(bolt, "4711", Map.of());
            });
    assertDepends(inserts, failed);
  }

  @Test
  void failsReadWithEnsureWithoutWhichEarlierAddWasForwarded() {
    NodeId orders = shareEnsured(acme, "orders");
    share(tx -> tx.merge(orders, bolt));
    TransactionId failed = queueRefused(tx -> tx.ensure(acme, "orders"));
    TransactionId read =
        queue(
            tx -> {
              tx.add(orders, "stock", 1);
              tx.readValidated(bolt, "stock");
            });
    assertDepends(read, failed);
  }

  @Test
  void failsWithEnsureOfForwardedAncestorWhoseChildIsLiveAgain() {
    NodeId outer = shareEnsured(acme, "b");
    share(tx -> tx.merge(outer, acme));
    TransactionId failed = queueRefused(tx -> tx.ensure(acme, "b"));
    NodeId inner = NodeId.ofEnsured(NodeId.ofEnsured(outer, "b"), "b");
    queue(tx -> tx.ensure(tx.ensure(outer, "b"), "b"));
    assertDepends(queue(tx -> tx.expectChildren(inner)), failed);
  }

  @Test
  void refusesWorkOnForwardedEnsureWhoseTargetWasDeleted() {
    NodeId orders = shareEnsured(acme, "orders");
    TransactionId merge = commit(office, tx -> tx.merge(acme, bolt));
    queue(tx -> tx.ensure(acme, "orders"));
    upload(rep);
    sync(office);
    commit(office, tx -> tx.delete(NodeId.ofEnsured(bolt, "orders")));
    commit(office, tx -> tx.insert(bolt, "orders", Map.of()));
    assertRefused(queue(tx -> tx.insert(orders, "4711", Map.of())), GuardFailure.NODE_ENDED, merge);
  }

  @Test
  void rejectsMergeOfReopenedNodeIntoMissingTarget() {
    NodeId orders = shareEnsured(acme, "orders");
    share(tx -> tx.delete(orders));
    commit(office, tx -> tx.ensure(acme, "orders"));
    assertInvalid(
        queue(tx -> tx.merge(orders, NodeId.ofEnsured(bolt, "orders"))),
        ErrorCode.GUARD_FALSE_AT_BASE);
  }

  @Test
  void followsLastOfTwoHoldersThatOneTransactionRemoved() {
    NodeId[] namesakes = new NodeId[2];
    share(
        tx -> {
          namesakes[0] = tx.insert(bolt, "x", Map.of(), Placement.SPREAD);
          namesakes[1] = tx.insert(bolt, "y", Map.of(), Placement.SPREAD);
        });
    Arrays.sort(namesakes);
    commit(office, tx -> tx.merge(acme, bolt));
    commit(
        office,
        tx -> {
          tx.rename(namesakes[0], "contact");
          tx.rename(namesakes[0], "");
          tx.rename(namesakes[1], "contact");
          tx.merge(namesakes[1], east);
        });
    assertCommitted(queue(tx -> tx.insert(contact, "note", Map.of())));
  }

  @Test
  void namesMergeOfForwardedAddAndNotDeliveryThatLetItPass() {
    TransactionId merge = commit(office, tx -> tx.merge(acme, bolt));
    commit(office, tx -> tx.add(bolt, "stock", 3));
    queue(tx -> tx.add(bolt, "stock", -6));
    TransactionId order =
        queue(
            tx -> {
              NodeId line = tx.insert(east, "", Map.of());
              tx.add(acme, "stock", -7, Bounds.atLeast(0), Fallback.set(line, "backorder", true));
              tx.add(bolt, "stock", -4, Bounds.atLeast(0));
            });
    assertRefused(order, GuardFailure.BOUND_BROKEN, merge);
  }

  @Test
  void showsPinnedReferenceOfForwardedInsertUnchanged() {
    commit(office, tx -> tx.merge(acme, bolt));
    NodeId[] order = new NodeId[1];
    queue(
        tx -> order[0] = tx.insert(acme, "4711", Map.of("account", new NodeReference(acme, true))));
    upload(rep);
    assertCommitted(queue(tx -> tx.readValidated(order[0], "account")));
  }

  @Test
  void refusesWorkOnIdOfForwardedEnsureAfterLaterEnsureYieldedThatId() {
    NodeId outer = shareEnsured(acme, "b");
    NodeId inner = NodeId.ofEnsured(outer, "b");
    commit(office, tx -> tx.merge(outer, acme));
    queue(tx -> tx.ensure(tx.ensure(outer, "b"), "b"));
    upload(rep);
    sync(office);
    TransactionId delete = commit(office, tx -> tx.delete(inner));
    assertRefused(queue(tx -> tx.ensure(inner, "a")), GuardFailure.NODE_ENDED, delete);
  }

  @Test
  void namesMergeAndNotInsertOfSurvivorThatOwnForwardedSalesEmptied() {
    NodeId[] survivor = new NodeId[1];
    commit(office, tx -> survivor[0] = tx.insert(east, "new", Map.of("stock", 2)));
    TransactionId merge = commit(office, tx -> tx.merge(acme, survivor[0]));
    queue(tx -> tx.add(acme, "stock", 1));
    queue(
        tx -> {
          NodeId line = tx.insert(east, "", Map.of());
          tx.add(acme, "stock", -3, Bounds.atLeast(0), Fallback.set(line, "backorder", true));
        });
    assertRefused(
        queue(tx -> tx.add(acme, "stock", -1, Bounds.atLeast(0))),
        GuardFailure.BOUND_BROKEN,
        merge);
  }
}
