package io.nomadtree.integration.office;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.util.JsonFormat;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.integration.device.ClusterTestBase;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ErrorDetail;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DelayedRequestTest extends OfficeTestBase {
  @Test
  void commitsNoEarlierCopyAfterAResendGotNotFound() throws IOException {
    assertEarlierCopyFails("latest");
  }

  @Test
  void notFoundUsesUpTheKeyAndStaysOutOfTheInbox() {
    String order = formatInsert("~/west/cole", "4711", "{}");
    assertFails(() -> west.transact("order", order), "NOT_FOUND", "cole does not exist", "new key");
    admin.commit(formatInsert("~/west", "cole", "{}"));

    assertFails(() -> west.transact("order", order), "NOT_FOUND", "new key");
    assertFails(() -> west.transact("order", formatSet("~/west", "a", 1)), "ID_REUSED");
    assertThat(west.transact("repeated", order).get("status").asText()).isEqualTo("committed");
    assertThat(admin.get("/v1/inbox?author=%swest", testName).get("transactions")).isEmpty();
  }

  @Test
  void commitsNoEarlierCopyOfARequestWithABase() throws IOException {
    assertEarlierCopyFails(admin.get("/v1/tree?node=~").get("timestamp").asText());
  }

  @Test
  void lateCopyOfRulesSetDoesNotReplaceLaterRules(@TempDir Path directory) throws IOException {
    String rules = "{'rules':[{'path':'~/east','sealed':true}]}";
    Path file = Files.writeString(directory.resolve("rules.json"), admin.expand(rules));
    String body = recordLastRequest(directory, "rules", "set", file);
    JsonNode later = admin.setRules("");

    admin.post("/v1/rules/set", "%s", body);

    assertThat(admin.get("/v1/rules")).isEqualTo(later);
    assertFails(() -> admin.post("/v1/rules/set", "%s", body.replace("east", "west")), "ID_REUSED");
  }

  @Test
  void lateCopyOfTokenEndDoesNotEndTheReplacement(@TempDir Path directory) throws IOException {
    String body = recordLastRequest(directory, "token", "end", "--subject", testName + "west");
    var replacement = new ApiCaller(west.url(), issueToken("west", Duration.ofHours(1)), topPath);

    admin.post("/v1/tokens/end", "%s", body);

    assertFails(() -> west.getId("~/west"), "has ended");
    assertThatCode(() -> replacement.getId("~/west")).doesNotThrowAnyException();
  }

  /** Its late copy would have the bytes of a new request. */
  @Test
  void refusesAReinstatementWithoutASequence() {
    String body = "{'subject':'%swest','action':'%s'}";
    admin.post("/v1/devices/update", body, testName, "REVOKE");

    assertFails(
        () -> admin.post("/v1/devices/update", body, testName, "REINSTATE"),
        "MALFORMED",
        "/v1/sequence");
    assertFails(() -> west.getId("~/west"), "DEVICE_REVOKED");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ",'sequence':''"})
  void refusesTheDeleteOfAConsumerWithoutASequence(String sequence) {
    admin.post("/v1/consumers/create", "{'name':'%s','from':'%s'}", testName, start);

    assertFails(
        () -> admin.post("/v1/consumers/delete", "{'name':'%s'%s}", testName, sequence),
        "MALFORMED",
        "sequence");
    assertThat(admin.get("/v1/consumers").findValuesAsText("name")).contains(testName);
    admin.deleteConsumer(testName);
  }

  @ParameterizedTest
  @CsvSource({"reinstate, revoke, true", "revoke, reinstate, false"})
  void lateRequestOfDevicesCommandUndoesNoLaterOne(
      String earlier, String later, boolean isRevoked, @TempDir Path directory) throws IOException {
    String subject = testName + "west";
    HttpRequest delayed =
        interceptRequest(directory, "/v1/devices/update", "devices", earlier, subject);
    runSharedCommand("devices", later, subject);

    int statusCode = ApiCaller.exchange(delayed).statusCode();

    assertThat(admin.get("/v1/devices?subject=%s", subject).at("/devices/0/revoked").asBoolean())
        .isEqualTo(isRevoked);
    assertThat(statusCode).isEqualTo(409);
  }

  @Test
  void lateRequestOfConfigureCommandUndoesNoLaterOne(@TempDir Path directory) throws IOException {
    String path = "/v1/cluster/configure";
    JsonNode expected = admin.post(path, "{}").requiredAt("/map/settings");
    HttpRequest delayed =
        interceptRequest(directory, path, "cluster", "configure", "--replace-after", "77h");
    admin.post(
        path,
        "{'balances':%s,'sequence':'%s'}",
        expected.get("balances"),
        admin.fetchSequence("CLUSTER"));

    assertThat(ApiCaller.exchange(delayed).statusCode()).isEqualTo(409);

    assertThat(admin.post(path, "{}").at("/map/settings")).isEqualTo(expected);
  }

  @Test
  void lateDrainDoesNotUndoItsCancellation() {
    String sequence = admin.fetchSequence("CLUSTER");
    admin.post("/v1/cluster/drain", "{'nodeId':1,'cancel':true}");

    assertFails(
        () -> admin.post("/v1/cluster/drain", "{'nodeId':1,'sequence':'%s'}", sequence),
        "SEQUENCE_EXPIRED");
  }

  @Test
  void lateDeleteAndAcknowledgementLeaveARecreatedConsumer(@TempDir Path directory)
      throws IOException {
    admin.post("/v1/consumers/create", "{'name':'%s','from':'%s'}", testName, start);
    admin.commit(formatSet("~/west/acme", "stock", 1));
    HttpRequest acknowledgement =
        interceptRequest(directory, "/v1/consumers/acknowledge", "feed", "--consumer", testName);
    String delete =
        "{'name':'%s','sequence':'%s'}".formatted(testName, admin.fetchSequence("CONSUMERS"));
    admin.post("/v1/consumers/delete", delete);
    admin.post("/v1/consumers/delete", delete);
    assertFails(() -> admin.post("/v1/consumers/create", delete), "SEQUENCE_EXPIRED");
    ObjectNode expected =
        (ObjectNode)
            admin.post("/v1/consumers/create", "{'name':'%s','from':'%s'}", testName, start);
    assertThat(expected.remove("archived").booleanValue()).isTrue();

    assertFails(() -> admin.post("/v1/consumers/delete", delete), "SEQUENCE_EXPIRED");
    assertThat(ApiCaller.exchange(acknowledgement).statusCode()).isEqualTo(409);

    assertThat(admin.get("/v1/consumers").get("consumers")).contains(expected);
    admin.deleteConsumer(testName);
  }

  @Test
  void rejectsInvalidSequenceRequests() {
    assertFails(() -> admin.post("/v1/sequence", "{}"), "MALFORMED");
    assertFails(() -> west.post("/v1/sequence", "{'target':'DEVICES'}"), "NOT_AUTHORIZED");
    assertFails(
        () -> admin.post("/v1/consumers/delete", "{'name':'a','sequence':'?'}"), "MALFORMED");
  }

  private static void runSharedCommand(String command, String action, String subject) {
    CommandResult.runCommand(
            command, action, subject, "--cluster", ClusterTestBase.getSharedDirectory())
        .assertSuccess();
  }

  /** Runs a command through a proxy, and returns the body of its last request. */
  private String recordLastRequest(Path directory, Object... command) throws IOException {
    AtomicReference<String> lastBody = new AtomicReference<>();
    runThroughProxy(
            directory,
            (_, body) -> {
              lastBody.set(new String(body, UTF_8));
              return true;
            },
            command)
        .assertSuccess();
    return lastBody.get();
  }

  /** Runs a command whose request to {@code path} fails undelivered, and returns that request. */
  private HttpRequest interceptRequest(Path directory, String path, Object... command)
      throws IOException {
    AtomicReference<HttpRequest> lastRequest = new AtomicReference<>();
    CommandResult result =
        runThroughProxy(
            directory,
            (request, _) -> {
              lastRequest.set(request);
              return !request.uri().getPath().equals(path);
            },
            command);
    assertThat(result.toString()).contains("intercepted");
    return lastRequest.get();
  }

  private CommandResult runThroughProxy(
      Path directory, BiPredicate<HttpRequest, byte[]> isForwarded, Object... command)
      throws IOException {
    HttpServer proxy =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    proxy.createContext("/v1/", exchange -> handleExchange(exchange, isForwarded));
    proxy.start();
    try {
      String url = "http://127.0.0.1:" + proxy.getAddress().getPort();
      Path tokenFile = Files.writeString(directory.resolve("token"), admin.token());
      return CommandResult.runCommand(
          Stream.concat(Stream.of(command), Stream.of("--url", url, "--token-file", tokenFile))
              .toArray());
    } finally {
      proxy.stop(0);
    }
  }

  private void handleExchange(HttpExchange exchange, BiPredicate<HttpRequest, byte[]> isForwarded)
      throws IOException {
    byte[] body = exchange.getRequestBody().readAllBytes();
    String mediaType =
        Objects.requireNonNullElse(
            exchange.getRequestHeaders().getFirst("Content-Type"), "application/json");
    HttpRequest request =
        admin
            .createRequest(exchange.getRequestURI().toString())
            .setHeader("Content-Type", mediaType)
            .method(exchange.getRequestMethod(), HttpRequest.BodyPublishers.ofByteArray(body))
            .build();
    exchange.getResponseHeaders().set("Content-Type", mediaType);
    if (isForwarded.test(request, body)) {
      HttpResponse<byte[]> response =
          ApiCaller.HTTP.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()).join();
      exchange.sendResponseHeaders(response.statusCode(), 0);
      exchange.getResponseBody().write(response.body());
    } else {
      // The error is permanent, so the command ends without its retry timeout.
      ErrorDetail error =
          ErrorDetail.newBuilder().setCode(ErrorCode.MALFORMED).setMessage("intercepted").build();
      exchange.sendResponseHeaders(400, 0);
      exchange
          .getResponseBody()
          .write(
              mediaType.endsWith("json")
                  ? JsonFormat.printer().print(error).getBytes(UTF_8)
                  : error.toByteArray());
    }
    exchange.close();
  }

  private void assertEarlierCopyFails(String base) throws IOException {
    String body =
        admin.expand(
            "{'idempotencyKey':'~','base':'%s','operations':[{'op':'insert','parent':'~/west/cole','name':'4711'}]}"
                .formatted(base));
    delayRequest(
        "/v1/transact",
        body,
        () -> {
          assertFails(() -> admin.post("/v1/transact", body), "NOT_FOUND");
          admin.commit("{'op':'rename','node':'~/west/acme','name':'cole'}");
        });

    assertThat(admin.get("/v1/tree?node=~/west/cole").at("/node/children")).isEmpty();
  }

  /** Runs {@code laterRequests} between the headers and the body of a request. */
  private void delayRequest(String path, String body, Runnable laterRequests) throws IOException {
    String head =
        "POST %s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Type: application/json\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
            .formatted(path, admin.token(), body.length());
    URI url = URI.create(admin.url());
    try (Socket firstCopy = new Socket(url.getHost(), url.getPort())) {
      firstCopy.getOutputStream().write(head.getBytes(UTF_8));
      laterRequests.run();
      firstCopy.getOutputStream().write(body.getBytes(UTF_8));
      firstCopy.getInputStream().readAllBytes();
    }
  }
}
