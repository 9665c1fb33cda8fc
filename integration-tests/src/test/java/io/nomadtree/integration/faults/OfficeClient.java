package io.nomadtree.integration.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.server.json.Json;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Sends the back office's JSON requests to the nodes that are in the cluster. Thread-safe. */
final class OfficeClient {
  /** Ends a request to a paused node. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final AtomicInteger requestCount = new AtomicInteger();
  private volatile List<String> urls;

  OfficeClient(List<String> urls) {
    this.urls = urls;
  }

  void setUrls(List<String> value) {
    urls = value;
  }

  /**
   * Sends each attempt to the next node, until one does not fail transiently. A null {@code body}
   * makes a GET.
   */
  JsonNode call(String token, String target, String body) throws Exception {
    long deadlineNanos = System.nanoTime() + Conditions.TIMEOUT.toNanos();
    while (true) {
      List<String> candidates = urls;
      HttpRequest.Builder request =
          HttpRequest.newBuilder(
                  URI.create(
                      candidates.get(requestCount.getAndIncrement() % candidates.size()) + target))
              .timeout(REQUEST_TIMEOUT)
              .header("Authorization", "Bearer " + token)
              .header("Content-Type", "application/json");
      if (body != null) {
        request.POST(HttpRequest.BodyPublishers.ofString(body));
      }
      String failure;
      try {
        HttpResponse<byte[]> response =
            http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
        JsonNode reply = Json.parse(response.body());
        if (response.statusCode() == 200) {
          return reply;
        }
        assertThat(response.statusCode()).as("%s: %s", target, reply).isIn(429, 503);
        failure = reply.toString();
      } catch (IOException e) {
        failure = e.toString();
      }
      assertThat(System.nanoTime() - deadlineNanos).as("%s: %s", target, failure).isNegative();
      Thread.sleep(20);
    }
  }
}
