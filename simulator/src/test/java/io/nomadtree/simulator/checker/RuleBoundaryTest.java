package io.nomadtree.simulator.checker;

import static io.nomadtree.protocol.ErrorCode.GUARD_FALSE_AT_BASE;
import static io.nomadtree.protocol.ErrorCode.NOT_FOUND;
import static io.nomadtree.protocol.GuardFailure.BOUND_BROKEN;
import static io.nomadtree.protocol.GuardFailure.CHILDREN_CHANGED;
import static io.nomadtree.simulator.checker.Operations.add;
import static io.nomadtree.simulator.checker.Operations.addWithin;
import static io.nomadtree.simulator.checker.Operations.createField;
import static io.nomadtree.simulator.checker.Operations.delete;
import static io.nomadtree.simulator.checker.Operations.ensure;
import static io.nomadtree.simulator.checker.Operations.expectChildren;
import static io.nomadtree.simulator.checker.Operations.insert;
import static io.nomadtree.simulator.checker.Operations.max;
import static io.nomadtree.simulator.checker.Operations.merge;
import static io.nomadtree.simulator.checker.Operations.mergeWithChildren;
import static io.nomadtree.simulator.checker.Operations.min;
import static io.nomadtree.simulator.checker.Operations.move;
import static io.nomadtree.simulator.checker.Operations.rename;
import static io.nomadtree.simulator.checker.Operations.resolve;
import static io.nomadtree.simulator.checker.Operations.set;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.ACME_ORDERS;
import static io.nomadtree.simulator.checker.Scenario.BOLT;
import static io.nomadtree.simulator.checker.Scenario.BOLT_CONTACT;
import static io.nomadtree.simulator.checker.Scenario.EAST;
import static io.nomadtree.simulator.checker.Scenario.SETUP_TIMESTAMP;
import static io.nomadtree.simulator.checker.Scenario.TERMS;
import static io.nomadtree.simulator.checker.Scenario.WEST;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Value;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** Forbidden verdicts at the boundaries of the rules for races, causes and grants. */
class RuleBoundaryTest {
  /** Its bound is broken on every tree of these tests. */
  private static final Operation FALSE_GUARD = addWithin(WEST, "quota", -1, "0", "");

  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");

  @Nested
  class Races {
    @Test
    void resolveFindsAnAcknowledgedFailure() {
      Scenario.Upload failed = scenario.refuseAfter(office, rep);
      office.send(resolve(failed.transaction.getId())).reject(NOT_FOUND);
      assertExpects("COMMITTED");
    }

    @Test
    void resolveDoesNotFindAConcurrentCommit() {
      Scenario.Upload order = rep.send(insert(ACME, ""));
      office.commit(resolve(order.transaction.getId()));
      order.commit();
      scenario.assertViolates(Promise.SERIALIZABLE, "NOT_FOUND");
    }

    @Test
    void resolveDoesNotFindALaterFailure() {
      Scenario.Upload edit = office.commit(set(ACME, "phone", "2"));
      Scenario.Upload failed = rep.send(set(ACME, "phone", "3")).setTimestamp(1000);
      office.commit(resolve(failed.transaction.getId()));
      failed.refuse(GuardFailure.VALUE_CHANGED, edit.getOperation(0));
      scenario.assertViolates(Promise.SERIALIZABLE, "NOT_FOUND");
    }

    @Test
    void sharedLockDoesNotHideAConcurrentSet() {
      Scenario.Upload sale = sendSale(15);
      office.commit(set(ACME, "stock", 0));
      sale.reject(GUARD_FALSE_AT_BASE, BOUND_BROKEN);
      assertExpects("REFUSED");
    }

    @Test
    void sharedLockDoesNotHideAConcurrentMin() {
      Scenario.Upload sale = sendSale(15);
      office.commit(min(ACME, "stock", 0));
      sale.reject(GUARD_FALSE_AT_BASE, BOUND_BROKEN);
      assertExpects("REFUSED");
    }

    @Test
    void sharedLockDoesNotHideAnAcknowledgedAddition() {
      office.commit(add(ACME, "stock", -8));
      Scenario.Upload sale = sendSale(5);
      office.commit(add(ACME, "stock", -1));
      sale.reject(GUARD_FALSE_AT_BASE, BOUND_BROKEN);
      assertExpects("REFUSED");
    }

