package io.nomadtree.client;

import static io.nomadtree.client.TestFrames.createChunk;
import static io.nomadtree.client.TestFrames.createCommit;
import static io.nomadtree.client.TestFrames.createEnd;
import static io.nomadtree.client.TestFrames.createNode;
import static io.nomadtree.client.TestFrames.createRefusal;
import static io.nomadtree.client.TestFrames.createVerdicts;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.client.state.SavedTransaction;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.core.view.ObservedHash;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a transaction records of the view that it was made on. */
class ObservedStateTest extends DeviceTestBase {
  private static final long NEW_BASE = 200;

  @BeforeEach
  void prepareReplica() {
    downloadTree();
  }

  @Test
  void observesTheViewWithTheEarlierOperationsOfItsTransaction() {
    List<Operation> operations =
        save(tx -> {
              tx.set(ACME, "phone", "2");
              tx.set(ACME, "phone", "3");
              tx.move(ACME, EAST);
              tx.rename(ACME, "north");
              tx.expectChildren(EAST);
              tx.set(TestFrames.createId(99), "phone", "4");
            })
            .getOperationsList();

    assertThat(operations.get(0).getSet().getObserved().getText()).isEqualTo("1");
    assertThat(operations.get(1).getSet().getObserved().getText()).isEqualTo("2");
    assertThat(operations.get(2).getMove().getObservedParent()).isEqualTo(WEST.toBytes());
    assertThat(operations.get(3).getRename().getObservedName()).isEqualTo("acme");
    assertThat(operations.get(4).getExpectChildren().getObservedHash())
        .isEqualTo(ObservedHash.ofChildren(List.of(ACME)));
    assertThat(operations.get(5).getSet().hasObserved()).isFalse();
  }

  @Test
  void deleteListsTheNodesThatUncoveredWorkPositioned() {
    TransactionId move = save(tx -> tx.move(ACME, EAST)).getId();
    server.addReply(createVerdicts(createCommit(move, 110)));
    sync();
    NodeId order = device.transact(tx -> tx.insert(ACME, "1", Map.of())).insertedNodes().get(0);
    assertThatThrownBy(
            () ->
                save(
                    tx -> {
                      tx.move(EAST, WEST);
                      throw new IllegalStateException("cancelled");
                    }))
        .hasMessage("cancelled");

    assertThat(save(tx -> tx.delete(EAST)).getOperations(0).getDelete().getObservedNodesList())
        .containsExactlyInAnyOrder(ACME.toBytes(), order.toBytes());
  }

  @Test
  void usesTheWatermarkAsBaseBehindAPendingWrite() {
    runDuringDownload(() -> save(tx -> tx.set(ACME, "phone", "mine")), createEnd(NEW_BASE));

    Transaction next =
        save(
            tx -> {
              tx.set(ACME, "phone", "again");
              tx.repoint(EAST, "best", NodeReference.pinned(STOCK));
            });

    assertThat(next.getBase()).isEqualTo(NEW_BASE);
    assertThat(findNode(EAST).getValue("best"))
        .isEqualTo(Values.ofPinnedReference(STOCK, NEW_BASE));
  }

  @Test
  void pinCoversTheEffectiveBaseOfAFailedPredecessor() {
    runDuringDownload(() -> save(tx -> tx.set(ACME, "phone", "mine")), createEnd(NEW_BASE));
    TransactionId first = device.getPendingTransactions().get(0).getId();
    TransactionId second = addToTotal(1);
    TransactionId third = addToTotal(1);

    syncWith(createVerdicts(createRefusal(first, 210).setEffectiveBase(BASE - 1)));
    restartDevice();
    syncWith(createVerdicts(createCommit(second, 211), createCommit(third, 212)), createEnd(212));
    assertThat(server.getLastRequest().getOldestBase()).isEqualTo(BASE - 1);

    syncWith(createEnd(213));
    assertThat(server.getLastRequest().getOldestBase()).isEqualTo(212);
  }

  @Test
  void pinCoversTheBaseOfACommittedDeleteThatIsStillInTheView() {
    runDuringDownload(() -> save(tx -> tx.delete(STOCK)), createEnd(NEW_BASE));
    TransactionId delete = device.getPendingTransactions().get(0).getId();

    syncWith(createVerdicts(createCommit(delete, 210)));
    restartDevice();
    syncWith(createEnd(210));
    assertThat(server.getLastRequest().getOldestBase()).isEqualTo(BASE);

    syncWith(createEnd(211));
    assertThat(server.getLastRequest().getOldestBase()).isEqualTo(210);
  }

  @Test
  void pinCoversTheBaseOfACoveredDeleteThatAPendingTransactionHadInItsView() {
    runDuringDownload(() -> save(tx -> tx.delete(STOCK)), createEnd(NEW_BASE));
    TransactionId delete = device.getPendingTransactions().get(0).getId();
    syncWith(createVerdicts(createCommit(delete, 210)));
    runDuringDownload(() -> addToTotal(1), createEnd(210));
    TransactionId addition = device.getPendingTransactions().get(0).getId();

    syncWith(createVerdicts(createCommit(addition, 211)), createEnd(211));
    assertThat(server.getLastRequest().getOldestBase()).isEqualTo(BASE);
  }

  @Test
  void keepsThePredictedOutcomeAfterADownload() {
    runDuringDownload(
        () -> assertThat(saveOrder(20, (tx, line) -> {}).fallbackIndexes()).containsExactly(1),
        createChunk(createNode(STOCK, NodeId.ROOT, "stock", Map.of("available", 50))),
        createEnd(NEW_BASE));

    assertThat(findNode("/west/acme/line").getText("status")).isEqualTo("backorder");
    assertThat(getNumber(STOCK, "available")).isEqualTo(50);
  }

  @Test
  void rejectsOperationsThatDependOnTheOutcomeOfAnOtherwise() {
    List<BiConsumer<TransactionBuilder, NodeId>> rejected =
        List.of(
            (tx, line) -> tx.set(line, "status", "confirmed"),
            (tx, line) -> tx.readValidated(STOCK, "available"),
            (tx, line) -> tx.add(STOCK, "available", -1, Bounds.atLeast(0)),
            (tx, line) -> tx.max(line, "status", "open"),
            (tx, line) -> tx.delete(WEST),
            (tx, line) -> tx.mergeWithChildren(ACME, EAST));
    for (BiConsumer<TransactionBuilder, NodeId> operation : rejected) {
      assertThatThrownBy(() -> saveOrder(1, operation))
          .hasMessageContaining("depends on an earlier otherwise");
    }

    saveOrder(
        1,
        (tx, line) -> {
          tx.add(STOCK, "available", -1, Bounds.atLeast(0), new Fallback(line, "status", "late"));
          tx.add(STOCK, "available", 5);
          tx.set(line, "note", "urgent");
        });
    assertThat(getNumber(STOCK, "available")).isEqualTo(13);
  }

  private SavedTransaction saveOrder(int quantity, BiConsumer<TransactionBuilder, NodeId> suffix) {
    return device.transact(
        tx -> {
          NodeId line = tx.insert(ACME, "line", Map.of());
          Fallback backorder = new Fallback(line, "status", "backorder");
          tx.add(STOCK, "available", -quantity, Bounds.atLeast(0), backorder);
          suffix.accept(tx, line);
        });
  }

  private Transaction save(Consumer<TransactionBuilder> body) {
    return device.transact(body).transaction();
  }
}
