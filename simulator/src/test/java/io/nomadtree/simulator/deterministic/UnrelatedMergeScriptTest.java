package io.nomadtree.simulator.deterministic;

import io.nomadtree.client.Bounds;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Principal;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A guard that was false at its base on uncarried data is invalid, also behind an own merge. */
class UnrelatedMergeScriptTest extends ScriptedTestBase {
  @BeforeEach
  void queueUnrelatedMerge() {
    commit(
        office,
        tx -> {
          tx.insert(east, "duplicate", Map.of());
          tx.insert(tx.ensure(acme, "orders"), "4711", Map.of());
          tx.delete(contact);
        });
    rep = fleet.addDevice(Principal.createAdministrator("east-rep"), new MemoryStore());
    rep.getDevice().subscribe("/east");
    sync(rep);
    queue(tx -> tx.mergeWithChildren(tx.resolve("/east/duplicate"), bolt));
  }

  @Test
  void brokenBoundIsInvalid() {
    assertFalseAtBase(queue(tx -> tx.add(acme, "stock", -11, Bounds.atLeast(0))));
  }

  @Test
  void takenNameIsInvalid() {
    assertFalseAtBase(queue(tx -> tx.insert(tx.ensure(acme, "orders"), "4711", Map.of())));
  }

  @Test
  void endedParentIsInvalid() {
    assertFalseAtBase(queue(tx -> tx.insert(contact, "", Map.of())));
  }

  @Test
  void brokenBoundOfANewEnsuredNodeIsInvalid() {
    assertFalseAtBase(queueOverdraftOfNewNode());
  }

  @Test
  void brokenBoundOfANewEnsuredNodeIsInvalidIfItsParentHasLeftTheTarget() {
    commit(office, tx -> tx.move(acme, bolt));
    commit(office, tx -> tx.move(acme, west));

    assertFalseAtBase(queueOverdraftOfNewNode());
  }

  @Test
  void brokenBoundOfANewEnsuredNodeBelowTheTargetIsInvalid() {
    queueMergeIntoUncarriedTarget();

    assertFalseAtBase(
        queue(tx -> tx.add(tx.ensure(bolt, "points"), "count", -1, Bounds.atLeast(0))));
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void brokenBoundOfANewEnsuredGrandchildOfTheTargetIsInvalid() {
    queueMergeIntoUncarriedTarget();

    assertFalseAtBase(
        queue(
            tx ->
                tx.add(
                    tx.ensure(tx.ensure(bolt, "points"), "2027"), "count", -1, Bounds.atLeast(0))));
  }

  private void queueMergeIntoUncarriedTarget() {
    commit(office, tx -> tx.insert(east, "twin", Map.of()));
    rep.getDevice()
        .subscribe(List.of(Subscription.newBuilder().setPath("/east").setDepth(1).build()));
    sync(rep);
    queue(tx -> tx.mergeWithChildren(tx.resolve("/east/twin"), bolt));
  }

  private TransactionId queueOverdraftOfNewNode() {
    return queue(tx -> tx.add(tx.ensure(acme, "points"), "count", -1, Bounds.atLeast(0)));
  }

  private void assertFalseAtBase(TransactionId id) {
    assertInvalid(id, ErrorCode.GUARD_FALSE_AT_BASE);
  }
}
