package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Bounds;
import io.nomadtree.client.Fallback;
import io.nomadtree.client.Retry;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.VerdictStatus;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Work that observed nothing, as that of SDK 0.1.0, without a conflicting writer. */
class ReleasedOutboxScriptTest extends ScriptedTestBase {
  @Test
  void deleteOfAnUnchangedAccountCommits() {
    TransactionId delete = queue(tx -> tx.delete(acme));
    rep.removeUnsentObservations();

    assertCommitted(delete);
  }

  @Test
  void deleteBehindAQueuedOrderCommitsWithConsent() {
    queue(tx -> tx.insert(tx.ensure(acme, "orders"), "4711", Map.of("total", 5)));

    assertCommitsOnlyWithConsent(queue(tx -> tx.delete(acme)));
  }

  @Test
  void deleteBehindAQueuedMoveCommitsWithConsent() {
    queue(tx -> tx.move(bolt, acme));

    assertCommitsOnlyWithConsent(queue(tx -> tx.delete(acme)));
  }

  @Test
  void mergeCommitsWithConsent() {
    TransactionId merge = queue(tx -> tx.merge(acme, bolt));

    assertCommitsOnlyWithConsent(merge);

    assertThat(findId("/west/acme")).isNull();
  }

  @Test
  void editOnALostViewCommitsWithConsent() {
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.insert(west, "cole", Map.of()));
    TransactionId edit = queue(tx -> tx.set(acme, "note", "call"));
    restoreBackup(backup);

    assertCommitsOnlyWithConsent(edit);

    assertThat(getNode("/west/acme").fields()).containsKey("note");
  }

  @Test
  void overwriteBehindAFallbackCommitsWithConsent() {
    assertCommitted(queueConsentBehindFallback());

    assertThat(getNumber("/west/acme", "stock")).isEqualTo(20);
  }

  @Test
  void consentBehindAFallbackDoesNotCoverTheOtherOutcome() {
    TransactionId retry = queueConsentBehindFallback();

    TransactionId sale = commit(office, tx -> tx.add(acme, "stock", -4));

    assertRefused(retry, GuardFailure.VALUE_CHANGED, sale);
  }

  private TransactionId queueConsentBehindFallback() {
    TransactionId edit =
        queue(
            tx -> {
              NodeId order = tx.insert(acme, "4711", Map.of());
              tx.set(acme, "stock", 20);
              tx.add(acme, "stock", -1, Bounds.atLeast(0), Fallback.set(order, "hold", true));
            });
    // Only SDK 0.1.0 accepts the set behind the addition.
    rep.rewriteUnsentTransactions(
        queued ->
            queued.toBuilder().removeOperations(1).addOperations(queued.getOperations(1)).build());
    rep.removeUnsentObservations();
    share(tx -> tx.set(acme, "stock", 3));
    share(tx -> tx.set(acme, "stock", 4));
    Retry retry = createRetry(edit);

    retry.consent(rep.getDevice().previewRetry(retry).getFirst());

    return queueRetry(retry);
  }

  private void assertCommitsOnlyWithConsent(TransactionId id) {
    rep.removeUnsentObservations();
    assertThat(getVerdict(id).getStatus()).isNotEqualTo(VerdictStatus.COMMITTED);
    Retry retry = createRetry(id);

    retry.consent(rep.getDevice().previewRetry(retry).getFirst());

    assertCommitted(queueRetry(retry));
  }
}
