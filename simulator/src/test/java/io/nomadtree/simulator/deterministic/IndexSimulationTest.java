package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.client.IndexCondition;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.QueryMatch;
import io.nomadtree.protocol.QueryRequest;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.simulation.FaultInjector;
import io.nomadtree.server.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Queries under random transactions, faults, splits and pruning. Each result must equal a filter of
 * the whole tree at the query's timestamp.
 */
class IndexSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("nomadtree.indexSeedCount", 30);
  private static final List<String> FIELDS = List.of("x", "y", "count");

  @Test
  void queriesEqualAScanOfTheirSnapshot() {
    long matchCount = LongStream.range(0, SEED_COUNT).map(seed -> new Run(seed).run()).sum();

    assertThat(matchCount).isGreaterThan(10L * SEED_COUNT);
  }

  private static final class Run {
    private final long seed;
    private final Simulation simulation;
    private final Random random;
    private final SimulatedCluster cluster;
    private final SimulatedFleet fleet;
    private final RandomTransactions transactions;
    private final List<Long> timestamps = new ArrayList<>();
    private long matchCount;

    Run(long seed) {
      this.seed = seed;
      simulation = SimulatedCluster.createSimulation(seed);
      random = simulation.getRandom();
      RetentionPolicy retention =
          seed % 3 == 0
              ? new RetentionPolicy(Duration.ofSeconds(1), Duration.ofDays(1))
              : RetentionPolicy.DEFAULT;
      cluster = new SimulatedCluster(simulation, 3, 1 + random.nextInt(3), retention);
      fleet = new SimulatedFleet(simulation, cluster);
      transactions = new RandomTransactions(random);
    }

    /** Returns the number of compared matches. */
    long run() {
      for (int i = 0; i < 3; i++) {
        SimulatedDevice device =
            fleet.addDevice(Principal.createAdministrator("rep-" + i), new MemoryStore());
        device.getDevice().subscribe("/");
        if (i == 0) {
          device.getDevice().transact(transactions::populate);
        }
        fleet.drain(List.of(device));
      }
      FaultInjector injector =
          new FaultInjector(
              simulation,
              seed % 2 == 0
                  ? EnumSet.allOf(FaultInjector.Fault.class)
                  : EnumSet.noneOf(FaultInjector.Fault.class),
              cluster::canLoseDisk);
      RandomOperator operator = new RandomOperator(simulation, cluster);
      Runnable endFaults =
          () -> {
            injector.stop();
            operator.stop();
          };
      IndexOperator indexes =
          new IndexOperator(
              simulation, cluster, new BackupOperator(simulation, cluster, endFaults));
      for (int round = 0; round < 12; round++) {
        runTransactions();
        if (round < FIELDS.size()) {
          indexes.createIndex(IndexOperator.defineIndex(FIELDS.get(round), getPattern(round)));
        }
        compareQuery(indexes, random.nextInt(Math.min(round + 1, FIELDS.size())));
      }
      endFaults.run();
      assertThat(fleet.finish().isPassed()).as("seed %d", seed).isTrue();
      for (int fieldIndex = 0; fieldIndex < FIELDS.size(); fieldIndex++) {
        compareQuery(indexes, fieldIndex);
      }
      return matchCount;
    }

    private static String getPattern(int fieldIndex) {
      return fieldIndex == 1 ? "/*/*" : "/**";
    }

    private void runTransactions() {
      for (int step = 0; step < 20; step++) {
        SimulatedDevice device = fleet.getDevices().get(random.nextInt(3));
        switch (random.nextInt(5)) {
          case 0, 1 -> device.startSync(0);
          case 2 ->
              transactions.addToCounter(
                  device.getDevice(), device.getDevice().read(transactions::pickNode));
          default -> transactions.transact(device.getDevice());
        }
        simulation.runFor(random.nextInt(20));
      }
    }

    private void compareQuery(IndexOperator indexes, int fieldIndex) {
      String field = FIELDS.get(fieldIndex);
      boolean isText = random.nextInt(4) == 0;
      int min = random.nextBoolean() ? -1000 : random.nextInt(4);
      QueryRequest.Builder request =
          isText
              ? IndexCondition.startingWith(field, "")
              : IndexCondition.between(field, min, null);
      Predicate<Value> isMatch =
          isText
              ? Value::hasText
              : value -> value.hasDecimal() && Values.toNumber(value).doubleValue() >= min;
      if (!timestamps.isEmpty() && random.nextInt(3) == 0) {
        request.setTimestamp(timestamps.get(random.nextInt(timestamps.size())));
      }
      try {
        IndexOperator.Result result =
            indexes.queryAll(request.setMaxMatchCount(1 + random.nextInt(10)));
        timestamps.add(result.timestamp());
        List<Node> expected = new ArrayList<>();
        Map<ByteString, Integer> depthsById = new HashMap<>();
        ReadRequest read =
            ReadRequest.newBuilder().setPath("/").setTimestamp(result.timestamp()).build();
        for (Node node : indexes.caller().readTree(read)) {
          int depth = depthsById.getOrDefault(node.getParent(), -1) + 1;
          depthsById.put(node.getId(), depth);
          if (isMatch.test(Values.findField(node.getFieldsList(), field))
              && (fieldIndex != 1 || depth == 2)) {
            expected.add(node);
          }
        }
        List<Node> found = result.matches().stream().map(QueryMatch::getNode).toList();
        assertThat(found).as("seed %d", seed).containsExactlyInAnyOrderElementsOf(expected);
        assertThat(found)
            .map(node -> Values.findField(node.getFieldsList(), field))
            .isSortedAccordingTo(Values::compare);
        matchCount += found.size();
      } catch (NomadtreeException e) {
        // The timestamp is pruned, or older than the index.
        assertThat(e.getCode()).isEqualTo(ErrorCode.HISTORY_PRUNED);
        assertThat(request.hasTimestamp() || seed % 3 == 0).as("seed %d: %s", seed, e).isTrue();
      }
    }
  }
}
