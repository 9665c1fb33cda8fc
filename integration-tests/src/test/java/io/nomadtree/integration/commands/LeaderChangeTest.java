package io.nomadtree.integration.commands;

import static io.nomadtree.integration.commands.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.protocol.StatusResponse;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands whose first status request reaches a new leader just before it serves. */
class LeaderChangeTest {
  private HttpServer node;
  private String urlOption;
  private String tokenOption;

  @BeforeEach
  void startNode(@TempDir Path directory) throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    node = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    node.createContext(
        "/v1/status",
        exchange -> {
          ReplicaStatus.Builder replica =
              ReplicaStatus.newBuilder()
                  .setShardId(1)
                  .setTerm(2)
                  .setServing(requestCount.incrementAndGet() > 1);
          byte[] body =
              StatusResponse.newBuilder()
                  .setNodeId(1)
                  .setShardCount(1)
                  .addReplicas(replica)
                  .build()
                  .toByteArray();
          try (exchange) {
            exchange.getResponseHeaders().set("Content-Type", "application/x-protobuf");
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          }
        });
    node.start();
    urlOption = "--url=http://127.0.0.1:" + node.getAddress().getPort();
    tokenOption = "--token-file=" + Files.writeString(directory.resolve("token"), "a.b.c");
  }

  @AfterEach
  void stopNode() {
    node.stop(0);
  }

  @Test
  void statusShowsTheNewLeader() {
    assertThat(runCommand("cluster", "status", urlOption, tokenOption).assertSuccess())
        .containsPattern("(?m)^1 +1 +2 ");
  }
}
