package io.nomadtree.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import org.junit.jupiter.api.Test;

class HttpConnectorTest {
  @Test
  void reachesTheSecondAddressOfAHostUnderItsName() throws IOException {
    InetAddress[] addresses = {
      InetAddress.getByAddress("node.invalid", InetAddress.ofLiteral("::1").getAddress()),
      InetAddress.getByAddress("node.invalid", new byte[] {127, 0, 0, 1})
    };
    HttpServer server = HttpServer.create(new InetSocketAddress(addresses[1], 0), 0);
    server.createContext(
        "/health",
        exchange -> {
          exchange.getResponseHeaders().add("Seen", exchange.getRequestHeaders().getFirst("Host"));
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    server.start();
    try {
      String authority = "node.invalid:" + server.getAddress().getPort();
      HttpURLConnection connection =
          new HttpConnector(null, _ -> addresses)
              .openConnection(URI.create("http://" + authority + "/health"));

      assertThat(connection.getResponseCode()).isEqualTo(200);
      assertThat(connection.getHeaderField("Seen")).isEqualTo(authority);
    } finally {
      server.stop(0);
    }
  }
}
