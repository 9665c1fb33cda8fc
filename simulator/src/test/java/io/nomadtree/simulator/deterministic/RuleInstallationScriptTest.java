package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.nomadtree.core.Timestamps;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Value;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Hmac;
import io.nomadtree.server.commit.Trials;
import io.nomadtree.server.proto.GrantSet;
import io.nomadtree.server.proto.RpcMessage;
import io.nomadtree.server.proto.Trial;
import io.nomadtree.server.recovery.TailReplayer;
import io.nomadtree.server.restore.Cut;
import io.nomadtree.server.rules.RuleCommits;
import io.nomadtree.server.rules.RuleParser;
import io.nomadtree.server.runtime.Transport.Channel;
import io.nomadtree.server.storage.Messages;
import java.math.BigDecimal;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Rules that the tree has take effect without the request that has committed them. */
final class RuleInstallationScriptTest extends ArchiveRestoreTestBase {
  private static final int OFFICE_TIMEOUT_MILLIS = 60_000;
  private static final String RULES =
      "{'rules':[{'path':'/stock','fields':{'available':{'min':%d}}}]}";

  private int requestCount;

  @Test
  void shardsGetTheRulesAfterTheAcceptingNodeIsKilled() {
    transact("{'op':'insert','parent':'/','name':'stock'}");
    simulation
        .getNetwork()
        .dropMessages(
            (channel, bytes) ->
                channel == Channel.COMMIT
                    && Messages.parse(RpcMessage.parser(), bytes)
                        .getRequest()
                        .getInspection()
                        .hasInstallRules());
    CompletableFuture<JsonNode> request =
        send(cluster, 3, "POST /v1/rules/set", RULES.formatted(0));
    simulation.runFor(500);
    assertThat(request).isNotDone();
    assertThat(call("GET /v1/tree", "{'node':'/.rules'}").at("/node/fields/version").intValue())
        .isEqualTo(1);

    simulation.getNode(3).kill();
    simulation.getNetwork().dropMessages((_, _) -> false);
    simulation.runFor(60_000);

    JsonNode rules = call("GET /v1/rules", "{}");
    assertThat(rules.get("version").intValue()).isEqualTo(1);
    assertThat(rules.get("isOnAllShards").booleanValue()).isTrue();
    assertThat(sell(5).at("/error/code").textValue()).isEqualTo("RULE_VIOLATED");
  }

  @Test
  void directEditChangesNoRule() {
    call("POST /v1/rules/set", RULES.formatted(0));
    transact(
        "{'op':'set','node':'/.rules','field':'version','value':2},"
            + "{'op':'set','node':'/.rules','field':'document','value':'{\\'rules\\':[]}'}");

    simulation.runFor(10_000);

    assertThat(call("GET /v1/rules", "{}").get("version").intValue()).isEqualTo(1);
  }

  @Test
  void imitatedCommitChangesNoRule() {
    commitUnsignedRules(GrantSet.newBuilder().addWritePaths("/"));

    assertThat(call("GET /v1/rules", "{}").get("version").intValue()).isZero();
  }

  @Test
  void shardsGetTheUnsignedRulesOfAnAdministrator() {
    transact("{'op':'insert','parent':'/','name':'stock'}");

    commitUnsignedRules(GrantSet.newBuilder().setAdministrator(true));

    assertThat(call("GET /v1/rules", "{}").get("version").intValue()).isEqualTo(1);
    assertThat(sell(5).at("/error/code").textValue()).isEqualTo("RULE_VIOLATED");
  }

