package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.client.Bounds;
import io.nomadtree.client.NodeReference;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.VerdictStatus;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The open wrong answers and leaks of reverts, bulk actions and erasures. See docs/known-issues.md.
 */
class BackOfficeKnownIssuesTest extends ErasureTestBase {
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void revertKeepsASumThatALaterCommitHasBooked() {
    TransactionId line = commit(rep, tx -> tx.insert(contact, "line", Map.of("amount", 5)));
    commit(
        rep,
        tx -> {
          tx.set(contact, "status", "booked");
          tx.add(customer, "balance", 5);
        });

    boolean isReverted = tryRevert(line);

    assertThat(getBalance(customer)).isEqualTo(isReverted ? 10 : 15);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void revertNoticesAnAccountThatATextFieldNames() {
    commit(rep, tx -> tx.set(contact, "account", "customer"));
    TransactionId amendment =
        commit(
            rep,
            tx -> {
              tx.add(contact, "total", 5);
              tx.add(customer, "balance", 5);
            });
    commit(
        rep,
        tx -> {
          tx.set(contact, "account", "bolt");
          tx.add(customer, "balance", -5);
          tx.add(bolt, "balance", 5);
        });

    var _ = tryRevert(amendment);

    assertThat(getBalance(customer)).isEqualTo(10);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void laterPageOfABulkDryRunSeesTheEarlierOnes() {
    queue(tx -> tx.add(customer, "balance", -5, Bounds.atLeast(0)));
    queue(tx -> tx.add(customer, "balance", -5, Bounds.atLeast(0)));
    commit(office, tx -> tx.set(customer, "balance", 0));
    sync(rep);
    commit(office, tx -> tx.set(customer, "balance", 5));
    String request = "{'action':'retry','dryRun':true,'limit':1,'after':%s}";

    JsonNode first = callOffice("POST /v1/inbox/bulk", request.formatted("null"));
    JsonNode second = callOffice("POST /v1/inbox/bulk", request.formatted(first.get("nextAfter")));

    assertThat(second.at("/results/0/outcome").asText()).isEqualTo("unresolved");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void refusesAWrongCopyOfAnErasedSource() {
    Map<String, Object> fields = Map.of("balance", 1, "source", NodeReference.pinned(customer));
    TransactionId order = queue(tx -> tx.insert(bolt, "order", fields));
    RuleOperator.installRules(
        simulation,
        cluster,
        1,
        office.getDevice().findVerdict(commit(office, tx -> tx.set(bolt, "note", "rules"))),
        "{'path':'/west/bolt/*','fields':{'balance':{'copyOf':{'reference':'source','path':'/west/*'}}}}");
    operator.awaitRewrite(operator.erase(customer, "balance"));
    rep.getMonitor().getRecorder().allowError(ErrorCode.RULE_VIOLATED);

    assertThat(getVerdict(rep, order).getStatus()).isEqualTo(VerdictStatus.INVALID);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void lateAdditionOnAnErasedEnsuredDuplicateReachesTheSurvivor() {
    NodeId duplicate = NodeId.ofEnsured(west, "1002");
    commit(rep, tx -> tx.ensure(west, "1002"));
    queue(tx -> tx.add(duplicate, "balance", 5));
    commit(office, tx -> tx.set(bolt, "balance", 0));
    commit(office, tx -> tx.merge(duplicate, bolt));
    operator.awaitRewrite(operator.erase(duplicate));

    sync(rep);

    assertThat(getBalance(bolt)).isEqualTo(5);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void dryRunChecksTheRulesBehindALargeRevert() {
    commit(rep, tx -> tx.add(customer, "balance", 5));
    TransactionId large =
        commit(
            rep,
            tx ->
                IntStream.rangeClosed(0, 1000).forEach(index -> tx.set(customer, "f" + index, 1)));
    RuleOperator.installRules(
        simulation,
        cluster,
        1,
        rep.getDevice().findVerdict(large),
        "{'path':'/west/*','fields':{'balance':{'min':12}}}");

    JsonNode reply =
        callOffice(
            "POST /v1/revert",
            "{'author':'%s','from':'%016x','dryRun':true}"
                .formatted(rep.getPrincipal().subject(), 1));

    assertThat(reply.at("/results/1/outcome").asText()).isEqualTo("failed");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void erasesTheFormerNameOfARemovedRule() {
    String note = SECRET + "-note";
    commit(office, tx -> tx.set(customer, "tel", note));
    String request = "{'idempotencyKey':'%d','rules':[%s]}";
    callOffice(
        "POST /v1/rules/set",
        request.formatted(1, "{'path':'/west/*','fields':{'tel':{'renamedTo':'phone'}}}"));
    commit(office, tx -> tx.set(customer, "tel", null));
    callOffice("POST /v1/rules/set", request.formatted(2, ""));

    callOffice(
        "POST /v1/erasures/create",
        "{'node':'%s','fields':['phone'],'reason':'T-1','idempotencyKey':'3'}".formatted(customer));
    complete(operator.listErasures().getFirst());

    assertThat(listCopies(store, note)).isEmpty();
  }

  private TransactionId queue(Consumer<TransactionBuilder> body) {
    return rep.getDevice().transact(body).id();
  }

  private boolean tryRevert(TransactionId id) {
    return callOffice(
            "POST /v1/revert", "{'transaction':'%s'}".formatted(TransactionIds.format(id)))
        .at("/results/0/outcome")
        .asText()
        .equals("reverted");
  }

  private int getBalance(NodeId account) {
    sync(office);
    return Integer.parseInt(getFields(office, account).get("balance").getDecimal());
  }
}
