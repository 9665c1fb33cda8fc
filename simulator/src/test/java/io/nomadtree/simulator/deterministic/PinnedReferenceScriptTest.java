package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.NodeReference;
import io.nomadtree.client.Retry;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.core.view.DiscardedFacts;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Principal;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The timestamp of a pinned reference is part of its value. */
class PinnedReferenceScriptTest extends ScriptedTestBase {
  @BeforeEach
  void shareTerms() {
    share(this::pinTerms);
  }

  @Test
  void renewalRefusesARepoint() {
    TransactionId repoint = queue(this::pinTerms);

    assertRefused(repoint, GuardFailure.VALUE_CHANGED, renewTerms());
    renewTerms();
    sync(rep);
    assertThat(rep.getDevice().previewRetry(createRetry(repoint))).hasSize(1);
  }

  @Test
  void renewalRefusesADelete() {
    assertRefused(queue(tx -> tx.delete(contact)), GuardFailure.UNSEEN_CHANGE, renewTerms());
  }

  @Test
  void renewalRefusesAnExpect() {
    assertCommitted(queue(this::expectTerms));
    assertRefused(queue(this::expectTerms), GuardFailure.PREDICATE_FALSE, renewTerms());
  }

  @Test
  void renewalThatPinsNoLaterThanTheBaseRefusesAValidatedRead() {
    TransactionId read = queue(tx -> tx.readValidated(contact, "terms"));

    assertRefused(read, GuardFailure.PREDICATE_FALSE, commit(office, this::pinTerms));
  }

  @Test
  void expectOfAnEarlierSdkCommitsUnlessTheTermsAreRenewed() {
    assertCommitted(queueUnobservedExpect());
    assertRefused(queueUnobservedExpect(), GuardFailure.PREDICATE_FALSE, renewTerms());
  }

  @Test
  void deleteWithoutTimestampsCommitsByItsHistory() {
    assertCommitted(queueDeleteWithoutTimestamps());
  }

  @Test
  void deleteWithoutTimestampsNeedsConsentOnceItsSubtreeWasWritten() {
    TransactionId delete = queueDeleteWithoutTimestamps();
    TransactionId rename = commit(office, tx -> tx.rename(contact, "other"));
    assertRefused(delete, GuardFailure.UNSEEN_CHANGE, rename);
    share(tx -> tx.rename(contact, "contact"));
    Retry retry = createRetry(delete);

    retry.consent(rep.getDevice().previewRetry(retry).getFirst());

    assertCommitted(queueRetry(retry));
  }

  @Test
  void renewalRefusesTheDeleteOfAnEarlierSdk() {
    assertRefused(queueDeleteWithoutTimestamps(), GuardFailure.UNSEEN_CHANGE, renewTerms());
  }

  @Test
  void retryOmitsADependentDeleteWithoutTimestamps() {
    TransactionId order = refuseOrderWithDependentDelete();

    assertThat(rep.getDevice().retry(createRetry(order))).hasSize(1);
  }

  @Test
  void renewalThatPinsNoLaterThanTheBaseRefusesTheExpectOfAnEarlierSdk() {
    assertRefused(
        queueUnobservedExpect(), GuardFailure.PREDICATE_FALSE, commit(office, this::pinTerms));
  }

  @Test
  void renewalThatPinsNoLaterThanTheBaseRefusesTheDeleteOfAnEarlierSdk() {
    assertRefused(
        queueDeleteWithoutTimestamps(), GuardFailure.UNSEEN_CHANGE, commit(office, this::pinTerms));
  }

  @Test
  void expectOfAnEarlierSdkCommitsBehindAnOwnRenewal() {
    queue(this::pinTerms);

    assertCommitted(queueUnobservedExpect());
  }

