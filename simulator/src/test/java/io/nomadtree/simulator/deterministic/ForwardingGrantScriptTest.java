package io.nomadtree.simulator.deterministic;

import io.nomadtree.client.Bounds;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.TransactionId;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A merge leads from the rep's grant, /west, to a survivor outside it. */
class ForwardingGrantScriptTest extends ScriptedTestBase {
  @BeforeEach
  void restrictRep() {
    restrictRepToWest();
  }

  @Test
  void forwardsWorkUntilItsAuthorHasDownloadedTheMerge() {
    TransactionId order = queue(tx -> tx.insert(tx.ensure(acme, "orders"), "1", Map.of()));
    commit(office, tx -> tx.merge(acme, bolt));
    upload(rep);
    NodeId orders = NodeId.ofEnsured(acme, "orders");
    TransactionId count = queue(tx -> tx.add(orders, "count", 1));
    TransactionId debit = queue(tx -> tx.add(acme, "stock", -1));
    assertCommitted(order);
    assertCommitted(count);
    assertCommitted(debit);

    assertInvalid(queue(tx -> tx.add(acme, "stock", -1)), ErrorCode.NOT_AUTHORIZED);
    assertInvalid(queue(tx -> tx.insert(acme, "2", Map.of())), ErrorCode.NOT_AUTHORIZED);
    assertInvalid(queue(tx -> tx.add(orders, "count", 1)), ErrorCode.NOT_AUTHORIZED);
  }

  @Test
  void deniesIdOfEnsureThatWasForwardedAboveTheBaseByAnEarlierMerge() {
    SimulatedDevice other = addDeviceOnShard(1);
    other.getDevice().transact(tx -> tx.ensure(acme, "orders"));
    share(tx -> tx.merge(acme, bolt));
    sync(other);

    assertInvalid(
        queue(tx -> tx.add(NodeId.ofEnsured(acme, "orders"), "count", 1)),
        ErrorCode.NOT_AUTHORIZED);
  }

  @Test
  void deniesWorkThatANewMergeLeadsToADownloadedMergeOutOfTheGrant() {
    share(tx -> tx.merge(acme, bolt));
    commit(rep, tx -> tx.insert(tx.insert(west, "scratch", Map.of()), "acme", Map.of()));
    NodeId scratch = findId("/west/scratch");
    NodeId namesake = findId("/west/scratch/acme");
    TransactionId credit = queue(tx -> tx.add(namesake, "stock", 1000));
    TransactionId order = queue(tx -> tx.insert(namesake, "order", Map.of()));
    commit(addDevice(rep.getPrincipal()), tx -> tx.merge(scratch, west));

    assertInvalid(credit, ErrorCode.NOT_AUTHORIZED);
    assertInvalid(order, ErrorCode.NOT_AUTHORIZED);
  }

  @Test
  void deniesWorkThatAnOwnMergeLeadsToANodeThatWasNeverGranted() {
    commit(rep, tx -> tx.insert(tx.insert(west, "scratch", Map.of()), "bolt", Map.of()));
    NodeId scratch = findId("/west/scratch");
    NodeId namesake = findId("/west/scratch/bolt");
    SimulatedDevice secondStore = addDevice(rep.getPrincipal());
    commit(office, tx -> tx.move(acme, east));
    commit(office, tx -> tx.move(bolt, acme));
    TransactionId credit = queue(tx -> tx.add(namesake, "stock", 1000));
    commit(secondStore, tx -> tx.merge(scratch, acme));

    assertInvalid(credit, ErrorCode.NOT_AUTHORIZED);
  }

  @Test
  void deniesOrderThatAnOwnMergeLeadsToAParentThatTheReassignedAccountGained() {
    share(tx -> tx.insert(tx.insert(west, "duplicate", Map.of()), "orders", Map.of()));
    share(tx -> tx.insert(bolt, "orders", Map.of()));
    NodeId duplicate = findId("/west/duplicate");
    NodeId orders = findId("/west/duplicate/orders");
    SimulatedDevice secondStore = addDevice(rep.getPrincipal());
    TransactionId order =
        queue(
            tx -> {
              tx.insert(orders, "4711", Map.of());
              tx.add(orders, "count", 1, Bounds.atLeast(0));
            });
    commit(office, tx -> tx.move(acme, east));
    commit(office, tx -> tx.mergeWithChildren(bolt, acme));
    commit(secondStore, tx -> tx.merge(duplicate, acme));

    assertInvalid(order, ErrorCode.NOT_AUTHORIZED);
  }

  @Test
  void forwardsToANodeThatALaterMergeHasTakenFromTheSurvivor() {
    share(tx -> tx.insert(bolt, "contact", Map.of()));
    TransactionId note = queue(tx -> tx.insert(contact, "note", Map.of()));
    commit(office, tx -> tx.merge(acme, bolt));
    commit(office, tx -> tx.mergeWithChildren(bolt, tx.insert(east, "cole", Map.of())));

    assertCommitted(note);
  }

  @Test
  void forwardsAnOrderThroughTwoMergesToANewSurvivor() {
    TransactionId order = queue(tx -> tx.insert(tx.ensure(acme, "orders"), "1", Map.of()));
    commit(office, tx -> tx.merge(acme, bolt));
    commit(
        office,
        tx -> {
          NodeId cole = tx.insert(east, "cole", Map.of());
          tx.ensure(cole, "orders");
          tx.merge(bolt, cole);
        });

    assertCommitted(order);
  }

  @Test
  void forwardsThroughEarlierMergeWithinTheSurvivor() {
    share(tx -> tx.merge(tx.insert(bolt, "contact", Map.of()), tx.insert(bolt, "buyer", Map.of())));
    TransactionId note = queue(tx -> tx.insert(contact, "note", Map.of()));
    commit(office, tx -> tx.merge(acme, bolt));

    assertCommitted(note);
  }

  @Test
  void forwardsThroughEarlierMergeWithinTheGrant() {
    share(tx -> tx.insert(west, "cole", Map.of()));
    NodeId cole = findId("/west/cole");
    share(tx -> tx.merge(acme, cole));
    assertCommitted(queue(tx -> tx.add(acme, "stock", 1)));

    TransactionId debit = queue(tx -> tx.add(acme, "stock", -1));
    commit(office, tx -> tx.add(west, "count", 1));
    commit(office, tx -> tx.merge(cole, bolt));

    assertCommitted(debit);
  }
}
