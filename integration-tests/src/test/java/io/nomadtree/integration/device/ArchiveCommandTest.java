package io.nomadtree.integration.device;

import static io.nomadtree.integration.commands.CommandResult.runCommand;
import static io.nomadtree.integration.faults.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.cli.Main;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.server.auth.ClusterKey;
import io.nomadtree.server.cluster.ClusterOrigin;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.server.cluster.LocalClusterOptions;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.objectstore.ObjectStoreLocation;
import io.nomadtree.server.objectstore.S3Server;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** {@code restore} with an archive as its source. */
class ArchiveCommandTest extends RestoreTestBase {
  private static final LocalClusterOptions LAYOUT = createLayout(1, 2);
  private static final String RULES =
      """
      {"rules": [{"name": "no debt", "path": "/stock/*", "fields": {"available": {"min": 0}}}]}
      """;

  @Test
  void needsTheArchivesKey() throws Exception {
    startCluster(LAYOUT, ClusterOrigin.EMPTY);
    insertNode("a");
    Path archive = clusterDirectory.resolve("archive");
    Path keyFile = clusterDirectory.resolve("archive.key");
    Path otherKeyFile = directory.resolve("other.key");
    ClusterKey.generate().write(otherKeyFile);

    runCommand("restore", archive, "--verify-only").assertFailure(2, "the archive is encrypted");
    runCommand("restore", archive, "--verify-only", "--archive-key", otherKeyFile)
        .assertFailure(1, "was encrypted with another archive key");
    assertThat(
            runCommand("restore", archive, "--verify-only", "--archive-key", keyFile)
                .assertSuccess())
        .startsWith("Verified the archive up to timestamp ");
  }

  @Test
  void restoresToAnInstant() throws Exception {
    startCluster(LAYOUT, ClusterOrigin.EMPTY);
    insertNode("kept");
    insertNode("lost");
    JsonNode events = createApi().get("/v1/feed", Map.of()).get("events");
    Path archive = clusterDirectory.resolve("archive");
    replaceCluster(LAYOUT);

    runCommand("restore", archive, "--at", "yesterday", "--cluster", clusterDirectory)
        .assertFailure(2, "is neither 16 hexadecimal digits nor an instant");
    runCommand(
            "restore",
            archive,
            "--at",
            events.at("/1/time").asText(),
            "--cluster",
            clusterDirectory)
        .assertSuccess();

    assertThat(listNames()).containsExactly("kept");
  }

  @Test
  void keepsConsumersIdempotencyKeysAndRulesAtTheLatestCut() throws Exception {
    startCluster(LAYOUT, ClusterOrigin.EMPTY);
    JsonNode verdict = insertNode("a");
    createApi()
        .post("/v1/consumers/create", Json.createObject().put("name", "erp").put("from", "latest"));
    Path rules = Files.writeString(directory.resolve("rules.json"), RULES);
    runCommand("rules", "set", rules, "--cluster", clusterDirectory).assertSuccess();
    String shownRules = runCommand("rules", "show", "--cluster", clusterDirectory).output();
    Path archive = clusterDirectory.resolve("archive");

    restoreCluster(archive, LAYOUT);

    assertThat(insertNode("a").get("timestamp")).isEqualTo(verdict.get("timestamp"));
    assertThat(runCommand("rules", "show", "--cluster", clusterDirectory).output())
        .isEqualTo(shownRules)
        .contains("no debt");
    List<JsonNode> lines =
        runCommand("feed", "--consumer", "erp", "--cluster", clusterDirectory)
            .assertSuccess()
            .lines()
            .map(JsonDevice::parse)
            .toList();
    assertThat(lines).hasSize(2);
    assertThat(lines.getFirst().has("lostAfter")).isTrue();
    assertThat(
            runCommand("feed", "--consumer", "erp", "--cluster", clusterDirectory).assertSuccess())
        .isEmpty();
  }

