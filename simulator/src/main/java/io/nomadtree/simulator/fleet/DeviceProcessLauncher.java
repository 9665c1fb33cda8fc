package io.nomadtree.simulator.fleet;

import io.nomadtree.simulator.control.ControlChannel;
import io.nomadtree.simulator.control.Message;
import io.nomadtree.simulator.workload.FleetSettings;
import io.nomadtree.simulator.workload.Workload;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** Starts or awaits the device processes of a run, and admits those that know its join key. */
final class DeviceProcessLauncher {
  private static final int ACCEPT_TIMEOUT_MILLIS = 200;
  private static final int JOIN_TIMEOUT_MILLIS = 30_000;
  private static final int BASE_HEAP_MEBIBYTES = 3072;
  private static final double HEAP_MEBIBYTES_PER_DEVICE = 0.15;
  private static final double HEAP_MEBIBYTES_PER_DEFERRED_SYNC = 0.5;

  /** It buffers the whole price list. */
  private static final double HEAP_MEBIBYTES_PER_DEFERRED_FIRST_SYNC = 4;

  private final FleetSettings fleet;
  private final double fleetHeapMebibytes;
  private final boolean isClosedLoop;
  private final Workspace workspace;
  private final Progress progress;
  private final List<Process> children = new ArrayList<>();

  DeviceProcessLauncher(Workload workload, Workspace workspace, Progress progress) {
    fleet = workload.fleet();
    fleetHeapMebibytes =
        workload.storm().defersReplies()
            ? HEAP_MEBIBYTES_PER_DEFERRED_SYNC * fleet.deviceCount()
                + HEAP_MEBIBYTES_PER_DEFERRED_FIRST_SYNC * fleet.firstSyncDeviceCount()
            : HEAP_MEBIBYTES_PER_DEVICE * fleet.deviceCount();
    isClosedLoop = workload.storm().maxConcurrentSyncCount() > 0;
    this.workspace = workspace;
    this.progress = progress;
  }

  /** Starts the processes as children, which end when the workspace closes. */
  List<ControlChannel> startLocalProcesses() throws IOException, InterruptedException {
    String joinKey = UUID.randomUUID().toString();
    try (ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      for (int index = 0; index < fleet.processCount(); index++) {
        Process child = startChild(index, listener, joinKey);
        children.add(child);
        workspace.register(() -> child.destroyForcibly().onExit().join());
      }
      return acceptProcesses(listener, joinKey);
    }
  }

  List<ControlChannel> awaitRemoteProcesses(SimulationOptions.RemoteDevices remote)
      throws IOException, InterruptedException {
    try (ServerSocket listener = new ServerSocket()) {
      listener.bind(remote.listenAddress());
      return acceptProcesses(listener, remote.joinKey());
    }
  }

  private Process startChild(int index, ServerSocket listener, String joinKey) throws IOException {
    long heapMebibytes = BASE_HEAP_MEBIBYTES + (long) (fleetHeapMebibytes / fleet.processCount());
    ProcessBuilder builder =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                // A pause would count as the server's wait, but ZGC needs a third of the CPU.
                isClosedLoop ? "-XX:+UseParallelGC" : "-XX:+UseZGC",
                "-Xms" + heapMebibytes + "m",
                "-XX:+UseCompactObjectHeaders",
                // Less inlining halves the time that the JIT compiler needs.
                "-XX:FreqInlineSize=120",
                "-XX:InlineSmallCode=1000",
                "-Xmx" + heapMebibytes + "m",
                "-XX:+ExitOnOutOfMemoryError",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                // The native libraries are unpacked there, and a killed process would leave them.
                "-Djava.io.tmpdir=" + workspace.resolve("."),
                DeviceProcess.class.getName(),
                listener.getInetAddress().getHostAddress(),
                Integer.toString(listener.getLocalPort()),
                workspace.resolve("devices-" + index).toString())
            .redirectErrorStream(true)
            .redirectOutput(getLogFile(index).toFile());
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    builder.environment().put(DeviceProcess.JOIN_KEY_VARIABLE, joinKey);
    return builder.start();
  }

  private List<ControlChannel> acceptProcesses(ServerSocket listener, String joinKey)
      throws IOException, InterruptedException {
    progress.print("waiting for " + fleet.processCount() + " device processes to join");
    listener.setSoTimeout(ACCEPT_TIMEOUT_MILLIS);
    List<ControlChannel> channels = new ArrayList<>();
    while (channels.size() < fleet.processCount()) {
      try {
        Socket socket = listener.accept();
        ControlChannel channel = new ControlChannel(socket);
        if (receiveJoin(socket, channel, joinKey)) {
          channels.add(workspace.register(channel));
        } else {
          channel.close();
        }
      } catch (SocketTimeoutException _) {
        checkChildren();
      }
    }
    return channels;
  }

  private static boolean receiveJoin(Socket socket, ControlChannel channel, String joinKey) {
    try {
      socket.setSoTimeout(JOIN_TIMEOUT_MILLIS);
      Message message = channel.receive();
      socket.setSoTimeout(0);
      return message instanceof Message.Join(String key)
          && key != null
          && MessageDigest.isEqual(
              key.getBytes(StandardCharsets.UTF_8), joinKey.getBytes(StandardCharsets.UTF_8));
    } catch (IOException _) {
      return false;
    }
  }

  private void checkChildren() throws IOException, InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    for (int index = 0; index < children.size(); index++) {
      if (!children.get(index).isAlive()) {
        throw new IOException(
            "device process " + index + " exited: " + Files.readString(getLogFile(index)));
      }
    }
  }

  private Path getLogFile(int index) {
    return workspace.resolve("devices-" + index + ".log");
  }
}
