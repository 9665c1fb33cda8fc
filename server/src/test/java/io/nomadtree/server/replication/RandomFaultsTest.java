package io.nomadtree.server.replication;

import static io.nomadtree.server.replication.SimulatedCluster.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.nomadtree.server.simulation.FaultInjector;
import io.nomadtree.server.simulation.FaultInjector.Fault;
import io.nomadtree.server.simulation.Seeds;
import io.nomadtree.server.simulation.Simulation;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

/** Runs load and random faults. {@link CheckedReplica} checks safety at every step. */
class RandomFaultsTest {
  private static final long FAULT_DURATION_MILLIS = 30_000;

  @Test
  void keepsOneHistoryAndRecoversAfterTheFaultsEnd() {
    assertThat(collectRaftExceptions(() -> Seeds.runEach(150, RandomFaultsTest::runScenario)))
        .isEmpty();
  }

  @Test
  void doesTheSameWhileGroupsAreOftenIdle() {
    assertThat(collectRaftExceptions(() -> Seeds.runEach(150, seed -> runScenario(seed, 1000))))
        .isEmpty();
  }

  /** MicroRaft only logs the exceptions in its tasks, including its failed assertions. */
  static List<String> collectRaftExceptions(Runnable scenarios) {
    ListAppender<ILoggingEvent> errors = new ListAppender<>();
    errors.start();
    Logger logger = (Logger) LoggerFactory.getLogger("io.microraft");
    logger.setLevel(Level.ERROR);
    logger.addAppender(errors);
    try {
      scenarios.run();
    } finally {
      logger.detachAppender(errors);
    }
    return errors.list.stream()
        .filter(event -> event.getThrowableProxy() != null)
        .map(event -> event.getThrowableProxy().getMessage())
        .toList();
  }

  @Test
  void replaysASeedExactly() {
    for (long seed = 1; seed <= 5; seed++) {
      assertThat(runScenario(seed)).isEqualTo(runScenario(seed)).isNotEqualTo(runScenario(-seed));
    }
  }

  private static long runScenario(long seed) {
    return runScenario(seed, 20);
  }

  /** Returns the trace hash. Requests are up to 1 to 16 times {@code gapUnitMillis} apart. */
  private static long runScenario(long seed, int gapUnitMillis) {
    Simulation simulation = new Simulation(seed);
    Random random = simulation.getRandom();
    int nodeCount = List.of(1, 2, 3, 3, 3, 3, 5, 5).get(random.nextInt(8));
    int groupCount = 1 + random.nextInt(2);
    ReplicationOptions options =
        random.nextInt(4) == 0 ? ReplicationOptions.DEFAULT : SimulatedCluster.TINY_OPTIONS;
    SimulatedCluster cluster = new SimulatedCluster(simulation, nodeCount, groupCount, options);
    // A loss is survivable while fewer replicas than a majority are missing their data.
    FaultInjector injector =
        new FaultInjector(
            simulation,
            EnumSet.allOf(Fault.class),
            () -> cluster.countUnrecoveredNodes() < nodeCount / 2);

    int maxGapMillis = gapUnitMillis << random.nextInt(5);
    while (simulation.getNowMillis() < FAULT_DURATION_MILLIS) {
      submitRequests(cluster.getLiveReplicas(1 + random.nextInt(groupCount)), random);
      simulation.runFor(random.nextInt(maxGapMillis));
    }
    injector.stop();

    // Messages that were delayed by the faults can still cause an election.
    simulation.runFor(6000);
    for (int groupId = 1; groupId <= groupCount; groupId++) {
      awaitCommit(simulation, cluster, groupId);
    }
    cluster.awaitConvergence();
    return simulation.getTraceHash();
  }

  /** Deposed leaders get requests too. */
  static void submitRequests(List<CheckedReplica> replicas, Random random) {
    for (CheckedReplica replica : replicas) {
      if (replica.getLeaderTerm() != 0) {
        for (int i = random.nextInt(4); i > 0; i--) {
          var _ =
              random.nextInt(4) == 0
                  ? replica.confirmLeadership()
                  : replica.append(random.nextInt(random.nextInt(20) == 0 ? 2000 : 100));
        }
      }
    }
  }

  /** Allows one failed attempt, for the return of the leadership to the preferred node. */
  private static void awaitCommit(Simulation simulation, SimulatedCluster cluster, int groupId) {
    for (int attempt = 0; attempt < 2; attempt++) {
      simulation.runUntil(
          "a leader of groupId=" + groupId + " among " + cluster.describeReplicas(groupId),
          TIMEOUT_MILLIS,
          () -> cluster.findLeader(groupId).isPresent());
      if (simulation.await(cluster.findLeader(groupId).orElseThrow().append(0), TIMEOUT_MILLIS)) {
        return;
      }
    }
    throw new AssertionError("groupId=" + groupId + " does not commit");
  }
}
