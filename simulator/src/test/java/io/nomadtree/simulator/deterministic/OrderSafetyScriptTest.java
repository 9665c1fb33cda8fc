package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.client.Bounds;
import io.nomadtree.client.Fallback;
import io.nomadtree.client.Retry;
import io.nomadtree.client.RetryConflictException;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.view.GuardException;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.RetryConflict;
import io.nomadtree.core.view.DiscardedFacts;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.TransactionId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Merges, retries and fallbacks lose no order, and commit no effect of a failed transaction. */
class OrderSafetyScriptTest extends ScriptedTestBase {
  private NodeId order;
  private NodeId cole;

  @Test
  void mergeMovesAnOrderThatItsAuthorHadNotSeen() {
    TransactionId merge = queue(tx -> tx.mergeWithChildren(acme, bolt));
    commit(office, tx -> order = tx.insert(tx.ensure(acme, "orders"), "4711", Map.of()));

    assertCommitted(merge);
    assertThat(findId("/east/bolt/orders/4711")).isEqualTo(order);
  }

  @Test
  void retriedMergeNeedsConsentToDiscardADebitAndKeepsTheOrder() {
    TransactionId merge = queue(tx -> tx.mergeWithChildren(acme, bolt));
    TransactionId sale = commit(office, tx -> placeOrder(tx, acme));
    assertRefused(merge, GuardFailure.UNSEEN_CHANGE, sale);
    Retry retry = createRetry(merge);

    assertThatThrownBy(() -> rep.getDevice().retry(retry))
        .isInstanceOf(RetryConflictException.class);
    RetryConflict conflict = rep.getDevice().previewRetry(retry).getFirst();
    assertThat(conflict.current().discarded())
        .map(loss -> loss.fields().get("stock").getDecimal())
        .containsExactly("4");

    assertCommitted(queueRetry(retry.consent(conflict)));
    assertThat(findId("/east/bolt/orders/4711")).isEqualTo(order);
    assertThat(rep.getDevice().getRefusals()).isEmpty();
  }

  @Test
  void retriedDeleteEndsNoOrderThatArrivesAfterTheConsent() {
    TransactionId delete = queue(tx -> tx.delete(acme));
    TransactionId edit = commit(office, tx -> tx.set(acme, "phone", "2"));
    assertRefused(delete, GuardFailure.UNSEEN_CHANGE, edit);
    Retry retry = createRetry(delete);
    TransactionId consented =
        queueRetry(retry.consent(rep.getDevice().previewRetry(retry).getFirst()));
    TransactionId sale = commit(office, tx -> placeOrder(tx, acme));

    assertRefused(consented, GuardFailure.UNSEEN_CHANGE, sale);
    assertThat(rep.getDevice().getRefusals()).hasSize(1);
    assertThat(rep.getDevice().previewRetry(createRetry(delete)).getFirst().current().discarded())
        .map(DiscardedFacts.Loss::node)
        .contains(order);
  }

  @Test
  void retriedOrderFollowsTheOfficesMergeAndThenTheDevicesOwn() {
    share(tx -> cole = tx.insert(east, "cole", Map.of()));
    TransactionId refused = queueRefused(tx -> placeOrder(tx, acme));
    commit(office, tx -> tx.mergeWithChildren(acme, bolt));
    sync(rep);

    TransactionId retry = queueRetry(createRetry(refused));
    TransactionId merge = queue(tx -> tx.mergeWithChildren(bolt, cole));

    assertCommitted(retry);
    // The forwarded order has debited the survivor, which the view did not show.
    assertThat(getVerdict(merge).getGuardFailure()).isEqualTo(GuardFailure.UNSEEN_CHANGE);
    Retry mergeRetry = createRetry(merge);
    rep.getDevice().previewRetry(mergeRetry).forEach(mergeRetry::consent);
    assertCommitted(queueRetry(mergeRetry));
    assertThat(findId("/east/cole/orders/4711")).isEqualTo(order);
  }

  @Test
  void ownMergeMovesARetriedOrderThatTheViewShowedNowhere() {
    share(tx -> cole = tx.insert(east, "cole", Map.of()));
    TransactionId refused = queueRefused(tx -> order = tx.insert(acme, "4711", Map.of()));
    commit(office, tx -> tx.mergeWithChildren(acme, bolt));
    sync(rep);

    queueRetry(createRetry(refused));

    assertCommitted(queue(tx -> tx.mergeWithChildren(bolt, cole)));
    assertThat(findId("/east/cole/4711")).isEqualTo(order);
  }

  @Test
  void mergeCopiesNoAdditionOfAFailedPredecessor() {
    NodeId totals = shareTotals();
    TransactionId edit = commit(office, tx -> tx.set(west, "isOpen", false));
    TransactionId addition =
        queue(
            tx -> {
              tx.expectEquals(west, "isOpen", null);
              tx.add(totals, "count", 100);
            });
    TransactionId merge = queue(tx -> tx.mergeWithChildren(acme, bolt));

    assertRefused(addition, GuardFailure.PREDICATE_FALSE, edit);
    assertCommitted(merge);
    assertThat(getNumber("/east/bolt/totals", "count")).isEqualTo(3);

    assertCommitted(queueRetry(createRetry(addition).skipOperation(0)));
    assertThat(getNumber("/east/bolt/totals", "count")).isEqualTo(103);
  }

  @Test
  void mergeMovesAnOrderWhoseDeleteWasRefused() {
    share(tx -> order = tx.insert(acme, "4711", Map.of()));
    queueRefused(tx -> tx.delete(order));

    assertCommitted(queue(tx -> tx.mergeWithChildren(acme, bolt)));
    assertThat(findId("/east/bolt/4711")).isEqualTo(order);
  }

