package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.client.Bounds;
import io.nomadtree.client.Retry;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Resolutions;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.proto.ErasureDocument;
import io.nomadtree.server.proto.StoredErasure;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Erased values in retries, dependents and forwarded work. */
class ErasureRetryScriptTest extends ErasureTestBase {
  private static final String NOTE = SECRET + "-note";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void redactsARetryThatADeviceMadeBeforeItHadTheErasure(boolean uploadsAtOnce) {
    TransactionId order =
        queue(
            tx -> {
              tx.max(customer, "phone", PHONE + "-late");
              tx.insert(bolt, "order", Map.of());
            });
    NodeId[] namesake = new NodeId[1];
    commit(office, tx -> namesake[0] = tx.insert(bolt, "order", Map.of()));
    sync(rep);
    commit(office, tx -> tx.delete(namesake[0]));
    ErasureDocument document = operator.removeValues(customer, "phone");
    sync(rep);
    TransactionId retry = rep.getDevice().retry(createRetry(order)).getFirst().id();
    StoredErasure erasure = operator.register(document);
    if (uploadsAtOnce) {
      sync(rep);
    }
    operator.awaitRewrite(erasure);

    assertThat(getVerdict(rep, retry).getStatus()).isEqualTo(VerdictStatus.COMMITTED);

    complete(erasure);
    assertThat(listCopies(store, PHONE)).isEmpty();
  }

  @Test
  void keepsANewValueThatReplacesAnErasedOperation() {
    TransactionId order =
        queue(
            tx -> {
              tx.max(customer, "phone", PHONE + "-late");
              tx.insert(bolt, "order", Map.of());
            });
    commit(office, tx -> tx.insert(bolt, "order", Map.of()));
    StoredErasure erasure = operator.awaitRewrite(operator.erase(customer, "phone"));
    sync(rep);

    rep.getDevice()
        .retry(
            createRetry(order)
                .replaceOperation(0, tx -> tx.set(customer, "phone", "new-phone"))
                .skipOperation(1));

    complete(erasure);
    assertThat(getFields(office, customer).get("phone").getText()).isEqualTo("new-phone");
  }

  @Test
  void erasesDismissedWorkBelowANodeThatFailedWorkWasToEnsure() {
    TransactionId first = queue(tx -> tx.ensure(customer, "notes"));
    TransactionId second =
        queue(tx -> tx.insert(NodeId.ofEnsured(customer, "notes"), "", Map.of("text", NOTE)));
    StoredErasure erasure = operator.awaitRewrite(operator.erase(customer));
    sync(rep);

    dismiss(first);
    dismiss(second);

    complete(erasure);
    assertThat(listCopies(store, NOTE)).isEmpty();
  }

  @Test
  void erasesEveryAttemptOfDismissedWork() {
    TransactionId visit = queue(tx -> tx.insert(customer, "visit", Map.of("text", NOTE)));
    StoredErasure erasure = operator.awaitRewrite(operator.erase(customer));
    sync(rep);
    TransactionId retry =
        rep.getDevice().retry(createRetry(visit).redirect(customer, bolt)).getFirst().id();
    commit(office, tx -> tx.insert(bolt, "visit", Map.of()));
    assertThat(getVerdict(rep, retry).getStatus()).isEqualTo(VerdictStatus.REFUSED);

    dismiss(visit);

    complete(erasure);
    assertThat(listCopies(store, NOTE)).isEmpty();
  }

  @Test
  void opensACompleteErasureAgainForWorkThatArrivesBelowIt() {
    // No erasure waits for the copy of a store.
    SimulatedDevice late = fleet.addClone(rep);
    TransactionId visit =
        late.getDevice().transact(tx -> tx.insert(customer, "visit", Map.of("text", NOTE))).id();
    StoredErasure erasure = operator.awaitRewrite(operator.erase(customer));
    operator.awaitProgress(
        erasure,
        progress -> progress.getCompletedAt() != 0,
        () -> {
          operator.expireArchive(erasure);
          fleet.drain(List.of(office, rep));
        });
    sync(late);

    StoredErasure reopened =
        operator.awaitProgress(
            erasure, progress -> progress.getKeptWorkList().contains(visit), () -> {});

    assertThat(reopened.getProgress().getCompletedAt()).isZero();
    assertThat(reopened.getProgress().getExpiresArchive()).isFalse();
    dismiss(visit);
    complete(erasure);
    assertThat(listCopies(store, NOTE)).isEmpty();
  }