    @Test
    void lockIsNotSharedWithTheOnlyAdditionThatBrokeTheBound() {
      Scenario.Upload sale = sendSale(5);
      office.commit(add(ACME, "stock", -8));
      sale.reject(GUARD_FALSE_AT_BASE, BOUND_BROKEN);
      assertExpects("REFUSED");
    }

    @Test
    void olderAdditionIsNoCauseIfTheBoundHeldAfterIt() {
      Scenario.Upload older = office.commit(add(ACME, "stock", -1));
      Scenario.Upload sale = sendSale(5);
      office.commit(add(ACME, "stock", -8));
      sale.refuse(BOUND_BROKEN, older.getOperation(0));
      assertExpects("REFUSED");
    }

    @Test
    void olderAdditionIsNoCauseAlthoughTheBoundIsBrokenInEveryOrder() {
      Scenario.Upload older = office.commit(add(ACME, "stock", -8));
      Scenario.Upload sale = sendSale(5);
      office.commit(add(ACME, "stock", -1));
      sale.refuse(BOUND_BROKEN, older.getOperation(0));
      assertExpects("REFUSED");
    }

    @Test
    void failedOperationIsNoCauseIfOnlyAConcurrentAdditionBrokeTheBound() {
      Scenario.Upload failed = scenario.refuseAfter(office, rep, add(ACME, "stock", 1));
      Scenario.Upload sale = sendSale(5);
      office.commit(add(ACME, "stock", -8));
      sale.failWith(BOUND_BROKEN, failed);
      assertExpects("REFUSED");
    }

    /** Its verdict follows those of the transactions that the test sends later. */
    private Scenario.Upload sendSale(int quantity) {
      return rep.send(addWithin(ACME, "stock", -quantity, "0", "")).setTimestamp(1000);
    }
  }

  @Nested
  class StepFourTrigger {
    @Test
    void redirectOfAPredecessorIsNoTrigger() {
      office.commit(merge(ACME, BOLT));
      Scenario.Upload order = rep.send(insert(ACME, "")).addRedirect(0, ACME, BOLT).commit();
      rep.send(FALSE_GUARD).refuse(BOUND_BROKEN, order.getOperation(0));
      assertExpects("INVALID");
    }

    @Test
    void redirectOfALaterOperationIsNoTrigger() {
      office.commit(merge(ACME, BOLT));
      Scenario.Upload failed = scenario.refuseAfter(office, rep);
      rep.send(FALSE_GUARD, insert(ACME, "")).failWith(BOUND_BROKEN, failed);
      assertExpects("INVALID");
    }

    @Test
    void redirectDoesNotMakeAnUnrelatedWriteACause() {
      office.commit(merge(ACME, BOLT));
      Scenario.Upload edit = office.commit(set(TERMS, "days", 30));
      rep.send(insert(ACME, ""), FALSE_GUARD)
          .setOperationIndex(1)
          .refuse(BOUND_BROKEN, edit.getOperation(0));
      assertExpects("INVALID");
    }

    @Test
    void redirectDoesNotMakeAPredictedOwnWriteACause() {
      office.commit(merge(ACME, BOLT));
      Scenario.Upload edit = rep.commit(set(TERMS, "days", 30));
      rep.send(insert(ACME, ""), FALSE_GUARD)
          .setOperationIndex(1)
          .refuse(BOUND_BROKEN, edit.getOperation(0));
      assertExpects("INVALID");
    }
  }

  @Nested
  class StepFourOrder {
    @Test
    void failedMergeComesBeforeANewerForwardedOperation() {
      office.commit(merge(BOLT_CONTACT, BOLT));
      scenario.refuseAfter(office, rep, mergeWithChildren(ACME, EAST));
      Scenario.Upload order =
          rep.send(insert(BOLT_CONTACT, "")).addRedirect(0, BOLT_CONTACT, BOLT).commit();
      rep.send(rename(WEST, "east")).refuse(GuardFailure.NAME_TAKEN, order.getOperation(0));
      assertExpects("REFUSED");
    }

    @Test
    void newerFailedOperationComesBeforeAMerge() {
      Scenario.Upload merged = rep.commit(mergeWithChildren(ACME, BOLT));
      scenario.refuseAfter(office, rep);
      rep.send(rename(WEST, "east")).refuse(GuardFailure.NAME_TAKEN, merged.getOperation(0));
      assertExpects("REFUSED");
    }

