package io.nomadtree.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.nomadtree.cli.Main;
import io.nomadtree.client.Device;
import io.nomadtree.client.NodeReference;
import io.nomadtree.core.Limits;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.ReadRequest;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;

class ExportTest extends BulkTestBase {
  private final String copy = target + "-copy";

  @Test
  void createsFilesWithTreeDataForTheOwnerAlone() throws IOException {
    commitEdit(tx -> tx.ensure(NodeId.ROOT, target.substring(1)));
    Path outputDirectory = Files.createDirectory(directory.resolve("output"));
    assertExitCode(runOnCluster("backup", outputDirectory), 0);
    assertExitCode(runOnCluster("export", target, outputDirectory.resolve("tree.jsonl")), 0);

    try (Stream<Path> files = Files.list(outputDirectory)) {
      assertThat(files.filter(file -> !file.endsWith("manifest.sha256")))
          .hasSizeGreaterThan(2)
          .allSatisfy(
              file ->
                  assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                      .isEqualTo("rw-------"));
    }
  }

  @Test
  void importsSumThatIsLongerThanAnOperand() throws IOException {
    BigDecimal operand = new BigDecimal("9".repeat(Limits.MAX_DECIMAL_LENGTH));
    commitEdit(tx -> tx.add(tx.ensure(NodeId.ROOT, target.substring(1)), "total", operand));
    commitEdit(
        tx -> {
          tx.add(tx.resolve(target), "total", operand);
          BigDecimal lowest = new BigDecimal("-" + "9".repeat(Limits.MAX_DECIMAL_LENGTH - 1));
          NodeId child = tx.insert(tx.resolve(target), "child", Map.of("debt", lowest));
          tx.add(child, "debt", lowest);
          tx.add(child, "debt", BigDecimal.TEN.movePointLeft(Limits.MAX_DECIMAL_LENGTH - 2));
        });
    Path file = directory.resolve("tree.jsonl");
    assertExitCode(runOnCluster("export", target, file), 0);

    assertExitCode(runOnCluster("import", file, "--into", copy), 0);

    assertThat(describeSubtree(copy)).isEqualTo(describeSubtree(target));
  }

  @Test
  void syncsTheExportAndItsDirectory() throws IOException {
    commitEdit(tx -> tx.ensure(NodeId.ROOT, target.substring(1)));
    Path file = directory.resolve("tree.jsonl.gz");
    Path eventFile = directory.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      assertExitCode(runOnCluster("export", target, file), 0);
      recording.dump(eventFile);
    }

