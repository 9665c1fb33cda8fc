package io.nomadtree.bench.scale;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.summingDouble;
import static java.util.stream.Collectors.toList;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The command behind summarize-phases: where the time of one recorded phase went, in Markdown. */
public final class PhaseReport {
  private static final double TICKS_PER_SECOND = 100;
  private static final int SECTOR_BYTES = 512;
  private static final int LISTED_COUNT = 4;

  /** Rarer stages are left out. */
  private static final int MIN_STAGE_COUNT = 100;

  private final PrintStream output;
  private final List<Machine> machines = new ArrayList<>();
  private final List<Machine> servers;
  private final @Nullable SyncBreakdown storm;
  private final double start;
  private final double end;

  /** {@code resultDirectory} has a copy of each host's results, under the host's name. */
  PhaseReport(Path resultDirectory, String phase, PrintStream output) throws IOException {
    this.output = output;
    SyncBreakdown syncs = null;
    try (Stream<Path> hosts = Files.list(resultDirectory)) {
      for (Path host : hosts.sorted().toList()) {
        Path directory = host.resolve(phase);
        if (Files.exists(directory.resolve("counters.csv"))) {
          machines.add(Machine.read(host.getFileName().toString(), directory));
        }
        if (Files.exists(directory.resolve("syncs.csv"))) {
          syncs = new SyncBreakdown(directory.resolve("syncs.csv"));
        }
      }
    }
    servers = selectMachines(Machine.SERVERS);
    if (servers.isEmpty()) {
      throw new IOException("no server in " + resultDirectory + " has recorded phase " + phase);
    }
    storm = syncs;
    Samples stepTimes =
        new Samples(
            machines.stream().flatMap(machine -> machine.stepTimes().stream()).toList(),
            time -> time);
    start = syncs == null ? stepTimes.getQuantile(0) : syncs.getFirstArrival();
    end = (syncs == null ? stepTimes : syncs.getFinishTimes()).getQuantile(1);
  }

  /** Takes the result directory, and the names of phases. */
  public static void main(String[] arguments) throws IOException {
    for (int i = 1; i < arguments.length; i++) {
      System.out.println("\n## " + arguments[i] + "\n");
      new PhaseReport(Path.of(arguments[0]), arguments[i], System.out).printReport();
    }
  }

  void printReport() throws IOException {
    output.printf(
        "It took %.1f s.%n%n| Finished after s | 50%% | 90%% | Last |%n|---|---|---|---|%n",
        end - start);
    double tailStart;
    if (storm == null) {
      tailStart = printFinishTimes("Servers", new Samples(servers, this::findFinishTime));
      printFinishTimes("Clients", new Samples(selectMachines("clients"), this::findFinishTime));
    } else {
      tailStart = printFinishTimes("Syncs", storm.getFinishTimes());
    }
    printUtilization(tailStart);
    printTotals();
    printOutliers();
    printStages();
  }

  /** Returns when 90% had finished. */
  private double printFinishTimes(String label, Samples times) {
    if (times.getQuantile(1) > start) {
      output.printf(
          "| %s | %.1f | %.1f | %.1f |%n",
          label,
          times.getQuantile(0.5) - start,
          times.getQuantile(0.9) - start,
          times.getQuantile(1) - start);
    }
    return times.getQuantile(0.9);
  }

  private void printUtilization(double to) throws IOException {
    output.println(
        "\n| % of the cores, up to the 90% | Nodes | Other processes and kernel | Waiting for the disk | Taken by the host | Idle | % of the time with a task waiting for a core |\n|---|---|---|---|---|---|---|");
    machines.stream()
        .collect(groupingBy(Machine::role, TreeMap::new, toList()))
        .forEach(
            (role, members) -> {
              double percentTicks =
                  new Samples(members, Machine::getCoreCount).computeSum()
                      * (to - start)
                      * TICKS_PER_SECOND
                      / 100;
              ToDoubleFunction<String> measure = counter -> sumGrowth(members, counter, to);
              double nodeTicks = measure.applyAsDouble("nodeTicks");
              output.printf(
                  "| %d %s | %.1f | %.1f | %.1f | %.1f | %.1f | %.1f |%n",
                  members.size(),
                  role,
                  nodeTicks / percentTicks,
                  (measure.applyAsDouble("userTicks")
                          + measure.applyAsDouble("kernelTicks")
                          - nodeTicks)
                      / percentTicks,
                  measure.applyAsDouble("ioWaitTicks") / percentTicks,
                  measure.applyAsDouble("stolenTicks") / percentTicks,
                  measure.applyAsDouble("idleTicks") / percentTicks,
                  measure.applyAsDouble("cpuStallMicros") / members.size() / (to - start) / 1e4);
            });
    CpuProfile profile = new CpuProfile();
    for (Machine server : servers) {
      for (Path file : server.listFiles(".collapsed.gz")) {
        profile.addFile(file);
      }
    }
    if (!profile.formatShares().isEmpty()) {
      output.println("\nThe nodes' CPU samples: " + profile.formatShares());
    }
  }

