package io.nomadtree.bench.comparison;

import static io.nomadtree.bench.workload.Checks.checkEqual;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.nomadtree.bench.workload.Workload;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Summarizes the result lines of compare-postgres as JSON, or fails if the runs are not comparable.
 */
public final class Comparison {
  private static final String OURS = "nomadtree";
  private static final String THEIRS = "postgres";
  private static final String STEADY = "steady";

  /** The refusals depend on the interleaving of the syncs, and on how many of them ran. */
  private static final double REFUSAL_SHARE_TOLERANCE = 0.25;

  /**
   * One line: the system, round, scenario name, scenario properties and {@code name=value} pairs.
   */
  record Run(
      String system,
      int round,
      String scenario,
      String properties,
      Map<String, BigDecimal> figures) {
    static Run parse(String line) {
      List<String> words = List.of(line.split(" ", -1));
      checkEqual("the end of the result \"" + line + "\"", "verification=passed", words.getLast());
      Map<String, BigDecimal> figures = new LinkedHashMap<>();
      for (String pair : words.subList(4, words.size() - 1)) {
        String[] parts = pair.split("=", 2);
        figures.put(parts[0], new BigDecimal(parts[1]));
      }
      return new Run(
          words.get(0), Integer.parseInt(words.get(1)), words.get(2), words.get(3), figures);
    }

    double getFigure(String name) {
      return Objects.requireNonNull(figures.get(name), name).doubleValue();
    }
  }

  private final List<Run> runs;

  Comparison(List<String> resultLines) {
    runs = resultLines.stream().map(Run::parse).toList();
  }

  /** Takes the file with the result lines. */
  public static void main(String[] arguments) throws IOException {
    Comparison comparison = new Comparison(Files.readAllLines(Path.of(arguments[0])));
    System.out.println(new ObjectMapper().writeValueAsString(comparison.summarize()));
  }

  Map<String, Object> summarize() {
    Map<String, Object> summary = new LinkedHashMap<>();
    for (String scenario : runs.stream().map(Run::scenario).distinct().toList()) {
      checkSameWork(scenario);
      double ratio =
          getMedian(OURS, scenario, "syncs_per_s") / getMedian(THEIRS, scenario, "syncs_per_s");
      summary.put(scenario + "Ratio", Math.round(100 * ratio) / 100.0);
      summary.put(scenario + "SyncsPerSecond", getMedians(scenario, "syncs_per_s"));
      summary.put(scenario + "P99Millis", getMedians(scenario, "p99_ms"));
      summary.put(scenario + "CpuMillisPerSync", getMedians(scenario, "server_cpu_ms_per_sync"));
      summary.put(scenario + "ConnectionCount", getMedians(scenario, "connections"));
      if (scenario.equals(STEADY)) {
        checkSameOfferedRate();
        summary.put("openLoopOfferedRate", getMedian(THEIRS, STEADY, "open_loop_rate"));
        summary.put("openLoopP99Millis", getMedians(STEADY, "open_loop_p99_ms"));
      }
    }
    summary.put("runs", runs);
    return summary;
  }

  private void checkSameWork(String scenario) {
    for (Run run : runs) {
      if (run.scenario.equals("storm")) {
        checkEqual(
            "syncs in the storm of " + run.system,
            Workload.DEVICE_COUNT,
            (int) run.getFigure("syncs"));
      }
    }
    double ours = getMedian(OURS, scenario, "refused_percent");
    double theirs = getMedian(THEIRS, scenario, "refused_percent");
    if (Math.abs(ours - theirs) > REFUSAL_SHARE_TOLERANCE * theirs) {
      throw new IllegalStateException(
          "refused_percent in scenario %s is %s for %s, but %s for %s"
              .formatted(scenario, ours, OURS, theirs, THEIRS));
    }
  }

  private void checkSameOfferedRate() {
    Map<Integer, Double> ratesByRound = new HashMap<>();
    for (Run run : runs) {
      if (run.scenario.equals(STEADY)) {
        double rate = run.getFigure("open_loop_rate");
        checkEqual(
            "open_loop_rate in round " + run.round,
            ratesByRound.computeIfAbsent(run.round, _ -> rate),
            rate);
      }
    }
  }

  private Map<String, Double> getMedians(String scenario, String figure) {
    Map<String, Double> medians = new LinkedHashMap<>();
    List.of(OURS, THEIRS)
        .forEach(system -> medians.put(system, getMedian(system, scenario, figure)));
    return medians;
  }

  private double getMedian(String system, String scenario, String figure) {
    double[] sorted =
        runs.stream()
            .filter(run -> run.system.equals(system) && run.scenario.equals(scenario))
            .mapToDouble(run -> run.getFigure(figure))
            .sorted()
            .toArray();
    return (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2;
  }
}
