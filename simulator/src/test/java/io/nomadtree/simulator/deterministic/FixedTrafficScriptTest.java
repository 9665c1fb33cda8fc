package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.server.inspection.TokenEndingSource;
import io.nomadtree.server.runtime.Transport.Channel;
import io.nomadtree.server.simulation.SimulatedNetwork;
import io.nomadtree.simulator.deterministic.TrafficRecorder.Message;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The messages that nodes send without any request. The properties {@code nomadtree.nodes} and
 * {@code nomadtree.shards} select another size, and print the counts.
 */
class FixedTrafficScriptTest extends ShardedTestBase {
  private static final int NODE_COUNT = Integer.getInteger("nomadtree.nodes", 12);
  private static final int SHARD_COUNT = Integer.getInteger("nomadtree.shards", 48);
  private static final int IDLE_SECONDS = 10;

  @Test
  void idleNodeSendsFewMessages() {
    startCluster(NODE_COUNT, SHARD_COUNT, /* hasArchive= */ true);

    Map<Channel, Double> rates = new TreeMap<>();
    for (Message message :
        cluster.getTraffic().record(() -> simulation.runFor(1000 * IDLE_SECONDS))) {
      rates.merge(message.channel(), 1.0 / NODE_COUNT / IDLE_SECONDS, Double::sum);
    }

    if (System.getProperty("nomadtree.nodes") != null) {
      System.out.println("messages a second of an idle node: " + rates);
    }
    assertThat(rates.get(Channel.CLOCK)).isBetween(1.0, 5.0);
    assertThat(rates.get(Channel.CLUSTER)).isBetween(1.0, 7.0);
  }

  @Test
  void everyNodeFollowsAStepOfABareMajorityOfSteadyClocks() {
    startCluster(NODE_COUNT, SHARD_COUNT, /* hasArchive= */ false);

    for (int nodeId = 1; nodeId <= NODE_COUNT / 2 + 1; nodeId++) {
      simulation.getNode(nodeId).setClockOffset(60_000);
    }
    simulation.runFor(2500 + 60L * NODE_COUNT);

    for (int nodeId = NODE_COUNT / 2 + 2; nodeId <= NODE_COUNT; nodeId++) {
      assertThat(getNode(nodeId).getReadServices().clock().getTime().getClockErrorMillis())
          .isBetween(-60_100L, -59_900L);
    }
  }

  @Test
  void slowNetworkMakesANodeAskFewShardsForTokenEndings() {
    startCluster(NODE_COUNT, SHARD_COUNT, /* hasArchive= */ false);
    TokenEndingSource source = new TokenEndingSource(getNode(1).getReadServices().router());
    simulation.getNetwork().setMinLatencyMillis(150);

    List<Message> messages = cluster.getTraffic().record(() -> await(source.readEndings(0)));
    simulation.getNetwork().setMinLatencyMillis(0);

    assertThat(messages)
        .filteredOn(message -> message.rpc().getRequest().getInspection().hasTokenEndings())
        .hasSizeLessThanOrEqualTo(4);
  }

  /** Each message takes up to 1.5 s, as between nodes that lack CPU. */
  @Test
  void slowMessagesCauseFewProbesAndQueriesForLeaders() {
    startCluster(NODE_COUNT, SHARD_COUNT, /* hasArchive= */ true);
    List<TokenEndingSource> sources =
        IntStream.rangeClosed(1, NODE_COUNT)
            .mapToObj(nodeId -> new TokenEndingSource(getNode(nodeId).getReadServices().router()))
            .toList();
    Runnable load =
        () -> {
          for (int second = 0; second < IDLE_SECONDS; second++) {
            sources.forEach(
                source -> {
                  var _ = source.readEndings(0);
                });
            simulation.runFor(1000);
          }
        };
    simulation.getNetwork().setConditions(new SimulatedNetwork.Conditions(1500, 0, 0, 0, 1));
    load.run();

    List<Message> messages = cluster.getTraffic().record(load);
    simulation.getNetwork().setConditions(SimulatedNetwork.Conditions.HEALTHY);

    Map<String, Double> rates = new TreeMap<>();
    for (Message message : messages) {
      String kind =
          message.rpc().hasFindLeader()
              ? "queries"
              : message.rpc().getRequest().getInspection().hasTokenEndings()
                  ? "token endings"
                  : message.channel().name();
      rates.merge(kind, 1.0 / NODE_COUNT / IDLE_SECONDS, Double::sum);
    }
    if (System.getProperty("nomadtree.nodes") != null) {
      System.out.println("messages a second of a slow node: " + rates);
    }
    assertThat(rates.get("queries")).isLessThan(40);
    assertThat(rates.get("RELAY")).isLessThan(85);
  }

  @Test
  void nodeGetsTokenEndingsFromTheOnlyShardThatServes() {
    startCluster(NODE_COUNT, SHARD_COUNT, /* hasArchive= */ false);
    TokenEndingSource source = new TokenEndingSource(getNode(1).getReadServices().router());
    cluster.setRaftFilter((_, message) -> message.getGroupId() == SHARD_COUNT);
    simulation.runFor(5000);

    CompletableFuture<?> endings = source.readEndings(0);
    simulation.runFor(2500);

    assertThat(endings).isCompleted();
  }
}
