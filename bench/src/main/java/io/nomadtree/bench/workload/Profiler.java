package io.nomadtree.bench.workload;

import com.sun.tools.attach.AgentInitializationException;
import com.sun.tools.attach.AgentLoadException;
import com.sun.tools.attach.AttachNotSupportedException;
import com.sun.tools.attach.VirtualMachine;
import io.nomadtree.server.cluster.LocalCluster;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/** async-profiler, attached to every node of a cluster. */
public final class Profiler {
  /** The options that the nodes need for it. */
  public static final List<String> JVM_OPTIONS =
      List.of(
          "-XX:+EnableDynamicAgentLoading",
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:+DebugNonSafepoints");

  private final LocalCluster cluster;
  private final Path library;

  /** Loads the profiler into the nodes. */
  public Profiler(LocalCluster cluster, Path temporaryDirectory) throws IOException {
    this.cluster = cluster;
    library = temporaryDirectory.resolve("libasyncProfiler.so").toAbsolutePath();
    String platform = System.getProperty("os.arch").equals("aarch64") ? "linux-arm64" : "linux-x64";
    try (InputStream input =
        Profiler.class.getResourceAsStream("/" + platform + "/libasyncProfiler.so")) {
      Files.copy(Objects.requireNonNull(input), library);
    }
    for (int nodeId : cluster.getNodeIds()) {
      sendCommand(nodeId, "status,file=" + library.resolveSibling("status"));
    }
  }

  /** Starts profiling {@code event}, such as cpu, wall, alloc or lock. */
  public void start(String event) throws IOException {
    String interval = event.equals("cpu") ? ",interval=2ms" : "";
    for (int nodeId : cluster.getNodeIds()) {
      sendCommand(nodeId, "start,threads,event=" + event + interval);
    }
  }

  /** Stops profiling, and writes the collapsed stacks of all nodes. Each starts with its thread. */
  public void stop(Path outputFile) throws IOException {
    try (OutputStream output = Files.newOutputStream(outputFile)) {
      for (int nodeId : cluster.getNodeIds()) {
        Path nodeFile = library.resolveSibling("node-" + nodeId + ".collapsed");
        sendCommand(nodeId, "stop,threads,collapsed,file=" + nodeFile);
        Files.copy(nodeFile, output);
      }
    }
  }

  private void sendCommand(int nodeId, String command) throws IOException {
    try {
      VirtualMachine machine =
          VirtualMachine.attach(Long.toString(cluster.getPid(nodeId).orElseThrow()));
      try {
        machine.loadAgentPath(library.toString(), command);
      } finally {
        machine.detach();
      }
    } catch (AttachNotSupportedException | AgentLoadException | AgentInitializationException e) {
      throw new IOException("the profiler command \"" + command + "\" failed on node " + nodeId, e);
    }
  }
}
