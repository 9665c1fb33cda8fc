package io.nomadtree.simulator.deterministic;

import static io.nomadtree.simulator.deterministic.SharedPriceFleet.FIRST_REP_SHARD_ID;
import static io.nomadtree.simulator.deterministic.SharedPriceFleet.PRICE_SHARD_ID;
import static io.nomadtree.simulator.deterministic.SharedPriceFleet.ROOT_SHARD_ID;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import io.nomadtree.client.sync.SyncSession;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.simulator.deterministic.SharedPriceFleet.Rep;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.slf4j.LoggerFactory;

/**
 * A storm in virtual time. Arguments: NODE_COUNT SYNCS_PER_SECOND SEED FAULT... It prints the calls
 * to the two shared shards, and the waits of the syncs and the repricings. The waits are of the
 * reps whose home and warehouse have no replica on a faulty node.
 */
public final class SharedLeaderMeasurement {
  private static final int WARM_UP_MILLIS = 4000;
  private static final int MEASURED_MILLIS = 20_000;
  private static final int REPRICING_PERIOD_MILLIS = 10_000;
  private static final int FIRST_REPRICING_MILLIS = 7000;
  private static final int FAULT_MILLIS = FIRST_REPRICING_MILLIS - 100;

  public static void main(String[] arguments) {
    ((Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME)).setLevel(Level.OFF);
    for (String fault : List.of(arguments).subList(3, arguments.length)) {
      measure(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]), Long.parseLong(arguments[2]), fault);
    }
  }

  private static void measure(int nodeCount, int rate, long seed, String fault) {
    Simulation simulation = new Simulation(seed);
    Random random = new Random(seed);
    SharedPriceFleet shared = new SharedPriceFleet(simulation, nodeCount, RetentionPolicy.DEFAULT);
    shared.populateTree();
    int priceNodeId = shared.getLeaderNodeId(PRICE_SHARD_ID);
    shared.clerk.pinToNode(shared.getLeaderNodeId(ROOT_SHARD_ID));
    List<Integer> faultyNodeIds = listFaultyNodes(shared, fault, priceNodeId);
    List<Rep> bystanders = new ArrayList<>();
    for (int i = 0; i < Math.max(2 * nodeCount, rate / 8); i++) {
      int home = FIRST_REP_SHARD_ID + i % (nodeCount - 3);
      int warehouse = random.nextInt(FIRST_REP_SHARD_ID, nodeCount + 1);
      Rep rep = shared.addRep(home, warehouse);
      rep.device().pinToNode(shared.getLeaderNodeId(home));
      if (Collections.disjoint(shared.listReplicas(home), faultyNodeIds)
          && Collections.disjoint(shared.listReplicas(warehouse), faultyNodeIds)) {
        bystanders.add(rep);
      }
    }
    simulation.getNetwork().setMinLatencyMillis(1);
    List<Rep> reps = shared.getReps();
    Map<Rep, Integer> starts = new HashMap<>();
    List<Integer> waits = new ArrayList<>();
    List<Integer> repricings = new ArrayList<>();
    Map<String, Integer> calls = new TreeMap<>();
    int repricingStart = -1;
    int syncCount = 0;
    int callCount = 0;
    int queryCount = 0;
    for (int now = 0; now < WARM_UP_MILLIS + MEASURED_MILLIS; now++) {
      injectFault(shared, fault, faultyNodeIds, now);
      if (now % REPRICING_PERIOD_MILLIS == FIRST_REPRICING_MILLIS && repricingStart < 0) {
        shared.clerk.getDevice().transact(tx -> tx.add(shared.product, "price", 1));
        shared.clerk.startSync(SyncSession.Mode.UPLOAD_ONLY, 0);
        repricingStart = now;
      }
      if (random.nextInt(1000) < rate) {
        for (int attempt = 0; attempt < 20; attempt++) {
          Rep rep = reps.get(random.nextInt(reps.size()));
          if (!starts.containsKey(rep)) {
            rep.queueOrder();
            rep.device().startSync(0);
            starts.put(rep, now);
            syncCount += now >= WARM_UP_MILLIS ? 1 : 0;
            break;
          }
        }
      }
      for (var message : shared.cluster.getTraffic().record(() -> simulation.runFor(1))) {
        int shardId = message.rpc().getShardId();
        if (now >= WARM_UP_MILLIS && message.rpc().hasFindLeader()) {
          queryCount++;
        }
        if (now >= WARM_UP_MILLIS && message.rpc().hasRequest()) {
          callCount++;
          if (shardId == ROOT_SHARD_ID || shardId == PRICE_SHARD_ID) {
            calls.merge(message.rpc().getRequest().getKindCase().name(), 1, Integer::sum);
          }
        }
      }
      for (Rep rep : reps) {
        if (starts.containsKey(rep) && !rep.device().isSyncing()) {
          int start = starts.remove(rep);
          if (start >= WARM_UP_MILLIS && bystanders.contains(rep)) {
            waits.add(now + 1 - start);
          }
        }
      }
      if (repricingStart >= 0 && !shared.clerk.isSyncing()) {
        repricings.add(now + 1 - repricingStart);
        repricingStart = -1;
      }
    }
    Collections.sort(waits);
    System.out.printf(
        "nodes=%d rate=%d seed=%d fault=%s syncs=%d shared_calls_per_s=%.0f per_sync=%.2f all_calls_per_sync=%.2f"
            + " leader_queries=%d p50=%d p90=%d p99=%d max=%d repricings=%s%s %s%n",
        nodeCount, rate, seed, fault, syncCount,
        calls.values().stream().mapToInt(count -> count).sum() * 1000.0 / MEASURED_MILLIS,
        calls.values().stream().mapToInt(count -> count).sum() / (double) syncCount,
        callCount / (double) syncCount, queryCount,
        waits.get(waits.size() / 2), waits.get(waits.size() * 9 / 10), waits.get(waits.size() * 99 / 100), waits.getLast(),
        repricings, repricingStart >= 0 ? "+waiting" : "", calls);
  }

  private static List<Integer> listFaultyNodes(SharedPriceFleet shared, String fault, int priceNodeId) {
    return switch (fault) {
      case "dead-holder", "paused-holder", "cut-holder" -> List.of(shared.getLeaderNodeId(15));
      case "dead-shard" -> shared.listReplicas(15);
      case "two-dead-shards" -> List.of(15, 19).stream().flatMap(id -> shared.listReplicas(id).stream().limit(2)).toList();
      default -> List.of(priceNodeId);
    };
  }

  private static void injectFault(SharedPriceFleet shared, String fault, List<Integer> faultyNodeIds, int now) {
    int nodeId = faultyNodeIds.getFirst();
    Simulation simulation = shared.simulation;
    if (fault.equals("slow-leader") && now % 200 == 0) {
      simulation.getNode(nodeId).pause();
    } else if (fault.equals("slow-leader") && now % 200 == 100) {
      simulation.getNode(nodeId).resume();
    } else if (now == FAULT_MILLIS + 5000) {
      // Between two repricings.
      switch (fault) {
        case "dead-leader" -> simulation.getNode(nodeId).cutPower();
        case "paused-leader" -> simulation.getNode(nodeId).pause();
        case "cut-leader" -> simulation.getNetwork().isolate(nodeId);
        default -> {}
      }
    } else if (now == FAULT_MILLIS) {
      switch (fault) {
        case "dead-holder" -> simulation.getNode(nodeId).cutPower();
        case "paused-holder" -> simulation.getNode(nodeId).pause();
        case "cut-holder" -> simulation.getNetwork().isolate(nodeId);
        case "dead-shard", "two-dead-shards" -> faultyNodeIds.forEach(shared.cluster::breakNode);
        default -> {}
      }
    }
  }
}
