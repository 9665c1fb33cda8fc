package io.nomadtree.simulator.deterministic;

import static io.nomadtree.client.IndexCondition.equalTo;
import static io.nomadtree.simulator.deterministic.IndexOperator.defineIndex;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.sync.SyncSession;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.proto.AttemptKey;
import io.nomadtree.server.proto.PrepareRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A chain of merges that takes rounds for each merge, because each copy reopens a deleted node. The
 * accounts are in one partition on shard 1, and the rep's home is shard 2.
 */
class LockBudgetScriptTest extends ScriptedTestBase {
  private static final int MERGE_COUNT = 150;
  private static final int LEVEL_COUNT = 40;

  private final List<NodeId> accounts = new ArrayList<>();
  private NodeId territory;

  @BeforeEach
  void createAccounts() {
    territory = insertOnShard(1, west);
    commit(
        office,
        tx -> {
          while (accounts.size() <= MERGE_COUNT) {
            accounts.add(tx.insert(territory, "", Map.of()));
            tx.add(tx.ensure(accounts.getLast(), "orders"), "count", 1);
          }
        });
    commit(
        office,
        tx -> accounts.stream().skip(1).forEach(id -> tx.delete(NodeId.ofEnsured(id, "orders"))));
    rep = addDeviceOnShard(2);
    rep.getDevice().subscribe("/");
    sync(rep);
  }

  @Test
  void othersCommitInItsPartitionWhileItLearnsItsFacts() {
    TransactionId before = queue(tx -> tx.add(acme, "stock", -1));
    TransactionId merges = queueMerges();
    TransactionId after = queue(tx -> tx.add(acme, "stock", -1));
    rep.startSync(SyncSession.Mode.UPLOAD_ONLY, 0);
    while (rep.getDevice().findVerdict(before) == null) {
      simulation.runFor(10);
    }

    TransactionId visit = commit(office, tx -> tx.add(territory, "visits", 1));

    assertThat(getVerdict(merges).getStatus()).isEqualTo(VerdictStatus.COMMITTED);
    assertThat(office.getDevice().findVerdict(visit).getTimestamp())
        .isLessThan(getVerdict(merges).getTimestamp());
    assertCommitted(after);
  }

  @Test
  void indexQueryDoesNotWaitWhileItLearnsItsFacts() {
    IndexOperator indexes = new IndexOperator(simulation, cluster);
    indexes.createIndex(defineIndex("stock", "/west/*"));
    indexes.awaitBuilds();
    TransactionId before = queue(tx -> tx.add(acme, "stock", -1));
    TransactionId merges = queueMerges();
    rep.startSync(SyncSession.Mode.UPLOAD_ONLY, 0);
    while (rep.getDevice().findVerdict(before) == null) {
      simulation.runFor(10);
    }
    commit(office, tx -> tx.add(territory, "visits", 1));

    List<String> paths = indexes.queryAll(equalTo("stock", 9)).listPaths();
    TransactionId visit = commit(office, tx -> tx.add(territory, "visits", 1));

    assertThat(paths).containsExactly("/west/acme");
    assertThat(getVerdict(merges).getTimestamp())
        .isGreaterThan(office.getDevice().findVerdict(visit).getTimestamp());
  }

  @Test
  void lastAttemptTakesFewRounds() {
    assertLastAttemptTakesFewRounds(queueMerges(), MERGE_COUNT);
  }

  @Test
  void lastAttemptOfADeleteOfNestedPartitionsTakesFewRounds() {
    NodeId top = insertOnShard(1, west);
    NodeId parent = top;
    for (int level = 0; level < LEVEL_COUNT; level++) {
      parent = insertOnShard(1, parent);
    }
    sync(rep);

    assertLastAttemptTakesFewRounds(queue(tx -> tx.delete(top)), LEVEL_COUNT);
  }

  private void assertLastAttemptTakesFewRounds(TransactionId transaction, int minTotalRoundCount) {
    List<PrepareRequest> prepares =
        cluster.getTraffic().record(() -> assertCommitted(transaction)).stream()
            .filter(message -> message.rpc().getShardId() == 1)
            .filter(message -> message.rpc().getRequest().hasPrepare())
            .map(message -> message.rpc().getRequest().getPrepare())
            .toList();

    AttemptKey last = prepares.getLast().getAttempt();
    assertThat(prepares).hasSizeGreaterThan(minTotalRoundCount);
    assertThat(prepares.stream().filter(each -> each.getAttempt().equals(last)).count())
        .isLessThan(4);
  }

  private TransactionId queueMerges() {
    return queue(
        tx -> {
          for (int index = 0; index < MERGE_COUNT; index++) {
            tx.mergeWithChildren(accounts.get(index), accounts.get(index + 1));
          }
        });
  }
}
