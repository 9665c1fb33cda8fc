package io.nomadtree.integration.office;

import static io.nomadtree.integration.commands.CommandResult.runCommand;
import static io.nomadtree.integration.office.OfficeTestBase.assertFails;
import static io.nomadtree.integration.office.OfficeTestBase.formatInsert;
import static io.nomadtree.integration.office.OfficeTestBase.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.server.archive.ArchiveNames;
import io.nomadtree.server.archive.ArchiveSettings.GatePolicy;
import io.nomadtree.server.cluster.ClusterDirectory;
import io.nomadtree.server.cluster.ClusterOrigin;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.server.cluster.LocalClusterOptions;
import io.nomadtree.server.node.NodeConfiguration;
import io.nomadtree.server.objectstore.ObjectStoreLocation;
import io.nomadtree.server.runtime.JsonFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The replies, the feed and the status of a real node whose archive directory comes and goes. */
@Timeout(300)
final class ArchiveGateTest {
  private static final LocalClusterOptions OPTIONS =
      LocalClusterOptions.createDefault().withNodeCount(1).withShardCount(2);

  @TempDir Path directory;
  private LocalCluster cluster;
  private ApiCaller admin;

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void reportsEachUnarchivedWriteAndKeepsItFromTheFeed() throws Exception {
    startCluster(ClusterOrigin.EMPTY);
    assertThat(insertNode("first").get("archived").booleanValue()).isTrue();
    String failed =
        admin.transact("taken", formatInsert("/", "first", "{}")).get("transaction").asText();

    moveArchive("archive", "unmounted");

    assertThat(
            List.of(
                insertNode("second"),
                insertNode("second"),
                admin.post("/v1/inbox/dismiss", "{'transaction':'%s'}", failed),
                admin.post("/v1/rules/set", "{'rules':[]}"),
                admin.post("/v1/tokens/end", "{'subject':'thief'}"),
                admin.post("/v1/devices/update", "{'subject':'thief','action':'REVOKE'}"),
                admin.post("/v1/archive/wait", "{}")))
        .allMatch(reply -> !reply.get("archived").booleanValue());
    assertThat(countFeedEvents()).isEqualTo(2);
    assertThat(runCommand("devices", "revoke", "rep", "--cluster", directory).errorOutput())
        .contains("the archive does not hold this change yet");
    assertThat(printStatus()).contains("Warning: archiving fails");

    moveArchive("unmounted", "archive");

    waitUntil(() -> insertNode("second").get("archived").booleanValue());
    assertThat(countFeedEvents()).isEqualTo(5);
  }

  @Test
  void failsAWriteUntilARequiredArchiveHoldsIt() throws IOException {
    startCluster(ClusterOrigin.EMPTY);
    cluster.close();
    ClusterDirectory.open(directory)
        .editArchive(archive -> archive.withGate(new GatePolicy(true, false, true)));
    startCluster(ClusterOrigin.EMPTY);

    moveArchive("archive", "unmounted");
    assertFails(() -> insertNode("first"), "UNAVAILABLE", "the archive does not hold it yet");
    assertFails(
        () ->
            admin.post("/v1/consumers/create", "{'name':'erp','subject':'erp','from':'earliest'}"),
        "UNAVAILABLE",
        "the archive does not hold it yet");

    moveArchive("unmounted", "archive");
    assertThat(insertNode("first").get("archived").booleanValue()).isTrue();
    assertThat(countFeedEvents()).isEqualTo(1);

    moveArchive("archive", "unmounted");
    assertFails(
        () ->
            admin.post(
                "/v1/erasures/create", "{'node':'/first','reason':'T-1','idempotencyKey':'T-1'}"),
        "UNAVAILABLE",
        "the archive does not hold it yet");
  }

