package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Bounds;
import io.nomadtree.client.Fallback;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.TransactionId;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The cause that a verdict names for a failed guard on a field. */
class FieldScriptTest extends ScriptedTestBase {
  @Test
  void refusesWrongTypeOfAddWhoseBoundWasBrokenAtBase() {
    TransactionId text = commit(office, tx -> tx.set(acme, "credit", "none"));
    assertRefused(queue(tx -> orderLine(tx, "credit", 2)), GuardFailure.WRONG_TYPE, text);
  }

  @Test
  void dependsOnFailedAddToUncarriedCounter() {
    rep.getDevice().subscribe("/west");
    sync(rep);
    TransactionId failed = queueRefused(tx -> tx.add(bolt, "stock", -1));
    assertDepends(queue(tx -> tx.add(bolt, "stock", -11, Bounds.atLeast(0))), failed);
  }

  @Test
  void namesRemovalOfCounterAndNotLaterAdditionOfZero() {
    TransactionId removal = commit(office, tx -> tx.set(acme, "stock", null));
    commit(office, tx -> tx.add(acme, "stock", 0));
    assertRefused(
        queue(tx -> tx.add(acme, "stock", -1, Bounds.atLeast(0))),
        GuardFailure.BOUND_BROKEN,
        removal);
  }

  @Test
  void namesWriteThatChangedResultOfOwnMin() {
    TransactionId zero = commit(office, tx -> tx.set(acme, "credit", 0));
    queue(tx -> tx.min(acme, "credit", 13));
    assertRefused(
        queue(tx -> tx.add(acme, "credit", -2, Bounds.atLeast(0))),
        GuardFailure.BOUND_BROKEN,
        zero);
  }

  @Test
  void namesOwnOperationThatUnexpectedlyRanItsOtherwise() {
    commit(office, tx -> tx.add(acme, "stock", -8));
    TransactionId order = queue(tx -> orderLine(tx, "stock", 5));
    TransactionId read = queue(tx -> tx.readValidated(tx.resolve("/west/acme/line"), "status"));
    assertRefused(read, GuardFailure.PREDICATE_FALSE, order);
    assertThat(getVerdict(read).getConflict().getKind()).isEqualTo(OperationKind.ADD);
  }

  @Test
  void namesOwnOperationThatUnexpectedlySkippedItsOtherwise() {
    commit(office, tx -> tx.add(acme, "stock", 10));
    TransactionId order = queue(tx -> orderLine(tx, "stock", 15));
    TransactionId read = queue(tx -> tx.readValidated(tx.resolve("/west/acme/line"), "status"));
    assertRefused(read, GuardFailure.PREDICATE_FALSE, order);
  }

  @Test
  void namesUnseenChangeOfTypeBeforeOwnMispredictedAdd() {
    commit(office, tx -> tx.set(acme, "credit", "none"));
    TransactionId removal = commit(office, tx -> tx.set(acme, "credit", null));
    commit(office, tx -> tx.add(acme, "credit", 5));
    queue(tx -> tx.add(acme, "credit", 4));
    queue(tx -> orderLine(tx, "credit", 7));
    assertRefused(
        queue(tx -> tx.add(acme, "credit", -4, Bounds.atLeast(0))),
        GuardFailure.BOUND_BROKEN,
        removal);
  }

  @Test
  void namesUnseenWriteThatDecidedOwnAddAndMin() {
    TransactionId payment = commit(office, tx -> tx.add(acme, "credit", 6));
    queue(tx -> orderLine(tx, "credit", 1));
    queue(tx -> tx.min(acme, "credit", 25));
    assertRefused(
        queue(tx -> tx.expectWithin(acme, "credit", Bounds.atLeast(16))),
        GuardFailure.PREDICATE_FALSE,
        payment);
  }

  @Test
  void namesWriteThatDecidedOwnMinAndNoFailedAddTowardBound() {
    TransactionId zero = commit(office, tx -> tx.add(acme, "credit", 0));
    queue(tx -> tx.min(acme, "credit", 29));
    queue(tx -> tx.add(acme, "credit", -3));
    queueRefused(tx -> tx.add(acme, "credit", -1));
    assertRefused(
        queue(tx -> tx.add(acme, "credit", 0, Bounds.between(0, 25))),
        GuardFailure.BOUND_BROKEN,
        zero);
  }

  @Test
  void dependsOnFailedWriteThatItsOwnTransactionDeleted() {
    NodeId totals = shareEnsured(acme, "totals");
    rep.getDevice().subscribe("/east");
    sync(rep);
    TransactionId failed =
        queueRefused(
            tx -> {
              tx.max(totals, "count", 27);
              tx.delete(totals);
            });
    assertDepends(queue(tx -> tx.add(totals, "count", -2, Bounds.atLeast(0))), failed);
  }

