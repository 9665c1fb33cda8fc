package io.nomadtree.integration.device;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.integration.faults.Conditions;
import io.nomadtree.server.cluster.ClusterOrigin;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.objectstore.ObjectStoreLocation;
import io.nomadtree.server.objectstore.S3Server;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Attachments through a split, the loss of a node, backups, restores and an erasure. */
class AttachmentRestoreTest extends RestoreTestBase {
  @Test
  void outlastsFailuresAndRestoresUntilItIsErased() throws IOException {
    startCluster(createLayout(3, 2), ClusterOrigin.EMPTY);
    JsonDevice rep = openDevice("rep");
    rep.commit("{'op':'insert','parent':'/','name':'visit','placement':'spread'}");
    attach(rep, "first");
    runCommand("cluster", "split", "--shard", 1, "--key", "4000000000000000");
    cluster.killNode(cluster.findLeader(1));
    uploadAll(rep, 1);
    assertDownloads("first");
    assertThat(FileScanner.listFilesWithText(clusterDirectory, formatLine("first"))).isEmpty();
    Path backup = createBackup("backup");
    attach(rep, "second");
    uploadAll(rep, 1);

    // The new cluster has another archive. Only the device has the second attachment.
    restoreCluster(backup, createLayout(1, 1));
    assertDownloads("first");
    rep.sync();
    uploadAll(rep, 2);
    assertDownloads("second");

    Path archive = clusterDirectory.resolve("archive");
    runCommand("attachments", "put", "/visit", "third", writeFile("third"));
    replaceCluster(createLayout(1, 1));
    runCommand("restore", archive);
    List.of("first", "second", "third").forEach(this::assertDownloads);

    String report = runCommand("erase", "/visit", "--fields", "first", "--reason", "T-1", "--json");
    String id = Json.parse(report.getBytes(StandardCharsets.UTF_8)).get("id").asText();
    runCommand("erasures", "expire-archive", id);
    while (!runCommand("erasures", "show", id).contains(": erased at ")) {
      rep.sync();
    }
    assertThat(runCommand("attachments", "copy", backup)).contains("Copied attachments: 0");
    assertThat(FileScanner.listObjectsWithText(clusterDirectory, formatLine("first"))).isEmpty();
    assertThat(FileScanner.listFilesWithText(directory.resolve("rep"), formatLine("first")))
        .isEmpty();
    assertThat(FileScanner.listObjectsWithText(clusterDirectory, formatLine("second")))
        .isNotEmpty();
    assertThat(FileScanner.listFilesWithText(directory.resolve("rep"), formatLine("second")))
        .isNotEmpty();

    assertThat(runCommand("restore", backup, "--verify-only")).contains("Verified attachments: 1");
    Files.writeString(
        backup.resolve(FileScanner.listFilesWithText(backup, formatLine("first")).getFirst()), "x");
    CommandResult damaged = CommandResult.runCommand("restore", backup, "--verify-only");
    assertThat(damaged.errorOutput()).contains("is damaged", "damaged attachments: 1");
    assertThat(damaged.exitCode()).isOne();
  }

  @Test
  void refusesABackupThatLacksAnAttachment() throws IOException {
    startCluster(createLayout(1, 1), ClusterOrigin.EMPTY);
    runCommand(
        "attachments",
        "put",
        "/",
        "photo",
        Files.writeString(directory.resolve("photo"), "small photo"));
    Path backup = createBackup("backup");
    Files.delete(backup.resolve(FileScanner.listFilesWithText(backup, "small photo").getFirst()));

    CommandResult.runCommand("restore", backup, "--verify-only")
        .assertFailure(1, "is missing; --accept-loss");

    assertThat(runCommand("restore", backup, "--verify-only", "--accept-loss"))
        .contains("Lost: object attachments/");
  }

