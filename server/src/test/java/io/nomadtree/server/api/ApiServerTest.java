package io.nomadtree.server.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import io.nomadtree.core.Limits;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReadResponse;
import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.protocol.StatusResponse;
import io.nomadtree.server.auth.Principal;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ApiServerTest {
  private static final byte[] EMPTY_BODY = new byte[0];

  @AutoClose private final ApiFixture api = new ApiFixture(ApiLimits.createDefault());

  ApiServerTest() throws IOException {}

  @ParameterizedTest
  @ValueSource(ints = {0, 10, 5_000_000})
  void answersPlainAndCompressedBinaryRequests(int pathLength) throws Exception {
    String path = "x".repeat(pathLength);
    byte[] body = ReadRequest.newBuilder().setPath(path).build().toByteArray();

    for (HttpRequest.Builder request :
        List.of(
            api.createRequest("/v1/read", body),
            api.createRequest("/v1/read", body).expectContinue(true),
            api.createRequest("/v1/read", Zstd.compress(body))
                .header("Content-Encoding", "zstd"))) {
      HttpResponse<byte[]> response = api.sendRequest(request).get();
      assertThat(response.headers().firstValue("Content-Type")).hasValue("application/x-protobuf");
      assertThat(ReadResponse.parseFrom(response.body()).getNodes(0).getName()).isEqualTo(path);
    }
  }

  /** HTTP/1.0 has no chunks, and a protobuf message that is cut between two fields is valid. */
  @Test
  void statesTheLengthOfALargeReplyOverHttp10() throws Exception {
    byte[] body = ReadRequest.newBuilder().setPath("x".repeat(200_000)).build().toByteArray();
    String requestHead =
        String.join(
            "\r\n",
            "POST /v1/read HTTP/1.0",
            "Authorization: Bearer " + api.token,
            "Content-Type: application/x-protobuf",
            "Content-Length: " + body.length,
            "\r\n");

    try (Socket socket = api.openConnection()) {
      socket.getOutputStream().write(requestHead.getBytes(ISO_8859_1));
      socket.getOutputStream().write(body);
      String[] reply =
          new String(socket.getInputStream().readAllBytes(), ISO_8859_1).split("\r\n\r\n", 2);

      assertThat(reply[1].length()).isGreaterThan(200_000);
      assertThat(reply[0].lines()).contains("content-length: " + reply[1].length());
    }
  }

  @Test
  void answersJsonWithJson() throws Exception {
    assertThat(api.sendRequest(api.createJsonRequest("/v1/read", "{\"path\":\"/é\"}")).get().body())
        .asString(UTF_8)
        .isEqualTo("{\"nodes\":[{\"name\":\"/é\"}]}\n");
    assertThat(api.sendRequest(api.createJsonRequest("/v1/read", "{\"pth\":\"/\"}")).get().body())
        .asString(UTF_8)
        .startsWith("{\"code\":\"MALFORMED\"")
        .contains("pth");
  }

  @ParameterizedTest
  @CsvSource({
    "FUTURE_TIMESTAMP, 400",
    "NOT_AUTHORIZED, 403",
    "PREDECESSOR_UNKNOWN, 409",
    "HISTORY_PRUNED, 410",
    "UNAVAILABLE, 503"
  })
  void mapsErrorCodeToHttpStatus(ErrorCode code, int statusCode) throws Exception {
    var request = FindTransactionsRequest.newBuilder().setMaxRecordCount(code.getNumber()).build();

    api.assertError(
        api.createRequest("/v1/transactions/find", request), statusCode, code, "requested");
  }

  @Test
  void hidesTheTextOfUnexpectedExceptions() throws Exception {
    api.assertError(
        api.createRequest("/v1/locate", EMPTY_BODY), 500, ErrorCode.INTERNAL, "the node's log");
  }

  @Test
  void namesTheUnsupportedPathOrHeader() throws Exception {
    api.assertError(
        api.createRequest("/v2/read", EMPTY_BODY), 404, ErrorCode.NOT_FOUND, "/v2/read");
    api.assertError(
        api.createRequest("/v1/read", EMPTY_BODY).GET(), 404, ErrorCode.NOT_FOUND, "GET /v1/read");
    api.assertError(
        api.createRequest("/v1/read", EMPTY_BODY).header("Content-Encoding", "gzip"),
        400,
        ErrorCode.MALFORMED,
        "not gzip");
    var form = api.createRequest("/v1/read", EMPTY_BODY).setHeader("Content-Type", "text/plain");
    assertThat(api.sendRequest(form).get().body()).asString(UTF_8).contains("not text/plain");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/sync", "/v1/read", "/v1/register", "/v1/transactions/find"})
  void requiresValidToken(String path) throws Exception {
    for (String header : List.of("Basic abc", "Bearer abc")) {
      HttpRequest.Builder request =
          api.createRequest(path, new byte[1 << 20]).setHeader("Authorization", header);
      assertThat(api.assertError(request, 401, ErrorCode.UNAUTHENTICATED, "").headers().map())
          .containsEntry("www-authenticate", List.of("Bearer"));
    }
  }

  @Test
  void acceptsTokenWithManyGrants() throws Exception {
    List<String> paths = IntStream.range(0, 2_000).mapToObj(i -> "/west/account-" + i).toList();
    String token = api.issueToken(new Principal("rep", false, paths, List.of(), List.of()));
    var request =
        api.createRequest("/v1/register", EMPTY_BODY).setHeader("Authorization", "Bearer " + token);

    assertThat(api.sendRequest(request).get().statusCode()).isEqualTo(200);
  }

  @Test
  void rejectsTokenAndLengthBeforeTheBodyArrives() throws Exception {
    try (Socket unauthenticated = api.sendSyncHeaders("abc", 1_000);
        Socket oversized = api.sendSyncHeaders(api.token, Limits.MAX_REQUEST_BYTES + 1)) {
      assertThat(ApiFixture.readStatusLine(unauthenticated)).endsWith("401");
      assertThat(ApiFixture.readStatusLine(oversized)).endsWith("413");
    }
  }

  @Test
  void rejectsOversizedBodyWithoutContentLengthAndStaysUsable() throws Exception {
    byte[] body = new byte[Limits.MAX_REQUEST_BYTES + 1];
    HttpRequest.Builder chunked =
        api.createRequest("/v1/sync", EMPTY_BODY)
            .POST(BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body)));
    HttpRequest.Builder compressed =
        api.createRequest("/v1/sync", Zstd.compress(body)).header("Content-Encoding", "zstd");

    api.assertError(chunked, 413, ErrorCode.LIMIT_EXCEEDED, "the body exceeds");
    api.assertError(compressed, 413, ErrorCode.LIMIT_EXCEEDED, "the decompressed body exceeds");
    assertThat(api.sendRequest(api.createRequest("/v1/register", EMPTY_BODY)).get().statusCode())
        .isEqualTo(200);
    assertThat(api.service.syncCalls).isEmpty();
  }

  @Test
  void isReadyDuringItsWarmUpOnlyIfItLeads() throws Exception {
    ReplicaStatus.Builder replica = ReplicaStatus.newBuilder().setLeaderNodeId(2);
    StatusResponse.Builder status = StatusResponse.newBuilder().setIsWarmingUp(true);
    api.service.status = status.addReplicas(replica).build();
    assertThat(getProbeStatus("/ready")).isEqualTo(503);

    api.service.status = status.addReplicas(replica.setServing(true)).build();
    assertThat(getProbeStatus("/ready")).isEqualTo(200);
  }

  @Test
  void isReadyWithAHungTaskOnlyIfItLeads() throws Exception {
    ReplicaStatus.Builder replica = ReplicaStatus.newBuilder().setLeaderNodeId(2);
    StatusResponse.Builder status = StatusResponse.newBuilder().setHasHungTask(true);
    api.service.status = status.addReplicas(replica).build();
    assertThat(getProbeStatus("/ready")).isEqualTo(503);

    api.service.status = status.addReplicas(replica.setServing(true)).build();
    assertThat(getProbeStatus("/ready")).isEqualTo(200);
  }

  @Test
  void isNotReadyWithoutAMapOrWhileItsMetadataReplicaWaits() throws Exception {
    assertThat(getProbeStatus("/ready")).isEqualTo(503);

    StatusResponse.Builder status = StatusResponse.newBuilder();
    status.getMapBuilder().setVersion(1);
    api.service.status = status.build();
    assertThat(getProbeStatus("/ready")).isEqualTo(200);

    status.getMetadataReplicaBuilder().setWaitingFor("node 3");
    api.service.status = status.build();
    assertThat(getProbeStatus("/ready")).isEqualTo(503);
  }

  @Test
  void isNotReadyIfItRunsNoneOfItsReplicas() throws Exception {
    StatusResponse.Builder status = StatusResponse.newBuilder().setNodeId(1);
    status.getMapBuilder().setVersion(1).addShardsBuilder().addVoterNodeIds(1);
    api.service.status = status.build();
    assertThat(getProbeStatus("/ready")).isEqualTo(503);
  }

  @Test
  void isNotReadyOnceTheClusterHasStopped() throws Exception {
    ReplicaStatus.Builder replica = ReplicaStatus.newBuilder().setLeaderNodeId(2);
    api.service.status =
        StatusResponse.newBuilder().addReplicas(replica.setHasStopped(true)).build();
    assertThat(getProbeStatus("/ready")).isEqualTo(503);
  }

  @Test
  void answersProbesWithoutToken() throws Exception {
    ReplicaStatus.Builder replica = ReplicaStatus.newBuilder().setLeaderNodeId(2);
    api.service.status = StatusResponse.newBuilder().addReplicas(replica).build();
    assertThat(getProbeStatus("/ready")).isEqualTo(200);

    api.service.status =
        StatusResponse.newBuilder().addReplicas(replica.setWaitingFor("node 3")).build();
    assertThat(getProbeStatus("/ready")).isEqualTo(503);
    assertThat(getProbeStatus("/health")).isEqualTo(200);
  }

  private int getProbeStatus(String path) throws Exception {
    return api.sendRequest(HttpRequest.newBuilder(api.createUri(path))).get().statusCode();
  }
}
