package io.nomadtree.cli.office;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import io.nomadtree.cli.CommandResult;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class DelayedRequestTest extends OfficeTestBase {
  /** A 404 does not fence the copies of its request that are in flight. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void commitsNoEarlierCopyAfterAResendGotNotFound() throws IOException {
    assertEarlierCopyFails("latest");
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
    JsonNode later = admin.post("/v1/rules/set", "{'rules':[]}");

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

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void lateCopyOfReinstateDoesNotUndoALaterRevocation() throws IOException {
    String body = admin.expand("{'subject':'%swest','action':'REINSTATE'}".formatted(testName));
    delayRequest(
        "/v1/devices/update",
        body,
        () -> {
          admin.post("/v1/devices/update", body);
          admin.post("/v1/devices/update", body.replace("REINSTATE", "REVOKE"));
        });

    assertFails(() -> west.getId("~/west"), "DEVICE_REVOKED");
  }

  /** Runs a command through a proxy, and returns the body of its last request. */
  private String recordLastRequest(Path directory, Object... command) throws IOException {
    AtomicReference<String> lastBody = new AtomicReference<>();
    HttpServer proxy =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    proxy.createContext(
        "/v1/",
        exchange -> {
          lastBody.set(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
          JsonNode reply = admin.post(exchange.getRequestURI().getPath(), "%s", lastBody.get());
          exchange.getResponseHeaders().set("Content-Type", "application/json");
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(reply.toString().getBytes(UTF_8));
          exchange.close();
        });
    proxy.start();
    try {
      String url = "http://127.0.0.1:" + proxy.getAddress().getPort();
      Path tokenFile = Files.writeString(directory.resolve("token"), admin.token());
      CommandResult.runCommand(
              Stream.concat(Stream.of(command), Stream.of("--url", url, "--token-file", tokenFile))
                  .toArray())
          .assertSuccess();
      return lastBody.get();
    } finally {
      proxy.stop(0);
    }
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
