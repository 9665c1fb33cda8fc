package io.nomadtree.integration.device;

import static io.nomadtree.integration.faults.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.ServerClient;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.server.archive.ArchiveNames;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.cluster.ClusterOrigin;
import io.nomadtree.server.storage.DiskFaults;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Values that name an attachment whose content is missing. See docs/known-issues.md. */
class AttachmentKnownIssuesTest extends RestoreTestBase {
  private Path archive;
  private Path photo;

  @BeforeEach
  void startWithCompleteArchive() throws Exception {
    startCluster(createLayout(1, 1), ClusterOrigin.EMPTY);
    archive = clusterDirectory.resolve("archive");
    photo = Files.writeString(directory.resolve("photo"), "a photo");
    waitUntil("a complete archive", () -> verifyArchive().exitCode() == 0);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void reportsTheAttachmentsThatAnEarlierCopyOfTheArchiveLacks() throws Exception {
    Path copy = directory.resolve("copy");
    cluster.killNode(1);
    DiskFaults.copyDirectory(archive, copy);
    cluster.startNode(1);
    putAttachment("photo", photo).assertSuccess();

    cluster.killNode(1);
    Files.move(archive, directory.resolve("lost"));
    Files.move(copy, archive);
    cluster.startNode(1);
    // An archived commit proves that the cluster has repaired the log.
    Path signature = Files.writeString(directory.resolve("signature"), "a signature");
    waitUntil(
        "an archived commit", () -> putAttachment("signature", signature).errorOutput().isEmpty());

    assertThat(verifyArchive().errorOutput()).contains("attachments: 1");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void putKeepsTheFormerAttachmentUntilItHasUploadedTheNewOne() throws Exception {
    String former = putAttachment("photo", photo).assertSuccess().strip();
    Path replacement = Files.writeString(directory.resolve("replacement"), "another photo");
    // A node confirms no upload to a store with a foreign header.
    Files.writeString(archive.resolve(ArchiveNames.getHeaderName(1)), "another cluster's header");
    assertThat(readPhotoField()).isEqualTo(former);

    Thread put = Thread.ofPlatform().start(() -> putAttachment("photo", replacement));
    try {
      waitUntil(
          "a new value or the command's end",
          () -> !put.isAlive() || !readPhotoField().equals(former));
    } finally {
      put.interrupt();
      put.join();
    }

    assertThat(readPhotoField()).isEqualTo(former);
  }

  private CommandResult putAttachment(String field, Path file) {
    return CommandResult.runCommand(
        "attachments", "put", "/", field, file, "--cluster", clusterDirectory);
  }

  private String readPhotoField() {
    try (ServerClient server =
        new ServerClient(createOptions(Principal.createAdministrator("office")))) {
      ReadRequest request = ReadRequest.newBuilder().setPath("/").build();
      return server.readPage(request).getNodes(0).getFields(0).getValue().getText();
    }
  }

  private CommandResult verifyArchive() {
    return CommandResult.runCommand(
        "restore", archive, "--verify-only", "--cluster", clusterDirectory);
  }
}
