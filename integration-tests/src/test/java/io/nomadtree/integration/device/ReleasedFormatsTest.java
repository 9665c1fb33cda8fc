package io.nomadtree.integration.device;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.Message;
import com.sun.net.httpserver.HttpServer;
import io.nomadtree.client.Device;
import io.nomadtree.client.ServerClient;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.cluster.ClusterOrigin;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.server.cluster.LocalClusterOptions;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.json.TransactionJson;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Today's code reads every {@linkplain FormatFixtures released format}, with the same content. */
class ReleasedFormatsTest {
  private static final Principal REP =
      new Principal("rep", false, List.of("/prices"), List.of("/west"), List.of("/stock"));

  @TempDir Path directory;
  private JsonNode expected;

  @BeforeEach
  void readExpectedContent() throws IOException {
    Path file = FormatFixtures.extract("expected-1", directory).resolve("expected.json");
    expected = JsonDevice.parse(Files.readString(file));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void dataDirectoryKeepsHistoryVerdictsAndDevices(int formatVersion) throws IOException {
    Path clusterDirectory =
        FormatFixtures.extractCluster(formatVersion, directory.resolve("cluster"));
    try (LocalCluster cluster =
        LocalCluster.start(clusterDirectory, LocalClusterOptions.createDefault())) {
      assertClusterContent(cluster, /* hasPackedNodes= */ formatVersion >= 3);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void backupKeepsHistoryVerdictsAndDevices(int formatVersion) throws IOException {
    Path backup = FormatFixtures.extract("backup-" + formatVersion, directory.resolve("backup"));
    Path clusterDirectory = directory.resolve("cluster");
    try (LocalCluster cluster =
        LocalCluster.start(
            clusterDirectory, RestoreTestBase.createLayout(1, 4), new ClusterOrigin(true, null))) {
      CommandResult.runCommand("restore", backup, "--cluster", clusterDirectory).assertSuccess();
      assertClusterContent(cluster, /* hasPackedNodes= */ formatVersion >= 2);
    }
  }

  /** Commit 9282ed7 wrote this backup and device store, and decided the JSON request. */
  @Test
  void secondReleaseKeepsPendingWorkAndIdempotencyKeys() throws Exception {
    Path files = FormatFixtures.extract("release-2", directory.resolve("files"));
    Path clusterDirectory = directory.resolve("cluster");
    try (LocalCluster cluster =
        LocalCluster.start(
            clusterDirectory, RestoreTestBase.createLayout(1, 3), new ClusterOrigin(true, null))) {
      CommandResult.runCommand("restore", files.resolve("backup"), "--cluster", clusterDirectory)
          .assertSuccess();

      JsonNode request = JsonDevice.parse(Files.readString(files.resolve("request.json")));
      assertThat(
              new JsonClient(cluster.getEndpoint())
                  .post("/v1/transact", request)
                  .<ObjectNode>deepCopy()
                  .<JsonNode>without("archived"))
          .isEqualTo(JsonDevice.parse(Files.readString(files.resolve("verdict.json"))));

      try (JsonDevice rep = openDevice("files/store", cluster, cluster.getAdministratorToken())) {
        assertThat(rep.getField("/acme/synced", "note")).isEqualTo("\"é\"");
        rep.syncCommit();
        assertThat(rep.getChildNames("/acme")).containsExactly("pending", "synced");
        assertThat(rep.getField("/acme", "total")).isEqualTo("11.50");
      }
    }
  }

  /** Commit 6cee6fea decided the JSON request, pruned its operations, and wrote this backup. */
  @Test
  void resendReturnsTheNodesOfATransactionThatTheSecondReleaseHasPruned() throws Exception {
    Path files = FormatFixtures.extract("release-2-pruned", directory.resolve("files"));
    Path clusterDirectory = directory.resolve("cluster");
    try (LocalCluster cluster =
        LocalCluster.start(
            clusterDirectory, RestoreTestBase.createLayout(1, 1), new ClusterOrigin(true, null))) {
      CommandResult.runCommand("restore", files.resolve("backup"), "--cluster", clusterDirectory)
          .assertSuccess();

      JsonNode request = JsonDevice.parse(Files.readString(files.resolve("request.json")));
      assertThat(
              new JsonClient(cluster.getEndpoint())
                  .post("/v1/transact", request)
                  .<ObjectNode>deepCopy()
                  .<JsonNode>without("archived"))
          .isEqualTo(JsonDevice.parse(Files.readString(files.resolve("verdict.json"))));
    }
  }

  @Test
  void updatesAClusterThatTheSecondReleaseHasRestored() throws Exception {
    Path mapping =
        Files.writeString(
            directory.resolve("mapping.json"),
            """
            {"tables": [{"file": "rows.csv", "columns": {"id": "text", "city": "text"}, "nodes": [{"name": "{id}"}]}]}
            """);
    Files.writeString(directory.resolve("rows.csv"), "id,city\nacme,B\n");
    try (LocalCluster _ = startRestoredCluster()) {
      CommandResult result =
          CommandResult.runCommand(
              "import",
              directory,
              "--mapping=" + mapping,
              "--into=/",
              "--update",
              "--cluster=" + directory.resolve("cluster"));

      assertThat(result.output()).as(result.errorOutput()).contains("changed fields: 1");
    }
  }

  @Test
  void resendReturnsNullOnlyForAPrunedNodeThatItCannotIdentify() throws Exception {
    JsonNode reply = resendPrunedRequest();

    assertThat(reply.get("unknownLabels")).extracting(JsonNode::asText).containsExactly("unnamed");
    assertThat(reply.get("nodes"))
        .isEqualTo(readClusterFile("verdict.json").withObject("/nodes").putNull("unnamed"));
  }

  private JsonNode resendPrunedRequest() throws Exception {
    try (LocalCluster cluster = startRestoredCluster()) {
      return new JsonClient(cluster.getEndpoint())
          .post("/v1/transact", readClusterFile("request.json"));
    }
  }

  private JsonNode readClusterFile(String name) throws IOException {
    return JsonDevice.parse(Files.readString(directory.resolve("cluster").resolve(name)));
  }

  /** Commit 6cee6fea restored it, decided and pruned the JSON request, and then served a sync. */
  private LocalCluster startRestoredCluster() throws IOException {
    return LocalCluster.start(
        FormatFixtures.extractCluster("release-2-restored", directory.resolve("cluster")),
        LocalClusterOptions.createDefault());
  }

  @Test
  void serverAnswersRecordedSyncRequest() throws Exception {
    Path clusterDirectory = FormatFixtures.extractCluster(1, directory.resolve("cluster"));
    Path messages = FormatFixtures.extract("protocol-1", directory);
    try (LocalCluster cluster =
            LocalCluster.start(clusterDirectory, LocalClusterOptions.createDefault());
        HttpClient client = HttpClient.newHttpClient()) {
      HttpRequest request =
          HttpRequest.newBuilder(URI.create(cluster.getUrl(1) + "/v1/sync"))
              .header("Authorization", "Bearer " + issueToken(cluster, REP))
              .header("Content-Type", "application/x-protobuf")
              .POST(HttpRequest.BodyPublishers.ofFile(messages.resolve("sync-request.bin")))
              .build();
      byte[] reply = client.send(request, HttpResponse.BodyHandlers.ofByteArray()).body();

      assertThat(summarizeReply(reply))
          .isNotEmpty()
          .isEqualTo(summarizeReply(Files.readAllBytes(messages.resolve("sync-reply.bin"))));
    }
  }

  @Test
  void deviceStoreKeepsItsStateAndAppliesRecordedSyncReply() throws IOException {
    byte[] reply =
        Files.readAllBytes(
            FormatFixtures.extract("protocol-1", directory).resolve("sync-reply.bin"));
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/v1/sync",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          exchange.getResponseHeaders().set("Content-Type", "application/x-protobuf");
          exchange.sendResponseHeaders(200, reply.length);
          exchange.getResponseBody().write(reply);
          exchange.close();
        });
    server.start();
    String url = "http://" + "127.0.0.1" + ":" + server.getAddress().getPort();
    try (JsonDevice rep = openRep(ClientOptions.of(List.of(url), "unused"))) {
      assertThat(rep.read("/")).isEqualTo(expected.get("deviceView"));
      assertThat(rep.device().getPendingTransactions())
          .extracting(transaction -> transaction.getMetadata().getBusinessKey())
          .containsExactly("pending-order", "pending-conflict");
      assertThat(rep.device().getRefusals())
          .extracting(refusal -> refusal.getTransaction().getMetadata().getBusinessKey())
          .containsExactly("refused-open");

      rep.sync();

      assertThat(rep.read("/")).isEqualTo(expected.get("deviceViewAfterSync"));
    } finally {
      server.stop(0);
    }
  }

  /** Ana and then ben have synced this store, and each has queued an order. */
  @Test
  void deviceStoreOfFormat2KeepsTheWorkOfEachSubject() throws IOException {
    Path store = FormatFixtures.extract("device-store-2", directory.resolve("tablet"));
    for (String subject : List.of("ben", "ana")) {
      byte[] claims = "{\"sub\":\"%s\"}".formatted(subject).getBytes(StandardCharsets.UTF_8);
      String token = "." + Base64.getUrlEncoder().encodeToString(claims) + ".";
      try (JsonDevice rep =
          new JsonDevice(Device.open(store, ClientOptions.of(List.of(), token)), "")) {
        assertThat(rep.getField("/acme", "total")).isEqualTo("11.50");
        assertThat(rep.getChildNames("/acme")).containsExactly(subject);
        assertThat(rep.device().getPendingTransactions())
            .extracting(transaction -> transaction.getMetadata().getBusinessKey())
            .containsExactly(subject + "-order");
      }
    }
  }

  private void assertClusterContent(LocalCluster cluster, boolean hasPackedNodes)
      throws IOException {
    try (JsonDevice office = openDevice("office", cluster, cluster.getAdministratorToken())) {
      assertThat(expected.get("snapshots").properties())
          .hasSize(7)
          .allSatisfy(
              snapshot ->
                  assertThat(office.readAt("/", snapshot.getKey())).isEqualTo(snapshot.getValue()));
      if (hasPackedNodes) {
        office.execute("{'command':'subscribe','paths':['/']}");
        office.sync();
        assertThat(office.getField("/packed", "count")).isEqualTo("1");
        assertThat(office.getField("/packed/é", "count")).isEqualTo("2");
        assertThat(office.getField("/sibling", "note")).isEqualTo("\"y\"");
      }
    }
    List<JsonNode> transactions = findTransactions(cluster, /* isUnresolvedOnly= */ false);
    if (hasPackedNodes) {
      assertThat(transactions.getLast().get("operations")).hasSize(3);
      transactions = transactions.subList(0, transactions.size() - 1);
    }
    for (String key : List.of("transaction", "operations", "verdict", "author")) {
      assertThat(transactions.stream().map(transaction -> transaction.get(key)))
          .containsExactlyElementsOf(
              expected.get("transactions").valueStream().map(stored -> stored.get(key)).toList());
    }
    assertThat(findTransactions(cluster, /* isUnresolvedOnly= */ true))
        .extracting(transaction -> transaction.at("/metadata/businessKey").asText())
        .containsExactly("refused-open");

    Principal revoked = new Principal("stolen", false, List.of("/"), List.of(), List.of());
    try (JsonDevice stolen = openDevice("stolen", cluster, issueToken(cluster, revoked))) {
      assertThat(stolen.send("{'command':'sync'}").at("/error/code").asText())
          .isEqualTo("DEVICE_REVOKED");
    }

    // Without write grants in the token, only those recorded with the pin allow the order.
    Principal reader = new Principal("rep", false, List.of("/"), List.of(), List.of());
    try (JsonDevice rep =
        openRep(ClientOptions.of(cluster.getUrls(), issueToken(cluster, reader)))) {
      assertThat(rep.sync())
          .extracting(verdict -> verdict.get("status").asText())
          .containsExactly("committed", "refused");
      assertThat(rep.getField("/west/acme", "balance")).isEqualTo("108.75");
      assertThat(rep.getChildNames("/west/acme/orders")).containsExactly("o1", "o4");
    }
  }

  private JsonDevice openRep(ClientOptions options) throws IOException {
    Path store = FormatFixtures.extract("device-store-1", directory.resolve("rep"));
    return new JsonDevice(Device.open(store, options), "");
  }

  private JsonDevice openDevice(String storeName, LocalCluster cluster, String token) {
    return new JsonDevice(
        Device.open(directory.resolve(storeName), ClientOptions.of(cluster.getUrls(), token)), "");
  }

  private static String issueToken(LocalCluster cluster, Principal principal) {
    return cluster.getTokenIssuer().issueToken(principal, Duration.ofHours(1));
  }

  private static List<JsonNode> findTransactions(LocalCluster cluster, boolean isUnresolvedOnly)
      throws IOException {
    try (ServerClient server =
        new ServerClient(ClientOptions.of(cluster.getUrls(), cluster.getAdministratorToken()))) {
      return server
          .findTransactions(
              FindTransactionsRequest.newBuilder().setUnresolvedOnly(isUnresolvedOnly).build())
          .stream()
          .map(record -> JsonDevice.parse(Json.format(TransactionJson.formatRecord(record))))
          .toList();
    }
  }

  /** Returns the verdicts, nodes and scope of a sync reply, without the timestamps of its run. */
  private static Set<Message> summarizeReply(byte[] reply) throws IOException {
    Set<Message> parts = new HashSet<>();
    InputStream input = new ByteArrayInputStream(reply);
    while (input.available() > 0) {
      SyncFrame frame = SyncFrame.parseDelimitedFrom(input);
      for (Verdict verdict : frame.getVerdicts().getVerdictsList()) {
        parts.add(verdict.toBuilder().clearTimestamp().build());
      }
      if (frame.hasChunk()) {
        Chunks.decode(frame.getChunk())
            .getNodesList()
            .forEach(node -> parts.add(node.toBuilder().clearValidFrom().build()));
      }
      parts.addAll(frame.getEnd().getScopeList());
    }
    return parts;
  }
}
