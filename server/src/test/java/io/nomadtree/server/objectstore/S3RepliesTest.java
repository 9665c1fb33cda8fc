package io.nomadtree.server.objectstore;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Replies that S3 servers send only now and then, from a mock with the one object {@code a/1}. */
final class S3RepliesTest {
  private static final String LAST_PAGE = "<IsTruncated>false</IsTruncated>";
  private static final String EMPTY_FIRST_PAGE =
      "<IsTruncated>true</IsTruncated><NextContinuationToken>next</NextContinuationToken>";

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final AtomicInteger throttledCount = new AtomicInteger();

  S3RepliesTest() throws IOException {}

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void followsEmptyPageWithContinuationToken() {
    assertListsDirectory(
        query -> query.contains("continuation-token") ? formatEntries(query) : EMPTY_FIRST_PAGE);
  }

  /** SeaweedFS counts the delete markers of a versioned bucket against {@code max-keys}. */
  @Test
  void doesNotTrustEmptyPageOfOneKey() {
    assertListsDirectory(query -> query.contains("max-keys=1&") ? LAST_PAGE : formatEntries(query));
  }

  @Test
  void repeatsThrottledRequest() {
    throttledCount.set(6);

    assertListsDirectory(S3RepliesTest::formatEntries);
  }

  private void assertListsDirectory(UnaryOperator<String> pageByQuery) {
    server.createContext(
        "/",
        exchange -> {
          if (throttledCount.getAndDecrement() > 0) {
            sendReply(exchange, 503, "<Error><Code>SlowDown</Code></Error>");
          } else {
            String page = pageByQuery.apply(exchange.getRequestURI().getQuery() + "&");
            sendReply(exchange, 200, "<ListBucketResult>" + page + "</ListBucketResult>");
          }
        });
    server.start();
    URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    try (ObjectStore store =
        new S3ObjectStore("bucket", endpoint, "us-east-1", new S3Credentials("test", "test"))) {
      assertThat(store.listDirectory("").join()).containsExactly("a/");
    }
  }

  private static String formatEntries(String query) {
    return LAST_PAGE
        + (query.contains("prefix=a/")
            ? "<Contents><Key>a/1</Key></Contents>"
            : "<CommonPrefixes><Prefix>a/</Prefix></CommonPrefixes>");
  }

  private static void sendReply(HttpExchange exchange, int status, String body) throws IOException {
    byte[] bytes = body.getBytes(StandardCharsets.UTF_8);
    try (exchange) {
      exchange.sendResponseHeaders(status, bytes.length);
      exchange.getResponseBody().write(bytes);
    }
  }
}
