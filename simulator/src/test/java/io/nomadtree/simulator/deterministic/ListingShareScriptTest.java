package io.nomadtree.simulator.deterministic;

import static io.nomadtree.simulator.deterministic.SimulatedCluster.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.simulator.deterministic.TrafficRecorder.Message;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How many keys the shards read for one page of a listing. */
class ListingShareScriptTest extends ShardedTestBase {
  private static final int SHARD_COUNT = 12;
  private static final int PAGE_SIZE = 60;

  @Test
  void shardsWithEvenSharesListOnlyAPartOfThePage() {
    startCluster(3, SHARD_COUNT, /* hasArchive= */ false);
    List<SimulatedDevice> devices = new ArrayList<>();
    for (int shardId = 1; shardId <= SHARD_COUNT; shardId++) {
      devices.add(addDevice("rep-" + shardId, shardId));
    }
    for (int round = 0; round < PAGE_SIZE / 10; round++) {
      devices.forEach(device -> upload(device, 10));
    }

    List<Message> messages = cluster.getTraffic().record(this::assertPageIsFull);

    assertThat(messages)
        .map(message -> message.rpc().getResponse().getTransactionKeys().getTimestampsCount())
        .filteredOn(count -> count > 0)
        .isNotEmpty()
        .allMatch(count -> count <= 35);
  }

  @Test
  void pageIsFullIfOneShardHasAllOfIt() {
    startCluster(3, SHARD_COUNT, /* hasArchive= */ false);
    upload(office, 2 * PAGE_SIZE);

    assertPageIsFull();
  }

  private void upload(SimulatedDevice device, int transactionCount) {
    for (int index = 0; index < transactionCount; index++) {
      device.getDevice().transact(tx -> tx.add(account, "total", 1));
    }
    fleet.drain(List.of(device));
  }

  private void assertPageIsFull() {
    FindTransactionsRequest request =
        FindTransactionsRequest.newBuilder().setMaxRecordCount(PAGE_SIZE).build();
    assertThat(await(getNode(1).findTransactions(OPERATOR, request)).getRecordsList())
        .hasSize(PAGE_SIZE);
  }
}
