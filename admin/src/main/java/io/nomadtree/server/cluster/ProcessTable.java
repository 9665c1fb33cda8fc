package io.nomadtree.server.cluster;

import io.nomadtree.server.cluster.ClusterManifest.NodeEntry;
import io.nomadtree.server.cluster.LocalClusterOptions.Launch;
import io.nomadtree.server.cluster.NodeLauncher.StartedNode;
import io.nomadtree.server.node.DirectoryLock;
import io.nomadtree.server.runtime.JsonFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The node processes of a cluster directory. cluster.json is the only record of them, so several
 * programs can manage one cluster. Thread-safe.
 */
final class ProcessTable {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration EXEC_TIMEOUT = Duration.ofSeconds(10);

  private final ClusterDirectory directory;
  private volatile Map<String, String> environment = Map.of();
  private final Map<NodeProcess, Duration> cpuTimesByProcess = new ConcurrentHashMap<>();

  ProcessTable(ClusterDirectory directory) {
    this.directory = directory;
  }

  void writeLaunch(Launch launch) throws IOException {
    JsonFiles.write(getLaunchFile(), launch);
  }

  Optional<NodeProcess> findProcess(int nodeId) throws IOException {
    return directory.readManifest().nodes().stream()
        .filter(entry -> entry.id() == nodeId)
        .findFirst()
        .flatMap(
            entry ->
                NodeProcess.find(
                    entry.pid(),
                    directory.getConfigurationFile(nodeId),
                    NodeLauncher.getOutputFile(directory, nodeId)));
  }

  /** Starts a process for each of {@code nodeIds} that has none, and returns the new ones. */
  List<StartedNode> startProcesses(List<Integer> nodeIds) throws IOException {
    return DirectoryLock.runLocked(
        directory.path(),
        () -> {
          NodeLauncher launcher = new NodeLauncher(directory, readLaunch(), environment);
          List<StartedNode> startedNodes = new ArrayList<>();
          for (int nodeId : nodeIds) {
            if (findProcess(nodeId).isEmpty()) {
              startedNodes.add(startProcess(launcher, nodeId));
            }
          }
          return startedNodes;
        });
  }

  void setEnvironment(Map<String, String> variables) {
    environment = Map.copyOf(variables);
  }

  void killProcess(int nodeId) throws IOException {
    for (NodeProcess process : sampleProcesses(List.of(nodeId))) {
      process.killProcess();
    }
  }

  /** Stops the nodes concurrently and gracefully, and kills one that takes too long. */
  void stopProcesses(List<Integer> nodeIds) throws IOException {
    List<NodeProcess> processes = sampleProcesses(nodeIds);
    for (NodeProcess process : processes) {
      process.requestStop();
    }
    if (!Polling.waitUntil(
        () -> processes.stream().allMatch(NodeProcess::hasExited), STOP_TIMEOUT)) {
      for (NodeProcess process : processes) {
        process.killProcess();
      }
    }
  }

  /** Returns the CPU time of the running nodes, and of ended processes as of their last sample. */
  Duration getCpuTime(List<Integer> nodeIds) throws IOException {
    sampleProcesses(nodeIds);
    return cpuTimesByProcess.values().stream().reduce(Duration.ZERO, Duration::plus);
  }

  /** Returns the running processes among {@code nodeIds}, and records their CPU time. */
  private List<NodeProcess> sampleProcesses(List<Integer> nodeIds) throws IOException {
    List<NodeProcess> processes = new ArrayList<>();
    for (int nodeId : nodeIds) {
      findProcess(nodeId).ifPresent(processes::add);
    }
    for (NodeProcess process : processes) {
      process.getCpuTime().ifPresent(cpuTime -> cpuTimesByProcess.put(process, cpuTime));
    }
    return processes;
  }

  private StartedNode startProcess(NodeLauncher launcher, int nodeId) throws IOException {
    var configuration = directory.readConfiguration(nodeId);
    StartedNode started = launcher.startProcess(nodeId);
    try {
      NodeEntry entry = NodeEntry.create(configuration, started.process().pid());
      directory.writeManifest(directory.readManifest().putEntry(entry));
      // The command line is briefly unreadable while a wrapper such as setsid executes the JVM.
      Polling.waitUntil(
          () -> !started.process().isAlive() || isJvm(started.process()), EXEC_TIMEOUT);
      return started;
    } catch (IOException e) {
      started.process().destroyForcibly();
      throw e;
    }
  }

  private static boolean isJvm(Process process) {
    ProcessHandle.Info info = process.info();
    return info.command().orElse("").endsWith("/java") && info.arguments().isPresent();
  }

  private Launch readLaunch() throws IOException {
    return Files.exists(getLaunchFile())
        ? JsonFiles.read(getLaunchFile(), Launch.class)
        : new Launch(List.of(), "", true);
  }

  private Path getLaunchFile() {
    return directory.path().resolve("launch.json");
  }
}
