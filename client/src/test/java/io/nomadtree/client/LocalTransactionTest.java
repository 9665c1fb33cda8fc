package io.nomadtree.client;

import static io.nomadtree.client.TestFrames.createChunk;
import static io.nomadtree.client.TestFrames.createCommit;
import static io.nomadtree.client.TestFrames.createEnd;
import static io.nomadtree.client.TestFrames.createId;
import static io.nomadtree.client.TestFrames.createNode;
import static io.nomadtree.client.TestFrames.createVerdicts;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.client.state.SavedTransaction;
import io.nomadtree.client.view.GuardException;
import io.nomadtree.core.Limits;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LocalTransactionTest extends DeviceTestBase {
  @Test
  void transactsUnderTheRootBeforeAnySync() {
    SavedTransaction saved =
        device.transact(tx -> tx.add(tx.insert(tx.resolve("/"), "west", Map.of()), "total", 5));
    restartDevice();

    assertThat(saved.transaction().getBase()).isZero();
    assertThat(saved.id().getHomeKey()).isNotZero();
    assertThat(findNode("/west").getDecimal("total")).isEqualByComparingTo("5");
    assertThat(device.getPendingTransactions()).containsExactly(saved.transaction());
  }

  @Test
  void chainsTransactionsAcrossRestartsAndSyncs() {
    downloadTree();
    TransactionId first = addToTotal(1);
    syncWith(createVerdicts(createCommit(first, 110)), createEnd(120));
    restartDevice();
    TransactionId second = addToTotal(1);
    addToTotal(1);

    List<Transaction> pending = device.getPendingTransactions();
    assertThat(pending)
        .extracting(Transaction::getPredecessorNonce)
        .containsExactly(first.getNonce(), second.getNonce());
    assertThat(pending).extracting(Transaction::getPendingPredecessorCount).containsExactly(0, 1);
    assertThat(second.getHomeKey()).isEqualTo(ScriptedServer.HOME_KEY);
  }

  @Test
  void changesNothingIfAGuardFails() {
    downloadTree();

    assertGuardFails(
        GuardFailure.BOUND_BROKEN,
        tx -> {
          tx.insert(ACME, "order", Map.of());
          tx.move(ACME, EAST);
          tx.set(ACME, "phone", "2");
          tx.delete(WEST);
          tx.add(STOCK, "available", -11, Bounds.atLeast(0));
        });

    assertThat(findNode("/west/acme").getText("phone")).isEqualTo("1");
    assertThat(getChildNames(ACME)).isEmpty();
    assertThat(getChildNames(EAST)).isEmpty();
    assertThat(device.getPendingTransactions()).isEmpty();
  }

  @Test
  void checksEachGuardOnTheLocalView() {
    downloadTree();
    assertGuardFails(GuardFailure.NAME_TAKEN, tx -> tx.insert(WEST, "acme", Map.of()));
    assertGuardFails(GuardFailure.NAME_TAKEN, tx -> tx.ensure(WEST, "acme"));
    assertGuardFails(GuardFailure.NAME_TAKEN, tx -> tx.rename(WEST, "east"));
    assertGuardFails(GuardFailure.CYCLE, tx -> tx.move(WEST, ACME));
    assertGuardFails(GuardFailure.CYCLE, tx -> tx.merge(WEST, ACME));
    assertGuardFails(GuardFailure.WRONG_TYPE, tx -> tx.add(ACME, "phone", 1));
    assertGuardFails(GuardFailure.WRONG_TYPE, tx -> tx.max(ACME, "phone", 1));
    assertGuardFails(GuardFailure.PREDICATE_FALSE, tx -> tx.expectEquals(ACME, "phone", null));

    device.transact(tx -> tx.delete(WEST));
    assertGuardFails(GuardFailure.NODE_ENDED, tx -> tx.set(ACME, "phone", "2"));
    assertGuardFails(GuardFailure.NODE_ENDED, tx -> tx.merge(ACME, EAST));
    assertGuardFails(
        GuardFailure.NODE_ENDED, tx -> tx.repoint(EAST, "best", NodeReference.live(ACME)));
    device.transact(tx -> tx.repoint(EAST, "best", NodeReference.pinned(ACME)));
    assertThat(findNode(EAST).getValue("best")).isEqualTo(Values.ofPinnedReference(ACME, BASE));
  }

  @Test
  void runsOtherwiseLocallyAndStillUploadsTheAdd() {
    downloadTree();

    SavedTransaction saved =
        device.transact(
            tx -> {
              NodeId line = tx.insert(ACME, "line", Map.of("status", "open"));
              tx.add(
                  STOCK,
                  "available",
                  -11,
                  Bounds.atLeast(0),
                  Fallback.set(line, "status", "backorder"));
            });

    assertThat(saved.fallbackIndexes()).containsExactly(1);
    assertThat(saved.transaction().getOperations(1).getAdd().getOtherwiseCount()).isOne();
    assertThat(findNode("/west/acme/line").getText("status")).isEqualTo("backorder");
    assertThat(getNumber(STOCK, "available")).isEqualTo(10);
  }

  @Test
  void recordsOnlyValidatedReads() {
    downloadTree();

    SavedTransaction saved =
        device.transact(
            tx -> {
              assertThat(tx.snapshot().getNode(STOCK).getDecimal("available"))
                  .isEqualByComparingTo("10");
              assertThat(tx.readValidated(ACME, "phone").getText()).isEqualTo("1");
              assertThat(tx.readValidatedChildren(WEST)).hasSize(1);
            });

    assertThat(saved.transaction().getOperationsList())
        .extracting(Operation::getKindCase)
        .containsExactly(Operation.KindCase.EXPECT, Operation.KindCase.EXPECT_CHILDREN);
  }

  @Test
  void addressesANodeByIdAndPathAfterAMoveAndRename() {
    downloadTree();

    device.transact(
        tx -> {
          tx.move(ACME, EAST);
          tx.rename(tx.resolve("/east/acme"), "north");
          tx.insert(WEST, "acme", Map.of());
        });

    assertThat(findNode("/east/north")).isEqualTo(findNode(ACME));
    assertThat(findNode("/east/acme")).isNull();
    assertThat(findNode("/west/acme").id()).isNotEqualTo(ACME);
    assertThat(getChildNames(WEST)).containsExactly("acme");
  }

  @Test
  void ensureAfterDeleteOpensAnEmptyNode() {
    downloadTree();
    NodeId orders = NodeId.ofEnsured(ACME, "orders");
    syncWith(
        createChunk(
            createNode(orders, ACME, "orders", Map.of("count", 1)),
            createNode(createId(9), orders, "old", Map.of())),
        createEnd(110));

    device.transact(
        tx -> {
          tx.insert(tx.ensure(ACME, "orders"), "local", Map.of());
          tx.delete(orders);
          tx.insert(tx.ensure(ACME, "orders"), "new", Map.of());
        });

    assertThat(findNode(orders).fields()).isEmpty();
    assertThat(getChildNames(orders)).containsExactly("new");
    assertThat(findNode(createId(9))).isNull();
  }

  @Test
  void sortsChildrenByUtf8Bytes() {
    List<String> names = List.of("", "Z", "a", "\uff5e", "\ud83d\ude00");
    device.transact(
        tx -> List.of(4, 2, 0, 3, 1).forEach(i -> tx.insert(NodeId.ROOT, names.get(i), Map.of())));

    assertThat(getChildNames(NodeId.ROOT)).isEqualTo(names);
  }

  @Test
  void doesNotGuessAboutDataThatIsNotCarried() {
    Subscription scope =
        Subscription.newBuilder().setPath("/west").addExcludedPaths("/west/acme").build();
    syncWith(
        createChunk(
            createNode(WEST, NodeId.ROOT, "west", Map.of()),
            createNode(ACME, WEST, "acme", Map.of())),
        createEnd(BASE, 1, scope));

    device.transact(
        tx -> {
          tx.insert(tx.ensure(ACME, "orders"), "4711", Map.of());
          tx.add(ACME, "credit", -5, Bounds.atLeast(0));
          tx.max(ACME, "lastVisit", "2027-01-07");
          tx.expectEquals(ACME, "hold", false);
          tx.set(STOCK, "note", "not carried at all");
        });

    assertThat(findNode(ACME).fields()).isEmpty();
    assertThat(findNode("/west/acme/orders").carriesAllChildren()).isFalse();
    assertThat(findNode("/west/acme/orders/4711").carriesFields()).isTrue();
    assertThatThrownBy(() -> device.transact(tx -> tx.readValidated(ACME, "credit")))
        .hasMessageContaining("does not carry");
    assertThatThrownBy(() -> device.transact(tx -> tx.expectChildren(ACME)))
        .hasMessageContaining("does not carry");
    assertThatThrownBy(() -> device.transact(tx -> tx.resolve("/west/other")))
        .hasMessageContaining("does not exist");
  }

  @Test
  void rejectsBinaryFloatsAndNestedTransactions() {
    assertThatThrownBy(() -> device.transact(tx -> tx.add(NodeId.ROOT, "total", 0.1)))
        .hasMessageContaining("exact number");
    assertThatThrownBy(() -> device.transact(tx -> device.transact(inner -> {})))
        .isInstanceOf(IllegalStateException.class);
  }

  @Test
  void rejectsATreeDeeperThanTheLimit() {
    Consumer<TransactionBuilder> addLevel =
        tx -> tx.ensure(tx.resolve("/a".repeat(Limits.MAX_DEPTH)), "a");
    device.transact(
        tx -> {
          NodeId node = NodeId.ROOT;
          for (int level = 0; level < Limits.MAX_DEPTH; level++) {
            node = tx.ensure(node, "a");
          }
        });

    assertThatThrownBy(() -> device.transact(addLevel)).hasMessageContaining("depth limit");
  }

  @Test
  void mergeWithChildrenMovesAndCombinesChildren() {
    downloadTree();
    device.transact(
        tx -> {
          NodeId duplicate = tx.insert(WEST, "duplicate", Map.of());
          tx.insert(tx.ensure(duplicate, "orders"), "1", Map.of());
          tx.insert(tx.ensure(ACME, "orders"), "2", Map.of());
          tx.set(tx.ensure(duplicate, "notes"), "pinned", true);
          tx.insert(duplicate, "", Map.of());
        });
    NodeId formerOrders = findNode("/west/duplicate/orders").id();

    SavedTransaction merge =
        device.transact(tx -> tx.mergeWithChildren(tx.resolve("/west/duplicate"), ACME));
    restartDevice();

    assertThat(merge.transaction().getOperationsCount()).isEqualTo(1);
    assertGuardFails(GuardFailure.NODE_ENDED, tx -> tx.insert(formerOrders, "3", Map.of()));
    assertThat(getChildNames(WEST)).containsExactly("acme");
    assertThat(getChildNames(ACME)).containsExactly("", "notes", "orders");
    assertThat(getChildNames(NodeId.ofEnsured(ACME, "orders"))).containsExactly("1", "2");
    assertThat(findNode("/west/acme/notes").getBoolean("pinned")).isTrue();
  }

  @Test
  void mergeWithChildrenNeedsNoCarriedChildren() {
    syncWith(
        createChunk(
            createNode(WEST, NodeId.ROOT, "west", Map.of()),
            createNode(EAST, NodeId.ROOT, "east", Map.of())),
        createEnd(BASE, 1, Subscription.newBuilder().setPath("/").setDepth(1).build()));

    device.transact(tx -> tx.mergeWithChildren(WEST, EAST));

    assertThat(getChildNames(NodeId.ROOT)).containsExactly("east");
  }

  @Test
  void childTakesTheNameThatTheDuplicateGivesUp() {
    downloadTree();
    device.transact(tx -> tx.insert(tx.insert(ACME, "acme", Map.of()), "order", Map.of()));

    device.transact(tx -> tx.mergeWithChildren(ACME, WEST));

    assertThat(findNode(ACME)).isNull();
    assertThat(findNode("/west/acme/order")).isNotNull();
  }

  @Test
  @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void viewSkipsAMergeWhoseCopyWouldFormACycle() {
    downloadTree();
    device.transact(
        tx -> {
          tx.insert(tx.ensure(ACME, "orders"), "4711", Map.of());
          tx.move(EAST, NodeId.ofEnsured(EAST, "orders"));
          tx.mergeWithChildren(ACME, EAST);
        });

    assertThat(findNode(EAST)).isNotNull();
    assertThat(findNode("/west/acme/orders/4711")).isNotNull();
  }

  private void assertGuardFails(GuardFailure expected, Consumer<TransactionBuilder> body) {
    assertThatThrownBy(() -> device.transact(body))
        .isInstanceOfSatisfying(
            GuardException.class, e -> assertThat(e.getFailure()).isEqualTo(expected));
  }
}
