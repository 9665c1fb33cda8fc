package io.nomadtree.bench.failover;

import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.simulator.device.DeviceFactory;
import io.nomadtree.simulator.device.Parallel;
import io.nomadtree.simulator.fleet.DeviceProcess;
import io.nomadtree.simulator.fleet.StormObserver;
import io.nomadtree.simulator.plan.DeviceProfile;
import io.nomadtree.simulator.plan.FleetPlan;
import io.nomadtree.simulator.report.DeviceOutcome;
import io.nomadtree.simulator.wholesale.TreeLayout;
import io.nomadtree.simulator.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Connects a drill with the simulator. Times are seconds from the start of the storm. */
final class DrillRun implements StormObserver {
  final DrillCluster cluster;
  final LocalCluster nodes;
  final Workload workload;
  final TreeLayout layout;
  private final Drill drill;
  private final Cores cores;
  private final List<Row> rows = new ArrayList<>();
  private @Nullable DeviceFactory devices;
  private Waits waits = new Waits(List.of());
  private long startNanos;
  private long leadershipCount;
  private Ticks deviceTicks = new Ticks(0, 0);

  /** The cores of the nodes, and the others. */
  record Cores(List<String> server, List<String> device) {}

  /** Clock ticks of some cores, from /proc/stat. */
  private record Ticks(long idleCount, long totalCount) {
    static Ticks read(List<String> cores) throws IOException {
      long idleCount = 0;
      long totalCount = 0;
      for (String line : Files.readAllLines(Path.of("/proc/stat"))) {
        List<String> columns = List.of(line.split(" +", -1));
        if (line.startsWith("cpu") && cores.contains(columns.getFirst().substring(3))) {
          idleCount += Long.parseLong(columns.get(4));
          totalCount += columns.subList(1, 9).stream().mapToLong(Long::parseLong).sum();
        }
      }
      return new Ticks(idleCount, totalCount);
    }

    Ticks subtract(Ticks earlier) {
      return new Ticks(idleCount - earlier.idleCount, totalCount - earlier.totalCount);
    }
  }

  private record Row(String name, Function<Waits, String> formatFigures) {}

  DrillRun(Drill drill, DrillCluster cluster, Workload workload, Cores cores) {
    this.drill = drill;
    this.cluster = cluster;
    this.workload = workload;
    this.cores = cores;
    nodes = cluster.nodes;
    layout = new TreeLayout(workload.tree());
  }

  DeviceFactory getDevices() {
    return Objects.requireNonNull(devices);
  }

  double getSeconds() {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  void sleepUntil(double seconds) throws InterruptedException {
    Thread.sleep(Duration.ofNanos((long) ((seconds - getSeconds()) * 1e9)));
  }

  /** {@code formatFigures} gets the syncs of all devices but the new ones. */
  void addRow(String name, Function<Waits, String> formatFigures) {
    rows.add(new Row(name, formatFigures));
  }

  /**
   * Runs {@code event} at {@code start}, and adds a row for the syncs until {@code tail} after it.
   */
  void measureEvent(String name, double start, double tail, Parallel.Task event) throws Exception {
    sleepUntil(start);
    double actualStart = getSeconds();
    event.run();
    double end = getSeconds();
    checkInsideStorm(name, end);
    addRow(
        name,
        all ->
            String.format(
                Locale.ROOT,
                "%s seconds=%.1f",
                all.filterOverlapping(actualStart, end + tail).formatPercentiles(),
                end - actualStart));
  }

  /** Adds a row that says so if the event {@code name} has outlasted the arrivals. */
  void checkInsideStorm(String name, double end) {
    if (end > drill.stormSeconds) {
      addRow(name, _ -> "INCOMPLETE: it ended at " + Math.round(end) + " s, after the storm");
    }
  }

  Waits getAllWaits() {
    return waits;
  }

  Waits getReturningWaits() {
    return waits.filterDevices(device -> device.kind() != DeviceProfile.Kind.FIRST_SYNC);
  }

  /** If the devices' cores are nearly always busy, the waits include those for the simulator. */
  String formatCounters() {
    return "leaderships=%d device_cpu=%d%%"
        .formatted(leadershipCount, 100 - 100 * deviceTicks.idleCount / deviceTicks.totalCount);
  }

  List<String> formatRows() {
    return rows.stream()
        .map(row -> row.name + " " + row.formatFigures.apply(getReturningWaits()))
        .toList();
  }

  @Override
  public void prepareDevices(DeviceFactory factory) throws IOException, InterruptedException {
    devices = factory;
    drill.prepareEvents(this);
  }

  @Override
  public void onStormStart(LocalCluster unused) throws IOException, InterruptedException {
    cluster.startDelay();
    // Otherwise the collector would pause the drill's own clients.
    System.gc();
    pinSimulator(cores.device);
    leadershipCount = -cluster.countLeaderships();
    deviceTicks = Ticks.read(cores.device);
  }

  @Override
  public void runBesideStorm(long stormStartNanos) throws Exception {
    startNanos = stormStartNanos;
    drill.runEvents(this);
  }

  @Override
  public void onStormEnd() throws IOException, InterruptedException {
    deviceTicks = Ticks.read(cores.device).subtract(deviceTicks);
    leadershipCount += cluster.countLeaderships();
    cluster.stopDelay();
    List<String> allCores = new ArrayList<>(cores.server);
    allCores.addAll(cores.device);
    pinSimulator(allCores);
  }

  @Override
  public void onOutcomes(List<DeviceOutcome> outcomes) {
    waits = Waits.of(new FleetPlan(workload), outcomes);
  }

  /** Outside the storm, the simulator also uses the nodes' cores, which shortens the run. */
  private static void pinSimulator(List<String> cores) throws IOException, InterruptedException {
    List<ProcessHandle> processes = new ArrayList<>(List.of(ProcessHandle.current()));
    ProcessHandle.current()
        .children()
        .filter(
            child -> child.info().commandLine().orElse("").contains(DeviceProcess.class.getName()))
        .forEach(processes::add);
    for (ProcessHandle process : processes) {
      String pid = Long.toString(process.pid());
      // It fails at a thread that has just ended, and leaves the later ones unchanged.
      for (int attemptCount = 1; runTaskset(String.join(",", cores), pid) != 0; attemptCount++) {
        if (attemptCount == 5) {
          throw new IOException("taskset cannot move process " + pid + " to the cores " + cores);
        }
      }
    }
  }

  private static int runTaskset(String cpuList, String pid)
      throws IOException, InterruptedException {
    return new ProcessBuilder("taskset", "--all-tasks", "--cpu-list", "--pid", cpuList, pid)
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .start()
        .waitFor();
  }
}