  @Test
  void dependsOnFailedAddThatDecidedOwnMin() {
    TransactionId addition = queueRefused(tx -> tx.add(acme, "credit", 2));
    queue(tx -> tx.min(acme, "credit", 28));
    assertDepends(queue(tx -> tx.add(acme, "credit", 1, Bounds.atMost(25))), addition);
  }

  @Test
  void namesNoResetThatFoundFieldAbsent() {
    NodeId totals = shareEnsured(acme, "totals");
    commit(office, tx -> tx.delete(totals));
    TransactionId addition = commit(office, tx -> tx.add(tx.ensure(acme, "totals"), "count", 1));
    TransactionId id =
        queue(
            tx -> {
              tx.min(totals, "count", 5);
              tx.add(totals, "count", -5, Bounds.atLeast(0));
            });
    assertRefused(id, GuardFailure.BOUND_BROKEN, addition);
  }

  @Test
  void namesUnseenSaleBeforeFailedAddOnUncarriedCounter() {
    rep.getDevice().subscribe("/east");
    sync(rep);
    TransactionId sale = commit(office, tx -> tx.add(acme, "stock", -8));
    queue(tx -> orderLine(tx, "stock", 6));

    queue(
        tx -> {
          tx.add(acme, "stock", 3);
          tx.expectEquals(acme, "phone", "2");
        });
    assertRefused(
        queue(tx -> tx.add(acme, "stock", -12, Bounds.atLeast(0))),
        GuardFailure.BOUND_BROKEN,
        sale);
  }

  @Test
  void namesWriteThatBrokeReadBehindSaveDuringSyncBeforeOwnAdd() {
    commit(office, tx -> tx.add(acme, "stock", -3));
    queueDuringSync(tx -> tx.set(acme, "phone", "2"));
    queue(tx -> tx.add(acme, "stock", -2));
    TransactionId read =
        queue(
            tx -> {
              tx.set(acme, "phone", "3");
              tx.readValidated(acme, "stock");
            });
    TransactionId sale = commit(office, tx -> tx.add(acme, "stock", -2));

    assertRefused(read, GuardFailure.PREDICATE_FALSE, sale);
  }

  @Test
  void namesWriteThatRestoredValueAtPredecessorsBase() {
    commit(office, tx -> tx.add(acme, "stock", -2));
    queueDuringSync(tx -> tx.set(acme, "phone", "2"));
    TransactionId read =
        queue(
            tx -> {
              tx.set(acme, "phone", "3");
              tx.add(acme, "stock", 1);
              tx.readValidated(acme, "stock");
            });
    TransactionId delivery = commit(office, tx -> tx.add(acme, "stock", 2));

    assertRefused(read, GuardFailure.PREDICATE_FALSE, delivery);
  }

  @Test
  void dependsOnFailedWriteToUncarriedFieldOfWrongType() {
    rep.getDevice().subscribe("/east");
    sync(rep);
    TransactionId failed = queueRefused(tx -> orderLine(tx, "credit", 1));

    assertDepends(
        queue(
            tx -> {
              tx.min(acme, "credit", "none");
              tx.add(acme, "credit", 1);
            }),
        failed);
  }

  /**
   * Inserts /west/acme/line, which becomes a backorder if {@code field} is below {@code quantity}.
   */
  private NodeId orderLine(TransactionBuilder tx, String field, int quantity) {
    NodeId line = tx.insert(acme, "line", Map.of("status", "open"));
    tx.add(acme, field, -quantity, Bounds.atLeast(0), Fallback.set(line, "status", "backorder"));
    return line;
  }

  @Test
  void namesNewestUnseenWriteBeforeOwnMispredictedAdd() {
    commit(office, tx -> tx.add(acme, "stock", 2));
    commit(office, tx -> tx.add(acme, "stock", -2));
    TransactionId delivery = commit(office, tx -> tx.add(acme, "stock", 5));

    queue(
        tx -> {
          NodeId line = tx.insert(acme, "", Map.of());
          tx.add(acme, "stock", -11, Bounds.atLeast(0), Fallback.set(line, "backorder", true));
        });
    assertRefused(
        queue(tx -> tx.readValidated(acme, "stock")), GuardFailure.PREDICATE_FALSE, delivery);
  }

  @Test
  void namesNoWriteThatRestoredKnownValue() {
    commit(office, tx -> tx.set(acme, "count", "text"));
    commit(office, tx -> tx.set(acme, "count", null));
    TransactionId add = commit(office, tx -> tx.add(acme, "count", 1));
    queue(tx -> tx.min(acme, "count", 26));
    assertRefused(
        queue(tx -> tx.add(acme, "count", -6, Bounds.atLeast(0))), GuardFailure.BOUND_BROKEN, add);
  }
}
