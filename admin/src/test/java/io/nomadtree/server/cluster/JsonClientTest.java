package io.nomadtree.server.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.nomadtree.server.network.CertificateAuthority;
import io.nomadtree.server.network.TlsFiles;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JsonClientTest {
  @Test
  void followerOutlastsErrorsOfAGateway(@TempDir Path directory) throws Exception {
    AtomicInteger remainingFailureCount = new AtomicInteger(3);
    HttpServer gateway =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    gateway.createContext(
        "/v1/feed",
        exchange -> {
          exchange.getResponseHeaders().add("Content-Type", "application/json");
          exchange.sendResponseHeaders(remainingFailureCount.getAndDecrement() > 0 ? 504 : 200, 0);
          exchange.getResponseBody().write("{}".getBytes(UTF_8));
          exchange.close();
        });
    gateway.start();
    try {
      List<String> urls = List.of("http://127.0.0.1:" + gateway.getAddress().getPort());
      Path tokenFile = Files.writeString(directory.resolve("token"), "token");
      JsonClient client = new JsonClient(new ClusterEndpoint(urls, tokenFile, null), Duration.ZERO);
      assertThatThrownBy(() -> client.get("/v1/feed", Map.of()))
          .hasMessage("HTTP status 504 from a server that is not a node");

      List<Exception> reportedFailures = new ArrayList<>();
      client.retryWithoutTimeout(reportedFailures::add);

      assertThat(client.get("/v1/feed", Map.of()).isObject()).isTrue();
      assertThat(reportedFailures).hasSize(2);
    } finally {
      gateway.stop(0);
    }
  }

  @Test
  void trustsAnAuthorityThatItsFileHasGainedSinceItsStart(@TempDir Path directory)
      throws Exception {
    TlsFiles files =
        new TlsFiles(Path.of("node.pem"), Path.of("node.key"), Path.of("ca.pem"))
            .resolvePaths(directory);
    new CertificateAuthority().writeNodeFiles(1, "127.0.0.1", files);
    Path trustedFile = directory.resolve("trusted.pem");
    new CertificateAuthority().writeCertificate(trustedFile);
    HttpsServer node =
        HttpsServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    SslContext context =
        SslContextBuilder.forServer(files.certificateFile().toFile(), files.keyFile().toFile())
            .sslProvider(SslProvider.JDK)
            .build();
    node.setHttpsConfigurator(new HttpsConfigurator(((JdkSslContext) context).context()));
    node.createContext(
        "/v1/feed",
        exchange -> {
          exchange.getResponseHeaders().add("Content-Type", "application/json");
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write("{}".getBytes(UTF_8));
          exchange.close();
        });
    node.start();
    try {
      List<String> urls = List.of("https://127.0.0.1:" + node.getAddress().getPort());
      Path tokenFile = Files.writeString(directory.resolve("token"), "token");
      JsonClient client = new JsonClient(new ClusterEndpoint(urls, tokenFile, trustedFile));

      Files.writeString(trustedFile, Files.readString(files.caFile()), StandardOpenOption.APPEND);

      assertThat(client.get("/v1/feed", Map.of()).isObject()).isTrue();
    } finally {
      node.stop(0);
    }
  }
}