  @Test
  void keepsTheTransactionOfAnAdditionThatALaterMergeForwards() {
    TransactionId late = queue(tx -> tx.add(bolt, "balance", 77));
    StoredErasure erasure = operator.awaitRewrite(operator.erase(customer, "balance"));
    sync(office);
    commit(office, tx -> tx.merge(bolt, customer));

    complete(erasure);

    assertThat(getFields(office, customer).get("balance").getDecimal()).isEqualTo("77");
    assertThat(
            rep.copyStore()
                .findEntry(late.getNonce())
                .transaction()
                .getOperations(0)
                .getAdd()
                .getDelta())
        .isEqualTo("77");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void redactsAForwardedAdditionOnlyWithItsSurvivor(boolean erasesSurvivor) {
    TransactionId addition = queue(tx -> tx.add(customer, "balance", 77));
    commit(office, tx -> tx.merge(customer, bolt));
    assertThat(getVerdict(rep, addition).getStatus()).isEqualTo(VerdictStatus.COMMITTED);

    complete(operator.erase(erasesSurvivor ? bolt : customer, "balance"));

    Transaction retained = rep.copyStore().findEntry(addition.getNonce()).transaction();
    assertThat(retained.getOperations(0).getIsErased()).isEqualTo(erasesSurvivor);
    assertThat(getFields(office, bolt).containsKey("balance")).isEqualTo(!erasesSurvivor);
  }

  @Test
  void namesTheErasureAndNoOwnOperationForAnErasedGuard() {
    cluster.getCoverage().getDecisions().enable();
    queue(tx -> tx.add(customer, "balance", 1));
    TransactionId order = queue(tx -> tx.add(customer, "balance", -1, Bounds.atLeast(0)));
    operator.awaitRewrite(operator.erase(customer, "balance"));

    Verdict verdict = getVerdict(rep, order);

    assertThat(verdict.getStatus()).isEqualTo(VerdictStatus.REFUSED);
    assertThat(verdict.getConflict().getTransaction())
        .isEqualTo(
            cluster.getCoverage().getDecisions().listRemovals().getLast().getTransaction().getId());
  }

  @Test
  void erasedGuardDependsOnNoFailedWriteOfItsField() {
    queue(
        tx -> {
          tx.insert(bolt, "order", Map.of());
          tx.add(customer, "balance", 1);
        });
    TransactionId order = queue(tx -> tx.add(customer, "balance", -1, Bounds.atLeast(0)));
    commit(office, tx -> tx.insert(bolt, "order", Map.of()));
    operator.awaitRewrite(operator.erase(customer, "balance"));

    Verdict verdict = getVerdict(rep, order);

    assertThat(verdict.hasDependsOn()).isFalse();
    assertThat(verdict.getConflict().getAuthor()).isEqualTo("operator");
  }

  @ParameterizedTest
  @ValueSource(strings = {"retry", "skip"})
  void bulkActionLeavesAnOrderWhoseAmountIsErased(String action) {
    queue(
        tx -> {
          tx.setMetadata("order", "4711");
          tx.add(customer, "balance", 70);
          tx.insert(bolt, "order", Map.of());
        });
    NodeId[] namesake = new NodeId[1];
    commit(office, tx -> namesake[0] = tx.insert(bolt, "order", Map.of()));
    sync(rep);
    commit(office, tx -> tx.delete(namesake[0]));
    operator.awaitRewrite(operator.erase(customer, "balance"));

    JsonNode result =
        callOffice("POST /v1/inbox/bulk", "{'action':'%s','businessKey':'4711'}".formatted(action))
            .at("/results/0");

    assertThat(result.get("outcome").asText()).isEqualTo("unresolved");
    assertThat(result.get("message").asText()).contains("operation 0", "VALUE_ERASED");
  }

  @Test
  void redirectedRetryKeepsOnlyTheValueThatTheDeviceHasEntered() {
    TransactionId edit =
        queue(
            tx -> {
              tx.set(bolt, "phone", "former-phone");
              tx.set(bolt, "tier", "former-tier");
            });
    commit(office, tx -> tx.delete(bolt));
    sync(rep);
    complete(operator.erase(customer, "phone", "tier"));
    Retry retry =
        createRetry(edit)
            .redirect(bolt, customer)
            .replaceOperation(1, tx -> tx.set(customer, "tier", "new-tier"));
    rep.getDevice().previewRetry(retry).forEach(retry::consent);

    TransactionId id = rep.getDevice().retry(retry).getFirst().id();

    assertThat(getVerdict(rep, id).getStatus()).isEqualTo(VerdictStatus.COMMITTED);
    assertThat(getFields(rep, customer)).containsOnlyKeys("balance", "tier");
    assertThat(getFields(rep, customer).get("tier").getText()).isEqualTo("new-tier");
  }

  @Test
  void lateAdditionOnAnErasedDuplicateBelongsToTheSurvivorIfItCommits() {
    commit(rep, tx -> tx.add(customer, "debt", 123_454_321));
    TransactionId order = queue(tx -> tx.add(customer, "balance", -7, Bounds.atLeast(0)));
    TransactionId refused =
        queue(
            tx -> {
              tx.add(customer, "balance", 987_654_321);
              tx.set(customer, "phone", PHONE + "-late");
            });
    commit(office, tx -> tx.set(bolt, "balance", 10));
    commit(office, tx -> tx.mergeWithChildren(customer, bolt));

    StoredErasure erasure = operator.awaitRewrite(operator.erase(customer));

    assertThat(getVerdict(rep, refused).getStatus()).isEqualTo(VerdictStatus.REFUSED);
    assertThat(getVerdict(rep, order).getStatus()).isEqualTo(VerdictStatus.COMMITTED);
    complete(erasure);
    assertThat(getFields(rep, bolt).get("balance").getDecimal()).isEqualTo("3");
    assertThat(callOffice("GET /v1/feed", "{}").findValuesAsText("delta")).contains("-7");
    assertThat(listCopies(store, "987654321")).isEmpty();
    assertThat(listCopies(store, "123454321")).isEmpty();
    assertThat(listCopies(store, PHONE)).isEmpty();
  }

  private TransactionId queue(Consumer<TransactionBuilder> body) {
    return rep.getDevice().transact(body).id();
  }

  private Retry createRetry(TransactionId id) {
    return Retry.of(id, rep.getDevice().getRefusals());
  }

  private void dismiss(TransactionId id) {
    commit(office, tx -> tx.append(Resolutions.createResolve(id, /* isDismissed= */ true)));
  }
}
