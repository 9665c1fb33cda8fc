package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.TransactionId;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The ensured nodes that a {@code mergeWithChildren} copies to the survivor. */
class MergeCopyScriptTest extends ScriptedTestBase {
  @Test
  void refusesDeleteOfNodeThatUnseenCopyReferences() {
    NodeId terms = shareEnsured(west, "terms");
    share(tx -> tx.set(tx.ensure(acme, "billing"), "terms", Values.ofLiveReference(terms)));
    TransactionId merge = commit(office, tx -> tx.mergeWithChildren(acme, bolt));

    assertRefused(queue(tx -> tx.delete(terms)), GuardFailure.UNSEEN_CHANGE, merge);
  }

  @Test
  void displaysFieldsOfCopyWhileMergeIsPending() {
    share(tx -> tx.add(tx.ensure(acme, "billing"), "balance", 3));
    TransactionId merge = queue(tx -> tx.mergeWithChildren(acme, bolt));

    assertThat(getNumber("/east/bolt/billing", "balance")).isEqualTo(3);
    assertCommitted(merge);
    assertThat(getNumber("/east/bolt/billing", "balance")).isEqualTo(3);
  }

  /** The view has the order below a node that it lacks, until its own merge copies that node. */
  @Test
  void deleteDiscardsAnOwnForwardedInsertThatARepeatedMergeHasBroughtIntoView() {
    NodeId orders = shareEnsured(acme, "orders");
    commit(office, tx -> tx.mergeWithChildren(acme, bolt));
    queue(tx -> tx.insert(orders, "4711", Map.of()));
    upload(rep);

    assertCommitted(
        queue(
            tx -> {
              tx.mergeWithChildren(acme, bolt);
              tx.delete(bolt);
            }));
  }
}
