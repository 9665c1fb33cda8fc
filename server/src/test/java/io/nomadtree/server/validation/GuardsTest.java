package io.nomadtree.server.validation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.Values;
import io.nomadtree.core.codec.TransactionReader;
import io.nomadtree.core.view.DiscardedFacts;
import io.nomadtree.core.view.ObservedHash;
import io.nomadtree.protocol.Add;
import io.nomadtree.protocol.Claim;
import io.nomadtree.protocol.Delete;
import io.nomadtree.protocol.Ensure;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Expect;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Move;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Stamp;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Value;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Grants;
import io.nomadtree.server.runtime.NodeMemory;
import io.nomadtree.server.shard.CommutingRuns;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.simulation.MemoryStore;
import io.nomadtree.server.tree.Cell;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the guards and the search for a cause on a tree in memory, with operations built by hand.
 */
class GuardsTest {
  private final AccessCheck allowAll =
      new AccessCheck() {
        @Override
        public NodeId getLockedParent(NodeId node) {
          return tree.getHeader(node).parent();
        }

        @Override
        public boolean allowsRead(NodeId node) {
          return true;
        }

        @Override
        public long getPinnedBase() {
          return 0;
        }

        @Override
        public boolean allowsUnseenMerge(NodeId mergedNode, String childName, Grants.Right right) {
          return true;
        }

        @Override
        public void check(NodeId node, String childName, Grants.Right right) {}

        @Override
        public boolean allowsAtBase(NodeId node, String childName, Grants.Right right) {
          return true;
        }

        @Override
        public boolean isLimitedToOwnWrites() {
          return false;
        }
      };

  private final MemoryTree tree = new MemoryTree();
  private long clock;
  private final Author office = new Author(1);
  private final NodeId acme = office.insert(NodeId.ROOT, "acme");
  private final NodeId bolt = office.insert(NodeId.ROOT, "bolt");
  private final Author rep = new Author(2);

  /** A store whose transactions since its last download were all pending together. */
  private final class Author {
    final long homeKey;
    final Chain chain =
        new Chain(
            new PredecessorLoader(
                new MemoryStore(),
                0,
                0,
                ChainMemory.ofEvaluationBytes(NodeMemory.createUnlimited(), 0),
                _ -> {}),
            Epochs.INITIAL);
    final Guards guards = new Guards(tree, tree, chain, allowAll, new CommutingRuns());
    long base = clock;
    int pendingCount;
    RecoveredWork recoveredWork;

    Author(long homeKey) {
      this.homeKey = homeKey;
    }

    void download() {
      base = clock;
      pendingCount = 0;
    }

    NodeId insert(NodeId parent, String name) {
      Insert insert = Insert.newBuilder().setParent(parent.toBytes()).setName(name).build();
      return NodeId.ofInserted(commit(Operation.newBuilder().setInsert(insert)), 0, insert);
    }

    TransactionId commit(Operation.Builder... operations) {
      Verdict verdict = decide(operations);
      assertThat(verdict.getStatus()).as("%s", verdict).isEqualTo(VerdictStatus.COMMITTED);
      return verdict.getTransaction();
    }

    Verdict decide(Operation.Builder... operations) {
      TransactionId id = TransactionIds.create(homeKey, ++clock);
      Transaction.Builder transaction =
          Transaction.newBuilder()
              .setId(id)
              .setBase(base)
              .setPendingPredecessorCount(pendingCount++);
      Stream.of(operations).forEach(transaction::addOperations);
      ChainLink link =
          chain.begin(
              new TransactionReader().read(transaction.build().toByteString()),
              clock,
              "author",
              "author");
      chain.setRecoveredWork(recoveredWork);
      guards.beginTransaction();
      Verdict.Builder verdict = Verdict.newBuilder().setStatus(VerdictStatus.COMMITTED);
      try {
        for (int index = 0; index < operations.length; index++) {
          var operation = link.operations.get(index);
          guards.evaluateOperation(operation, link.getWriter(index, operation.kind()));
        }
        return verdict.setTransaction(id).build();
      } catch (FailedGuard failed) {
        verdict = guards.findCause(failed).getVerdict().toBuilder();
      } catch (Failure failure) {
        verdict = failure.getVerdict().toBuilder();
      }
      verdict.setTransaction(id).setEffectiveBase(chain.getEffectiveBase());
      tree.undo(clock);
      chain.fail(verdict.build());
      return verdict.build();
    }
  }

