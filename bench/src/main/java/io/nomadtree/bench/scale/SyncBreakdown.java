package io.nomadtree.bench.scale;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** Joins the waits of a storm's devices with the stages that the nodes recorded for them. */
final class SyncBreakdown {
  private static final double TAIL_SHARE = 0.01;
  private static final int LISTED_COUNT = 5;

  private final List<Sync> syncs;

  private static final class Sync {
    final String subject;
    final boolean isFirst;
    final double arrival;
    final double waitMillis;
    final double startDelayMillis;
    final int requestCount;
    final Map<String, Double> millisByStage = new HashMap<>();
    String host = "none";

    Sync(CsvTable log, int row) {
      subject = log.getText(row, "device");
      isFirst = log.getText(row, "kind").equals("FIRST_SYNC");
      arrival = log.getNumber(row, "arrivalUnixMillis") / 1e3;
      waitMillis = log.getNumber(row, "waitMicros") / 1e3;
      startDelayMillis = log.getNumber(row, "startDelayMicros") / 1e3;
      requestCount = (int) log.getNumber(row, "requestCount");
    }

    double sumStages(String... stages) {
      double sum = 0;
      for (String stage : stages) {
        sum += millisByStage.getOrDefault(stage, 0.0);
      }
      return sum;
    }
  }

  SyncBreakdown(Path syncLog) throws IOException {
    CsvTable log = CsvTable.read(syncLog);
    syncs = IntStream.range(0, log.rows().size()).mapToObj(row -> new Sync(log, row)).toList();
  }

  int getSyncCount() {
    return syncs.size();
  }

  double getFirstArrival() {
    return new Samples(syncs, sync -> sync.arrival).getQuantile(0);
  }

  Samples getFinishTimes() {
    return new Samples(syncs, sync -> sync.arrival + sync.waitMillis / 1e3);
  }

  void addStages(List<Stage> stages) {
    Map<String, Sync> syncsBySubject = new HashMap<>();
    syncs.forEach(sync -> syncsBySubject.put(sync.subject, sync));
    for (Stage stage : stages) {
      Sync sync = syncsBySubject.get(stage.detail());
      if (sync != null) {
        sync.millisByStage.merge(stage.name(), stage.millis(), Double::sum);
        sync.host = stage.name().equals("sync") ? stage.host() : sync.host;
      }
    }
  }

  /** Leaves out first syncs, which download the whole price list. */
  void printWaits(PrintStream output) {
    List<Sync> sorted =
        syncs.stream()
            .filter(sync -> !sync.isFirst)
            .sorted(Comparator.comparingDouble(sync -> sync.waitMillis))
            .toList();
    List<Sync> tail = sorted.subList((int) (sorted.size() * (1 - TAIL_SHARE)), sorted.size());
    output.println(
        "\n| Part of a sync, in ms | Mean | p50 | p99 | Mean of the slowest hundredth of the syncs |\n|---|---|---|---|---|");
    listParts()
        .forEach(
            (name, getMillis) -> {
              Samples all = new Samples(sorted, getMillis);
              output.printf(
                  "| %s | %.1f | %.1f | %.1f | %.1f |%n",
                  name,
                  all.computeMean(),
                  all.getQuantile(0.5),
                  all.getQuantile(0.99),
                  new Samples(tail, getMillis).computeMean());
            });
    double start = getFirstArrival();
    output.printf(
        "%nThe slowest sync took %.0f ms. Of the slowest %d, %d sent several requests.%n",
        sorted.getLast().waitMillis,
        tail.size(),
        tail.stream().filter(sync -> sync.requestCount > 1).count());
    output.println("- By server: " + formatMostFrequent(tail, sync -> sync.host));
    output.println(
        "- By second of arrival: "
            + formatMostFrequent(tail, sync -> (int) (sync.arrival - start)));
  }

  /** The parts after the first add up to it. */
  private static Map<String, ToDoubleFunction<Sync>> listParts() {
    Map<String, ToDoubleFunction<Sync>> parts = new LinkedHashMap<>();
    parts.put("The whole wait", sync -> sync.waitMillis);
    parts.put("The simulator is late", sync -> sync.startDelayMillis);
    parts.put(
        "Connecting, TLS, admission, transfer and backoff",
        sync -> sync.waitMillis - sync.startDelayMillis - sync.sumStages("sync"));
    parts.put(
        "Forwarding to the home shard",
        sync -> sync.sumStages("sync") - sync.sumStages("upload", "download"));
    parts.put(
        "The coordinator's queue, loading and planning",
        sync ->
            sync.sumStages("upload") - sync.sumStages("prepare", "evaluate", "decide", "finish"));
    parts.put("Prepare", sync -> sync.sumStages("prepare"));
    parts.put("Evaluate", sync -> sync.sumStages("evaluate"));
    parts.put("Log the decision", sync -> sync.sumStages("decide"));
    parts.put("Finish", sync -> sync.sumStages("finish"));
    parts.put("Download", sync -> sync.sumStages("download"));
    return parts;
  }

  private static String formatMostFrequent(List<Sync> members, Function<Sync, Object> getKey) {
    return members.stream().collect(groupingBy(getKey, counting())).entrySet().stream()
        .sorted(Map.Entry.<Object, Long>comparingByValue().reversed())
        .limit(LISTED_COUNT)
        .map(entry -> entry.getKey() + " (" + entry.getValue() + ")")
        .collect(joining(", "));
  }
}