    @Test
    void mergeAtTheBaseIsNoCause() {
      Scenario.Upload merged = rep.commit(mergeWithChildren(ACME, BOLT));
      rep.advanceBase();
      rep.send(rename(WEST, "east")).refuse(GuardFailure.NAME_TAKEN, merged.getOperation(0));
      assertExpects("INVALID");
    }
  }

  @Nested
  class OwnCauses {
    @Test
    void ownEnsureOfALiveNodeIsNoCause() {
      Scenario.Upload ensured = rep.commit(ensure(BOLT, "orders"));
      rep.send(addWithin(ensured.getNodeId(0), "count", -1, "0", ""))
          .refuse(BOUND_BROKEN, ensured.getOperation(0));
      assertExpects("INVALID");
    }

    @Test
    void maxOnAnotherFieldDoesNotMakeARestockACause() {
      Scenario.Upload restock = office.commit(add(ACME, "stock", 1));
      rep.commit(max(ACME, "rank", 1));
      rep.send(addWithin(ACME, "stock", -15, "0", ""))
          .refuse(BOUND_BROKEN, restock.getOperation(0));
      assertExpects("INVALID");
    }

    @Test
    void maxAtTheBaseDoesNotMakeARestockACause() {
      rep.commit(max(ACME, "stock", 11));
      rep.advanceBase();
      Scenario.Upload restock = office.commit(add(ACME, "stock", 1));
      rep.send(addWithin(ACME, "stock", -15, "0", ""))
          .refuse(BOUND_BROKEN, restock.getOperation(0));
      assertExpects("INVALID");
    }

    @Test
    void replayDoesNotOverwriteAPredecessor() {
      Scenario.Upload failed = scenario.refuseAfter(office, rep, set(ACME, "phone", "2"));
      office.commit(set(TERMS, "days", null));
      rep.advanceBase();
      rep.commit(set(ACME, "phone", "3"));
      rep.retry(failed).commit();
      scenario.assertViolates(Promise.SERIALIZABLE, "VALUE_CHANGED");
    }
  }

  @Nested
  class ForwardedNodes {
    @Test
    void newerAdverseWriteComesBeforeTheMerge() {
      Scenario.Upload merged = office.commit(merge(ACME, BOLT));
      office.commit(add(BOLT, "stock", -1));
      rep.send(addWithin(ACME, "stock", -5, "0", "")).refuse(BOUND_BROKEN, merged.getOperation(0));
      assertExpects("REFUSED");
    }

    @Test
    void endOfAParentFromWhichNoIdDerivesIsNoCause() {
      office.commit(merge(ACME, BOLT));
      Scenario.Upload deleted = office.commit(delete(WEST));
      rep.send(addWithin(ACME, "stock", -5, "0", "")).refuse(BOUND_BROKEN, deleted.getOperation(0));
      assertExpects("REFUSED");
    }

    @Test
    void uncarriedDuplicateDoesNotShowAFieldAboveTheBase() {
      rep.evictEast();
      office.commit(set(BOLT_CONTACT, "phone", "2"));
      rep.commit(mergeWithChildren(BOLT_CONTACT, TERMS));
      scenario.assertLoses("phone");
    }

    @Test
    void uncarriedNamesakeRefusesAMerge() {
      rep.evictEast();
      rep.commit(mergeWithChildren(BOLT, ACME));
      scenario.assertViolates(Promise.SERIALIZABLE, "UNSEEN_CHANGE");
    }

    @Test
    void idOfAForwardedEnsureIsNotLive() {
      office.commit(merge(ACME, BOLT));
      ByteString requested = Scenario.getEnsuredId(ACME, "visits");
      rep.send(ensure(ACME, "visits"), insert(requested, "")).addRedirect(0, ACME, BOLT).commit();
      scenario.assertViolates(Promise.SERIALIZABLE, "redirect 1");
    }

    @Test
    void restoreDoesNotLowerAPinnedTimestamp() {
      office.commit(set(TERMS, "days", 30));
      rep.advanceBase();
      Transaction edit = rep.save(set(ACME, "terms", createPinnedTerms(20)));
      scenario.restoreBackup(SETUP_TIMESTAMP);
      rep.download();
      rep.send(edit).markViewLost().commit();
      rep.sync(
          Subscription.newBuilder().setPath("/west/acme").setDepth(0).build(),
          scenario.getLastTimestamp(),
          Scenario.createAcmeReplica(
              createField("phone", "1"),
              createField("stock", 10),
              createField("terms", createPinnedTerms(SETUP_TIMESTAMP))));
      scenario.assertViolates(Promise.EXACTLY_ONCE, "pinned at 0000000000000014");
    }