  @Test
  void commitsEditOfTheObservedValueAfterItWasChangedBack() {
    office.commit(set(acme, 5, null));
    office.commit(set(acme, null, 5));
    rep.commit(set(acme, 7, null));
    assertThat(getCount(acme)).isEqualTo(toValue(7));
  }

  @Test
  void refusesEditAfterAnUnseenAdditionBelowAnOwnOne() {
    TransactionId unseen = office.commit(add(acme, 30));
    rep.commit(add(acme, 12));
    assertRefused(rep.decide(set(acme, 0, 12)), GuardFailure.VALUE_CHANGED, unseen);
  }

  @Test
  void commitsEditThatObservedTheWriteOfAFailedPredecessor() {
    rep.decide(set(acme, 5, null), expect(bolt, 1));
    rep.commit(set(acme, 0, 5));
  }

  @Test
  void failsEditWithThePredecessorThatHidANewerValue() {
    office.commit(set(acme, 9, null));
    Verdict failed = rep.decide(set(acme, 5, null));
    rep.base = clock - 1;
    assertThat(rep.decide(set(acme, 0, 5)).getDependsOn()).isEqualTo(failed.getTransaction());
  }

  @Test
  void namesNoRenameThatRestoredTheNameAtTheBase() {
    NodeId holder = office.insert(acme, "draft");
    rep.download();
    office.commit(rename(holder, "orders"));
    long secondBase = clock;
    office.commit(rename(holder, "draft"));
    office.commit(rename(holder, "orders"));
    Verdict failed = rep.decide(ensure(acme, "orders"));
    rep.base = secondBase;
    assertThat(rep.decide(ensure(acme, "orders")).getDependsOn())
        .isEqualTo(failed.getTransaction());
  }

  @Test
  void namesTheUnpredictedFallbackThatRan() {
    office.commit(set(bolt, 10, null));
    NodeId order = rep.insert(acme, "order");
    TransactionId sale =
        rep.commit(
            addOrSet(acme, set(order, 1, null), false), addOrSet(bolt, set(order, 2, null), true));
    Verdict verdict = rep.decide(set(order, 3, 2));
    assertRefused(verdict, GuardFailure.VALUE_CHANGED, sale);
    assertThat(verdict.getConflict().getOperationIndex()).isEqualTo(0);
  }

