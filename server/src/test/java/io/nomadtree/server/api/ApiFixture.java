package io.nomadtree.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ErrorDetail;
import io.nomadtree.server.auth.ClusterKey;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.auth.TokenIssuer;
import io.nomadtree.server.auth.TokenVerifier;
import io.nomadtree.server.node.Ports;
import io.nomadtree.server.runtime.NodeMemory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** An {@link ApiServer} on loopback over a {@link FakeNodeService}, with a client for it. */
final class ApiFixture implements AutoCloseable {
  static final Principal REP = new Principal("rep", false, List.of("/"), List.of(), List.of());

  private final ClusterKey key = ClusterKey.generate();
  private final InetSocketAddress address;

  final FakeNodeService service = new FakeNodeService();
  final HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  final String token = issueToken(REP);
  final ApiServer server;

  ApiFixture(ApiLimits limits) throws IOException {
    this(limits, new CorsPolicy(null));
  }

  ApiFixture(ApiLimits limits, CorsPolicy cors) throws IOException {
    this(limits, cors, List.of(), ApiServer.IDLE_TIMEOUT_MILLIS);
  }

  ApiFixture(
      ApiLimits limits, CorsPolicy cors, List<JsonEndpoint> jsonEndpoints, long idleTimeoutMillis)
      throws IOException {
    address = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), Ports.findFreeBasePort(1));
    server =
        new ApiServer(
            service,
            new Routes(
                List.of(),
                jsonEndpoints,
                List.of(),
                (_, _, _) -> new CompletableFuture<>(),
                _ -> () -> false,
                cors),
            new TokenVerifier(key, null, InstantSource.system()),
            limits,
            NodeMemory.createUnlimited(),
            idleTimeoutMillis);
    server.listen(address, null);
  }

  String issueToken(Principal principal) {
    return new TokenIssuer(key).issueToken(principal, Duration.ofHours(1));
  }

  URI createUri(String path) {
    return URI.create("http://127.0.0.1:" + address.getPort() + path);
  }

  HttpRequest.Builder createRequest(String path, byte[] body) {
    return HttpRequest.newBuilder(createUri(path))
        .header("Authorization", "Bearer " + token)
        .header("Content-Type", "application/x-protobuf")
        .POST(BodyPublishers.ofByteArray(body));
  }

  HttpRequest.Builder createRequest(String path, Message body) {
    return createRequest(path, body.toByteArray());
  }

  HttpRequest.Builder createJsonRequest(String path, String body) {
    return createRequest(path, body.getBytes(StandardCharsets.UTF_8))
        .setHeader("Content-Type", "application/json; charset=utf-8");
  }

  CompletableFuture<HttpResponse<byte[]>> sendRequest(HttpRequest.Builder request) {
    return client.sendAsync(request.build(), BodyHandlers.ofByteArray());
  }

  Socket openConnection() throws IOException {
    Socket socket = new Socket();
    socket.setReceiveBufferSize(64 << 10);
    socket.connect(address);
    return socket;
  }

  /** Opens a connection and sends only the headers of a sync. */
  Socket sendSyncHeaders(String bearerToken, long contentLength) throws IOException {
    Socket socket = openConnection();
    String headers =
        String.join(
            "\r\n",
            "POST /v1/sync HTTP/1.1",
            "Host: localhost",
            "Authorization: Bearer " + bearerToken,
            "Content-Type: application/x-protobuf",
            "Content-Length: " + contentLength,
            "\r\n");
    socket.getOutputStream().write(headers.getBytes(StandardCharsets.US_ASCII));
    return socket;
  }

  static String readStatusLine(Socket socket) throws IOException {
    int length = "HTTP/1.1 200".length();
    return new String(socket.getInputStream().readNBytes(length), StandardCharsets.US_ASCII);
  }

  HttpResponse<byte[]> assertError(
      HttpRequest.Builder request, int statusCode, ErrorCode code, String reason)
      throws IOException {
    HttpResponse<byte[]> response = sendRequest(request).join();
    ErrorDetail error = ErrorDetail.parseFrom(response.body());
    assertThat(error.getMessage()).contains(reason);
    assertThat(error.getCode()).isEqualTo(code);
    assertThat(response.statusCode()).isEqualTo(statusCode);
    return response;
  }

  @Override
  public void close() {
    client.shutdownNow();
    server.close();
  }
}
