package io.nomadtree.server.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The operating system process of a node. A handle includes the start time of its process, so it
 * never signals another process that reuses the pid.
 */
record NodeProcess(ProcessHandle handle) {
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(60);

  /**
   * Returns the process whose command line shows that it runs this configuration. That is {@code
   * recordedPid}, unless the command that started the node ended before it could record the pid.
   */
  static Optional<NodeProcess> find(long recordedPid, Path configurationFile, Path outputFile) {
    String expectedEnd = NodeLauncher.MAIN_CLASS + " " + configurationFile;
    Predicate<ProcessHandle> isNode =
        handle -> handle.info().commandLine().orElse("").endsWith(expectedEnd);
    return ProcessHandle.of(recordedPid)
        .filter(isNode)
        .or(
            () ->
                ProcessHandle.allProcesses()
                    .filter(handle -> writesTo(handle, outputFile))
                    .filter(isNode)
                    .findFirst())
        .map(NodeProcess::new);
  }

  /** The command line of a node whose directory was renamed still has the former path. */
  private static boolean writesTo(ProcessHandle handle, Path outputFile) {
    try {
      return Files.isSameFile(Path.of("/proc/" + handle.pid() + "/fd/1"), outputFile);
    } catch (IOException e) {
      return false;
    }
  }

  boolean hasExited() {
    return !handle.isAlive() || isZombie();
  }

  Optional<Duration> getCpuTime() {
    return handle.info().totalCpuDuration();
  }

  /** Sends SIGKILL, and returns when the process has released its files and ports. */
  void killProcess() throws IOException {
    handle.destroyForcibly();
    if (!Polling.waitUntil(this::hasExited, KILL_TIMEOUT)) {
      throw new IOException("process " + handle.pid() + " did not exit after SIGKILL");
    }
  }

  /** Sends SIGTERM, and SIGCONT so that a paused process handles it. */
  void requestStop() throws IOException {
    handle.destroy();
    sendSignal("CONT");
  }

  /** Sends a signal that {@link ProcessHandle} does not offer, through the shell's builtin. */
  void sendSignal(String name) throws IOException {
    if (hasExited()) {
      return;
    }
    Process shell =
        new ProcessBuilder("sh", "-c", "kill -s " + name + " " + handle.pid())
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    if (shell.onExit().join().exitValue() != 0 && !hasExited()) {
      throw new IOException("cannot send SIG" + name + " to process " + handle.pid());
    }
  }

  /** An orphan stays a zombie for ever where process 1 reaps none, as in many containers. */
  private boolean isZombie() {
    try {
      List<String> status = Files.readAllLines(Path.of("/proc/" + handle.pid() + "/status"));
      return status.contains("State:\tZ (zombie)") && status.contains("Threads:\t1");
    } catch (IOException e) {
      return false;
    }
  }
}
