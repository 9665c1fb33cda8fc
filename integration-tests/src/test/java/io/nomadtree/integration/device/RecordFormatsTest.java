package io.nomadtree.integration.device;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.core.Hashes;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.server.cluster.ClusterOrigin;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.server.cluster.LocalClusterOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Today's code reads data directory 4 and backup 3, which store partitions as records. Both
 * fixtures hold a partition whose early history was pruned, one with 150 orders, one with long
 * texts, 12,000 prices, a move, a delete, rules, and a transaction that broke them. The directory
 * is that of a killed node. The fixtures are never regenerated.
 */
class RecordFormatsTest {
  @TempDir Path directory;

  @Test
  void dataDirectoryKeepsSnapshotsFeedAndRules() throws IOException {
    Path clusterDirectory = FormatFixtures.extractCluster(4, directory.resolve("cluster"));
    try (LocalCluster _ =
        LocalCluster.start(clusterDirectory, LocalClusterOptions.createDefault())) {
      assertContent(clusterDirectory);
    }
  }

  @Test
  void backupKeepsSnapshotsFeedAndRules() throws IOException {
    Path backup = FormatFixtures.extract("backup-3", directory.resolve("backup"));
    Path clusterDirectory = directory.resolve("cluster");
    try (LocalCluster _ =
        LocalCluster.start(
            clusterDirectory, RestoreTestBase.createLayout(1, 2), new ClusterOrigin(true, null))) {
      CommandResult.runCommand("restore", backup, "--cluster", clusterDirectory).assertSuccess();
      assertContent(clusterDirectory);
    }
  }

  private void assertContent(Path clusterDirectory) throws IOException {
    JsonNode expected =
        JsonDevice.parse(
            Files.readString(
                FormatFixtures.extract("expected-4", directory).resolve("expected.json")));
    assertThat(expected.get("exportHashes")).hasSize(4);
    for (Map.Entry<String, JsonNode> snapshot : expected.get("exportHashes").properties()) {
      Path file = directory.resolve(snapshot.getKey() + ".jsonl");
      CommandResult.runCommand(
              "export",
              "--cluster",
              clusterDirectory,
              "--timestamp",
              snapshot.getKey(),
              "/data",
              file)
          .assertSuccess();
      assertThat(HexFormat.of().formatHex(Hashes.createSha256().digest(Files.readAllBytes(file))))
          .as("the export at %s", snapshot.getKey())
          .isEqualTo(snapshot.getValue().asText());
    }
    String feed =
        CommandResult.runCommand(
                "feed", "--cluster", clusterDirectory, "--from", expected.get("feedFrom").asText())
            .output();
    assertThat(feed.lines().map(line -> JsonDevice.parse(line).get("transaction")))
        .containsExactlyElementsOf(expected.get("feed"));
    assertThat(CommandResult.runCommand("rules", "show", "--cluster", clusterDirectory).output())
        .contains("/data/acme");
  }
}
