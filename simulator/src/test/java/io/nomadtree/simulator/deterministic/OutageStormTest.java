package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.core.NodeId;
import io.nomadtree.server.auth.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The invariant of outages: with one shard or one disk stalled, each request that does not need it
 * finishes in bounded virtual time. All reps sync without a pause, and the fault begins at a random
 * moment. The <em>bystanders</em> share their shards, their directory and their warehouse with reps
 * who need the failing shard.
 */
class OutageStormTest extends OutageTestBase {
  private static final long STEP_MILLIS = 100;
  private static final long FAULT_MILLIS = 12_000;
  private static final long MAX_SYNC_MILLIS = 1000;

  /** The other replicas of its shards first have to elect new leaders. */
  private static final long MAX_SYNC_MILLIS_AFTER_DISK_STALL = 8000;

  private static final class Rep {
    final SimulatedDevice device;
    final Consumer<TransactionBuilder> order;
    long startMillis;
    long longestMillis;

    Rep(SimulatedDevice device, Consumer<TransactionBuilder> order) {
      this.device = device;
      this.order = order;
    }
  }

  private final List<Rep> reps = new ArrayList<>();
  private final List<Rep> bystanders = new ArrayList<>();
  private int accountCount;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("seedCount", 2));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void servesBystandersOfAStalledShard(long seed) {
    startStorm(seed);
    List<Long> stream = openStream(1, "/accounts/account-1");
    runStorm(200 + simulation.getRandom().nextInt(200));

    dropLogEntries();
    runStorm(100 + simulation.getRandom().nextInt(100));
    stopFailingShard();
    runStorm(FAULT_MILLIS - 2000);
    stream.clear();
    runStorm(2000);

    assertThat(countPreparedAttempts()).isPositive();
    assertThat(stream).isNotEmpty().doesNotContain(0L);
    assertThat(bystanders.stream().map(rep -> rep.longestMillis))
        .allMatch(millis -> millis <= MAX_SYNC_MILLIS);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void servesAllRepsBesideAStalledDisk(long seed) {
    startStorm(seed);
    int nodeId = 1 + simulation.getRandom().nextInt(SHARD_COUNT);
    runStorm(200 + simulation.getRandom().nextInt(200));

    simulation.getNode(nodeId).setSchedulerDelay("raft-log", FAULT_MILLIS);
    runStorm(FAULT_MILLIS);
    simulation.getNode(nodeId).setSchedulerDelay("raft-log", 0);

    assertThat(reps.stream().map(rep -> rep.longestMillis))
        .allMatch(millis -> millis <= MAX_SYNC_MILLIS_AFTER_DISK_STALL);
  }

  private void startStorm(long seed) {
    startCluster(seed);
    NodeId stock = createNode(NodeId.ROOT, "stock", drawHealthyShardId());
    NodeId otherStock = createNode(NodeId.ROOT, "other-stock", drawHealthyShardId());
    for (int i = 0; i < 3; i++) {
      bystanders.add(addSeller(drawHealthyShardId(), drawHealthyShardId(), "/stock", stock));
    }
    // Its attempts hold locks in the bystanders' warehouse while they wait for the account's shard.
    addSeller(drawHealthyShardId(), FAILING_SHARD_ID, "/stock", stock);
    // Their commits stay in doubt, in the other warehouse and in the directory.
    addSeller(FAILING_SHARD_ID, drawHealthyShardId(), "/other-stock", otherStock);
    reps.add(
        new Rep(
            addDevice(Principal.createAdministrator("clerk"), FAILING_SHARD_ID),
            tx -> insert(tx, accounts, "account-" + ++accountCount, drawHealthyShardId())));
    // Its orders commit, and its downloads fail.
    addSeller(drawHealthyShardId(), drawHealthyShardId(), "/other-stock", otherStock);
  }

  private int drawHealthyShardId() {
    return 1 + simulation.getRandom().nextInt(FAILING_SHARD_ID - 1);
  }

  private Rep addSeller(int homeShardId, int accountShardId, String stockPath, NodeId stock) {
    String name = "account-" + ++accountCount;
    NodeId account = createNode(accounts, name, accountShardId);
    reps.add(
        new Rep(
            addRep(homeShardId, "/accounts/" + name, stockPath),
            tx -> {
              tx.add(stock, "available", -1);
              tx.insert(account, "", Map.of());
            }));
    return reps.getLast();
  }

  /** A rep's wait lasts from an order until a sync has completed, through all failed ones. */
  private void runStorm(long durationMillis) {
    long endMillis = simulation.getNowMillis() + durationMillis;
    while (simulation.getNowMillis() < endMillis) {
      long nowMillis = simulation.getNowMillis();
      for (Rep rep : reps) {
        if (rep.device.isUpToDate()) {
          rep.startMillis = nowMillis;
        }
        rep.longestMillis = Math.max(rep.longestMillis, nowMillis - rep.startMillis);
        if (!rep.device.isSyncing()) {
          if (rep.device.getDevice().getPendingTransactions().isEmpty()) {
            rep.device.getDevice().transact(rep.order);
          }
          rep.device.startSync(0);
        }
      }
      simulation.runFor(STEP_MILLIS);
    }
  }
}
