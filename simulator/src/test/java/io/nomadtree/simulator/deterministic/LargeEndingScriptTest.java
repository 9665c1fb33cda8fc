package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.nomadtree.client.NodeReference;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.runtime.NodeMemory;
import io.nomadtree.server.simulation.Simulation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Deletes without a conflict, whose guards read more than one attempt can hold. The checker rejects
 * their verdicts too, so it does not run.
 */
@Tag("slow")
class LargeEndingScriptTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, 1, 1, RetentionPolicy.DEFAULT);
  private final SimulatedFleet fleet = new SimulatedFleet(simulation, cluster);
  private SimulatedDevice office;
  private SimulatedDevice rep;
  private NodeId terms;
  private NodeId orders;

  @BeforeEach
  void insertDirectories() {
    cluster.setCacheBytes(256 << 20);
    cluster.setEvaluationBytes(1L << 32);
    cluster.restartWithMemory(_ -> NodeMemory.createUnlimited());
    office = fleet.addDevice(Principal.createAdministrator("office"), new MemoryStore());
    rep = fleet.addDevice(Principal.createAdministrator("rep"), new MemoryStore());
    commit(
        office,
        tx -> {
          terms = tx.insert(NodeId.ROOT, "terms", Map.of(), Placement.SPREAD);
          orders = tx.insert(NodeId.ROOT, "orders", Map.of(), Placement.SPREAD);
        });
    rep.getDevice().subscribe("/terms");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void commitsADeleteThatComparesOver32MiB() {
    Map<String, Integer> fields = new HashMap<>();
    while (fields.size() < 10_000) {
      fields.put("%0250d".formatted(fields.size()), 1);
    }
    for (int index = 0; index < 14; index++) {
      commit(office, tx -> tx.insert(terms, "", fields, Placement.NEAR));
    }
    fleet.drain(List.of(rep));
    commit(office, tx -> tx.insert(orders, "first", Map.of()));
    // After this refusal in its view, the history of the subtree proves nothing.
    rep.getDevice().transact(tx -> tx.insert(orders, "first", Map.of()));

    assertThat(commit(rep, tx -> tx.delete(terms))).isEqualTo(VerdictStatus.COMMITTED);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void commitsADeleteAfterHalfAMillionEndedReferences() {
    Map<String, NodeReference> fields = new HashMap<>();
    commit(
        office,
        tx -> {
          while (fields.size() < 1000) {
            NodeId target = tx.insert(terms, "", Map.of(), Placement.NEAR);
            fields.put("t" + fields.size(), NodeReference.live(target));
          }
        });
    fleet.drain(List.of(rep));
    for (int index = 0; index < 6; index++) {
      commit(
          office,
          tx -> {
            for (int order = 0; order < 100; order++) {
              tx.insert(orders, "", fields, Placement.NEAR);
            }
          });
    }
    commit(office, tx -> tx.delete(orders));

    assertThat(commit(rep, tx -> tx.delete(terms))).isEqualTo(VerdictStatus.COMMITTED);
  }

  /** The removal is one transaction, whose effects exceed their limit. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void erasesAsManySpreadNodesAsTheLimitStates() {
    office.getDevice().subscribe("/terms");
    for (int index = 0; index < 4; index++) {
      commit(
          office,
          tx -> {
            for (int child = 0; child < 49_999; child++) {
              tx.insert(orders, "", Map.of(), Placement.SPREAD);
            }
          });
    }

    assertThatCode(() -> new ErasureOperator(simulation, cluster).removeValues(orders))
        .doesNotThrowAnyException();
  }

  private VerdictStatus commit(SimulatedDevice device, Consumer<TransactionBuilder> body) {
    TransactionId id = device.getDevice().transact(body).id();
    fleet.drain(List.of(device));
    return device.getDevice().findVerdict(id).getStatus();
  }
}
