package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Timestamps;
import io.nomadtree.server.proto.HeadersRequest;
import io.nomadtree.server.proto.ShardRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Reps sync directly after a repricing is acknowledged, on a shard outside their commits. The wall
 * clocks jump, and that shard's timestamps run ahead of the others.
 */
class SkewedWatermarkScriptTest extends ScriptedTestBase {
  private static final int PRICE_SHARD_ID = 3;
  private static final int ROUND_COUNT = 30;
  private static final int MAX_CLOCK_OFFSET_MILLIS = 500;

  /** Above 2 s, an acknowledgement does not wait for the date of its timestamp. */
  private static final int MAX_LEAD_MILLIS = 4000;

  /** With 20 ms between the nodes, a sync confirms the price list's leader during its upload. */
  @ParameterizedTest
  @CsvSource({"0, 1", "0, 2", "20, 3", "20, 4"})
  void coversEachAcknowledgedRepricing(int latencyMillis, int seed) {
    Random random = new Random(seed);
    NodeId product = insertOnShard(2, NodeId.ROOT);
    NodeId prices = insertOnShard(PRICE_SHARD_ID, NodeId.ROOT);
    commit(
        office,
        tx -> {
          tx.rename(product, "product");
          tx.rename(prices, "prices");
        });
    SimulatedDevice clerk = addDeviceOnShard(PRICE_SHARD_ID);
    clerk.getDevice().subscribe("/prices");
    sync(clerk);
    List<SimulatedDevice> reps = new ArrayList<>();
    while (reps.size() < 4) {
      reps.add(addDeviceOnShard(1 + reps.size() % 2));
      reps.getLast().getDevice().subscribe("/product", "/prices");
    }
    clerk.pinToNode(PRICE_SHARD_ID);
    reps.forEach(device -> device.pinToNode(1 + reps.indexOf(device) % 2));
    fleet.drain(reps);
    simulation.getNetwork().setMinLatencyMillis(latencyMillis);

    long objectionCount = 0;
    for (int round = 1; round <= ROUND_COUNT; round++) {
      int price = round;
      simulation
          .getNode(1 + random.nextInt(3))
          .setClockOffset(random.nextInt(-MAX_CLOCK_OFFSET_MILLIS, MAX_CLOCK_OFFSET_MILLIS));
      long lead = Timestamps.fromDurationMillis(random.nextInt(MAX_LEAD_MILLIS));
      advanceShardClock(prices, reps.getFirst().getDevice().getWatermark() + lead);
      clerk.getDevice().transact(tx -> tx.set(prices, "price", price));
      upload(clerk);
      reps.forEach(device -> device.getDevice().transact(tx -> tx.add(product, "stock", -1)));
      objectionCount +=
          cluster.getTraffic().record(() -> syncOnce(reps)).stream()
              .filter(message -> message.rpc().getResponse().getScan().getHasLaterCommit())
              .count();

      for (SimulatedDevice device : reps) {
        assertThat(
                device.getDevice().<Number>read(view -> view.getNode(prices).getDecimal("price")))
            .returns(price, Number::intValue);
      }
    }
    assertThat(objectionCount).as("scans that found a commit above the watermark").isPositive();
  }

  private void syncOnce(List<SimulatedDevice> devices) {
    devices.forEach(device -> device.startSync(0));
    fleet.awaitSyncs(devices);
  }

  private void advanceShardClock(NodeId node, long timestamp) {
    ShardRequest.Builder read =
        ShardRequest.newBuilder()
            .setHeaders(HeadersRequest.newBuilder().setMinimumTimestamp(timestamp));
    cluster.call((core, _) -> core.getReadServices().router().callOwner(node.placementKey(), read));
  }
}
