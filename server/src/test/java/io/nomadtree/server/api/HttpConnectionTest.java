package io.nomadtree.server.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The rules of HTTP/1.1 that the server applies itself. Each test ends with its close. */
@Timeout(60)
class HttpConnectionTest {
  private static final String LAST_REQUEST = "GET /health HTTP/1.1\nConnection: close\n\n";

  @AutoClose private final ApiFixture api = new ApiFixture(ApiLimits.createDefault());

  HttpConnectionTest() throws IOException {}

  @Test
  void answersPipelinedRequestsInOrderAndDropsUnreadBodies() throws IOException {
    String read =
        "POST /v1/read HTTP/1.1\nAuthorization: Bearer %s\nContent-Type: application/json\n";
    String replies =
        sendRequests(
            read.formatted(api.token)
                + "Content-Length: 13\n\n{\"path\":\"/a\"}"
                + read.formatted("invalid")
                + "Content-Length: 100000\n\n"
                + "x".repeat(100_000)
                + read.formatted(api.token)
                + "Transfer-Encoding: chunked\n\n8\n{\"path\":\n5\n\"/b\"}\n0\n\n"
                + LAST_REQUEST);

    assertThat(replies)
        .containsSubsequence("200 OK", "\"/a\"", "401 Unauthorized", "200 OK", "\"/b\"", "200 OK")
        .endsWith("ok\n");
  }

  @Test
  void sendsNoBodyInTheReplyToHead() throws IOException {
    assertThat(sendRequests("HEAD /missing HTTP/1.1\n\n" + LAST_REQUEST))
        .startsWith("HTTP/1.1 404")
        .contains("\r\n\r\nHTTP/1.1 200")
        .doesNotContain("NOT_FOUND");
  }

  @Test
  void answersHeadOnTheProbes() throws IOException {
    assertThat(sendRequests("HEAD /health HTTP/1.1\n\nHEAD /ready HTTP/1.0\n\n"))
        .startsWith("HTTP/1.1 200")
        .contains("\r\n\r\nHTTP/1.0 503")
        .endsWith("\r\n\r\n");
  }

  @Test
  void stopsReadingWithinAReadLoopWhileManyPipelinedRequestsWait() {
    List<HttpCall> calls = new ArrayList<>();
    EmbeddedChannel channel = new EmbeddedChannel();
    channel
        .pipeline()
        .addLast(
            new HttpRequestDecoder(),
            new HttpConnection(channel, calls::add, 60_000, ApiServer.IDLE_TIMEOUT_MILLIS, false));
    int requestCount = 100;

    channel
        .pipeline()
        .fireChannelRead(
            Unpooled.copiedBuffer("GET /a HTTP/1.1\r\n\r\n".repeat(requestCount), ISO_8859_1));
    assertThat(channel.config().isAutoRead()).isFalse();

    for (int index = 0; index < requestCount; index++) {
      calls.get(index).sendResponse(ByteString.EMPTY);
    }
    assertThat(channel.config().isAutoRead()).isTrue();
    channel.finishAndReleaseAll();
  }

  @Test
  void acceptsAnAbsoluteTarget() throws IOException {
    assertThat(sendRequests("GET http://localhost:7400/health?a=/b HTTP/1.0\n\n"))
        .startsWith("HTTP/1.0 200");
  }

  @Test
  void closesAfterAnErrorIfTheClientAwaitsContinue() throws IOException {
    assertThat(sendRequests("POST /v1/read HTTP/1.1\nExpect: 100-continue\nContent-Length: 9\n\n"))
        .startsWith("HTTP/1.1 401")
        .contains("connection: close");
  }

  @Test
  void closesAfterAnInvalidHead() throws IOException {
    assertThat(sendRequests("POST /v1/read HTTP/1.1\nContent-Length: x\n\n" + LAST_REQUEST))
        .startsWith("HTTP/1.1 400")
        .doesNotContain("200 OK");
    assertThat(sendRequests("GET /health HTTP/1.1\nA: " + "x".repeat(64_200) + "\n\n"))
        .startsWith("HTTP/1.1 431");
  }

  /** Returns all bytes up to the server's close. */
  private String sendRequests(String requests) throws IOException {
    try (Socket socket = api.openConnection()) {
      socket.getOutputStream().write(requests.replace("\n", "\r\n").getBytes(ISO_8859_1));
      return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    }
  }
}
