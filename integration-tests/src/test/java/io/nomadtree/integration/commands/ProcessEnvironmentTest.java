package io.nomadtree.integration.commands;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.cli.Main;
import io.nomadtree.server.cluster.ClusterDirectory;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.server.cluster.LocalClusterOptions;
import io.nomadtree.server.node.ClusterLayout;
import io.nomadtree.server.node.NodeConfiguration;
import java.io.File;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Commands and nodes under a full disk, a paused node, a kill and an uncommon locale. */
class ProcessEnvironmentTest {
  private static final LocalClusterOptions LAYOUT =
      LocalClusterOptions.createDefault().withReplicaCount(1).withNodeCount(1).withShardCount(1);

  @TempDir static Path clusterDirectory;
  private static LocalCluster cluster;

  @TempDir Path directory;
  @TempDir Path temporaryDirectory;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = LocalCluster.start(clusterDirectory, LAYOUT.withNodeCount(3).withReplicaCount(3));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void failsIfStandardOutputIsFull() throws Exception {
    Process process =
        createCommand("rules", "show", "--cluster", clusterDirectory)
            .redirectOutput(new File("/dev/full"))
            .start();

    assertThat(new String(process.getErrorStream().readAllBytes(), UTF_8))
        .contains("cannot write to standard output");
    assertThat(process.waitFor()).isEqualTo(1);
  }

  /** The timeout is below the 90 s that one request may take. */
  @Test
  @Timeout(80)
  void failsOverFromAPausedNode() throws IOException {
    cluster.pauseNode(1);
    try {
      CommandResult.runCommand("feed", "--cluster", clusterDirectory).assertSuccess();
    } finally {
      cluster.resumeNode(1);
    }
  }

  @Test
  void startsNodeInALocaleWithOtherDigits() throws IOException {
    LocalClusterOptions layout =
        LAYOUT.withJvmOptions(List.of("-Duser.language=ar", "-Duser.country=EG"));
    try (LocalCluster _ = LocalCluster.start(directory, layout)) {
      CommandResult.runCommand("feed", "--cluster", directory).assertSuccess();
    }
  }

  @Test
  void leavesNoLibraryAfterAServerIsKilled() throws Exception {
    LocalCluster.start(directory, LAYOUT).close();
    Process server =
        createCommand("server", "--config", directory.resolve("node-1/node.json")).start();
    try {
      assertThat(server.inputReader(UTF_8).readLine()).contains("listens on");
    } finally {
      server.destroyForcibly().waitFor();
    }

    assertThat(temporaryDirectory).isDirectoryNotContaining("glob:**{rocksdb,library}*");
  }

  /** The peer port opens before the replicas start, and long before the node listens. */
  @Test
  void stopsCleanlyAfterSigtermDuringTheStart() throws Exception {
    LocalCluster.start(directory, LAYOUT).close();
    NodeConfiguration configuration = ClusterDirectory.open(directory).readConfiguration(1);
    Files.delete(configuration.logFile());
    Process server =
        createCommand("server", "--config", directory.resolve("node-1/node.json")).start();
    try {
      while (!isPeerPortOpen(configuration.resolveMember())) {
        assertThat(server.waitFor(5, TimeUnit.MILLISECONDS)).isFalse();
      }
      server.toHandle().destroy();
      server.waitFor();
    } finally {
      server.destroyForcibly().waitFor();
    }

    assertThat(configuration.logFile()).content().contains("Stopped");
  }

  private static boolean isPeerPortOpen(ClusterLayout.Member member) throws IOException {
    try (Socket _ = new Socket(member.host(), member.peerPort())) {
      return true;
    } catch (ConnectException _) {
      return false;
    }
  }

  /** The importer blocks on standard error, which its bad rows have filled. */
  @Test
  void leavesNoLibraryAfterAnImporterIsKilled() throws Exception {
    Files.writeString(directory.resolve("rows.csv"), "count\n" + "many\n".repeat(10_000));
    Path mapping =
        Files.writeString(
            directory.resolve("mapping.json"),
            """
            {"tables": [{"file": "rows.csv", "columns": {"count": "integer"}, "nodes": [{}]}]}
            """);
    Process importer =
        createCommand(
                "import",
                directory,
                "--mapping",
                mapping,
                "--into",
                "/rows",
                "--cluster",
                clusterDirectory)
            .start();
    try {
      assertThat(importer.errorReader(UTF_8).lines().anyMatch(line -> line.contains("rows.csv:2:")))
          .isTrue();
    } finally {
      importer.destroyForcibly().waitFor();
    }

    assertThat(temporaryDirectory).isEmptyDirectory();
  }

  private ProcessBuilder createCommand(Object... arguments) {
    Stream<String> java =
        Stream.of(
            System.getProperty("java.home") + "/bin/java",
            "-Xmx512m",
            "-Dnomadtree.warmUpSeconds=0",
            "-Djava.io.tmpdir=" + temporaryDirectory,
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName());
    return new ProcessBuilder(
        Stream.concat(java, Stream.of(arguments).map(Object::toString)).toList());
  }
}
