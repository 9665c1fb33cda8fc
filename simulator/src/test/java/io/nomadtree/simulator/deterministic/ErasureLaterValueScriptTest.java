package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Retry;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.proto.StoredErasure;
import io.nomadtree.server.restore.Cut;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Values that an erasure does not cover must survive a further rewrite and a restore. */
class ErasureLaterValueScriptTest extends ErasureTestBase {
  private static final String NEW_PHONE = "new-phone";

  @Test
  void secondRewriteKeepsTheNewValueOfAQueuedRetry() {
    SimulatedDevice other = addSubscriber();
    TransactionId order = saveRefusedOrder();
    TransactionId edit =
        other
            .getDevice()
            .transact(
                tx -> {
                  tx.insert(bolt, "visit", Map.of());
                  tx.set(bolt, "phone", PHONE + "-edit");
                })
            .id();
    commit(office, tx -> tx.delete(bolt));
    sync(other);
    StoredErasure erasure = erasePhone();
    syncRevision();
    queueRetryWithNewPhone(order);
    callOffice(
        "POST /v1/inbox/retry",
        "{'transaction':'%s','redirects':{'%s':'%s'},'skip':[1]}"
            .formatted(TransactionIds.format(edit), bolt, customer));
    operator.awaitProgress(
        erasure,
        progress -> progress.getRewrittenAt() > erasure.getRevision(),
        () -> fleet.drain(List.of(office, other)));

    complete(erasure);

    assertHasNewPhone();
    assertThat(listCopies(store, PHONE)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreKeepsTheNewValueOfALostRetry(boolean replaysTail) {
    TransactionId order = saveRefusedOrder();
    erasePhone();
    long cut = commitAndArchive(office).getTimestamp();
    syncRevision();
    queueRetryWithNewPhone(order);
    commitAndArchive(rep);

    restoreToCut(cut, replaysTail);

    assertHasNewPhone();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreToBeforeTheErasureKeepsTheNewValueOfARetry(boolean replaysTail) {
    TransactionId order = saveRefusedOrder();
    long cut = commitAndArchive(office).getTimestamp();
    erasePhone();
    syncRevision();
    queueRetryWithNewPhone(order);
    commitAndArchive(rep);

    restoreToCut(cut, replaysTail);

    assertHasNewPhone();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreToAfterAMergeKeepsAForwardedAmount(boolean replaysTail) {
    restoreForwardedAmount(/* isMergeLost= */ false, replaysTail);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void replayOfAMergeKeepsAForwardedAmount() {
    restoreForwardedAmount(/* isMergeLost= */ true, /* replaysTail= */ true);
  }

  private void restoreForwardedAmount(boolean isMergeLost, boolean replaysTail) {
    awaitBaseThrough(1);
    long beforeMerge = commitAndArchive(office).getTimestamp();
    TransactionId order = rep.getDevice().transact(tx -> tx.add(customer, "balance", 250)).id();
    commit(office, tx -> tx.merge(customer, bolt));
    long afterMerge = commitAndArchive(office).getTimestamp();
    assertThat(getVerdict(rep, order).getStatus()).isEqualTo(VerdictStatus.COMMITTED);
    operator.awaitRewrite(operator.erase(customer));
    commitAndArchive(office);

    restoreToCut(isMergeLost ? beforeMerge : afterMerge, replaysTail);

    assertThat(getFields(office, bolt))
        .hasEntrySatisfying("balance", value -> assertThat(value.getDecimal()).isEqualTo("250"));
  }

  private TransactionId saveRefusedOrder() {
    awaitBaseThrough(1);
    TransactionId order =
        rep.getDevice()
            .transact(
                tx -> {
                  tx.set(customer, "phone", PHONE + "-order");
                  tx.insert(west, "order", Map.of());
                })
            .id();
    NodeId[] namesake = new NodeId[1];
    commit(office, tx -> namesake[0] = tx.insert(west, "order", Map.of()));
    assertThat(getVerdict(rep, order).getStatus()).isEqualTo(VerdictStatus.REFUSED);
    commit(office, tx -> tx.delete(namesake[0]));
    return order;
  }

  private StoredErasure erasePhone() {
    StoredErasure erasure = operator.awaitRewrite(operator.erase(customer, "phone"));
    return operator.awaitProgress(erasure, progress -> progress.getPurgedAt() != 0, () -> {});
  }

  /** The first sync gets the notice, and the second one acknowledges it. */
  private void syncRevision() {
    sync(rep);
    sync(rep);
  }

  private void queueRetryWithNewPhone(TransactionId order) {
    rep.getDevice()
        .retry(
            Retry.of(order, rep.getDevice().getRefusals())
                .replaceOperation(0, tx -> tx.set(customer, "phone", NEW_PHONE)));
  }

  private void assertHasNewPhone() {
    assertThat(getFields(office, customer))
        .hasEntrySatisfying("phone", value -> assertThat(value.getText()).isEqualTo(NEW_PHONE));
  }

  private void restoreToCut(long cut, boolean replaysTail) {
    Target target = createTarget();
    Cut.Target cutTarget = Cut.Target.ofTimestamp(cut);
    fleet.restoreCluster(
        () ->
            replaysTail
                ? new TailOperator(target.simulation, target.cluster, target.store)
                    .restoreArchive(cutTarget, Set.of())
                : target.restore(cutTarget),
        target.simulation,
        target.cluster);
    fleet.drain(List.of(office, rep));
    sync(office);
  }
}
