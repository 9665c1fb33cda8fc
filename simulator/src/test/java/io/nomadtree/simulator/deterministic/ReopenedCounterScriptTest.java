package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import org.junit.jupiter.api.Test;

/** The checker must not take a forwarded addition for a displayed value of the reopened node. */
class ReopenedCounterScriptTest extends ScriptedTestBase {
  @Test
  void setOverwritesAnOwnAdditionBehindAFailedEnsure() {
    NodeId points = NodeId.ofEnsured(acme, "points");
    commit(office, tx -> tx.ensure(acme, "points"));
    queueRefused(tx -> tx.add(tx.ensure(acme, "points"), "count", 1));
    queue(tx -> tx.add(points, "count", 3));

    assertCommitted(queue(tx -> tx.set(points, "count", 2)));
  }

  @Test
  void setAfterAForwardedAdditionAndAnEnsureOverwritesNothing() {
    NodeId points = shareEnsured(acme, "points");
    share(tx -> tx.add(points, "count", 1));
    share(tx -> tx.merge(points, bolt));

    assertCommitted(
        queue(
            tx -> {
              tx.add(points, "count", -3);
              tx.set(tx.ensure(acme, "points"), "count", 5);
            }));

    assertThat(getNumber("/east/bolt", "count")).isEqualTo(-3);
    assertThat(getNumber("/west/acme/points", "count")).isEqualTo(5);
  }
}
