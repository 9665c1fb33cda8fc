package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.NodeReference;
import io.nomadtree.client.Retry;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Principal;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Orders whose {@code copyOf} rule compares them with an erased source. */
class ErasedSourceScriptTest extends ErasureTestBase {
  private static final String CUSTOMER_PATH = "/west/" + SECRET + "-name";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsAQueuedCopy(boolean isWhole) {
    installRule("/west/*");
    TransactionId order = queueOrder(rep);

    operator.awaitRewrite(isWhole ? operator.erase(customer) : operator.erase(customer, "balance"));

    assertThat(getVerdict(rep, order).getStatus()).isEqualTo(VerdictStatus.COMMITTED);
  }

  @Test
  void matchesAnErasedNameWithTheRuleAndTheGrant() {
    installRule(CUSTOMER_PATH);
    SimulatedDevice device =
        addSubscriber(
            new Principal("ana", false, List.of(CUSTOMER_PATH), List.of("/west/bolt"), List.of()));
    TransactionId order = queueOrder(device);

    operator.awaitRewrite(operator.erase(customer));

    assertThat(getVerdict(device, order).getStatus()).isEqualTo(VerdictStatus.COMMITTED);
  }

  @Test
  void commitsTheRetryOfAnEarlierCopy() {
    installRule("/west/*");
    TransactionId order = queueOrder(rep);
    NodeId[] namesake = new NodeId[1];
    commit(office, tx -> namesake[0] = tx.insert(bolt, "order", Map.of()));
    assertThat(getVerdict(rep, order).getStatus()).isEqualTo(VerdictStatus.REFUSED);
    commit(office, tx -> tx.delete(namesake[0]));
    operator.awaitRewrite(operator.erase(customer, "balance"));
    sync(rep);

    TransactionId retry =
        rep.getDevice().retry(Retry.of(order, rep.getDevice().getRefusals())).getFirst().id();

    assertThat(getVerdict(rep, retry).getStatus()).isEqualTo(VerdictStatus.COMMITTED);
  }

  @Test
  void comparesWorkThatFollowsTheErasure() {
    operator.awaitRewrite(operator.erase(customer, "balance"));
    sync(rep);
    TransactionId order = queueOrder(rep);
    installRule("/west/*");

    assertViolation(order);
  }

  @Test
  void requiresAnErasedSourceToMatchThePath() {
    TransactionId order = queueOrder(rep);
    installRule("/east/*");

    operator.awaitRewrite(operator.erase(customer));

    assertViolation(order);
  }

  private void assertViolation(TransactionId order) {
    rep.getMonitor().getRecorder().allowError(ErrorCode.RULE_VIOLATED);
    assertThat(getVerdict(rep, order).getError().getCode()).isEqualTo(ErrorCode.RULE_VIOLATED);
  }

  private void installRule(String sourcePath) {
    TransactionId id = commit(office, tx -> tx.set(bolt, "note", "rules"));
    RuleOperator.installRules(
        simulation,
        cluster,
        1,
        office.getDevice().findVerdict(id),
        "{'path':'/west/bolt/*','fields':{'balance':{'copyOf':{'reference':'source','path':'%s'}}}}"
            .formatted(sourcePath));
  }

  private TransactionId queueOrder(SimulatedDevice device) {
    Map<String, Object> fields = Map.of("balance", 10, "source", NodeReference.pinned(customer));
    return device.getDevice().transact(tx -> tx.insert(bolt, "order", fields)).id();
  }
}
