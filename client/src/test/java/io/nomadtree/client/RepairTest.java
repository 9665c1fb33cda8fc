package io.nomadtree.client;

import static io.nomadtree.client.TestFrames.createCommit;
import static io.nomadtree.client.TestFrames.createEnd;
import static io.nomadtree.client.TestFrames.createRefusal;
import static io.nomadtree.client.TestFrames.createVerdicts;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.client.state.SavedTransaction;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.VerdictBatch;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RepairTest extends DeviceTestBase {
  private TransactionId order;
  private TransactionId dependent;
  private NodeId line;

  @BeforeEach
  void refuseAnOrderAndItsDependent() {
    downloadTree();
    SavedTransaction saved =
        device.transact(
            tx -> {
              tx.setMetadata("order", "4711");
              tx.insert(tx.ensure(ACME, "orders"), "4711", Map.of());
              tx.add(STOCK, "available", -5, Bounds.atLeast(0));
            });
    order = saved.id();
    line = saved.insertedNodes().get(0);
    dependent = device.transact(tx -> tx.set(line, "note", "urgent")).id();
    syncWith(
        createVerdicts(
            createRefusal(order, 110), createRefusal(dependent, 111).setDependsOn(order)),
        createEnd(111));
    restartDevice();
  }

  @Test
  void listsRefusalsAndHidesTheirEffects() {
    assertThat(getRefusalIds()).containsExactly(order, dependent);
    assertThat(findNode(line)).isNull();
    assertThat(getNumber(STOCK, "available")).isEqualTo(10);
  }

  @Test
  void retriesWithDependentsAmendedAndRedirected() {
    List<SavedTransaction> copies =
        device.retry(
            Retry.of(order, device.getRefusals())
                .redirect(ACME, EAST)
                .replaceOperation(2, tx -> tx.add(STOCK, "available", -2))
                .append(tx -> tx.set(line, "amended", true)));

    assertThat(findNode("/east/orders/4711").fields()).containsOnlyKeys("amended", "note");
    assertThat(getNumber(STOCK, "available")).isEqualTo(8);
    assertThat(copies)
        .map(RepairTest::getResolvedIds)
        .containsExactly(List.of(order), List.of(dependent));
    assertThat(copies.get(0).transaction().getMetadata().getBusinessKey()).isEqualTo("4711");
    assertThat(getRefusalIds()).isEmpty();

    syncWith(
        createVerdicts(
            createCommit(copies.get(0).id(), 120), createCommit(copies.get(1).id(), 121)),
        createEnd(121));
    restartDevice();
    assertThat(getRefusalIds()).isEmpty();
  }

  @Test
  void allAttemptsAreOneRefusal() {
    List<SavedTransaction> copies = device.retry(Retry.of(order, device.getRefusals()));
    TransactionId firstRetry = copies.get(0).id();
    syncWith(
        createVerdicts(
            createRefusal(firstRetry, 120),
            createRefusal(copies.get(1).id(), 121).setDependsOn(firstRetry)),
        createEnd(121));
    assertThat(getRefusalIds()).containsExactly(firstRetry, copies.get(1).id());
    Retry retry = Retry.of(order, device.getRefusals());
    assertThatThrownBy(() -> Retry.of(firstRetry, device.getRefusals()).skipOperation(0))
        .hasMessageContaining("committing twice");

    List<SavedTransaction> secondCopies = device.retry(retry);

    assertThat(secondCopies)
        .map(RepairTest::getResolvedIds)
        .containsExactly(List.of(order), List.of(dependent));
    assertThat(secondCopies.get(0).transaction().getFirstAttempt()).isEqualTo(order);
    assertThat(secondCopies.get(0).insertedNodes()).containsExactly(line);
    assertThat(getRefusalIds()).isEmpty();
  }

  @Test
  void retriesTheLatestAttemptOfAnEntryOfTheServersInbox() {
    TransactionRecord first = device.getRefusals().get(0);
    SavedTransaction amended =
        device.retry(Retry.of(order, List.of(first)).skipOperation(2)).get(0);
    syncWith(createVerdicts(createRefusal(amended.id(), 120)), createEnd(120));
    TransactionRecord entry =
        first.toBuilder().setLatestAttempt(device.getRefusals().get(0)).build();

    for (TransactionId id : List.of(order, amended.id())) {
      assertThat(Retry.of(id, List.of(entry)).getOriginals())
          .containsExactly(amended.transaction());
    }
  }

  @Test
  void dropsAllAttemptsIfSomeoneElseResolvedTheFirst() {
    List<SavedTransaction> copies = device.retry(Retry.of(order, device.getRefusals()));

    syncWith(
        createVerdicts(
            createRefusal(copies.get(0).id(), 120).setGuardFailure(GuardFailure.ALREADY_RESOLVED),
            createCommit(copies.get(1).id(), 121)),
        createEnd(121));

    assertThat(getRefusalIds()).isEmpty();
  }

  @Test
  void replacementKeepsTheNodeIdAndAnAddedInsertGetsANewOne() {
    Retry retry =
        Retry.of(order, device.getRefusals())
            .replaceOperation(1, tx -> tx.insert(ACME, "4712", Map.of()))
            .append(
                tx -> {
                  NodeId added = tx.insert(line, "extra", Map.of());
                  tx.expectEquals(ACME, "phone", "2", new Fallback(added, "status", "hold"));
                });

    List<NodeId> inserted = device.retry(retry).get(0).insertedNodes();

    assertThat(inserted.get(0)).isEqualTo(line);
    assertThat(inserted.get(1).group()).isEqualTo(order.getNonce());
    assertThat(inserted.get(1).ordinal()).isGreaterThanOrEqualTo(1 << 20);
    assertThat(findNode("/west/acme/4712/extra").getText("status")).isEqualTo("hold");
    assertThat(findNode(line).getText("note")).isEqualTo("urgent");
  }

  @Test
  void rejectsASecondPendingRetry() {
    Retry retry = Retry.of(order, device.getRefusals());
    device.retry(retry);

    assertThatThrownBy(() -> device.retry(retry.redirect(ACME, EAST)))
        .hasMessageContaining("already resolves");
    assertThat(getChildNames(EAST)).isEmpty();
  }

  @Test
  void leavesOutADependentThatFailsLocally() {
    Retry retry = Retry.of(order, device.getRefusals()).append(tx -> tx.delete(line));

    assertThat(device.retry(retry)).map(RepairTest::getResolvedIds).containsExactly(List.of(order));
    assertThat(getRefusalIds()).containsExactly(dependent);
  }

  @Test
  void dismissesOneRefusal() {
    SavedTransaction dismissal = device.dismiss(dependent);

    assertThat(dismissal.transaction().getOperations(0).getResolve().getDismissed()).isTrue();
    assertThat(getRefusalIds()).containsExactly(order);
    assertThatThrownBy(() -> device.dismiss(dependent))
        .hasMessageContaining("not an unresolved refusal");
  }

  @Test
  void learnsOfAResolutionByTheOffice() {
    VerdictBatch.Builder batch =
        VerdictBatch.newBuilder().addResolutions(Resolution.newBuilder().setTransaction(order));

    syncWith(SyncFrame.newBuilder().setVerdicts(batch).build(), createEnd(120));

    assertThat(server.getLastRequest().getUnresolvedNoncesList())
        .containsExactly(order.getNonce(), dependent.getNonce());
    assertThat(getRefusalIds()).containsExactly(dependent);
  }

  private List<TransactionId> getRefusalIds() {
    return device.getRefusals().stream().map(record -> record.getTransaction().getId()).toList();
  }

  private static List<TransactionId> getResolvedIds(SavedTransaction saved) {
    return saved.transaction().getOperationsList().stream()
        .filter(Operation::hasResolve)
        .map(operation -> operation.getResolve().getTransaction())
        .toList();
  }
}
