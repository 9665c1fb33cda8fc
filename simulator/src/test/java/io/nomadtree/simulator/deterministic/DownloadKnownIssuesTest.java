package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Subscription;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Downloads that wait for a shard outside their scope. See docs/known-issues.md. */
class DownloadKnownIssuesTest extends ScriptedTestBase {
  private static final int DEAD_SHARD_ID = 3;

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void downloadsWithoutTheShardOfANodeThatIsRenamedToAnExcludedName() {
    NodeId account = insertOnShard(2, NodeId.ROOT);
    NodeId archive = insertOnShard(DEAD_SHARD_ID, account);
    commit(office, tx -> tx.rename(account, "account"));
    commit(office, tx -> tx.rename(archive, "notes"));
    rep = addDeviceOnShard(2);
    rep.getDevice()
        .subscribe(
            List.of(
                Subscription.newBuilder()
                    .setPath("/account")
                    .addExcludedPaths("/account/archive")
                    .build()));
    sync(rep);
    commit(office, tx -> tx.rename(archive, "archive"));
    commit(office, tx -> tx.set(account, "credit", 7));

    cluster.setRaftFilter((_, message) -> message.getGroupId() != DEAD_SHARD_ID);
    simulation.runFor(10_000);
    rep.startSync(0);
    simulation.runFor(20_000);
    cluster.setRaftFilter((_, _) -> true);

    assertThat(getNode("/account").fields()).containsKey("credit");
  }
}
