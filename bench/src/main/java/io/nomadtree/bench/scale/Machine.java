package io.nomadtree.bench.scale;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What one host has recorded in one phase. Times are Unix seconds.
 *
 * @param role the first of run.json's lists that has the host, or {@code coordinator}
 * @param counters from record-counters
 * @param stepTimes the start and end of each step of run-step, if the host ran any
 */
record Machine(
    String host, String role, Path directory, CsvTable counters, List<Double> stepTimes) {
  static final String SERVERS = "servers";
  private static final String TIME = "unixSeconds";
  private static final int SMOOTHING_ROW_COUNT = 3;

  static Machine read(String host, Path directory) throws IOException {
    JsonNode run = new JsonMapper().readTree(directory.resolve("run.json").toFile());
    String role =
        Stream.of(SERVERS, "clients", "stores")
            .filter(
                list -> run.path(list).valueStream().anyMatch(item -> item.asText().equals(host)))
            .findFirst()
            .orElse("coordinator");
    Path steps = directory.resolve("steps.csv");
    List<Double> stepTimes =
        !Files.exists(steps)
            ? List.of()
            : Files.readAllLines(steps).stream()
                .flatMap(line -> Stream.of(line.split(",", -1)).skip(1))
                .map(Double::valueOf)
                .toList();
    return new Machine(
        host, role, directory, CsvTable.read(directory.resolve("counters.csv")), stepTimes);
  }

  /** Returns the growth of a counter between two times. A restarted process counts from 0 again. */
  double measureGrowth(String counter, double from, double to) {
    double sum = 0;
    for (int row = 1; row < counters.rows().size(); row++) {
      double start = counters.getNumber(row - 1, TIME);
      double end = counters.getNumber(row, TIME);
      double overlap = Math.min(end, to) - Math.max(start, from);
      if (overlap > 0) {
        double growth = counters.getNumber(row, counter) - counters.getNumber(row - 1, counter);
        sum += Math.max(0, growth) * overlap / (end - start);
      }
    }
    return sum;
  }

  double getCoreCount() {
    return counters.getNumber(0, "coreCount");
  }

  /**
   * Returns when the host had done its part. A server has no end of its own, so that is when its
   * node last used a third of the CPU of its busiest tenth of the time.
   */
  double findFinishTime(double from, double to) {
    if (!role.equals(SERVERS)) {
      return stepTimes.isEmpty() ? from : stepTimes.getLast();
    }
    List<double[]> loads =
        IntStream.range(SMOOTHING_ROW_COUNT, counters.rows().size())
            .mapToObj(
                row ->
                    new double[] {
                      counters.getNumber(row - 1, TIME),
                      counters.getNumber(row, "nodeTicks")
                          - counters.getNumber(row - SMOOTHING_ROW_COUNT, "nodeTicks")
                    })
            .filter(load -> load[0] >= from && load[0] <= to)
            .toList();
    double threshold = new Samples(loads, load -> load[1]).getQuantile(0.9) / 3;
    return loads.stream()
        .filter(load -> load[1] >= threshold)
        .mapToDouble(load -> load[0])
        .max()
        .orElse(from);
  }

  List<Path> listFiles(String suffix) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.toString().endsWith(suffix)).sorted().toList();
    }
  }
}