  @Test
  void promotesAStandbyWhileItsSourceStillRuns() throws Exception {
    startCluster(LAYOUT, ClusterOrigin.EMPTY);
    insertNode("before");
    Path archive = clusterDirectory.resolve("archive");
    Path standbyDirectory = directory.resolve("standby");
    ClusterOrigin origin = new ClusterOrigin(true, clusterDirectory);
    ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    try (LocalCluster standby = LocalCluster.start(standbyDirectory, LAYOUT, origin)) {
      StringWriter progress = new StringWriter();
      Future<Integer> follower =
          threads.submit(
              () ->
                  Main.createCommandLine()
                      .setOut(new PrintWriter(progress))
                      .execute(
                          "cluster",
                          "standby",
                          archive.toString(),
                          "--cluster",
                          standbyDirectory.toString()));
      waitUntil("the first cut", () -> progress.toString().contains("has the archive up to"));
      insertNode("during");
      insertNode("last");
      Path photo = attachFile("last");

      String output =
          runCommand("cluster", "promote", archive, "--cluster", standbyDirectory).assertSuccess();

      assertThat(output).contains("Promoted as epoch ");
      JsonNode tree = new JsonClient(standby.getEndpoint()).get("/v1/tree", Map.of("node", "/"));
      assertThat(tree.at("/node/children").findValuesAsText("name"))
          .containsExactly("before", "during", "last");
      assertThat(follower.get()).isZero();
      assertAttached("last", photo, standbyDirectory);
    } finally {
      threads.shutdownNow();
    }
  }

  @Test
  void archivesToS3AndRestoresTwiceFromIt() throws Exception {
    try (S3Server server = new S3Server(Files.createDirectory(directory.resolve("s3")))) {
      ObjectStoreLocation archive = server.getLocation("prod");
      startCluster(LAYOUT, ClusterOrigin.EMPTY.withArchive(archive));
      for (String name : List.of("first", "second")) {
        insertNode(name);
        Path photo = attachFile(name);
        cluster.killNode(1);
        cluster.close();
        startCluster(LAYOUT, new ClusterOrigin(true, clusterDirectory, archive));

        runCommand(
                "restore",
                archive.location(),
                "--s3-endpoint",
                archive.s3Endpoint(),
                "--s3-credentials",
                archive.s3CredentialsFile(),
                "--cluster",
                clusterDirectory)
            .assertSuccess();
        assertAttached(name, photo, clusterDirectory);
      }

      assertThat(listNames()).containsExactly("first", "second");
    }
  }

  /** The file has several parts. */
  private Path attachFile(String name) throws IOException {
    Path file = Files.writeString(directory.resolve(name + ".jpg"), name.repeat(100_000));
    runCommand("attachments", "put", "/" + name, "photo", file, "--cluster", clusterDirectory)
        .assertSuccess();
    return file;
  }

  private void assertAttached(String name, Path expected, Path targetDirectory) {
    Path copy = directory.resolve("copy.jpg");
    runCommand("attachments", "get", "/" + name, "photo", "-o", copy, "--cluster", targetDirectory)
        .assertSuccess();
    assertThat(copy).hasSameBinaryContentAs(expected);
  }

  /** Repeats the request until the archive has its commit, and returns the reply. */
  private JsonNode insertNode(String name) throws Exception {
    JsonNode request =
        JsonDevice.parse(
            """
            {"idempotencyKey":"%s","operations":[{"op":"insert","parent":"/","name":"%s"}]}
            """
                .formatted(name, name));
    waitUntil(
        "the archive", () -> createApi().post("/v1/transact", request).get("archived").asBoolean());
    return createApi().post("/v1/transact", request);
  }

  private JsonClient createApi() throws Exception {
    return new JsonClient(cluster.getEndpoint());
  }

  private List<String> listNames() {
    return createServerClient().readSubtree(ReadRequest.newBuilder().setPath("/").build()).stream()
        .skip(1)
        .map(Node::getName)
        .toList();
  }
}