  @Test
  void refusesEditOfValueThatPendingCommitOfCloneHid() {
    rep.commit(set(acme, 5, null));
    office.download();
    TransactionId hidden = office.commit(set(acme, 9, 5));
    rep.base = clock;
    assertRefused(rep.decide(set(acme, 0, 5)), GuardFailure.VALUE_CHANGED, hidden);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 0})
  void refusesDeleteOfTargetOfReferenceThatCommittedDeleteHid(int pendingCount) {
    NodeId region = office.insert(acme, "region");
    NodeId site = office.insert(region, "site");
    NodeId product = office.insert(bolt, "product");
    rep.download();
    Operation.Builder hiding = delete(acme);
    Operation.Builder reference = set(site, 0, null);
    reference.getSetBuilder().setValue(Values.ofLiveReference(product));
    office.commit(reference);
    long secondBase = clock;
    office.commit(
        Operation.newBuilder()
            .setMove(Move.newBuilder().setNode(region.toBytes()).setParent(bolt.toBytes())));
    rep.commit(hiding);
    rep.base = secondBase;
    rep.pendingCount = pendingCount;
    assertThat(rep.decide(delete(product)).getGuardFailure()).isEqualTo(GuardFailure.UNSEEN_CHANGE);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 0})
  void refusesDeleteOfOrderThatCommittedDeleteHid(int pendingCount) {
    NodeId region = office.insert(acme, "region");
    NodeId site = office.insert(region, "site");
    rep.download();
    Operation.Builder hiding = delete(acme);
    office.insert(site, "order");
    long secondBase = clock;
    office.commit(
        Operation.newBuilder()
            .setMove(Move.newBuilder().setNode(region.toBytes()).setParent(bolt.toBytes())));
    rep.commit(hiding);
    rep.base = secondBase;
    rep.pendingCount = pendingCount;
    // The view shows the site as ended, so the second delete observes nothing.
    Verdict verdict =
        rep.decide(Operation.newBuilder().setDelete(Delete.newBuilder().setNode(site.toBytes())));
    assertThat(verdict.getGuardFailure()).isEqualTo(GuardFailure.UNSEEN_CHANGE);
  }

  @Test
  void replayedEditPassesOnlyByEquality() {
    office.commit(set(acme, 9, null));
    rep.download();
    assertThat(rep.decide(set(acme, 9, 5).setIsReplayed(true)).getGuardFailure())
        .isEqualTo(GuardFailure.VALUE_CHANGED);
    rep.commit(set(acme, 1, 9).setIsReplayed(true));
  }

  @Test
  void namesTheWriteThatMovedTowardTheBrokenBound() {
    office.commit(add(acme, 10));
    rep.download();
    TransactionId sale = office.commit(add(acme, -8));
    office.commit(add(acme, 1));
    Operation.Builder bounded = add(acme, -5);
    bounded.getAddBuilder().setMin("0");
    assertRefused(rep.decide(bounded), GuardFailure.BOUND_BROKEN, sale);
  }

  @Test
  void reportsGuardThatWasFalseAtTheBase() {
    assertThat(rep.decide(expect(acme, 1)).getError().getCode())
        .isEqualTo(ErrorCode.GUARD_FALSE_AT_BASE);
  }

  @Test
  void needsHistoryBelowTheHorizonOnlyWithoutEquality() {
    office.commit(set(acme, 5, null));
    office.commit(set(acme, 6, 5));
    tree.horizon = clock;
    assertThat(rep.decide(set(acme, 0, null)).getError().getCode())
        .isEqualTo(ErrorCode.HISTORY_PRUNED);
    rep.commit(set(acme, 0, 6));
  }

  @Test
  void refusesDeleteOfAnUnseenOrder() {
    Operation.Builder delete = delete(acme);
    NodeId order = office.insert(acme, "4711");
    assertRefused(
        rep.decide(delete), GuardFailure.UNSEEN_CHANGE, TransactionIds.create(1, order.group()));
  }

  @Test
  void commitsDeleteWhoseHashDiffersOnlyByAnUnseenDelete() {
    NodeId order = office.insert(acme, "4711");
    rep.download();
    Operation.Builder delete = delete(acme);
    office.commit(delete(order));
    rep.commit(delete);
  }

  @Test
  void failsDeleteWithTheMoveThatWasToRescueAnOrder() {
    NodeId order = office.insert(acme, "4711");
    rep.download();
    Move move = Move.newBuilder().setNode(order.toBytes()).setParent(bolt.toBytes()).build();
    Verdict failed = rep.decide(Operation.newBuilder().setMove(move), expect(bolt, 1));
    Operation.Builder delete = delete(acme);
    delete.getDeleteBuilder().setObservedHash(ObservedHash.ofChildren(List.of()));
    assertThat(rep.decide(delete).getDependsOn()).isEqualTo(failed.getTransaction());
  }

  @Test
  void mergeMovesAnUnseenOrderAndCopiesAnEnsuredCounter() {
    Operation.Builder merge = mergeWithChildren(acme, bolt);
    NodeId order = rep.insert(acme, "4711");
    rep.commit(ensure(acme, "points"), add(NodeId.ofEnsured(acme, "points"), 3));
    office.commit(merge);
    assertThat(tree.getHeader(order).parent()).isEqualTo(bolt);
    assertThat(getCount(NodeId.ofEnsured(bolt, "points"))).isEqualTo(toValue(3));
  }

  @Test
  void refusesMergeThatWouldDiscardAnUnseenDebit() {
    Operation.Builder merge = mergeWithChildren(acme, bolt);
    TransactionId debit = rep.commit(add(acme, -1));
    assertRefused(office.decide(merge), GuardFailure.UNSEEN_CHANGE, debit);
  }

  @Test
  void forwardsTheIdOfAForwardedEnsureForEveryChain() {
    office.commit(mergeWithChildren(acme, bolt));
    rep.commit(ensure(acme, "orders"));
    new Author(3).commit(add(NodeId.ofEnsured(acme, "orders"), 1));
    assertThat(getCount(NodeId.ofEnsured(bolt, "orders"))).isEqualTo(toValue(1));
  }

  @Test
  void refusesDeleteOfTheTargetOfAnUnseenReference() {
    Operation.Builder delete = delete(acme);
    Operation.Builder link = set(bolt, 0, null);
    link.getSetBuilder().setValue(Values.ofLiveReference(acme));
    TransactionId unseen = office.commit(link);
    assertRefused(rep.decide(delete), GuardFailure.UNSEEN_CHANGE, unseen);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unstampedWriteIsASuccessorOnlyIfTheOrderIsUnknown(boolean isOrderUnknown) {
    long cut = clock;
    TransactionId stockCount = office.commit(set(acme, 40, null));
    office.commit(add(bolt, 1));
    Stamp stamp = Stamp.newBuilder().setHomeKey(rep.homeKey).setSequence(++clock).build();
    rep.recoveredWork =
        new RecoveredWork(
            Claim.getDefaultInstance(),
            stamp,
            cut,
            cut,
            /* isExactOrder= */ false,
            /* hasCompletePast= */ false,
            isOrderUnknown);

    rep.commit(add(bolt, -1).setIsReplayed(true));
    Verdict sale = rep.decide(add(acme, -1).setIsReplayed(true));

    assertThat(sale.getConflict().getTransaction().equals(stockCount)).isEqualTo(isOrderUnknown);
    assertThat(getCount(acme)).isEqualTo(toValue(isOrderUnknown ? 40 : 39));
  }

  private static void assertRefused(Verdict verdict, GuardFailure guard, TransactionId cause) {
    assertThat(verdict.getStatus()).isEqualTo(VerdictStatus.REFUSED);
    assertThat(verdict.getGuardFailure()).isEqualTo(guard);
    assertThat(verdict.getConflict().getTransaction()).isEqualTo(cause);
  }

  private Value getCount(NodeId node) {
    return tree.getValue(new Cell(node, "count"));
  }

  private static Value toValue(Integer number) {
    return number == null ? Values.ABSENT : Values.ofDecimal(BigDecimal.valueOf(number));
  }

  private static Operation.Builder set(NodeId node, Integer value, Integer observed) {
    return Operation.newBuilder()
        .setSet(
            SetField.newBuilder()
                .setNode(node.toBytes())
                .setField("count")
                .setValue(toValue(value))
                .setObserved(toValue(observed)));
  }

  private static Operation.Builder add(NodeId node, int delta) {
    return Operation.newBuilder()
        .setAdd(
            Add.newBuilder()
                .setNode(node.toBytes())
                .setField("count")
                .setDelta(String.valueOf(delta)));
  }

  private static Operation.Builder expect(NodeId node, int value) {
    return Operation.newBuilder()
        .setExpect(
            Expect.newBuilder()
                .setNode(node.toBytes())
                .setField("count")
                .setEquals(toValue(value)));
  }

  private static Operation.Builder addOrSet(
      NodeId node, Operation.Builder fallback, boolean predictsFallback) {
    Operation.Builder operation = add(node, -1);
    operation
        .getAddBuilder()
        .setMin("0")
        .addOtherwise(fallback.getSet())
        .setPredictsFallback(predictsFallback);
    return operation;
  }

  private static Operation.Builder rename(NodeId node, String name) {
    Operation.Builder operation = Operation.newBuilder();
    operation.getRenameBuilder().setNode(node.toBytes()).setName(name);
    return operation;
  }

  private static Operation.Builder ensure(NodeId parent, String name) {
    return Operation.newBuilder()
        .setEnsure(Ensure.newBuilder().setParent(parent.toBytes()).setName(name));
  }

  /** Observes the tree as it is now. */
  private Operation.Builder delete(NodeId node) {
    Operation.Builder operation = Operation.newBuilder();
    operation.getDeleteBuilder().setNode(node.toBytes());
    operation.getDeleteBuilder().setObservedHash(computeHash(operation));
    return operation;
  }

  /** Observes the tree as it is now, in which the duplicate has no children. */
  private Operation.Builder mergeWithChildren(NodeId node, NodeId into) {
    Operation.Builder operation = Operation.newBuilder();
    operation
        .getMergeBuilder()
        .setNode(node.toBytes())
        .setInto(into.toBytes())
        .setWithChildren(true);
    operation
        .getMergeBuilder()
        .setObservedHash(computeHash(operation))
        .addObservedNodes(node.toBytes());
    return operation;
  }

  private ByteString computeHash(Operation.Builder operation) {
    return BatchingTree.compute(tree, live -> DiscardedFacts.of(live, operation.build()))
        .computeHash();
  }
}