    private static Value createPinnedTerms(long timestamp) {
      Value.Builder value = Operations.createPinnedReference(TERMS).toBuilder();
      value.getReferenceBuilder().setPinnedTimestamp(timestamp);
      return value.build();
    }
  }

  @Nested
  class ExpectedChildren {
    @Test
    void unobservedGuardFailsBehindAnOwnMerge() {
      rep.commit(mergeWithChildren(ACME, BOLT));
      rep.observeNothing();
      rep.commit(expectChildren(TERMS));
      scenario.assertViolates(Promise.SERIALIZABLE, "CHILDREN_CHANGED");
    }

    @Test
    void observedGuardHoldsBehindAnOwnMerge() {
      assertGuardHolds(rep.commit(mergeWithChildren(ACME, BOLT)));
    }

    @Test
    void unobservedGuardHoldsBehindAMergeAtTheBase() {
      Scenario.Upload merged = rep.commit(mergeWithChildren(ACME, BOLT));
      rep.advanceBase();
      rep.observeNothing();
      assertGuardHolds(merged);
    }

    @Test
    void unobservedGuardHoldsBehindAMergeOfAClone() {
      rep.observeNothing();
      assertGuardHolds(rep.createClone("clone").commit(mergeWithChildren(ACME, BOLT)));
    }

    private void assertGuardHolds(Scenario.Upload merged) {
      rep.send(expectChildren(TERMS)).refuse(CHILDREN_CHANGED, merged.getOperation(0));
      assertExpects("COMMITTED");
    }
  }

  @Nested
  class PendingNodeGrants {
    @Test
    void ownNodeGivesNoGrantOnAFieldOfAnotherDevice() {
      Scenario.Device author = addDeviceWithWithdrawnGrant();
      ByteString order = author.commit(insert(ACME, "")).getNodeId(0);
      office.advanceBase();
      office.commit(set(order, "status", "paid"));
      author.commit(set(order, "status", "paid"));
      assertNotAuthorized();
    }

    @Test
    void ownNodeGivesNoGrantOnADestination() {
      Scenario.Device author = addDeviceWithWithdrawnGrant();
      author.commit(move(author.commit(insert(ACME, "")).getNodeId(0), EAST));
      assertNotAuthorized();
    }

    @Test
    void ownNodeAtTheBaseGivesNoGrant() {
      Scenario.Device author = addDeviceWithWithdrawnGrant();
      ByteString order = author.commit(insert(ACME, "")).getNodeId(0);
      author.advanceBase();
      author.commit(set(order, "status", "open"));
      assertNotAuthorized();
    }

    @Test
    void ensureOfALiveNodeGivesNoGrant() {
      Scenario.Device author = addDeviceWithWithdrawnGrant();
      author.commit(ensure(ACME, "orders"));
      author.commit(set(ACME_ORDERS, "status", "open"));
      assertNotAuthorized();
    }

    @Test
    void renameNeedsAGrantOnTheNewPath() {
      addSyncedDevice("/west/acme").commit(rename(ACME, "other"));
      assertNotAuthorized();
    }

    private Scenario.Device addDeviceWithWithdrawnGrant() {
      Scenario.Device author = addSyncedDevice("/west");
      author.recorder.recordCredentials(Credentials.newBuilder().setAuthor("author").build());
      return author;
    }

    private Scenario.Device addSyncedDevice(String writePath) {
      Scenario.Device author =
          scenario.addDevice(
              Credentials.newBuilder().setAuthor("author").addWritePaths(writePath).build());
      author.sync(
          Subscription.newBuilder().setPath("/west/acme").setDepth(0).build(),
          SETUP_TIMESTAMP,
          Scenario.createAcmeReplica(createField("phone", "1"), createField("stock", 10)));
      return author;
    }

    private void assertNotAuthorized() {
      scenario.assertViolates(Promise.ACCESS_CONTROL, "NOT_AUTHORIZED");
    }
  }

  private void assertExpects(String status) {
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "expected {" + status);
  }
}
