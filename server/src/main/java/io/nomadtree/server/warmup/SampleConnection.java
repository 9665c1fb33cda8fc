package io.nomadtree.server.warmup;

import com.github.luben.zstd.Zstd;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ErrorDetail;
import io.nomadtree.protocol.SyncRequest;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * Sends syncs in the ways that clients do: to the home node or any other, compressed or not, and
 * over new or reused connections. It uses the JDK's client, so that the compiler's profiles of
 * Netty show only the server. Thread-safe.
 */
public final class SampleConnection {
  static final int TIMEOUT_MILLIS = 30_000;

  private static final int REQUESTS_PER_CONNECTION = 2;
  private static final int MIN_COMPRESSED_BYTES = 1024;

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

  /** Returns the body of a successful reply. {@code homeAddress} can be empty. */
  byte[] postSync(String homeAddress, String token, SyncRequest sync)
      throws IOException, InterruptedException {
    String url = SampleValues.pickElement(urls);
    if (!homeAddress.isEmpty() && SampleValues.nextInt(4) != 0) {
      url = urls.stream().filter(each -> each.endsWith(homeAddress)).findFirst().orElse(url);
    }
    HttpURLConnection request = openRequest(url + "/v1/sync", token, "application/x-protobuf");
    if (SampleValues.nextInt(REQUESTS_PER_CONNECTION) == 0) {
      request.setRequestProperty("Connection", "close");
    }
    byte[] body = sync.toByteArray();
    if (body.length >= MIN_COMPRESSED_BYTES) {
      request.setRequestProperty("Content-Encoding", "zstd");
      body = Zstd.compress(body, 1);
    }
    boolean isSuccess = sendBody(request, body);
    try (InputStream reply = isSuccess ? request.getInputStream() : request.getErrorStream()) {
      if (!isSuccess) {
        throw new NomadtreeException(ErrorDetail.parseFrom(reply));
      }
      return reply.readAllBytes();
    }
  }

  /** Installs the JSON document {@code rules}. Throws {@code UNAVAILABLE} if a shard is. */
  void postRules(String token, byte[] rules) throws IOException, InterruptedException {
    HttpURLConnection request =
        openRequest(urls.getFirst() + "/v1/rules/set", token, "application/json");
    boolean isSuccess = sendBody(request, rules);
    try (InputStream reply = isSuccess ? request.getInputStream() : request.getErrorStream()) {
      String text = new String(reply.readAllBytes(), StandardCharsets.UTF_8);
      if (!isSuccess) {
        throw new NomadtreeException(
            request.getResponseCode() == HttpURLConnection.HTTP_UNAVAILABLE
                ? ErrorCode.UNAVAILABLE
                : ErrorCode.INTERNAL,
            "the sample rules were not installed: " + text);
      }
    }
  }

  private HttpURLConnection openRequest(String url, String token, String contentType)
      throws IOException, InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    var request = (HttpURLConnection) URI.create(url).toURL().openConnection(Proxy.NO_PROXY);
    if (request instanceof HttpsURLConnection tlsRequest) {
      tlsRequest.setSSLSocketFactory(tlsSockets);
    }
    request.setDoOutput(true);
    request.setConnectTimeout(TIMEOUT_MILLIS);
    request.setReadTimeout(TIMEOUT_MILLIS);
    request.setRequestProperty("Authorization", "Bearer " + token);
    request.setRequestProperty("Content-Type", contentType);
    return request;
  }

  /** Returns whether the reply has the status 200. */
  private static boolean sendBody(HttpURLConnection request, byte[] body) throws IOException {
    try (OutputStream output = request.getOutputStream()) {
      output.write(body);
    }
    return request.getResponseCode() == HttpURLConnection.HTTP_OK;
  }
}
