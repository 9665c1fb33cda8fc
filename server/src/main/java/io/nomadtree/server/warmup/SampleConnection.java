package io.nomadtree.server.warmup;

import com.github.luben.zstd.Zstd;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorDetail;
import io.nomadtree.protocol.SyncRequest;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.PemTrustOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Sends syncs to random nodes in the ways that clients do: compressed or not, and over new or
 * reused connections. Thread-safe.
 */
public final class SampleConnection implements AutoCloseable {
  private static final int REQUESTS_PER_CONNECTION = 3;
  private static final long IDLE_TIMEOUT_MILLIS = 30_000;

  private record Reply(int statusCode, Buffer body) {}

  private final List<String> urls;
  private final Vertx vertx =
      Vertx.vertx(
          new VertxOptions()
              .setEventLoopPoolSize(1)
              .setFileSystemOptions(
                  new FileSystemOptions()
                      .setFileCachingEnabled(false)
                      .setClassPathResolvingEnabled(false)));
  private final HttpClient client;

  /** {@code caFile} is null without TLS. */
  public SampleConnection(List<String> urls, @Nullable Path caFile) {
    this.urls = urls;
    HttpClientOptions options = new HttpClientOptions();
    if (caFile != null) {
      options.setSsl(true).setTrustOptions(new PemTrustOptions().addCertPath(caFile.toString()));
    }
    client = vertx.createHttpClient(options);
  }

  /** Returns the body of a successful reply. */
  byte[] postSync(String token, SyncRequest sync) throws IOException, InterruptedException {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    RequestOptions options =
        new RequestOptions()
            .setMethod(HttpMethod.POST)
            .setAbsoluteURI(urls.get(random.nextInt(urls.size())) + "/v1/sync")
            .setIdleTimeout(IDLE_TIMEOUT_MILLIS)
            .putHeader("Authorization", "Bearer " + token)
            .putHeader("Content-Type", "application/x-protobuf")
            .putHeader("Accept-Encoding", "gzip")
            .putHeader(
                "Connection",
                random.nextInt(REQUESTS_PER_CONNECTION) == 0 ? "close" : "Keep-Alive");
    byte[] body = sync.toByteArray();
    if (random.nextBoolean()) {
      options.putHeader("Content-Encoding", "zstd");
      body = Zstd.compress(body, 1);
    }
    Buffer buffer = Buffer.buffer(body);
    Future<Reply> pendingReply =
        client
            .request(options)
            .compose(request -> request.send(buffer).compose(SampleConnection::readReply));
    try {
      Reply reply = pendingReply.toCompletionStage().toCompletableFuture().get();
      if (reply.statusCode != 200) {
        throw new NomadtreeException(ErrorDetail.parseFrom(reply.body.getBytes()));
      }
      return reply.body.getBytes();
    } catch (ExecutionException e) {
      throw new IOException(e);
    }
  }

  @Override
  public void close() {
    vertx.close().toCompletionStage().toCompletableFuture().join();
  }

  private static Future<Reply> readReply(HttpClientResponse response) {
    return response.body().map(body -> new Reply(response.statusCode(), body));
  }
}
