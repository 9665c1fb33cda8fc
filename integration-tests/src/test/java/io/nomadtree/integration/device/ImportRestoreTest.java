package io.nomadtree.integration.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.client.ServerClient;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.importer.InterceptedImport;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.WaitForArchiveRequest;
import io.nomadtree.protocol.WaitForArchiveResponse;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.cluster.ClusterOrigin;
import io.nomadtree.server.cluster.LocalClusterOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ImportRestoreTest extends RestoreTestBase {
  private static final int ROW_COUNT = 5000;

  private Path mapping;

  @Test
  void stopsAtARestoreAndResumesAfterIt() throws IOException {
    LocalClusterOptions layout = createLayout(1, 2).withReplicaCount(1);
    startCluster(layout, new ClusterOrigin(false, null));
    writeInput();
    InterceptedImport.UploadCallback loseSecondBatch =
        uploadNumber -> {
          if (uploadNumber == 3) {
            createBackup("backup");
          } else if (uploadNumber == 4) {
            restoreCluster(directory.resolve("backup"), layout);
          }
        };

    assertThatThrownBy(
            () ->
                InterceptedImport.runImport(
                    createOptions(Principal.createAdministrator("admin")),
                    Stream.of(directory, "--mapping", mapping, "--into", "/sales"),
                    loseSecondBatch))
        .hasMessageContaining("restored from a backup");

    assertImportResumes();
  }

  @Test
  void resumesAfterATailHasReplayedItsTransactions() throws IOException {
    LocalClusterOptions layout = createLayout(1, 2).withReplicaCount(1);
    startCluster(layout, ClusterOrigin.EMPTY);
    writeInput();
    String cut =
        openDevice("office")
            .commit(ClusterTestBase.formatInsert("/", "before", "{}"))
            .get("commitTimestamp")
            .asText();
    assertThatThrownBy(
            () ->
                InterceptedImport.runImport(
                    createOptions(Principal.createAdministrator("admin")),
                    Stream.of(directory, "--mapping", mapping, "--into", "/sales"),
                    uploadNumber -> {
                      if (uploadNumber == 4) {
                        throw new IllegalStateException("interrupted");
                      }
                    }))
        .hasMessageContaining("interrupted");
    createServerClient()
        .send(
            "/v1/archive/wait",
            WaitForArchiveRequest.getDefaultInstance(),
            WaitForArchiveResponse.parser());
    Path archive = clusterDirectory.resolve("archive");
    replaceCluster(layout);

    CommandResult.runCommand(
            "restore", archive, "--at", cut, "--replay", "--cluster", clusterDirectory)
        .assertSuccess();

    assertImportResumes();
  }

  private void writeInput() throws IOException {
    mapping =
        Files.writeString(
            directory.resolve("mapping.json"),
            """
            {"tables": [{"file": "rows.csv", "columns": {"id": "text"}, "nodes": [{"path": ["rows"]}]}]}
            """);
    Files.writeString(
        directory.resolve("rows.csv"),
        IntStream.range(0, ROW_COUNT)
            .mapToObj(String::valueOf)
            .collect(Collectors.joining("\n", "id\n", "")));
  }

  private void assertImportResumes() throws IOException {
    CommandResult result =
        CommandResult.runCommand(
            "import",
            directory,
            "--mapping",
            mapping,
            "--into",
            "/sales",
            "--cluster",
            clusterDirectory);
    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
    try (ServerClient server =
        new ServerClient(ClientOptions.of(cluster.getUrls(), cluster.getAdministratorToken()))) {
      assertThat(server.readSubtree(ReadRequest.newBuilder().setPath("/sales/rows").build()))
          .hasSize(ROW_COUNT + 1);
    }
  }
}
