package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.TransactionId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An ancestor moves that is on another shard than the account, and in the node's cache. */
class CurrentPathScriptTest extends ScriptedTestBase {
  private NodeId district;
  private NodeId account;

  @BeforeEach
  void createAccount() {
    district = insertOnShard(2, west);
    account = insertOnShard(3, district);
    restrictRepToWest();
  }

  @Test
  void sealHoldsAfterAncestorMovedIntoIt() {
    sealEast();
    assertCommitted(uploadOrder());
    uploadOrder();
    commit(office, tx -> tx.move(district, east));

    TransactionId order = uploadOrder();

    rep.getMonitor().getRecorder().allowError(ErrorCode.RULE_VIOLATED, order);
    assertInvalid(order, ErrorCode.RULE_VIOLATED);
  }

  @Test
  void orderCommitsAfterAncestorLeftTheSeal() {
    sealEast();
    commit(office, tx -> tx.move(district, east));
    rep.getMonitor().getRecorder().allowError(ErrorCode.RULE_VIOLATED, uploadOrder());
    commit(office, tx -> tx.move(district, west));

    assertCommitted(uploadOrder());
  }

  @Test
  void labelsOnlyTheCommitAfterAncestorLeftTheGrant() {
    TransactionId before = uploadOrder();
    commit(office, tx -> tx.move(district, east));
    TransactionId outside = uploadOrder();
    commit(office, tx -> tx.move(district, west));
    TransactionId after = uploadOrder();

    assertThat(List.of(before, outside, after))
        .filteredOn(this::hasUsedRecordedGrants)
        .containsExactly(outside);
  }

  private boolean hasUsedRecordedGrants(TransactionId id) {
    FindTransactionsRequest request =
        FindTransactionsRequest.newBuilder().setTransaction(id).build();
    return cluster
        .call((node, operator) -> node.findTransactions(operator, request))
        .getRecords(0)
        .getUsedRecordedGrants();
  }

  private TransactionId uploadOrder() {
    TransactionId order = queue(tx -> tx.insert(account, "", Map.of()));
    upload(rep);
    return order;
  }

  private void sealEast() {
    TransactionId id = commit(office, tx -> tx.set(NodeId.ROOT, "rulesVersion", 1));
    RuleOperator.installRules(
        simulation,
        cluster,
        1,
        office.getDevice().findVerdict(id),
        "{'path':'/east','exceptRoles':'admin','sealed':true}");
  }
}
