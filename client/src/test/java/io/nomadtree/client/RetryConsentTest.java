package io.nomadtree.client;

import static io.nomadtree.client.TestFrames.createChunk;
import static io.nomadtree.client.TestFrames.createEnd;
import static io.nomadtree.client.TestFrames.createNode;
import static io.nomadtree.client.TestFrames.createRefusal;
import static io.nomadtree.client.TestFrames.createVerdicts;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.core.Limits;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.RetryConflict;
import io.nomadtree.core.Values;
import io.nomadtree.core.view.DiscardedFacts;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RetryConsentTest extends DeviceTestBase {
  private static final NodeId ORDER = TestFrames.createId(10);
  private static final NodeId LATER_ORDER = TestFrames.createId(11);

  @BeforeEach
  void prepareReplica() {
    downloadTree();
  }

  @Test
  void retryIsConsentForTheNamedEditAlone() {
    Retry retry =
        createRetry(
            tx -> {
              tx.set(ACME, "phone", "mine");
              tx.set(ACME, "total", 5);
              tx.rename(ACME, "north");
            },
            GuardFailure.VALUE_CHANGED,
            createNode(ACME, WEST, "acme", Map.of("phone", "theirs", "total", 7)));

    List<RetryConflict> conflicts = device.previewRetry(retry);

    assertThat(conflicts).map(RetryConflict::operationIndex).containsExactly(1);
    assertThat(conflicts.get(0).current().value().getDecimal()).isEqualTo("7");
    assertThatThrownBy(() -> device.retry(retry)).isInstanceOf(RetryConflictException.class);
    assertThat(device.getPendingTransactions()).isEmpty();
    assertThat(findNode(ACME).getText("phone")).isEqualTo("theirs");

    Transaction copy = device.retry(retry.consent(conflicts.get(0))).get(0).transaction();
    assertThat(copy.getOperationsList())
        .map(Operation::getIsReplayed)
        .containsExactly(false, false, false, true);
    assertThat(copy.getOperations(1).getSet().getObserved().getText()).isEqualTo("theirs");
  }

  @Test
  void consentKeepsThePinnedTimestamp() {
    Retry retry =
        createRetry(
            tx -> tx.set(ACME, "source", NodeReference.pinned(STOCK)),
            GuardFailure.VALUE_CHANGED,
            createNode(ACME, WEST, "acme", Map.of("source", "theirs")));

    Transaction copy = device.retry(retry).get(0).transaction();

    assertThat(copy.getOperations(1).getSet().getValue().getReference().getPinnedTimestamp())
        .isEqualTo(retry.getOriginals().get(0).getBase())
        .isLessThan(copy.getBase());
  }

  @Test
  void retryIsNoConsentForARedirectedEdit() {
    Retry retry =
        createRetry(
            tx -> tx.set(ACME, "phone", "mine"),
            GuardFailure.VALUE_CHANGED,
            createNode(EAST, NodeId.ROOT, "east", Map.of("phone", "theirs")));

    assertThat(device.previewRetry(retry.redirect(ACME, EAST)))
        .map(conflict -> conflict.current().value().getText())
        .containsExactly("theirs");
  }

  @Test
  void rejectsARedirectThatMakesAnOperationMalformed() {
    Retry retry = createRetry(tx -> tx.delete(ACME), GuardFailure.UNSEEN_CHANGE);

    assertThatThrownBy(() -> device.previewRetry(retry.redirect(ACME, NodeId.ROOT)))
        .hasMessageContaining("the root cannot be deleted");
  }

  @Test
  void consentCoversOnlyWhatWasShown() {
    Retry retry =
        createRetry(
            tx -> tx.delete(ACME),
            GuardFailure.UNSEEN_CHANGE,
            createNode(ORDER, ACME, "4711", Map.of()));
    RetryConflict shown = device.previewRetry(retry).get(0);
    assertThat(shown.current().discarded())
        .map(DiscardedFacts.Loss::node)
        .containsExactly(ACME, ORDER);

    syncWith(createChunk(createNode(LATER_ORDER, ACME, "4712", Map.of())), createEnd(120));

    assertThatThrownBy(() -> device.retry(retry.consent(shown)))
        .isInstanceOfSatisfying(
            RetryConflictException.class,
            e -> assertThat(e.getConflicts().get(0).current().discarded()).hasSize(3));
    device.retry(retry.consent(device.previewRetry(retry).get(0)));
    assertThat(findNode(ACME)).isNull();
  }

  @Test
  void listsEachOperationThatNeedsAnAmendment() {
    Retry retry =
        createRetry(
            tx -> {
              tx.insert(ACME, "4711", Map.of());
              tx.add(STOCK, "available", -8, Bounds.atLeast(0));
            },
            GuardFailure.NAME_TAKEN,
            createNode(ORDER, ACME, "4711", Map.of()),
            createNode(STOCK, NodeId.ROOT, "stock", Map.of("available", 1)));

    List<RetryConflict> conflicts = device.previewRetry(retry);

    assertThat(conflicts)
        .map(RetryConflict::failure)
        .containsExactly(GuardFailure.NAME_TAKEN, GuardFailure.BOUND_BROKEN);
    assertThatThrownBy(() -> retry.consent(conflicts.get(0)))
        .hasMessageContaining("fails with any consent");
  }

  @Test
  void asksForConsentAfterTheServerFailedAReplayThatTheViewPasses() {
    Retry first = createRetry(tx -> tx.delete(ACME), GuardFailure.UNSEEN_CHANGE);
    TransactionId replay = device.retry(first).get(0).id();
    syncWith(
        createVerdicts(
            createRefusal(replay, 120)
                .setOperationIndex(1)
                .setGuardFailure(GuardFailure.UNSEEN_CHANGE)),
        createEnd(120));

    assertThat(device.previewRetry(Retry.of(replay, device.getRefusals())))
        .map(RetryConflict::operationIndex)
        .containsExactly(1);
  }

  /** The limit counts the {@code resolve} that the retry adds. */
  @Test
  void retriesATransactionWithTheMaximumOperationCount() {
    Retry retry =
        createRetry(
            tx -> {
              for (int i = 0; i < Limits.MAX_OPERATIONS_PER_TRANSACTION; i++) {
                tx.add(STOCK, "available", 1);
              }
            },
            GuardFailure.WRONG_TYPE);

    assertThatCode(() -> device.retry(retry)).doesNotThrowAnyException();
  }

  /** Refuses the first operation of {@code body}, and downloads {@code changes}. */
  private Retry createRetry(
      Consumer<TransactionBuilder> body, GuardFailure failure, Node... changes) {
    TransactionId id = device.transact(body).id();
    syncWith(
        createVerdicts(
            createRefusal(id, 110).setGuardFailure(failure).setFoundValue(Values.ofText("theirs"))),
        createChunk(changes),
        createEnd(110));
    return Retry.of(id, device.getRefusals());
  }
}
