package io.nomadtree.integration.device;

import static io.nomadtree.integration.faults.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.server.archive.ArchiveNames;
import io.nomadtree.server.cluster.ClusterOrigin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Nodes whose location is not, or is no longer, the cluster's archive. */
class ArchiveLocationTest extends RestoreTestBase {
  @Test
  void refusesTheFormerLocationAfterAMove() throws Exception {
    startCluster(createLayout(1, 1), ClusterOrigin.EMPTY);
    Path former = clusterDirectory.resolve("archive");
    waitUntil("a complete archive", () -> verifyArchive(former).exitCode() == 0);

    setArchive(Files.createDirectory(directory.resolve("later")));
    restartNode(1);
    waitUntil("the marker", () -> verifyArchive(former).errorOutput().contains("has moved"));
    verifyArchive(former).assertFailure(1, "has moved its archive");

    setArchive(former);
    restartNode(1);
    waitUntil("a complete archive", () -> verifyArchive(former).exitCode() == 0);
  }

  @Test
  void reportsTheAttachmentsThatAMoveHasLeftBehind() throws Exception {
    startWithAttachment();
    Path later = Files.createDirectory(directory.resolve("later"));

    setArchive(later);
    restartNode(1);

    waitUntil("the loss", () -> verifyArchive(later).errorOutput().contains("attachments: 1"));
    CommandResult.runCommand(
            "attachments",
            "copy",
            clusterDirectory.resolve("archive"),
            "--cluster",
            clusterDirectory)
        .assertSuccess();
    assertThat(verifyArchive(later).assertSuccess()).contains("Verified attachments: 1");
  }

  @Test
  @ExpectedToFail("the store loses the receipts together with the attachments")
  void reportsTheAttachmentsOfAnEmptiedArchive() throws Exception {
    startWithAttachment();
    Path archive = clusterDirectory.resolve("archive");

    cluster.killNode(1);
    Files.move(archive, directory.resolve("lost"));
    Files.createDirectory(archive);
    cluster.startNode(1);

    waitUntil("a base", () -> verifyArchive(archive).output().contains("Verified the archive"));
    assertThat(verifyArchive(archive).errorOutput()).contains("attachments: 1");
  }

  private void startWithAttachment() throws Exception {
    startCluster(createLayout(1, 1), ClusterOrigin.EMPTY);
    Path archive = clusterDirectory.resolve("archive");
    waitUntil("a complete archive", () -> verifyArchive(archive).exitCode() == 0);
    Path photo = Files.writeString(directory.resolve("photo"), "a photo");
    CommandResult.runCommand(
            "attachments", "put", "/", "photo", photo, "--cluster", clusterDirectory)
        .assertSuccess();
  }

  /** The root's leader would replace a missing header, so the store gets a foreign one. */
  @Test
  void confirmsNoAttachmentInAStoreWithoutTheClustersHeader() throws Exception {
    startCluster(createLayout(1, 1), ClusterOrigin.EMPTY);
    Path archive = clusterDirectory.resolve("archive");
    JsonDevice rep = openDevice("rep");
    rep.commit(
        "{'op':'attach','node':'/','field':'photo','file':'%s'}"
            .formatted(Files.writeString(directory.resolve("photo"), "a photo")));
    waitUntil("a complete archive", () -> verifyArchive(archive).exitCode() == 0);
    Path header = archive.resolve(ArchiveNames.getHeaderName(1));
    byte[] ownHeader = Files.readAllBytes(header);
    Files.writeString(header, "the header of a cluster with another key");

    JsonNode refused = rep.execute("{'command':'uploadAttachments','timeoutMillis':2000}");

    assertThat(refused.get("pending")).hasSize(1);
    assertThat(archive.resolve("attachments")).doesNotExist();

    Files.write(header, ownHeader);
    assertThat(rep.execute("{'command':'uploadAttachments'}").get("pending")).isEmpty();
  }

  private void setArchive(Path location) {
    CommandResult.runCommand(
            "cluster", "set-archive", "--data-dir", clusterDirectory, "--archive", location)
        .assertSuccess();
  }

  private void restartNode(int nodeId) throws IOException {
    cluster.killNode(nodeId);
    cluster.startNode(nodeId);
  }

  private CommandResult verifyArchive(Path location) {
    return CommandResult.runCommand(
        "restore", location, "--verify-only", "--cluster", clusterDirectory);
  }
}