  @Test
  void mergeRevivesNoBalanceThatWasPaidOut() {
    NodeId totals = shareTotals();
    TransactionId merge = queue(tx -> tx.mergeWithChildren(acme, bolt));
    commit(
        office,
        tx -> {
          tx.add(totals, "count", -3);
          tx.add(east, "paid", 3);
        });
    TransactionId delete = commit(office, tx -> tx.delete(acme));

    assertRefused(merge, GuardFailure.NODE_ENDED, delete);
    assertThat(getNumber("/east", "paid")).isEqualTo(3);
    assertThat(findId("/east/bolt/totals")).isNull();
  }

  @Test
  void orderBehindAnOwnMergeIsNotBookedOnTheOtherAccount() {
    TransactionId merge = queue(tx -> tx.mergeWithChildren(acme, bolt));
    TransactionId edit = commit(office, tx -> tx.set(acme, "phone", "2"));

    assertThatThrownBy(() -> queue(tx -> placeOrder(tx, acme))).isInstanceOf(GuardException.class);

    assertRefused(merge, GuardFailure.UNSEEN_CHANGE, edit);
    assertCommitted(queue(tx -> placeOrder(tx, acme)));
    assertThat(findId("/west/acme/orders/4711")).isEqualTo(order);
    assertThat(getNumber("/east/bolt", "stock")).isEqualTo(10);
  }

  @Test
  void laterEditDoesNotOverwriteAnUnpredictedHold() {
    TransactionId sale = queueOrderThatFallsBack();
    TransactionId confirmation = queue(tx -> tx.set(order, "status", "confirmed"));

    assertRefused(confirmation, GuardFailure.VALUE_CHANGED, sale);
    assertThat(getNode("/west/acme/orders/4711").getText("status")).isEqualTo("hold");
  }

  @Test
  void cancellationRefundsNoCreditThatAHoldNeverTook() {
    TransactionId sale = queueOrderThatFallsBack();
    TransactionId cancellation =
        queue(
            tx -> {
              tx.set(order, "status", "cancelled");
              tx.add(acme, "stock", 6);
            });

    assertRefused(cancellation, GuardFailure.VALUE_CHANGED, sale);
    assertThat(getNumber("/west/acme", "stock")).isEqualTo(0);
  }

  @Test
  void validatedReadAllowsOneOfTwoRefunds() {
    share(tx -> placeOrder(tx, acme));
    TransactionId second = queue(this::refundOrder);
    TransactionId first = commit(office, this::refundOrder);

    assertRefused(second, GuardFailure.PREDICATE_FALSE, first);
    assertThat(getNumber("/west/acme", "stock")).isEqualTo(10);
  }

  @Test
  void orderWithAnExpectAndAFallbackFollowsAMerge() {
    commit(office, tx -> tx.mergeWithChildren(acme, bolt));

    assertCommitted(queue(tx -> placeOrder(tx, acme)));
    assertThat(getNode("/east/bolt/orders/4711").getText("status")).isEqualTo("open");
    assertThat(getNumber("/east/bolt", "stock")).isEqualTo(4);
  }

  @Test
  void namesTheMergeThatForwardedAFallbackPredictedOnAFailedWrite() {
    TransactionId merge = commit(office, tx -> tx.merge(acme, bolt));
    TransactionId recount = queue(tx -> tx.set(acme, "stock", 0));
    TransactionId sale = queue(tx -> placeOrder(tx, acme));
    TransactionId release = queue(tx -> tx.expectEquals(order, "status", "hold"));

    assertRefused(recount, GuardFailure.NODE_ENDED, merge);
    assertThat(getVerdict(sale).getFallbackIndexesList()).isEmpty();
    assertRefused(release, GuardFailure.PREDICATE_FALSE, merge);
  }

  @Test
  void ordersThatObservedNothingCommitThroughAMergeAndAHold() {
    commit(office, tx -> tx.mergeWithChildren(acme, bolt));
    commit(office, tx -> tx.set(bolt, "stock", 0));
    List<TransactionId> ids =
        List.of(
            queue(tx -> placeOrder(tx, acme)),
            queue(tx -> tx.set(tx.insert(order, "1", Map.of()), "quantity", 6)));
    TransactionId confirmation = queue(tx -> tx.set(order, "status", "confirmed"));
    rep.removeUnsentObservations();

    ids.forEach(this::assertCommitted);
    assertThat(getVerdict(confirmation).getGuardFailure()).isEqualTo(GuardFailure.VALUE_CHANGED);
    assertThat(getNode("/east/bolt/orders/4711").getText("status")).isEqualTo("hold");
  }

  /** Takes 6 of the account's stock, which stands for its credit. */
  private void placeOrder(TransactionBuilder transaction, NodeId account) {
    order =
        transaction.insert(transaction.ensure(account, "orders"), "4711", Map.of("status", "open"));
    Fallback hold = Fallback.set(order, "status", "hold");
    transaction.expectEquals(account, "isBlocked", null, hold);
    transaction.add(account, "stock", -6, Bounds.atLeast(0), hold);
  }

  private void refundOrder(TransactionBuilder transaction) {
    assertThat(transaction.readValidated(order, "status").getText()).isEqualTo("open");
    transaction.set(order, "status", "cancelled");
    transaction.add(acme, "stock", 6);
  }

  private TransactionId queueOrderThatFallsBack() {
    commit(office, tx -> tx.set(acme, "stock", 0));
    return queue(tx -> placeOrder(tx, acme));
  }

  private NodeId shareTotals() {
    share(tx -> tx.add(tx.ensure(acme, "totals"), "count", 3));
    return NodeId.ofEnsured(acme, "totals");
  }
}