  /** The root's leader would replace a missing header, so the store gets a foreign one. */
  @Test
  void listsNoAttachmentsForABackupFromAnotherStore() throws Exception {
    startCluster(ClusterOrigin.EMPTY);
    Path header = directory.resolve("archive").resolve(ArchiveNames.getHeaderName(1));
    waitUntil(() -> Files.exists(header));
    Files.writeString(header, "the header of a cluster with another key");

    assertFails(
        () -> admin.withoutResends().post("/v1/attachments/objects", "{'list':'attachments/'}"),
        "UNAVAILABLE",
        "check its mount");
  }

  @Test
  void servesNoAttachmentFromAStandbyButBacksUpAReplacedCluster(@TempDir Path secondSite)
      throws Exception {
    startCluster(ClusterOrigin.EMPTY);
    insertNode("first");
    Path file = Files.writeString(secondSite.resolve("photo"), "photo");
    runCommand("attachments", "put", "/first", "photo", file, "--cluster", directory)
        .assertSuccess();
    String value = admin.get("/v1/tree?node=/first").at("/node/fields/photo").asText();
    Path archive = directory.resolve("archive");
    Path standbyDirectory = secondSite.resolve("standby");
    ClusterOrigin origin =
        new ClusterOrigin(true, directory, ObjectStoreLocation.ofDirectory(archive));
    try (LocalCluster standby = LocalCluster.start(standbyDirectory, OPTIONS, origin)) {
      ApiCaller caller =
          new ApiCaller(standby.getUrls().getFirst(), standby.getAdministratorToken(), "/")
              .withoutResends();
      assertFails(
          () -> caller.post("/v1/attachments/download", "{'attachment':'%s'}", value),
          "UNAVAILABLE",
          "once its restore has finished");
      assertFails(
          () -> caller.post("/v1/attachments/objects", "{'list':'attachments/'}"),
          "UNAVAILABLE",
          "once its restore has finished");

      runCommand("cluster", "promote", archive, "--cluster", standbyDirectory).assertSuccess();
    }

    waitUntil(
        () ->
            runCommand("cluster", "status", "--cluster", directory)
                .output()
                .contains("has replaced this cluster"));
    assertFails(
        () -> admin.post("/v1/attachments/download", "{'attachment':'%s'}", value),
        "UNAVAILABLE",
        "has replaced this cluster");
    assertThat(
            runCommand("backup", secondSite.resolve("backup"), "--cluster", directory)
                .assertSuccess())
        .contains("Copied attachments: 1");
  }

  @Test
  void turnsTheArchiveOnForAConfigurationWithoutOne() throws Exception {
    startCluster(ClusterOrigin.EMPTY.withArchive(null));
    cluster.close();
    Path file = ClusterDirectory.open(directory).getConfigurationFile(1);
    JsonFiles.write(file, JsonFiles.read(file, NodeConfiguration.class).withArchive(null));
    startCluster(ClusterOrigin.EMPTY);
    assertThat(insertNode("first").has("archived")).isFalse();
    assertThat(printStatus()).contains("Warning: the cluster has no archive");
    cluster.close();

    runCommand(
            "cluster",
            "set-archive",
            "--data-dir",
            directory,
            "--archive",
            directory.resolve("archive"))
        .assertSuccess();
    startCluster(ClusterOrigin.EMPTY);

    waitUntil(() -> insertNode("second").get("archived").booleanValue());
    assertThat(countFeedEvents()).isEqualTo(2);
    assertThat(printStatus()).contains("Archive ").doesNotContain("Warning");
  }

  private void startCluster(ClusterOrigin origin) throws IOException {
    cluster = LocalCluster.start(directory, OPTIONS, origin);
    admin =
        new ApiCaller(cluster.getUrls().getFirst(), cluster.getAdministratorToken(), "/")
            .withoutResends();
  }

  private JsonNode insertNode(String name) {
    return admin.transact(name, formatInsert("/", name, "{}"));
  }

  private int countFeedEvents() {
    return admin.get("/v1/feed").get("events").size();
  }

  private String printStatus() {
    return runCommand("cluster", "status", "--cluster", directory).assertSuccess();
  }

  private void moveArchive(String source, String target) throws IOException {
    Files.move(directory.resolve(source), directory.resolve(target));
  }
}
