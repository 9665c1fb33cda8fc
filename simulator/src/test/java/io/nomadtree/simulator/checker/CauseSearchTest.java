package io.nomadtree.simulator.checker;

import static io.nomadtree.protocol.GuardFailure.ALREADY_RESOLVED;
import static io.nomadtree.protocol.GuardFailure.BOUND_BROKEN;
import static io.nomadtree.protocol.GuardFailure.CHILDREN_CHANGED;
import static io.nomadtree.protocol.GuardFailure.CYCLE;
import static io.nomadtree.protocol.GuardFailure.NAME_TAKEN;
import static io.nomadtree.protocol.GuardFailure.NODE_MISSING;
import static io.nomadtree.protocol.GuardFailure.PREDICATE_FALSE;
import static io.nomadtree.protocol.GuardFailure.UNSEEN_CHANGE;
import static io.nomadtree.protocol.GuardFailure.VALUE_CHANGED;
import static io.nomadtree.simulator.checker.Operations.add;
import static io.nomadtree.simulator.checker.Operations.addFallback;
import static io.nomadtree.simulator.checker.Operations.addWithin;
import static io.nomadtree.simulator.checker.Operations.createPinnedReference;
import static io.nomadtree.simulator.checker.Operations.delete;
import static io.nomadtree.simulator.checker.Operations.ensure;
import static io.nomadtree.simulator.checker.Operations.expectChildren;
import static io.nomadtree.simulator.checker.Operations.expectEquals;
import static io.nomadtree.simulator.checker.Operations.insert;
import static io.nomadtree.simulator.checker.Operations.merge;
import static io.nomadtree.simulator.checker.Operations.mergeWithChildren;
import static io.nomadtree.simulator.checker.Operations.move;
import static io.nomadtree.simulator.checker.Operations.rename;
import static io.nomadtree.simulator.checker.Operations.repoint;
import static io.nomadtree.simulator.checker.Operations.resolve;
import static io.nomadtree.simulator.checker.Operations.set;
import static io.nomadtree.simulator.checker.Scenario.ACME;
import static io.nomadtree.simulator.checker.Scenario.ACME_CONTACT;
import static io.nomadtree.simulator.checker.Scenario.ACME_NOTE;
import static io.nomadtree.simulator.checker.Scenario.ACME_ORDERS;
import static io.nomadtree.simulator.checker.Scenario.BOLT;
import static io.nomadtree.simulator.checker.Scenario.EAST;
import static io.nomadtree.simulator.checker.Scenario.SETUP_TIMESTAMP;
import static io.nomadtree.simulator.checker.Scenario.TERMS;
import static io.nomadtree.simulator.checker.Scenario.WEST;
import static io.nomadtree.simulator.checker.Scenario.getEnsuredId;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Promise 3 beyond the validation table: the named conflict, dependents and invalid verdicts. */
class CauseSearchTest {
  private final Scenario scenario = new Scenario();
  private final Scenario.Device office = scenario.addDevice("office");
  private final Scenario.Device rep = scenario.addDevice("rep");

  static Stream<UnaryOperator<CommittedOperation.Builder>> streamConflictCorruptions() {
    return Stream.of(
        conflict -> conflict.setOperationIndex(1),
        conflict -> conflict.setCommitTimestamp(conflict.getCommitTimestamp() + 1),
        conflict -> conflict.setTransaction(conflict.getTransaction().toBuilder().setNonce(99)),
        conflict -> conflict.setKind(OperationKind.ADD),
        conflict -> conflict.setNode(BOLT),
        conflict -> conflict.setAuthor("rep"),
        conflict -> conflict.clearKind().clearNode().clearAuthor());
  }

