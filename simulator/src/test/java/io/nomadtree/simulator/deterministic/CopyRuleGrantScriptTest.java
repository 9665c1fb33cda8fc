package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.NodeReference;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ErrorDetail;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Principal;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A {@code copyOf} rule compares a copy only with a source that its author may read. */
class CopyRuleGrantScriptTest extends ScriptedTestBase {
  private static final Principal WRITER =
      new Principal("writer", false, List.of(), List.of("/west"), List.of());

  private NodeId product;

  @BeforeEach
  void installRule() {
    TransactionId id =
        commit(
            office,
            tx -> {
              NodeId prices = tx.insert(NodeId.ROOT, "prices", Map.of(), Placement.SPREAD);
              product = tx.insert(prices, "p", Map.of("price", 7));
            });
    RuleOperator.installRules(
        simulation,
        cluster,
        1,
        office.getDevice().findVerdict(id),
        "{'path':'/west/acme/*','fields':{'price':{'copyOf':{'reference':'product','path':'/prices/*'}}}}");
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 7})
  void everyGuessOfAHiddenPriceIsAViolation(int price) {
    rep = addDevice(WRITER);
    rep.getMonitor().getRecorder().allowError(ErrorCode.RULE_VIOLATED);

    ErrorDetail error = getVerdict(queueLine(price)).getError();

    assertThat(error.getCode()).isEqualTo(ErrorCode.RULE_VIOLATED);
    assertThat(error.getMessage()).contains("this token may not read that node");
  }

  @Test
  void orderCommitsAfterTheGrantOnItsPriceListWasWithdrawn() {
    rep =
        addDevice(new Principal("writer", false, List.of("/prices"), List.of("/west"), List.of()));
    TransactionId order = queueLine(7);
    rep.setPrincipal(WRITER);

    assertCommitted(order);
  }

  private TransactionId queueLine(int price) {
    return queue(
        tx ->
            tx.insert(
                acme, "line", Map.of("price", price, "product", NodeReference.pinned(product))));
  }
}
