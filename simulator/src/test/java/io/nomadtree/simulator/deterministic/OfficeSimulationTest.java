package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.server.simulation.Seeds;
import org.junit.jupiter.api.Test;

final class OfficeSimulationTest {
  @Test
  void requestsTakeEffectOnceThroughFaults() {
    Seeds.runEach(12, OfficeScenario::run);
  }

  @Test
  void seedReplaysAlike() {
    assertThat(OfficeScenario.run(1))
        .isEqualTo(OfficeScenario.run(1))
        .isNotEqualTo(OfficeScenario.run(2));
  }
}
