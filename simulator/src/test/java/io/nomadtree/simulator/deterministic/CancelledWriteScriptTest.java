package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.runtime.Cancellation;
import io.nomadtree.server.simulation.Simulation;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CancelledWriteScriptTest {
  private static final long TIMEOUT_MILLIS = 60_000;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, 3, 3, RetentionPolicy.DEFAULT);

  /** The rules are committed, and then installed. Each attempt is cancelled a little later. */
  @Test
  void cancelsARequestOnlyBeforeItsFirstWrite() {
    cluster.awaitSettled();
    simulation.getNetwork().setMinLatencyMillis(20);
    SimulatedOffice office = cluster.getOffice(1);
    int cancelledCount = 0;
    for (boolean isCompleted = false; !isCompleted; cancelledCount += isCompleted ? 0 : 1) {
      Cancellation cancellation = new Cancellation();
      CompletableFuture<JsonNode> reply =
          office.call("POST /v1/rules/set", "{\"rules\": []}", cancellation);
      simulation.runFor(20L * cancelledCount);
      assertThat(reply).isNotDone();

      cancellation.cancelRequest("the client has gone");
      simulation.runUntil("the request to end", TIMEOUT_MILLIS, reply::isDone);

      isCompleted = !reply.isCompletedExceptionally();
      JsonNode page = simulation.await(office.call("GET /v1/feed", "{}"), TIMEOUT_MILLIS);
      assertThat(page.get("events")).hasSize(isCompleted ? 1 : 0);
    }
    assertThat(cancelledCount).isPositive();
  }
}