    assertThat(RecordingFile.readAllEvents(eventFile))
        .extracting(event -> event.getString("path"))
        .containsSubsequence(file.toString(), directory.toString());
  }

  @Test
  void writesIntoADirectoryThatItMayNotRead() throws Exception {
    commitEdit(tx -> tx.ensure(NodeId.ROOT, target.substring(1)));
    Path output = Files.createDirectory(directory.resolve("output"));
    Files.setPosixFilePermissions(output, PosixFilePermissions.fromString("-wx------"));

    runWithoutPrivileges("export", target, output.resolve("tree.jsonl").toString());

    assertThat(output.resolve("tree.jsonl")).isNotEmptyFile();
  }

  /** Runs a command in a process that file modes bind, also as root, and expects exit code 0. */
  private void runWithoutPrivileges(String... arguments) throws Exception {
    List<String> command = new ArrayList<>();
    if (System.getProperty("user.name").equals("root")) {
      command.addAll(List.of("setpriv", "--bounding-set=-dac_override,-dac_read_search"));
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-Xmx256m", "-cp", System.getProperty("java.class.path")));
    command.add(Main.class.getName());
    command.addAll(List.of(arguments));
    command.add("--cluster=" + clusterDirectory);
    Path log = directory.resolve("command.log");
    Process process =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    int exitCode = process.waitFor();
    String output = Files.readString(log);
    assumeFalse(output.startsWith("setpriv:"), "setpriv may not drop capabilities");
    assertThat(exitCode).as(output).isZero();
  }

  @Test
  void importsEqualTreeFromExportOfEarlierTimestamp() throws IOException {
    Path file = directory.resolve("tree.jsonl.gz");
    List<String> expected;
    try (Device device = openDevice()) {
      createTree(device);
      expected = describeSubtree(target);
      long timestamp =
          server.readPage(ReadRequest.newBuilder().setPath(target).build()).getTimestamp();
      device.transact(transaction -> transaction.delete(transaction.resolve(target + "/a")));
      syncDevice(device);

      assertExitCode(
          runOnCluster("export", target, file, "--timestamp", Timestamps.format(timestamp)), 0);
    }
    assertExitCode(runOnCluster("import", file, "--into", copy), 0);

    assertThat(describeSubtree(copy)).isEqualTo(expected).hasSize(6);
    long rootKey = server.resolvePath(copy).placementKey();
    assertThat(server.resolvePath(copy + "/a/orders").isEnsured()).isTrue();
    assertThat(server.resolvePath(copy + "/a").placementKey()).isNotEqualTo(rootKey);
    assertThat(server.resolvePath(copy + "/z").placementKey()).isEqualTo(rootKey);
  }

  @Test
  void copiesNodeThatExceedsOneInsertAndSubtreeOfSeveralPages() throws IOException {
    try (Device device = openDevice()) {
      device.transact(
          transaction -> {
            NodeId root = transaction.insert(NodeId.ROOT, target.substring(1), Map.of());
            NodeId wide = transaction.insert(root, "wide", Map.of());
            for (int i = 0; i <= Limits.MAX_FIELDS_PER_INSERT; i++) {
              transaction.set(wide, "field" + i, i);
              transaction.insert(root, "", Map.of("text", "x".repeat(500)));
            }
          });
      syncDevice(device);
      Path file = directory.resolve("tree.jsonl");

      assertExitCode(runOnCluster("export", target, file), 0);
      assertExitCode(runOnCluster("import", file, "--into", copy), 0);

      assertThat(describeSubtree(copy)).isEqualTo(describeSubtree(target));
    }
  }

  @Test
  void reportsTruncatedExportAndLiveReferenceWithoutTarget() throws IOException {
    Path file = directory.resolve("tree.jsonl");
    try (Device device = openDevice()) {
      createTree(device);
      assertExitCode(runOnCluster("export", target, file), 0);
      device.transact(transaction -> transaction.delete(transaction.resolve(target + "-outside")));
      syncDevice(device);
    }
    assertThat(assertExitCode(runOnCluster("import", file, "--into", copy), 1))
        .contains("tree.jsonl:2: field \"outside\" refers to node", "(errors: 1)");

    Files.write(file, Files.readAllLines(file).subList(0, 3));
    assertThat(assertExitCode(runOnCluster("import", file, "--into", copy, "--skip-bad-rows"), 1))
        .contains("the export is truncated");
    assertThat(readSubtree(copy)).isEmpty();
  }

  @Test
  void rejectsMissingPathAndKeepsExistingFile() throws IOException {
    Path file = writeFile("tree.jsonl", "earlier export");

    runOnCluster("export", target, file).assertFailure(1, target + " does not exist");
    runOnCluster("export", "/", file).assertFailure(1, "already exists");
    runOnCluster("export", "/", file, "--timestamp", "now").assertFailure(2, "--timestamp now");
    runOnCluster("import", file, "--into", target).assertFailure(1, "need --mapping");

    assertThat(file).hasContent("earlier export");
  }

  @Test
  void restoresEnsuredRootUnderItsName() throws IOException {
    Path file = directory.resolve("orders.jsonl");
    String orders = target + "/a/orders";
    try (Device device = openDevice()) {
      createTree(device);
    }
    List<String> expected = describeSubtree(orders);
    assertExitCode(runOnCluster("export", orders, file), 0);
    for (int attempt = 0; attempt < 2; attempt++) {
      runOnCluster("import", file, "--into", orders).assertFailure(1, "exists");
    }
    commitEdit(transaction -> transaction.delete(transaction.resolve(orders)));

    for (int attempt = 0; attempt < 2; attempt++) {
      assertExitCode(runOnCluster("import", file, "--into", orders), 0);
    }

    assertThat(server.resolvePath(orders).isEnsured()).isTrue();
    assertThat(describeSubtree(orders)).isEqualTo(expected);
  }

  @Test
  void importsEnsuredRootOnceTheRefusedTargetIsEmpty() throws IOException {
    Path file = directory.resolve("orders.jsonl");
    commitEdit(
        transaction ->
            transaction.insert(
                transaction.ensure(NodeId.ROOT, target.substring(1)), "order", Map.of()));
    assertExitCode(runOnCluster("export", target, file), 0);
    for (int attempt = 0; attempt < 2; attempt++) {
      runOnCluster("import", file, "--into", target).assertFailure(1, "exists");
    }
    commitEdit(transaction -> transaction.delete(transaction.resolve(target + "/order")));

    for (int attempt = 0; attempt < 2; attempt++) {
      assertExitCode(runOnCluster("import", file, "--into", target), 0);
    }

    assertThat(describeSubtree(target)).containsExactly(".", "./order");
  }

  /** Has references that are forward, cyclic, to the root and to a node outside the subtree. */
  private void createTree(Device device) {
    device.transact(
        transaction -> {
          String name = target.substring(1);
          NodeId outside = transaction.insert(NodeId.ROOT, name + "-outside", Map.of());
          NodeId root =
              transaction.insert(NodeId.ROOT, name, Map.of("outside", NodeReference.live(outside)));
          NodeId last =
              transaction.insert(
                  root,
                  "z",
                  Map.of("text", "é\n\"😀", "zip", "007", "price", new BigDecimal("0.10")));
          NodeId first =
              transaction.insert(
                  root, "a", Map.of("next", NodeReference.live(last)), Placement.SPREAD);
          transaction.set(last, "next", NodeReference.live(first));
          NodeId orders = transaction.ensure(first, "orders");
          transaction.set(orders, "open", true);
          transaction.insert(orders, "", Map.of("root", NodeReference.pinned(root)));
          transaction.insert(orders, "", Map.of("outside", NodeReference.pinned(outside)));
        });
    syncDevice(device);
  }
}
