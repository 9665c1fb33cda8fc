package io.nomadtree.importer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.client.Device;
import io.nomadtree.client.ServerClient;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.core.NodeId;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.server.cluster.LocalClusterOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** A real cluster of one node and three shards. Each test has its own target path. */
abstract class BulkTestBase {
  private static final AtomicInteger TEST_COUNT = new AtomicInteger();

  @TempDir static Path clusterDirectory;
  static LocalCluster cluster;
  static ServerClient server;

  final String target = "/test" + TEST_COUNT.incrementAndGet();

  @TempDir Path directory;

  @BeforeAll
  static void startCluster() throws IOException {
    LocalClusterOptions options =
        LocalClusterOptions.createDefault().withReplicaCount(1).withNodeCount(1).withShardCount(3);
    cluster = LocalCluster.start(clusterDirectory, options);
    server = new ServerClient(createClientOptions());
  }

  @AfterAll
  static void stopCluster() throws IOException {
    server.close();
    cluster.close();
  }

  static ClientOptions createClientOptions() throws IOException {
    return ClientOptions.of(cluster.getUrls(), cluster.getAdministratorToken());
  }

  static CommandResult runOnCluster(Object... arguments) {
    return CommandResult.runCommand(
        Stream.concat(Stream.of(arguments), Stream.of("--cluster", clusterDirectory)).toArray());
  }

  /** Unlike {@link CommandResult#assertSuccess}, this allows progress on standard error. */
  static String assertExitCode(CommandResult result, int expectedExitCode) {
    assertThat(result.exitCode()).as(result.errorOutput()).isEqualTo(expectedExitCode);
    return result.output() + result.errorOutput();
  }

  Stream<String> getImportArguments() {
    String mappingFile = directory.resolve("mapping.json").toString();
    return Stream.of(directory.toString(), "--mapping", mappingFile, "--into", target);
  }

  CommandResult runImport(String... options) {
    return runOnCluster(
        Stream.of(Stream.of("import"), getImportArguments(), Stream.of(options))
            .flatMap(Function.identity())
            .toArray());
  }

  static List<Node> readSubtree(String path) {
    return server.readSubtree(ReadRequest.newBuilder().setPath(path).build());
  }

  /** Returns a sorted line for each node, without IDs: a reference shows its target's path. */
  static List<String> describeSubtree(String path) {
    List<Node> nodes = readSubtree(path);
    Map<ByteString, String> pathsById = new HashMap<>();
    for (Node node : nodes) {
      String parentPath = pathsById.get(node.getParent());
      pathsById.put(node.getId(), parentPath == null ? "." : parentPath + "/" + node.getName());
    }
    List<String> lines = new ArrayList<>();
    for (Node node : nodes) {
      Map<String, String> fields = new TreeMap<>();
      node.getFieldsList()
          .forEach(
              field -> fields.put(field.getName(), describeValue(field.getValue(), pathsById)));
      lines.add(pathsById.get(node.getId()) + (fields.isEmpty() ? "" : " " + fields));
    }
    return lines.stream().sorted().toList();
  }

  private static String describeValue(Value value, Map<ByteString, String> pathsById) {
    ByteString node = value.getReference().getNode();
    return switch (value.getKindCase()) {
      case TEXT -> "'" + value.getText() + "'";
      case DECIMAL -> value.getDecimal();
      case BOOLEAN -> String.valueOf(value.getBoolean());
      case REFERENCE ->
          (value.getReference().getPinned() ? "pinned " : "live ")
              + pathsById.getOrDefault(node, NodeId.of(node).toString());
      case KIND_NOT_SET -> "null";
    };
  }

  Path writeFile(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }

  /** Opens a device that carries the target and its sibling {@code -outside}. */
  Device openDevice() throws IOException {
    Device device = Device.open(directory.resolve("store"), createClientOptions());
    device.subscribe(target, target + "-outside");
    syncDevice(device);
    return device;
  }

  /** Commits one transaction of a device that has just synced. */
  void commitEdit(Consumer<TransactionBuilder> edit) throws IOException {
    try (Device device = openDevice()) {
      device.transact(edit);
      syncDevice(device);
    }
  }

  /** Runs the import, and commits {@code edit} before its upload number {@code uploadNumber}. */
  int runImportWithEdit(int uploadNumber, Consumer<TransactionBuilder> edit, String... options)
      throws Exception {
    return InterceptedImport.runImport(
        createClientOptions(),
        Stream.concat(getImportArguments(), Stream.of(options)),
        number -> {
          if (number == uploadNumber) {
            commitEdit(edit);
          }
        });
  }

  /** Returns {@code count} lines, in which {@code #} stands for the index of the line. */
  static String createLines(int count, String template) {
    return IntStream.range(0, count)
        .mapToObj(index -> template.replace("#", String.valueOf(index)) + "\n")
        .collect(Collectors.joining());
  }

  static void syncDevice(Device device) {
    assertThat(device.sync(Duration.ofMinutes(2)).isComplete()).isTrue();
    assertThat(device.getRefusals()).isEmpty();
  }
}
