package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Timestamps;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Expect;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.commit.Trials;
import io.nomadtree.server.proto.GrantSet;
import io.nomadtree.server.proto.Trial;
import io.nomadtree.server.recovery.TailReplayer.Outcome;
import io.nomadtree.server.restore.Cut;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replay that has every earlier commit repeats work whose guards had passed by its history. */
final class CompleteTailScriptTest extends ArchiveRestoreTestBase {
  private static final int OFFICE_TIMEOUT_MILLIS = 60_000;

  private SimulatedDevice rep;
  private Verdict cut;
  private NodeId draft;
  private int requestCount;

  @BeforeEach
  void insertNodes() {
    rep = addDevice();
    JsonNode reply =
        transact(
            "{'op':'insert','parent':'/','name':'visit'},"
                + "{'op':'insert','parent':'/','name':'draft','as':'draft'},"
                + "{'op':'insert','parent':'/draft','name':'order'}");
    draft = NodeId.parse(reply.at("/nodes/draft").textValue());
    cut = commitAndArchive(rep);
  }

  @ParameterizedTest
  @ValueSource(strings = {"referenced", "repeated", "unobserved"})
  void repeatsADelete(String kind) {
    String value = kind.equals("referenced") ? "{'ref':'/draft'}" : "1";
    transact("{'op':'set','node':'/visit','field':'draft','value':%s}".formatted(value));
    if (kind.equals("unobserved")) {
      deleteDraftWithoutHash();
    } else {
      transact("{'op':'delete','node':'/draft'}");
    }
    if (kind.equals("repeated")) {
      deleteDraftWithoutHash();
    }

    assertThat(replayTail(Set.of()).values()).containsOnly(Outcome.COMMITTED);
  }

  /** The erased name has no namesake, so a replayed merge would not combine the orders. */
  @Test
  void holdsAMergeOfErasedNames() {
    transact(
        "{'op':'insert','parent':'/visit','name':'orders'},"
            + "{'op':'insert','parent':'/draft','name':'orders'},"
            + "{'op':'move','node':'/draft/order','parent':'/draft/orders'}");
    cut = commitAndArchive(rep);
    JsonNode merge = transact("{'op':'merge','node':'/draft','into':'/visit','withChildren':true}");
    call(
        "POST /v1/erasures/create",
        "{'node':'%s','reason':'ticket','idempotencyKey':'e'}".formatted(draft));
    simulation.runFor(60_000);

    assertThat(replayTail(Set.of())).containsEntry(getId(merge), Outcome.WAITING);
  }

  @Test
  void holdsAPlainMergeOfAReferencedChildBehindAnExcludedEdit() {
    transact("{'op':'set','node':'/visit','field':'order','value':{'ref':'/draft/order'}}");
    JsonNode edit = transact("{'op':'set','node':'/visit','field':'order','value':null}");
    JsonNode merge = transact("{'op':'merge','node':'/draft','into':'/visit'}");

    assertThat(replayTail(Set.of(getId(edit)))).containsEntry(getId(merge), Outcome.WAITING);
  }

  @Test
  void holdsADeleteBehindAnExcludedMove() {
    JsonNode move = transact("{'op':'move','node':'/draft/order','parent':'/visit'}");
    JsonNode delete = transact("{'op':'delete','node':'/draft'}");

    assertThat(replayTail(Set.of(getId(move)))).containsEntry(getId(delete), Outcome.WAITING);
  }

  /** The importer guards each batch of a part in this way. */
  @Test
  void findsTheIntervalOfANodeThatTheTailHasCreated() {
    JsonNode ensure = transact("{'op':'ensure','parent':'/','name':'sales'}");
    Expect.Builder guard =
        Expect.newBuilder()
            .setNode(NodeId.ofEnsured(NodeId.ROOT, "sales").toBytes())
            .setField("lock")
            .setEquals(Values.ABSENT)
            .setValidFrom(Timestamps.parse(ensure.get("commitTimestamp").textValue()));
    commitOperation(Operation.newBuilder().setExpect(guard));

    assertThat(replayTail(Set.of()).values()).hasSize(3).containsOnly(Outcome.COMMITTED);
  }

  private void deleteDraftWithoutHash() {
    Operation.Builder delete = Operation.newBuilder();
    delete.getDeleteBuilder().setNode(draft.toBytes());
    commitOperation(delete);
  }

  private void commitOperation(Operation.Builder operation) {
    long base = cluster.call((node, _) -> node.getReadServices().clock().probeAll());
    Transaction transaction =
        Transaction.newBuilder()
            .setId(TransactionIds.create(1, ++requestCount))
            .setBase(base)
            .setEpoch(1)
            .addOperations(operation)
            .build();
    ByteString grants = GrantSet.newBuilder().setAdministrator(true).build().toByteString();
    Trial trial = Trial.newBuilder().setStoresCommit(true).build();
    Verdict verdict =
        cluster.call(
            (node, _) ->
                Trials.uploadTrial(
                    node.getReadServices().router(), "importer", grants, transaction, base, trial));
    assertThat(verdict.getStatus()).isEqualTo(VerdictStatus.COMMITTED);
  }

  private Map<TransactionId, Outcome> replayTail(Set<TransactionId> excludedIds) {
    commitAndArchive(rep);
    Target target = createTarget();
    TailOperator operator = new TailOperator(target.simulation, target.cluster, target.store);
    operator.restoreArchive(Cut.Target.ofTimestamp(cut.getTimestamp()), excludedIds);
    return operator.getOutcomes();
  }

  private static TransactionId getId(JsonNode verdict) {
    return TransactionIds.parse(verdict.get("transaction").textValue());
  }

  private JsonNode transact(String operations) {
    String request =
        "{'idempotencyKey':'%d','operations':[%s]}".formatted(requestCount++, operations);
    JsonNode verdict = call("POST /v1/transact", request);
    assertThat(verdict.get("status").textValue()).isEqualTo("committed");
    return verdict;
  }

  private JsonNode call(String route, String request) {
    return simulation.await(
        cluster.getOffice(1).call(route, request.replace('\'', '"')), OFFICE_TIMEOUT_MILLIS);
  }
}
