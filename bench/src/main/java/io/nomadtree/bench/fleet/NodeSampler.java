package io.nomadtree.bench.fleet;

import io.nomadtree.server.cluster.LocalCluster;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;

/** Reads the counters of a local cluster's nodes from Linux and from {@code /metrics}. */
record NodeSampler(LocalCluster cluster) {
  static final String CPU_MILLIS = "cpuMillis";

  /** Followed by the thread's name without digits. A thread that has ended is left out. */
  static final String THREAD_MILLIS = "threadMillis ";

  static final String CONTEXT_SWITCHES = "contextSwitches";
  static final String ALLOCATED_BYTES = "allocatedBytes";

  /** Followed by a key of /proc/PID/io. */
  static final String IO = "io ";

  private static final double MILLIS_PER_CLOCK_TICK = 10;
  private static final int TIMEOUT_MILLIS = 30_000;

  /** Returns the sum over all nodes of what Linux counts. */
  Counters sampleProcesses() throws IOException {
    Counters counters = new Counters();
    for (int nodeId : cluster.getNodeIds()) {
      OptionalLong pid = cluster.getPid(nodeId);
      if (pid.isPresent()) {
        addProcess(Path.of("/proc", Long.toString(pid.getAsLong())), counters);
      }
    }
    return counters;
  }

  /** Returns the sum over all nodes of each Prometheus sample. */
  Counters sampleMetrics() throws IOException {
    Counters counters = new Counters();
    for (int nodeId : cluster.getNodeIds()) {
      counters.addAll(sampleMetrics(nodeId), 1);
    }
    return counters;
  }

  /** Returns the Prometheus samples of one node, by name with labels. */
  Counters sampleMetrics(int nodeId) throws IOException {
    Counters counters = new Counters();
    for (String line : readMetrics(nodeId)) {
      int separatorIndex = line.lastIndexOf(' ');
      if (!line.startsWith("#") && !line.endsWith("Inf")) {
        counters.addValue(
            line.substring(0, separatorIndex),
            Double.parseDouble(line.substring(separatorIndex + 1)));
      }
    }
    // The first counter only advances at a collection.
    counters.addValue(
        ALLOCATED_BYTES,
        counters.sumValues("jvm_memory_pool_allocated_bytes_total{pool=\"G1 Eden")
            + counters.sumValues("jvm_memory_pool_used_bytes{pool=\"G1 Eden"));
    return counters;
  }

  private List<String> readMetrics(int nodeId) throws IOException {
    String url = cluster.getUrl(nodeId) + "/metrics";
    try (InputStream input =
        cluster.getClient().openConnection(url, TIMEOUT_MILLIS).getInputStream()) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8).lines().toList();
    }
  }

  private static void addProcess(Path directory, Counters counters) throws IOException {
    String stat = Files.readString(directory.resolve("stat"));
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    counters.addValue(
        CPU_MILLIS,
        (Long.parseLong(fields[11]) + Long.parseLong(fields[12])) * MILLIS_PER_CLOCK_TICK);
    for (String line : Files.readAllLines(directory.resolve("io"))) {
      List<String> parts = List.of(line.split(": ", 2));
      counters.addValue(IO + parts.getFirst(), Double.parseDouble(parts.getLast()));
    }
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(directory.resolve("task"))) {
      threads.forEach(thread -> addThread(thread, counters));
    }
  }

  private static void addThread(Path directory, Counters counters) {
    try {
      String name = Files.readString(directory.resolve("comm")).replaceAll("[-#]?\\d+\\s*$", "");
      String[] fields = Files.readString(directory.resolve("schedstat")).strip().split(" ", -1);
      counters.addValue(THREAD_MILLIS + name.strip(), Long.parseLong(fields[0]) / 1e6);
      counters.addValue(CONTEXT_SWITCHES, Double.parseDouble(fields[2]));
    } catch (IOException _) {
      // The thread has ended since the directory was listed.
    }
  }
}
