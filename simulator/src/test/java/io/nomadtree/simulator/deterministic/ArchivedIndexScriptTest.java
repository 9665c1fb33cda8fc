package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.IndexCondition;
import io.nomadtree.server.restore.Cut;
import org.junit.jupiter.api.Test;

class ArchivedIndexScriptTest extends ArchiveRestoreTestBase {
  @Test
  void restoresAnIndexThatIsNewerThanTheBase() {
    SimulatedDevice rep = addDevice();
    commit(rep);
    awaitBaseThrough(1);
    new IndexOperator(simulation, cluster).createIndex(IndexOperator.defineIndex("total", "/*"));
    commitAndArchive(rep);
    Target target = createTarget();

    target.restore(Cut.Target.LATEST);

    IndexOperator restored = new IndexOperator(target.simulation, target.cluster);
    assertThat(restored.queryAll(IndexCondition.equalTo("total", 1)).listPaths())
        .containsOnly("/order-0", "/order-1");
  }
}
