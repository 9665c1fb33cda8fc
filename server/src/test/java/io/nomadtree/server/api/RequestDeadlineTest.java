package io.nomadtree.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.runtime.Cancellation;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class RequestDeadlineTest {
  /** The request must reach its handler within it, also if the process stalls. */
  private static final long SHORT_TIMEOUT_MILLIS = 15_000;

  private final CompletableFuture<Void> handlerStart = new CompletableFuture<>();
  private final CompletableFuture<String> handlerEnd = new CompletableFuture<>();

  @AutoClose private ApiFixture api;

  @Test
  void cancelsTheHandlerWhenTheClientHasGone() throws Exception {
    startServer(ApiServer.IDLE_TIMEOUT_MILLIS);
    try (Socket socket = api.openConnection()) {
      String head = "GET /v1/feed HTTP/1.1\r\nAuthorization: Bearer " + api.token + "\r\n\r\n";
      socket.getOutputStream().write(head.getBytes(StandardCharsets.US_ASCII));
      handlerStart.get();
      assertThat(handlerEnd).isNotDone();
    }

    assertThat(handlerEnd.get()).contains("connection is closed");
  }

  @Test
  void answersAndCancelsAtTheDeadline() throws Exception {
    startServer(SHORT_TIMEOUT_MILLIS);

    HttpResponse<byte[]> response =
        api.sendRequest(
                HttpRequest.newBuilder(api.createUri("/v1/feed"))
                    .header("Authorization", "Bearer " + api.token))
            .get();

    assertThat(response.statusCode()).isEqualTo(503);
    assertThat(Json.parse(response.body()).get("message").asText())
        .startsWith("GET /v1/feed has made no progress for 15000 ms");
    assertThat(handlerEnd.get()).contains("no progress");
  }

  @Test
  void answersASyncThatSendsNoFrame() throws Exception {
    startServer(SHORT_TIMEOUT_MILLIS);

    api.assertError(
        api.createRequest("/v1/sync", SyncRequest.newBuilder().setHomeKey(7).build()),
        503,
        ErrorCode.UNAVAILABLE,
        "no progress");
  }

  private void startServer(long idleTimeoutMillis) throws IOException {
    JsonEndpoint endpoint =
        new JsonEndpoint(
            "GET /v1/feed",
            (_, _, _, cancellation) -> {
              handlerStart.complete(null);
              handlerEnd.complete(waitUntilCancelled(cancellation));
              return Json.createObject();
            });
    api =
        new ApiFixture(
            ApiLimits.createDefault(), new CorsPolicy(null), List.of(endpoint), idleTimeoutMillis);
  }

  private static String waitUntilCancelled(Cancellation cancellation) {
    try {
      while (true) {
        cancellation.checkNotCancelled();
        LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
      }
    } catch (NomadtreeException e) {
      return String.valueOf(e.getMessage());
    }
  }
}
