package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.server.simulation.Seeds;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;

final class OfficeSimulationTest {
  @Test
  void requestsTakeEffectOnceThroughFaults() {
    Seeds.runEachSequentially(12, OfficeScenario::run);
  }

  @Test
  void revertsKeepTheSumsOfConcurrentWork() {
    LongAdder revertCount = new LongAdder();
    Seeds.runEach(16, seed -> revertCount.add(RevertScenario.run(seed)));

    assertThat(revertCount.sum()).isPositive();
  }

  @Test
  void seedReplaysAlike() {
    assertThat(OfficeScenario.run(1))
        .isEqualTo(OfficeScenario.run(1))
        .isNotEqualTo(OfficeScenario.run(2));
  }
}
