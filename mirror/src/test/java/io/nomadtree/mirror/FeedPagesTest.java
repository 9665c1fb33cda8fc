package io.nomadtree.mirror;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.nomadtree.server.cluster.ClusterEndpoint;
import io.nomadtree.server.cluster.JsonClient;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class FeedPagesTest {
  private static final int LAST_POSITION = 4;

  private final AtomicBoolean isFirstReply = new AtomicBoolean(true);

  @Test
  @Timeout(60)
  void continuesAfterARepeatedPageThatEndsElsewhere(@TempDir Path directory) throws Exception {
    HttpServer node =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    node.createContext(
        "/v1/feed",
        exchange -> {
          String cursor = exchange.getRequestURI().getQuery().replaceAll(".*cursor=(\\d).*", "$1");
          exchange.getResponseHeaders().add("Content-Type", "application/json");
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(createReply(Integer.parseInt(cursor)).getBytes(UTF_8));
          exchange.close();
        });
    node.start();
    List<String> urls = List.of("http://127.0.0.1:" + node.getAddress().getPort());
    Path tokenFile = Files.writeString(directory.resolve("token"), "token");
    JsonClient client = new JsonClient(new ClusterEndpoint(urls, tokenFile, null));
    List<String> timestamps = new ArrayList<>();
    try (FeedPages pages = new FeedPages(client, "/", "0", /* isFollowing= */ false)) {
      FeedPage page;
      do {
        page = pages.takePage();
        page.events().forEach(event -> timestamps.add(event.timestamp()));
      } while (page.position().hasMore());
    } finally {
      node.stop(0);
    }

    assertThat(timestamps).containsExactly("1", "2", "3", "4");
  }

  /** The first reply announces three events, and is cut off. Each later one has one event. */
  private String createReply(int position) {
    return isFirstReply.getAndSet(false)
        ? "{\"cursor\":\"3\",\"hasMore\":true,\"events\":[{\"timestamp\":\"1\"},{"
        : "{\"cursor\":\"%d\",\"hasMore\":%b,\"clusterId\":\"1\",\"epoch\":\"1\",\"events\":[{\"timestamp\":\"%1$d\"}]}"
            .formatted(position + 1, position + 1 < LAST_POSITION);
  }
}
