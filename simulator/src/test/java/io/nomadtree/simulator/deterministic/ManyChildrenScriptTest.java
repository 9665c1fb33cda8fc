package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.server.archive.ArchiveSettings;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.simulation.Simulation;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What one JSON transaction holds of the tree is bounded. Long names reach the limits early. */
@Tag("slow")
final class ManyChildrenScriptTest {
  private static final int PARENT_COUNT = 12;
  private static final int CHILD_COUNT = 9500;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          /* nodeCount= */ 1,
          /* shardCount= */ 1,
          RetentionPolicy.DEFAULT,
          /* isRestoreTarget= */ false,
          _ -> ArchiveSettings.UNCONFIGURED);
  private int requestCount;

  @Test
  void refusesToListTooManyChildrenAndDeletesThemUnobserved() {
    simulation.runFor(20_000);
    transact("{'op':'insert','parent':'/','name':'p%d','placement':'spread'}", PARENT_COUNT);
    for (int index = 0; index < PARENT_COUNT; index++) {
      transact("{'op':'insert','parent':'/p" + index + "','name':'%0255d'}", CHILD_COUNT);
    }
    String expectation = "{'op':'expectChildren','node':'/p%d'}";

    assertThat(transact(expectation, 1).get("status").asText()).isEqualTo("committed");
    assertThatThrownBy(() -> transact(expectation, PARENT_COUNT))
        .hasStackTraceContaining("the request lists over 33554432 bytes of children");

    JsonNode verdict = transact("{'op':'delete','node':'/p%d'}", PARENT_COUNT);
    assertThat(verdict.get("status").asText()).isEqualTo("committed");
    assertThat(verdict.path("unobservedIndexes"))
        .extracting(JsonNode::asInt)
        .doesNotContain(0)
        .contains(PARENT_COUNT - 1);
  }

  /** {@code template} takes the index of an operation. */
  private JsonNode transact(String template, int operationCount) {
    String operations =
        IntStream.range(0, operationCount)
            .mapToObj(template::formatted)
            .collect(Collectors.joining(","));
    String request =
        "{'idempotencyKey':'%d','operations':[%s]}".formatted(++requestCount, operations);
    return simulation.await(
        cluster.getOffice(1).call("POST /v1/transact", request.replace('\'', '"')), 60_000);
  }
}
