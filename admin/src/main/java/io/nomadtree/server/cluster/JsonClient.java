package io.nomadtree.server.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.SequenceRequest;
import io.nomadtree.server.json.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Calls the plain JSON endpoints. After a transient failure it sends the request to the next node,
 * for up to 30 seconds. Thread-safe once it is configured.
 */
public final class JsonClient {
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final int READ_TIMEOUT_MILLIS = 90_000;
  private static final int HEALTH_TIMEOUT_MILLIS = 3_000;

  private final List<String> urls;
  private final ClusterEndpoint endpoint;
  private final Duration retryTimeout;
  private @Nullable Consumer<Exception> outageListener;
  private volatile int urlIndex;
  private volatile AdminClient connections;

  public JsonClient(ClusterEndpoint endpoint) throws IOException {
    this(endpoint, RETRY_TIMEOUT);
  }

  JsonClient(ClusterEndpoint endpoint, Duration retryTimeout) throws IOException {
    this.retryTimeout = retryTimeout;
    this.endpoint = endpoint;
    urls = endpoint.urls();
    connections = new AdminClient(endpoint);
  }

  /** From now on, a request that reaches its retry timeout calls {@code listener} and goes on. */
  public void retryWithoutTimeout(Consumer<Exception> listener) {
    outageListener = listener;
  }

  /** Reads the body of a successful reply. Each attempt of a request can call it. */
  public interface ReplyReader<T> {
    T readReply(InputStream body) throws IOException;
  }

  /** Leaves out the parameters whose value is null. */
  public JsonNode get(String path, Map<String, ? extends @Nullable Object> parameters)
      throws IOException, InterruptedException {
    return get(path, parameters, JsonClient::readTree);
  }

  public <T> T get(
      String path, Map<String, ? extends @Nullable Object> parameters, ReplyReader<T> reader)
      throws IOException, InterruptedException {
    StringJoiner query = new StringJoiner("&", "?", "");
    parameters.forEach(
        (name, value) -> {
          if (value != null) {
            query.add(name + "=" + URLEncoder.encode(value.toString(), StandardCharsets.UTF_8));
          }
        });
    return sendWithFailover(path + query, null, reader);
  }

  public JsonNode post(String path, JsonNode body) throws IOException, InterruptedException {
    return sendWithFailover(path, body, JsonClient::readTree);
  }

  /** A copy of the request that arrives after this call has ended undoes no later request. */
  public JsonNode postWithSequence(String path, SequenceRequest.Target target, ObjectNode body)
      throws IOException, InterruptedException {
    ObjectNode request = Json.createObject().put("target", target.name());
    return SequencedRequests.retryOnExpiry(
        () ->
            post(
                path,
                body.deepCopy().set("sequence", post("/v1/sequence", request).get("sequence"))));
  }

  private <T> T sendWithFailover(String target, @Nullable JsonNode body, ReplyReader<T> reader)
      throws IOException, InterruptedException {
    Long deadlineNanos = null;
    while (true) {
      int index = urlIndex;
      try {
        return sendWhileHealthy(urls.get(index), target, body, reader);
      } catch (IOException | NomadtreeException e) {
        if (deadlineNanos == null) {
          deadlineNanos = System.nanoTime() + retryTimeout.toNanos();
        }
        if (e instanceof NomadtreeException error && !error.isTransient()) {
          throw e;
        }
        if (System.nanoTime() - deadlineNanos >= 0) {
          if (outageListener == null) {
            throw e;
          }
          outageListener.accept(e);
          deadlineNanos = null;
        }
        if (e instanceof SSLException) {
          reloadAuthorities();
        }
        urlIndex = (index + 1) % urls.size();
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  /** A rotation of the certificates adds an authority to the file while this client runs. */
  private void reloadAuthorities() {
    try {
      connections = new AdminClient(endpoint);
    } catch (IOException _) {
      // The file is being replaced, and the next failure reads it again.
    }
  }

  /**
   * A request can take long, so only a second one tells a paused node from one that works on it.
   */
  private <T> T sendWhileHealthy(
      String url, String target, @Nullable JsonNode body, ReplyReader<T> reader)
      throws IOException, InterruptedException {
    FutureTask<T> reply = new FutureTask<>(() -> send(url + target, body, reader));
    Thread.startVirtualThread(reply);
    try {
      while (true) {
        try {
          return reply.get(HEALTH_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        } catch (TimeoutException e) {
          if (!isHealthy(url)
              && urls.stream().anyMatch(other -> !other.equals(url) && isHealthy(other))
              && !reply.isDone()) {
            throw new IOException(url + " does not answer", e);
          }
        }
      }
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException failure) {
        throw failure;
      }
      throw e.getCause() instanceof IOException failure ? failure : new IOException(e);
    } finally {
      // An interrupt closes the socket of a virtual thread.
      reply.cancel(true);
    }
  }

  private boolean isHealthy(String url) {
    try {
      HttpURLConnection connection =
          connections.openConnection(url + "/health", HEALTH_TIMEOUT_MILLIS);
      try {
        return connection.getResponseCode() > 0;
      } finally {
        connection.disconnect();
      }
    } catch (IOException _) {
      return false;
    }
  }

  private <T> T send(String url, @Nullable JsonNode body, ReplyReader<T> reader)
      throws IOException {
    HttpURLConnection connection = connections.openConnection(url, READ_TIMEOUT_MILLIS);
    if (body != null) {
      connection.setRequestProperty("Content-Type", "application/json");
      connection.setDoOutput(true);
      try (OutputStream output = connection.getOutputStream()) {
        output.write(Json.format(body).getBytes(StandardCharsets.UTF_8));
      }
    }
    int statusCode = connection.getResponseCode();
    boolean isSuccess = statusCode == HttpURLConnection.HTTP_OK;
    try (InputStream input =
        isSuccess ? connection.getInputStream() : connection.getErrorStream()) {
      if (input == null || !"application/json".equals(connection.getContentType())) {
        throw createForeignReplyFailure(statusCode);
      }
      if (isSuccess) {
        return reader.readReply(input);
      }
      JsonNode reply = readTree(input);
      // A gateway can have JSON errors of its own.
      var code = ErrorCode.getDescriptor().findValueByName(reply.path("code").asText());
      if (code == null) {
        throw createForeignReplyFailure(statusCode);
      }
      throw new NomadtreeException(ErrorCode.valueOf(code), reply.path("message").asText());
    }
  }

  private static JsonNode readTree(InputStream body) throws IOException {
    return Json.parse(body.readAllBytes());
  }

  private static IOException createForeignReplyFailure(int statusCode) {
    return new IOException("HTTP status " + statusCode + " from a server that is not a node");
  }
}
