package io.nomadtree.integration.office;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.server.cluster.ClusterOrigin;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.server.cluster.LocalClusterOptions;
import io.nomadtree.server.proto.BackupRequest;
import io.nomadtree.server.proto.BackupSection;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class ConsumerBackupTest {
  private static final LocalClusterOptions OPTIONS =
      LocalClusterOptions.createDefault()
          .withNodeCount(1)
          .withShardCount(1)
          .withRetention(Duration.ofSeconds(1));

  private final CompletableFuture<Boolean> treeRequested = new CompletableFuture<>();
  private final CompletableFuture<Boolean> treeReleased = new CompletableFuture<>();

  @TempDir Path directory;

  @Test
  void restoresAConsumerThatCaughtUpDuringTheBackup() throws Exception {
    Path original = directory.resolve("original");
    Path backup = directory.resolve("backup");
    try (LocalCluster cluster = LocalCluster.start(original, OPTIONS)) {
      createBackupWhileConsumerCatchesUp(cluster, backup);
    }

    Path restored = directory.resolve("restored");
    try (LocalCluster cluster =
        LocalCluster.start(restored, OPTIONS, new ClusterOrigin(true, original))) {
      CommandResult.runCommand("restore", backup, "--cluster", restored).assertSuccess();
      ApiCaller admin = new ApiCaller(cluster.getUrl(1), cluster.getAdministratorToken(), "");
      String order = admin.commit("{'op':'insert','parent':'/'}");

      String cursor = admin.get("/v1/consumers").at("/consumers/0/cursor").asText();
      assertThat(admin.get("/v1/feed?cursor=" + cursor).get("events").valueStream())
          .extracting(event -> event.get("timestamp").asText())
          .containsExactly(order);
    }
  }

  private void createBackupWhileConsumerCatchesUp(LocalCluster cluster, Path backup)
      throws Exception {
    ApiCaller admin = new ApiCaller(cluster.getUrl(1), cluster.getAdministratorToken(), "");
    admin.commit("{'op':'insert','parent':'/'}");
    admin.post("/v1/consumers/create", "{'name':'erp','from':'latest'}");
    String unread = admin.commit("{'op':'insert','parent':'/'}");
    Path tokenFile = Files.writeString(directory.resolve("token"), admin.token());
    HttpServer proxy =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    try (ExecutorService threads = Executors.newCachedThreadPool();
        HttpClient client = HttpClient.newHttpClient()) {
      proxy.setExecutor(threads);
      proxy.createContext("/", exchange -> forwardRequest(exchange, client, admin.url()));
      proxy.start();
      String url = "http://127.0.0.1:" + proxy.getAddress().getPort();
      CompletableFuture<CommandResult> command =
          CompletableFuture.supplyAsync(
              () ->
                  CommandResult.runCommand(
                      "backup", backup, "--url", url, "--token-file", tokenFile),
              threads);
      try {
        CompletableFuture.anyOf(treeRequested, command).join();
        // Lets the command copy whatever does not wait for the tree.
        Thread.sleep(1000);
        String cursor = admin.get("/v1/feed?consumer=erp").get("cursor").asText();
        admin.post("/v1/consumers/acknowledge", "{'name':'erp','cursor':'" + cursor + "'}");
        OfficeTestBase.waitUntil(
            () ->
                admin.get("/v1/history?node=/").path("horizon").asText("").compareTo(unread) >= 0);
      } finally {
        treeReleased.complete(true);
      }
      command.join().assertSuccess();
    } finally {
      proxy.stop(0);
    }
  }

  private void forwardRequest(HttpExchange exchange, HttpClient client, String url)
      throws IOException {
    byte[] body = exchange.getRequestBody().readAllBytes();
    if (exchange.getRequestURI().getPath().equals("/v1/backup")
        && BackupRequest.parseFrom(body).getReadPage().getSection() == BackupSection.TREE) {
      treeRequested.complete(true);
      treeReleased.join();
    }
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url + exchange.getRequestURI()))
            .method(exchange.getRequestMethod(), HttpRequest.BodyPublishers.ofByteArray(body));
    for (String name : List.of("Authorization", "Content-Type", "Accept")) {
      exchange
          .getRequestHeaders()
          .getOrDefault(name, List.of())
          .forEach(value -> request.header(name, value));
    }
    HttpResponse<byte[]> response =
        client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray()).join();
    exchange.getResponseHeaders().put("Content-Type", response.headers().allValues("Content-Type"));
    exchange.sendResponseHeaders(response.statusCode(), response.body().length);
    exchange.getResponseBody().write(response.body());
    exchange.close();
  }
}