  @Test
  void expectOfAnEarlierSdkDependsOnAFailedOwnRenewal() {
    TransactionId renewal = queueRefused(this::pinTerms);

    assertDepends(queueUnobservedExpect(), renewal);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retriedExpectWithoutTimestampFailsOnlyAfterARenewal(boolean isRenewed) {
    SimulatedDevice lateRenewer = addDevice(Principal.createAdministrator("renewer"));
    if (isRenewed) {
      lateRenewer.getDevice().transact(this::pinTerms);
    }
    sync(rep);
    TransactionId order =
        queueUnobservedExpect(
            tx -> {
              expectTerms(tx);
              tx.expectEquals(bolt, "stock", 10);
            });
    commit(office, tx -> tx.set(bolt, "stock", 0));
    upload(rep);
    share(tx -> tx.set(bolt, "stock", 10));
    TransactionId retry = queueRetry(createRetry(order));
    if (isRenewed) {
      // The renewal pins no later than the base of the order.
      sync(lateRenewer);
    }

    assertThat(getVerdict(retry).getGuardFailure())
        .isEqualTo(
            isRenewed ? GuardFailure.PREDICATE_FALSE : GuardFailure.GUARD_FAILURE_UNSPECIFIED);
  }

  @Test
  void retryOfTheDeleteOfAnEarlierSdkListsARenewalThatPinsNoLaterThanTheBase() {
    TransactionId delete = queueDeleteWithoutTimestamps();
    commit(office, this::pinTerms);
    sync(rep);

    assertThat(rep.getDevice().previewRetry(createRetry(delete))).hasSize(1);
  }

  @Test
  void expectOfAnEarlierSdkIsRefusedIfItsOwnMergeCopiedARenewal() {
    NodeId source = shareEnsured(acme, "prices");
    share(tx -> tx.repoint(source, "terms", NodeReference.pinned(bolt)));
    TransactionId merge = queue(tx -> tx.mergeWithChildren(acme, bolt));
    NodeId copy = NodeId.ofEnsured(bolt, "prices");
    TransactionId expect =
        queueUnobservedExpect(tx -> tx.expectEquals(copy, "terms", NodeReference.pinned(bolt)));
    // The renewal pins no later than the base of the expect.
    commit(office, tx -> tx.repoint(source, "terms", NodeReference.pinned(bolt)));

    assertRefused(expect, GuardFailure.PREDICATE_FALSE, merge);
  }

  @Test
  void expectOfAnEarlierSdkCommitsOnAReferenceThatItsOwnMergeCopied() {
    NodeId source = shareEnsured(acme, "prices");
    share(tx -> tx.repoint(source, "terms", NodeReference.pinned(bolt)));
    queue(tx -> tx.mergeWithChildren(acme, bolt));
    NodeId copy = NodeId.ofEnsured(bolt, "prices");

    assertCommitted(
        queueUnobservedExpect(tx -> tx.expectEquals(copy, "terms", NodeReference.pinned(bolt))));
  }

  /** Returns an order that was refused for its stock, which has been replenished since. */
  private TransactionId refuseOrderWithDependentDelete() {
    share(tx -> tx.set(contact, "note", "call"));
    TransactionId order =
        queue(
            tx -> {
              tx.set(contact, "note", null);
              tx.expectEquals(bolt, "stock", 10);
            });
    TransactionId delete = queueDeleteWithoutTimestamps();
    commit(office, tx -> tx.set(bolt, "stock", 0));
    assertDepends(delete, order);
    share(tx -> tx.set(bolt, "stock", 10));
    return order;
  }

  private void pinTerms(TransactionBuilder tx) {
    tx.repoint(contact, "terms", NodeReference.pinned(bolt));
  }

  private void expectTerms(TransactionBuilder tx) {
    tx.expectEquals(contact, "terms", NodeReference.pinned(bolt));
  }

  private TransactionId renewTerms() {
    commit(office, tx -> tx.add(bolt, "price", 10));
    return commit(office, this::pinTerms);
  }

  private TransactionId queueUnobservedExpect() {
    return queueUnobservedExpect(this::expectTerms);
  }

  private TransactionId queueUnobservedExpect(Consumer<TransactionBuilder> expect) {
    long base = rep.getDevice().getWatermark();
    return queueRewritten(
        expect,
        operation -> operation.getExpectBuilder().setEquals(Values.ofPinnedReference(bolt, base)));
  }

  private TransactionId queueDeleteWithoutTimestamps() {
    DiscardedFacts.Loss loss =
        new DiscardedFacts.Loss(
            contact,
            /* losesPosition= */ true,
            acme,
            "contact",
            Map.of("terms", Values.ofPinnedReference(bolt, 0)));
    return queueRewritten(
        tx -> tx.delete(contact),
        operation ->
            operation
                .getDeleteBuilder()
                .clearCoverage()
                .setObservedHash(new DiscardedFacts(List.of(loss)).computeHash()));
  }

  private TransactionId queueRewritten(
      Consumer<TransactionBuilder> body, Consumer<Operation.Builder> rewriter) {
    TransactionId id = queue(body);
    rep.rewriteUnsentTransactions(
        transaction -> {
          Transaction.Builder result = transaction.toBuilder();
          if (transaction.getId().equals(id)) {
            rewriter.accept(result.getOperationsBuilder(0));
          }
          return result.build();
        });
    return id;
  }
}
