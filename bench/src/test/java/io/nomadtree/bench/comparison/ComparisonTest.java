package io.nomadtree.bench.comparison;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ComparisonTest {
  private static String formatLine(String system, int syncCount, int rate, double refusedPercent) {
    return "%s 1 storm storm=true syncs=%d syncs_per_s=%d p99_ms=%d refused_percent=%s server_cpu_ms_per_sync=5 connections=32 verification=passed"
        .formatted(system, syncCount, rate, 60_000 / rate, refusedPercent);
  }

  @Test
  void dividesOurMedianByTheirs() {
    Map<String, Object> summary =
        new Comparison(
                List.of(
                    formatLine("postgres", 30_000, 600, 2), formatLine("nomadtree", 30_000, 100, 2),
                    formatLine("postgres", 30_000, 400, 2),
                        formatLine("nomadtree", 30_000, 1500, 2.1),
                    formatLine("postgres", 30_000, 500, 2),
                        formatLine("nomadtree", 30_000, 1600, 2)))
            .summarize();

    assertThat(summary)
        .containsEntry("stormRatio", 3.0)
        .containsEntry("stormP99Millis", Map.of("nomadtree", 40.0, "postgres", 120.0));
  }

  private static String formatSteadyLine(String system, int offeredRate, int figure) {
    return ("%s 1 steady duration=120 syncs_per_s=1000 p99_ms=50 refused_percent=1 open_loop_rate=%d"
            + " open_loop_p99_ms=%d server_cpu_ms_per_sync=%d connections=%d verification=passed")
        .formatted(system, offeredRate, 10 * figure, figure, 32 * figure);
  }

  @Test
  void reportsOpenLoopLatencyCpuAndConnectionCounts() {
    Comparison comparison =
        new Comparison(
            List.of(formatSteadyLine("postgres", 900, 1), formatSteadyLine("nomadtree", 900, 2)));

    assertThat(comparison.summarize())
        .containsEntry("openLoopOfferedRate", 900.0)
        .containsEntry("openLoopP99Millis", Map.of("nomadtree", 20.0, "postgres", 10.0))
        .containsEntry("steadyCpuMillisPerSync", Map.of("nomadtree", 2.0, "postgres", 1.0))
        .containsEntry("steadyConnectionCount", Map.of("nomadtree", 64.0, "postgres", 32.0));
  }

  @Test
  void rejectsDifferentOfferedRates() {
    Comparison comparison =
        new Comparison(
            List.of(formatSteadyLine("postgres", 900, 1), formatSteadyLine("nomadtree", 800, 2)));

    assertThatThrownBy(comparison::summarize).hasMessageContaining("open_loop_rate in round 1");
  }

  @Test
  void rejectsIncompleteStorm() {
    Comparison comparison =
        new Comparison(
            List.of(
                formatLine("postgres", 30_000, 600, 2), formatLine("nomadtree", 29_999, 600, 2)));

    assertThatThrownBy(comparison::summarize).hasMessageContaining("actual=29999");
  }

  @Test
  void rejectsDifferentRefusalShares() {
    Comparison comparison =
        new Comparison(
            List.of(
                formatLine("postgres", 30_000, 600, 2), formatLine("nomadtree", 30_000, 600, 1)));

    assertThatThrownBy(comparison::summarize).hasMessageContaining("refused_percent");
  }
}