  /** Commits what a node of release 0.4.0 did, but with a signature by another secret. */
  private void commitUnsignedRules(GrantSet.Builder grantSet) {
    JsonNode ensure = transact("{'op':'ensure','parent':'/','name':'.rules'}");
    long base = Timestamps.parse(ensure.get("commitTimestamp").textValue());
    String document = RULES.formatted(0).replace('\'', '"');
    TransactionId id = TransactionIds.create(1, 1);
    Transaction imitation =
        Transaction.newBuilder()
            .setId(id)
            .setBase(base)
            .setMetadata(RuleCommits.createMetadata(id, document, new Hmac(new byte[32])))
            .addOperations(createSet(RuleCommits.VERSION_FIELD, Values.ofDecimal(BigDecimal.ONE)))
            .addOperations(createSet(RuleCommits.DOCUMENT_FIELD, Values.ofText(document)))
            .build();
    ByteString grants = grantSet.build().toByteString();
    Trial trial = Trial.newBuilder().setStoresCommit(true).build();

    Verdict verdict =
        cluster.call(
            (node, _) ->
                Trials.uploadTrial(
                    node.getReadServices().router(), "rep", grants, imitation, base, trial));
    simulation.runFor(10_000);

    assertThat(verdict.getStatus()).isEqualTo(VerdictStatus.COMMITTED);
  }

  private static Operation.Builder createSet(String field, Value value) {
    return Operation.newBuilder()
        .setSet(
            SetField.newBuilder()
                .setNode(RuleParser.NODE.toBytes())
                .setField(field)
                .setValue(value)
                .setObserved(Values.ABSENT));
  }

  @Test
  void replayInstallsEachVersionBeforeTheWorkThatFollowsIt() {
    SimulatedDevice rep = addDevice();
    transact("{'op':'insert','parent':'/','name':'stock'}");
    call("POST /v1/rules/set", RULES.formatted(0));
    Verdict cut = commitAndArchive(rep);
    call("POST /v1/rules/set", RULES.formatted(-5));
    assertThat(sell(5).get("status").textValue()).isEqualTo("committed");
    commitAndArchive(rep);
    Target target = createTarget();

    new TailOperator(target.simulation, target.cluster, target.store)
        .restoreArchive(Cut.Target.ofTimestamp(cut.getTimestamp()), Set.of());

    JsonNode rules =
        target.simulation.await(
            send(target.cluster, 1, "GET /v1/rules", "{}"), OFFICE_TIMEOUT_MILLIS);
    assertThat(rules.get("version").intValue()).isEqualTo(2);
    assertThat(target.listVerdicts())
        .extracting(Verdict::getStatus)
        .containsOnly(VerdictStatus.COMMITTED);
  }

  @Test
  void replayAcceptsACopyOfAPriceThatTheTailHasSet() {
    SimulatedDevice rep = addDevice();
    transact(
        "{'op':'insert','parent':'/','name':'sku','fields':{'price':10}},"
            + "{'op':'insert','parent':'/','name':'orders'}");
    call(
        "POST /v1/rules/set",
        "{'rules':[{'path':'/orders/*','fields':"
            + "{'price':{'copyOf':{'reference':'product','path':'/sku'}}}}]}");
    Verdict cut = commitAndArchive(rep);
    transact("{'op':'set','node':'/sku','field':'price','value':12}");
    transact(
        "{'op':'insert','parent':'/orders',"
            + "'fields':{'price':12,'product':{'ref':'/sku','pinned':true}}}");
    commitAndArchive(rep);
    Target target = createTarget();
    TailOperator operator = new TailOperator(target.simulation, target.cluster, target.store);

    operator.restoreArchive(Cut.Target.ofTimestamp(cut.getTimestamp()), Set.of());

    assertThat(operator.getOutcomes().values())
        .hasSize(3)
        .containsOnly(TailReplayer.Outcome.COMMITTED);
  }

  private JsonNode sell(int count) {
    return transact(
        "{'op':'add','node':'/stock','field':'available','delta':%d}".formatted(-count));
  }

  private JsonNode transact(String operations) {
    return call(
        "POST /v1/transact",
        "{'idempotencyKey':'%d','operations':[%s]}".formatted(requestCount++, operations));
  }

  private JsonNode call(String route, String request) {
    return simulation.await(send(cluster, 1, route, request), OFFICE_TIMEOUT_MILLIS);
  }

  private static CompletableFuture<JsonNode> send(
      SimulatedCluster receiver, int nodeId, String route, String request) {
    return receiver.getOffice(nodeId).call(route, request.replace('\'', '"'));
  }
}
