package io.nomadtree.cli.office;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import org.junit.jupiter.api.Test;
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

  private void assertEarlierCopyFails(String base) throws IOException {
    String body =
        admin.expand(
            "{'idempotencyKey':'~','base':'%s','operations':[{'op':'insert','parent':'~/west/cole','name':'4711'}]}"
                .formatted(base));
    String head =
        "POST /v1/transact HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Type: application/json\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
            .formatted(admin.token(), body.length());
    URI url = URI.create(admin.url());
    try (Socket firstCopy = new Socket(url.getHost(), url.getPort())) {
      firstCopy.getOutputStream().write(head.getBytes(UTF_8));
      assertFails(() -> admin.post("/v1/transact", body), "NOT_FOUND");
      admin.commit("{'op':'rename','node':'~/west/acme','name':'cole'}");
      firstCopy.getOutputStream().write(body.getBytes(UTF_8));
      firstCopy.getInputStream().readAllBytes();
    }

    assertThat(admin.get("/v1/tree?node=~/west/cole").at("/node/children")).isEmpty();
  }
}
