package io.nomadtree.cli.office;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.client.Bounds;
import io.nomadtree.client.Device;
import io.nomadtree.client.NodeReference;
import io.nomadtree.client.Retry;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.RetryConflict;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.TransactionId;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which nodes a retry uses after redirects and skipped inserts. */
class RetryRedirectTest extends OfficeTestBase {
  private Device rep;
  private NodeId acme;
  private NodeId cole;

  @BeforeEach
  void openRep() {
    admin.commit(formatInsert("~/west", "cole", "{'stock':10}"));
    rep = openDevice(west);
    acme = NodeId.parse(admin.getId("~/west/acme"));
    cole = NodeId.parse(admin.getId("~/west/cole"));
  }

  @Test
  void rejectsSecondTargetForARedirectedNode() {
    TransactionId order = queueOrder();
    admin.commit(
        formatSet("~/west/acme", "stock", 0), formatInsert("~/west", "dale", "{'stock':10}"));
    NodeId dale = NodeId.parse(admin.getId("~/west/dale"));
    rep.sync(SYNC_TIMEOUT);
    rep.retry(createRetry(order).redirect(acme, cole));
    admin.commit(formatSet("~/west/cole", "stock", 0));
    rep.sync(SYNC_TIMEOUT);
    admin.commit(formatSet("~/west/cole", "stock", 10));
    rep.sync(SYNC_TIMEOUT);

    assertThat(rep.previewRetry(createRetry(order).redirect(acme, cole))).isEmpty();
    assertFails(() -> rep.retry(createRetry(order).redirect(acme, dale)), "its target " + cole);

    rep.retry(createRetry(order).redirect(cole, dale));
    rep.sync(SYNC_TIMEOUT);
    assertThat(readField("dale", "stock")).isEqualTo(5);
  }

  @Test
  void officeRetryInheritsRedirectOfACommittedDependency() {
    sendRetry(omitDependentFromRedirectedRetry(), "");

    assertThat(readField("cole", "refund")).isEqualTo(7);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void deviceRetryInheritsRedirectOfACommittedDependency() {
    rep.retry(createRetry(omitDependentFromRedirectedRetry()));
    rep.sync(SYNC_TIMEOUT);

    assertThat(readField("cole", "refund")).isEqualTo(7);
  }

  @Test
  void listsPinnedReferenceToASkippedInsert() {
    TransactionId order =
        queueTransaction(
            tx -> {
              NodeId terms = tx.insert(acme, "terms", Map.of());
              tx.insert(acme, "order", Map.of("terms", NodeReference.pinned(terms)));
            });
    admin.commit(formatInsert("~/west/acme", "terms", "{}"));
    rep.sync(SYNC_TIMEOUT);

    assertThat(rep.previewRetry(createRetry(order).skipOperation(0)))
        .map(RetryConflict::operationIndex)
        .containsExactly(1);
    assertThat(rep.previewRetry(createRetry(order).skipOperation(0).skipOperation(1))).isEmpty();
    assertThat(admin.summarize(sendRetry(order, ",'skip':[0]").get("conflicts"), "/guardFailure"))
        .containsExactly("NODE_MISSING");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void officeRetryHasAGrantOnAnUnnamedTarget() {
    TransactionId order = queueTransaction(tx -> tx.insert(acme, "order", Map.of()));
    admin.commit(
        formatInsert("~/east", "accounts", "{}"),
        "{'op':'insert','parent':'~/east/accounts'}",
        "{'op':'delete','node':'~/west/acme'}");
    String target = admin.get("/v1/tree?node=~/east/accounts").at("/node/children/0/id").asText();
    rep.sync(SYNC_TIMEOUT);

    JsonNode reply = sendRetry(order, ",'redirects':{'%s':'%s'}".formatted(acme, target));

    assertThat(admin.summarize(reply.get("verdicts"), "/status", "/error/code"))
        .containsExactly("committed");
  }

  /** Commits an order with a redirect to cole, and returns its refused dependent. */
  private TransactionId omitDependentFromRedirectedRetry() {
    admin.commit(formatSet("~/west/cole", "samples", 1));
    rep.sync(SYNC_TIMEOUT);
    TransactionId order = queueOrder();
    TransactionId refund =
        queueTransaction(
            tx -> {
              tx.insert(tx.resolve(topPath + "/west/acme/order"), "line", Map.of());
              tx.add(acme, "refund", 7);
              tx.add(cole, "samples", -1, Bounds.atLeast(0));
            });
    admin.commit(formatSet("~/west/acme", "stock", 0), formatSet("~/west/cole", "samples", 0));
    rep.sync(SYNC_TIMEOUT);
    rep.retry(createRetry(order).redirect(acme, cole));
    admin.commit(formatSet("~/west/cole", "samples", 1));
    rep.sync(SYNC_TIMEOUT);
    return refund;
  }

  private TransactionId queueOrder() {
    return queueTransaction(
        tx -> {
          tx.insert(acme, "order", Map.of());
          tx.add(acme, "stock", -5, Bounds.atLeast(0));
        });
  }

  private TransactionId queueTransaction(Consumer<TransactionBuilder> body) {
    return rep.transact(body).id();
  }

  private Retry createRetry(TransactionId id) {
    return Retry.of(id, rep.getRefusals());
  }

  private JsonNode sendRetry(TransactionId id, String extraKeys) {
    return admin.post(
        "/v1/inbox/retry", "{'transaction':'%s'" + extraKeys + "}", TransactionIds.format(id));
  }

  private int readField(String account, String field) {
    return admin.get("/v1/tree?node=~/west/%s", account).at("/node/fields/" + field).asInt();
  }
}
