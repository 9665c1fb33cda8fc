package io.nomadtree.server.cluster;

import io.nomadtree.server.cluster.LocalClusterOptions.Launch;
import io.nomadtree.server.node.NodeMain;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Starts node processes with the JVM and the class path of the current process. */
record NodeLauncher(ClusterDirectory directory, Launch launch, Map<String, String> environment) {
  static final String MAIN_CLASS = NodeMain.class.getName();

  /** Large arrays fragment a heap below 500 MB in the regions of jvm.options. */
  private static final Pattern SMALL_HEAP_OPTION = Pattern.compile("-Xmx[1-4][0-9][0-9][mM]");

  /** Options, separated by commas, for each node that this JVM starts. The test suites set them. */
  private static final List<String> COMMON_JVM_OPTIONS =
      Stream.of(System.getProperty("nomadtree.nodeJvmOptions", "").split(","))
          .filter(option -> !option.isEmpty())
          .toList();

  /** A new process, and the length that its output file had before it started. */
  record StartedNode(int nodeId, Process process, Path outputFile, long outputOffset) {
    /** Throws, with the process's own error message, if it has exited. */
    void checkAlive() throws IOException {
      if (process.isAlive()) {
        return;
      }
      byte[] output = Files.readAllBytes(outputFile);
      int offset = (int) Math.min(outputOffset, output.length);
      String message =
          new String(output, offset, output.length - offset, StandardCharsets.UTF_8)
              .lines()
              .limit(3)
              .map(line -> line.replaceFirst("^nomadtree: ", ""))
              .collect(Collectors.joining(" "));
      throw new IOException(
          "node %d exited with code %d: %s (see %s)"
              .formatted(nodeId, process.exitValue(), message, outputFile));
    }
  }

  /** Returns the file that receives a node's standard output and standard error. */
  static Path getOutputFile(ClusterDirectory directory, int nodeId) {
    return directory.getNodeDirectory(nodeId).resolve("node.out");
  }

  StartedNode startProcess(int nodeId) throws IOException {
    Path nodeDirectory = directory.getNodeDirectory(nodeId);
    File outputFile = getOutputFile(directory, nodeId).toFile();
    long outputOffset = outputFile.length();
    ProcessBuilder builder =
        new ProcessBuilder(createCommand(nodeId))
            .directory(nodeDirectory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(outputFile));
    // Java reports only the first 4 KB of a command line, and NodeProcess needs its end.
    builder.environment().put("CLASSPATH", getAbsoluteClassPath());
    builder.environment().putAll(environment);
    // Otherwise each killed node leaves a copy of RocksDB's library in the temporary directory.
    builder.environment().put("ROCKSDB_SHAREDLIB_DIR", nodeDirectory.toString());
    // glibc's default of eight arenas for each core multiplies the resident native memory.
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "4");
    return new StartedNode(nodeId, builder.start(), outputFile.toPath(), outputOffset);
  }

  private List<String> createCommand(int nodeId) throws IOException {
    List<String> command = new ArrayList<>();
    if (launch.detached()) {
      // In its own session, a node gets no signal from the terminal or for the process group.
      command.add(Files.isExecutable(Path.of("/usr/bin/setsid")) ? "/usr/bin/setsid" : "nohup");
    }
    if (!launch.cpuList().isEmpty()) {
      String[] cpuLists = launch.cpuList().split("/", -1);
      command.addAll(List.of("taskset", "--cpu-list", cpuLists[(nodeId - 1) % cpuLists.length]));
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(readJvmOptions("jvm.options"));
    if ("Linux".equals(System.getProperty("os.name"))) {
      command.addAll(readJvmOptions("jvm-linux.options"));
    }
    // Most local clusters are short-lived, and would only pay for a warm-up and a resident heap.
    command.add("-D" + NodeMain.WARM_UP_SECONDS_PROPERTY + "=0");
    command.add("-XX:-AlwaysPreTouch");
    command.addAll(COMMON_JVM_OPTIONS);
    if (launch.jvmOptions().stream().anyMatch(SMALL_HEAP_OPTION.asMatchPredicate())) {
      command.add("-XX:G1HeapRegionSize=2m");
    }
    command.addAll(launch.jvmOptions());
    command.add("-D" + NodeMain.EXIT_ON_END_OF_INPUT_PROPERTY + "=" + !launch.detached());
    command.add(MAIN_CLASS);
    command.add(directory.getConfigurationFile(nodeId).toString());
    return command;
  }

  private static List<String> readJvmOptions(String resourceName) throws IOException {
    var resource = NodeMain.class.getResourceAsStream(resourceName);
    try (BufferedReader reader =
        new BufferedReader(
            new InputStreamReader(Objects.requireNonNull(resource), StandardCharsets.UTF_8))) {
      return reader.lines().filter(line -> line.startsWith("-")).toList();
    }
  }

  private static String getAbsoluteClassPath() {
    return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }
}