  private void printTotals() {
    ToDoubleFunction<String> measure = counter -> sumGrowth(servers, counter, end);
    double nodeSeconds = measure.applyAsDouble("nodeTicks") / TICKS_PER_SECOND;
    double busySeconds =
        (measure.applyAsDouble("userTicks") + measure.applyAsDouble("kernelTicks"))
            / TICKS_PER_SECOND;
    output.printf(
        "%nAll servers: %.0f s of node CPU, %.0f s of all CPU, %.2f GB sent, %.2f GB received, %.2f GB read, %.2f GB written; %.2f ms for each disk read.%n",
        nodeSeconds,
        busySeconds,
        measure.applyAsDouble("sentBytes") / 1e9,
        measure.applyAsDouble("receivedBytes") / 1e9,
        measure.applyAsDouble("readSectors") * SECTOR_BYTES / 1e9,
        measure.applyAsDouble("writeSectors") * SECTOR_BYTES / 1e9,
        measure.applyAsDouble("readMillis") / Math.max(1, measure.applyAsDouble("readCount")));
    if (storm != null) {
      int count = storm.getSyncCount();
      output.printf(
          "Each of %d syncs: %.1f ms of node CPU, %.1f ms of all CPU, %.0f packets, %.0f KB sent, %.1f disk reads.%n",
          count,
          1000 * nodeSeconds / count,
          1000 * busySeconds / count,
          measure.applyAsDouble("sentPackets") / count,
          measure.applyAsDouble("sentBytes") / count / 1e3,
          measure.applyAsDouble("readCount") / count);
    }
  }

  /** Compares the last servers, or in a storm the busiest, with the median one. */
  private void printOutliers() {
    List<String> counters =
        List.of("nodeTicks", "stolenTicks", "sentBytes", "sentPackets", "readCount");
    output.printf(
        "%n| Server | %s |%n|%s%n",
        String.join(" | ", counters), "---|".repeat(counters.size() + 1));
    printCounters(
        "Median",
        counters,
        counter ->
            new Samples(servers, server -> server.measureGrowth(counter, start, end))
                .getQuantile(0.5));
    ToDoubleFunction<Machine> getRank =
        storm == null
            ? this::findFinishTime
            : server -> server.measureGrowth("nodeTicks", start, end);
    servers.stream()
        .sorted(Comparator.comparingDouble(getRank).reversed())
        .limit(LISTED_COUNT)
        .forEach(
            server ->
                printCounters(
                    server.host(), counters, counter -> server.measureGrowth(counter, start, end)));
  }

  private void printCounters(
      String label, List<String> counters, ToDoubleFunction<String> measure) {
    output.println(
        counters.stream()
            .map(counter -> "%,.0f".formatted(measure.applyAsDouble(counter)))
            .collect(joining(" | ", "| " + label + " | ", " |")));
  }

  private void printStages() throws IOException {
    List<Stage> stages = new ArrayList<>();
    for (Machine server : servers) {
      for (Path file : server.listFiles(".jfr.gz")) {
        // The link's simulated transfer time delays a request, and is no part of its wait.
        stages.addAll(
            Stage.readRecording(server.host(), file, start, storm == null ? end : end + 2));
      }
    }
    if (storm != null) {
      storm.addStages(stages);
      storm.printWaits(output);
    }
    output.println(
        "\n| Stage, in ms | Count | Mean | p50 | p99 | Most time on |\n|---|---|---|---|---|---|");
    stages.stream()
        .collect(groupingBy(Stage::getLabel, TreeMap::new, toList()))
        .forEach(
            (label, members) -> {
              Samples millis = new Samples(members, Stage::millis);
              if (members.size() >= MIN_STAGE_COUNT) {
                output.printf(
                    "| %s | %,d | %.2f | %.2f | %.1f | %s |%n",
                    label,
                    members.size(),
                    millis.computeMean(),
                    millis.getQuantile(0.5),
                    millis.getQuantile(0.99),
                    formatLargestShares(members, millis.computeSum()));
              }
            });
  }

  /** A call counts for the shard that it waits for, and any other stage for its own host. */
  private static String formatLargestShares(List<Stage> stages, double totalMillis) {
    return stages.stream()
        .collect(
            groupingBy(
                stage -> stage.name().equals("call") ? "shard " + stage.shardId() : stage.host(),
                summingDouble(Stage::millis)))
        .entrySet()
        .stream()
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .limit(2)
        .map(entry -> "%s %.0f%%".formatted(entry.getKey(), 100 * entry.getValue() / totalMillis))
        .collect(joining(", "));
  }

  private double findFinishTime(Machine machine) {
    return machine.findFinishTime(start, end);
  }

  private double sumGrowth(List<Machine> members, String counter, double to) {
    return new Samples(members, machine -> machine.measureGrowth(counter, start, to)).computeSum();
  }

  private List<Machine> selectMachines(String role) {
    return machines.stream().filter(machine -> machine.role().equals(role)).toList();
  }
}
