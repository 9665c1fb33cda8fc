package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.server.index.Catalogs;
import io.nomadtree.server.restore.Cut;
import io.nomadtree.server.simulation.Simulation;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What {@code restore --at --replay} does not repeat. See docs/known-issues.md. */
class ReplayKnownIssuesTest extends ArchiveRestoreTestBase {
  private SimulatedDevice rep;
  private long cut;

  @BeforeEach
  void archiveCut() {
    rep = addDevice();
    commit(rep);
    awaitBaseThrough(1);
    cut = commitAndArchive(rep).getTimestamp();
    commitAndArchive(rep);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void keepsAnIndexThatIsNewerThanTheCut() {
    new IndexOperator(simulation, cluster).createIndex(IndexOperator.defineIndex("total", "/*"));

    Target target = replayTail();

    IndexOperator restored = new IndexOperator(target.simulation, target.cluster);
    assertThat(restored.callCatalogs(Catalogs::readCatalog).getIndexesList()).hasSize(1);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void keepsAConsumerThatIsNewerThanTheCut() {
    callOffice(simulation, cluster, "POST /v1/consumers/create", "{\"name\":\"erp\"}");
    assertThat(listConsumers(simulation, cluster)).containsExactly("erp");

    Target target = replayTail();

    assertThat(listConsumers(target.simulation, target.cluster)).containsExactly("erp");
  }

  private Target replayTail() {
    commitAndArchive(rep);
    Target target = createTarget();
    new TailOperator(target.simulation, target.cluster, target.store)
        .restoreArchive(Cut.Target.ofTimestamp(cut), Set.of());
    return target;
  }

  private static List<String> listConsumers(Simulation simulation, SimulatedCluster cluster) {
    return callOffice(simulation, cluster, "GET /v1/consumers", "{}").findValuesAsText("name");
  }

  private static JsonNode callOffice(
      Simulation simulation, SimulatedCluster cluster, String route, String request) {
    return simulation.await(cluster.getOffice(1).call(route, request), 60_000);
  }
}