  @ParameterizedTest
  @MethodSource("streamConflictCorruptions")
  void reportsWrongPartOfConflict(UnaryOperator<CommittedOperation.Builder> corruption) {
    Scenario.Upload unseen = office.commit(set(ACME, "phone", "3"), set(ACME, "fax", "3"));
    rep.send(set(ACME, "phone", "2"))
        .refuse(VALUE_CHANGED, corruption.apply(unseen.getOperation(0).toBuilder()).build());
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "of rep");
  }

  @Test
  void reportsLastWriterThatMovedAwayFromBound() {
    Scenario.Upload unseen = office.commit(add(ACME, "stock", -8), add(ACME, "stock", 1));
    rep.send(addWithin(ACME, "stock", -5, "0", "")).refuse(BOUND_BROKEN, unseen.getOperation(1));
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "expected {REFUSED");
  }

  @Test
  void reportsConflictAtOrBelowBase() {
    Scenario.Upload seen = office.commit(add(ACME, "stock", -1));
    rep.advanceBase();
    office.commit(add(ACME, "stock", -8));
    rep.send(addWithin(ACME, "stock", -5, "0", "")).refuse(BOUND_BROKEN, seen.getOperation(0));
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "expected {REFUSED");
  }

  @Test
  void reportsConflictWithOwnPredecessor() {
    office.commit(add(ACME, "stock", -5));
    Scenario.Upload own = rep.commit(add(ACME, "stock", -1));
    rep.send(addWithin(ACME, "stock", -5, "0", "")).refuse(BOUND_BROKEN, own.getOperation(0));
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "expected {REFUSED");
  }

  @Test
  void treatsCommitsOfCloneAsUnseen() {
    rep.commit(set(ACME, "phone", "2"));
    Scenario.Device clone = rep.createClone("restored");
    Scenario.Upload unseen = rep.commit(set(ACME, "phone", "3"));
    clone.send(set(ACME, "phone", "4")).refuse(VALUE_CHANGED, unseen.getOperation(0));
    rep.commit(set(ACME, "phone", "5"));
    scenario.assertPasses();
  }

  @Test
  void revertsOperationsBeforeFailedOne() {
    refuseAfter(insert(ACME, "a"), add(ACME, "stock", -10), move(BOLT, WEST), delete(ACME_NOTE));
    office.commit(
        insert(ACME, "a"), expectEquals(ACME, "stock", 10), delete(EAST), rename(ACME_NOTE, "b"));
    scenario.assertPasses();
  }

  record Dependent(Operation needed, Operation dependent, GuardFailure failure) {}

  static Stream<Dependent> streamDependentPairs() {
    return Stream.of(
        new Dependent(
            ensure(BOLT, "orders"), insert(getEnsuredId(BOLT, "orders"), ""), NODE_MISSING),
        new Dependent(set(ACME, "phone", "2"), expectEquals(ACME, "phone", "2"), PREDICATE_FALSE),
        new Dependent(move(ACME_NOTE, BOLT), delete(WEST), UNSEEN_CHANGE),
        new Dependent(add(ACME, "stock", -10), delete(ACME), UNSEEN_CHANGE),
        new Dependent(add(ACME, "stock", 5), addWithin(ACME, "stock", -15, "0", ""), BOUND_BROKEN),
        new Dependent(rename(ACME, "a"), insert(WEST, "acme"), NAME_TAKEN),
        new Dependent(move(ACME, EAST), move(WEST, ACME), CYCLE),
        new Dependent(insert(ACME, ""), expectChildren(ACME), CHILDREN_CHANGED));
  }

  @ParameterizedTest
  @MethodSource("streamDependentPairs")
  void acceptsDependentThatNeedsEffect(Dependent pair) {
    Scenario.Upload refused = refuseAfter(pair.needed());
    rep.send(pair.dependent()).failWith(pair.failure(), refused);
    scenario.assertPasses();
  }

  @ParameterizedTest
  @MethodSource("streamDependentPairs")
  void reportsCommitOfDependent(Dependent pair) {
    refuseAfter(pair.needed());
    rep.commit(pair.dependent());
    scenario.assertViolates(Promise.SERIALIZABLE, "depends_on");
  }

  @ParameterizedTest
  @MethodSource("streamDependentPairs")
  void reportsInvalidVerdictForDependent(Dependent pair) {
    refuseAfter(pair.needed());
    rep.send(pair.dependent()).reject(ErrorCode.GUARD_FALSE_AT_BASE, pair.failure());
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "depends_on");
  }

  @Test
  void reportsDependentThatNeedsNoEffect() {
    Scenario.Upload refused = refuseAfter(add(ACME, "stock", 1));
    rep.send(add(ACME, "stock", 1)).failWith(BOUND_BROKEN, refused);
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "expected {COMMITTED}");
  }

  @Test
  void reportsDependencyOnAdditionTowardBrokenBound() {
    office.commit(add(ACME, "stock", -8));
    Scenario.Upload refused = refuseAfter(add(ACME, "stock", -1));
    rep.send(addWithin(ACME, "stock", -5, "0", "")).failWith(BOUND_BROKEN, refused);
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "expected {REFUSED");
  }

  @Test
  void reportsDependencyOnFailureThatAuthorKnew() {
    Scenario.Upload refused = refuseAfter(move(ACME_NOTE, BOLT));
    rep.advanceBase();
    rep.send(delete(WEST)).failWith(UNSEEN_CHANGE, refused);
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "expected {COMMITTED}");
  }

  @Test
  void acceptsPinnedReferenceToNodeOfFailedPredecessor() {
    Scenario.Upload refused = refuseAfter(insert(ACME, ""));
    rep.send(repoint(BOLT, "a", createPinnedReference(refused.getNodeId(0))))
        .failWith(NODE_MISSING, refused);
    scenario.assertPasses();
  }

  @Test
  void reportsDependencyOnOtherDevice() {
    Scenario.Upload refused = refuseAfter(insert(ACME, ""));
    office.send(set(refused.getNodeId(0), "a", 1)).failWith(NODE_MISSING, refused);
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "GUARD_FALSE_AT_BASE");
  }

  @Test
  void requiresSecondResolveToNameFirstWhateverItsBase() {
    TransactionId refused = refuseAfter().transaction.getId();
    Scenario.Upload first = office.commit(resolve(refused));
    rep.advanceBase();
    rep.send(resolve(refused)).refuse(ALREADY_RESOLVED, first.getOperation(0));
    scenario.assertPasses();

    rep.commit(resolve(refused));
    scenario.assertViolates(Promise.SERIALIZABLE, "ALREADY_RESOLVED");
  }

  @Test
  void acceptsGuardThatWasFalseAtBase() {
    rep.evictEast();
    rep.send(insert(EAST, "bolt")).reject(ErrorCode.GUARD_FALSE_AT_BASE, NAME_TAKEN);
    rep.send(addWithin(BOLT, "stock", -1, "0", ""))
        .reject(ErrorCode.GUARD_FALSE_AT_BASE, BOUND_BROKEN);
    rep.send(set(getEnsuredId(BOLT, "orders"), "a", 1))
        .reject(ErrorCode.GUARD_FALSE_AT_BASE, NODE_MISSING);
    scenario.assertPasses();
  }

  @ParameterizedTest
  @EnumSource(names = {"MALFORMED", "LIMIT_EXCEEDED", "DEVICE_REVOKED"})
  void acceptsErrorOnlyIfWorkloadAllowsIt(ErrorCode code) {
    Scenario.Upload upload = rep.send(add(ACME, "stock", 1)).reject(code);
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "expected {COMMITTED}");

    rep.recorder.allowError(code, upload.transaction.getId());
    scenario.assertPasses();
  }

  @Test
  void acceptsPrunedHistoryBelowPin() {
    Scenario.Device clone = rep.createClone("restored");
    office.commit(add(ACME, "stock", 1));
    rep.advanceBase();
    rep.commit(add(ACME, "stock", 1));
    clone.send(set(ACME, "stock", 0)).reject(ErrorCode.HISTORY_PRUNED);
    scenario.assertPasses();
  }

  @Test
  void acceptsPrunedHistoryOnlyIfGuardNeedsVersion() {
    rep.recorder.allowError(ErrorCode.HISTORY_PRUNED);
    office.commit(set(ACME, "phone", "3"));
    rep.send(set(ACME, "phone", "2")).reject(ErrorCode.HISTORY_PRUNED);
    scenario.assertPasses();

    rep.send(insert(ACME_ORDERS, ""), add(ACME, "stock", -1), set(ACME, "fax", "2"))
        .reject(ErrorCode.HISTORY_PRUNED);
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "expected {COMMITTED}");
  }

  @Test
  void reportsPrunedHistoryAtLivePin() {
    office.commit(set(ACME, "phone", "3"));
    rep.send(set(ACME, "phone", "2")).reject(ErrorCode.HISTORY_PRUNED);
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "expected {REFUSED");
  }

  @Test
  void rejectsOlderCauseOfBrokenBoundBesideConcurrentAddition() {
    Scenario.Upload older = office.commit(add(ACME, "stock", -6));
    Scenario.Upload concurrent = office.send(add(ACME, "stock", -1));
    Scenario.Upload order = rep.send(addWithin(ACME, "stock", -5, "0", ""));
    concurrent.commit();
    order.refuse(BOUND_BROKEN, older.getOperation(0));
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "expected {REFUSED");
  }

  @Test
  void rejectsSearchThatMissesOnlyConcurrentAdditions() {
    rep.evictEast();
    Scenario.Upload concurrent = office.send(add(BOLT, "stock", -1));
    Scenario.Upload order = rep.send(addWithin(BOLT, "stock", -5, "0", ""));
    concurrent.commit();
    order.reject(ErrorCode.GUARD_FALSE_AT_BASE, BOUND_BROKEN);
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "expected {REFUSED");
  }

  @Test
  void rejectsMissingTargetOfResolveAlsoBeforeItsVerdictIsAcknowledged() {
    Scenario.Upload unseen = office.commit(set(ACME, "phone", "3"));
    Scenario.Upload edit = rep.send(set(ACME, "phone", "2"));
    Scenario.Upload early = office.send(resolve(edit.transaction.getId()));
    edit.refuse(VALUE_CHANGED, unseen.getOperation(0));
    early.reject(ErrorCode.NOT_FOUND);
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "expected {COMMITTED}");
  }

  @Test
  void doesNotNameOwnEnsureOfUncarriedCounter() {
    rep.evictEast();
    ByteString counter = rep.commit(ensure(BOLT, "points")).getNodeId(0);
    rep.send(addWithin(counter, "count", -1, "0", ""))
        .reject(ErrorCode.GUARD_FALSE_AT_BASE, BOUND_BROKEN);
    scenario.assertPasses();
  }

  @Test
  void prefersFailedOperationToWriteThatWasUndone() {
    office.commit(rename(ACME_CONTACT, "away"), rename(ACME_CONTACT, "contact"));
    Scenario.Upload refused = refuseAfter(move(ACME_CONTACT, TERMS));
    rep.send(ensure(ACME, "contact")).failWith(NAME_TAKEN, refused);
    scenario.assertPasses();
  }

  @Test
  void prefersFactThatDiffersFromBase() {
    Scenario.Upload unseen =
        office.commit(add(ACME, "stock", 1), set(ACME, "phone", "3"), set(ACME, "phone", "1"));
    rep.send(delete(ACME)).refuse(UNSEEN_CHANGE, unseen.getOperation(0));
    scenario.assertPasses();
  }

  @Test
  void dependsOnFailedWriteThatHidDownloadedValue() {
    Scenario.Upload unseen = office.commit(set(ACME, "phone", "3"));
    Transaction hiding = rep.save(set(ACME, "phone", "2"));
    rep.download();
    Transaction edit = rep.save(set(ACME, "phone", "4"));
    Scenario.Upload refused = rep.send(hiding).refuse(VALUE_CHANGED, unseen.getOperation(0));
    rep.send(edit).setEffectiveBase(SETUP_TIMESTAMP).failWith(VALUE_CHANGED, refused);
    scenario.assertPasses();

    rep.send(set(ACME, "phone", "5")).failWith(VALUE_CHANGED, refused);
    scenario.assertViolates(Promise.JUSTIFIED_REFUSAL, "effective_base=");
  }

  @Test
  void commitsEditBehindFailedEditOfUnchangedField() {
    refuseAfter(set(ACME, "phone", "2"));
    rep.send(set(ACME, "phone", "3")).addUnobservedIndex(0).commit();
    scenario.assertPasses();
  }

  @Test
  void namesOwnOperationWhoseFallbackWasNotPredicted() {
    office.commit(add(ACME, "stock", -8));
    ByteString order = scenario.getNextInsertedId(0);
    Scenario.Upload own =
        rep.send(
                insert(ACME_ORDERS, ""),
                addFallback(addWithin(ACME, "stock", -5, "0", ""), set(order, "status", "hold")))
            .addFallbackIndex(1)
            .commit();
    rep.send(set(order, "status", "confirmed")).refuse(VALUE_CHANGED, own.getOperation(1));
    scenario.assertPasses();
  }

  @Test
  void namesMergeThatForwardedOwnInsertIntoDeletedSubtree() {
    Scenario.Upload merge = office.commit(merge(ACME, BOLT));
    rep.send(insert(ACME, "order")).addRedirect(0, ACME, BOLT).commit();
    rep.send(delete(BOLT)).refuse(UNSEEN_CHANGE, merge.getOperation(0));
    scenario.assertPasses();
  }

  @Test
  void namesOwnMergeThatCopiedUnseenAddition() {
    office.commit(add(ACME_ORDERS, "count", 100));
    Scenario.Upload merge = rep.commit(mergeWithChildren(ACME, BOLT));
    rep.send(set(getEnsuredId(BOLT, "orders"), "count", 0))
        .refuse(VALUE_CHANGED, merge.getOperation(0));
    scenario.assertPasses();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void namesTheWriteOfTheFieldAndNotAMergeOfTheNewTarget(boolean namesMerge) {
    Scenario.Upload edit = office.commit(set(TERMS, "customer", "none"));
    Scenario.Upload merge = office.commit(merge(BOLT, ACME));

    rep.send(Operations.repoint(TERMS, "customer", Operations.createLiveReference(BOLT)))
        .refuse(VALUE_CHANGED, (namesMerge ? merge : edit).getOperation(0));

    scenario.assertJudged(!namesMerge);
  }

  @ParameterizedTest
  @ValueSource(strings = {"correct", "missing", "absentField", "observed"})
  void commitListsOnlyWhatItReplacedWithoutHavingObservedIt(String variant) {
    rep.evictEast();
    Scenario.Upload edit =
        rep.send(Operations.rename(BOLT, "volt"), set(BOLT, "phone", "2"), set(ACME, "phone", "2"));

    switch (variant) {
      case "correct" -> edit.addUnobservedIndex(0);
      case "absentField" -> edit.addUnobservedIndex(0).addUnobservedIndex(1);
      case "observed" -> edit.addUnobservedIndex(0).addUnobservedIndex(2);
      default -> {}
    }
    edit.commit();

    scenario.assertJudged(variant.equals("correct"));
  }

  @Test
  void judgesTransactionThatObservedNothingByVersions() {
    rep.observeNothing();
    Scenario.Upload unseen = office.commit(set(ACME, "phone", "3"), set(ACME, "phone", "1"));
    rep.send(set(ACME, "stock", 1), expectChildren(BOLT), delete(BOLT))
        .addUnobservedIndex(0)
        .addUnobservedIndex(2)
        .commit();
    rep.send(set(ACME, "phone", "2")).refuse(VALUE_CHANGED, unseen.getOperation(1));
    rep.send(merge(TERMS, WEST)).reject(ErrorCode.UNSUPPORTED_VERSION);
    scenario.assertPasses();
  }

  /** Returns a transaction of the rep that is refused after {@code operations}. */
  private Scenario.Upload refuseAfter(Operation... operations) {
    return scenario.refuseAfter(office, rep, operations);
  }
}
