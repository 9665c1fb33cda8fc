package io.nomadtree.server.warmup;

import com.github.luben.zstd.Zstd;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorDetail;
import io.nomadtree.protocol.SyncRequest;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * Sends syncs to random nodes in the ways that clients do: compressed or not, and over new or
 * reused connections. It uses the JDK's client, so that the compiler's profiles of Netty show only
 * the server. Thread-safe.
 */
public final class SampleConnection {
  private static final int REQUESTS_PER_CONNECTION = 2;
  private static final int TIMEOUT_MILLIS = 30_000;

  private final List<String> urls;
  private final @Nullable SSLSocketFactory tlsSockets;

  /** {@code caFile} is null without TLS. */
  public SampleConnection(List<String> urls, @Nullable Path caFile) {
    this.urls = urls;
    tlsSockets = caFile == null ? null : createTlsSockets(caFile);
  }

  private static SSLSocketFactory createTlsSockets(Path caFile) {
    SslContextBuilder builder =
        SslContextBuilder.forClient().sslProvider(SslProvider.JDK).trustManager(caFile.toFile());
    try {
      return ((JdkSslContext) builder.build()).context().getSocketFactory();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the body of a successful reply. */
  byte[] postSync(String token, SyncRequest sync) throws IOException, InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    ThreadLocalRandom random = ThreadLocalRandom.current();
    URI uri = URI.create(urls.get(random.nextInt(urls.size())) + "/v1/sync");
    HttpURLConnection request = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    if (request instanceof HttpsURLConnection tlsRequest) {
      tlsRequest.setSSLSocketFactory(tlsSockets);
    }
    request.setDoOutput(true);
    request.setConnectTimeout(TIMEOUT_MILLIS);
    request.setReadTimeout(TIMEOUT_MILLIS);
    request.setRequestProperty("Authorization", "Bearer " + token);
    request.setRequestProperty("Content-Type", "application/x-protobuf");
    if (random.nextInt(REQUESTS_PER_CONNECTION) == 0) {
      request.setRequestProperty("Connection", "close");
    }
    byte[] body = sync.toByteArray();
    if (random.nextBoolean()) {
      request.setRequestProperty("Content-Encoding", "zstd");
      body = Zstd.compress(body, 1);
    }
    try (OutputStream output = request.getOutputStream()) {
      output.write(body);
    }
    boolean isSuccess = request.getResponseCode() == HttpURLConnection.HTTP_OK;
    try (InputStream reply = isSuccess ? request.getInputStream() : request.getErrorStream()) {
      if (!isSuccess) {
        throw new NomadtreeException(ErrorDetail.parseFrom(reply));
      }
      return reply.readAllBytes();
    }
  }
}
