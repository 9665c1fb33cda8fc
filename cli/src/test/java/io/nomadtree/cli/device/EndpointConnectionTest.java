package io.nomadtree.cli.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.nomadtree.cli.ConnectionOptions;
import io.nomadtree.client.connection.Call;
import io.nomadtree.client.connection.Connection;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReadResponse;
import io.nomadtree.server.network.CertificateAuthority;
import io.nomadtree.server.network.TlsFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class EndpointConnectionTest {
  @Test
  void trustsAnAuthorityThatItsFileHasGainedSinceItsFirstRequest(@TempDir Path directory)
      throws Exception {
    TlsFiles files =
        new TlsFiles(Path.of("node.pem"), Path.of("node.key"), Path.of("ca.pem"))
            .resolvePaths(directory);
    new CertificateAuthority().writeNodeFiles(1, "127.0.0.1", files);
    Path trustedFile = directory.resolve("trusted.pem");
    new CertificateAuthority().writeCertificate(trustedFile);
    Files.setLastModifiedTime(trustedFile, FileTime.fromMillis(1000));
    HttpsServer node = startNode(files);
    String url = "https://127.0.0.1:" + node.getAddress().getPort();
    ConnectionOptions options =
        CommandLine.populateCommand(
            new ConnectionOptions(), "--url=" + url, "--token-file=t", "--ca-file=" + trustedFile);
    try (Connection connection = EndpointConnection.createClientOptions(options).connection()) {
      assertThatThrownBy(() -> sendRead(connection, url)).hasStackTraceContaining("PKIX");

      Files.writeString(trustedFile, Files.readString(files.caFile()), StandardOpenOption.APPEND);

      assertThat(sendRead(connection, url)).isEqualTo(ReadResponse.getDefaultInstance());
    } finally {
      node.stop(0);
    }
  }

  private static ReadResponse sendRead(Connection connection, String url) throws IOException {
    return connection.send(
        new Call(url, "token", 120_000, 120_000),
        "/v1/read",
        ReadRequest.getDefaultInstance(),
        ReadResponse.parser());
  }

  private static HttpsServer startNode(TlsFiles files) throws IOException {
    HttpsServer node =
        HttpsServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    SslContext context =
        SslContextBuilder.forServer(files.certificateFile().toFile(), files.keyFile().toFile())
            .sslProvider(SslProvider.JDK)
            .build();
    node.setHttpsConfigurator(new HttpsConfigurator(((JdkSslContext) context).context()));
    node.createContext(
        "/v1/read",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          exchange.getResponseHeaders().add("Content-Type", "application/x-protobuf");
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    node.start();
    return node;
  }
}