  @ParameterizedTest
  @CsvSource({"restore, false", "cluster promote, true"})
  void findsADamagedOrDeletedAttachmentBeforeTheSeal(String command, boolean isDeleted)
      throws Exception {
    startCluster(createLayout(1, 1), ClusterOrigin.EMPTY);
    runCommand(
        "attachments",
        "put",
        "/",
        "photo",
        Files.writeString(directory.resolve("photo"), "small photo"));
    Path archive = clusterDirectory.resolve("archive");
    Conditions.waitUntil(
        "a complete archive",
        () ->
            CommandResult.runCommand(
                        "restore", archive, "--verify-only", "--cluster", clusterDirectory)
                    .exitCode()
                == 0);
    replaceCluster(createLayout(1, 1));
    Path manifest = listFiles(archive.resolve("attachments")).getFirst();
    Files.writeString(manifest, "damaged");
    if (isDeleted) {
      Files.delete(manifest);
    }
    List<Path> files = listFiles(archive);
    List<Object> arguments = new ArrayList<>(List.of(command.split(" ", -1)));
    arguments.addAll(List.of(archive, "--cluster", clusterDirectory));

    assertThat(CommandResult.runCommand(arguments.toArray()).errorOutput())
        .contains("damaged attachments: 1; --accept-loss");

    assertThat(listFiles(archive)).isEqualTo(files);
    arguments.add("--accept-loss");
    assertThat(CommandResult.runCommand(arguments.toArray()).assertSuccess())
        .contains("Lost: object attachments/");
  }

  @Test
  void copiesToAnotherStoreWithTheSameLocation() throws Exception {
    try (S3Server former = new S3Server(Files.createDirectory(directory.resolve("former")));
        S3Server other = new S3Server(Files.createDirectory(directory.resolve("other")))) {
      ObjectStoreLocation source = former.getLocation("prod");
      startCluster(createLayout(1, 1), ClusterOrigin.EMPTY.withArchive(source));
      openDevice("rep").commit("{'op':'insert','parent':'/','name':'visit'}");
      runCommand("attachments", "put", "/visit", "photo", writeFile("photo"));
      cluster.close();
      startCluster(
          createLayout(1, 1), new ClusterOrigin(true, clusterDirectory, other.getLocation("prod")));

      runCommand(
          "restore",
          source.location(),
          "--s3-endpoint",
          source.s3Endpoint(),
          "--s3-credentials",
          source.s3CredentialsFile());

      assertDownloads("photo");
    }
  }

  @Test
  void setsNoValueOnAClusterWithoutArchive() throws IOException {
    hasArchive = false;
    startCluster(createLayout(1, 1), ClusterOrigin.EMPTY);

    CommandResult.runCommand(
            "attachments", "put", "/", "photo", writeFile("photo"), "--cluster", clusterDirectory)
        .assertFailure(1, "this node has no archive");

    assertThat(runCommand("tree", "/")).doesNotContain("photo");
  }

  private static List<Path> listFiles(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }

  private static String formatLine(String field) {
    return "the content of " + field;
  }

  private Path writeFile(String field) throws IOException {
    return Files.writeString(directory.resolve(field), formatLine(field).repeat(20_000));
  }

  private void attach(JsonDevice device, String field) throws IOException {
    device.commit(
        "{'op':'attach','node':'/visit','field':'%s','file':'%s'}"
            .formatted(field, writeFile(field)));
  }

  private static void uploadAll(JsonDevice device, int expectedCount) {
    JsonNode reply = device.execute("{'command':'uploadAttachments'}");
    assertThat(reply.get("pending")).isEmpty();
    assertThat(reply.get("storedCount").asInt()).isEqualTo(expectedCount);
  }

  private void assertDownloads(String field) {
    Path output = directory.resolve("output");
    runCommand("attachments", "get", "/visit", field, "--output", output);
    assertThat(output).hasSameBinaryContentAs(directory.resolve(field));
  }

  private String runCommand(Object... arguments) {
    return CommandResult.runCommand(
            Stream.concat(Stream.of(arguments), Stream.of("--cluster", clusterDirectory)).toArray())
        .assertSuccess();
  }
}
