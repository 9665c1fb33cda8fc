package io.nomadtree.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoadDriverTest {
  /** A system whose syncs take at least {@code delayMillis}, except in the warm-up. */
  private record DelayedSession(long delayMillis) implements Session {
    @Override
    public Result sync(int syncIndex, Workload.Upload upload, long base)
        throws InterruptedException {
      Thread.sleep(syncIndex < LoadDriver.WARMUP_SYNC_COUNT ? 0 : delayMillis);
      return new Result(0, syncIndex, 0);
    }

    @Override
    public void updatePrice(long priceId) {}
  }

  private static Measurement runScenario(String properties) throws Exception {
    Scenario scenario = Scenario.take(new ScenarioProperties(properties));
    List<DelayedSession> sessions =
        Collections.nCopies(scenario.connectionCount(), new DelayedSession(100));
    LoadDriver driver = new LoadDriver(scenario, sessions, Workload.DEVICE_COUNT, 0);
    driver.warmUp();
    return driver.measure(() -> {});
  }

  @Test
  void measuresWithTheFastestConnectionCountAndOffersNinetyPercent() throws Exception {
    Measurement measurement =
        runScenario("connections=1/20,sweep_duration=1,duration=1,open_loop_duration=1");

    assertThat(measurement.connectionCount()).isEqualTo(20);
    double rate = measurement.syncCount() / measurement.elapsedSeconds();
    assertThat((double) measurement.openLoop().orElseThrow().arrivalRate())
        .isBetween(0.9 * rate - 0.01, 0.9 * rate + 1.01);
  }

  @Test
  void countsOpenLoopLatencyFromTheScheduledArrival() throws Exception {
    Measurement measurement =
        runScenario("connections=1,duration=1,open_loop_duration=1,open_loop_rate=20");

    // The last of 20 syncs arrives within 1 s, and completes after at least 2 s.
    assertThat(measurement.openLoop().orElseThrow().p99Millis()).isGreaterThanOrEqualTo(1000);
  }
}
